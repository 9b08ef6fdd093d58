//! Proofs that tie a record or a receipt to a state certificate. The client crate verifies them.

use dervanta_crypto::merkle::{MerklePath, MerkleRoot, MerkleTree};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Draw, DrawId, Header, HistoryEntry, Receipt, StateCertificate, StateSummary, TransactionId,
    hash_leaf_value,
};

/// A state root's preimage, with the group's signature on that root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CertifiedState {
    /// Signature on the root of `summary`.
    pub certificate: StateCertificate,
    /// Roots of the state's tables.
    pub summary: StateSummary,
}

/// A leaf's content with its Merkle path.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeafProof<T> {
    /// Value whose encoding is the leaf.
    pub leaf: T,
    /// Path from the leaf to the root.
    pub path: MerklePath,
}

impl<T: Serialize> LeafProof<T> {
    /// Returns whether the path leads from the leaf to `root`.
    #[must_use]
    pub fn is_under_root(&self, root: &MerkleRoot) -> bool {
        self.path.verify_leaf(hash_leaf_value(&self.leaf), root)
    }
}

/// Returns the Merkle root over `values`.
pub fn compute_list_root<T: Serialize>(values: &[T]) -> MerkleRoot {
    MerkleTree::from_leaves(values.iter().map(hash_leaf_value)).get_root()
}

/// Proves the element at `index` under [`compute_list_root`] of `values`.
pub fn prove_list_element<T: Serialize + Clone>(
    values: &[T],
    index: usize,
) -> Option<LeafProof<T>> {
    let path = MerkleTree::from_leaves(values.iter().map(hash_leaf_value)).prove_leaf(index)?;
    Some(LeafProof { leaf: values[index].clone(), path })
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

/// The leaf of a block's tree of finished draws.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrawRecord {
    /// The draw.
    pub draw_id: DrawId,
    /// Its final record.
    pub draw: Draw,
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
