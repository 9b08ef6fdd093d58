//! The upper bound on the encoded size of a block's results.

use dervanta_types::{CLOSING_BUDGET, MAX_PRIZE_COUNT, MAX_PURCHASE_COUNT};

use crate::closing::compute_settlement_cost;
use crate::replay_set::MAX_BUCKET_LENGTH;

/// A variant index, five fields of one byte, and the signature.
const MIN_TRANSACTION_BYTES: u64 = 70;
/// An ID, and an inclusion distance below 2^28.
const MAX_RETIRED_ID_BYTES: u64 = 36;
/// A receipt (52 bytes), and the change to `Open` or `Cancelled` that its transaction causes (8).
const MAX_BYTES_PER_TRANSACTION: u64 = 60;
/// A purchase is two `u32`. A draw's record and winners are within the cost of it and its prizes.
const MAX_BYTES_PER_COST_UNIT: u64 = 10;
/// The ticket counts of one draw sum to less than 2^32, so in the longest list they take under 3
/// bytes on average. A shorter list is smaller.
const MAX_TICKET_LIST_BYTES: u64 = 8 * MAX_PURCHASE_COUNT as u64;
/// A change to `Closed`: a draw ID, a tag and a height.
const MAX_CLOSING_BYTES: u64 = 18;
/// The format version, the height and the lengths of the six lists.
const MAX_FIXED_BYTES: u64 = 41;

/// Returns an upper bound on the versioned encoding of any `BlockResults` of a chain whose blocks
/// have at most `max_block_bytes` of transactions.
pub const fn compute_max_results_bytes(max_block_bytes: u64) -> u64 {
    // The last draw of a budget may exceed it.
    let budget_cost = CLOSING_BUDGET + compute_settlement_cost(MAX_PRIZE_COUNT, 0);
    let cancellation_bytes = budget_cost * MAX_BYTES_PER_COST_UNIT;
    let closed_count = CLOSING_BUDGET.div_ceil(compute_settlement_cost(1, 0));
    let queue_bytes = cancellation_bytes + MAX_TICKET_LIST_BYTES + closed_count * MAX_CLOSING_BYTES;
    MAX_FIXED_BYTES
        + max_block_bytes / MIN_TRANSACTION_BYTES * MAX_BYTES_PER_TRANSACTION
        + MAX_BUCKET_LENGTH as u64 * MAX_RETIRED_ID_BYTES
        + 2 * queue_bytes
        + cancellation_bytes
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Hash;
    use dervanta_types::encoding::{encode_versioned, get_encoded_size};
    use dervanta_types::*;

    use super::*;

    fn get_size(value: &impl serde::Serialize) -> u64 {
        get_encoded_size(value) as u64
    }

    #[test]
    fn constants_cover_the_largest_encodings() {
        let (draw, account, height) =
            (DrawId((1 << 48) - 1), AccountId(u32::MAX), Height(u64::MAX));
        let (amount, transaction_id) = (Amount(u64::MAX), TransactionId([0xff; 32]));
        let get_change_size = |status| get_size(&DrawChange { draw, status });
        let outcome = Outcome::Applied(Created::Draw(draw));
        let receipt = Receipt { transaction_id, outcome, fee: Some(amount) };
        assert_eq!(
            get_size(&receipt) + get_change_size(DrawStatus::Open),
            MAX_BYTES_PER_TRANSACTION
        );
        let parameters = Parameters { round_interval_ms: 1, ..Parameters::default() };
        let retired_id = (transaction_id, parameters.get_max_expiry_distance());
        assert_eq!(get_size(&retired_id), MAX_RETIRED_ID_BYTES);
        let closed_status = DrawStatus::Closed { closing_height: height };
        assert_eq!(get_change_size(closed_status), MAX_CLOSING_BYTES);

        for (prize_count, purchase_count) in [(1, 1), (MAX_PRIZE_COUNT, 1), (1, 20_000)] {
            let winners = vec![Winner { ticket: u32::MAX, account }; prize_count];
            let status = DrawStatus::Settled { closing_height: height, winners };
            let record = Draw {
                creator: account,
                terms: DrawTerms {
                    name: "x".repeat(MAX_NAME_BYTES),
                    ticket_price: amount,
                    ticket_cap: u32::MAX,
                    close_time_ms: u64::MAX,
                    prizes: vec![Prize::Coins(amount); prize_count],
                },
                ticket_count: u32::MAX,
                purchase_count,
                ticket_list_hash: Hash::ZERO,
                status: status.clone(),
                ticket_list_format: TicketListFormat::Tree,
                status_height: height,
                open_time_ms: u64::MAX,
                deposit: amount,
                rules: Vec::new(),
            };
            let purchase = Purchase { buyer: account, ticket_count: u32::MAX };
            let purchases = vec![purchase; purchase_count as usize];
            let size_bytes = get_size(&DrawRecord { draw_id: draw, draw: record })
                + get_size(&SettledDraw { draw, purchases })
                + get_change_size(status);
            let cost = compute_settlement_cost(prize_count, purchase_count);
            assert!(size_bytes <= cost * MAX_BYTES_PER_COST_UNIT, "{size_bytes} at cost {cost}");
        }

        let results = BlockResults { height, ..BlockResults::default() };
        // The length of each list grows from 1 byte to at most 5.
        assert_eq!(encode_versioned(&results).len() as u64 + 6 * 4, MAX_FIXED_BYTES);
    }
}
