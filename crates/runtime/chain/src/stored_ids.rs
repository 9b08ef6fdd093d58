//! Decodes a large results record without its retired IDs, which are read from the disk on demand.

use std::ops::Range;

use dervanta_storage::RecordReader;
use dervanta_types::encoding::{Versioned, decode};
use dervanta_types::{BlockResults, Height, Receipt, TransactionId};

const ID_BYTES: usize = size_of::<TransactionId>();
const INITIAL_PREFIX_BYTES: usize = 1 << 20;

/// The location of the retired IDs in a results record.
pub(super) struct StoredIds {
    reader: RecordReader,
    offset: usize,
    pub id_count: usize,
}

impl StoredIds {
    /// Returns the IDs at `indices`, or `None` if the read fails.
    pub fn read_ids(&self, indices: Range<usize>) -> Option<Vec<TransactionId>> {
        let offset = self.offset + indices.start * ID_BYTES;
        let bytes = self.reader.read_range(offset..offset + indices.len() * ID_BYTES).ok()?;
        Some(bytes.as_chunks().0.iter().copied().map(TransactionId).collect())
    }
}

/// Returns the results with empty `retired_ids`, and the location of those. Returns `None` if the
/// record is damaged or has another format version.
pub(super) fn decode_without_ids(reader: RecordReader) -> Option<(BlockResults, StoredIds)> {
    reader.verify_checksum().ok()?;
    let (record_bytes, mut prefix_bytes) = (reader.get_payload_bytes(), INITIAL_PREFIX_BYTES);
    // The encoded size of the receipts is unknown, so the prefix grows until it contains them.
    let ((height, receipts, id_count), offset) = loop {
        let prefix = reader.read_range(0..prefix_bytes.min(record_bytes)).ok()?;
        let payload = prefix.strip_prefix(&[BlockResults::FORMAT_VERSION])?;
        match postcard::take_from_bytes::<(Height, Vec<Receipt>, u32)>(payload) {
            Ok((fields, remainder)) => break (fields, prefix.len() - remainder.len()),
            Err(_) if prefix_bytes < record_bytes => prefix_bytes *= 4,
            Err(_) => return None,
        }
    };
    let id_count = id_count as usize;
    let suffix = reader.read_range(offset + id_count * ID_BYTES..record_bytes).ok()?;
    let (inclusion_distances, finished_draws, settled_draws, draw_changes) =
        decode(&suffix).ok()?;
    let results = BlockResults {
        height,
        receipts,
        retired_ids: Vec::new(),
        inclusion_distances,
        finished_draws,
        settled_draws,
        draw_changes,
    };
    Some((results, StoredIds { reader, offset, id_count }))
}
