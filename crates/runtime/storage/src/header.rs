//! The header at the start of every file.
//!
//! A header is a preamble (magic, version, CRC-32) and a body (little-endian `u64` fields,
//! CRC-32). The preamble is the same in every version and has its own checksum, which
//! distinguishes an unknown version from a damaged version field.

use crate::error::{Result, StorageError};
use crate::file_system::DataFile;

/// Offset of the data in every file. The header has its own file system block, so that updating
/// it never rewrites synced data.
pub(crate) const DATA_OFFSET: u64 = 4096;

/// The logs update their header in place, which is atomic only within one disk sector.
const SECTOR_BYTES: usize = 512;
const MAGIC_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 4;
const PREAMBLE_BYTES: usize = MAGIC_BYTES + size_of::<u32>() + CHECKSUM_BYTES;

/// The header layout of one file type.
pub(crate) struct HeaderFormat<const FIELD_COUNT: usize> {
    pub magic: [u8; MAGIC_BYTES],
    pub version: u32,
}

impl<const FIELD_COUNT: usize> HeaderFormat<FIELD_COUNT> {
    const BODY_BYTES: usize = FIELD_COUNT * size_of::<u64>() + CHECKSUM_BYTES;

    /// Writes the header of a new file, padded to [`DATA_OFFSET`].
    pub fn initialize_header(&self, file: &DataFile, fields: [u64; FIELD_COUNT]) -> Result<()> {
        let mut block = self.encode_header(fields);
        block.resize(DATA_OFFSET as usize, 0);
        file.write_at(0, &block)
    }

    /// Overwrites the header of an existing file.
    pub fn update_header(&self, file: &DataFile, fields: [u64; FIELD_COUNT]) -> Result<()> {
        file.write_at(0, &self.encode_header(fields))
    }

    pub fn read_header(&self, file: &DataFile) -> Result<[u64; FIELD_COUNT]> {
        let path = file.get_path();
        let preamble = file.read_at(0, PREAMBLE_BYTES)?;
        let version = strip_checksum(&preamble)
            .and_then(|content| content.strip_prefix(&self.magic)?.try_into().ok())
            .map(u32::from_le_bytes)
            .ok_or_else(|| StorageError::new_corrupt(path, "invalid magic or version checksum"))?;
        if version != self.version {
            return Err(StorageError::UnsupportedVersion {
                path: path.to_owned(),
                version,
                supported_version: self.version,
            });
        }
        let body = file.read_at(PREAMBLE_BYTES as u64, Self::BODY_BYTES)?;
        (strip_checksum(&body).map(decode_fields))
            .ok_or_else(|| StorageError::new_corrupt(path, "header checksum mismatch"))
    }

    /// Returns the fields of a header that may be damaged.
    pub fn read_unverified_fields(&self, file: &DataFile) -> Result<[u64; FIELD_COUNT]> {
        let body = file.read_at(PREAMBLE_BYTES as u64, Self::BODY_BYTES)?;
        Ok(decode_fields(&body))
    }

    /// Returns whether the header is what an update to `new_fields` leaves if it stores only a prefix,
    /// in a header that had one of `old_candidates`.
    pub fn is_partial_update(
        &self,
        file: &DataFile,
        mut old_candidates: impl Iterator<Item = [u64; FIELD_COUNT]>,
        new_fields: [u64; FIELD_COUNT],
    ) -> Result<bool> {
        let new_header = self.encode_header(new_fields);
        let header = file.read_at(0, new_header.len())?;
        let prefix_bytes =
            header.iter().zip(&new_header).take_while(|(byte, new_byte)| byte == new_byte).count();
        Ok(old_candidates
            .any(|fields| self.encode_header(fields).ends_with(&header[prefix_bytes..])))
    }

    fn encode_header(&self, fields: [u64; FIELD_COUNT]) -> Vec<u8> {
        const { assert!(PREAMBLE_BYTES + Self::BODY_BYTES <= SECTOR_BYTES) };
        let preamble = [&self.magic[..], &self.version.to_le_bytes()].concat();
        let body = fields.map(u64::to_le_bytes).concat();
        [append_checksum(preamble), append_checksum(body)].concat()
    }
}

fn decode_fields<const FIELD_COUNT: usize>(body: &[u8]) -> [u64; FIELD_COUNT] {
    std::array::from_fn(|index| u64::from_le_bytes(body.as_chunks().0[index]))
}

pub(crate) fn append_checksum(mut content: Vec<u8>) -> Vec<u8> {
    content.extend(crc32fast::hash(&content).to_le_bytes());
    content
}

/// Returns `bytes` without the trailing checksum, or `None` if the checksum does not match.
pub(crate) fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    (crc32fast::hash(content).to_le_bytes() == *checksum).then_some(content)
}
