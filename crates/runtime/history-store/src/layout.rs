//! The names of a store's objects, and the positions of the records in them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use dervanta_membership::MAX_BLOCK_BYTES;
use dervanta_storage::MAX_HEIGHT_RECORD_BYTES;
use dervanta_types::{ChainId, DrawId, Height, ValidatorId};
use serde::{Deserialize, Serialize};

/// Number of heights in a segment. The first segment starts at height 1.
pub const SEGMENT_HEIGHT_COUNT: u64 = 64;
pub(crate) const MANIFEST_FILE_NAME: &str = "manifest.json";
const SEGMENTS_PER_DIRECTORY: u64 = 1000;
const DRAWS_PER_DIRECTORY: u64 = 1000;
const BONDS_PER_DIRECTORY: u32 = 1000;
const MAX_HISTORY_RECORD_BYTES: usize = 1 << 20;
/// Headers and certificates add less than this to a block's body.
const MAX_BLOCK_OVERHEAD_BYTES: usize = 4 << 20;

/// The records that a segment holds for each height, in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RecordKind {
    /// A versioned `FinalBlock`.
    Block,
    /// Versioned `BlockResults`.
    Results,
    /// A versioned `HistoryRecord`.
    HistoryRecord,
}

impl RecordKind {
    pub(crate) const ALL: [Self; 3] = [Self::Block, Self::Results, Self::HistoryRecord];

    /// Returns the size that no valid record of this kind exceeds.
    pub fn get_max_bytes(self) -> usize {
        match self {
            Self::Block => MAX_BLOCK_BYTES as usize + MAX_BLOCK_OVERHEAD_BYTES,
            Self::Results => MAX_HEIGHT_RECORD_BYTES,
            Self::HistoryRecord => MAX_HISTORY_RECORD_BYTES,
        }
    }
}

/// A fixed range of heights.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Segment {
    index: u64,
}

impl Segment {
    pub fn from_height(height: Height) -> Self {
        Self { index: height.0.saturating_sub(1) / SEGMENT_HEIGHT_COUNT }
    }

    pub fn get_first_height(self) -> Height {
        Height(self.index * SEGMENT_HEIGHT_COUNT + 1)
    }

    pub fn get_last_height(self) -> Height {
        Height((self.index + 1).saturating_mul(SEGMENT_HEIGHT_COUNT))
    }

    pub fn get_heights(self) -> RangeInclusive<u64> {
        self.get_first_height().0..=self.get_last_height().0
    }

    /// Returns the name of the object that has every record.
    pub fn format_name(self, chain_id: &ChainId) -> String {
        self.format_name_with(chain_id, "segment")
    }

    /// Returns the names of the objects that lack records, in the order of their publication. Each
    /// has a record that the earlier ones lack, which bounds their number.
    pub fn iter_partial_names(self, chain_id: &ChainId) -> impl Iterator<Item = String> {
        (1..=self.iter_records().count())
            .map(move |number| self.format_name_with(chain_id, &format!("{number}.partial")))
    }

    fn format_name_with(self, chain_id: &ChainId, extension: &str) -> String {
        let (first, last) = (self.get_first_height().0, self.get_last_height().0);
        let directory_index = self.index / SEGMENTS_PER_DIRECTORY;
        format!("{chain_id}/segments/{directory_index:06}/{first:012}-{last:012}.{extension}")
    }

    pub fn iter_records(self) -> impl Iterator<Item = (Height, RecordKind)> {
        self.get_heights().flat_map(|height| RecordKind::ALL.map(|kind| (Height(height), kind)))
    }
}

pub(crate) fn format_snapshot_name(chain_id: &ChainId, height: Height) -> String {
    format!("{chain_id}/snapshots/{:012}.snapshot", height.0)
}

pub(crate) fn format_genesis_name(chain_id: &ChainId, file_name: &str) -> String {
    format!("{chain_id}/genesis/{file_name}")
}

pub(crate) fn format_draw_name(chain_id: &ChainId, id: DrawId) -> String {
    format!("{chain_id}/draws/{:09}/{:012}.json", id.0 / DRAWS_PER_DIRECTORY, id.0)
}

pub(crate) fn format_bond_name(chain_id: &ChainId, id: ValidatorId) -> String {
    format!("{chain_id}/bonds/{:07}/{:010}.json", id.0 / BONDS_PER_DIRECTORY, id.0)
}

pub(crate) fn format_manifest_name(chain_id: &ChainId) -> String {
    format!("{chain_id}/{MANIFEST_FILE_NAME}")
}

/// The only object that is replaced. It lets a reader find objects without a listing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreManifest {
    /// The highest published height.
    pub last_height: Height,
    /// The heights of the snapshots.
    pub snapshot_heights: BTreeSet<Height>,
}
