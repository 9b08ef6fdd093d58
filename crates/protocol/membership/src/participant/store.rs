//! Where a member keeps its groups' dealings and polynomials.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use dervanta_crypto::dkg::Dealing;
use dervanta_crypto::{BlsPublicKey, Hash};
use dervanta_types::GroupId;
use serde::{Deserialize, Serialize};

use crate::Group;

/// Names a dealing in a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DealingId {
    /// The group that the dealing belongs to.
    pub group_id: GroupId,
    /// Hash of the dealing.
    pub dealing_hash: Hash,
}

/// A cache of the data that members keep for a group's lifetime. It may lose any write, but
/// returns nothing that was not written.
pub trait GroupStore {
    /// Returns the dealing whose hash is `dealing_hash`.
    fn read_dealing(&self, group_id: GroupId, dealing_hash: &Hash) -> Option<Arc<Dealing>>;

    /// Stores `dealing` under its hash.
    fn write_dealing(&self, group_id: GroupId, dealing: &Arc<Dealing>);

    /// Returns the public polynomial of `group`.
    fn read_polynomial(&self, group: &Group) -> Option<Vec<BlsPublicKey>>;

    /// Stores the public polynomial of `group`.
    fn write_polynomial(&self, group: &Group, polynomial: &[BlsPublicKey]);

    /// Deletes the data of every group for which `is_needed` is false.
    fn retain_groups(&self, is_needed: impl Fn(GroupId) -> bool);
}

#[derive(Debug, Default)]
struct GroupData {
    dealings: BTreeMap<Hash, Arc<Dealing>>,
    polynomial: Option<Vec<BlsPublicKey>>,
}

/// A store for simulations. Clones share their content, so it can outlive a participant.
#[derive(Debug, Clone, Default)]
pub struct MemoryStore(Rc<RefCell<BTreeMap<GroupId, GroupData>>>);

impl MemoryStore {
    /// Returns the groups that have data.
    pub fn list_group_ids(&self) -> Vec<GroupId> {
        self.0.borrow().keys().copied().collect()
    }
}

impl GroupStore for MemoryStore {
    fn read_dealing(&self, group_id: GroupId, dealing_hash: &Hash) -> Option<Arc<Dealing>> {
        self.0.borrow().get(&group_id)?.dealings.get(dealing_hash).cloned()
    }

    fn write_dealing(&self, group_id: GroupId, dealing: &Arc<Dealing>) {
        let mut groups = self.0.borrow_mut();
        groups
            .entry(group_id)
            .or_default()
            .dealings
            .insert(dealing.compute_hash(), dealing.clone());
    }

    fn read_polynomial(&self, group: &Group) -> Option<Vec<BlsPublicKey>> {
        self.0.borrow().get(&group.id)?.polynomial.clone()
    }

    fn write_polynomial(&self, group: &Group, polynomial: &[BlsPublicKey]) {
        self.0.borrow_mut().entry(group.id).or_default().polynomial = Some(polynomial.to_vec());
    }

    fn retain_groups(&self, is_needed: impl Fn(GroupId) -> bool) {
        self.0.borrow_mut().retain(|&group_id, _| is_needed(group_id));
    }
}
