//! The transactions that this node has admitted, until they are final or expired.

use std::collections::HashMap;

use dervanta_ledger::{Charge, Ledger};
use dervanta_types::{AccountId, Amount, BlockResults, Height, Transaction, TransactionId};

/// Maximum number of pending transactions.
pub const MAX_PENDING_COUNT: usize = 65_536;
/// Maximum total encoded size of the pending transactions.
pub const MAX_PENDING_BYTES: usize = 16 << 20;

/// The data path holds the transaction itself; this is only what admission accounts for.
struct PendingEntry {
    payer: AccountId,
    fee: Amount,
    expiry: Height,
    /// At most `expiry`. A transaction that is valid for a day must not hold its entry that long.
    last_height: Height,
    size_bytes: u32,
}

#[derive(Default)]
pub(super) struct PendingSet {
    entries: HashMap<TransactionId, PendingEntry>,
    fees_by_payer: HashMap<AccountId, u128>,
    size_bytes: usize,
}

impl PendingSet {
    pub fn contains_id(&self, id: &TransactionId) -> bool {
        self.entries.contains_key(id)
    }

    pub fn sum_fees(&self, payer: AccountId) -> u128 {
        self.fees_by_payer.get(&payer).copied().unwrap_or(0)
    }

    /// Adds a transaction that is not in the set. Returns `false` if the set is full.
    pub fn insert_transaction(
        &mut self,
        id: TransactionId,
        transaction: &Transaction,
        Charge { payer, fee, .. }: Charge,
        last_height: Height,
    ) -> bool {
        let size_bytes = transaction.body.get_signed_size();
        if self.entries.len() == MAX_PENDING_COUNT
            || self.size_bytes + size_bytes > MAX_PENDING_BYTES
        {
            return false;
        }
        let expiry = transaction.body.expiry;
        self.entries.insert(
            id,
            PendingEntry { payer, fee, expiry, last_height, size_bytes: size_bytes as u32 },
        );
        *self.fees_by_payer.entry(payer).or_default() += u128::from(fee.0);
        self.size_bytes += size_bytes;
        true
    }

    /// Removes the transactions that the block included, and those that no later block can.
    pub fn remove_decided(&mut self, results: &BlockResults) {
        let included_ids = results.receipts.iter().map(|receipt| &receipt.transaction_id);
        let mut removed: Vec<_> = included_ids.filter_map(|id| self.entries.remove(id)).collect();
        let expired = self.entries.extract_if(|_, entry| entry.last_height <= results.height);
        removed.extend(expired.map(|(_, entry)| entry));
        self.release_entries(removed);
    }

    /// Removes the transactions that the blocks which a snapshot skipped have decided.
    pub fn remove_skipped(&mut self, ledger: &Ledger) {
        let decided = self.entries.extract_if(|id, entry| {
            entry.last_height <= ledger.get_height() || ledger.is_included(id, entry.expiry)
        });
        let removed = decided.map(|(_, entry)| entry).collect();
        self.release_entries(removed);
    }

    fn release_entries(&mut self, removed: Vec<PendingEntry>) {
        for entry in removed {
            self.size_bytes -= entry.size_bytes as usize;
            match self.sum_fees(entry.payer) - u128::from(entry.fee.0) {
                0 => self.fees_by_payer.remove(&entry.payer),
                total_fee => self.fees_by_payer.insert(entry.payer, total_fee),
            };
        }
    }
}
