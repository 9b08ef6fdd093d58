//! Transactions that validators sign with their identity keys. They pay no fee and get no receipt.

use std::sync::Arc;

use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_crypto::{Ed25519Signature, Hash};
use serde::{Deserialize, Serialize};

use crate::encoding::hash_value;
use crate::{
    Capacity, ChainId, Evidence, GroupId, Height, ParticipationCertificate, Region, TransactionId,
    ValidatorId,
};

/// Ed25519 namespace of validator transactions. The signed payload is the [`TransactionId`].
pub const VALIDATOR_TRANSACTION_NAMESPACE: &[u8] = b"dervanta/validator-transaction";

/// The effect that a validator transaction requests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValidatorOperation {
    /// Shows that the validator is running. With a fresh nonce it is the restart fence.
    Heartbeat {
        /// Random value drawn at each start, or an [attestation](Self::create_time_attestation).
        nonce: [u8; 16],
    },
    /// Changes the address that peers dial, at most once in `epoch_length` heights.
    SetAddress {
        /// The new `host:port`.
        address: String,
    },
    /// Slashes a validator that signed two conflicting messages.
    SubmitEvidence(Box<Evidence>),
    /// Publishes a dealer's dealing, in the deal phase.
    Deal {
        /// The group whose DKG is in progress.
        group_id: GroupId,
        /// The dealing.
        dealing: Arc<Dealing>,
    },
    /// States, in the report phase, that the member's share of every unaccused dealing is valid.
    Report {
        /// The group whose DKG is in progress.
        group_id: GroupId,
        /// Strictly ascending by `dealer_index`. Each names a dealer that has dealt.
        complaints: Vec<Complaint>,
    },
    /// Accuses a dealer of a qualified or active group. Only a member that did not report may.
    LateComplaint {
        /// The group.
        group_id: GroupId,
        /// The accused dealing, of which the state holds only the hash.
        dealing: Arc<Dealing>,
        /// The accusation.
        complaint: Complaint,
    },
    /// Declares the validator's region, at most once in `epoch_length` heights.
    SetRegion(Region),
    /// Accuses one dealer in any phase of a DKG, before the member's report.
    Complaint {
        /// The group whose DKG is in progress.
        group_id: GroupId,
        /// The accusation.
        complaint: Complaint,
    },
    /// States that the validator's node has the rules of the next protocol version, and that its
    /// operator wants them activated.
    SignalReadiness {
        /// The version after the current one.
        version: u32,
    },
    /// Adds signers to the open sample. Only one of its certifiers may, and only once.
    CertifyParticipation(Box<ParticipationCertificate>),
    /// Declares a new region, whose number the chain assigns. The validator must have none.
    StartRegion,
    /// Declares the validator's capacity, at most once in `epoch_length` heights.
    SetCapacity(Capacity),
}

/// The kinds of validator transactions. Each has its own share of a lane and of a block's checks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ValidatorOperationKind {
    /// Heartbeats and restart fences.
    Heartbeat,
    /// Changes of the address.
    Address,
    /// Changes of the region.
    Region,
    /// Evidence of conflicting messages.
    Evidence,
    /// Dealings.
    Deal,
    /// Single complaints in a DKG.
    Complaint,
    /// Reports.
    Report,
    /// Complaints after a DKG.
    LateComplaint,
    /// Signals of readiness for a protocol version.
    Readiness,
    /// Participation certificates.
    Participation,
    /// Changes of the capacity.
    Capacity,
}

/// The order in which producers and blocks serve validator transactions, the least first.
///
/// No field depends on bytes that the sender can vary. Transactions of equal priority have the same
/// kind, sender and group, so a queue needs only the one with the highest `signed_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ValidatorPriority {
    /// The kind.
    pub kind: ValidatorOperationKind,
    /// The end of a DKG's phase, a group's activation, or the sender's last executed heartbeat.
    pub due_height: Height,
    /// Hash of a seed, the sender and the group.
    pub sender_rank: Hash,
}

