//! The receipt root and the retired root of every block, under one Merkle root.

use crate::types::{Height, HistoryEntry, hash_leaf_value};
use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};

use crate::ledger::table::push_compactly;

/// The entry of height `h` has index `h - 1`.
#[derive(Clone)]
pub(crate) struct History {
    entries: Vec<HistoryEntry>,
    tree: MerkleTree,
}

impl History {
    pub(crate) fn new(entries: Vec<HistoryEntry>) -> Self {
        Self { tree: MerkleTree::from_leaves(entries.iter().map(hash_leaf_value)), entries }
    }

    pub(crate) fn get_entries(&self) -> &[HistoryEntry] {
        &self.entries
    }

    pub(crate) fn get_height(&self) -> Height {
        Height(self.entries.len() as u64)
    }

    pub(crate) fn get_root(&self) -> MerkleRoot {
        self.tree.get_root()
    }

    pub(crate) fn append_entry(&mut self, entry: HistoryEntry) {
        self.tree.update_leaves([(self.entries.len(), hash_leaf_value(&entry))]);
        push_compactly(&mut self.entries, entry);
    }
}
