//! The transactions that this node has admitted, until they are final, expired or unusable.

use std::collections::HashMap;

use dervanta_lanes::HoldPeriod;
use dervanta_ledger::{Charge, Ledger};
use dervanta_state::State;
use dervanta_types::{Amount, BlockResults, Height, Transaction, TransactionId};

/// Maximum number of pending transactions.
pub const MAX_PENDING_COUNT: usize = 65_536;
/// Maximum total encoded size of the pending transactions.
pub const MAX_PENDING_BYTES: usize = 16 << 20;

/// A payer that would have at most this much pending may exceed both limits by a quarter, so that accounts
/// which fill the set do not get others refused.
const MAX_LIGHT_PAYER_BYTES: usize = 1024;
/// A payer with at most this multiple of its recently included bytes more may exceed them by an
/// eighth. An account can fill the set with transactions that never execute, which earn nothing.
const INCLUDED_BYTES_FACTOR: usize = 3;

struct PendingEntry {
    transaction: Transaction,
    /// Height of the state whose keys verified its signatures.
    key_height: Height,
    /// Its position among all admitted transactions.
    admission_index: u64,
    /// The queue index of the paying account or grant.
    payer: u64,
    fee: Amount,
    period: HoldPeriod,
    weight: u32,
}

impl PendingEntry {
    /// Returns what the block after `state` would charge, unless the entry is revoked, unpaid or
    /// underpriced there. A purchase for a closed draw stays, since its failure receipt ends the wait.
    fn compute_charge(&self, id: &TransactionId, state: &State) -> Option<Charge> {
        let (ledger, body) = (&state.ledger, &self.transaction.body);
        ledger.check_grant(body, state.tip.timestamp_ms).ok()?;
        let (version, parameters) = (state.get_next_rules(), state.get_parameters());
        let charge = ledger.check_transaction(version, parameters, id, &self.transaction).ok();
        charge.filter(|_| !ledger.get_key_records().has_stale_signer(body, self.key_height))
    }
}

/// The sums over one payer's entries.
#[derive(Default)]
struct PayerTotal {
    fee: u128,
    weight: usize,
}

#[derive(Default)]
pub(crate) struct PendingSet {
    entries: HashMap<TransactionId, PendingEntry>,
    payers: HashMap<u64, PayerTotal>,
    /// The size of each payer's entries that blocks have included. Each later block halves it.
    included_bytes: HashMap<u64, usize>,
    weight: usize,
    admission_count: u64,
}

