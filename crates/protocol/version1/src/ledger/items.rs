//! The item table, in 7 or 8 bytes for each item at millions of accounts; an [`Item`] has 56.
//!
//! Games mint many items with one name and few are for sale at a time, so names are interned and
//! prices are sparse. Neither map is ever iterated, so their order cannot reach the state root.

use std::collections::HashMap;
use std::hash::RandomState;

use crate::types::encoding::append_encoding;
use crate::types::{AccountId, Amount, DrawId, Failure, Item, ItemId, Owner};
use string_interner::backend::StringBackend;
use string_interner::{DefaultSymbol, StringInterner, Symbol};

use crate::ledger::packed_rows::{PackedRows, Row};
use crate::ledger::table::{Store, Table};

/// The fields of an [`Item`] in their order, which gives both the same encoding.
type ItemTuple<'a> = (Owner, AccountId, Option<Amount>, &'a str);

/// The fixed-size fields of an item.
#[derive(Clone, Copy)]
struct ItemFields {
    owner: Owner,
    issuer: AccountId,
    name_index: u32,
    is_listed: bool,
}

impl ItemFields {
    const IS_ESCROWED: u32 = 1;
    const IS_LISTED: u32 = 2;

    fn from_row([owner_index, issuer_index, name_index, flags]: Row) -> Self {
        let owner = match flags & Self::IS_ESCROWED {
            0 => Owner::Account(AccountId(owner_index)),
            _ => Owner::Draw(DrawId(owner_index.into())),
        };
        let is_listed = flags & Self::IS_LISTED != 0;
        Self { owner, issuer: AccountId(issuer_index), name_index, is_listed }
    }

    fn to_row(self) -> Row {
        let (owner_index, owner_flag) = match self.owner {
            Owner::Account(account) => (account.0, 0),
            Owner::Draw(draw) => (draw.0 as u32, Self::IS_ESCROWED),
        };
        let listing_flag = if self.is_listed { Self::IS_LISTED } else { 0 };
        [owner_index, self.issuer.0, self.name_index, owner_flag | listing_flag]
    }
}

#[derive(Clone)]
pub(crate) struct ItemStore {
    rows: PackedRows,
    names: StringInterner<StringBackend, RandomState>,
    /// Has an entry for exactly the items that are flagged as listed.
    prices: HashMap<usize, Amount>,
}

impl Default for ItemStore {
    fn default() -> Self {
        Self { rows: PackedRows::default(), names: StringInterner::new(), prices: HashMap::new() }
    }
}

impl ItemStore {
    #[inline]
    fn get_fields(&self, index: usize) -> Option<ItemFields> {
        self.rows.get_row(index).map(ItemFields::from_row)
    }

    #[inline]
    fn get_tuple(&self, index: usize) -> Option<ItemTuple<'_>> {
        let ItemFields { owner, issuer, name_index, is_listed } = self.get_fields(index)?;
        let name = DefaultSymbol::try_from_usize(name_index as usize)
            .and_then(|symbol| self.names.resolve(symbol))
            .expect("the name is interned");
        Some((owner, issuer, is_listed.then(|| self.prices[&index]), name))
    }

    /// Sets the price of an existing item, and its owner unless `new_owner` is `None`.
    fn set_holding(&mut self, index: usize, new_owner: Option<Owner>, price: Option<Amount>) {
        let fields = self.get_fields(index).expect("the item exists");
        match price {
            Some(price) => _ = self.prices.insert(index, price),
            None if fields.is_listed => _ = self.prices.remove(&index),
            None => {}
        }
        let (owner, is_listed) = (new_owner.unwrap_or(fields.owner), price.is_some());
        self.rows.set_row(index, ItemFields { owner, is_listed, ..fields }.to_row());
    }
}

impl Store for ItemStore {
    type Record = Item;

    fn get_record_count(&self) -> usize {
        self.rows.get_row_count()
    }

    fn get_record(&self, index: usize) -> Option<Item> {
        let (owner, issuer, price, name) = self.get_tuple(index)?;
        Some(Item { owner, issuer, price, name: name.to_owned() })
    }

    fn encode_record(&self, index: usize, buffer: &mut Vec<u8>) {
        append_encoding(&self.get_tuple(index).expect("the item exists"), buffer);
    }

    fn push_record(&mut self, Item { owner, issuer, price, name }: Item) {
        let name_index = self.names.get_or_intern(name).to_usize() as u32;
        self.prices.extend(price.map(|price| (self.rows.get_row_count(), price)));
        let fields = ItemFields { owner, issuer, name_index, is_listed: price.is_some() };
        self.rows.push_row(fields.to_row());
    }
}

pub(crate) type ItemTable = Table<ItemStore>;

impl ItemTable {
    pub(crate) fn check_owner(&self, item: ItemId, account: AccountId) -> Result<(), Failure> {
        let fields = self.get_store().get_fields(item.to_index()).ok_or(Failure::UnknownItem)?;
        (fields.owner == Owner::Account(account)).then_some(()).ok_or(Failure::NotItemOwner)
    }

    /// Returns the seller and the asking price of `item`.
    pub(crate) fn get_listing(&self, item: ItemId) -> Result<(AccountId, Amount), Failure> {
        match self.get_store().get_tuple(item.to_index()).ok_or(Failure::UnknownItem)? {
            (Owner::Account(seller), _, Some(price), _) => Ok((seller, price)),
            _ => Err(Failure::ItemNotListed),
        }
    }

    /// Gives an existing `item` to `owner` and clears its listing.
    pub(crate) fn set_owner(&mut self, item: ItemId, owner: Owner) {
        self.edit_record(item.to_index()).set_holding(item.to_index(), Some(owner), None);
    }

    /// Lists or unlists an existing `item`.
    pub(crate) fn set_price(&mut self, item: ItemId, price: Option<Amount>) {
        self.edit_record(item.to_index()).set_holding(item.to_index(), None, price);
    }
}
