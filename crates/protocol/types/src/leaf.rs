//! Encoded values as the leaves of Merkle trees.

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerklePath, MerkleRoot, MerkleTree, hash_leaf};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::encode;

/// Returns the Merkle leaf hash of the encoding of `value`.
pub fn hash_leaf_value<T: Serialize + ?Sized>(value: &T) -> Hash {
    hash_leaf(&encode(value))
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