impl PendingSet {
    pub fn contains_id(&self, id: &TransactionId) -> bool {
        self.entries.contains_key(id)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn sum_fees(&self, payer: u64) -> u128 {
        self.payers.get(&payer).map_or(0, |total| total.fee)
    }

    /// Adds a transaction that is not in the set. Returns `false` if the set is full.
    pub fn insert_transaction(
        &mut self,
        id: TransactionId,
        transaction: &Transaction,
        fee: Amount,
        admission_ms: u64,
        key_height: Height,
    ) -> bool {
        let (payer, weight) = (transaction.body.get_queue_index(), transaction.body.get_weight());
        let payer_bytes = self.payers.get(&payer).map_or(0, |total| total.weight) + weight;
        let earned_bytes = INCLUDED_BYTES_FACTOR * self.included_bytes.get(&payer).unwrap_or(&0);
        let eighth_count = match payer_bytes.saturating_sub(MAX_LIGHT_PAYER_BYTES) {
            0 => 10,
            excess_bytes if excess_bytes <= earned_bytes => 9,
            _ => 8,
        };
        if self.entries.len() >= MAX_PENDING_COUNT / 8 * eighth_count
            || self.weight + weight > MAX_PENDING_BYTES / 8 * eighth_count
        {
            return false;
        }
        let period = HoldPeriod::new(admission_ms, transaction.body.expiry);
        self.admission_count += 1;
        let (transaction, admission_index) = (transaction.clone(), self.admission_count);
        let entry = PendingEntry {
            transaction,
            key_height,
            admission_index,
            payer,
            fee,
            period,
            weight: weight as u32,
        };
        self.entries.insert(id, entry);
        let total = self.payers.entry(payer).or_default();
        total.fee += u128::from(fee.0);
        total.weight += weight;
        self.weight += weight;
        true
    }

    /// Records that the pending transaction `id` has signatures by the keys of `key_height`.
    pub fn renew_signatures(&mut self, id: &TransactionId, key_height: Height) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.key_height = entry.key_height.max(key_height);
        }
    }

    /// Removes the transactions that no producer would take after `state`, and returns their IDs. Of a
    /// payer that cannot pay for all, the oldest stay.
    ///
    /// The states that a lagging node passes precede an admission, and say nothing about it.
    pub fn remove_unusable(&mut self, state: &State) -> Vec<TransactionId> {
        let (mut ids, mut uncovered_charges) = (Vec::new(), Vec::new());
        for (id, entry) in self.entries.iter().filter(|(_, entry)| entry.period.has_started()) {
            match entry.compute_charge(id, state) {
                None => ids.push(*id),
                Some(charge) if self.sum_fees(entry.payer) > charge.balance.0.into() => {
                    uncovered_charges.push((entry.admission_index, *id, entry.payer, charge));
                }
                Some(_) => {}
            }
        }
        uncovered_charges.sort_unstable_by_key(|&(admission_index, ..)| admission_index);
        let mut balances = HashMap::new();
        for (_, id, payer, Charge { fee, balance, .. }) in uncovered_charges {
            let balance = balances.entry(payer).or_insert(balance.0);
            match balance.checked_sub(fee.0) {
                Some(remainder) => *balance = remainder,
                None => ids.push(id),
            }
        }
        ids.sort_unstable();
        let removed = ids.iter().filter_map(|id| self.entries.remove(id)).collect();
        self.release_entries(removed);
        ids
    }

    /// Removes the transactions that the block included.
    pub fn remove_decided(&mut self, results: &BlockResults) {
        let included_ids = results.receipts.iter().map(|receipt| &receipt.transaction_id);
        let removed: Vec<_> = included_ids.filter_map(|id| self.entries.remove(id)).collect();
        self.included_bytes.retain(|_, weight| {
            *weight /= 2;
            INCLUDED_BYTES_FACTOR * *weight > MAX_LIGHT_PAYER_BYTES
        });
        for entry in &removed {
            *self.included_bytes.entry(entry.payer).or_default() += entry.weight as usize;
        }
        self.release_entries(removed);
    }

    /// Removes the transactions that the blocks which a snapshot skipped have included.
    pub fn remove_skipped(&mut self, ledger: &Ledger) {
        let decided =
            self.entries.extract_if(|id, entry| ledger.is_included(id, entry.period.get_expiry()));
        let removed = decided.map(|(_, entry)| entry).collect();
        self.release_entries(removed);
    }

    /// Removes the transactions whose period ends with the tip of `state`.
    pub fn remove_outdated(&mut self, state: &State) {
        let (tip, parameters) = (&state.tip, state.get_parameters());
        let outdated = (self.entries).extract_if(|_, entry| {
            entry.period.advance_tip(tip.height, tip.timestamp_ms, parameters)
        });
        let removed = outdated.map(|(_, entry)| entry).collect();
        self.release_entries(removed);
    }

    fn release_entries(&mut self, removed: Vec<PendingEntry>) {
        for entry in removed {
            self.weight -= entry.weight as usize;
            let total = self.payers.get_mut(&entry.payer).expect("each entry is in a total");
            total.fee -= u128::from(entry.fee.0);
            total.weight -= entry.weight as usize;
            if total.weight == 0 {
                self.payers.remove(&entry.payer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Ed25519Signature;
    use dervanta_types::{AccountId, Created, Operation, Outcome, Receipt, TransactionBody};

    use super::*;

    /// Offers `count` transactions of `payer`, and returns the IDs of those that `set` accepts.
    fn insert_transactions(set: &mut PendingSet, payer: u32, count: usize) -> Vec<TransactionId> {
        let (payer, fee, expiry) = (AccountId(payer), Amount(1), Height(60));
        let operation = Operation::Transfer { recipient: payer, amount: fee };
        let body = TransactionBody::new(payer, expiry, 0, fee, operation);
        let transaction = Transaction::new(body, Ed25519Signature([0; 64]));
        let ids = (0..count).map(|index| {
            let mut id = [payer.0 as u8; 32];
            id[..8].copy_from_slice(&(index as u64).to_le_bytes());
            TransactionId(id)
        });
        ids.filter(|&id| set.insert_transaction(id, &transaction, fee, 0, Height(0))).collect()
    }

    #[test]
    fn payer_that_fills_the_set_and_never_pays_starves_neither_a_sponsor_nor_a_player() {
        let mut set = PendingSet::default();
        assert_eq!(insert_transactions(&mut set, 0, 70_000).len(), MAX_PENDING_COUNT);
        for height in (1..=8).map(Height) {
            let outcome = Outcome::Applied(Created::Nothing);
            let receipts = (insert_transactions(&mut set, 1, 20_000).into_iter())
                .map(|transaction_id| Receipt { transaction_id, outcome, fee: None, group: None })
                .collect();
            set.remove_decided(&BlockResults { height, receipts, ..BlockResults::default() });
        }
        assert_eq!(insert_transactions(&mut set, 1, 20_000).len(), MAX_PENDING_COUNT / 8);
        assert_eq!(insert_transactions(&mut set, 2, 1).len(), 1);
    }

    #[test]
    fn large_transaction_of_a_new_payer_gets_no_reserve() {
        let mut set = PendingSet::default();
        insert_transactions(&mut set, 0, MAX_PENDING_COUNT);
        let operation = Operation::MintItem { name: "0".repeat(MAX_LIGHT_PAYER_BYTES) };
        let body = TransactionBody::new(AccountId(1), Height(60), 0, Amount(1), operation);
        let (id, transaction) =
            (TransactionId([9; 32]), Transaction::new(body, Ed25519Signature([0; 64])));
        assert!(!set.insert_transaction(id, &transaction, Amount(1), 0, Height(0)));
    }
}
