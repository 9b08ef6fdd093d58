//! The properties that a simulation can find broken.

use std::time::Duration;

use dervanta_consensus::Subject;
use dervanta_overlay::BanCause;
use dervanta_state::HeaderError;
use dervanta_types::{BlockId, Height, TermId, TransactionId, ValidatorId, View, Vote};

/// A broken property.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum Violation {
    #[error("fork: height {height} has commit certificates for {first_id} and {second_id}")]
    Fork { height: Height, first_id: BlockId, second_id: BlockId },
    #[error("validator {validator} published a second beacon value for height {height}")]
    ConflictingBeacon { validator: ValidatorId, height: Height },
    #[error("validator {validator} sent conflicting votes {first:?} and {second:?}")]
    ConflictingVotes { validator: ValidatorId, first: Box<Vote>, second: Box<Vote> },
    #[error("validator {validator} sent two proposals in view {view} of height {height}")]
    ConflictingProposals { validator: ValidatorId, height: Height, view: View },
    #[error(
        "correct producer {producer} signed two batches with sequence {sequence} in term {term}"
    )]
    ConflictingBatches { producer: ValidatorId, term: TermId, sequence: u32 },
    #[error(transparent)]
    InvalidHeader(#[from] HeaderError),
    #[error("validator {validator} sent {vote:?}, which no existing certificates justify")]
    UnjustifiedVote { validator: ValidatorId, vote: Vote },
    #[error("validator {validator} signed at height {height} without a synced record of {record}")]
    UnsyncedRecord { validator: ValidatorId, height: Height, record: &'static str },
    #[error("validator {validator} released beacon {height} before the previous height was final")]
    EarlyBeacon { validator: ValidatorId, height: Height },
    #[error("validator {validator} sent a share of {subject:?} to non-member {recipient}")]
    ShareLeftGroup { validator: ValidatorId, subject: Subject, recipient: ValidatorId },
    #[error("correct validator {validator} banned correct validator {peer}: {cause:?}")]
    CorrectPeerBanned { validator: ValidatorId, peer: ValidatorId, cause: BanCause },
    #[error("validator {validator} reported evidence against correct validator {offender}")]
    CorrectPeerAccused { validator: ValidatorId, offender: ValidatorId },
    #[error("correct validator {0} was slashed")]
    CorrectValidatorSlashed(ValidatorId),
    #[error("validator {validator} marked its safety log incomplete, but it was not rolled back")]
    FalseRollbackEvidence { validator: ValidatorId },
    #[error("validator {validator} has a different state at height {height}")]
    StateMismatch { validator: ValidatorId, height: Height },
    #[error("transaction {id} has a second receipt at height {height}")]
    TransactionReplayed { id: TransactionId, height: Height },
    #[error("{0} transactions that correct nodes accepted have expired")]
    TransactionsExpired(usize),
    #[error("final block {height} has an invalid {field}")]
    InvalidFinalBlock { height: Height, field: &'static str },
    #[error("validator {validator} stopped without a fault of its disk: {cause}")]
    NodeFailed { validator: ValidatorId, cause: String },
    #[error("validator {validator} stores a record of height {height} in {log} that is not final")]
    ForgedRecordStored { validator: ValidatorId, log: &'static str, height: Height },
    #[error("validator {validator} has lost its intact record of height {height} in {log}")]
    IntactRecordLost { validator: ValidatorId, log: &'static str, height: Height },
    #[error("validator {validator} has not repaired its record of height {height} in {log}")]
    RecordNotRepaired { validator: ValidatorId, log: &'static str, height: Height },
    #[error("validator {validator} served a wrong {name} of height {height}")]
    WrongAnswer { validator: ValidatorId, name: &'static str, height: Height },
    #[error(
        "a restart lowered validator {validator}'s {name} height from {old_height} to {new_height}"
    )]
    ServedHeightFell {
        validator: ValidatorId,
        name: &'static str,
        old_height: Height,
        new_height: Height,
    },
    #[error("timed out after {timeout:?} waiting for {condition}; nodes:\n{node_states}")]
    Timeout { timeout: Duration, condition: &'static str, node_states: String },
}
