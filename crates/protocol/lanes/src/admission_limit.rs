//! The limit that the data path sets on the admission of transactions. All its sizes are weights.

use std::sync::Arc;
use std::time::Duration;

use dervanta_types::{SPACE_UNIT_BYTES, Transaction};
use foldhash::HashMap;

/// Plain and large transactions, of light and of heavy senders.
pub(crate) const CLASS_COUNT: usize = 4;
/// The classes of light senders, which come first.
pub(crate) const LIGHT_CLASS_COUNT: usize = 2;
/// A sender is *heavy* with more than this in one node's backlog.
pub(crate) const MAX_LIGHT_BYTES: usize = 4096;
/// Beyond this, no further heavy sender gets an initial allowance, which it would have at every node.
const MAX_WAITING_SENDER_COUNT: usize = 256;

/// The time until which each sender counts as heavy.
pub(crate) type HeavySenders = HashMap<u64, Duration>;

/// The bytes that admission may still accept. Each class has its own, and producers serve light
/// senders first, so a flood uses up only the allowance of its own class.
///
/// A few accounts can use up a class, also with entries that no producer takes. So each sender has
/// an allowance too, unless the lanes are *crowded*: light senders alone fill them.
#[derive(Debug, Clone, Default)]
pub struct AdmissionLimit {
    pub(crate) free_bytes: [usize; CLASS_COUNT],
    /// The part of `free_bytes` that a client's retry does not get.
    pub(crate) reserved_bytes: [usize; CLASS_COUNT],
    pub(crate) heavy_senders: Arc<HeavySenders>,
    /// An absent sender has [`MAX_LIGHT_BYTES`] if it is light, and otherwise at most one transaction.
    pub(crate) sender_free_bytes: HashMap<u64, usize>,
    /// Number of heavy senders with an entry in the backlog.
    pub(crate) waiting_sender_count: usize,
    /// For plain and for large transactions.
    pub(crate) has_sender_allowances: [bool; LIGHT_CLASS_COUNT],
    /// What each light sender has been charged since this limit was computed.
    pub(crate) light_sender_bytes: HashMap<u64, usize>,
    /// Whether light senders have no allowances, whatever `has_sender_allowances` is.
    pub(crate) is_for_retries: bool,
}

impl AdmissionLimit {
    /// Restricts the limit to what the retries of clients may use. An overload leaves so many of them,
    /// from so many light senders, that they would displace new transactions long after its end.
    pub fn restrict_to_retries(&mut self) {
        for (free_bytes, reserved_bytes) in self.free_bytes.iter_mut().zip(self.reserved_bytes) {
            *free_bytes = free_bytes.saturating_sub(reserved_bytes);
        }
        self.is_for_retries = true;
    }

    /// Returns whether [`Self::restrict_to_retries`] has been called.
    pub fn is_for_retries(&self) -> bool {
        self.is_for_retries
    }

    /// Subtracts `transaction`, and returns whether its class or its payer had any bytes left.
    pub fn charge_transaction(&mut self, transaction: &Transaction) -> bool {
        let (sender_index, weight) =
            (transaction.body.get_queue_index(), transaction.body.get_weight());
        let mut class = get_class(&self.heavy_senders, sender_index, weight);
        let charge_bytes = |free_bytes: &mut usize| {
            std::mem::replace(free_bytes, free_bytes.saturating_sub(weight)) > 0
        };
        let take_initial_bytes = || {
            if class < LIGHT_CLASS_COUNT {
                return MAX_LIGHT_BYTES;
            }
            self.waiting_sender_count += 1;
            usize::from(self.waiting_sender_count <= MAX_WAITING_SENDER_COUNT)
        };
        let has_sender_bytes = self.has_sender_allowances[class % LIGHT_CLASS_COUNT]
            && !(self.is_for_retries && class < LIGHT_CLASS_COUNT)
            && charge_bytes(
                self.sender_free_bytes.entry(sender_index).or_insert_with(take_initial_bytes),
            );
        // The excess of a burst will wait in the heavy class. Charged to the light one, it would
        // leave that free again at the next update.
        let is_light = class < LIGHT_CLASS_COUNT;
        if is_light && self.light_sender_bytes.get(&sender_index) >= Some(&MAX_LIGHT_BYTES) {
            class += LIGHT_CLASS_COUNT;
        }
        let is_accepted = charge_bytes(&mut self.free_bytes[class]) || has_sender_bytes;
        // Refused bytes make no sender heavy, so they must not open the heavy class to it either.
        if is_light && is_accepted {
            *self.light_sender_bytes.entry(sender_index).or_default() += weight;
        }
        is_accepted
    }
}

pub(crate) fn get_class(heavy_senders: &HeavySenders, sender_index: u64, weight: usize) -> usize {
    LIGHT_CLASS_COUNT * usize::from(heavy_senders.contains_key(&sender_index))
        + usize::from(weight as u64 > SPACE_UNIT_BYTES)
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Ed25519Signature;
    use dervanta_types::{AccountId, Amount, Height, Operation, TransactionBody};

    use super::*;

    #[test]
    fn refused_transactions_of_a_light_sender_do_not_open_the_heavy_class() {
        let operation = Operation::MintItem { name: "x".repeat(2000) };
        let body = TransactionBody::new(AccountId(1), Height(1), 0, Amount(1), operation);
        let transaction = Transaction::new(body, Ed25519Signature([0; 64]));
        for (light_bytes, expected_count) in [(0, 0), (MAX_LIGHT_BYTES, 10)] {
            let free_bytes = [0, light_bytes, 0, usize::MAX];
            let mut limit = AdmissionLimit { free_bytes, ..AdmissionLimit::default() };
            let count = (0..10).filter(|_| limit.charge_transaction(&transaction)).count();
            assert_eq!(count, expected_count, "light_bytes={light_bytes}");
        }
    }
}
