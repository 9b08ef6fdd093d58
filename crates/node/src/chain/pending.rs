//! The transactions that this node has admitted, until they are final or expired.

use std::collections::HashMap;

use dervanta_ledger::Ledger;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{AccountId, BlockResults, Height, Transaction, TransactionId};

/// Maximum number of pending transactions.
pub const MAX_PENDING_COUNT: usize = 65_536;
/// Maximum total encoded size of the pending transactions.
pub const MAX_PENDING_BYTES: usize = 16 << 20;

/// Consensus holds the transaction itself; this is only what admission accounts for.
struct PendingEntry {
    sender: AccountId,
    expiry: Height,
    size_bytes: u32,
}

#[derive(Default)]
pub(super) struct PendingSet {
    entries: HashMap<TransactionId, PendingEntry>,
    counts_by_sender: HashMap<AccountId, u32>,
    size_bytes: usize,
}

impl PendingSet {
    pub fn contains_id(&self, id: &TransactionId) -> bool {
        self.entries.contains_key(id)
    }

    pub fn count_transactions(&self, sender: AccountId) -> u32 {
        self.counts_by_sender.get(&sender).copied().unwrap_or(0)
    }

    /// Adds a transaction that is not in the set. Returns `false` if the set is full.
    pub fn insert_transaction(&mut self, id: TransactionId, transaction: &Transaction) -> bool {
        let size_bytes = get_encoded_size(transaction);
        if self.entries.len() == MAX_PENDING_COUNT
            || self.size_bytes + size_bytes > MAX_PENDING_BYTES
        {
            return false;
        }
        let (sender, expiry) = (transaction.body.sender, transaction.body.expiry);
        self.entries.insert(id, PendingEntry { sender, expiry, size_bytes: size_bytes as u32 });
        *self.counts_by_sender.entry(sender).or_default() += 1;
        self.size_bytes += size_bytes;
        true
    }

    /// Removes the transactions that the block included, and those that no later block can.
    pub fn remove_decided(&mut self, results: &BlockResults) {
        let included_ids = results.receipts.iter().map(|receipt| &receipt.transaction_id);
        let mut removed: Vec<_> = included_ids.filter_map(|id| self.entries.remove(id)).collect();
        let expired = self.entries.extract_if(|_, entry| entry.expiry <= results.height);
        removed.extend(expired.map(|(_, entry)| entry));
        self.release_entries(removed);
    }

    /// Removes the transactions that the blocks which a snapshot skipped have decided.
    pub fn remove_skipped(&mut self, ledger: &Ledger) {
        let decided = self.entries.extract_if(|id, entry| {
            entry.expiry <= ledger.get_height() || ledger.is_included(id, entry.expiry)
        });
        let removed = decided.map(|(_, entry)| entry).collect();
        self.release_entries(removed);
    }

    fn release_entries(&mut self, removed: Vec<PendingEntry>) {
        for entry in removed {
            self.size_bytes -= entry.size_bytes as usize;
            match self.count_transactions(entry.sender) {
                1 => self.counts_by_sender.remove(&entry.sender),
                count => self.counts_by_sender.insert(entry.sender, count - 1),
            };
        }
    }
}
