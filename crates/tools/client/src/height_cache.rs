//! Verified values of past heights, and the reads that concurrent callers share.

use std::collections::VecDeque;

use dervanta_types::Height;
use parking_lot::Mutex;

use crate::ClientError;
use crate::shared_reads::{Read, SharedReads};

const MAX_CACHED_COUNT: usize = 256;

/// The results of one kind of read, by height. A result never changes.
pub(crate) struct HeightCache<T> {
    /// Oldest first.
    values: Mutex<VecDeque<(Height, T)>>,
    reads: SharedReads<Height, T>,
}

impl<T> Default for HeightCache<T> {
    fn default() -> Self {
        Self { values: Mutex::default(), reads: SharedReads::default() }
    }
}

impl<T: Clone> HeightCache<T> {
    /// Returns the value of `height`. It runs `read` unless that is cached, or another call reads it.
    pub async fn get_value(&self, height: Height, read: Read<T>) -> Result<T, ClientError> {
        if let Some((_, value)) = self.values.lock().iter().find(|entry| entry.0 == height) {
            return Ok(value.clone());
        }
        let value = self.reads.join_read(height, read).await?;
        let mut values = self.values.lock();
        if values.iter().all(|entry| entry.0 != height) {
            if values.len() == MAX_CACHED_COUNT {
                values.pop_front();
            }
            values.push_back((height, value.clone()));
        }
        Ok(value)
    }
}
