//! The limit that the data path sets on the admission of transactions.

use std::sync::Arc;
use std::time::Duration;

use dervanta_types::{SPACE_UNIT_BYTES, Transaction};
use foldhash::{HashMap, HashSet};

/// Plain and large transactions, of light and of heavy senders.
pub(crate) const CLASS_COUNT: usize = 4;
/// The classes of light senders, which come first.
pub(crate) const LIGHT_CLASS_COUNT: usize = 2;
/// A sender is *heavy* with more than this in one node's backlog.
pub(crate) const MAX_LIGHT_BYTES: usize = 4096;
/// Beyond this, no further heavy sender gets an initial allowance, which it would have at every node.
const MAX_WAITING_SENDER_COUNT: usize = 256;

/// The time until which each sender counts as heavy.
pub(crate) type HeavySenders = HashMap<u32, Duration>;

/// The bytes that admission may still accept. Each class has its own, and producers serve light
/// senders first, so a flood uses up only the allowance of its own class.
///
/// A few accounts can use up a class, also with entries that no producer takes. So each sender has
/// an allowance too, unless the lanes are *crowded*: light senders alone fill them.
#[derive(Debug, Clone, Default)]
pub struct AdmissionLimit {
    pub(crate) free_bytes: [usize; CLASS_COUNT],
    pub(crate) heavy_senders: Arc<HeavySenders>,
    /// An absent sender has [`MAX_LIGHT_BYTES`] if it is light, and otherwise at most one transaction.
    pub(crate) sender_free_bytes: HashMap<u32, usize>,
    /// Number of heavy senders with an entry in the backlog.
    pub(crate) waiting_sender_count: usize,
    /// For plain and for large transactions.
    pub(crate) has_sender_allowances: [bool; LIGHT_CLASS_COUNT],
    /// The payers that may add no atomic group that counts toward a block's budget.
    pub(crate) refused_group_payers: Arc<HashSet<u32>>,
    /// Whether no payer may add such a group.
    pub(crate) refuses_all_groups: bool,
    /// Each payer's bytes of such groups since the newest block. `None` if they have no limit.
    pub(crate) admitted_group_bytes: Option<Arc<HashMap<u32, usize>>>,
    /// The entries of `admitted_group_bytes` that have changed since this limit was computed.
    pub(crate) updated_group_bytes: HashMap<u32, usize>,
}

impl AdmissionLimit {
    pub(crate) fn create_unlimited() -> Self {
        Self { free_bytes: [usize::MAX; CLASS_COUNT], ..Self::default() }
    }

    /// Subtracts `transaction`, and returns whether its class or its payer had any bytes left.
    pub fn charge_transaction(&mut self, transaction: &Transaction) -> bool {
        let (sender_index, size_bytes) =
            (transaction.body.get_payer().0, transaction.body.get_signed_size());
        if transaction.body.count_budgeted_operations() > 0
            && !self.charge_group(sender_index, size_bytes)
        {
            return false;
        }
        let class = get_class(&self.heavy_senders, sender_index, size_bytes);
        let charge_bytes = |free_bytes: &mut usize| {
            std::mem::replace(free_bytes, free_bytes.saturating_sub(size_bytes)) > 0
        };
        let take_initial_bytes = || {
            if class < LIGHT_CLASS_COUNT {
                return MAX_LIGHT_BYTES;
            }
            self.waiting_sender_count += 1;
            usize::from(self.waiting_sender_count <= MAX_WAITING_SENDER_COUNT)
        };
        let has_sender_bytes = self.has_sender_allowances[class % LIGHT_CLASS_COUNT]
            && charge_bytes(
                self.sender_free_bytes.entry(sender_index).or_insert_with(take_initial_bytes),
            );
        charge_bytes(&mut self.free_bytes[class]) || has_sender_bytes
    }

    /// Adds a budgeted group of `size_bytes`, and returns whether `payer_index` may submit it.
    fn charge_group(&mut self, payer_index: u32, size_bytes: usize) -> bool {
        if self.refuses_all_groups || self.refused_group_payers.contains(&payer_index) {
            return false;
        }
        let Some(admitted_bytes) = &self.admitted_group_bytes else { return true };
        let initial_bytes = admitted_bytes.get(&payer_index).copied().unwrap_or(0);
        let total_bytes = self.updated_group_bytes.entry(payer_index).or_insert(initial_bytes);
        std::mem::replace(total_bytes, *total_bytes + size_bytes) <= MAX_LIGHT_BYTES
    }
}

pub(crate) fn get_class(
    heavy_senders: &HeavySenders,
    sender_index: u32,
    size_bytes: usize,
) -> usize {
    LIGHT_CLASS_COUNT * usize::from(heavy_senders.contains_key(&sender_index))
        + usize::from(size_bytes as u64 > SPACE_UNIT_BYTES)
}
