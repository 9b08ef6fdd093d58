//! A block of protocol version 1 yields no history record and no draw record when it executes.

use std::sync::Arc;

use dervanta_state::State;
use dervanta_types::{BlockResults, DrawRecord, HistoryRecord, SettledDraw};

use crate::StoredChain;

/// Adds the records of the settled draws to the `results` of the block that produced `state`, if it has
/// version 1. The node's current state may have dropped them.
pub fn complete_finished_draws(state: &State, results: &mut Arc<BlockResults>) {
    if state.tip.version == 1 {
        let load_record = |settled: &SettledDraw| DrawRecord {
            draw_id: settled.draw,
            draw: state
                .ledger
                .load_version1_draw(settled.draw)
                .expect("version 1 keeps every draw"),
        };
        Arc::make_mut(results).finished_draws =
            results.settled_draws.iter().map(load_record).collect();
    }
}

impl StoredChain {
    /// Returns a map from a height to the one whose replay yields its history record.
    pub(crate) fn map_record_sources(&self) -> impl Fn(u64) -> u64 {
        let source_height = self.find_deferred_source();
        let version_2_height = self.head.read_state().membership.get_version_2_height().0;
        move |height| {
            if height <= source_height { source_height } else { height.max(version_2_height) }
        }
    }

    /// Returns the history records up to the replayed `state`, if the block that would yield them is lost.
    pub(crate) fn compute_deferred_records(&self, state: &State) -> Vec<Arc<HistoryRecord>> {
        let tip_state = self.head.read_state();
        if state.tip.version > 1
            || tip_state.tip.version == 1
            || state.tip.height.0 != self.find_deferred_source()
        {
            return Vec::new();
        }
        let last_height = tip_state.membership.get_version_2_height().get_previous();
        state.compute_version1_records(last_height.unwrap_or_default())
    }

    /// Returns the height whose execution yields the history records of version 1 up to it: the first of
    /// version 2, or else the highest one below whose block is stored.
    fn find_deferred_source(&self) -> u64 {
        let height = self.head.read_state().membership.get_version_2_height().0;
        self.get_missing_block_heights().get(&height).map_or(height, |gap| gap.start() - 1)
    }
}
