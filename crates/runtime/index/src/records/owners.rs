//! The items of each account. Its size depends on the items that exist, not on those ever minted.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_types::{AccountId, ItemId};

const CHUNK_LENGTH: usize = 16;
/// Stands for an item that is burned or in escrow. No account has this ID.
const NO_OWNER: AccountId = AccountId(u32::MAX);

/// An owner, and the halves of an item's ID. A pair of both IDs would have 4 bytes of padding.
type Key = (AccountId, u32, u32);

fn build_key(owner: AccountId, item: ItemId) -> Key {
    (owner, (item.0 >> u32::BITS) as u32, item.0 as u32)
}

#[derive(Default)]
pub(super) struct OwnerIndex {
    keys: BTreeSet<Key>,
    /// The owner under which each item is filed, in chunks that each have at least one.
    owners: BTreeMap<usize, [AccountId; CHUNK_LENGTH]>,
}

impl OwnerIndex {
    /// Builds the set from a list, which is faster than insertion and fills its nodes.
    pub fn new(items: impl Iterator<Item = (ItemId, AccountId)>) -> Self {
        let mut index = Self::default();
        let keys = items.map(|(item, owner)| {
            index.replace_owner(item, owner);
            build_key(owner, item)
        });
        index.keys = keys.collect();
        index
    }

    /// Returns the items from `start` of `owner`, ascending.
    pub fn iter_items(&self, owner: AccountId, start: u64) -> impl Iterator<Item = u64> {
        let range = build_key(owner, ItemId(start))..=build_key(owner, ItemId(u64::MAX));
        self.keys.range(range).map(|&(_, high, low)| u64::from(high) << u32::BITS | u64::from(low))
    }

    /// Files `item` under `owner` only.
    pub fn set_owner(&mut self, item: ItemId, owner: Option<AccountId>) {
        let previous_owner = self.replace_owner(item, owner.unwrap_or(NO_OWNER));
        if Some(previous_owner) != owner {
            self.keys.remove(&build_key(previous_owner, item));
            self.keys.extend(owner.map(|owner| build_key(owner, item)));
        }
    }

    fn replace_owner(&mut self, item: ItemId, owner: AccountId) -> AccountId {
        let chunk_index = item.to_index() / CHUNK_LENGTH;
        let chunk = self.owners.entry(chunk_index).or_insert([NO_OWNER; CHUNK_LENGTH]);
        let previous_owner = std::mem::replace(&mut chunk[item.to_index() % CHUNK_LENGTH], owner);
        if *chunk == [NO_OWNER; CHUNK_LENGTH] {
            self.owners.remove(&chunk_index);
        }
        previous_owner
    }
}
