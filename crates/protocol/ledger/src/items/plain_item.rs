//! Plain items, which are nearly all items, and their hashed encoding without serde.
//!
//! A change of one item encodes the 15 others of its leaf, and a start decodes every item.

use dervanta_types::encoding::append_varint;
use dervanta_types::{AccountId, CollectionId, Edition, Owner, RecordVersion};

use super::{ItemRow, Name};
use crate::leaf_reader::{LeafReader, NONE_TAG, SOME_TAG};
use crate::names::NameDictionary;

/// The tag of [`Owner::Account`].
const ACCOUNT_TAG: u8 = 0;
/// A collection of 4 bytes could give a packed row the header of a row that is not plain.
const MAX_COLLECTION_ID: u32 = (1 << 24) - 1;

/// A [`Name`] of fixed size.
#[derive(Clone, Copy)]
pub(crate) enum PlainName {
    Interned(u32),
    Edition { collection: u32, serial: u32 },
}

impl PlainName {
    fn from_edition(collection: u64, serial: u64) -> Option<Self> {
        let collection = collection.try_into().ok().filter(|&id| id <= MAX_COLLECTION_ID)?;
        Some(Self::Edition { collection, serial: serial.try_into().ok()? })
    }
}

/// An unlisted item that an account owns.
#[derive(Clone, Copy)]
pub(crate) struct PlainItem {
    pub owner: AccountId,
    pub issuer: AccountId,
    pub name: PlainName,
    pub version: RecordVersion,
}

impl PlainItem {
    /// Returns the fields of `row`, if this type has all that are set.
    pub fn from_row(row: &ItemRow) -> Option<Self> {
        let ItemRow { owner: Owner::Account(owner), price: None, listing: None, .. } = *row else {
            return None;
        };
        let name = match row.name {
            Name::Interned(index) => PlainName::Interned(index),
            Name::Edition(edition) => {
                PlainName::from_edition(edition.collection.0, edition.serial)?
            }
            Name::Empty | Name::Inline(_) => return None,
        };
        Some(Self { owner, issuer: row.issuer, name, version: row.version })
    }

    /// Appends the encoding of the equal [`Item`](dervanta_types::Item).
    #[inline(always)]
    pub fn encode_record(self, names: &NameDictionary, buffer: &mut Vec<u8>) {
        buffer.push(ACCOUNT_TAG);
        append_varint(self.owner.0.into(), buffer);
        append_varint(self.issuer.0.into(), buffer);
        buffer.push(NONE_TAG);
        match self.name {
            PlainName::Interned(index) => {
                let name = names.get_name(index);
                append_varint(name.len() as u64, buffer);
                buffer.extend_from_slice(name.as_bytes());
                append_varint(self.version.0, buffer);
                buffer.push(NONE_TAG);
            }
            PlainName::Edition { collection, serial } => {
                append_varint(0, buffer);
                append_varint(self.version.0, buffer);
                buffer.push(SOME_TAG);
                append_varint(collection.into(), buffer);
                append_varint(serial.into(), buffer);
            }
        }
    }

    /// Inverts [`Self::encode_record`]. It advances `reader` only if the item is plain.
    #[inline(always)]
    pub fn decode_record(reader: &mut LeafReader, names: &mut NameDictionary) -> Option<Self> {
        let mut fields = *reader;
        fields.skip_tag(ACCOUNT_TAG)?;
        let owner = AccountId(fields.read_varint()?.try_into().ok()?);
        let issuer = AccountId(fields.read_varint()?.try_into().ok()?);
        fields.skip_tag(NONE_TAG)?;
        let name = fields.read_byte_string()?;
        let version = RecordVersion(fields.read_varint()?);
        let name = match (fields.read_array()?, name) {
            ([NONE_TAG], _) => PlainName::Interned(names.intern_name(str::from_utf8(name).ok()?)?),
            ([SOME_TAG], []) => {
                PlainName::from_edition(fields.read_varint()?, fields.read_varint()?)?
            }
            _ => return None,
        };
        *reader = fields;
        Some(Self { owner, issuer, name, version })
    }
}

impl From<PlainItem> for ItemRow {
    #[inline]
    fn from(PlainItem { owner, issuer, name, version }: PlainItem) -> Self {
        let name = match name {
            PlainName::Interned(index) => Name::Interned(index),
            PlainName::Edition { collection, serial } => Name::Edition(Edition {
                collection: CollectionId(collection.into()),
                serial: serial.into(),
            }),
        };
        Self { owner: Owner::Account(owner), issuer, price: None, version, name, listing: None }
    }
}

#[cfg(test)]
mod tests {
    use dervanta_types::encoding::encode;
    use dervanta_types::{Amount, DrawId, Item, MAX_NAME_BYTES};

    use super::*;
    use crate::items::ItemLayout;
    use crate::table::Layout;
    use crate::tree::{ByteStrings, LeafArray};

    #[test]
    fn a_loaded_leaf_has_the_encoding_and_the_size_of_its_items() {
        let mut items = vec![Item::BURNED];
        for value in [0, 127, 128, 1 << 24, u32::MAX.into(), u64::MAX] {
            let name = "é".repeat((value as usize).min(MAX_NAME_BYTES) / 2);
            let (owner, version) = (Owner::Account(AccountId(value as u32)), RecordVersion(value));
            let item = Item { owner, version, ..Item::new(AccountId(128), name) };
            items.extend([0, value].map(|id| Item {
                name: String::new(),
                edition: Some(Edition { collection: CollectionId(id), serial: value }),
                ..item.clone()
            }));
            items.push(Item { price: Some(Amount(value)), ..item.clone() });
            items.extend([Item { owner: Owner::Draw(DrawId(value)), ..item.clone() }, item]);
        }
        let expected_bytes = Vec::from_iter(items.iter().flat_map(encode));
        let (mut layout, mut leaves) = (ItemLayout::default(), ByteStrings::default());
        let (indices, mut reader) = (0..items.len() as u64, LeafReader(&expected_bytes));
        let state_bytes = layout.load_records(indices.clone(), &mut reader, &mut leaves, 3);

        let mut bytes = Vec::new();
        layout.encode_records(indices, leaves.get_leaf(3), &mut bytes);
        assert_eq!((&bytes, reader.0), (&expected_bytes, &[][..]));
        let rows = Vec::from_iter(items.into_iter().map(|item| layout.create_row(0, item)));
        assert_eq!(state_bytes, Some(rows.iter().map(|row| layout.measure_row(row)).sum()));
    }
}
