//! The proposer's side of a stream: turns forwarded transactions into batches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use dervanta_overlay::Retry;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{
    Batch, BatchReference, ChainId, Entry, Height, MAX_BATCH_BYTES, MAX_BATCH_COUNT, Parameters,
    TransactionId, ValidatorId, ValidatorOperation, sum_batch_sizes,
};

use crate::bodies::Bodies;
use crate::environment::Environment;
use crate::key_setup_queue::KeySetupQueue;

/// Upper bound on the length prefix of a batch.
const BATCH_PREFIX_BYTES: usize = 3;
/// One update publishes at most this fraction of a block, so that a backlog leaves at a rate that
/// the proposer's uplink sustains, and little is outstanding when the block is sealed.
const MIN_UPDATES_PER_BLOCK: usize = 8;
const MAX_UNVERIFIED_ENTRIES_PER_PEER: usize = 16 * 1024;
const MAX_UNVERIFIED_ENTRIES: usize = 64 * 1024;

/// Returns the most that one update of a stream adds.
pub(crate) fn compute_update_bytes(max_block_bytes: usize) -> usize {
    (max_block_bytes / MIN_UPDATES_PER_BLOCK).max(MAX_BATCH_BYTES)
}

/// The block that the local validator is building in one view.
pub(crate) struct Builder {
    pub batches: Vec<BatchReference>,
    pub update_schedule: Retry,
    height: Height,
    max_block_bytes: usize,
    /// Size of `batches` and `queue` together.
    accepted_bytes: usize,
    queue: VecDeque<(TransactionId, Entry, usize)>,
    key_setup_queue: KeySetupQueue,
    accepted_ids: BTreeSet<TransactionId>,
    /// See [`Self::claim_quota`].
    used_quotas: BTreeSet<(ValidatorId, u8, bool)>,
    unverified_counts: BTreeMap<ValidatorId, usize>,
}

impl Builder {
    pub fn new(parameters: &Parameters, height: Height) -> Self {
        Self {
            batches: Vec::new(),
            update_schedule: Retry::default(),
            height,
            max_block_bytes: parameters.max_block_bytes as usize,
            accepted_bytes: 0,
            queue: VecDeque::new(),
            key_setup_queue: KeySetupQueue::new(parameters.get_key_setup_budget()),
            accepted_ids: BTreeSet::new(),
            used_quotas: BTreeSet::new(),
            unverified_counts: BTreeMap::new(),
        }
    }

    /// Opens the stream with an empty batch. Its pulls form the push tree while the first
    /// transactions are still on their way, and no pull waits for the transfer of another.
    pub fn publish_probe(&mut self, env: &mut Environment, bodies: &mut Bodies) {
        self.batches.push(bodies.publish_batch(env, Batch::default(), Vec::new()));
    }

    /// Returns the published batches, without the probe.
    pub fn into_block_batches(mut self) -> Vec<BatchReference> {
        let probe = Batch::default().compute_reference();
        self.batches.retain(|reference| *reference != probe);
        self.batches
    }

    /// Reuses the verified batches of a better rank that fell silent, which most nodes hold. They
    /// get at most half of the block, so that a faulty rank cannot crowd out new transactions.
    pub fn adopt_batches(&mut self, bodies: &Bodies, references: &[BatchReference]) {
        for reference in references {
            let Some(ids) = bodies.get_valid_ids(reference) else { continue };
            let total_bytes = self.accepted_bytes + reference.size_bytes as usize;
            if total_bytes <= self.max_block_bytes / 2
                && self.batches.len() < MAX_BATCH_COUNT / 2
                && !self.batches.contains(reference)
                && !ids.iter().any(|id| self.accepted_ids.contains(id))
                && let Some(batch) = bodies.get_batch(reference)
                && self.key_setup_queue.adopt_entries(&batch.entries)
            {
                self.accepted_bytes = total_bytes;
                self.accepted_ids.extend(ids);
                self.batches.push(*reference);
            }
        }
    }

    /// Returns whether `entry` is worth verifying. A backlog of accounts that fills the block does
    /// not exclude validator transactions, since those overtake it.
    pub fn needs_entry(&self, chain_id: &ChainId, entry: &Entry) -> bool {
        (self.accepted_bytes < self.max_block_bytes || matches!(entry, Entry::Validator(_)))
            && !self.accepted_ids.contains(&entry.compute_id(chain_id))
    }

    /// Reserves verification of `count` entries from `peer`, and returns whether there is capacity.
    pub fn begin_verification(&mut self, peer: ValidatorId, count: usize) -> bool {
        let total_count: usize = self.unverified_counts.values().sum();
        let peer_count = self.unverified_counts.get(&peer).copied().unwrap_or(0);
        let has_capacity = total_count + count <= MAX_UNVERIFIED_ENTRIES
            && peer_count + count <= MAX_UNVERIFIED_ENTRIES_PER_PEER;
        if has_capacity {
            self.unverified_counts.insert(peer, peer_count + count);
        }
        has_capacity
    }

