//! The limit that the data path sets on the admission of transactions.

use std::sync::Arc;
use std::time::Duration;

use dervanta_types::{SPACE_UNIT_BYTES, Transaction};
use foldhash::HashMap;

/// Plain and large transactions, of light and of heavy senders.
pub(crate) const CLASS_COUNT: usize = 4;

/// The time until which each sender counts as heavy.
pub(crate) type HeavySenders = HashMap<u32, Duration>;

/// The bytes that admission may still accept. Each class has its own, and producers serve light
/// senders first, so a flood uses up only the allowance of its own class.
#[derive(Debug, Clone, Default)]
pub struct AdmissionLimit {
    pub(crate) free_bytes: [usize; CLASS_COUNT],
    pub(crate) heavy_senders: Arc<HeavySenders>,
}

impl AdmissionLimit {
    /// Subtracts `transaction`, and returns whether its class had any bytes left.
    pub fn charge_transaction(&mut self, transaction: &Transaction) -> bool {
        let size_bytes = transaction.body.get_signed_size();
        let class = get_class(&self.heavy_senders, transaction.body.get_payer().0, size_bytes);
        let free_bytes = &mut self.free_bytes[class];
        std::mem::replace(free_bytes, free_bytes.saturating_sub(size_bytes)) > 0
    }
}

pub(crate) fn get_class(
    heavy_senders: &HeavySenders,
    sender_index: u32,
    size_bytes: usize,
) -> usize {
    2 * usize::from(heavy_senders.contains_key(&sender_index))
        + usize::from(size_bytes as u64 > SPACE_UNIT_BYTES)
}
