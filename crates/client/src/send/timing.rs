//! The delays of a send, and the prediction of the block that should include a transaction.

use std::time::Duration;

use dervanta_types::{Height, Parameters, StateStatement};

/// Number of network delays from a block's timestamp to its receipts, with a margin.
const RECEIPT_DELAY_COUNT: u32 = 4;
/// The pending timeout doubles at most this many times.
const MAX_DOUBLING_COUNT: u32 = 3;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub(super) struct Timing {
    round_interval: Duration,
    pub network_delay: Duration,
}

/// The first block that is sealed at least one network delay after a node accepted a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct DueBlock {
    pub height: Height,
    /// Time until its receipts are expected.
    pub receipt_delay: Duration,
}

impl Timing {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            round_interval: Duration::from_millis(parameters.round_interval_ms.max(1)),
            network_delay: Duration::from_millis(parameters.network_delay_ms),
        }
    }

    /// Returns the time for which nodes may leave a transaction pending without evidence of a
    /// missed block, after `timeout_count` such timeouts.
    pub fn get_pending_timeout(&self, timeout_count: u32) -> Duration {
        (self.round_interval + self.network_delay * RECEIPT_DELAY_COUNT)
            * (1 << timeout_count.min(MAX_DOUBLING_COUNT))
    }

    /// Returns the time by which a node's receipts of a block may follow those of the fastest node.
    /// Most of the round remains, so a resend reaches the next block.
    pub fn get_grace_period(&self) -> Duration {
        (self.network_delay * 2).min(self.round_interval / 4)
    }

    /// Returns the time between two checks for overdue attempts.
    pub fn get_check_interval(&self) -> Duration {
        (self.get_grace_period() / 4).max(MIN_CHECK_INTERVAL)
    }

    /// Returns the due block of a transaction that a node at `node_height` accepts at the Unix time
    /// `now_ms`. `statement` is the highest verified one.
    pub fn predict_due_block(
        &self,
        statement: Option<&StateStatement>,
        node_height: Height,
        now_ms: u64,
    ) -> DueBlock {
        let (known_height, max_delay) =
            (statement.map_or(node_height, |value| value.height), self.get_pending_timeout(0));
        // The block after a final one may be sealed already, but not the one after that.
        let max_height = Height(known_height.max(node_height).0.saturating_add(2));
        let latest_block = DueBlock { height: max_height, receipt_delay: max_delay };
        let Some(statement) = statement else { return latest_block };

        // Consecutive timestamps differ by at least the round interval.
        let age = Duration::from_millis(now_ms.saturating_sub(statement.timestamp_ms));
        let round_count = (age + self.network_delay).div_duration_f64(self.round_interval).ceil();
        let height = Height(statement.height.0.saturating_add(round_count as u64));
        // A prediction outside this range means a late chain, a wrong clock or a false height.
        if height <= known_height.max(node_height) || height > max_height {
            return latest_block;
        }
        let seal_delay = self.round_interval.mul_f64(round_count).saturating_sub(age);
        DueBlock { height, receipt_delay: seal_delay + self.network_delay * RECEIPT_DELAY_COUNT }
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Hash;
    use dervanta_types::BlockId;

    use super::*;

    #[test]
    fn predicts_due_block_from_the_age_of_the_verified_state() {
        let timing = Timing::new(&Parameters::default());
        let statement = StateStatement {
            height: Height(10),
            block_id: BlockId([0; 32]),
            timestamp_ms: 100_000,
            state_root: Hash::ZERO,
        };
        // The node's height and the time; then the expected height and receipt delay.
        let cases = [
            (10, 101_000, 11, 6000),
            (10, 104_500, 11, 2500),
            (10, 104_600, 12, 7400),
            (12, 111_000, 13, 6000),
            // A pause, a clock that is behind, and a false height.
            (10, 140_000, 12, 7000),
            (11, 90_000, 13, 7000),
            (u64::MAX, 101_000, u64::MAX, 7000),
        ];
        for (node_height, now_ms, height, delay_ms) in cases {
            let expected_block =
                DueBlock { height: Height(height), receipt_delay: Duration::from_millis(delay_ms) };
            let block = timing.predict_due_block(Some(&statement), Height(node_height), now_ms);
            assert_eq!(block, expected_block, "node_height {node_height}, now_ms {now_ms}");
        }
    }
}
