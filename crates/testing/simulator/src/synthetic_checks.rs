//! The checks of entries in a simulation without real keys.

use std::sync::Arc;

use dervanta_chain::Chain;
use dervanta_lanes::{Admission, BatchVerdict, EntryVerdict, Payer};
use dervanta_node_core::EntryChecks;
use dervanta_types::{
    Batch, Entry, Height, LaneBatch, SliceSet, TransactionId, is_within_validity_window,
};

use crate::keys::Keys;
use crate::workload::Workload;

/// A look-up replaces each signature check.
pub(crate) struct SyntheticChecks<'a> {
    pub chain: &'a Chain,
    pub workload: &'a Workload,
    pub keys: &'a Keys,
}

impl EntryChecks for SyntheticChecks<'_> {
    fn verify_batch(&self, batch: &Batch, _check_height: Height) -> bool {
        batch.iter_entries().all(|entry| self.workload.verify_entry(self.keys, &entry).is_some())
    }

    /// It makes no spot checks, which could hide that a shard has skipped its part.
    fn verify_lane_batches(
        &self,
        batches: &[Arc<LaneBatch>],
        slices: SliceSet,
    ) -> Vec<BatchVerdict> {
        let verify_batch = |batch: &Arc<LaneBatch>| {
            let mut signature_indices = 0..0;
            batch.payload.iter_entries().zip(0..).try_for_each(|(entry, entry_index)| {
                let is_assigned = matches!(entry, Entry::Validator(_)) || {
                    signature_indices =
                        signature_indices.end..signature_indices.end + entry.count_signatures();
                    signature_indices
                        .clone()
                        .any(|index| slices.contains_signature(batch.header.sequence, index))
                };
                let is_invalid =
                    is_assigned && self.workload.verify_entry(self.keys, &entry).is_none();
                if is_invalid { Err(entry_index) } else { Ok(()) }
            })
        };
        batches.iter().map(verify_batch).collect()
    }

    fn verify_entry(&self, batch: &LaneBatch, entry_index: u32) -> bool {
        let entry = batch.payload.decode_entry_at(entry_index as usize);
        self.workload.verify_entry(self.keys, &entry).is_some()
    }

    fn check_entries(&self, entries: &[(TransactionId, Entry)], _: Height) -> Vec<EntryVerdict> {
        entries.iter().map(|(_, entry)| self.check_entry(entry)).collect()
    }

    fn is_valid_candidate(&self, entry: &Entry) -> bool {
        self.chain.verifier.is_valid_candidate(entry)
    }
}

impl SyntheticChecks<'_> {
    /// Accounts have no allowance, so that the ledger also gets transactions that cannot pay.
    fn check_entry(&self, entry: &Entry) -> EntryVerdict {
        let Some(id) = self.workload.verify_entry(self.keys, entry) else {
            return EntryVerdict::Forged;
        };
        let (state, expiry) = (self.chain.head.read_state(), entry.get_expiry());
        if !is_within_validity_window(expiry, state.tip.height.get_next())
            || state.ledger.is_included(&id, expiry)
        {
            return EntryVerdict::Unusable;
        }
        let (class, index, allowance) = match entry {
            Entry::Account(transaction) => (0, transaction.body.sender.0, u64::MAX),
            Entry::Validator(transaction) => (1, transaction.body.validator.0, 1),
        };
        let payer = Payer { class, index: index.into(), group_id: None };
        EntryVerdict::Valid(Admission {
            payer,
            cost: 1,
            allowance,
            priority: 0,
            needs_verification: false,
        })
    }
}
