//! A table of records that few accounts have, with one leaf for each possible account ID.

use std::sync::Arc;

use dervanta_crypto::merkle::{MerkleRoot, hash_leaf};
use dervanta_types::encoding::encode;
use dervanta_types::{
    AccountChannels, AccountId, CHANNEL_STATE_BYTES, KeyHistory, LeafProof, RecordProof,
};
use imbl::OrdMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::tree::{FANOUT, LeafUpdate, Tree};

pub(crate) const SPARSE_LEAF_COUNT: u64 = 1 << u32::BITS;

/// It has the encoding of a list of at most one record, so `None` is the empty leaf.
pub(crate) type SparseLeaf<R> = Option<Arc<R>>;

/// The default is the record of an account with an empty leaf.
pub(crate) trait SparseRecord: Serialize + Clone + Default + DeserializeOwned {
    /// Returns the record's part of the size of the state.
    fn get_state_bytes(&self) -> u64;
}

impl SparseRecord for KeyHistory {
    /// The account's key record has paid for it.
    fn get_state_bytes(&self) -> u64 {
        0
    }
}

impl SparseRecord for AccountChannels {
    fn get_state_bytes(&self) -> u64 {
        CHANNEL_STATE_BYTES * self.channels.len() as u64
    }
}

/// A clone shares the table's memory, and serves as a savepoint.
#[derive(Clone)]
pub(crate) struct SparseTable<R> {
    tree: Tree<[SparseLeaf<R>; FANOUT]>,
    /// The records that the executing block has written.
    pending_records: OrdMap<AccountId, Arc<R>>,
    state_bytes: u64,
    is_empty: bool,
}

impl<R: SparseRecord> Default for SparseTable<R> {
    fn default() -> Self {
        let tree = Tree::with_empty_leaves(SPARSE_LEAF_COUNT);
        Self { tree, pending_records: OrdMap::new(), state_bytes: 0, is_empty: true }
    }
}

impl<R: SparseRecord> SparseTable<R> {
    pub fn get_tree(&self) -> &Tree<[SparseLeaf<R>; FANOUT]> {
        &self.tree
    }

    pub fn get_root(&self) -> MerkleRoot {
        self.tree.get_root()
    }

    /// Returns whether the tree has no record.
    pub fn is_empty(&self) -> bool {
        self.is_empty
    }

    pub fn get_state_bytes(&self) -> u64 {
        self.state_bytes
    }

    pub fn get_record(&self, account: AccountId) -> Arc<R> {
        let pending_record = self.pending_records.get(&account).cloned();
        pending_record.or_else(|| self.load_leaf(account)).unwrap_or_default()
    }

    pub fn edit_record(&mut self, account: AccountId, edit: impl FnOnce(&mut R)) {
        let pending_record = self.pending_records.remove(&account);
        let mut record = pending_record.or_else(|| self.load_leaf(account)).unwrap_or_default();
        self.state_bytes -= record.get_state_bytes();
        edit(Arc::make_mut(&mut record));
        self.state_bytes += record.get_state_bytes();
        self.pending_records.insert(account, record);
    }

    /// Moves the records that the block has written to the tree.
    pub fn commit_changes(&mut self) {
        let records = std::mem::take(&mut self.pending_records);
        self.is_empty &= records.is_empty();
        self.tree.set_leaves(records.into_iter().map(|(account, record)| {
            let value = Some(record);
            (account.0.into(), LeafUpdate { hash: hash_leaf(&encode(&value)), value })
        }));
    }

    pub fn prove_record(&self, account: AccountId) -> RecordProof<R> {
        let path = self.tree.prove_leaf(account.0.into()).expect("each account ID has a leaf");
        LeafProof { leaf: Vec::from_iter(self.load_leaf(account).map(Arc::unwrap_or_clone)), path }
    }

    fn load_leaf(&self, account: AccountId) -> SparseLeaf<R> {
        self.tree.get_leaf(account.0.into())?.clone()
    }
}
