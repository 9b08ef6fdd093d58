//! The record framing of both logs: sequence number, payload length, CRC-32, payload.

use std::path::Path;

use crate::error::{Result, StorageError};
use crate::file_system::DataFile;

const RECORD_HEADER_BYTES: usize = 16;

/// A record whose checksum has been verified.
pub(crate) struct Record {
    /// The index in a safety log, or the height in a height log.
    pub sequence: u64,
    pub payload: Vec<u8>,
    pub end_offset: u64,
}

/// Returns the size on disk of the record that holds `payload`.
pub(crate) fn get_record_size_bytes(payload: &[u8]) -> u64 {
    (RECORD_HEADER_BYTES + payload.len()) as u64
}

pub(crate) fn validate_payload_size(
    store_path: &Path,
    payload: &[u8],
    max_payload_bytes: usize,
) -> Result<()> {
    if payload.len() <= max_payload_bytes {
        return Ok(());
    }
    let cause =
        format!("record of {} bytes exceeds the maximum {max_payload_bytes}", payload.len());
    Err(StorageError::new_invalid_input("write to", store_path, cause))
}

/// Writes a record at `offset` and returns its end offset.
pub(crate) fn write_record(
    file: &DataFile,
    offset: u64,
    sequence: u64,
    payload: &[u8],
) -> Result<u64> {
    file.write_at(offset, &encode_record_header(sequence, payload))?;
    file.write_at(offset + RECORD_HEADER_BYTES as u64, payload)?;
    Ok(offset + get_record_size_bytes(payload))
}

/// Reads the record at `offset`. An incomplete or damaged record is reported as corruption.
pub(crate) fn read_record(
    file: &DataFile,
    offset: u64,
    max_payload_bytes: usize,
) -> Result<Record> {
    let create_error = |cause: &str| {
        StorageError::new_corrupt(file.get_path(), format!("record at offset {offset} {cause}"))
    };
    let header = file.read_at(offset, RECORD_HEADER_BYTES)?;
    let sequence = u64::from_le_bytes(std::array::from_fn(|index| header[index]));
    let payload_bytes = u32::from_le_bytes(std::array::from_fn(|index| header[8 + index])) as usize;
    // A damaged length must not cause an allocation beyond the size of the file.
    if payload_bytes > max_payload_bytes || payload_bytes as u64 > file.read_size_bytes()? {
        return Err(create_error(&format!("has the invalid length {payload_bytes}")));
    }
    let payload = file.read_at(offset + RECORD_HEADER_BYTES as u64, payload_bytes)?;
    if header != encode_record_header(sequence, &payload) {
        return Err(create_error("has a checksum mismatch"));
    }
    Ok(Record { sequence, end_offset: offset + get_record_size_bytes(&payload), payload })
}

/// The checksum covers the other header fields too, so zero fill is never a valid record.
fn encode_record_header(sequence: u64, payload: &[u8]) -> [u8; RECORD_HEADER_BYTES] {
    let payload_bytes = u32::try_from(payload.len()).expect("the payload size is validated");
    let mut header = [0; RECORD_HEADER_BYTES];
    header[..8].copy_from_slice(&sequence.to_le_bytes());
    header[8..12].copy_from_slice(&payload_bytes.to_le_bytes());
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&header[..12]);
    hasher.update(payload);
    header[12..].copy_from_slice(&hasher.finalize().to_le_bytes());
    header
}
