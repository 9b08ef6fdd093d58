//! Advances the history block by block, and resumes it after an error or a gap in the chain.
//!
//! Only confirmed damage removes a partition, because a node that prunes its blocks cannot recompute
//! it. No failure here stops the node.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use dervanta_types::Height;
use tracing::{info, warn};

use super::completion::complete_partition;
use super::directory::remove_from_store;
use super::error::{HistoryError, HistoryResult};
use super::return_replay::ReturnReplay;
use super::shared_store::StoreGuard;
use super::store::{HistoryStore, TipState};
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
    /// Whether an error may have come from damage, so that the next open verifies every table.
    is_suspect: bool,
    /// The end of the last verification that found no damage.
    verification_time: Option<Instant>,
    /// Whether a partition was removed since the store was last open.
    has_lost_partition: bool,
    /// The stored state from which a replay would have resumed at the last flush.
    flushed_base_height: Option<Height>,
    /// It appends blocks to the store once it has reached the store's height.
    replay: Option<Box<dyn Replay>>,
    /// It advances only while no block can be appended.
    return_replay: ReturnReplay,
}

impl HistoryFollower {
    pub fn new(index: &Index, directory: PathBuf, retention: Option<NonZeroU64>) -> Self {
        // After most restarts the store has the chain's height, and so needs no older state.
        let replay = index.chain.clone().start_replay(Height(u64::MAX));
        Self {
            directory,
            retention,
            retry_time: None,
            is_suspect: false,
            verification_time: None,
            has_lost_partition: false,
            flushed_base_height: None,
            replay,
            return_replay: ReturnReplay::default(),
        }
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
            None if is_open => self.apply_retention(index).and_then(|()| {
                Ok(self.append_next_block(index)?
                    || self.return_replay.advance_replay(index, &read_store(index))?)
            }),
            None => self.open_store(index),
        };
        result.unwrap_or_else(|error| self.handle_error(index, error))
    }

    /// Closes the store, and returns whether to open it again at once.
    fn handle_error(&mut self, index: &Index, mut error: HistoryError) -> bool {
        replace_store(index, None);
        self.return_replay = ReturnReplay::default();
        if let HistoryError::Damaged { directory, .. }
        | HistoryError::Incompatible { directory, .. } = &error
        {
            warn!(event = "history_damaged", %error, "removing a part of the history");
            let is_recomputable = matches!(error, HistoryError::Damaged { .. })
                && index.chain.find_replay_height(Height(0)) == Some(Height(0));
            self.has_lost_partition = true;
            match remove_from_store(&self.directory, directory, is_recomputable) {
                Ok(()) => return true,
                Err(cause) => error = cause.into(),
            }
        }
        // A failed compaction does not report whether its cause was damage.
        self.is_suspect |=
            error.suggests_damage() || matches!(error, HistoryError::Store(fjall::Error::Poisoned));
        if error.suggests_damage()
            && self.verification_time.is_none_or(|time| time.elapsed() >= RETRY_DELAY)
        {
            warn!(%error, directory = ?self.directory, "verifying the history");
            return true;
        }
        warn!(%error, directory = ?self.directory, ?RETRY_DELAY, "cannot advance the history");
        self.retry_time = Some(Instant::now() + RETRY_DELAY);
        false
    }

    fn open_store(&mut self, index: &Index) -> HistoryResult<bool> {
        let (start_time, chain) = (Instant::now(), &index.chain);
        let result = HistoryStore::open(
            &self.directory,
            chain.get_chain_id(),
            self.is_suspect,
            complete_partition,
        );
        // Every partition has passed its verification, so the damage is outside them.
        let attribute_error = |error: HistoryError| match self.is_suspect {
            true => error.attribute_to(&self.directory),
            false => error,
        };
        let store = result.map_err(attribute_error)?;
        if std::mem::take(&mut self.is_suspect) {
            self.verification_time = Some(Instant::now());
        }
        let Some(mut store) = store else { return self.create_store(index) };
        // A node that became an archive downloads blocks below the first partition.
        let has_complete_chain = || {
            self.retention.is_none()
                && chain.find_replay_height(Height(0)) == Some(Height(0))
                && chain.has_blocks(Height(1)..=store.get_base_height())
        };
        if (chain.find_replay_height(Height(0)))
            .is_some_and(|height| height < store.get_base_height())
            && (self.has_lost_partition || has_complete_chain())
            && let Some(replay) = chain.clone().start_replay(Height(0))
            && replay.get_state().height < store.get_base_height()
        {
            // A lost partition may have been the oldest. The next open starts at the new one.
            store.create_first_partition(chain.get_chain_id(), &replay.load_ledger())?;
            (self.replay, self.has_lost_partition) = (Some(replay), false);
            return Ok(true);
        }
        self.has_lost_partition = false;
        while let Some(later_height) = store.get_later_base_height()
            && let Some(height) = chain.find_replay_height(store.get_height())
            && (height >= later_height || !chain.has_blocks(height.get_next()..=later_height))
        {
            store.skip_to_later_run(later_height);
        }
        if let Some(retention) = self.retention {
            // A query can have kept an expired partition on the disk.
            store.hide_expired_partitions(store.get_expired_height(retention));
        }
        store.sync_journal()?;
        self.replay.take_if(|replay| replay.get_state().height > store.get_height());
        info!(height = %store.get_height(), duration = ?start_time.elapsed(), "opened the history");
        replace_store(index, Some(store));
        Ok(true)
    }

    /// Starts a history after the oldest stored state. Without one, it awaits the node's next snapshot.
    fn create_store(&mut self, index: &Index) -> HistoryResult<bool> {
        self.replay = index.chain.clone().start_replay(Height(0));
        let Some(base) = self.replay.as_deref().map(Replay::load_ledger) else { return Ok(false) };
        // A failure here concerns no stored data, and so needs no verification.
        let store = HistoryStore::create(&self.directory, index.chain.get_chain_id(), &base)
            .map_err(std::io::Error::other)?;
        info!(first_height = %base.get_height().get_next(), "started a new history");
        self.has_lost_partition = false;
        replace_store(index, Some(store));
        Ok(true)
    }

    /// Starts the next partition when it is due. It waits for no query.
    fn apply_retention(&self, index: &Index) -> HistoryResult<()> {
        let Some(retention) = self.retention else { return Ok(()) };
        let is_full = read_store(index).is_partition_full(retention);
        // A partition of another chain is removed only while it is the newest.
        if is_full && read_store(index).compare_tip(&*index.chain)? != Some(false) {
            let base_height = read_store(index).get_expired_height(retention);
            edit_store(index, |store| store.hide_expired_partitions(base_height))?;
            let expired_partitions = read_store(index).take_expired_partitions(base_height);
            let partition = read_store(index)
                .create_next_partition(index.chain.get_chain_id(), expired_partitions)?;
            edit_store(index, |store| store.push_partition(partition))?;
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
            skip_gap(index, replay)?;
            // A later run needs a replay of its own last height.
            let store_height = read_store(index).get_height();
            self.replay.take_if(|replay| replay.get_state().height != store_height);
            return Ok(true);
        }
        let store = read_store(index);
        let is_match = store.compare_tip(chain)?;
        if is_match == Some(false) {
            return Err(HistoryError::Incompatible {
                directory: store.get_partition(store_height.get_next()).keyspace.path().to_owned(),
                cause: format!("its block of height {store_height} differs from the chain's"),
            });
        }
        if parent.height == store_height
            && is_match == Some(true)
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
            Ok(block) => store.append_block(parent, block, TipState::load(replay))?,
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
        // The tables thus reach a stored state, from which a replay can replace a damaged journal.
        let base_height = chain.find_replay_height(height);
        if std::mem::replace(&mut self.flushed_base_height, base_height) != base_height {
            store.flush_blocks()?;
        }
        if store.get_later_base_height() == Some(height) {
            store.flush_blocks()?;
            drop(store);
            edit_store(index, HistoryStore::join_later_run)?;
            self.replay = None;
        }
        Ok(true)
    }
}

