//! The receipt root and the retired root of every block, under one Merkle root.

use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use dervanta_types::{Height, HistoryEntry, LeafProof, hash_leaf_value};

use crate::table::push_compactly;

/// The entry of height `h` has index `h - 1`.
#[derive(Clone)]
pub(crate) struct History {
    entries: Vec<HistoryEntry>,
    tree: MerkleTree,
}

impl History {
    pub fn new(entries: Vec<HistoryEntry>) -> Self {
        Self { tree: MerkleTree::from_leaves(entries.iter().map(hash_leaf_value)), entries }
    }

    pub fn get_entries(&self) -> &[HistoryEntry] {
        &self.entries
    }

    pub fn get_height(&self) -> Height {
        Height(self.entries.len() as u64)
    }

    pub fn get_root(&self) -> MerkleRoot {
        self.tree.get_root()
    }

    pub fn append_entry(&mut self, entry: HistoryEntry) {
        self.tree.update_leaves([(self.entries.len(), hash_leaf_value(&entry))]);
        push_compactly(&mut self.entries, entry);
    }

    pub fn prove_entry(&self, height: Height) -> Option<LeafProof<HistoryEntry>> {
        let index = height.get_previous()?.to_index();
        Some(LeafProof { leaf: *self.entries.get(index)?, path: self.tree.prove_leaf(index)? })
    }
}
