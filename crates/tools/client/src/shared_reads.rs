//! Reads that concurrent callers share.

use std::collections::HashMap;
use std::hash::Hash;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

use crate::ClientError;

pub(crate) type Read<T> = BoxFuture<'static, Result<T, ClientError>>;

/// The running reads of one kind. Each is cancelled with its last caller.
pub(crate) struct SharedReads<K, T> {
    reads: Mutex<HashMap<K, WeakShared<Read<T>>>>,
}

impl<K, T> Default for SharedReads<K, T> {
    fn default() -> Self {
        Self { reads: Mutex::default() }
    }
}

impl<K: Hash + Eq, T: Clone> SharedReads<K, T> {
    /// Returns the running read of `key`, or else starts `read`.
    pub fn join_read(&self, key: K, read: Read<T>) -> Shared<Read<T>> {
        let find_running =
            |read: &WeakShared<_>| read.upgrade().filter(|read| read.peek().is_none());
        let mut reads = self.reads.lock();
        if let Some(read) = reads.get(&key).and_then(find_running) {
            return read;
        }
        // The map is then at most half full, so a burst scans it only a few times.
        if reads.len() == reads.capacity() {
            reads.retain(|_, read| find_running(read).is_some());
            let running_count = reads.len();
            reads.reserve(running_count);
        }
        let read = read.shared();
        reads.extend(read.downgrade().map(|read| (key, read)));
        read
    }
}
