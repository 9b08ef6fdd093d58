//! The encoded results of recently requested draws.
//!
//! All players of a draw get the same bytes, so a node proves, encodes and compresses them once for
//! each height, however many ask.

use std::collections::VecDeque;
use std::sync::Arc;

use dervanta_types::api::ApiError;
use dervanta_types::{DrawId, Height};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::shared_json::SharedJson;

/// The largest result, of 12,000 winners, takes under 1 MiB.
const MAX_DRAW_COUNT: usize = 16;

/// Concurrent requests wait for the first one to fill it. It holds the result, or the error that the
/// draw is unfinished at this height. Any other error leaves it empty.
type ResultCell = Arc<OnceCell<Result<SharedJson, ApiError>>>;

/// The most recently requested draw is first.
#[derive(Default)]
pub(crate) struct ResultCache(Mutex<VecDeque<(DrawId, Height, ResultCell)>>);

impl ResultCache {
    /// Returns the cell for a proof of `id` under a state of `height` or above.
    pub fn get_cell(&self, id: DrawId, height: Height) -> ResultCell {
        let mut entries = self.0.lock();
        let entry = (entries.iter().position(|entry| entry.0 == id))
            .and_then(|index| entries.remove(index))
            .filter(|entry| entry.1 >= height);
        entries.truncate(MAX_DRAW_COUNT - 1);
        entries.push_front(entry.unwrap_or_else(|| (id, height, Arc::default())));
        entries[0].2.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_frequently_requested_draw_until_the_next_height() {
        let cache = ResultCache::default();
        let cell = cache.get_cell(DrawId(0), Height(5));
        for other_id in 1..100 {
            assert!(!Arc::ptr_eq(&cell, &cache.get_cell(DrawId(other_id), Height(5))));
            assert!(Arc::ptr_eq(&cell, &cache.get_cell(DrawId(0), Height(5))));
        }
        assert!(!Arc::ptr_eq(&cell, &cache.get_cell(DrawId(0), Height(6))));
        assert_eq!(cache.0.lock().len(), MAX_DRAW_COUNT);
    }
}
