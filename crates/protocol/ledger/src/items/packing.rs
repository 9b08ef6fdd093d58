//! The stored form of items. A leaf is its concatenated rows, each of which starts with a header byte.
//!
//! An unlisted item that has an owning account, and an interned name or an edition, is *plain*. Its row
//! has the issuer, the name's index or the collection, the owner and any serial, in the numbers of bytes
//! that the header states, and then 8 bytes of a version other than 0. A named item's owner takes none
//! if it is the issuer. Any other row has the encoding of [`ItemRow`] as a byte string.

use std::ops::Range;

use dervanta_types::encoding::{append_encoding, decode, encode};
use dervanta_types::{AccountId, Owner, RecordVersion};

use super::ItemRow;
use super::plain_item::{PlainItem, PlainName};

/// The header, and the whole row, of a burned item.
pub(crate) const BURNED_HEADER: u8 = 0xff;
/// The header of a row with an encoded [`ItemRow`].
const ENCODED_HEADER: u8 = 0xfe;
/// Set in the header of a plain row that ends with a version.
const VERSION_FLAG: u8 = 0x80;
/// The sizes of the owner and of the serial, for each value of bits 4 to 6 of a header.
const OWNER_AND_SERIAL_BYTES: [(u8, u8); 8] =
    [(0, 0), (1, 0), (2, 0), (3, 0), (4, 0), (3, 3), (4, 3), (4, 4)];

/// For each header of a plain row, the end offsets of the issuer, the name's index or the
/// collection, the owner, the serial and the version.
static FIELD_ENDS: [[u8; 5]; ENCODED_HEADER as usize] = {
    let (mut table, mut header) = ([[0; 5]; ENCODED_HEADER as usize], 0);
    while header < ENCODED_HEADER {
        let (owner_bytes, serial_bytes) = OWNER_AND_SERIAL_BYTES[header as usize / 16 % 8];
        let issuer_end = 2 + header % 4;
        let name_end = issuer_end + 1 + header / 4 % 4;
        let serial_end = name_end + owner_bytes + serial_bytes;
        let version_end = serial_end + header / VERSION_FLAG * 8;
        table[header as usize] =
            [issuer_end, name_end, name_end + owner_bytes, serial_end, version_end];
        header += 1;
    }
    table
};

/// A row of a leaf, followed by the later ones.
#[derive(Clone, Copy)]
pub(crate) struct PackedRow<'a>(&'a [u8]);

impl<'a> PackedRow<'a> {
    /// Returns the fields of the item, if it is plain.
    #[inline(always)]
    pub fn read_plain_item(self) -> Option<PlainItem> {
        let [issuer_end, name_end, owner_end, serial_end, version_end] = self.get_field_ends()?;
        let issuer = AccountId(self.read_integer(1..issuer_end));
        let index = self.read_integer(issuer_end..name_end);
        let owner = AccountId(self.read_integer(name_end..owner_end));
        let owner = if name_end == owner_end { issuer } else { owner };
        let name = if owner_end == serial_end {
            PlainName::Interned(index)
        } else {
            PlainName::Edition {
                collection: index,
                serial: self.read_integer(owner_end..serial_end),
            }
        };
        let version = self.0[serial_end..version_end].try_into().map_or(0, u64::from_le_bytes);
        Some(PlainItem { owner, issuer, name, version: RecordVersion(version) })
    }

    pub fn unpack_row(self) -> ItemRow {
        match self.read_plain_item() {
            Some(item) => item.into(),
            None if self.is_burned() => ItemRow::default(),
            None => {
                let (row, suffix) = postcard::take_from_bytes(self.split_encoding().0)
                    .expect("pack_row has encoded the row");
                let listing = (!suffix.is_empty())
                    .then(|| decode(suffix).expect("pack_row has encoded the listing"));
                ItemRow { listing, ..row }
            }
        }
    }

    pub fn is_burned(self) -> bool {
        self.0[0] == BURNED_HEADER
    }

    /// Returns the encoding in a row with [`ENCODED_HEADER`], and the later rows.
    fn split_encoding(self) -> (&'a [u8], &'a [u8]) {
        postcard::take_from_bytes(&self.0[1..]).expect("pack_row has written a byte string")
    }

    /// Returns the row's entry of [`FIELD_ENDS`], if the item is plain.
    #[inline(always)]
    fn get_field_ends(self) -> Option<[usize; 5]> {
        FIELD_ENDS.get(usize::from(self.0[0])).map(|ends| ends.map(usize::from))
    }

    #[inline(always)]
    fn get_size(self) -> usize {
        match self.get_field_ends() {
            Some([.., version_end]) => version_end,
            None if self.is_burned() => 1,
            None => self.0.len() - self.split_encoding().1.len(),
        }
    }

    #[inline(always)]
    fn read_integer(self, range: Range<usize>) -> u32 {
        let (bytes, size_bytes) = (&self.0[range.start..], range.len());
        let word = match bytes.first_chunk() {
            Some(&word) => u32::from_le_bytes(word),
            None => bytes.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte)),
        };
        word & !(u64::MAX << (8 * size_bytes)) as u32
    }
}

pub(crate) fn iter_packed_rows(mut leaf: &[u8]) -> impl Iterator<Item = PackedRow<'_>> {
    std::iter::from_fn(move || {
        let row = (!leaf.is_empty()).then_some(PackedRow(leaf))?;
        leaf = &leaf[row.get_size()..];
        Some(row)
    })
}

