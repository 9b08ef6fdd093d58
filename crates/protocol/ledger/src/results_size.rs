//! The upper bound on the encoded size of a block's results.

use dervanta_types::{
    CLOSING_BUDGET, HistoryEntry, MAX_GROUP_LENGTH, MAX_PURCHASE_COUNT, MAX_REFUND_COUNT,
    MAX_RULE_COUNT, MAX_WINNER_COUNT, SPACE_UNIT_BYTES,
};

use crate::closing::{RULE_SETTLEMENT_COST, compute_settlement_cost};
use crate::replay_set::MAX_BUCKET_LENGTH;

/// A variant index, five fields of one byte, and the signature.
const MIN_TRANSACTION_BYTES: u64 = 70;
/// An ID, and an inclusion distance below 2^28.
const MAX_RETIRED_ID_BYTES: u64 = 36;
/// A receipt (53 bytes), and the change to `Open` or `Cancelled` that its transaction causes (8).
const MAX_BYTES_PER_TRANSACTION: u64 = 61;
/// What a further operation of a group created and its change (16 bytes), and for the first one the
/// tag, the length and operation 0 of the receipt's list (10).
const MAX_BYTES_PER_GROUP_OPERATION: u64 = 26;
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
    let budget_cost = CLOSING_BUDGET
        + compute_settlement_cost(MAX_WINNER_COUNT, 0)
        + RULE_SETTLEMENT_COST * MAX_RULE_COUNT as u64;
    let cancellation_bytes = budget_cost * MAX_BYTES_PER_COST_UNIT;
    let closed_count = CLOSING_BUDGET.div_ceil(compute_settlement_cost(1, 0));
    let queue_bytes = cancellation_bytes + MAX_TICKET_LIST_BYTES + closed_count * MAX_CLOSING_BYTES;
    // A block settles the previous block's draws, and refunds its own.
    let refund_bytes = cancellation_bytes + MAX_REFUND_COUNT as u64 * MAX_BYTES_PER_COST_UNIT;
    // Any other operation comes with a signature, and so yields less for each byte than a transaction.
    let group_operation_count = max_block_bytes / SPACE_UNIT_BYTES + MAX_GROUP_LENGTH as u64;
    MAX_FIXED_BYTES
        + group_operation_count * MAX_BYTES_PER_GROUP_OPERATION
        + refund_bytes
        + max_block_bytes / MIN_TRANSACTION_BYTES * MAX_BYTES_PER_TRANSACTION
        + MAX_BUCKET_LENGTH as u64 * MAX_RETIRED_ID_BYTES
        + 2 * queue_bytes
        + cancellation_bytes
}

/// Returns an upper bound on the versioned encoding of the `BlockResults` that `entry` commits to.
pub fn compute_max_entry_results_bytes(entry: &HistoryEntry) -> usize {
    let draw_bytes = compute_max_results_bytes(0) - MAX_BUCKET_LENGTH as u64 * MAX_RETIRED_ID_BYTES;
    let receipt_bytes =
        MAX_BYTES_PER_TRANSACTION + MAX_GROUP_LENGTH as u64 * MAX_BYTES_PER_GROUP_OPERATION;
    (draw_bytes
        + entry.receipt_root.leaf_count * receipt_bytes
        + entry.retired_root.leaf_count * MAX_RETIRED_ID_BYTES) as usize
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::{BlsPublicKey, BlsSignature, Hash};
    use dervanta_types::encoding::{encode_versioned, get_encoded_size};
    use dervanta_types::*;

    use super::*;
    use crate::closing::compute_closing_cost;

    fn get_size(value: &impl serde::Serialize) -> u64 {
        get_encoded_size(value) as u64
    }

    /// Only block 1 settles draws with this rule, and it retires no ID of an earlier block.
    #[test]
    fn previous_beacons_fit_the_bound_of_the_retired_ids() {
        let beacon = api::BeaconResponse {
            height: Height(u64::MAX),
            signature: BlsSignature([0; _]),
            previous_signature: BlsSignature([0; _]).0.to_vec(),
            randomness: Hash::ZERO,
            group_id: GroupId(u32::MAX),
            group_public_key: BlsPublicKey([0; _]),
        };
        let rule =
            DrawRule::PreviousBeacon(PreviousBeacon { chain_id: ChainId([0; _]), beacon }.into());
        let closed_count = 2 * CLOSING_BUDGET.div_ceil(compute_settlement_cost(1, 0));
        assert!(
            closed_count * get_size(&rule) <= MAX_BUCKET_LENGTH as u64 / 2 * MAX_RETIRED_ID_BYTES
        );
    }

    #[test]
    fn constants_cover_the_largest_encodings() {
        let (draw, account, height) =
            (DrawId((1 << 48) - 1), AccountId(u32::MAX), Height(u64::MAX));
        let (amount, transaction_id) = (Amount(u64::MAX), TransactionId([0xff; 32]));
        let get_change_size = |status| get_size(&DrawChange { draw, status });
        let outcome = Outcome::Applied(Created::Draw(draw));
        let receipt = Receipt { transaction_id, outcome, fee: Some(amount), group: None };
        let group = Some(Box::new(GroupOutcome::Applied(vec![Created::Draw(draw); 2])));
        assert_eq!(
            get_size(&Receipt { group, ..receipt }) + 2 * get_change_size(DrawStatus::Open),
            MAX_BYTES_PER_TRANSACTION + MAX_BYTES_PER_GROUP_OPERATION
        );
        assert_eq!(
            get_size(&receipt) + get_change_size(DrawStatus::Open),
            MAX_BYTES_PER_TRANSACTION
        );
        let parameters = Parameters { round_interval_ms: 1, ..Parameters::default() };
        let retired_id = (transaction_id, parameters.get_max_expiry_distance());
        assert_eq!(get_size(&retired_id), MAX_RETIRED_ID_BYTES);
        let closed_status = DrawStatus::Closed { closing_height: height };
        assert_eq!(get_change_size(closed_status), MAX_CLOSING_BYTES);

        let document = Document { uri: "x".repeat(MAX_URI_BYTES), hash: Hash::ZERO };
        for (prize_count, winner_count, purchase_count) in
            [(1, 0, 1), (MAX_PRIZE_COUNT, 0, 1), (1, 0, 20_000), (0, 1, 1), (0, 12_000, 1)]
        {
            let tier = PrizeTier { winner_count, amount, revenue_share_ppm: MAX_SHARE_PPM };
            let rules = [DrawRule::PrizeTier(tier), DrawRule::Document(document.clone())];
            let winners =
                vec![Winner { ticket: u32::MAX, account }; prize_count + winner_count as usize];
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
                rules: if winner_count > 0 { rules.to_vec() } else { Vec::new() },
            };
            let cost = compute_closing_cost(&record);
            let purchase = Purchase { buyer: account, ticket_count: u32::MAX };
            let purchases = vec![purchase; purchase_count as usize];
            let size_bytes = get_size(&DrawRecord { draw_id: draw, draw: record })
                + get_size(&SettledDraw { draw, purchases })
                + get_change_size(status);
            assert!(size_bytes <= cost * MAX_BYTES_PER_COST_UNIT, "{size_bytes} at cost {cost}");
        }

        let results = BlockResults { height, ..BlockResults::default() };
        // The length of each list grows from 1 byte to at most 5.
        assert_eq!(encode_versioned(&results).len() as u64 + 6 * 4, MAX_FIXED_BYTES);
    }
}
