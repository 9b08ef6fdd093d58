//! The item table, in 13 bytes for each item instead of the 56 of [`Item`].
//!
//! Games mint many items with one name and few are for sale at a time, so names are interned and
//! prices are sparse. Neither map is ever iterated, so their order cannot reach the state root.

use std::collections::HashMap;
use std::hash::RandomState;

use dervanta_types::encoding::append_encoding;
use dervanta_types::{AccountId, Amount, DrawId, Failure, Item, ItemId, Owner};
use string_interner::backend::StringBackend;
use string_interner::{DefaultSymbol, StringInterner};

use crate::table::{Store, Table, push_compactly};

/// The fixed-size fields of an item, without padding.
#[derive(Clone, Copy)]
#[repr(C, packed)]
struct PackedItem {
    owner_index: u32,
    issuer: AccountId,
    name: DefaultSymbol,
    flags: u8,
}

const _: () = assert!(size_of::<PackedItem>() == 13);

impl PackedItem {
    const IS_ESCROWED: u8 = 1;
    const IS_LISTED: u8 = 2;

    fn get_owner(self) -> Owner {
        match self.flags & Self::IS_ESCROWED {
            0 => Owner::Account(AccountId(self.owner_index)),
            _ => Owner::Draw(DrawId(self.owner_index)),
        }
    }

    fn is_listed(self) -> bool {
        self.flags & Self::IS_LISTED != 0
    }
}

#[derive(Clone)]
pub(crate) struct ItemStore {
    items: Vec<PackedItem>,
    names: StringInterner<StringBackend, RandomState>,
    /// Has an entry for exactly the items that are flagged as listed.
    prices: HashMap<usize, Amount>,
}

impl Default for ItemStore {
    fn default() -> Self {
        Self { items: Vec::new(), names: StringInterner::new(), prices: HashMap::new() }
    }
}

impl ItemStore {
    fn get_price(&self, index: usize) -> Option<Amount> {
        self.items[index].is_listed().then(|| self.prices[&index])
    }

    fn get_name(&self, item: PackedItem) -> &str {
        self.names.resolve(item.name).expect("the name is interned")
    }

    fn set_holding(&mut self, index: usize, owner: Owner, price: Option<Amount>) {
        let item = &mut self.items[index];
        match price {
            Some(price) => _ = self.prices.insert(index, price),
            None if item.is_listed() => _ = self.prices.remove(&index),
            None => {}
        }
        let (owner_index, owner_flag) = match owner {
            Owner::Account(account) => (account.0, 0),
            Owner::Draw(draw) => (draw.0, PackedItem::IS_ESCROWED),
        };
        item.owner_index = owner_index;
        item.flags = owner_flag | price.map_or(0, |_| PackedItem::IS_LISTED);
    }
}

impl Store for ItemStore {
    type Record = Item;

    fn get_record_count(&self) -> usize {
        self.items.len()
    }

    fn get_record(&self, index: usize) -> Option<Item> {
        self.items.get(index).map(|item| Item {
            owner: item.get_owner(),
            issuer: item.issuer,
            price: self.get_price(index),
            name: self.get_name(*item).to_owned(),
        })
    }

    /// A record is encoded like the tuple of its fields.
    fn encode_record(&self, index: usize, buffer: &mut Vec<u8>) {
        let item = self.items[index];
        let fields = (item.get_owner(), item.issuer, self.get_price(index), self.get_name(item));
        append_encoding(&fields, buffer);
    }

    fn push_record(&mut self, Item { owner, issuer, price, name }: Item) {
        let name = self.names.get_or_intern(name);
        push_compactly(&mut self.items, PackedItem { owner_index: 0, issuer, name, flags: 0 });
        self.set_holding(self.items.len() - 1, owner, price);
    }
}

pub(crate) type ItemTable = Table<ItemStore>;

impl ItemTable {
    pub fn check_owner(&self, item: ItemId, account: AccountId) -> Result<(), Failure> {
        let is_owner = self.get_packed_item(item)?.get_owner() == Owner::Account(account);
        is_owner.then_some(()).ok_or(Failure::NotItemOwner)
    }

    /// Returns the seller and the asking price of `item`.
    pub fn get_listing(&self, item: ItemId) -> Result<(AccountId, Amount), Failure> {
        let owner = self.get_packed_item(item)?.get_owner();
        match (owner, self.get_store().get_price(item.to_index())) {
            (Owner::Account(seller), Some(price)) => Ok((seller, price)),
            _ => Err(Failure::ItemNotListed),
        }
    }

    /// Gives an existing `item` to `owner` and clears its listing.
    pub fn set_owner(&mut self, item: ItemId, owner: Owner) {
        self.edit_record(item.to_index()).set_holding(item.to_index(), owner, None);
    }

    /// Lists or unlists an existing `item`.
    pub fn set_price(&mut self, item: ItemId, price: Option<Amount>) {
        let store = self.edit_record(item.to_index());
        store.set_holding(item.to_index(), store.items[item.to_index()].get_owner(), price);
    }

    fn get_packed_item(&self, item: ItemId) -> Result<PackedItem, Failure> {
        self.get_store().items.get(item.to_index()).copied().ok_or(Failure::UnknownItem)
    }
}