    /// Queues the valid ones among `requested_count` entries from `peer`.
    pub fn finish_verification(
        &mut self,
        peer: ValidatorId,
        requested_count: usize,
        entries: Vec<(TransactionId, Entry)>,
    ) {
        let peer_count = self.unverified_counts.remove(&peer).unwrap_or(0);
        if peer_count > requested_count {
            self.unverified_counts.insert(peer, peer_count - requested_count);
        }
        for (id, entry) in entries {
            let size_bytes = get_encoded_size(&entry);
            // An entry that fits into no batch would block the queue.
            if BATCH_PREFIX_BYTES + size_bytes > MAX_BATCH_BYTES || !self.accepted_ids.insert(id) {
                continue;
            }
            let Some(entry) = self.key_setup_queue.offer_entry(id, entry) else { continue };
            if !self.claim_quota(&entry) {
                continue;
            }
            self.accepted_bytes += size_bytes;
            // Heartbeats go first: the chain may need their signers' votes.
            match entry {
                Entry::Validator(_) => self.queue.push_front((id, entry, size_bytes)),
                Entry::Account(_) => self.queue.push_back((id, entry, size_bytes)),
            }
        }
    }

    /// Moves one update's worth of queued entries into new batches.
    pub fn publish_batches(&mut self, env: &mut Environment, bodies: &mut Bodies) {
        self.queue_key_setup_entries();
        let published_bytes = sum_batch_sizes(&self.batches) as usize;
        let update_bytes = compute_update_bytes(self.max_block_bytes);
        let mut budget_bytes = update_bytes.min(self.max_block_bytes - published_bytes);
        while self.batches.len() < MAX_BATCH_COUNT {
            let (ids, batch) = self.take_batch(budget_bytes.min(MAX_BATCH_BYTES));
            if ids.is_empty() {
                return;
            }
            let reference = bodies.publish_batch(env, batch, ids);
            budget_bytes -= reference.size_bytes as usize;
            self.batches.push(reference);
        }
    }

    /// Returns whether the signer of `entry` is within its quota. Validator transactions are free
    /// and go first, so a block takes two of each kind from a validator. One of them must be signed
    /// at this height, so that replays of old heartbeats cannot displace a restart fence.
    fn claim_quota(&mut self, entry: &Entry) -> bool {
        let Entry::Validator(transaction) = entry else { return true };
        let body = &transaction.body;
        let kind_index = match body.operation {
            ValidatorOperation::Heartbeat { .. } => 0,
            ValidatorOperation::SetAddress { .. } => 1,
            _ => 2,
        };
        self.used_quotas.insert((body.validator, kind_index, body.signed_height == self.height))
    }

    /// Key setup has its own budget, so it precedes the backlog of accounts. Heartbeats stay first.
    fn queue_key_setup_entries(&mut self) {
        let is_validator_entry = |held: &&(_, Entry, _)| matches!(held.1, Entry::Validator(_));
        let first_index = self.queue.iter().take_while(is_validator_entry).count();
        for (offset, selected) in self.key_setup_queue.select_entries().into_iter().enumerate() {
            self.accepted_bytes += selected.2;
            self.queue.insert(first_index + offset, selected);
        }
    }

    fn take_batch(&mut self, max_bytes: usize) -> (Vec<TransactionId>, Batch) {
        let (mut ids, mut batch, mut size_bytes) = (vec![], Batch::default(), BATCH_PREFIX_BYTES);
        while let Some((id, entry, entry_bytes)) =
            self.queue.pop_front_if(|(_, _, entry_bytes)| size_bytes + *entry_bytes <= max_bytes)
        {
            ids.push(id);
            batch.entries.push(entry);
            size_bytes += entry_bytes;
        }
        (ids, batch)
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Ed25519Signature;
    use dervanta_types::{ValidatorTransaction, ValidatorTransactionBody};

    use super::*;

    const CHAIN_ID: ChainId = ChainId([0; 32]);

    fn create_entry(signed_height: u64, operation: ValidatorOperation) -> (TransactionId, Entry) {
        let (validator, signed_height) = (ValidatorId(1), Height(signed_height));
        let body = ValidatorTransactionBody { validator, signed_height, operation };
        let signature = Ed25519Signature([0; 64]);
        let entry = Entry::Validator(Box::new(ValidatorTransaction { body, signature }));
        (entry.compute_id(&CHAIN_ID), entry)
    }

    #[test]
    fn takes_current_heartbeat_despite_replays_oversized_entry_and_full_block() {
        let mut builder = Builder::new(&Parameters::default(), Height(50));
        builder.accepted_bytes = builder.max_block_bytes;
        let mut entries: Vec<_> = (1..=50)
            .map(|height| create_entry(height, ValidatorOperation::Heartbeat { nonce: [0; 16] }))
            .collect();
        let expected_ids = [entries[49].0, entries[0].0];
        let address = "a".repeat(MAX_BATCH_BYTES);
        entries.push(create_entry(50, ValidatorOperation::SetAddress { address }));
        assert!(entries.iter().all(|(_, entry)| builder.needs_entry(&CHAIN_ID, entry)));

        builder.finish_verification(ValidatorId(1), entries.len(), entries);
        assert_eq!(builder.take_batch(MAX_BATCH_BYTES).0, expected_ids);
    }
}
