//! The record framing of both logs: sequence number, payload length, CRC-32, payload.

use std::borrow::Cow;
use std::iter;
use std::ops::{Range, RangeInclusive};
use std::path::Path;

use crate::error::{Result, StorageError};
use crate::file_system::DataFile;

const RECORD_HEADER_BYTES: usize = 16;
const CHECKSUM_CHUNK_BYTES: usize = 1 << 20;
/// A search reads this much at once, and so skips no more at an unreadable sector.
const SEARCH_BLOCK_BYTES: u64 = 4096;
/// A search checksums at most this many times the file's size, whatever the payloads embed.
const MAX_SEARCH_FACTOR: u64 = 16;

/// A record whose checksum has been verified.
pub(crate) struct Record {
    /// The index in a safety log, or the height in a height log.
    pub sequence: u64,
    pub payload: Vec<u8>,
    pub end_offset: u64,
}

/// The content of a record, which need not be in memory at once.
pub trait Payload {
    /// Returns the total size of the parts.
    fn get_size_bytes(&self) -> usize;

    /// Returns the same consecutive parts at each call.
    fn iter_parts(&self) -> impl Iterator<Item = Cow<'_, [u8]>>;
}

impl Payload for [u8] {
    fn get_size_bytes(&self) -> usize {
        self.len()
    }

    fn iter_parts(&self) -> impl Iterator<Item = Cow<'_, [u8]>> {
        iter::once(self.into())
    }
}

/// Returns the size on disk of the record that holds `payload`.
pub(crate) fn get_record_size_bytes(payload: &(impl Payload + ?Sized)) -> u64 {
    (RECORD_HEADER_BYTES + payload.get_size_bytes()) as u64
}

pub(crate) fn validate_payload_size(
    store_path: &Path,
    payload: &(impl Payload + ?Sized),
    max_payload_bytes: usize,
) -> Result<()> {
    let size_bytes = payload.get_size_bytes();
    if size_bytes <= max_payload_bytes {
        return Ok(());
    }
    let cause = format!("record of {size_bytes} bytes exceeds the maximum {max_payload_bytes}");
    Err(StorageError::new_invalid_input("write to", store_path, cause))
}

/// Writes a record at `offset` and returns its end offset.
pub(crate) fn write_record(
    file: &DataFile,
    offset: u64,
    sequence: u64,
    payload: &(impl Payload + ?Sized),
) -> Result<u64> {
    file.write_at(offset, &encode_record_header(sequence, payload))?;
    payload.iter_parts().try_fold(offset + RECORD_HEADER_BYTES as u64, |offset, part| {
        file.write_at(offset, &part).map(|()| offset + part.len() as u64)
    })
}

/// Reads the record at `offset`. An incomplete or damaged record is reported as corruption.
pub(crate) fn read_record(
    file: &DataFile,
    offset: u64,
    max_payload_bytes: usize,
) -> Result<Record> {
    let RecordHeader { bytes, sequence, payload_bytes } =
        read_record_header(file, offset, max_payload_bytes)?;
    let payload = file.read_at(offset + RECORD_HEADER_BYTES as u64, payload_bytes)?;
    if bytes != encode_record_header(sequence, &payload[..]) {
        return Err(create_record_error(file, offset, "has a checksum mismatch"));
    }
    Ok(Record { sequence, end_offset: offset + get_record_size_bytes(&payload[..]), payload })
}

/// Tries every offset from `start_offset`, and returns the records with a valid checksum and one of
/// `sequences`, and whether there can be no other. A damaged record's payload can embed false ones.
pub(crate) fn search_records(
    file: &DataFile,
    start_offset: u64,
    sequences: &RangeInclusive<u64>,
) -> (Vec<Record>, bool) {
    let Ok(size_bytes) = file.read_size_bytes() else { return (Vec::new(), false) };
    let (mut records, mut is_complete) = (Vec::<Record>::new(), true);
    let (mut offset, mut budget_bytes) = (start_offset, MAX_SEARCH_FACTOR * size_bytes);
    // It ends at `offset`, and starts with the bytes of the previous block that a header can span.
    let mut buffer = Vec::new();
    while offset < size_bytes {
        let end_offset = (offset + 1).next_multiple_of(SEARCH_BLOCK_BYTES).min(size_bytes);
        buffer.drain(..buffer.len().saturating_sub(RECORD_HEADER_BYTES - 1));
        match file.read_at(offset, (end_offset - offset) as usize) {
            Ok(bytes) => buffer.extend(bytes),
            Err(_) => (buffer, is_complete) = (Vec::new(), false),
        }
        offset = end_offset;
        let buffer_offset = offset - buffer.len() as u64;
        for (bytes, record_offset) in buffer.windows(RECORD_HEADER_BYTES).zip(buffer_offset..) {
            let (sequence, payload_bytes) = decode_record_header(bytes);
            if sequences.contains(&sequence)
                && records.last().is_none_or(|record| record.end_offset <= record_offset)
                && payload_bytes as u64 <= size_bytes - record_offset
            {
                if payload_bytes as u64 > budget_bytes {
                    is_complete = false;
                    continue;
                }
                budget_bytes -= payload_bytes as u64;
                match read_record(file, record_offset, payload_bytes) {
                    Ok(record) => records.push(record),
                    Err(error) => is_complete &= error.is_corruption(),
                }
            }
        }
    }
    (records, is_complete)
}

