//! The receipt root and the retired root of every block, under one Merkle root.

use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use dervanta_ledger::ExecutedBlock;
use dervanta_types::{Height, HistoryEntry, LeafProof, hash_leaf_value};
use serde::{Deserialize, Serialize};

/// The entry of height `h` has index `h - 1`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<HistoryEntry>")]
pub struct History {
    entries: Vec<HistoryEntry>,
    #[serde(skip)]
    tree: MerkleTree,
}

impl From<Vec<HistoryEntry>> for History {
    fn from(entries: Vec<HistoryEntry>) -> Self {
        Self { tree: MerkleTree::from_leaves(entries.iter().map(hash_leaf_value)), entries }
    }
}

impl History {
    /// Returns the root over all entries.
    pub fn get_root(&self) -> MerkleRoot {
        self.tree.get_root()
    }

    /// Appends the entry of the next block.
    pub fn append_block(&mut self, block: &ExecutedBlock) {
        let entry = HistoryEntry {
            receipt_root: block.receipt_tree.get_root(),
            retired_root: block.retired_tree.get_root(),
        };
        self.tree.update_leaves([(self.entries.len(), hash_leaf_value(&entry))]);
        self.entries.push(entry);
    }

    /// Proves the entry of `height`, if that block has been executed.
    pub fn prove_entry(&self, height: Height) -> Option<LeafProof<HistoryEntry>> {
        let index = height.get_previous()?.to_index();
        Some(LeafProof { leaf: *self.entries.get(index)?, path: self.tree.prove_leaf(index)? })
    }
}
