//! The plays that the newest blocks settled. The state holds those of one block, which is too short
//! a time for a slow client.

use std::collections::VecDeque;
use std::sync::Arc;

use dervanta_ledger::SettledPlays;
use dervanta_types::{Height, RootKind, StateSummary};
use parking_lot::Mutex;

use crate::ChainState;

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

impl RecentPlays {
    pub fn insert_state(&self, state: &ChainState) {
        let has_plays =
            |summary: &StateSummary| summary.get_root(RootKind::SETTLED_PLAYS).leaf_count > 0;
        let Some(summary) = state.summary.filter(has_plays) else { return };
        let result_count = state.ledger.iter_settled_plays().map(|play| play.results.len()).sum();
        let block = SettledBlock { summary, plays: state.ledger.get_settled_plays(), result_count };
        let mut removed_blocks = Vec::new();
        let mut blocks = self.0.lock();
        while blocks.len() >= MAX_BLOCK_COUNT
            || blocks.iter().map(|block| block.result_count).sum::<usize>() > MAX_RESULT_COUNT
        {
            removed_blocks.push(blocks.pop_front());
        }
        blocks.push_back(Arc::new(block));
        drop((blocks, removed_blocks));
    }

    pub fn find_block(&self, height: Height) -> Option<Arc<SettledBlock>> {
        self.0.lock().iter().rfind(|block| block.summary.ledger.height == height).cloned()
    }
}
