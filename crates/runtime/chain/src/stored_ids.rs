//! Writes and reads a results record without a copy of its retired IDs, of which it can have millions.

use std::borrow::Cow;
use std::iter;
use std::ops::Range;

use dervanta_crypto::Hash;
use dervanta_storage::{Payload, RecordReader};
use dervanta_sync::ResultsDigest;
use dervanta_types::encoding::{Versioned, decode, encode, encode_with_version};
use dervanta_types::{BlockResults, Height, Receipt, RetiredIds, TransactionId};
use sha2::{Digest, Sha256};

const ID_BYTES: usize = size_of::<TransactionId>();
const INITIAL_PREFIX_BYTES: usize = 1 << 20;
/// Number of IDs that are copied at once.
const PART_ID_COUNT: usize = 1 << 15;

/// The versioned encoding of [`BlockResults`], which borrows their retired IDs.
pub(super) struct ResultsRecord<'a> {
    height: Height,
    prefix: Vec<u8>,
    ids: &'a RetiredIds,
    suffix: Vec<u8>,
}

impl<'a> ResultsRecord<'a> {
    pub fn new(results: &'a BlockResults) -> Self {
        let BlockResults {
            height,
            receipts,
            retired_ids: ids,
            inclusion_distances,
            finished_draws,
            settled_draws,
            draw_changes,
        } = results;
        Self {
            height: *height,
            prefix: encode_with_version(
                BlockResults::FORMAT_VERSION,
                &(height, receipts, ids.count_ids()),
            ),
            ids,
            suffix: encode(&(inclusion_distances, finished_draws, settled_draws, draw_changes)),
        }
    }

    pub fn compute_digest(&self) -> ResultsDigest {
        let hash = self.iter_parts().fold(Sha256::new(), Digest::chain_update).finalize();
        ResultsDigest {
            height: self.height,
            size_bytes: self.get_size_bytes(),
            hash: Hash(hash.into()),
        }
    }

    /// Returns whether `reader` has an intact record with the same bytes.
    pub fn matches_record(&self, reader: &RecordReader) -> bool {
        let end_offset = self.iter_parts().try_fold(0, |offset, part| {
            let end_offset = offset + part.len();
            (reader.read_range(offset..end_offset).ok()? == *part).then_some(end_offset)
        });
        end_offset == Some(reader.get_payload_bytes()) && reader.verify_checksum().is_ok()
    }
}

impl Payload for ResultsRecord<'_> {
    fn get_size_bytes(&self) -> usize {
        self.prefix.len() + self.ids.count_ids() * ID_BYTES + self.suffix.len()
    }

    fn iter_parts(&self) -> impl Iterator<Item = Cow<'_, [u8]>> {
        let mut ids = self.ids.iter_ids();
        let id_parts = iter::from_fn(move || {
            let part = Vec::from_iter(ids.by_ref().take(PART_ID_COUNT).map(|id| id.0));
            (!part.is_empty()).then(|| part.into_flattened().into())
        });
        iter::once(Cow::from(&self.prefix)).chain(id_parts).chain([Cow::from(&self.suffix)])
    }
}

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
        retired_ids: RetiredIds::default(),
        inclusion_distances,
        finished_draws,
        settled_draws,
        draw_changes,
    };
    Some((results, StoredIds { reader, offset, id_count }))
}
