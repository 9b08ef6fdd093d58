//! Merkle roots, incremental updates and paths.

use dervanta_crypto::merkle::{MerkleFrontier, MerklePath, MerkleTree, hash_leaf};
use dervanta_crypto::{Hash, Sampler, hash_bytes};

fn create_leaves(leaf_count: u8) -> Vec<Hash> {
    (0..leaf_count).map(|index| hash_leaf(&[index])).collect()
}

/// The recursive definition of RFC 6962: the left subtree is the largest complete one.
fn compute_reference_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::ZERO,
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            hash_bytes(&[&[1], &compute_reference_root(left).0, &compute_reference_root(right).0])
        }
    }
}

#[test]
fn root_matches_the_recursive_definition() {
    for leaves in (0..70).map(create_leaves) {
        let root = MerkleTree::from_leaves(leaves.clone()).get_root();
        assert_eq!(root.hash, compute_reference_root(&leaves));
        assert_eq!(root.leaf_count, leaves.len() as u64);
    }
}

#[test]
fn incremental_updates_equal_a_rebuilt_tree() {
    let mut sampler = Sampler::new(Hash([1; 32]));
    let (mut tree, mut leaves) = (MerkleTree::default(), Vec::new());
    for round in 0..200 {
        let (old_count, append_count) = (leaves.len() as u64, sampler.sample_below(4));
        let replace_count = sampler.sample_below(6) as usize;
        let mut indices = sampler.sample_distinct(old_count, replace_count);
        indices.sort_unstable();
        indices.extend(old_count..old_count + append_count);
        leaves.resize((old_count + append_count) as usize, Hash::ZERO);
        tree.update_leaves(indices.into_iter().map(|index| {
            leaves[index as usize] = hash_leaf(format!("{round} {index}").as_bytes());
            (index as usize, leaves[index as usize])
        }));
        assert_eq!(tree, MerkleTree::from_leaves(leaves.clone()), "round {round}");
    }
}

#[test]
fn path_verifies_only_its_own_leaf_and_index() {
    for leaves in (1..20).map(create_leaves) {
        let tree = MerkleTree::from_leaves(leaves.clone());
        let root = tree.get_root();
        assert_eq!(tree.prove_leaf(leaves.len()), None);
        for (index, &leaf) in leaves.iter().enumerate() {
            let mut path = tree.prove_leaf(index).unwrap();
            for leaf_index in (0..=root.leaf_count).chain([u64::MAX]) {
                let moved_path = MerklePath { leaf_index, ..path.clone() };
                assert_eq!(moved_path.verify_leaf(leaf, &root), leaf_index == index as u64);
            }
            assert!(!path.verify_leaf(hash_leaf(b"other"), &root));
            path.siblings.push(leaf);
            assert!(!path.verify_leaf(leaf, &root));
            path.siblings.clear();
            assert_eq!(path.verify_leaf(leaf, &root), leaves.len() == 1);
        }
    }
}

#[test]
#[should_panic(expected = "leaf index 0 does not ascend")]
fn panics_on_descending_updates() {
    MerkleTree::from_leaves(create_leaves(2)).update_leaves([(1, Hash::ZERO), (0, Hash::ZERO)]);
}

#[test]
fn frontier_gives_the_root_and_the_paths_of_every_prefix() {
    let (mut frontier, mut records) = (MerkleFrontier::default(), Vec::new());
    for leaf_count in 0..70u64 {
        let tree = MerkleTree::from_leaves(records.iter().map(|(_, leaf_hash)| *leaf_hash));
        assert_eq!(frontier.get_root(), tree.get_root());
        for leaf_index in 0..=leaf_count {
            let path = MerkleFrontier::prove_leaf(leaf_index, leaf_count, |index| {
                assert!(index >= leaf_index, "the path of {leaf_index} loads leaf {index}");
                records.get(index as usize).cloned()
            });
            assert_eq!(path, tree.prove_leaf(leaf_index as usize));
        }
        let leaf_hash = hash_leaf(&leaf_count.to_le_bytes());
        records.push((frontier.clone(), leaf_hash));
        frontier.append_leaf(leaf_hash);
    }
    assert!(MerkleFrontier::try_from((3, vec![hash_leaf(b"")])).is_err());
}

#[test]
fn hashes_batches_like_single_nodes() {
    use dervanta_crypto::merkle::{hash_children, hash_leaves, hash_parents};
    for count in [0, 1, 6, 7, 16, 33, 1_200] {
        let values: Vec<_> = (0..count).map(|index| vec![index as u8; index % 9 * 27]).collect();
        let hashes = hash_leaves(&values, |value, buffer| buffer.extend(value));
        assert_eq!(hashes, Vec::from_iter(values.iter().map(|value| hash_leaf(value))));
        let pairs = hashes.as_chunks().0;
        let expected = pairs.iter().map(|[left, right]| hash_children(left, right));
        assert_eq!(hash_parents(pairs.as_flattened()), Vec::from_iter(expected));
    }
}
