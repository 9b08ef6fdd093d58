//! The transactions that this node has admitted, until they are final or expired.

use std::collections::HashMap;

use dervanta_ledger::{Charge, Ledger};
use dervanta_types::{AccountId, Amount, BlockResults, Height, Transaction, TransactionId};

/// Maximum number of pending transactions.
pub const MAX_PENDING_COUNT: usize = 65_536;
/// Maximum total encoded size of the pending transactions.
pub const MAX_PENDING_BYTES: usize = 16 << 20;

/// A payer with at most this much pending may exceed both limits by a quarter, so that accounts
/// which fill the set do not get others refused.
const MAX_LIGHT_PAYER_BYTES: usize = 1024;

/// The data path holds the transaction itself; this is only what admission accounts for.
struct PendingEntry {
    payer: AccountId,
    fee: Amount,
    expiry: Height,
    /// At most `expiry`. A transaction that is valid for a day must not hold its entry that long.
    last_height: Height,
    size_bytes: u32,
}

/// The sums over one payer's entries.
#[derive(Default)]
struct PayerTotal {
    fee: u128,
    size_bytes: usize,
}

#[derive(Default)]
pub(super) struct PendingSet {
    entries: HashMap<TransactionId, PendingEntry>,
    payers: HashMap<AccountId, PayerTotal>,
    size_bytes: usize,
}

impl PendingSet {
    pub fn contains_id(&self, id: &TransactionId) -> bool {
        self.entries.contains_key(id)
    }

    pub fn sum_fees(&self, payer: AccountId) -> u128 {
        self.payers.get(&payer).map_or(0, |total| total.fee)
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
        let payer_bytes = self.payers.get(&payer).map_or(0, |total| total.size_bytes);
        let quarter_count = if payer_bytes <= MAX_LIGHT_PAYER_BYTES { 5 } else { 4 };
        if self.entries.len() >= MAX_PENDING_COUNT / 4 * quarter_count
            || self.size_bytes + size_bytes > MAX_PENDING_BYTES / 4 * quarter_count
        {
            return false;
        }
        let expiry = transaction.body.expiry;
        self.entries.insert(
            id,
            PendingEntry { payer, fee, expiry, last_height, size_bytes: size_bytes as u32 },
        );
        let total = self.payers.entry(payer).or_default();
        total.fee += u128::from(fee.0);
        total.size_bytes += size_bytes;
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
            let total = self.payers.get_mut(&entry.payer).expect("each entry is in a total");
            total.fee -= u128::from(entry.fee.0);
            total.size_bytes -= entry.size_bytes as usize;
            if total.size_bytes == 0 {
                self.payers.remove(&entry.payer);
            }
        }
    }
}
