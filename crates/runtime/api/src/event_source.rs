//! Pages of encoded events, which all streams share.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use axum::body::Bytes;
use dervanta_types::{EventId, EventTopic};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{OnceCell, watch};

use crate::{Access, Backend, ReadResult};

/// A page ends with the draw event that brings its events and winners to this total. It is then at
/// most about 128 KiB, and 0.5 MB more if that event has the greatest number of winners.
const MAX_PAGE_ENTRY_COUNT: usize = 1024;
/// Only the newest pages stay in the cache, so a replay cannot evict those of live streams.
const MAX_CACHED_PAGE_COUNT: usize = 64;

/// Consecutive events of a stream.
#[derive(Clone)]
pub(crate) struct Page {
    /// The events in the `text/event-stream` format; empty if there are none.
    pub bytes: Bytes,
    /// The last position that the page covers.
    pub last_id: EventId,
}

#[derive(Default)]
pub(crate) struct EventSource {
    newest_id: watch::Sender<EventId>,
    /// The pages by their first position.
    pages: Mutex<BTreeMap<EventId, Arc<OnceCell<Page>>>>,
}

impl EventSource {
    /// Repeats the backend's notifications, so that a consensus thread wakes this one task instead
    /// of every stream.
    pub async fn relay_notifications(&self, backend: &Backend) {
        let mut receiver = backend.status.subscribe_newest_event();
        receiver.mark_changed();
        while receiver.changed().await.is_ok() {
            // The backend cannot send while its value is borrowed.
            let newest_id = *receiver.borrow_and_update();
            self.newest_id.send_replace(newest_id);
        }
    }

    pub(crate) fn subscribe_newest_event(&self) -> watch::Receiver<EventId> {
        self.newest_id.subscribe()
    }

    /// Returns the cell of the page that starts at `first_id`, so that concurrent streams read it once.
    pub fn get_page_cell(&self, first_id: EventId) -> Arc<OnceCell<Page>> {
        let mut pages = self.pages.lock();
        let cell = pages.entry(first_id).or_default().clone();
        if pages.len() > MAX_CACHED_PAGE_COUNT {
            pages.pop_first();
        }
        cell
    }
}

pub(crate) fn read_page(backend: &Backend, first_id: EventId, access: Access) -> ReadResult<Page> {
    let (height, mut last_id, mut text) = (first_id.height, first_id, String::new());
    match first_id.get_topic() {
        EventTopic::Beacon => {
            append_event(&mut text, first_id, &backend.history.read_beacon(height, access)?)
        }
        EventTopic::Block => {
            append_event(&mut text, first_id, &backend.history.read_block(height, access)?)
        }
        EventTopic::Draw => {
            let offset = (first_id.index - EventId::FIRST_DRAW_INDEX) as usize;
            let page =
                backend.history.read_draw_events(height, offset, MAX_PAGE_ENTRY_COUNT, access)?;
            for (event, index) in page.events.iter().zip(first_id.index..=u32::MAX) {
                last_id = EventId { height, index };
                append_event(&mut text, last_id, event);
            }
            if page.is_last {
                last_id = EventId::create_end(height);
            }
        }
        EventTopic::Transaction | EventTopic::Balance | EventTopic::Holding | EventTopic::Play => {
            last_id = EventId::create_end(height)
        }
    }
    Ok(Page { bytes: text.into(), last_id })
}

/// Compact JSON has no line break, so `data` is one line.
pub(crate) fn append_event(text: &mut String, id: EventId, data: &impl Serialize) {
    let (topic, data) = (id.get_topic().get_name(), serde_json::to_string(data));
    let data = data.expect("every event has a JSON form");
    _ = write!(text, "id: {id}\nevent: {topic}\ndata: {data}\n\n");
}
