//! Pages of encoded events, which all streams share.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use dervanta_types::{EventId, EventTopic};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Semaphore, SetOnce, watch};

use crate::charged_bytes::attach_permit;
use crate::{Access, Backend, ReadResult};

/// A page ends with the draw event that brings its events and winners to this total. It is then at
/// most about 128 KiB, and 0.5 MB more if that event has the greatest number of winners.
const MAX_PAGE_ENTRY_COUNT: usize = 1024;
/// Only the newest pages stay in the cache, so a replay cannot evict those of live streams.
const MAX_CACHED_PAGE_COUNT: usize = 64;
/// Total size of the pages that are or were in the cache, and are charged to no stream.
const MAX_SHARED_BYTES: usize = 64 << 20;
/// Time for which a stream waits for another stream's read of its page, before it starts its own.
const SHARED_READ_TIMEOUT: Duration = Duration::from_millis(20);

/// Consecutive events of a stream.
#[derive(Clone)]
pub(crate) struct Page {
    /// The events in the `text/event-stream` format; empty if there are none.
    pub bytes: Bytes,
    /// The last position that the page covers.
    pub last_id: EventId,
    /// Whether `bytes` count toward [`MAX_SHARED_BYTES`]. Otherwise each stream is charged for them.
    pub is_shared: bool,
}

pub(crate) struct EventSource {
    newest_id: watch::Sender<EventId>,
    /// The pages by their first position.
    pages: Mutex<BTreeMap<EventId, Arc<SetOnce<Page>>>>,
    /// The unused part of [`MAX_SHARED_BYTES`].
    shared_bytes: Arc<Semaphore>,
}

impl Default for EventSource {
    fn default() -> Self {
        Self {
            newest_id: watch::Sender::default(),
            pages: Mutex::default(),
            shared_bytes: Semaphore::new(MAX_SHARED_BYTES).into(),
        }
    }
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

    /// Returns the page that starts at `first_id`, from `read` or from another stream. A `read` waits
    /// for its client's turn, so no stream depends on that of another.
    pub async fn load_page<E>(
        &self,
        first_id: EventId,
        read: impl Future<Output = Result<Page, E>>,
    ) -> Result<Page, E> {
        let (cell, is_first_reader) = self.get_page_cell(first_id);
        let read_after_others = async {
            if !is_first_reader {
                tokio::time::sleep(SHARED_READ_TIMEOUT).await;
            }
            read.await
        };
        tokio::select! {
            biased;
            _ = cell.wait() => {}
            page = read_after_others => drop(cell.set(self.share_page(first_id, page?))),
        }
        Ok(cell.wait().await.clone())
    }

    /// Returns the cell of the page that starts at `first_id`, and whether it is new.
    fn get_page_cell(&self, first_id: EventId) -> (Arc<SetOnce<Page>>, bool) {
        let mut pages = self.pages.lock();
        let is_new = !pages.contains_key(&first_id);
        let cell = pages.entry(first_id).or_default().clone();
        if pages.len() > MAX_CACHED_PAGE_COUNT {
            pages.pop_first();
        }
        (cell, is_new)
    }

    /// Charges `page` once for all streams, unless it is too old for the cache.
    fn share_page(&self, first_id: EventId, page: Page) -> Page {
        let is_cached = self.pages.lock().contains_key(&first_id);
        match self.shared_bytes.clone().try_acquire_many_owned(page.bytes.len() as u32) {
            Ok(permit) if is_cached => {
                Page { bytes: attach_permit(page.bytes, permit), is_shared: true, ..page }
            }
            _ => page,
        }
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
    Ok(Page { bytes: text.into(), last_id, is_shared: false })
}

/// Compact JSON has no line break, so `data` is one line.
pub(crate) fn append_event(text: &mut String, id: EventId, data: &impl Serialize) {
    let (topic, data) = (id.get_topic().get_name(), serde_json::to_string(data));
    let data = data.expect("every event has a JSON form");
    _ = write!(text, "id: {id}\nevent: {topic}\ndata: {data}\n\n");
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use dervanta_types::Height;

    use super::*;

    const PAGE_BYTES: usize = 1000;

    async fn load_page(source: &EventSource, height: u64) -> Page {
        let last_id = EventId::create_end(Height(height));
        let page = Page { bytes: vec![0; PAGE_BYTES].into(), last_id, is_shared: false };
        source.load_page(last_id, ready(Ok::<_, ()>(page))).await.unwrap()
    }

    #[tokio::test]
    async fn stream_that_waits_for_its_turn_delays_no_other_stream() {
        let (source, id) = (EventSource::default(), EventId::create_end(Height(1)));
        let mut delayed_load = pin!(source.load_page::<()>(id, pending()));
        assert!(futures::poll!(&mut delayed_load).is_pending());
        let page = tokio::time::timeout(Duration::from_secs(60), load_page(&source, 1)).await;
        assert_eq!(delayed_load.await.unwrap().bytes.as_ptr(), page.unwrap().bytes.as_ptr());
    }

    #[tokio::test]
    async fn charges_a_cached_page_once_until_its_last_stream_drops_it() {
        let source = EventSource::default();
        let count_pages =
            || (MAX_SHARED_BYTES - source.shared_bytes.available_permits()) / PAGE_BYTES;
        let pages = [load_page(&source, 1).await, load_page(&source, 1).await];
        assert!(pages.iter().all(|page| page.is_shared));
        for height in 0..MAX_CACHED_PAGE_COUNT {
            load_page(&source, 2 + height as u64).await;
        }
        assert!(!load_page(&source, 1).await.is_shared);
        assert_eq!(count_pages(), MAX_CACHED_PAGE_COUNT + 1);
        drop(pages);
        assert_eq!(count_pages(), MAX_CACHED_PAGE_COUNT);
    }
}
