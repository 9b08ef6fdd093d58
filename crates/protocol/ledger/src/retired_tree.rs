//! The Merkle tree of a block's retired IDs, without its lowest levels.
//!
//! A block can retire millions of IDs, and any client can ask for a proof among them. The whole tree
//! would take 64 bytes for each ID. This one takes 4, and hashes one subtree again for each proof.

use std::ops::Range;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleRoot, MerkleTree, hash_leaves, hash_parents};
use dervanta_types::{LeafProof, RetiredIds, TransactionId};

const OMITTED_LEVEL_COUNT: usize = 4;
const SUBTREE_LENGTH: usize = 1 << OMITTED_LEVEL_COUNT;
/// Number of IDs that are hashed together.
const BATCH_LENGTH: usize = 256 * SUBTREE_LENGTH;

/// The upper levels of the Merkle tree over a block's retired IDs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RetiredTree {
    /// Its leaves are the roots of the subtrees.
    upper_tree: MerkleTree,
    id_count: usize,
}

impl RetiredTree {
    /// Builds the tree over `ids`.
    pub fn from_ids(ids: &RetiredIds) -> Self {
        Self::from_reader(ids.count_ids(), |indices| ids.read_ids(indices))
            .expect("all indices are below count_ids")
    }

    /// Builds the tree over `id_count` IDs in batches. Returns `None` if `read_ids` does.
    pub fn from_reader(
        id_count: usize,
        read_ids: impl Fn(Range<usize>) -> Option<Vec<TransactionId>>,
    ) -> Option<Self> {
        let mut roots = Vec::with_capacity(id_count.div_ceil(SUBTREE_LENGTH));
        for start in (0..id_count).step_by(BATCH_LENGTH) {
            let leaves = hash_ids(&read_ids(start..id_count.min(start + BATCH_LENGTH))?);
            roots.extend((0..OMITTED_LEVEL_COUNT).fold(leaves, |nodes, _| hash_parents(&nodes)));
        }
        Some(Self { upper_tree: MerkleTree::from_leaves(roots), id_count })
    }

    /// Returns the root of the whole tree.
    pub fn get_root(&self) -> MerkleRoot {
        MerkleRoot { leaf_count: self.id_count as u64, ..self.upper_tree.get_root() }
    }

    /// Proves the ID at `index` of `ids`, from which the tree was built.
    pub fn prove_id(&self, ids: &RetiredIds, index: usize) -> Option<LeafProof<TransactionId>> {
        self.prove_id_with_reader(index, |indices| ids.read_ids(indices))
    }

    /// Proves the ID at `index`, and calls `read_ids` for the IDs of its subtree.
    pub fn prove_id_with_reader(
        &self,
        index: usize,
        read_ids: impl Fn(Range<usize>) -> Option<Vec<TransactionId>>,
    ) -> Option<LeafProof<TransactionId>> {
        let upper_path = self.upper_tree.prove_leaf(index / SUBTREE_LENGTH)?;
        let start = index - index % SUBTREE_LENGTH;
        let ids = read_ids(start..self.id_count.min(start + SUBTREE_LENGTH))?;
        let mut path = MerkleTree::from_leaves(hash_ids(&ids)).prove_leaf(index - start)?;
        path.leaf_index = index as u64;
        path.siblings.extend(upper_path.siblings);
        Some(LeafProof { leaf: ids[index - start], path })
    }
}

fn hash_ids(ids: &[TransactionId]) -> Vec<Hash> {
    hash_leaves(ids, |id, buffer| buffer.extend(id.0))
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::hash_bytes;
    use dervanta_types::BlockResults;

    use super::*;

    #[test]
    fn gives_the_paths_of_the_whole_tree_from_a_sixteenth_of_its_leaves() {
        for id_count in (0..70).chain([BATCH_LENGTH, BATCH_LENGTH + 1, 2 * BATCH_LENGTH + 19]) {
            let create_id = |index: usize| TransactionId(hash_bytes(&[&index.to_le_bytes()]).0);
            let retired_ids = Vec::from_iter((0..id_count).map(create_id)).into();
            let results = BlockResults { retired_ids, ..BlockResults::default() };
            let (ids, whole_tree) = (&results.retired_ids, results.build_retired_tree());
            let tree = RetiredTree::from_ids(ids);
            assert_eq!(tree.get_root(), whole_tree.get_root());
            assert_eq!(tree.upper_tree.get_root().leaf_count, id_count.div_ceil(16) as u64);
            for index in 0..=id_count {
                let expected_proof = whole_tree
                    .prove_leaf(index)
                    .map(|path| LeafProof { leaf: create_id(index), path });
                assert_eq!(
                    tree.prove_id(ids, index),
                    expected_proof,
                    "index {index} of {id_count}"
                );
            }
        }
    }
}
