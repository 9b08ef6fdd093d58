//! Proofs that tie a record or a receipt to a state certificate. The client crate verifies them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    DrawRecord, Header, HistoryEntry, LeafProof, Receipt, StateCertificate, StateSummary,
    TransactionId,
};

/// A state root's preimage, with the group's signature on that root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CertifiedState {
    /// Signature on the root of `summary`.
    pub certificate: StateCertificate,
    /// Roots of the state's tables.
    pub summary: StateSummary,
}

/// Proof of the table leaf that holds a [`Record`](crate::Record).
pub type RecordProof<R> = LeafProof<Vec<R>>;

/// Proof that a transaction has a receipt in a final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptProof {
    /// The receipt, under the block's receipt root.
    pub receipt: LeafProof<Receipt>,
    /// The block's entry, under the state's history root.
    pub history: LeafProof<HistoryEntry>,
}

/// Proof that a transaction was never included and no longer can be.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExpiryProof {
    /// The greatest retired ID below the transaction's, if there is one.
    pub predecessor: Option<LeafProof<TransactionId>>,
    /// The least retired ID above the transaction's, if there is one.
    pub successor: Option<LeafProof<TransactionId>>,
    /// The entry of the transaction's expiry height, under the state's history root.
    pub history: LeafProof<HistoryEntry>,
}

/// Proof that an ID is not among the unexpired IDs of a [`PreviousChain`](crate::PreviousChain).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AbsenceProof {
    /// The greatest unexpired ID below the transaction's, if there is one.
    pub predecessor: Option<LeafProof<TransactionId>>,
    /// The least unexpired ID above the transaction's, if there is one.
    pub successor: Option<LeafProof<TransactionId>>,
}

/// Proof that a draw was settled, cancelled or refunded in a final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinishedDrawProof {
    /// The draw, under the block's draw root.
    pub record: LeafProof<DrawRecord>,
    /// The block's entry, under the history root.
    pub history: LeafProof<HistoryEntry>,
}

/// Proof of the key and the message of a beacon.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeaconProof {
    /// The entry of the height before the beacon's, or else that of the last of `headers`.
    pub history: LeafProof<HistoryEntry>,
    /// Empty, except for a beacon of protocol version 1: the ascending headers from its height to
    /// the last of that version.
    pub headers: Vec<Header>,
}
