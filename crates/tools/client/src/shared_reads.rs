//! Reads that concurrent callers share.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tokio::runtime::{self, Handle};
use tokio::sync::{RwLock, RwLockWriteGuard};
use tokio::time::timeout;

use crate::ClientError;

/// The holder of a [`ReadLock`] may be a future that its caller has stopped polling.
const MAX_LOCK_WAIT: Duration = Duration::from_secs(3);

pub(crate) type Read<T> = BoxFuture<'static, Result<T, ClientError>>;
type WeakRead<T> = WeakShared<Read<T>>;

/// The running reads of one kind. Each is cancelled with its last caller. Its timers belong to one
/// runtime, so only the callers in that runtime share it.
pub(crate) struct SharedReads<K, T> {
    reads: Mutex<HashMap<(runtime::Id, K), WeakRead<T>>>,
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
        let (key, mut reads) = ((Handle::current().id(), key), self.reads.lock());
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

/// Lets one call read a value that the client caches, while concurrent calls wait for it.
#[derive(Debug, Default)]
pub(crate) struct ReadLock(RwLock<()>);

impl ReadLock {
    /// Returns the guard of the lock, or `None` after a bounded wait for its holder. Either way, the
    /// caller then reads the value unless it is cached.
    pub async fn take_or_wait(&self) -> Option<RwLockWriteGuard<'_, ()>> {
        let guard = self.0.try_write().ok();
        if guard.is_none() {
            drop(timeout(MAX_LOCK_WAIT, self.0.read()).await);
        }
        guard
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn suspended_holder_of_a_lock_only_delays_another_call() {
        let lock = ReadLock::default();
        let _guard = lock.take_or_wait().await.unwrap();
        assert!(timeout(2 * MAX_LOCK_WAIT, lock.take_or_wait()).await.unwrap().is_none());
    }
}
