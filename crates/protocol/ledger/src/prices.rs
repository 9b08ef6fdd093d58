//! How prices follow the use of blocks and of the state, and who receives the fees.

use dervanta_types::{Amount, MAX_PRICE_MULTIPLIER, Parameters, Prices, Usage};

/// The congestion that adds the base price once.
const CONGESTION_UNIT: u32 = 1024;
/// A full block raises the price of space, and an empty one lowers it, by the ratio of the round
/// interval to this time, at most a half.
const ADJUSTMENT_TIME_MS: u64 = 20_000;

/// Returns the prices of the block after a state with `congestion` and `state_bytes`, of which
/// `excluded_bytes` do not count.
pub(crate) fn compute_prices(
    parameters: &Parameters,
    congestion: u32,
    state_bytes: u64,
    excluded_bytes: u64,
) -> Prices {
    let multiplier = u64::from(1 + congestion / CONGESTION_UNIT);
    Prices {
        space_unit: Amount(parameters.transaction_fee.0.saturating_mul(multiplier)),
        state_byte: parameters.compute_state_price(state_bytes, excluded_bytes),
    }
}

/// The fees of one block.
#[derive(Default)]
pub(crate) struct BlockFees {
    /// Total size of the transactions that paid the block's price. Only they raise the price, or a
    /// producer could raise it for free.
    paid_bytes: u64,
    /// The share of the proposer and the validators' pool.
    pub reward: Amount,
    /// The remainder.
    pub burned: Amount,
}

impl BlockFees {
    /// Adds the `fee` of a transaction with `usage`, in a block with `prices`.
    ///
    /// The reward is only the base price of space, for a quarter of a full block. A proposer thus
    /// pays for all state that it creates, and for most of any padding that raises the price.
    pub fn add_fee(
        &mut self,
        parameters: &Parameters,
        prices: &Prices,
        usage: &Usage,
        fee: Amount,
    ) {
        let mut reward = Amount(0);
        if fee >= prices.compute_inclusion_fee(usage) {
            self.paid_bytes += usage.size_bytes;
            if self.paid_bytes <= u64::from(parameters.max_block_bytes / 4) {
                reward = parameters.get_base_prices().compute_space_fee(usage).min(fee);
            }
        }
        self.reward.0 += reward.0;
        self.burned.0 += fee.0 - reward.0;
    }

    /// Returns the congestion after this block. It rises above three quarters of a full block.
    pub fn adjust_congestion(&self, parameters: &Parameters, congestion: u32) -> u32 {
        let max_bytes = i128::from(parameters.max_block_bytes.max(1));
        let excess = 4 * i128::from(self.paid_bytes).min(max_bytes) - 3 * max_bytes;
        let max_excess = if excess > 0 { max_bytes } else { 3 * max_bytes };
        let interval_ms = i128::from(parameters.round_interval_ms.min(ADJUSTMENT_TIME_MS / 2));
        let price = i128::from(CONGESTION_UNIT) + i128::from(congestion);
        // Rounding down makes every block below the target lower the price, to exactly the base.
        let change =
            (price * excess * interval_ms).div_euclid(max_excess * i128::from(ADJUSTMENT_TIME_MS));
        let max_congestion = (MAX_PRICE_MULTIPLIER - 1) * CONGESTION_UNIT;
        (i128::from(congestion) + change).clamp(0, max_congestion.into()) as u32
    }
}
