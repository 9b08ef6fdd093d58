//! The open store, of which each query reads one version.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::store::HistoryStore;

type CurrentVersion = Option<Mutex<Arc<HistoryStore>>>;

/// It is empty while the store is being opened or replaced. Only the history thread changes it.
#[derive(Default)]
pub(crate) struct SharedStore(RwLock<CurrentVersion>);

/// One version of the store. It keeps the database open, and its visible partitions on the disk.
pub(crate) struct StoreGuard<'a> {
    /// It is dropped first, so that no handle of the database outlives the lock.
    store: Arc<HistoryStore>,
    lock: RwLockReadGuard<'a, CurrentVersion>,
}

impl SharedStore {
    pub fn read_store(&self) -> Option<StoreGuard<'_>> {
        StoreGuard::new(self.0.read())
    }

    /// Returns `None` instead of waiting for [`Self::replace_store`].
    pub fn try_read_store(&self) -> Option<StoreGuard<'_>> {
        StoreGuard::new(self.0.try_read()?)
    }

    /// Waits until no query uses the current store, calls `on_idle`, and closes that store.
    pub(super) fn replace_store(&self, store: Option<HistoryStore>, on_idle: impl FnOnce()) {
        let mut lock = self.0.write();
        let old_store = std::mem::replace(&mut *lock, store.map(|store| Arc::new(store).into()));
        on_idle();
        drop(lock);
        drop(old_store);
    }
}

impl<'a> StoreGuard<'a> {
    fn new(lock: RwLockReadGuard<'a, CurrentVersion>) -> Option<Self> {
        let store = lock.as_ref()?.lock().clone();
        Some(Self { store, lock })
    }

    /// Makes later queries read `store`, which is an edited copy of this version.
    pub(super) fn publish_version(self, store: HistoryStore) {
        *self.lock.as_ref().expect("a guard keeps the store open").lock() = Arc::new(store);
    }
}

impl Deref for StoreGuard<'_> {
    type Target = HistoryStore;

    fn deref(&self) -> &HistoryStore {
        &self.store
    }
}
