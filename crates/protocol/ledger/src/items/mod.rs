//! The item table. At millions of accounts, an unlisted item takes 6 to 9 bytes and an edition about
//! 11. Either takes 8 more once it has been listed or has changed its owner.

mod packing;
mod plain_item;

use std::ops::Range;
use std::sync::Arc;

use dervanta_types::encoding::append_encoding;
use dervanta_types::{
    AccountId, Amount, Edition, EncodedPrice, Failure, ITEM_STATE_BYTES, Item, ItemId,
    LISTING_STATE_BYTES, Listing, Owner, Record, RecordVersion,
};
use serde::{Deserialize, Serialize};

use self::packing::{
    BURNED_HEADER, PackedRow, iter_packed_rows, locate_row, pack_plain_item, pack_row,
};
pub(crate) use self::plain_item::{PlainItem, PlainName};
use crate::leaf_reader::LeafReader;
use crate::names::NameDictionary;
use crate::table::{COMMIT_INTERVAL, Layout, Table};
use crate::tree::{ByteStrings, LeafArray};
use crate::version_seed::VersionSeed;

/// A name is inline only if the dictionary is full.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) enum Name {
    #[default]
    Empty,
    Interned(u32),
    Inline(Box<str>),
    /// An item of a collection has this instead of a name.
    Edition(Edition),
}

/// An [`Item`] whose name is normally an index.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ItemRow {
    pub owner: Owner,
    pub issuer: AccountId,
    pub price: Option<Amount>,
    pub version: RecordVersion,
    name: Name,
    /// Replaces `price`. A packed row ends with it, so that any other row spends no byte on it.
    #[serde(skip)]
    pub listing: Option<Arc<Listing>>,
}

impl ItemRow {
    pub fn create_unlisted(owner: Owner, issuer: AccountId, name: Name) -> Self {
        Self { owner, issuer, price: None, version: RecordVersion(0), name, listing: None }
    }

    pub fn get_edition(&self) -> Option<Edition> {
        if let Name::Edition(edition) = self.name { Some(edition) } else { None }
    }

    /// Gives the row's `item` to `owner` and clears its listing. Without a `seed`, the version is a
    /// sequence number of `previous_account`, which starts again for any other account.
    pub fn set_owner(
        &mut self,
        item: ItemId,
        owner: Owner,
        previous_account: AccountId,
        seed: Option<VersionSeed>,
    ) {
        (self.owner, self.price, self.listing) = (owner, None, None);
        if let Some(seed) = seed {
            self.version = seed.derive_item_version(item, self.version);
        } else if owner.get_account().is_some_and(|account| account != previous_account) {
            self.version = RecordVersion(0);
        }
    }
}

/// The row of [`Item::BURNED`].
impl Default for ItemRow {
    fn default() -> Self {
        Self::create_unlisted(Owner::Burned, AccountId(0), Name::Empty)
    }
}

#[derive(Clone, Default)]
pub(crate) struct ItemLayout {
    names: NameDictionary,
}

impl ItemLayout {
    pub fn read_name<T>(&self, row: &ItemRow, read: impl FnOnce(&str) -> T) -> T {
        match &row.name {
            Name::Empty | Name::Edition(_) => read(""),
            Name::Inline(name) => read(name),
            &Name::Interned(index) => read(self.names.get_name(index)),
        }
    }

    #[inline]
    pub fn get_name_bytes(&self, name: PlainName) -> usize {
        match name {
            PlainName::Interned(index) => self.names.get_name(index).len(),
            PlainName::Edition { .. } => 0,
        }
    }

    fn intern_name(&mut self, name: String) -> Name {
        self.names.intern_name(&name).map_or_else(|| Name::Inline(name.into()), Name::Interned)
    }
}

impl Layout for ItemLayout {
    type Record = Item;
    type Row = ItemRow;
    type Leaves = ByteStrings;
    const RECORDS_PER_LEAF: usize = Item::RECORDS_PER_LEAF;

    fn create_row(&mut self, _: u64, item: Item) -> ItemRow {
        let Item { owner, issuer, price, name, version, edition, listing } = item;
        let name = edition.map_or_else(|| self.intern_name(name), Name::Edition);
        ItemRow { owner, issuer, price, version, name, listing: listing.map(Arc::from) }
    }

    /// The tuple has the fields of an [`Item`] in their order, and copies no name.
    fn encode_record(&self, _: u64, row: &ItemRow, buffer: &mut Vec<u8>) {
        let (ItemRow { owner, issuer, version, .. }, edition) = (row, row.get_edition());
        let price = EncodedPrice::new(row.price, row.listing.as_deref());
        self.read_name(row, |name| {
            append_encoding(&(owner, issuer, price, name, version, edition), buffer);
        });
    }

    fn measure_row(&self, row: &ItemRow) -> u64 {
        match row.owner {
            Owner::Burned => 0,
            _ => {
                ITEM_STATE_BYTES
                    + self.read_name(row, str::len) as u64
                    + row.listing.as_ref().map_or(0, |_| LISTING_STATE_BYTES)
            }
        }
    }

