//! Goodput, prices and fees, from the replayed blocks.

use dervanta_history::BlockStatistics;
use dervanta_load::BlockUsage;
use serde::Serialize;

use super::run::MergedRun;

/// The lowest and the highest value of a price.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct PriceRange {
    /// The minimum, in coins.
    pub min: u64,
    /// The maximum, in coins.
    pub max: u64,
}

/// The receipts of the blocks of one period, whenever their transactions were sent.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct EconomyFigures {
    /// Success receipts, divided by the time between the timestamps of the blocks and their parents.
    pub goodput_per_second: Option<f64>,
    /// The price of a unit of space.
    pub space_unit_price: Option<PriceRange>,
    /// The price of a byte of state.
    pub state_byte_price: Option<PriceRange>,
    /// Fees that all transactions but those of floods paid.
    pub player_fees: u64,
    /// Number of flood transactions in the blocks.
    pub flood_included_count: u64,
    /// Fees that they paid.
    pub flood_fees: u64,
}

impl EconomyFigures {
    pub(super) fn summarize_blocks(run: &MergedRun<'_>, blocks: &[BlockStatistics]) -> Self {
        let find_usage =
            |block: &BlockStatistics| run.block_usages.get(block.height.to_index().checked_sub(1)?);
        let usages = || blocks.iter().filter_map(find_usage);
        let sum_values = |get_value: fn(&BlockUsage) -> u64| {
            usages().map(get_value).fold(0, u64::saturating_add)
        };
        let find_range = |get_price: fn(&BlockUsage) -> u64| {
            Some(PriceRange {
                min: usages().map(get_price).min()?,
                max: usages().map(get_price).max()?,
            })
        };
        // Block 1 is omitted, because genesis can be much older than the run.
        let measure_block = |block: &BlockStatistics| {
            let parent = run.blocks.get(block.height.to_index().checked_sub(2)?)?;
            let interval_ms = block.timestamp_ms.saturating_sub(parent.timestamp_ms);
            Some((find_usage(block)?.applied_count as f64, interval_ms as f64 / 1000.0))
        };
        let (counts, seconds): (Vec<_>, Vec<_>) = blocks.iter().filter_map(measure_block).unzip();
        let goodput = counts.iter().sum::<f64>() / seconds.iter().sum::<f64>();
        Self {
            goodput_per_second: goodput.is_finite().then_some(goodput),
            space_unit_price: find_range(|usage| usage.prices.space_unit.0),
            state_byte_price: find_range(|usage| usage.prices.state_byte.0),
            player_fees: sum_values(|usage| usage.player_fees),
            flood_included_count: sum_values(|usage| usage.flood_count),
            flood_fees: sum_values(|usage| usage.flood_fees),
        }
    }
}
