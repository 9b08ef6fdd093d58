//! What protocol version 3 remembers of each account's keys, so that no delayed transaction undoes
//! a later change.
//!
//! Clients of version 2 decode and hash the account leaves, so this has a tree of its own.

use std::sync::Arc;

use dervanta_crypto::merkle::{MerkleRoot, hash_leaf};
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_types::encoding::encode;
use dervanta_types::{AccountId, Height};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::tree::{FANOUT, LeafUpdate, Tree};

/// Number of leaves: one for each account ID.
const LEAF_COUNT: u64 = 1 << u32::BITS;
/// A recovery pays for no state and works in a full one, so the record has a fixed bound.
const MAX_REPLACED_KEY_COUNT: usize = 16;

/// The first bytes of a key. A collision only makes an account choose another key.
type KeyPrefix = [u8; 8];
/// `None` is the empty leaf.
pub(crate) type HistoryLeaf = Option<Arc<KeyHistory>>;

/// The history of one account.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct KeyHistory {
    /// Least signing height of a `RecoverAccount` or `SetRecoveryKey`.
    pub recovery_height: Height,
    /// The most recently replaced keys, oldest first, each with the last height at which a
    /// transaction that it signed can execute.
    replaced_keys: Vec<(KeyPrefix, Height)>,
}

impl KeyHistory {
    /// Returns whether a signature from before a replacement of `key` can be valid at `height`.
    pub fn has_replaced_key(&self, key: Ed25519PublicKey, height: Height) -> bool {
        (self.replaced_keys.iter())
            .any(|(prefix, last_height)| key.0.starts_with(prefix) && height <= *last_height)
    }

    /// Records that `key` is replaced, and that its signatures expire by `last_height`.
    pub fn add_replaced_key(&mut self, key: Ed25519PublicKey, last_height: Height) {
        if self.replaced_keys.len() >= MAX_REPLACED_KEY_COUNT {
            self.replaced_keys.remove(0);
        }
        self.replaced_keys.push((key.0.as_chunks().0[0], last_height));
    }
}

/// The histories of all accounts. A clone shares their memory.
#[derive(Clone)]
pub(crate) struct KeyHistories {
    tree: Tree<[HistoryLeaf; FANOUT]>,
    /// The histories that the executing block has written.
    pending_leaves: OrdMap<AccountId, Arc<KeyHistory>>,
    is_empty: bool,
}

impl Default for KeyHistories {
    fn default() -> Self {
        let tree = Tree::with_empty_leaves(LEAF_COUNT);
        Self { tree, pending_leaves: OrdMap::new(), is_empty: true }
    }
}

impl KeyHistories {
    /// Returns the root of a tree with `hash`.
    pub fn create_root(hash: Hash) -> MerkleRoot {
        MerkleRoot { leaf_count: LEAF_COUNT, hash }
    }

    /// Returns the committed tree, unless no account has a history.
    pub fn get_tree(&self) -> Option<&Tree<[HistoryLeaf; FANOUT]>> {
        (!self.is_empty).then_some(&self.tree)
    }

    pub fn get_history(&self, account: AccountId) -> Arc<KeyHistory> {
        let pending_leaf = self.pending_leaves.get(&account).cloned();
        pending_leaf.or_else(|| self.tree.get_leaf(account.0.into())?.clone()).unwrap_or_default()
    }

    pub fn edit_history(&mut self, account: AccountId, edit: impl FnOnce(&mut KeyHistory)) {
        let mut history = self.get_history(account);
        edit(Arc::make_mut(&mut history));
        self.pending_leaves.insert(account, history);
    }

    /// Moves the histories that the block has written to the tree.
    pub fn commit_changes(&mut self) {
        let leaves = std::mem::take(&mut self.pending_leaves);
        self.is_empty &= leaves.is_empty();
        self.tree.set_leaves(leaves.into_iter().map(|(account, history)| {
            let value = Some(history);
            (account.0.into(), LeafUpdate { hash: hash_leaf(&encode(&value)), value })
        }));
    }
}
