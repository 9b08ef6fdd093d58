//! The Merkle tree of a block's retired IDs, without its lowest levels.
//!
//! A block can retire millions of IDs, and any client can ask for a proof among them. The whole tree
//! would take 64 bytes for each ID. This one takes 4, and hashes one subtree again for each proof.

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleTree, hash_leaves, hash_parents};
use dervanta_types::{LeafProof, TransactionId};

const OMITTED_LEVEL_COUNT: usize = 4;
const SUBTREE_LENGTH: usize = 1 << OMITTED_LEVEL_COUNT;
/// Number of IDs that are hashed together.
const BATCH_LENGTH: usize = 256 * SUBTREE_LENGTH;

/// Its leaves are the roots of the subtrees.
pub(super) struct RetiredTree(MerkleTree);

impl RetiredTree {
    pub fn from_ids(ids: &[TransactionId]) -> Self {
        let hash_subtrees =
            |ids| (0..OMITTED_LEVEL_COUNT).fold(hash_ids(ids), |nodes, _| hash_parents(&nodes));
        Self(MerkleTree::from_leaves(ids.chunks(BATCH_LENGTH).flat_map(hash_subtrees)))
    }

    /// Proves the ID at `index` of `ids`, from which the tree was built.
    pub fn prove_id(
        &self,
        ids: &[TransactionId],
        index: usize,
    ) -> Option<LeafProof<TransactionId>> {
        let (leaf, subtree_index) = (*ids.get(index)?, index / SUBTREE_LENGTH);
        let subtree =
            MerkleTree::from_leaves(hash_ids(ids.chunks(SUBTREE_LENGTH).nth(subtree_index)?));
        let mut path = subtree.prove_leaf(index % SUBTREE_LENGTH)?;
        path.leaf_index = index as u64;
        path.siblings.extend(self.0.prove_leaf(subtree_index)?.siblings);
        Some(LeafProof { leaf, path })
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
            let retired_ids = (0..id_count).map(create_id).collect();
            let results = BlockResults { retired_ids, ..BlockResults::default() };
            let (ids, whole_tree) = (&results.retired_ids, results.build_retired_tree());
            let tree = RetiredTree::from_ids(ids);
            assert_eq!(tree.0.get_root().leaf_count, id_count.div_ceil(16) as u64);
            for index in 0..=id_count {
                let expected_proof =
                    whole_tree.prove_leaf(index).map(|path| LeafProof { leaf: ids[index], path });
                assert_eq!(
                    tree.prove_id(ids, index),
                    expected_proof,
                    "index {index} of {id_count}"
                );
            }
        }
    }
}
