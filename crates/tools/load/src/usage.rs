//! What the transactions of a block achieved and paid.

use dervanta_history::replay::ReplayedBlock;
use dervanta_types::*;
use serde::{Deserialize, Serialize};

/// The receipts of one block, from all senders.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockUsage {
    /// The prices that the block charged.
    pub prices: Prices,
    /// Number of success receipts.
    pub applied_count: u64,
    /// Sum of the fees, without those of floods.
    pub player_fees: u64,
    /// Number of receipts of [`create_flood_operation`].
    pub flood_count: u64,
    /// Sum of their fees.
    pub flood_fees: u64,
}

impl BlockUsage {
    pub(crate) fn measure_block(block: &ReplayedBlock<'_>, prices: Prices) -> Self {
        let (mut usage, flood_operation) =
            (Self { prices, ..Self::default() }, create_flood_operation());
        for (body, receipt) in &block.executions {
            let fee = receipt.fee.map_or(0, |fee| fee.0);
            if body.operation == flood_operation {
                usage.flood_count += 1;
                usage.flood_fees += fee;
            } else {
                usage.applied_count += u64::from(matches!(receipt.outcome, Outcome::Applied(_)));
                usage.player_fees += fee;
            }
        }
        usage
    }
}

/// Returns an operation of 3 kB that pays for its space and then fails, so that it adds no state.
pub fn create_flood_operation() -> Operation {
    Operation::CreateDraw(Box::new(DrawTerms {
        name: "x".repeat(MAX_NAME_BYTES),
        ticket_price: Amount(1),
        ticket_cap: MAX_PRIZE_COUNT as u32,
        close_time_ms: 0,
        prizes: vec![Prize::Coins(Amount(u64::MAX)); MAX_PRIZE_COUNT],
    }))
}
