//! Adds the returned prizes to the heights that the first release of protocol version 4 has indexed.
//!
//! Its partitions hold no record of a returned item, so this executes the blocks that the node still has.

use std::iter::successors;
use std::time::{Duration, Instant};

use dervanta_types::Height;
use dervanta_types::encoding::encode;

use super::database::flush_memtables;
use super::error::HistoryResult;
use super::keys::RETURN_HEIGHT_KEY;
use super::partition::Partition;
use super::store::HistoryStore;
use crate::{BlockAbsence, Index, Replay};

/// Heights between two records of the progress, each of which costs a flush.
const PROGRESS_INTERVAL_HEIGHTS: u64 = 4096;
/// Delay after no state could be loaded.
const RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct ReturnReplay {
    replay: Option<Box<dyn Replay>>,
    /// The replay has added the returns above this height, up to its own.
    start_height: Height,
    retry_time: Option<Instant>,
    /// Present while `replay` waits for the repair of a block.
    later_replay: Option<LaterReplay>,
}

/// Adds the returns above the stored states that follow a missing block.
///
/// It records no progress, so that the heights below such a state gain their returns after a repair.
struct LaterReplay {
    /// `None` once no further state exists, or `last_height` is reached.
    replay: Option<Box<dyn Replay>>,
    /// Blocks above it are indexed with their returns.
    last_height: Height,
}

impl LaterReplay {
    /// Starts at the oldest stored state at or above `missing_height`.
    fn start_after(index: &Index, missing_height: Height, last_height: Height) -> Self {
        let find_older_height = |height: &Height| {
            let older_height = index.chain.find_replay_height(Height(height.0.checked_sub(1)?));
            older_height.filter(|older_height| older_height < height)
        };
        let replay = successors(find_older_height(&last_height), find_older_height)
            .take_while(|&height| height >= missing_height)
            .last()
            .and_then(|height| index.chain.clone().start_replay(height))
            .filter(|replay| replay.get_state().height >= missing_height);
        Self { replay, last_height }
    }

    /// Executes one block, and returns whether it made progress.
    fn advance_replay(&mut self, index: &Index, store: &HistoryStore) -> HistoryResult<bool> {
        self.replay.take_if(|replay| replay.get_state().height >= self.last_height);
        let Some(replay) = self.replay.as_deref_mut() else { return Ok(false) };
        let height = replay.get_state().height.get_next();
        match replay.execute_block() {
            Ok(block) if height > store.get_base_height() => store.insert_returns(&block)?,
            Ok(_) => {}
            Err(_) => *self = Self::start_after(index, height, self.last_height),
        }
        Ok(true)
    }
}

impl ReturnReplay {
    /// Executes one block of the oldest incomplete partition, and returns whether it made progress.
    pub fn advance_replay(&mut self, index: &Index, store: &HistoryStore) -> HistoryResult<bool> {
        for (partition, last_height) in store.iter_partitions() {
            let return_height = partition.load_return_height()?;
            if return_height < last_height {
                return self.advance_partition(
                    index,
                    store,
                    partition,
                    [return_height, last_height],
                );
            }
        }
        (self.replay, self.later_replay) = (None, None);
        Ok(false)
    }

    fn advance_partition(
        &mut self,
        index: &Index,
        store: &HistoryStore,
        partition: &Partition,
        [return_height, last_height]: [Height; 2],
    ) -> HistoryResult<bool> {
        let record_progress = |height: Height| -> HistoryResult<bool> {
            // Otherwise the truncation of a journal could lose an entry and keep the height.
            flush_memtables(&store.database, &partition.keyspace)?;
            partition.keyspace.insert(RETURN_HEIGHT_KEY, encode(&height.min(last_height)))?;
            Ok(true)
        };
        let is_usable = self.start_height <= return_height;
        let Some(replay) = self.replay.as_deref_mut().filter(|_| is_usable) else {
            if self.retry_time.is_some_and(|time| Instant::now() < time) {
                return Ok(false);
            }
            // The heights below the oldest stored state cannot be executed again.
            let state_height = index.chain.find_replay_height(return_height);
            if let Some(height) = state_height.filter(|&height| height > return_height) {
                return record_progress(height);
            }
            tracing::info!(%return_height, %last_height, "adding returned prizes to the history");
            self.replay = index.chain.clone().start_replay(return_height);
            self.replay.take_if(|replay| replay.get_state().height > return_height);
            self.start_height = return_height;
            self.retry_time = self.replay.is_none().then(|| Instant::now() + RETRY_DELAY);
            return Ok(self.replay.is_some());
        };
        if replay.get_state().height >= last_height {
            return record_progress(last_height);
        }
        match replay.execute_block() {
            Ok(block) if block.results.height > return_height => {
                let height = block.results.height;
                store.insert_returns(&block)?;
                if height == last_height || height.0.is_multiple_of(PROGRESS_INTERVAL_HEIGHTS) {
                    record_progress(height)?;
                }
            }
            Ok(_) => {}
            Err(BlockAbsence::AwaitingRepair) => {
                let missing_height = replay.get_state().height.get_next();
                let start = || LaterReplay::start_after(index, missing_height, store.get_height());
                return self.later_replay.get_or_insert_with(start).advance_replay(index, store);
            }
            Err(BlockAbsence::Lost) => {
                (self.replay, self.retry_time) = (None, Some(Instant::now() + RETRY_DELAY))
            }
        }
        self.later_replay = None;
        Ok(true)
    }
}
