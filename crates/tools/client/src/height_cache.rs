//! Verified values of past heights, and the reads that concurrent callers share.

use std::collections::{BTreeMap, VecDeque};

use dervanta_types::Height;
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;

use crate::ClientError;

const MAX_CACHED_COUNT: usize = 256;

/// The results of one kind of read, by height. A result never changes.
pub(crate) struct HeightCache<T> {
    /// Oldest first.
    values: Mutex<VecDeque<(Height, T)>>,
    reads: Mutex<BTreeMap<Height, SharedRead<T>>>,
}

/// It is cancelled with its last caller.
type SharedRead<T> = WeakShared<BoxFuture<'static, Result<T, ClientError>>>;

impl<T> Default for HeightCache<T> {
    fn default() -> Self {
        Self { values: Mutex::default(), reads: Mutex::default() }
    }
}

impl<T: Clone> HeightCache<T> {
    /// Returns the value of `height`. It runs `read` unless that is cached, or another call reads it.
    pub async fn get_value(
        &self,
        height: Height,
        read: BoxFuture<'static, Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        if let Some((_, value)) = self.values.lock().iter().find(|entry| entry.0 == height) {
            return Ok(value.clone());
        }
        let read = {
            let mut reads = self.reads.lock();
            reads.retain(|_, read| {
                read.upgrade().is_some_and(|read| !matches!(read.peek(), Some(Err(_))))
            });
            let read =
                reads.get(&height).and_then(WeakShared::upgrade).unwrap_or_else(|| read.shared());
            reads.extend(read.downgrade().map(|read| (height, read)));
            read
        };
        let value = read.await?;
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
