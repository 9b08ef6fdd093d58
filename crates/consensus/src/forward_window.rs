//! Flow control from the entry nodes to a proposer.
//!
//! After a pause the entry nodes together hold many blocks of transactions. If all sent them at
//! once, the proposer would fall silent, and the next rank would get the same flood. No node knows
//! the total, but a backlog that is `k` rounds old holds about `k` rounds of traffic. Each node
//! therefore starts with `1/k` of its own, and doubles that while the stream shows spare capacity.

use std::time::Duration;

use crate::Stream;
use crate::builder::compute_update_bytes;

/// The resolution of [`ForwardWindow::new`]'s `rounding`.
pub(crate) const ROUNDING_SCALE: u64 = 1 << 16;

/// How much of the backlog that preceded a stream the local node may send to its proposer.
#[derive(Default)]
pub(crate) struct ForwardWindow {
    backlog_count: usize,
    backlog_age: Duration,
    /// The released fraction of the backlog is `allowance / backlog_age`.
    allowance: Duration,
    rounding: u64,
    /// Sequence number and total size of the stream's latest update.
    last_update: Option<(u32, usize)>,
    is_saturated: bool,
}

impl ForwardWindow {
    /// `rounding` is random and below [`ROUNDING_SCALE`], so that nodes that hold one entry each
    /// release the intended fraction together.
    pub fn new(
        backlog_count: usize,
        backlog_age: Duration,
        allowance: Duration,
        rounding: u64,
    ) -> Self {
        Self { backlog_count, backlog_age, allowance, rounding, ..Self::default() }
    }

    /// Takes the latest update of the proposer's stream. A repeat changes nothing.
    pub fn observe_stream(&mut self, stream: &Stream, max_block_bytes: usize) {
        let size_bytes = stream.batches.iter().map(|batch| batch.size_bytes as usize).sum();
        let previous = self.last_update.replace((stream.sequence, size_bytes));
        let Some((_, previous_bytes)) = previous.filter(|held| held.0 != stream.sequence) else {
            return;
        };
        let update_bytes = compute_update_bytes(max_block_bytes);
        self.is_saturated = size_bytes.saturating_sub(previous_bytes) >= update_bytes * 3 / 4
            || size_bytes + update_bytes / 4 > max_block_bytes;
        if !self.is_saturated {
            self.allowance = self.allowance.saturating_mul(2);
        }
    }

    /// Returns whether the proposer has more than it can publish, so that a retry is useless.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Returns the number of the backlog's entries that must still wait.
    pub fn count_withheld_entries(&self) -> usize {
        if self.allowance >= self.backlog_age {
            return 0;
        }
        let scale = u128::from(ROUNDING_SCALE);
        let scaled_count = self.backlog_count as u128 * scale * self.allowance.as_nanos()
            / self.backlog_age.as_nanos();
        self.backlog_count - ((scaled_count + u128::from(self.rounding)) / scale) as usize
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Ed25519Signature;
    use dervanta_types::{BatchId, BatchReference, Height, ValidatorId, View};

    use super::*;

    const ROUND_INTERVAL: Duration = Duration::from_secs(5);
    const MAX_BLOCK_BYTES: usize = 4 << 20;

    fn observe_update(window: &mut ForwardWindow, sequence: u32, total_kib: u32) -> (usize, bool) {
        let stream = Stream {
            height: Height(1),
            view: View(0),
            signer: ValidatorId(0),
            sequence,
            batches: vec![BatchReference { id: BatchId([0; 32]), size_bytes: total_kib << 10 }],
            signature: Ed25519Signature([0; 64]),
        };
        window.observe_stream(&stream, MAX_BLOCK_BYTES);
        (window.count_withheld_entries(), window.is_saturated())
    }

    #[test]
    fn withholds_nothing_from_the_last_round() {
        let window = ForwardWindow::new(1000, ROUND_INTERVAL, ROUND_INTERVAL, 0);
        assert_eq!(window.count_withheld_entries(), 0);
    }

    #[test]
    fn doubles_release_only_after_update_with_spare_capacity() {
        let mut window = ForwardWindow::new(1600, 16 * ROUND_INTERVAL, ROUND_INTERVAL, 0);
        assert_eq!(observe_update(&mut window, 0, 0), (1500, false));
        assert_eq!(observe_update(&mut window, 1, 100), (1400, false));
        assert_eq!(observe_update(&mut window, 1, 100), (1400, false));
        assert_eq!(observe_update(&mut window, 2, 612), (1400, true));
        assert_eq!(observe_update(&mut window, 3, 700), (1200, false));
        assert_eq!(observe_update(&mut window, 10, 4090), (1200, true));
        assert_eq!(observe_update(&mut window, 11, 4090), (1200, true));
    }

    #[test]
    fn releases_intended_fraction_of_single_entries() {
        let create_window =
            |rounding| ForwardWindow::new(1, 8 * ROUND_INTERVAL, ROUND_INTERVAL, rounding);
        let windows = (0..ROUNDING_SCALE).map(create_window);
        let released_count = windows.filter(|window| window.count_withheld_entries() == 0).count();
        assert_eq!(released_count as u64, ROUNDING_SCALE / 8);
    }
}
