//! The stored form of items. A leaf is its concatenated rows, each of which starts with a header byte.
//!
//! An unlisted item that has an owning account and an interned name is *plain*. Its row has the
//! issuer, the name's index and the owner, in the numbers of bytes that the header states, and then 8
//! bytes of a version other than 0. The owner takes none if it is the issuer. Any other row has the
//! encoding of its [`ItemRow`] as a byte string. So a plain row is skipped or read without decoding a
//! varint.

use std::ops::Range;

use dervanta_types::encoding::{append_encoding, decode, encode};
use dervanta_types::{AccountId, Owner, RecordVersion};

use super::{ItemRow, Name};

/// The header, and the whole row, of a burned item.
pub(crate) const BURNED_HEADER: u8 = 0xff;
/// The header of a row with an encoded [`ItemRow`].
const ENCODED_HEADER: u8 = 0xfe;
/// Set in the header of a plain row that ends with a version.
const VERSION_FLAG: usize = 0x80;

/// The fields of a plain item.
pub(crate) struct PlainItem {
    pub owner: AccountId,
    pub issuer: AccountId,
    pub name_index: u32,
    pub version: RecordVersion,
}

/// A row of a leaf, followed by the later ones.
#[derive(Clone, Copy)]
pub(crate) struct PackedRow<'a>(&'a [u8]);

impl<'a> PackedRow<'a> {
    /// Returns the fields of the item, if it is plain.
    #[inline(always)]
    pub fn read_plain_item(self) -> Option<PlainItem> {
        let [issuer_bytes, name_bytes, owner_bytes, version_bytes] = self.get_field_sizes()?;
        let issuer = AccountId(self.read_integer(1, issuer_bytes));
        let name_index = self.read_integer(1 + issuer_bytes, name_bytes);
        let owner = AccountId(self.read_integer(1 + issuer_bytes + name_bytes, owner_bytes));
        let owner = if owner_bytes == 0 { issuer } else { owner };
        let version =
            self.0[1 + issuer_bytes + name_bytes + owner_bytes..][..version_bytes].try_into();
        let version = RecordVersion(version.map_or(0, u64::from_le_bytes));
        Some(PlainItem { owner, issuer, name_index, version })
    }

    pub fn unpack_row(self) -> ItemRow {
        match self.read_plain_item() {
            Some(PlainItem { owner, issuer, name_index, version }) => {
                let (owner, name) = (Owner::Account(owner), Name::Interned(name_index));
                ItemRow { owner, issuer, price: None, version, name, listing: None }
            }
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

    /// Returns the sizes of the issuer, the name index, the owner and the version, if the item is plain.
    #[inline(always)]
    fn get_field_sizes(self) -> Option<[usize; 4]> {
        let header = usize::from(self.0[0]);
        let sizes =
            [1 + header % 4, 1 + header / 4 % 4, header / 16 % 8, header / VERSION_FLAG * 8];
        (self.0[0] < ENCODED_HEADER).then_some(sizes)
    }

    #[inline(always)]
    fn get_size(self) -> usize {
        match self.get_field_sizes() {
            Some(sizes) => 1 + sizes.iter().sum::<usize>(),
            None if self.is_burned() => 1,
            None => self.0.len() - self.split_encoding().1.len(),
        }
    }

    #[inline(always)]
    fn read_integer(self, offset: usize, size_bytes: usize) -> u32 {
        let bytes = &self.0[offset..];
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

/// Appends the stored form of `row` to `buffer`.
pub(crate) fn pack_row(row: &ItemRow, buffer: &mut Vec<u8>) {
    if let Some(PlainItem { owner, issuer, name_index, version }) = row.get_plain_item() {
        let count_bytes = |value: u32| (value | 1).ilog2() as usize / 8 + 1;
        let (issuer_bytes, name_bytes) = (count_bytes(issuer.0), count_bytes(name_index));
        let owner_bytes = if owner == issuer { 0 } else { count_bytes(owner.0) };
        let (flag, version_bytes) = if version.0 == 0 { (0, 0) } else { (VERSION_FLAG, 8) };
        buffer.push((issuer_bytes - 1 + (name_bytes - 1) * 4 + owner_bytes * 16 + flag) as u8);
        buffer.extend_from_slice(&issuer.0.to_le_bytes()[..issuer_bytes]);
        buffer.extend_from_slice(&name_index.to_le_bytes()[..name_bytes]);
        buffer.extend_from_slice(&owner.0.to_le_bytes()[..owner_bytes]);
        buffer.extend_from_slice(&version.0.to_le_bytes()[..version_bytes]);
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
    use dervanta_types::{Amount, DrawId, MAX_NAME_BYTES};

    use super::*;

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
                    let names = values.map(Name::Interned);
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
