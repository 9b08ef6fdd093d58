//! The item table, in 6 to 9 bytes for each unlisted item at millions of accounts.

use std::hash::RandomState;
use std::sync::Arc;

use dervanta_types::encoding::append_encoding;
use dervanta_types::{AccountId, Amount, Edition, Failure, ITEM_STATE_BYTES, Item, ItemId, Owner};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use string_interner::backend::StringBackend;
use string_interner::{DefaultSymbol, StringInterner, Symbol};

use crate::table::{Layout, Table};
use crate::tree::ByteStrings;

/// The dictionary never drops a name, so it is bounded. Further names are stored with their items.
const MAX_INTERNED_NAME_COUNT: usize = 1 << 17;

#[derive(Clone, Default, Serialize, Deserialize)]
enum Name {
    #[default]
    Empty,
    Interned(u32),
    Inline(Box<str>),
}

/// An [`Item`] whose name is normally an index.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ItemRow {
    pub owner: Owner,
    pub issuer: AccountId,
    pub price: Option<Amount>,
    pub listing_sequence: u64,
    name: Name,
}

impl ItemRow {
    fn create_unlisted(owner: Owner, issuer: AccountId, name: Name) -> Self {
        Self { owner, issuer, price: None, listing_sequence: 0, name }
    }

    /// Gives the item to `owner` and clears its listing. Sequence numbers order the listings of one
    /// account, so they start again unless `owner` is `previous_account`.
    pub fn set_owner(&mut self, owner: AccountId, previous_account: AccountId) {
        (self.owner, self.price) = (Owner::Account(owner), None);
        if owner != previous_account {
            self.listing_sequence = 0;
        }
    }
}

/// The row of [`Item::BURNED`].
impl Default for ItemRow {
    fn default() -> Self {
        Self::create_unlisted(Owner::Burned, AccountId(0), Name::Empty)
    }
}

/// The stored form of a row, with shorter variants for items that have no listing data.
#[derive(Serialize, Deserialize)]
enum PackedRow {
    HeldByIssuer { issuer: AccountId, name_index: u32 },
    HeldByOther { owner: AccountId, issuer: AccountId, name_index: u32 },
    Burned,
    Full(ItemRow),
}

impl From<&ItemRow> for PackedRow {
    fn from(row: &ItemRow) -> Self {
        let issuer = row.issuer;
        match (row.owner, row.price, row.listing_sequence, &row.name) {
            (Owner::Account(owner), None, 0, &Name::Interned(name_index)) if owner == issuer => {
                Self::HeldByIssuer { issuer, name_index }
            }
            (Owner::Account(owner), None, 0, &Name::Interned(name_index)) => {
                Self::HeldByOther { owner, issuer, name_index }
            }
            (Owner::Burned, ..) => Self::Burned,
            _ => Self::Full(row.clone()),
        }
    }
}

impl From<PackedRow> for ItemRow {
    fn from(row: PackedRow) -> Self {
        match row {
            PackedRow::HeldByIssuer { issuer: owner @ issuer, name_index }
            | PackedRow::HeldByOther { owner, issuer, name_index } => {
                Self::create_unlisted(Owner::Account(owner), issuer, Name::Interned(name_index))
            }
            PackedRow::Burned => Self::default(),
            PackedRow::Full(row) => row,
        }
    }
}

/// Games mint many items with one name, so names are interned.
///
/// All clones of a ledger append to one dictionary. No commitment or size depends on its content.
#[derive(Clone)]
pub(crate) struct ItemLayout {
    names: Arc<RwLock<StringInterner<StringBackend, RandomState>>>,
}

impl Default for ItemLayout {
    fn default() -> Self {
        Self { names: Arc::new(RwLock::new(StringInterner::new())) }
    }
}

impl ItemLayout {
    pub fn read_name<T>(&self, row: &ItemRow, read: impl FnOnce(&str) -> T) -> T {
        match &row.name {
            Name::Empty => read(""),
            Name::Inline(name) => read(name),
            &Name::Interned(index) => {
                let (names, symbol) =
                    (self.names.read(), DefaultSymbol::try_from_usize(index as usize));
                read(symbol.and_then(|symbol| names.resolve(symbol)).expect("the name is interned"))
            }
        }
    }

    fn intern_name(&self, name: String) -> Name {
        let mut names = self.names.write();
        let has_capacity = names.len() < MAX_INTERNED_NAME_COUNT;
        match if has_capacity { Some(names.get_or_intern(&name)) } else { names.get(&name) } {
            Some(symbol) => Name::Interned(symbol.to_usize() as u32),
            None => Name::Inline(name.into()),
        }
    }
}

impl Layout for ItemLayout {
    type Record = Item;
    type Row = ItemRow;
    /// A leaf is the concatenated encodings of [`PackedRow`] values.
    type Leaves = ByteStrings;

    fn create_row(&mut self, _: u64, item: Item) -> ItemRow {
        let Item { owner, issuer, price, name, listing_sequence, edition: _ } = item;
        ItemRow { owner, issuer, price, listing_sequence, name: self.intern_name(name) }
    }

    /// The tuple has the fields of an [`Item`] in their order, and copies no name.
    fn encode_record(&self, _: u64, row: &ItemRow, buffer: &mut Vec<u8>) {
        let (ItemRow { owner, issuer, price, listing_sequence, .. }, edition) =
            (row, None::<Edition>);
        self.read_name(row, |name| {
            append_encoding(&(owner, issuer, price, name, listing_sequence, edition), buffer);
        });
    }

    fn measure_row(&self, row: &ItemRow) -> u64 {
        match row.owner {
            Owner::Burned => 0,
            _ => ITEM_STATE_BYTES + self.read_name(row, str::len) as u64,
        }
    }

    fn pack_leaf(rows: &[ItemRow]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(512);
        rows.iter().for_each(|row| append_encoding(&PackedRow::from(row), &mut bytes));
        bytes
    }

    fn unpack_leaf(leaf: &[u8]) -> impl Iterator<Item = ItemRow> {
        let mut bytes = leaf;
        std::iter::from_fn(move || {
            let row: PackedRow;
            (row, bytes) = postcard::take_from_bytes(bytes).ok()?;
            Some(row.into())
        })
    }

    fn prefetch_leaf(leaf: &[u8]) {
        std::hint::black_box(
            [leaf.first(), leaf.get(leaf.len() / 2), leaf.last()].map(|byte| byte.copied()),
        );
    }
}

pub(crate) type ItemTable = Table<ItemLayout>;

impl ItemTable {
    pub fn get_item(&self, item: ItemId) -> Option<Item> {
        let row = self.get_row(item.0)?;
        let name = self.get_layout().read_name(&row, str::to_owned);
        let ItemRow { owner, issuer, price, listing_sequence, .. } = row;
        Some(Item { owner, issuer, price, name, listing_sequence, edition: None })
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
