//! The plays that the newest blocks settled. The state holds those of one block, which is too short
//! a time for a slow client.

use std::collections::VecDeque;
use std::sync::Arc;

use dervanta_ledger::SettledPlays;
use dervanta_storage::{StorageError, StoragePath};
use dervanta_types::encoding::{Versioned, decode_versioned, encode_versioned};
use dervanta_types::{Height, SettledPlay, StateSummary};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::ChainState;
use crate::store::{read_payload, write_payload};

const FILE_NAME: &str = "recent-plays";
/// Number of blocks with plays that are kept.
const MAX_BLOCK_COUNT: usize = 128;
/// Number of results that are kept, besides those of the newest block: 13 s at 5,000 plays a second.
const MAX_RESULT_COUNT: usize = 1 << 16;

pub(crate) struct SettledBlock {
    pub summary: StateSummary,
    pub plays: SettledPlays,
    result_count: usize,
}

#[derive(Default)]
pub(crate) struct RecentPlays(Mutex<VecDeque<Arc<SettledBlock>>>);

/// The payload of the file: the state after each block, and the plays that it settled.
#[derive(Default, Serialize, Deserialize)]
struct StoredPlays(Vec<(StateSummary, Vec<SettledPlay>)>);

impl Versioned for StoredPlays {
    const FORMAT_VERSION: u8 = 1;
}

impl RecentPlays {
    /// Loads what [`Self::write_file`] stored. No state depends on it, so damage counts as no plays.
    pub fn load(directory: &StoragePath) -> Self {
        let payload = read_payload(&directory.join(FILE_NAME)).unwrap_or_default();
        let stored = payload.and_then(|payload| decode_versioned::<StoredPlays>(&payload).ok());
        let recent_plays = Self::default();
        for (summary, plays) in stored.unwrap_or_default().0 {
            recent_plays.insert_block(summary, plays.into_iter().collect());
        }
        recent_plays
    }

    /// Stores the plays, since a start from the next snapshot does not execute their blocks.
    pub fn write_file(&self, directory: &StoragePath) -> Result<(), StorageError> {
        let blocks = self.0.lock().clone();
        if blocks.is_empty() {
            return Ok(());
        }
        let blocks = blocks.iter().map(|block| {
            (block.summary, block.plays.iter_plays().map(Arc::unwrap_or_clone).collect())
        });
        write_payload(&directory.join(FILE_NAME), &encode_versioned(&StoredPlays(blocks.collect())))
    }

    /// Returns whether a replay up to `last_height` must compute the roots of `state`, and insert it.
    pub fn needs_state(state: &ChainState, last_height: Height) -> bool {
        state.tip.height.0 + MAX_BLOCK_COUNT as u64 > last_height.0
            && state.summary.is_some()
            && state.ledger.has_settled_plays()
    }

    pub fn insert_state(&self, state: &ChainState) {
        if let Some(summary) = state.summary.filter(|_| state.ledger.has_settled_plays()) {
            self.insert_block(summary, state.ledger.get_settled_plays());
        }
    }

    /// Replaces the blocks from the height of `summary`, which a replay executes again.
    fn insert_block(&self, summary: StateSummary, plays: SettledPlays) {
        let result_count = plays.iter_plays().map(|play| play.results.len()).sum();
        let mut blocks = self.0.lock();
        let kept_count =
            blocks.partition_point(|block| block.summary.ledger.height < summary.ledger.height);
        let mut removed_blocks = blocks.split_off(kept_count);
        while blocks.len() >= MAX_BLOCK_COUNT
            || blocks.iter().map(|block| block.result_count).sum::<usize>() > MAX_RESULT_COUNT
        {
            removed_blocks.extend(blocks.pop_front());
        }
        blocks.push_back(Arc::new(SettledBlock { summary, plays, result_count }));
        drop((blocks, removed_blocks));
    }

    pub fn find_block(&self, height: Height) -> Option<Arc<SettledBlock>> {
        self.0.lock().iter().rfind(|block| block.summary.ledger.height == height).cloned()
    }
}
