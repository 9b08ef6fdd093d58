//! What a final block shows about the demand for its budget of atomic groups.

use dervanta_types::{CheckedTransaction, MAX_GROUP_LENGTH, Parameters, Receipt, SPACE_UNIT_BYTES};
use foldhash::{HashMap, HashSet};

/// The budgeted groups of one payer in one block.
#[derive(Debug, Clone, Default)]
pub(crate) struct PayerUsage {
    pub size_bytes: usize,
    pub executed_size_bytes: usize,
    pub executed_operation_count: u64,
    pub skipped_operation_count: u64,
}

/// The budgeted groups of a block that has spent its budget, by payer.
#[derive(Debug, Clone)]
pub struct GroupUsage {
    pub(crate) payers: HashMap<u32, PayerUsage>,
}

impl GroupUsage {
    /// Measures the block of `transactions` and `receipts`. Returns `None` if it has executed fewer
    /// than `max_operation_count` budgeted operations. As in the ledger, only the groups that paid
    /// the block's price count, so a faulty producer's unpaid entries cause no refusal.
    pub fn measure_block(
        max_operation_count: u64,
        transactions: impl Iterator<Item = CheckedTransaction>,
        receipts: &[Receipt],
    ) -> Option<Self> {
        let group_count = receipts.iter().filter(|receipt| receipt.group.is_some()).count();
        if max_operation_count > (group_count * MAX_GROUP_LENGTH) as u64 {
            return None;
        }
        let receipts =
            HashMap::from_iter(receipts.iter().map(|receipt| (receipt.transaction_id, receipt)));
        let (mut usage, mut group_ids) = (Self { payers: HashMap::default() }, HashSet::default());
        for CheckedTransaction { id, body, .. } in transactions {
            let operation_count = body.count_budgeted_operations();
            if operation_count == 0 || !group_ids.insert(id) {
                continue;
            }
            let payer = usage.payers.entry(body.get_payer().0).or_default();
            payer.size_bytes += body.get_signed_size();
            match receipts.get(&id).map(|receipt| receipt.group.is_some()) {
                Some(true) => {
                    payer.executed_size_bytes += body.get_signed_size();
                    payer.executed_operation_count += operation_count;
                }
                Some(false) => {}
                None => payer.skipped_operation_count += operation_count,
            }
        }
        (usage.count_executed_operations() >= max_operation_count).then_some(usage)
    }

    /// Returns the number of budgeted operations after which a block skips further groups.
    pub fn compute_budget(parameters: &Parameters) -> u64 {
        u64::from(parameters.max_block_bytes).div_ceil(SPACE_UNIT_BYTES)
    }

    pub(crate) fn count_executed_operations(&self) -> u64 {
        self.payers.values().map(|payer| payer.executed_operation_count).sum()
    }

    pub(crate) fn count_skipped_operations(&self) -> u64 {
        self.payers.values().map(|payer| payer.skipped_operation_count).sum()
    }
}
