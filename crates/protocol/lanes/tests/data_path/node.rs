//! One data path, with cheap keys and a record of what it reports.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::Ed25519Signature;
use dervanta_lanes::{
    Admission, AdmissionLimit, ChainTip, DataPath, EntryVerdict, Input, LaneKeys, Payer,
};
use dervanta_test_keys::IdentityKeys;
use dervanta_types::*;

pub const CHAIN_ID: ChainId = ChainId([7; 32]);
const TIME_SLICE: Duration = Duration::from_millis(20);
const FORGED_SIGNATURE: Ed25519Signature = Ed25519Signature([1; 64]);

/// Returns an entry of about `size_bytes`. The data path does not look at its operation.
pub fn create_entry(sender: u32, salt: usize, size_bytes: usize) -> Entry {
    let padding = format!("{salt:010}") + &"0".repeat(size_bytes - 80);
    if sender < FIRST_VALIDATOR_SENDER {
        let operation = Operation::MintItem { name: padding };
        let body = TransactionBody::new(
            AccountId(sender),
            Height(60),
            Default::default(),
            Amount(1),
            operation,
        );
        return Entry::Account(Transaction::new(body, Ed25519Signature([0; 64])));
    }
    let operation = ValidatorOperation::SetAddress { address: padding };
    let body = ValidatorTransactionBody {
        validator: ValidatorId(sender),
        signed_height: Height(1),
        operation,
    };
    Entry::Validator(Box::new(ValidatorTransaction { body, signature: Ed25519Signature([0; 64]) }))
}

/// Returns an atomic group of two operations and about 300 bytes.
pub fn create_group(sender: u32, salt: usize, expiry: Height) -> Entry {
    extend_to_group(create_entry(sender, salt, 300), 1, expiry)
}

/// Appends `operation_count` transfers to `entry`.
pub fn extend_to_group(entry: Entry, operation_count: usize, expiry: Height) -> Entry {
    let transaction = entry.into_transaction().unwrap();
    let operation = Operation::Transfer { recipient: AccountId(0), amount: Amount(1) };
    let operations =
        vec![GroupOperation { signer_index: 0, operation, reference_mask: 0 }; operation_count];
    let group = AtomicGroup { cosigners: Vec::new(), payer_index: 0, operations };
    let mut body = transaction.body.with_group(group);
    body.expiry = expiry;
    Entry::Account(Transaction::new(body, transaction.signature))
}

pub fn create_forged_entry() -> Entry {
    forge_entry(create_entry(1, 0, 80))
}

/// Returns `entry` with an invalid signature.
pub fn forge_entry(entry: Entry) -> Entry {
    match entry {
        Entry::Account(held) => Entry::Account(Transaction::new(held.body, FORGED_SIGNATURE)),
        Entry::Validator(mut held) => {
            held.signature = FORGED_SIGNATURE;
            Entry::Validator(held)
        }
    }
}

/// This sender has spent its balance since its entries were admitted.
pub const INSOLVENT_SENDER: u32 = 999_999;
/// This sender can pay for one entry.
pub const POOR_SENDER: u32 = 1_000_000;
/// From this one on, each million senders form a further class, which is served in order of sender.
pub const FIRST_VALIDATOR_SENDER: u32 = 2_000_000;

/// Entries of the senders from this one need a verification, in order of sender. Only the first
/// sender's are valid.
pub const FIRST_COSTLY_SENDER: u32 = 4_000_000;

pub fn check_entry(entry: &Entry) -> EntryVerdict {
    let index = match entry {
        Entry::Account(transaction) if transaction.signature == FORGED_SIGNATURE => {
            return EntryVerdict::Forged;
        }
        Entry::Validator(transaction) if transaction.signature == FORGED_SIGNATURE => {
            return EntryVerdict::Forged;
        }
        Entry::Account(transaction) => transaction.body.sender.0,
        Entry::Validator(transaction) => transaction.body.validator.0,
    };
    if index == INSOLVENT_SENDER {
        return EntryVerdict::Unusable;
    }
    let class = (index / 1_000_000).saturating_sub(1) as u8;
    let allowance = if index >= POOR_SENDER { 1 } else { u64::MAX };
    let needs_verification = index >= FIRST_COSTLY_SENDER;
    let priority = if class > 0 { index.into() } else { 0 };
    let is_large = class == Payer::PLAIN_CLASS && entry.get_weight() as u64 > SPACE_UNIT_BYTES;
    let payer = Payer {
        class: if is_large { Payer::LARGE_CLASS } else { class },
        index: index.into(),
        group_id: None,
    };
    EntryVerdict::Valid(Admission { payer, cost: 1, allowance, priority, needs_verification })
}

pub fn sign_batch(
    term: &Term,
    sequence: u32,
    previous_id: LaneBatchId,
    entries: Vec<Entry>,
) -> Arc<LaneBatch> {
    let payload = Batch::from_entries(&entries);
    let header = LaneBatchHeader {
        term: term.id,
        sequence,
        previous_id,
        check_height: Height(1),
        payload: payload.compute_reference(),
    };
    let signature = IdentityKeys(term.producer)
        .sign_payload(LANE_BATCH_NAMESPACE, &header.compute_id().compute_payload(&CHAIN_ID));
    Arc::new(LaneBatch { header, signature, payload })
}