/// Returns the sequence number and the payload's size.
fn decode_record_header(bytes: &[u8]) -> (u64, usize) {
    let sequence = u64::from_le_bytes(std::array::from_fn(|index| bytes[index]));
    (sequence, u32::from_le_bytes(std::array::from_fn(|index| bytes[8 + index])) as usize)
}

struct RecordHeader {
    bytes: Vec<u8>,
    sequence: u64,
    payload_bytes: usize,
}

fn read_record_header(
    file: &DataFile,
    offset: u64,
    max_payload_bytes: usize,
) -> Result<RecordHeader> {
    let bytes = file.read_at(offset, RECORD_HEADER_BYTES)?;
    let (sequence, payload_bytes) = decode_record_header(&bytes);
    // A damaged length must not cause an allocation beyond the size of the file.
    if payload_bytes > max_payload_bytes || payload_bytes as u64 > file.read_size_bytes()? {
        let cause = format!("has the invalid length {payload_bytes}");
        return Err(create_record_error(file, offset, &cause));
    }
    Ok(RecordHeader { bytes, sequence, payload_bytes })
}

fn create_record_error(file: &DataFile, offset: u64, cause: &str) -> StorageError {
    StorageError::new_corrupt(file.get_path(), format!("record at offset {offset} {cause}"))
}

/// Reads ranges of a record's payload. They are unverified until [`Self::verify_checksum`] succeeds.
pub struct RecordReader {
    file: DataFile,
    offset: u64,
    header: RecordHeader,
}

impl RecordReader {
    pub(crate) fn open_record(
        file: DataFile,
        offset: u64,
        sequence: u64,
        max_payload_bytes: usize,
    ) -> Result<Self> {
        let header = read_record_header(&file, offset, max_payload_bytes)?;
        if header.sequence != sequence {
            let cause = format!("has sequence number {}; expected {sequence}", header.sequence);
            return Err(create_record_error(&file, offset, &cause));
        }
        Ok(Self { file, offset, header })
    }

    /// Returns the size of the payload.
    pub fn get_payload_bytes(&self) -> usize {
        self.header.payload_bytes
    }

    /// Verifies the checksum of the whole record with a buffer of 1 MiB.
    pub fn verify_checksum(&self) -> Result<()> {
        let (fields, checksum) = self.header.bytes.split_at(12);
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(fields);
        for start in (0..self.get_payload_bytes()).step_by(CHECKSUM_CHUNK_BYTES) {
            let end = self.get_payload_bytes().min(start + CHECKSUM_CHUNK_BYTES);
            hasher.update(&self.read_range(start..end)?);
        }
        if checksum != hasher.finalize().to_le_bytes() {
            return Err(create_record_error(&self.file, self.offset, "has a checksum mismatch"));
        }
        Ok(())
    }

    /// Reads `range` of the payload. A range outside the payload is an error.
    pub fn read_range(&self, range: Range<usize>) -> Result<Vec<u8>> {
        let payload_bytes = self.get_payload_bytes();
        if range.start > range.end || range.end > payload_bytes {
            let cause = format!("range {range:?} is outside the payload of {payload_bytes} bytes");
            return Err(StorageError::new_invalid_input("read", self.file.get_path(), cause));
        }
        self.file.read_at(self.offset + (RECORD_HEADER_BYTES + range.start) as u64, range.len())
    }
}

/// The checksum covers the other header fields too, so zero fill is never a valid record.
fn encode_record_header(
    sequence: u64,
    payload: &(impl Payload + ?Sized),
) -> [u8; RECORD_HEADER_BYTES] {
    let payload_bytes =
        u32::try_from(payload.get_size_bytes()).expect("the payload size is validated");
    let mut header = [0; RECORD_HEADER_BYTES];
    header[..8].copy_from_slice(&sequence.to_le_bytes());
    header[8..12].copy_from_slice(&payload_bytes.to_le_bytes());
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&header[..12]);
    payload.iter_parts().for_each(|part| hasher.update(&part));
    header[12..].copy_from_slice(&hasher.finalize().to_le_bytes());
    header
}