/// Continues the history above its next blocks, which are lost, with a later run or at `replay`.
fn skip_gap(index: &Index, replay: &dyn Replay) -> HistoryResult<()> {
    let (last_height, base_height) = (read_store(index).get_height(), replay.get_state().height);
    read_store(index).flush_blocks()?;
    if !edit_store(index, |store| store.skip_to_later_run(base_height))? {
        let partition = read_store(index)
            .create_first_partition(index.chain.get_chain_id(), &replay.load_ledger())?;
        edit_store(index, |store| store.start_run(partition))?;
    }
    let first_height = read_store(index).get_base_height().get_next();
    warn!(event = "history_gap", %last_height, %first_height, "the history continues after a gap");
    Ok(())
}

fn read_store(index: &Index) -> StoreGuard<'_> {
    index.history.read_store().expect(STORE_IS_OPEN)
}

/// Changes the set of partitions that later queries see.
fn edit_store<T>(index: &Index, edit: impl FnOnce(&mut HistoryStore) -> T) -> HistoryResult<T> {
    let current = read_store(index);
    current.sync_journal()?;
    let mut store = current.copy_version();
    let output = edit(&mut store);
    current.publish_version(store);
    publish_range(index, &read_store(index));
    Ok(output)
}

/// Reports the heights of the durable `store` to the chain and to readers.
fn publish_range(index: &Index, store: &HistoryStore) {
    index.chain.retain_blocks_after(store.get_height());
    index.chain.retain_proofs_from(store.get_base_height());
    *index.history_height.lock() = Some(store.get_height());
}

/// Closes the current store once no query uses it. `store` is durable.
fn replace_store(index: &Index, store: Option<HistoryStore>) {
    match &store {
        Some(store) => publish_range(index, store),
        None => *index.history_height.lock() = None,
    }
    // Queries report damage under the read lock, so any report concerns the old store.
    index.history.replace_store(store, || *index.history_damage.lock() = None);
}
