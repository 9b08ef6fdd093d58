//! Transactions that validators sign with their identity keys. They pay no fee and get no receipt.

use std::sync::Arc;

use dervanta_crypto::Ed25519Signature;
use dervanta_crypto::dkg::{Complaint, Dealing};
use serde::{Deserialize, Serialize};

use crate::types::{Evidence, GroupId, Height, ValidatorId};

/// The effect that a validator transaction requests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValidatorOperation {
    /// Shows that the validator is running. With a fresh nonce it is the restart fence.
    Heartbeat {
        /// Random value drawn at each start.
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
        /// At most one complaint for each dealer.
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
}

impl ValidatorOperation {
    /// Returns whether the encoded transaction counts toward `max_key_setup_bytes`.
    pub(crate) fn is_key_setup(&self) -> bool {
        self.get_group_id().is_some()
    }

    /// Returns the group of a dealing, a report or a late complaint.
    pub(crate) fn get_group_id(&self) -> Option<GroupId> {
        match self {
            Self::Deal { group_id, .. }
            | Self::Report { group_id, .. }
            | Self::LateComplaint { group_id, .. } => Some(*group_id),
            Self::Heartbeat { .. } | Self::SetAddress { .. } | Self::SubmitEvidence(_) => None,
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
    /// Returns the last height at which the transaction may execute.
    pub(crate) fn get_expiry(&self) -> Height {
        Height(self.signed_height.0.saturating_add(crate::types::MAX_EXPIRY_DISTANCE))
    }
}

/// A signed validator transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorTransaction {
    /// Signed content.
    pub body: ValidatorTransactionBody,
    /// The identity key's signature on the ID, in `VALIDATOR_TRANSACTION_NAMESPACE`.
    pub signature: Ed25519Signature,
}
