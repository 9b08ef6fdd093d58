//! The upper bound on the encoded size of a block's results.

use dervanta_types::{CLOSING_BUDGET, MAX_EXPIRY_DISTANCE, MAX_PRIZE_COUNT, MAX_PURCHASE_COUNT};

use crate::closing::compute_settlement_cost;

/// The size of the signature alone.
const MIN_TRANSACTION_BYTES: u64 = 64;
const TRANSACTION_ID_BYTES: u64 = 32;
/// A receipt (39 bytes), and the change to `Open` or `Cancelled` that its transaction causes (6).
const MAX_BYTES_PER_TRANSACTION: u64 = 45;
/// A purchase or a winner is two `u32`. The other bytes of a settled draw, at most 27, are within
/// its own cost.
const MAX_BYTES_PER_COST_UNIT: u64 = 10;
/// A change to `Closed`: a draw ID, a tag and a height.
const MAX_CLOSING_BYTES: u64 = 16;
/// The format version, the height and the lengths of the four lists.
const MAX_FIXED_BYTES: u64 = 31;
/// One queue for sold-out draws, and one for close times.
const CLOSING_QUEUE_COUNT: u64 = 2;

/// Returns an upper bound on the versioned encoding of any `BlockResults` of a chain whose blocks
/// have at most `max_block_bytes` of transactions.
pub const fn compute_max_results_bytes(max_block_bytes: u64) -> u64 {
    let transaction_count = max_block_bytes / MIN_TRANSACTION_BYTES;
    // Each block of a validity window can consist of transactions with the same expiry.
    let retired_id_count = (MAX_EXPIRY_DISTANCE + 1) * transaction_count;
    let queue_cost = CLOSING_BUDGET + compute_settlement_cost(MAX_PRIZE_COUNT, MAX_PURCHASE_COUNT);
    let queue_draw_count = CLOSING_BUDGET.div_ceil(compute_settlement_cost(1, 0));
    let queue_bytes = queue_cost * MAX_BYTES_PER_COST_UNIT + queue_draw_count * MAX_CLOSING_BYTES;
    MAX_FIXED_BYTES
        + transaction_count * MAX_BYTES_PER_TRANSACTION
        + retired_id_count * TRANSACTION_ID_BYTES
        + CLOSING_QUEUE_COUNT * queue_bytes
}

#[cfg(test)]
mod tests {
    use dervanta_types::encoding::{encode_versioned, get_encoded_size};
    use dervanta_types::*;

    use super::*;

    fn get_size(value: &impl serde::Serialize) -> u64 {
        get_encoded_size(value) as u64
    }

    #[test]
    fn constants_cover_the_largest_encodings() {
        let (draw, account, height) = (DrawId(u32::MAX), AccountId(u32::MAX), Height(u64::MAX));
        let get_change_size = |status| get_size(&DrawChange { draw, status });
        let transaction_id = TransactionId([0xff; 32]);
        let outcome = Outcome::Applied(Created::Draw(draw));
        assert_eq!(get_size(&transaction_id), TRANSACTION_ID_BYTES);
        assert_eq!(
            get_size(&Receipt { transaction_id, outcome }) + get_change_size(DrawStatus::Open),
            MAX_BYTES_PER_TRANSACTION
        );
        let closed_status = DrawStatus::Closed { closing_height: height };
        assert_eq!(get_change_size(closed_status), MAX_CLOSING_BYTES);

        let purchases = vec![Purchase { buyer: account, ticket_count: u32::MAX }; 20_000];
        let winners = vec![Winner { ticket: u32::MAX, account }; MAX_PRIZE_COUNT];
        let cost = compute_settlement_cost(winners.len(), purchases.len() as u32);
        assert_eq!(get_size(&purchases[0]), MAX_BYTES_PER_COST_UNIT);
        assert_eq!(get_size(&winners[0]), MAX_BYTES_PER_COST_UNIT);
        let settlement_bytes = get_size(&SettledDraw { draw, purchases })
            + get_change_size(DrawStatus::Settled { closing_height: height, winners });
        assert!(settlement_bytes <= cost * MAX_BYTES_PER_COST_UNIT);

        let (receipts, retired_ids, settled_draws, draw_changes) = Default::default();
        let results = BlockResults { height, receipts, retired_ids, settled_draws, draw_changes };
        // The length of each list grows from 1 byte to at most 5.
        assert_eq!(encode_versioned(&results).len() as u64 + 4 * 4, MAX_FIXED_BYTES);
    }
}