/// Returns the first `batch_count` batches of `term`, each with one entry of `sender`.
pub fn sign_chain(
    term: &Term,
    sender: u32,
    batch_count: u32,
    entry_bytes: usize,
) -> Vec<Arc<LaneBatch>> {
    let mut previous_id = LaneBatchId::ZERO;
    let sign_next = |sequence| {
        let entries = vec![create_entry(sender, sequence as usize, entry_bytes)];
        let batch = sign_batch(term, sequence, previous_id, entries);
        previous_id = batch.header.compute_id();
        batch
    };
    (0..batch_count).map(sign_next).collect()
}

/// A shortage that affects one node, and that the node is not told of.
#[derive(Debug, Clone, Copy)]
pub enum Starvation {
    /// The process runs only at the multiples of this period.
    Cpu(Duration),
    /// The rate in kbit/s.
    Uplink(u32),
    Downlink(u32),
}

pub struct Node {
    pub data_path: DataPath,
    /// Whether the node keeps its connections and sends nothing.
    pub is_silent: bool,
    /// Time by which the node learns late of each final block.
    pub execution_delay: Duration,
    /// CPU time for verifying an entry, and again for executing it. Both use one core.
    pub entry_cpu_time: Duration,
    /// The jobs of verification and of execution, each with its remaining CPU time and its result.
    pub threads: [VecDeque<(Duration, Input)>; 2],
    thread_index: usize,
    pub is_cpu_busy: bool,
    pub starvation: Option<Starvation>,
    /// Until when the process is paused.
    pub resume_time: Duration,
    pub deadline: Option<Duration>,
    pub downlink_free_time: Duration,
    pub uplink_free_time: Duration,
    pub received_bytes: usize,
    pub sent_bytes: usize,
    pub checked_entry_count: usize,
    /// Each verified batch, with the time of its report.
    pub batches: BTreeMap<LaneBatchId, (Duration, Arc<LaneBatch>)>,
    pub equivocated_terms: BTreeSet<TermId>,
    pub proposer_batch: Option<Arc<Batch>>,
    pub evidence: Vec<Evidence>,
    pub banned_peers: BTreeSet<ValidatorId>,
    pub admission_limit: Option<AdmissionLimit>,
    pub verification_count: usize,
    pub proof_job_count: usize,
    /// From the newest [`LaneEvent::FraudProven`](dervanta_lanes::LaneEvent::FraudProven) of any term.
    pub fraud_sequence: Option<u32>,
}

impl Node {
    pub fn new(tip: ChainTip) -> Self {
        let seed = encoding::hash_value("seed", &tip.local_id);
        Self {
            data_path: DataPath::new(CHAIN_ID, tip, seed),
            is_silent: false,
            execution_delay: Duration::ZERO,
            entry_cpu_time: Duration::ZERO,
            threads: Default::default(),
            thread_index: 0,
            is_cpu_busy: false,
            starvation: None,
            resume_time: Duration::ZERO,
            deadline: None,
            downlink_free_time: Duration::ZERO,
            uplink_free_time: Duration::ZERO,
            received_bytes: 0,
            sent_bytes: 0,
            checked_entry_count: 0,
            batches: BTreeMap::new(),
            equivocated_terms: BTreeSet::new(),
            proposer_batch: None,
            evidence: Vec::new(),
            banned_peers: BTreeSet::new(),
            admission_limit: None,
            verification_count: 0,
            proof_job_count: 0,
            fraud_sequence: None,
        }
    }

    /// Starts the next time slice of the CPU, if it has a job. Returns its duration, and the result of
    /// the job that it completes.
    pub fn start_time_slice(&mut self) -> Option<(Duration, Option<Input>)> {
        self.thread_index = [1 - self.thread_index, self.thread_index]
            .into_iter()
            .find(|&index| !self.threads[index].is_empty())?;
        let jobs = &mut self.threads[self.thread_index];
        let duration = jobs[0].0.min(TIME_SLICE);
        jobs[0].0 -= duration;
        Some((duration, jobs.pop_front_if(|job| job.0.is_zero()).map(|job| job.1)))
    }

    /// Returns the first time from `time` at which the process runs.
    pub fn find_run_time(&self, time: Duration) -> Duration {
        let Some(Starvation::Cpu(period)) = self.starvation else { return time };
        period * time.as_nanos().div_ceil(period.as_nanos()) as u32
    }

    /// Returns whether the admission limit permits `entry`, and subtracts it.
    pub fn charge_entry(&mut self, entry: &Entry) -> bool {
        let Entry::Account(transaction) = entry else { return true };
        self.admission_limit.as_mut().is_none_or(|limit| limit.charge_transaction(transaction))
    }

    /// Returns whether the admission limit permits `entry` as a client's retry.
    pub fn permits_retry(&mut self, entry: &Entry) -> bool {
        let is_permitted = self.admission_limit.clone().is_none_or(|mut limit| {
            limit.restrict_to_retries();
            limit.charge_transaction(&entry.clone().into_transaction().unwrap())
        });
        if !is_permitted {
            self.data_path.record_refused_retry();
        }
        is_permitted
    }

    /// Returns the verified batches of `term` that are not final, ascending.
    pub fn list_pending_batches(&self, term: &Term) -> Vec<Arc<LaneBatch>> {
        let batches = self.batches.values().map(|(_, batch)| batch).filter(|batch| {
            batch.header.term == term.id && batch.header.sequence >= term.final_batch_count
        });
        let mut batches: Vec<_> = batches.cloned().collect();
        batches.sort_by_key(|batch| batch.header.sequence);
        batches
    }
}
