//! Finds a chain that finalizes only empty blocks while transactions wait.

use std::time::Duration;

use dervanta_consensus::RoundProgress;
use dervanta_types::Height;
use dervanta_types::api::Participation;

/// A launch has this many empty blocks at most.
const MAX_BLOCK_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct LaneCheck {
    /// The time and the height in progress from which transactions have waited, and no final block
    /// has named a batch.
    wait_start: Option<(Duration, Height)>,
}

impl LaneCheck {
    /// Returns whether that wait has outlasted the stall timeout and [`MAX_BLOCK_COUNT`] blocks.
    /// The node's own restart fence is a waiting transaction too.
    pub fn poll_stall(
        &mut self,
        now: Duration,
        progress: &RoundProgress,
        has_pending_transactions: bool,
    ) -> bool {
        let is_waiting = has_pending_transactions
            || !matches!(progress.participation, Participation::Voting | Participation::Observer);
        let wait_start = self.wait_start.filter(|&(_, height)| progress.nonempty_height < height);
        self.wait_start = is_waiting.then(|| wait_start.unwrap_or((now, progress.height)));
        self.wait_start.is_some_and(|(time, height)| {
            now >= time + progress.stall_timeout && progress.height.0 > height.0 + MAX_BLOCK_COUNT
        })
    }
}
