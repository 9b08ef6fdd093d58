//! The boundary between the data path and its host.

use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash};
use dervanta_overlay::BanCause;
use dervanta_types::{
    Entry, Evidence, GroupId, Height, LaneBatch, LaneSchedule, LaneSegment, Parameters, SliceSet,
    TermId, TransactionId, ValidatorId,
};

use crate::{AdmissionLimit, LaneEvent, LaneRequest, Message, Topology};

/// Validators' keys, and the key changes of accounts. A simulator substitutes a cheap scheme.
pub trait LaneKeys: Send + Sync {
    /// Signs with the local identity key.
    fn sign_payload(&self, namespace: &[u8], payload: &Hash) -> Ed25519Signature;

    /// Verifies a signature of the identity key of `producer`.
    fn verify_payload(
        &self,
        producer: ValidatorId,
        namespace: &[u8],
        payload: &Hash,
        signature: &Ed25519Signature,
    ) -> bool;

    /// Signs with the local vote key, which has one valid signature for each message.
    fn sign_ticket(&self, message: &Hash) -> BlsSignature;

    /// Verifies a signature of the vote key of `producer`.
    fn verify_ticket(&self, producer: ValidatorId, message: &Hash, ticket: &BlsSignature) -> bool;

    /// Returns an upper bound on the heights at which accounts changed their keys.
    fn get_max_key_change_height(&self) -> Height {
        Height(0)
    }

    /// Returns whether an account that signs the entry has changed its key after the check height.
    fn has_stale_signer(&self, _entry: &Entry, _check_height: Height) -> bool {
        false
    }
}

/// What the data path needs from the state after the newest final block.
#[derive(Clone)]
pub struct ChainTip {
    /// Height of the block.
    pub height: Height,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// The lane segments of the block.
    pub segments: Vec<LaneSegment>,
    /// The protocol constants of the next height.
    pub parameters: Parameters,
    /// Whether batches must state their weight. A prepared block of protocol version 3 has batches
    /// that state none, and no producer resumes a term of that version.
    pub has_weights: bool,
    /// The randomness of the blocks that fixed the validators of the next height's epoch, and of the
    /// epoch after it.
    pub epoch_randomness: [Option<Hash>; 2],
    /// The local validator, or [`UNREGISTERED_ID`](dervanta_overlay::UNREGISTERED_ID).
    pub local_id: ValidatorId,
    /// What its shard verifies for the next height. It is everything if there is one shard.
    pub slices: SliceSet,
    /// The producers.
    pub schedule: LaneSchedule,
    /// The validators of the next height. Consecutive tips share it while it is unchanged.
    pub topology: Arc<Topology>,
    /// The local keys, and those of the validators.
    pub keys: Arc<dyn LaneKeys>,
}

/// The party whose entries share one allowance and one turn at a producer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Payer {
    /// Each class has its own share of a lane. Bond requests, accounts' evidence and each kind of
    /// validator transaction have a value besides the two constants, and a limited share.
    pub class: u8,
    /// The queue index of an account transaction, or the ID of a validator.
    pub index: u64,
    /// The group of a key-setup transaction.
    pub group_id: Option<GroupId>,
}

impl Payer {
    /// Purchases, trades and transfers.
    pub const PLAIN_CLASS: u8 = 0;
    /// Larger account transactions, so that a flood of them leaves half of a lane to the plain ones.
    pub const LARGE_CLASS: u8 = u8::MAX;
}

/// The terms on which a producer takes a valid entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Admission {
    /// Who answers for the entry.
    pub payer: Payer,
    /// What the entry uses of `allowance`: its fee, or 1 for a validator transaction.
    pub cost: u64,
    /// Maximum total `cost` of the payer's entries that are not final.
    pub allowance: u64,
    /// Within a class, lower values go first.
    pub priority: u64,
    /// Whether the entry must pass [`Action::VerifyCandidate`] before it enters a batch.
    pub needs_verification: bool,
}

/// The result of checking a forwarded entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EntryVerdict {
    /// The next block can execute it.
    Valid(Admission),
    /// It is of no use in the local state, which may differ from the sender's.
    Unusable,
    /// No correct node at or below the local height can have passed it on.
    Forged,
}

/// The result of verifying a batch: the index of an invalid entry, if there is one.
pub type BatchVerdict = Result<(), u32>;

/// An event that the host reports.
pub enum Input {
    /// An authenticated peer sent a message.
    Message(ValidatorId, Message),
    /// The connection to a peer came up or went down.
    LinkChanged {
        /// The peer.
        peer: ValidatorId,
        /// Whether it is connected now.
        is_connected: bool,
    },
    /// The host starts to execute the block of this height, so its checks may use that state
    /// before it reports [`Input::Executed`].
    ExecutionStarted(Height),
    /// A request of the replica or of the host.
    Request(LaneRequest),
    /// Answers [`Action::VerifyBatches`], with one verdict for each batch.
    BatchesVerified(Vec<BatchVerdict>),
    /// Answers [`Action::VerifyEntries`]: for each entry, whether a batch with it can be valid.
    EntriesVerified(Vec<bool>),
    /// Answers [`Action::CheckEntries`], with one verdict for each entry.
    EntriesChecked(Vec<EntryVerdict>),
    /// Answers [`Action::VerifyCandidate`].
    CandidateVerified {
        /// Whether a batch may hold the entry.
        is_valid: bool,
    },
    /// The host's state has advanced, by one block or from a snapshot.
    Executed {
        /// The new state.
        tip: Box<ChainTip>,
        /// Transactions that got a receipt, and the validator transactions of the block.
        included_ids: Vec<TransactionId>,
    },
}

/// An effect that the host carries out. It must answer every action that has an answer.
#[derive(Debug, Clone)]
pub enum Action {
    /// Sends a message, with no guarantee of delivery.
    Send {
        /// Peers other than the local validator.
        recipients: Vec<ValidatorId>,
        /// The message.
        message: Message,
    },
    /// Replaces the set of peers that stay connected for the data path.
    SetLinks(Vec<ValidatorId>),
    /// Cuts off a peer that sent what no correct node sends.
    BanPeer {
        /// The peer.
        peer: ValidatorId,
        /// What the peer sent.
        cause: BanCause,
    },
    /// Checks the batches' entries against the newest state: their form, the signatures of validators,
    /// and those of accounts in the slices. At most one such verification is in progress.
    VerifyBatches(Vec<Arc<LaneBatch>>, SliceSet),
    /// Checks the form and all signatures of one entry of each batch against the newest state, by
    /// its index. At most one such check is in progress.
    VerifyEntries(Vec<(Arc<LaneBatch>, u32)>),
    /// Checks entries that peers forwarded. At most one check is in progress.
    CheckEntries(Arc<Vec<(TransactionId, Entry)>>),
    /// Performs the costly checks of an entry that the local producer or proposer has queued. At
    /// most one is in progress, and it must not delay the other checks.
    VerifyCandidate(Box<Entry>),
    /// Passes an event to the replica.
    Notify(LaneEvent),
    /// Submits verified evidence against a producer.
    ReportEvidence(Box<Evidence>),
    /// The local validator has revealed its ticket for this standby term.
    ReportStandbyTerm(TermId),
    /// For each submitted entry that a batch is the first to hold, the time since its submission.
    ReportBatchDelays(Vec<Duration>),
    /// Replaces what admission may accept. `None` means that the lanes are not full.
    SetAdmissionLimit(Option<AdmissionLimit>),
}
