//! Pages of the events of some accounts, which come from the index.

use std::sync::Arc;

use dervanta_types::{AccountId, EventId, EventTopic, Height};

use crate::context::Context;
use crate::error::HttpResult;
use crate::event_source::{Page, append_event};
use crate::{AccountEventRequest, IndexBackend};

pub(super) struct AccountSource {
    index: Arc<dyn IndexBackend>,
    accounts: Arc<[AccountId]>,
}

impl AccountSource {
    /// Fails on a node without an index.
    pub fn new(context: &Context, accounts: Arc<[AccountId]>) -> HttpResult<Self> {
        Ok(Self { index: context.get_index()?, accounts })
    }

    pub fn has_height(&self, height: Height) -> bool {
        self.index.get_event_height() >= Some(height)
    }

    pub async fn wait_for_height(&self, height: Height) {
        _ = self.index.subscribe_advances().wait_for(|()| self.has_height(height)).await;
    }

    /// Returns the page that starts at `first_id`.
    pub async fn load_page(
        &self,
        context: &Context,
        topics: &[EventTopic],
        first_id: EventId,
    ) -> HttpResult<Page> {
        // A page can pass over any number of heights, unless the stream needs their beacons or blocks.
        let can_span_heights = topics.iter().all(|topic| topic.is_filtered_by_account());
        let indexed_height = self.index.get_event_height().filter(|_| can_span_heights);
        let last_id = EventId::create_end(first_id.height.max(indexed_height.unwrap_or_default()));
        let (index, accounts) = (self.index.clone(), self.accounts.clone());
        let request =
            AccountEventRequest { accounts, topics: topics.into(), ids: first_id..=last_id };
        let read = context.run_event_read(move |_, access| {
            access.require_disk()?;
            let (page, mut text) = (index.read_account_events(&request)?, String::new());
            page.events.iter().for_each(|(id, data)| append_event(&mut text, *id, data));
            Ok(Page { bytes: text.into(), last_id: page.last_id, is_shared: false })
        });
        read.await
    }
}
