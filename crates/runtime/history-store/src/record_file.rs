//! The format of segments and snapshots: a table with one entry for each record, and then each
//! record as one zstd frame with a checksum. Reading a record takes two range requests.

use std::collections::BTreeSet;
use std::io::Read;

use dervanta_storage::{DataFile, MAX_HEIGHT_RECORD_BYTES};
use zstd::bulk::Compressor;
use zstd::zstd_safe::compress_bound;

use crate::ObjectSource;
use crate::error::{HistoryStoreError, Result};

/// Starts each entry and names the format, so that a reader needs no request for a header.
const ENTRY_TAG: [u8; 4] = *b"DRH1";
/// The tag, the size of the frame or 0 for an absent record, and its offset, in little-endian order.
const ENTRY_BYTES: usize = 4 + 4 + 8;
/// Most bytes are signatures and hashes, so a higher level gains little.
const COMPRESSION_LEVEL: i32 = 1;
const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// Writes `record_count` records, and returns the indices of those that `read_record` has supplied.
pub(crate) fn write_records(
    file: &DataFile,
    record_count: usize,
    read_record: impl Fn(usize) -> Option<Vec<u8>>,
) -> Result<BTreeSet<usize>> {
    let mut compressor = Compressor::new(COMPRESSION_LEVEL).expect("the level is valid");
    compressor.include_checksum(true).expect("zstd has this parameter");
    let (mut table, mut offset, mut indices) =
        (Vec::new(), record_count * ENTRY_BYTES, BTreeSet::new());
    let mut buffer = Vec::new();
    for (index, record) in (0..record_count).map(read_record).enumerate() {
        indices.extend(record.is_some().then_some(index));
        let frame = record.map(|record| compressor.compress(&record).expect("the buffer suffices"));
        let frame = frame.unwrap_or_default();
        table.extend(ENTRY_TAG);
        table.extend((frame.len() as u32).to_le_bytes());
        table.extend((offset as u64).to_le_bytes());
        offset += frame.len();
        buffer.extend(frame);
        if buffer.len() >= WRITE_BUFFER_BYTES || table.len() == record_count * ENTRY_BYTES {
            file.write_at((offset - buffer.len()) as u64, &buffer)?;
            buffer.clear();
        }
    }
    file.write_at(0, &table)?;
    Ok(indices)
}

/// Returns the record at `index` of the object `name`, or `None` if either is absent.
pub(crate) fn read_record(
    source: &dyn ObjectSource,
    name: &str,
    index: usize,
    max_bytes: usize,
) -> Result<Option<Vec<u8>>> {
    let max_bytes = max_bytes.min(MAX_HEIGHT_RECORD_BYTES);
    let reject_record =
        |cause: &str| HistoryStoreError::reject_object(name, format!("record {index} {cause}"));
    let Some(entry) = source.read_range(name, (index * ENTRY_BYTES) as u64, ENTRY_BYTES)? else {
        return Ok(None);
    };
    let (frame_bytes, offset) =
        parse_entry(&entry).ok_or_else(|| reject_record("has no table entry of format 1"))?;
    if frame_bytes == 0 {
        return Ok(None);
    }
    let reject_size = || reject_record(&format!("exceeds {max_bytes} bytes"));
    if frame_bytes > compress_bound(max_bytes) {
        return Err(reject_size());
    }
    let frame = source.read_range(name, offset, frame_bytes)?;
    let frame = frame
        .filter(|frame| frame.len() == frame_bytes)
        .ok_or_else(|| reject_record("is truncated"))?;
    let mut record = Vec::new();
    zstd::Decoder::with_buffer(&frame[..])
        .and_then(|decoder| decoder.take(max_bytes as u64 + 1).read_to_end(&mut record))
        .map_err(|error| reject_record(&format!("is damaged: {error}")))?;
    if record.len() > max_bytes { Err(reject_size()) } else { Ok(Some(record)) }
}

/// Returns the indices of the records that the object `name` has, or `None` if it is absent.
pub(crate) fn read_record_indices(
    source: &dyn ObjectSource,
    name: &str,
    record_count: usize,
) -> Result<Option<BTreeSet<usize>>> {
    let Some(table) = source.read_range(name, 0, record_count * ENTRY_BYTES)? else {
        return Ok(None);
    };
    let entries: Option<Vec<_>> = table.chunks(ENTRY_BYTES).map(parse_entry).collect();
    let entries = (entries.filter(|entries| entries.len() == record_count))
        .ok_or_else(|| HistoryStoreError::reject_object(name, "it has no table of format 1"))?;
    Ok(Some((0..record_count).filter(|&index| entries[index].0 > 0).collect()))
}

fn parse_entry(entry: &[u8]) -> Option<(usize, u64)> {
    let (size, offset) = entry.strip_prefix(&ENTRY_TAG)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*size) as usize, u64::from_le_bytes(offset.try_into().ok()?)))
}
