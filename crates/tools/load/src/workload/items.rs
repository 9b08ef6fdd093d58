//! The items that no request in flight uses.

use std::collections::HashMap;

use dervanta_history::replay::Model;
use dervanta_types::{AccountId, Amount, ItemId, Operation, Owner, Precondition, RecordVersion};
use rand_chacha::ChaCha8Rng;

use super::zipf::sample_zipf_rank;
use crate::{Keyring, Request};

/// Maximum number of items that enter the pools at the start.
const MAX_INITIAL_ITEM_COUNT: usize = 200_000;

/// An item that was removed from its pool for one request.
#[derive(Clone, Copy)]
pub(super) struct ReservedItem {
    pub id: ItemId,
    pub owner: AccountId,
    pub price: Option<Amount>,
    version: RecordVersion,
}

impl ReservedItem {
    /// Returns the owner's request of `operation`, which states the item's version.
    pub fn create_request(self, operation: Operation) -> Request {
        let preconditions = vec![self.create_precondition()];
        Request { preconditions, ..Request::new(self.owner, operation) }
    }

    pub fn create_precondition(self) -> Precondition {
        Precondition::Item { item: self.id, versions: vec![self.version] }
    }
}

/// Each pool has its most recently traded items last, and those are the likeliest to be taken.
#[derive(Default)]
pub(super) struct ItemPools {
    listed: Vec<ItemId>,
    unlisted: Vec<ItemId>,
    /// The items of both pools.
    members: HashMap<ItemId, ReservedItem>,
}

impl ItemPools {
    pub fn new(keyring: &Keyring, model: &Model) -> Self {
        let mut pools = Self::default();
        let items = model.items.get_records();
        let is_owned = |&index: &usize| {
            let owner = items.read_record(index).owner.get_account();
            owner.is_some_and(|owner| keyring.has_account(model, owner))
        };
        let stride = items.len().div_ceil(MAX_INITIAL_ITEM_COUNT).max(1);
        let find_owned_index = |start| (start..items.len().min(start + stride)).find(is_owned);
        for index in (0..items.len()).step_by(stride).filter_map(find_owned_index) {
            pools.add_item(keyring, model, index);
        }
        pools
    }

    pub fn get_unlisted_count(&self) -> usize {
        self.unlisted.len()
    }

    /// Adds the item at `index`, if `keyring` can sign for its owner.
    pub fn add_item(&mut self, keyring: &Keyring, model: &Model, index: usize) {
        let Some(item) = read_item(model, ItemId(index as u64)) else {
            self.members.remove(&ItemId(index as u64));
            return;
        };
        if keyring.has_account(model, item.owner) && self.members.insert(item.id, item).is_none() {
            if item.price.is_some() { &mut self.listed } else { &mut self.unlisted }.push(item.id);
        }
    }

    pub fn take_listed(&mut self, rng: &mut ChaCha8Rng) -> Option<ReservedItem> {
        take_item(&mut self.listed, &mut self.members, rng)
    }

    pub fn take_unlisted(&mut self, rng: &mut ChaCha8Rng) -> Option<ReservedItem> {
        take_item(&mut self.unlisted, &mut self.members, rng)
    }
}

fn take_item(
    pool: &mut Vec<ItemId>,
    members: &mut HashMap<ItemId, ReservedItem>,
    rng: &mut ChaCha8Rng,
) -> Option<ReservedItem> {
    let last_index = pool.len().checked_sub(1)?;
    let id = pool.swap_remove(last_index - sample_zipf_rank(rng, pool.len()));
    members.remove(&id)
}

/// Returns `None` for an item in escrow.
fn read_item(model: &Model, id: ItemId) -> Option<ReservedItem> {
    let item = model.items.get_record(id.to_index())?;
    let Owner::Account(owner) = item.owner else { return None };
    Some(ReservedItem { id, owner, price: item.price, version: item.version })
}