/// Returns the bytes of the row at `offset`. If `leaf` ends before that row, it returns the empty
/// range at the end, and the number of rows that are missing in between.
pub(crate) fn locate_row(leaf: &[u8], offset: usize) -> (Range<usize>, usize) {
    let mut sizes = iter_packed_rows(leaf).map(PackedRow::get_size);
    let (start, row_count) = (sizes.by_ref().take(offset))
        .fold((0, 0), |(start, row_count), size_bytes| (start + size_bytes, row_count + 1));
    (start..start + sizes.next().unwrap_or(0), offset - row_count)
}

/// Appends the stored form of `item` to `buffer`.
#[inline(always)]
pub(crate) fn pack_plain_item(item: PlainItem, buffer: &mut Vec<u8>) {
    let PlainItem { owner, issuer, name, version } = item;
    let count_bytes = |value: u32| (value | 1).ilog2() as u8 / 8 + 1;
    let (index, serial, sizes_index) = match name {
        PlainName::Interned(index) if owner == issuer => (index, 0, 0),
        PlainName::Interned(index) => (index, 0, count_bytes(owner.0)),
        PlainName::Edition { collection, serial } => {
            let is_wide_enough = |&(owner_bytes, serial_bytes): &(u8, u8)| {
                owner_bytes >= count_bytes(owner.0) && serial_bytes >= count_bytes(serial)
            };
            let sizes_index = OWNER_AND_SERIAL_BYTES.iter().position(is_wide_enough);
            (collection, serial, sizes_index.expect("the last entry holds any values") as u8)
        }
    };
    let flag = if version.0 == 0 { 0 } else { VERSION_FLAG };
    let header = count_bytes(issuer.0) - 1 + (count_bytes(index) - 1) * 4 + sizes_index * 16 + flag;
    let [issuer_end, name_end, owner_end, serial_end, version_end] =
        FIELD_ENDS[usize::from(header)].map(usize::from);
    // Each write has a fixed size, and the next one replaces its excess bytes.
    let start = buffer.len();
    buffer.extend_from_slice(&[header; 32]);
    let row = &mut buffer[start..];
    for (offset, value) in
        [(1, issuer.0), (issuer_end, index), (name_end, owner.0), (owner_end, serial)]
    {
        row[offset..][..4].copy_from_slice(&value.to_le_bytes());
    }
    row[serial_end..][..8].copy_from_slice(&version.0.to_le_bytes());
    buffer.truncate(start + version_end);
}

/// Appends the stored form of `row` to `buffer`.
pub(crate) fn pack_row(row: &ItemRow, buffer: &mut Vec<u8>) {
    if let Some(item) = PlainItem::from_row(row) {
        pack_plain_item(item, buffer);
    } else if row.owner == Owner::Burned {
        buffer.push(BURNED_HEADER);
    } else {
        let mut encoding = encode(row);
        row.listing.iter().for_each(|listing| append_encoding(listing, &mut encoding));
        append_encoding(&(ENCODED_HEADER, encoding.len()), buffer);
        buffer.extend_from_slice(&encoding);
    }
}

#[cfg(test)]
mod tests {
    use dervanta_types::{Amount, CollectionId, DrawId, Edition, MAX_NAME_BYTES};

    use super::*;
    use crate::items::Name;

    fn create_edition(collection: u64, serial: u64) -> Name {
        Name::Edition(Edition { collection: CollectionId(collection), serial })
    }

    #[test]
    fn packs_an_edition_among_millions_of_accounts_in_11_bytes() {
        let (owner, name) = (Owner::Account(AccountId(16_000_000)), create_edition(999, 200_000));
        let mut bytes = Vec::new();
        pack_row(&ItemRow::create_unlisted(owner, AccountId(60_000), name), &mut bytes);
        assert_eq!(bytes.len(), 11);
    }

    #[test]
    fn restores_and_locates_rows_of_every_form_and_size() {
        let values = [0, 255, 256, 65_535, 65_536, 1 << 24, u32::MAX];
        let name = Name::Inline("n".repeat(MAX_NAME_BYTES).into());
        let mut largest_row =
            ItemRow::create_unlisted(Owner::Draw(DrawId(u64::MAX)), AccountId(u32::MAX), name);
        (largest_row.price, largest_row.version) =
            (Some(Amount(u64::MAX)), RecordVersion(u64::MAX));
        let mut rows = vec![largest_row, ItemRow::default()];
        for owner in values.map(AccountId).map(Owner::Account) {
            for issuer in values.map(AccountId) {
                for version in [0, 1, u64::MAX].map(RecordVersion) {
                    let ids = [0, (1 << 24) - 1, 1 << 24, u32::MAX.into(), 1 << 32];
                    let editions = ids.map(|id| ids.map(|serial| create_edition(id, serial)));
                    let names = editions.into_iter().flatten().chain(values.map(Name::Interned));
                    rows.extend(names.map(|name| ItemRow {
                        owner,
                        issuer,
                        price: None,
                        version,
                        name,
                        listing: None,
                    }));
                }
            }
        }
        rows.chunks(100).for_each(assert_round_trip);
    }

    fn assert_round_trip(rows: &[ItemRow]) {
        let mut leaf = Vec::new();
        for (offset, row) in rows.iter().enumerate() {
            let start = leaf.len();
            assert_eq!(locate_row(&leaf, offset + 2), (start..start, 2));
            pack_row(row, &mut leaf);
            assert_eq!(locate_row(&leaf, offset), (start..leaf.len(), 0));
            assert_eq!(encode(&PackedRow(&leaf[start..]).unpack_row()), encode(row));
        }
        let restored_rows: Vec<_> = iter_packed_rows(&leaf).map(PackedRow::unpack_row).collect();
        assert_eq!(encode(&restored_rows), encode(&rows));
    }
}
