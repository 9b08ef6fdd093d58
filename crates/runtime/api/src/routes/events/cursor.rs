//! The position of one stream, and the choice of its next chunk.

use std::sync::Arc;

use axum::body::Bytes;
use dervanta_types::{AccountId, EventId, EventTopic, Height};
use futures::{Stream, StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::accounts::AccountSource;
use crate::Backend;
use crate::charged_bytes::charge_bytes;
use crate::context::Context;
use crate::error::HttpResult;
use crate::event_source::{Page, read_page};
use crate::quota::{Permit, Resource};

/// Time for which a browser waits before it reconnects.
const RECONNECTION_DELAY_MS: u64 = 1000;

/// Returns the chunks of the events after `last_id`, or after the current height.
///
/// It fails if the node cannot read the first event. A later failure ends the stream, so that the
/// client reconnects and receives it as an HTTP status.
pub(super) async fn open_stream(
    context: Arc<Context>,
    topics: Vec<EventTopic>,
    accounts: Option<Arc<[AccountId]>>,
    last_id: Option<EventId>,
) -> HttpResult<impl Stream<Item = Bytes>> {
    let accounts = accounts.map(|accounts| AccountSource::new(&context, accounts)).transpose()?;
    let permit = context.reserve_quota(Resource::EventStreams, 1)?;
    let mut preamble = format!("retry: {RECONNECTION_DELAY_MS}\n");
    let last_id = last_id.unwrap_or_else(|| {
        // A client that reconnects before its first event must not start at a later height.
        let id = EventId::create_end(context.get_progress().height);
        preamble += &format!("id: {id}\n");
        id
    });
    // Genesis has no events.
    let last_id = last_id.max(EventId::create_end(Height(0)));
    let newest_id = *context.backend.status.subscribe_newest_event().borrow();
    let mut cursor = Cursor {
        newest_id: context.events.subscribe_newest_event(),
        keep_alive_deadline: Instant::now() + context.limits.keep_alive_interval,
        context,
        topics,
        accounts,
        last_id,
        last_sent_id: last_id,
        _permit: permit,
    };
    let mut first_chunks = vec![Bytes::from(preamble + "\n")];
    let next_id = cursor.find_next_id();
    let source = cursor.get_account_source(next_id);
    if source.map_or(next_id <= newest_id, |source| source.has_height(next_id.height)) {
        first_chunks.extend(cursor.read_page().await?);
    }
    let later_chunks = stream::unfold(cursor, |mut cursor| async {
        let chunk = cursor.wait_for_chunk().await;
        let chunk = chunk.inspect_err(|error| tracing::debug!(?error, "ending an event stream"));
        Some((chunk.ok()?, cursor))
    });
    Ok(stream::iter(first_chunks).chain(later_chunks))
}

struct Cursor {
    context: Arc<Context>,
    /// Not empty.
    topics: Vec<EventTopic>,
    /// `None` if the stream is not restricted to accounts.
    accounts: Option<AccountSource>,
    /// Every event up to this position is sent or excluded by `topics` or `accounts`.
    last_id: EventId,
    /// The position from which the client would resume.
    last_sent_id: EventId,
    newest_id: watch::Receiver<EventId>,
    keep_alive_deadline: Instant,
    _permit: Permit,
}

impl Cursor {
    /// Returns the first position after `last_id` that belongs to one of `topics`.
    fn find_next_id(&self) -> EventId {
        let mut id = self.last_id.get_next();
        // One pass through the topics of a height visits each of them.
        for _ in EventTopic::ALL {
            if !self.topics.contains(&id.get_topic()) {
                id = id.skip_topic();
            }
        }
        id
    }

    /// Returns the source of the position `id`, unless that is the one that all streams share.
    fn get_account_source(&self, id: EventId) -> Option<&AccountSource> {
        self.accounts.as_ref().filter(|_| id.get_topic().is_filtered_by_account())
    }

    async fn wait_for_page(&mut self) {
        let next_id = self.find_next_id();
        match self.get_account_source(next_id) {
            Some(source) => source.wait_for_height(next_id.height).await,
            None => _ = self.newest_id.wait_for(|newest_id| next_id <= *newest_id).await,
        }
    }

    async fn wait_for_chunk(&mut self) -> HttpResult<Bytes> {
        while Instant::now() < self.keep_alive_deadline {
            let is_available =
                timeout_at(self.keep_alive_deadline, self.wait_for_page()).await.is_ok();
            if is_available && let Some(chunk) = self.read_page().await? {
                return Ok(chunk);
            }
        }
        Ok(self.create_keep_alive())
    }

    /// Advances by one page, and returns its events unless it has none.
    async fn read_page(&mut self) -> HttpResult<Option<Bytes>> {
        let next_id = self.find_next_id();
        let page = match self.get_account_source(next_id) {
            Some(source) => source.load_page(&self.context, &self.topics, next_id).await?,
            None => load_page(&self.context, next_id).await?,
        };
        self.last_id = page.last_id;
        if page.bytes.is_empty() {
            return Ok(None);
        }
        self.record_send();
        if page.is_shared {
            return Ok(Some(page.bytes));
        }
        let bytes = charge_bytes(page.bytes, Resource::ResponseBytes);
        bytes.map(Some).map_err(|error| self.context.report_overload(&error))
    }

    /// An ID without data moves the client's position past heights that had no event for it, which
    /// would otherwise be pruned before it reconnects.
    fn create_keep_alive(&mut self) -> Bytes {
        let chunk = if self.last_id == self.last_sent_id {
            Bytes::from_static(b": keep-alive\n\n")
        } else {
            format!(": keep-alive\nid: {}\n\n", self.last_id).into()
        };
        self.record_send();
        chunk
    }

    fn record_send(&mut self) {
        self.last_sent_id = self.last_id;
        self.keep_alive_deadline = Instant::now() + self.context.limits.keep_alive_interval;
    }
}

async fn load_page(context: &Context, first_id: EventId) -> HttpResult<Page> {
    let read = move |backend: &Backend, access| read_page(backend, first_id, access);
    context.events.load_page(first_id, context.run_event_read(read)).await
}
