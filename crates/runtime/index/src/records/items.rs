//! The items by owner, collection and price. Its size depends on the items that exist, not on those
//! ever minted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use dervanta_ledger::RecordChange;
use dervanta_types::{AccountId, Amount, CollectionId, Item};

use super::sets::update_set;

/// Number of consecutive IDs in one mask of [`ItemIndex::members`].
const MASK_LENGTH: u64 = u64::BITS as u64;

/// An owner, and the halves of an item's ID. A pair of both IDs would have 4 bytes of padding.
type OwnerKey = (AccountId, u32, u32);

#[derive(Default)]
pub(crate) struct ItemIndex {
    owners: BTreeSet<OwnerKey>,
    /// The items of each collection, as nonzero masks by their first ID. A mint assigns consecutive IDs.
    members: BTreeMap<(CollectionId, u64), u64>,
    /// Each listing is filed in the [scope](get_scope) of all items, and in that of its collection.
    listings_by_id: BTreeSet<(u64, u64)>,
    listings_by_price: BTreeSet<(u64, (Amount, u64))>,
}

impl ItemIndex {
    pub(super) fn new(items: impl Iterator<Item = RecordChange<Item>>) -> Self {
        let mut index = Self::default();
        let owners = items.filter_map(|change| {
            index.update_listings_and_members(&change);
            build_owner_key(change.id, &change.new?)
        });
        index.owners = owners.collect();
        index
    }

    /// Returns the items from `start` of `owner`, ascending.
    pub fn iter_owned_items(&self, owner: AccountId, start: u64) -> impl Iterator<Item = u64> {
        let range = split_id(owner, start)..=split_id(owner, u64::MAX);
        self.owners
            .range(range)
            .map(|&(_, high, low)| u64::from(high) << u32::BITS | u64::from(low))
    }

    /// Returns the items from `start` of `collection`, ascending.
    pub fn iter_members(&self, collection: CollectionId, start: u64) -> impl Iterator<Item = u64> {
        let masks =
            self.members.range((collection, start - start % MASK_LENGTH)..=(collection, u64::MAX));
        let ids = masks.flat_map(|(&(_, first_id), &mask)| {
            (0..MASK_LENGTH).filter(move |bit| mask >> bit & 1 == 1).map(move |bit| first_id + bit)
        });
        ids.skip_while(move |&id| id < start)
    }

    /// Returns ascending items of `owner` from `start`, which include all those in `collection`. Each
    /// step skips the IDs that either set lacks.
    pub fn iter_owned_members(
        &self,
        owner: AccountId,
        collection: CollectionId,
        start: u64,
    ) -> impl Iterator<Item = u64> {
        let find_next = move |start| {
            self.iter_owned_items(owner, self.iter_members(collection, start).next()?).next()
        };
        std::iter::successors(find_next(start), move |id| find_next(id + 1))
    }

    /// Returns the listed items from `start` of `collection` or of all items, ascending.
    pub fn iter_listings(
        &self,
        collection: Option<CollectionId>,
        start: u64,
    ) -> impl Iterator<Item = u64> {
        let scope = get_scope(collection);
        self.listings_by_id.range((scope, start)..=(scope, u64::MAX)).map(|key| key.1)
    }

    /// Returns the listed items whose price and ID are within `range`, ascending by both.
    pub fn iter_listings_by_price(
        &self,
        collection: Option<CollectionId>,
        range: RangeInclusive<(Amount, u64)>,
    ) -> impl DoubleEndedIterator<Item = (Amount, u64)> {
        let (scope, (start, end)) = (get_scope(collection), range.into_inner());
        let keys =
            (start <= end).then(|| self.listings_by_price.range((scope, start)..=(scope, end)));
        keys.into_iter().flatten().map(|key| key.1)
    }

    pub(super) fn apply_change(&mut self, change: &RecordChange<Item>) {
        update_set(&mut self.owners, change, build_owner_key);
        self.update_listings_and_members(change);
    }

    fn update_listings_and_members(&mut self, change: &RecordChange<Item>) {
        update_set(&mut self.listings_by_price, change, list_listing_keys);
        update_set(&mut self.listings_by_id, change, |id, item| {
            list_listing_keys(id, item).map(move |(scope, _)| (scope, id))
        });
        let collections = [&change.old, &change.new].map(|item| item.as_ref()?.get_collection());
        // An item joins its collection when it is minted, and leaves it when it is burned.
        if let [Some(collection), None] | [None, Some(collection)] = collections {
            let bit = change.id % MASK_LENGTH;
            let key = (collection, change.id - bit);
            let mask = self.members.entry(key).or_default();
            *mask ^= 1 << bit;
            if *mask == 0 {
                self.members.remove(&key);
            }
        }
    }
}

/// Returns an integer that is smaller in memory than the option. No collection has the highest ID.
fn get_scope(collection: Option<CollectionId>) -> u64 {
    collection.map_or(u64::MAX, |collection| collection.0)
}

fn list_listing_keys(id: u64, item: &Item) -> impl Iterator<Item = (u64, (Amount, u64))> + use<> {
    let (collections, price) =
        ([None].into_iter().chain(item.get_collection().map(Some)), item.price);
    collections.filter_map(move |collection| Some((get_scope(collection), (price?, id))))
}

fn build_owner_key(id: u64, item: &Item) -> Option<OwnerKey> {
    Some(split_id(item.owner.get_account()?, id))
}

fn split_id(owner: AccountId, id: u64) -> OwnerKey {
    (owner, (id >> u32::BITS) as u32, id as u32)
}