/// The first half of the nonce of a heartbeat that attests a time.
const TIME_ATTESTATION_PREFIX: [u8; 8] = *b"min-time";

impl ValidatorOperation {
    /// Returns the heartbeat that attests that the Unix time `time_ms` has passed.
    pub fn create_time_attestation(time_ms: u64) -> Self {
        let mut nonce = [0; 16];
        nonce[..8].copy_from_slice(&TIME_ATTESTATION_PREFIX);
        nonce[8..].copy_from_slice(&time_ms.to_be_bytes());
        Self::Heartbeat { nonce }
    }

    /// Returns the time of a result of [`Self::create_time_attestation`].
    pub fn get_attested_time_ms(&self) -> Option<u64> {
        let Self::Heartbeat { nonce } = self else { return None };
        Some(u64::from_be_bytes(nonce.strip_prefix(&TIME_ATTESTATION_PREFIX)?.try_into().ok()?))
    }

    /// Returns the kind.
    pub fn get_kind(&self) -> ValidatorOperationKind {
        match self {
            Self::Heartbeat { .. } => ValidatorOperationKind::Heartbeat,
            Self::SetAddress { .. } => ValidatorOperationKind::Address,
            Self::SignalReadiness { .. } => ValidatorOperationKind::Readiness,
            Self::CertifyParticipation(_) => ValidatorOperationKind::Participation,
            Self::SetRegion(_) | Self::StartRegion => ValidatorOperationKind::Region,
            Self::SetCapacity(_) => ValidatorOperationKind::Capacity,
            Self::SubmitEvidence(_) => ValidatorOperationKind::Evidence,
            Self::Deal { .. } => ValidatorOperationKind::Deal,
            Self::Complaint { .. } => ValidatorOperationKind::Complaint,
            Self::Report { .. } => ValidatorOperationKind::Report,
            Self::LateComplaint { .. } => ValidatorOperationKind::LateComplaint,
        }
    }

    /// Returns whether the operation concerns the keys of a group.
    pub fn is_key_setup(&self) -> bool {
        self.get_group_id().is_some()
    }

    /// Returns the group of a dealing, a report or a complaint.
    pub fn get_group_id(&self) -> Option<GroupId> {
        match self {
            Self::Deal { group_id, .. }
            | Self::Complaint { group_id, .. }
            | Self::Report { group_id, .. }
            | Self::LateComplaint { group_id, .. } => Some(*group_id),
            Self::Heartbeat { .. }
            | Self::SetAddress { .. }
            | Self::SubmitEvidence(_)
            | Self::SetRegion(_)
            | Self::StartRegion
            | Self::SetCapacity(_)
            | Self::CertifyParticipation(_)
            | Self::SignalReadiness { .. } => None,
        }
    }
}

/// The part of a validator transaction that its ID and signature cover.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorTransactionBody {
    /// Signing validator.
    pub validator: ValidatorId,
    /// The height that was in progress at the validator when it signed.
    pub signed_height: Height,
    /// Requested effect.
    pub operation: ValidatorOperation,
}

impl ValidatorTransactionBody {
    /// Returns the ID of this body on the chain `chain_id`.
    pub fn compute_id(&self, chain_id: &ChainId) -> TransactionId {
        TransactionId(hash_value("dervanta/validator-transaction-id", &(chain_id, self)).0)
    }

    /// Returns the last height at which the transaction may execute.
    pub fn get_expiry(&self) -> Height {
        Height(self.signed_height.0.saturating_add(crate::MAX_EXPIRY_DISTANCE))
    }
}

/// A signed validator transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorTransaction {
    /// Signed content.
    pub body: ValidatorTransactionBody,
    /// The identity key's signature on the ID, in [`VALIDATOR_TRANSACTION_NAMESPACE`].
    pub signature: Ed25519Signature,
}
