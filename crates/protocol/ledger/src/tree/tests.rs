use std::collections::BTreeMap;

use dervanta_crypto::merkle::{MerkleTree, hash_leaf};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::span::count_leaves;
use super::*;

/// The value 0 has the encoding of an empty leaf.
fn set_values(tree: &mut Tree<[u8; FANOUT]>, values: impl IntoIterator<Item = (u64, u8)>) {
    let build_update = |value| LeafUpdate { value, hash: hash_leaf(&[value]) };
    tree.set_leaves(values.into_iter().map(|(index, value)| (index, build_update(value))));
}

fn assert_matches_plain_tree(tree: &Tree<[u8; FANOUT]>, values: &[u8]) {
    let expected = MerkleTree::from_leaves(values.iter().map(|&value| hash_leaf(&[value])));
    assert_eq!(tree.get_root(), expected.get_root());
    for index in 0..=values.len() {
        assert_eq!(tree.prove_leaf(index as u64), expected.prove_leaf(index));
        assert_eq!(tree.get_leaf(index as u64).unwrap_or(&0), values.get(index).unwrap_or(&0));
    }
    let is_present = |leaf: &(u64, &u8)| *leaf.1 != 0;
    assert!(tree.iter_leaves(0).filter(is_present).eq((0..).zip(values).filter(is_present)));
}

fn count_unshared_nodes(node: &Node<[u8; FANOUT]>) -> usize {
    match node {
        Node::Leaves(children) if Arc::strong_count(children) == 1 => 1,
        Node::SparseLeaves(children) if Arc::strong_count(children) == 1 => 1,
        Node::Branches(children) if Arc::strong_count(children) == 1 => {
            1 + children.values.0.iter().map(count_unshared_nodes).sum::<usize>()
        }
        _ => 0,
    }
}

#[test]
fn every_version_matches_a_plain_tree() {
    for seed in 0..8 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut tree, mut values, mut versions) = (Tree::default(), Vec::new(), Vec::new());
        for _ in 0..30 {
            let length = values.len() as u64;
            let start = rng.random_range(0..=length);
            let mut changes = BTreeMap::from([(rng.random_range(0..=length), rng.random())]);
            changes.extend((start..start + rng.random_range(0..70)).map(|index| (index, 0)));
            changes.extend((length..length + seed).map(|index| (index, 1)));
            for (&index, &value) in &changes {
                values.resize(values.len().max(index as usize + 1), 0);
                values[index as usize] = value;
            }
            set_values(&mut tree, changes);
            versions.push((tree.clone(), values.clone()));
        }
        versions.iter().for_each(|(tree, values)| assert_matches_plain_tree(tree, values));
    }
}

#[test]
fn creates_any_number_of_empty_leaves() {
    for leaf_count in 0..300 {
        let tree = Tree::with_empty_leaves(leaf_count as u64);
        assert_matches_plain_tree(&tree, &vec![0; leaf_count]);
    }
}

#[test]
fn copies_one_path_for_an_update_and_frees_empty_subtrees() {
    let mut tree = Tree::default();
    set_values(&mut tree, (0..count_leaves(4)).map(|index| (index, 1)));
    let original = tree.clone();
    set_values(&mut tree, [(77, 2)]);
    assert_eq!(count_unshared_nodes(&tree.node), 4);

    drop(original);
    set_values(&mut tree, (1..count_leaves(4)).map(|index| (index, 0)));
    assert_eq!(count_unshared_nodes(&tree.node), 4);
}

#[test]
fn reuse_of_nodes_changes_no_retained_version() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (mut tree, mut values) = (Tree::default(), vec![1; 1_100]);
    set_values(&mut tree, (0..).zip(values.clone()));
    let (mut pool, mut versions) = (TreePool::default(), Vec::new());
    for _ in 0..60 {
        let parent = (tree.clone(), values.clone());
        let change_count = rng.random_range(0..20_u32).pow(2);
        let indices = Vec::from_iter((0..1_100).filter(|_| rng.random_ratio(change_count, 1_100)));
        tree.edit_leaves(&indices, &mut pool, |indices, cursor| {
            Vec::from_iter(indices.iter().map(|&index| {
                let ((leaves, child), value) = (cursor.seek_leaf(index), rng.random());
                (leaves[child], values[index as usize]) = (value, value);
                hash_leaf(&[value])
            }))
        });
        match rng.random_range(0..8) {
            0 => versions.push(parent),
            // The block does not become final.
            1 => (tree, values) = parent,
            _ => {}
        }
    }
    versions.push((tree, values));
    versions.iter().for_each(|(tree, values)| assert_matches_plain_tree(tree, values));
}

#[test]
fn reuses_nodes_while_a_reader_holds_the_state_before_the_parent() {
    let mut tree = Tree::default();
    set_values(&mut tree, (0..1_100).map(|index| (index, 1)));
    let (mut pool, mut states, mut addresses) = (TreePool::default(), Vec::new(), Vec::new());
    // A weak reference would prevent the reuse, so these allocations take any freed address.
    let mut allocations = Vec::new();
    for value in 2..8 {
        states.insert(0, tree.clone());
        states.truncate(2);
        tree.edit_leaves(&[0], &mut pool, |_, cursor| {
            cursor.seek_leaf(0).0[0] = value;
            vec![hash_leaf(&[value])]
        });
        allocations.push(Children::<[u8; FANOUT]>::create_empty(0));
        addresses.push(std::ptr::from_ref(tree.get_leaf(0).unwrap()));
        assert_eq!(states[0].get_leaf(0), Some(&(value - 1)));
    }
    assert_eq!(addresses[..3], addresses[3..]);
}

#[test]
fn versions_match_a_plain_tree_while_nodes_become_sparse_and_dense() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (mut tree, mut values, mut versions) = (Tree::default(), vec![1; 600], Vec::new());
    set_values(&mut tree, (0..).zip(values.clone()));
    for live_percent in [50, 30, 5, 5, 5, 0, 10, 60, 100, 100, 10, 10] {
        let indices = Vec::from_iter((0..values.len()).filter(|_| rng.random_ratio(1, 2)));
        for &index in &indices {
            values[index] = rng.random::<u8>() * u8::from(rng.random_ratio(live_percent, 100));
        }
        set_values(&mut tree, indices.into_iter().map(|index| (index as u64, values[index])));
        versions.push((tree.clone(), values.clone()));
    }
    versions.iter().for_each(|(tree, values)| assert_matches_plain_tree(tree, values));
}
