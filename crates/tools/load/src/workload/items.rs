//! The items that no request in flight uses.

use std::collections::HashMap;

use dervanta_history::replay::Model;
use dervanta_types::*;
use rand_chacha::ChaCha8Rng;

use super::zipf::sample_zipf_rank;
use crate::{Keyring, Request};

/// Maximum number of items that enter the pools at the start.
const MAX_INITIAL_ITEM_COUNT: usize = 200_000;
/// Number of the most recently traded items among which a search for one ends.
const MAX_SEARCH_LENGTH: usize = 1000;

/// An item that was removed from its pool for one request.
#[derive(Clone, Copy)]
pub(super) struct ReservedItem {
    pub id: ItemId,
    pub owner: AccountId,
    pub price: Option<Amount>,
    pub listing: Option<Listing>,
    pub edition: Option<Edition>,
    /// The royalty that a sale by `owner` pays.
    pub royalty_ppm: u32,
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
    listed_with_terms: Vec<ItemId>,
    unlisted: Vec<ItemId>,
    /// The items of all pools.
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
            match (item.price, item.listing) {
                (Some(_), _) => self.listed.push(item.id),
                (_, Some(_)) => self.listed_with_terms.push(item.id),
                (None, None) => self.unlisted.push(item.id),
            }
        }
    }

    pub fn take_listed(&mut self, rng: &mut ChaCha8Rng) -> Option<ReservedItem> {
        take_item(&mut self.listed, &mut self.members, rng)
    }

    pub fn take_unlisted(&mut self, rng: &mut ChaCha8Rng) -> Option<ReservedItem> {
        take_item(&mut self.unlisted, &mut self.members, rng)
    }

    pub fn take_listed_with_terms(&mut self, rng: &mut ChaCha8Rng) -> Option<ReservedItem> {
        take_item(&mut self.listed_with_terms, &mut self.members, rng)
    }

    pub fn take_unlisted_if(
        &mut self,
        predicate: impl Fn(&ReservedItem) -> bool,
    ) -> Option<ReservedItem> {
        let mut candidates = self.unlisted.iter().enumerate().rev().take(MAX_SEARCH_LENGTH);
        let (index, _) = candidates.find(|(_, id)| self.members.get(id).is_some_and(&predicate))?;
        self.members.remove(&self.unlisted.swap_remove(index))
    }

    /// Returns an unlisted item, and leaves it in the pool.
    pub fn sample_unlisted(&self, rng: &mut ChaCha8Rng) -> Option<ReservedItem> {
        self.members.get(&self.unlisted[sample_index(&self.unlisted, rng)?]).copied()
    }
}

fn take_item(
    pool: &mut Vec<ItemId>,
    members: &mut HashMap<ItemId, ReservedItem>,
    rng: &mut ChaCha8Rng,
) -> Option<ReservedItem> {
    let index = sample_index(pool, rng)?;
    members.remove(&pool.swap_remove(index))
}

fn sample_index(pool: &[ItemId], rng: &mut ChaCha8Rng) -> Option<usize> {
    Some(pool.len().checked_sub(1)? - sample_zipf_rank(rng, pool.len()))
}

/// Returns `None` for an item in escrow.
fn read_item(model: &Model, id: ItemId) -> Option<ReservedItem> {
    let item = model.items.get_record(id.to_index())?;
    let Owner::Account(owner) = item.owner else { return None };
    let Item { price, edition, version, .. } = *item;
    let listing = item.listing.as_deref().copied();
    let royalty_ppm =
        model.find_royalty_collection(item).map_or(0, |entry| entry.terms.royalty_ppm);
    Some(ReservedItem { id, owner, price, listing, edition, royalty_ppm, version })
}
