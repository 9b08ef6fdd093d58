//! The item table, in 17 bytes for each item instead of the 56 of [`Item`].

use dervanta_types::{AccountId, Amount, DrawId, Failure, Item, ItemId, Owner};

use crate::table::{Store, Table, push_compactly};

/// The fixed-size fields of an item, without padding.
#[derive(Clone, Copy)]
#[repr(C, packed)]
struct PackedItem {
    /// Zero unless the item is listed.
    price: Amount,
    owner_index: u32,
    issuer: AccountId,
    flags: u8,
}

const _: () = assert!(size_of::<PackedItem>() == 17);

impl PackedItem {
    const IS_ESCROWED: u8 = 1;
    const IS_LISTED: u8 = 2;

    fn new(owner: Owner, issuer: AccountId, price: Option<Amount>) -> Self {
        let (owner_index, owner_flag) = match owner {
            Owner::Account(account) => (account.0, 0),
            Owner::Draw(draw) => (draw.0, Self::IS_ESCROWED),
        };
        let flags = owner_flag | price.map_or(0, |_| Self::IS_LISTED);
        Self { price: price.unwrap_or_default(), owner_index, issuer, flags }
    }

    fn get_owner(self) -> Owner {
        match self.flags & Self::IS_ESCROWED {
            0 => Owner::Account(AccountId(self.owner_index)),
            _ => Owner::Draw(DrawId(self.owner_index)),
        }
    }

    fn get_price(self) -> Option<Amount> {
        (self.flags & Self::IS_LISTED != 0).then_some(self.price)
    }
}

/// Non-empty names. A name never changes and items are only appended, so one string holds them all.
#[derive(Clone, Default)]
struct NameArena {
    text: String,
    /// Ascending item indices, each with the offset in `text` at which its name ends.
    entries: Vec<(usize, usize)>,
}

impl NameArena {
    fn push_name(&mut self, item_index: usize, name: &str) {
        if !name.is_empty() {
            self.text.push_str(name);
            push_compactly(&mut self.entries, (item_index, self.text.len()));
        }
    }

    fn get_name(&self, item_index: usize) -> &str {
        let search_result = self.entries.binary_search_by_key(&item_index, |entry| entry.0);
        let Ok(entry_index) = search_result else { return "" };
        let start_offset = entry_index.checked_sub(1).map_or(0, |index| self.entries[index].1);
        &self.text[start_offset..self.entries[entry_index].1]
    }
}

#[derive(Clone, Default)]
pub(crate) struct ItemStore {
    items: Vec<PackedItem>,
    names: NameArena,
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
            price: item.get_price(),
            name: self.names.get_name(index).to_owned(),
        })
    }

    fn push_record(&mut self, item: Item) {
        self.names.push_name(self.items.len(), &item.name);
        push_compactly(&mut self.items, PackedItem::new(item.owner, item.issuer, item.price));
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
        let item = self.get_packed_item(item)?;
        match (item.get_owner(), item.get_price()) {
            (Owner::Account(seller), Some(price)) => Ok((seller, price)),
            _ => Err(Failure::ItemNotListed),
        }
    }

    /// Gives an existing `item` to `owner` and clears its listing.
    pub fn set_owner(&mut self, item: ItemId, owner: Owner) {
        let record = self.edit_packed_item(item);
        *record = PackedItem::new(owner, record.issuer, None);
    }

    /// Lists or unlists an existing `item`.
    pub fn set_price(&mut self, item: ItemId, price: Option<Amount>) {
        let record = self.edit_packed_item(item);
        *record = PackedItem::new(record.get_owner(), record.issuer, price);
    }

    fn get_packed_item(&self, item: ItemId) -> Result<PackedItem, Failure> {
        self.get_store().items.get(item.to_index()).copied().ok_or(Failure::UnknownItem)
    }

    fn edit_packed_item(&mut self, item: ItemId) -> &mut PackedItem {
        &mut self.edit_record(item.to_index()).items[item.to_index()]
    }
}