    fn write_row(leaves: &mut ByteStrings, child: usize, offset: usize, row: ItemRow) {
        let (range, missing_row_count) = locate_row(leaves.get_leaf(child), offset);
        let mut bytes = Vec::with_capacity(64);
        bytes.resize(missing_row_count, BURNED_HEADER);
        pack_row(&row, &mut bytes);
        leaves.replace_range(child, range, &bytes);
    }

    fn unpack_leaf(leaf: &[u8]) -> impl Iterator<Item = ItemRow> {
        iter_packed_rows(leaf).map(PackedRow::unpack_row)
    }

    fn read_row(leaf: &[u8], offset: usize) -> Option<ItemRow> {
        iter_packed_rows(leaf).nth(offset).map(PackedRow::unpack_row)
    }

    fn is_leaf_empty(&self, leaf: &[u8]) -> bool {
        iter_packed_rows(leaf).all(PackedRow::is_burned)
    }

    fn encode_records(&self, indices: Range<u64>, leaf: &[u8], buffer: &mut Vec<u8>) {
        let mut rows = iter_packed_rows(leaf);
        for index in indices {
            let row = rows.next();
            match row.and_then(PackedRow::read_plain_item) {
                Some(item) => item.encode_record(&self.names, buffer),
                None => {
                    let row = row.map(PackedRow::unpack_row).unwrap_or_default();
                    self.encode_record(index, &row, buffer);
                }
            }
        }
    }

    fn load_records(
        &mut self,
        indices: Range<u64>,
        reader: &mut LeafReader,
        leaves: &mut ByteStrings,
        child: usize,
    ) -> Option<u64> {
        let (mut leaf, mut state_bytes) = (Vec::with_capacity(32 * Self::RECORDS_PER_LEAF), 0);
        for index in indices {
            if let Some(item) = PlainItem::decode_record(reader, &mut self.names) {
                state_bytes += ITEM_STATE_BYTES + self.get_name_bytes(item.name) as u64;
                pack_plain_item(item, &mut leaf);
            } else {
                let item =
                    reader.read_value().filter(|item| find_unstored_field(item).is_none())?;
                let row = self.create_row(index, item);
                state_bytes += self.measure_row(&row);
                pack_row(&row, &mut leaf);
            }
        }
        leaves.set_leaf(child, leaf);
        Some(state_bytes)
    }
}

/// Describes a field of `item` that is set, although its row cannot hold it.
pub(crate) fn find_unstored_field(item: &Item) -> Option<&'static str> {
    if item.edition.is_some() && !item.name.is_empty() {
        return Some("name of an edition");
    }
    (item.owner == Owner::Burned && *item != Item::BURNED).then_some("a burned item")
}

pub(crate) type ItemTable = Table<ItemLayout>;

impl ItemTable {
    /// Performs [`Self::iter_rows`] without the plain items for which `is_omitted` holds.
    pub fn iter_rows_except(
        &self,
        is_omitted: impl Fn(PlainItem) -> bool + Copy,
    ) -> impl Iterator<Item = (u64, ItemRow)> {
        self.get_tree().iter_leaves(0).flat_map(move |(leaf_index, leaf)| {
            ((leaf_index * Item::RECORDS_PER_LEAF as u64..).zip(iter_packed_rows(leaf)))
                .filter(move |(_, row)| !row.read_plain_item().is_some_and(is_omitted))
                .map(|(index, row)| (index, row.unpack_row()))
        })
    }

    /// Gives `version` to each committed row for which `is_selected` holds, and commits.
    pub fn replace_versions(
        &mut self,
        is_selected: impl Fn(&ItemRow) -> bool,
        version: RecordVersion,
    ) {
        let source = self.clone();
        let selected_rows = source.iter_rows().filter(|(_, row)| is_selected(row));
        for ((index, _), row_count) in selected_rows.zip(1u64..) {
            self.edit_row(index, |row| row.version = version);
            if row_count.is_multiple_of(COMMIT_INTERVAL) {
                self.commit_changes();
            }
        }
        self.commit_changes();
    }

    pub fn get_item(&self, item: ItemId) -> Option<Item> {
        let row = self.get_row(item.0)?;
        let name = self.get_layout().read_name(&row, str::to_owned);
        let ItemRow { owner, issuer, price, version, .. } = row;
        let listing = row.listing.as_deref().copied().map(Box::new);
        Some(Item { owner, issuer, price, name, version, edition: row.get_edition(), listing })
    }

    /// Applies `edit` to `item`, unless that is unknown or burned.
    pub fn edit_item<T>(
        &mut self,
        item: ItemId,
        edit: impl FnOnce(&mut ItemRow) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        if item.0 >= self.get_record_count() {
            return Err(Failure::UnknownItem);
        }
        self.edit_row(item.0, |row| match row.owner {
            Owner::Burned => Err(Failure::UnknownItem),
            _ => edit(row),
        })
    }

    /// Applies `edit` to `item`, if `account` owns that.
    pub fn edit_owned_item<T>(
        &mut self,
        item: ItemId,
        account: AccountId,
        edit: impl FnOnce(&mut ItemRow) -> T,
    ) -> Result<T, Failure> {
        self.edit_item(item, |row| {
            (row.owner == Owner::Account(account)).then(|| edit(row)).ok_or(Failure::NotItemOwner)
        })
    }
}
