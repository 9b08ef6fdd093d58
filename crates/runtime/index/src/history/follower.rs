//! Advances the history block by block, and replaces it after damage or a gap in the chain.
//!
//! The history is always one contiguous range of heights. No failure here stops the node.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use dervanta_types::Height;
use parking_lot::{RwLockReadGuard, RwLockWriteGuard};
use tracing::{info, warn};

use super::error::{HistoryError, HistoryResult};
use super::store::{HistoryStore, TipState, discard_directory};
use crate::{BlockAbsence, Index, Replay};

/// Heights between fsyncs. The chain retains the blocks above the last one.
const SYNC_INTERVAL_HEIGHTS: u64 = 16;
/// Delay before the store is reopened after an error of the host, such as a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(30);
const STORE_IS_OPEN: &str = "only this thread removes the store";

pub(crate) struct HistoryFollower {
    directory: PathBuf,
    retention: Option<NonZeroU64>,
    /// The time of the next attempt, after an error that may not be damage.
    retry_time: Option<Instant>,
    /// It appends blocks to the store once it has reached the store's height.
    replay: Option<Box<dyn Replay>>,
}

impl HistoryFollower {
    pub fn new(index: &Index, directory: PathBuf, retention: Option<NonZeroU64>) -> Self {
        // After most restarts the store has the chain's height, and so needs no older state.
        let replay = index.chain.clone().start_replay(Height(u64::MAX));
        Self { directory, retention, retry_time: None, replay }
    }

    /// Opens the store or appends one block, and returns whether it did.
    pub fn advance_history(&mut self, index: &Index) -> bool {
        if self.retry_time.is_some_and(|time| Instant::now() < time) {
            return false;
        }
        let is_open = index.history_height.lock().is_some();
        let damage = index.history_damage.lock().take();
        let result = match damage {
            Some(error) => Err(error),
            None if is_open => {
                self.apply_retention(index).and_then(|()| self.append_next_block(index))
            }
            None => self.open_store(index),
        };
        result.unwrap_or_else(|error| self.handle_error(index, error))
    }

    fn handle_error(&mut self, index: &Index, mut error: HistoryError) -> bool {
        replace_store(index, None);
        if error.is_damage() && self.directory.exists() {
            warn!(%error, directory = ?self.directory, "discarding the damaged history");
            match discard_directory(&self.directory) {
                // A disk that fails every write is retried at the idle interval.
                Ok(()) => return false,
                Err(cause) => error = cause.into(),
            }
        }
        warn!(%error, directory = ?self.directory, ?RETRY_DELAY, "cannot advance the history");
        self.retry_time = Some(Instant::now() + RETRY_DELAY);
        false
    }

    fn open_store(&mut self, index: &Index) -> HistoryResult<bool> {
        let (start_time, is_retry) = (Instant::now(), self.retry_time.take().is_some());
        let Some(store) = HistoryStore::open(&self.directory, index.chain.get_chain_id())? else {
            self.replay = index.chain.clone().start_replay(Height(0));
            return self.create_store(index);
        };
        // A failed compaction does not report whether its cause was damage.
        if is_retry {
            store.verify_checksums()?;
        }
        store.sync_journal()?;
        self.replay.take_if(|replay| replay.get_state().height > store.get_height());
        info!(height = %store.get_height(), duration = ?start_time.elapsed(), "opened the history");
        replace_store(index, Some(store));
        Ok(true)
    }

    /// Starts a history after the replay's state. Without one, it awaits the node's next snapshot.
    fn create_store(&self, index: &Index) -> HistoryResult<bool> {
        let Some(base) = self.replay.as_deref().map(Replay::load_ledger) else { return Ok(false) };
        replace_store(index, None);
        let store = HistoryStore::create(&self.directory, index.chain.get_chain_id(), &base)?;
        info!(first_height = %base.get_height().get_next(), "started a new history");
        replace_store(index, Some(store));
        Ok(true)
    }

    /// Holds the write lock neither while it copies the sellers nor while it removes files.
    fn apply_retention(&self, index: &Index) -> HistoryResult<()> {
        let Some(retention) = self.retention else { return Ok(()) };
        let read_store = || {
            RwLockReadGuard::map(index.history.read(), |store| store.as_ref().expect(STORE_IS_OPEN))
        };
        let write_store = || {
            RwLockWriteGuard::map(index.history.write(), |store| {
                store.as_mut().expect(STORE_IS_OPEN)
            })
        };
        if read_store().is_partition_full(retention) {
            let expired_partitions = write_store().take_expired_partitions(retention);
            let partition = read_store()
                .create_next_partition(index.chain.get_chain_id(), expired_partitions)?;
            write_store().push_partition(partition);
        }
        Ok(())
    }

    fn append_next_block(&mut self, index: &Index) -> HistoryResult<bool> {
        let chain = &*index.chain;
        let store_height = index.history_height.lock().expect(STORE_IS_OPEN);
        let Some(replay) = self.replay.as_deref_mut() else {
            self.replay = index.chain.clone().start_replay(store_height);
            return Ok(self.replay.is_some());
        };
        let parent = replay.get_state();
        if parent.height > store_height {
            return self.create_store(index);
        }
        let guard = index.history.read();
        let store = guard.as_ref().expect(STORE_IS_OPEN);
        if parent.height == store_height
            && store.tip.lock().state.is_none()
            && let Some(state) = TipState::load(replay)
        {
            store.tip.lock().state = Some(state);
            return Ok(true);
        }
        let height = parent.height.get_next();
        if height > chain.get_height() {
            return Ok(false);
        }
        match replay.execute_block() {
            Ok(_) if height <= store_height => return Ok(true),
            Ok(block) => store.append_block(chain, parent, block, TipState::load(replay))?,
            Err(BlockAbsence::AwaitingRepair) => return Ok(false),
            Err(BlockAbsence::Lost) => {
                self.replay = None;
                return Ok(true);
            }
        }
        *index.history_height.lock() = Some(height);
        if height.0.is_multiple_of(SYNC_INTERVAL_HEIGHTS) {
            store.sync_journal()?;
            chain.retain_blocks_after(height);
        }
        Ok(true)
    }
}

/// Closes the current store once no query uses it. `store` is durable.
fn replace_store(index: &Index, store: Option<HistoryStore>) {
    let height = store.as_ref().map(HistoryStore::get_height);
    if let Some(height) = height {
        index.chain.retain_blocks_after(height);
    }
    *index.history_height.lock() = height;
    let mut guard = index.history.write();
    let old_store = std::mem::replace(&mut *guard, store);
    // Queries report damage under the read lock, so any report concerns the old store.
    *index.history_damage.lock() = None;
    drop(guard);
    drop(old_store);
}
