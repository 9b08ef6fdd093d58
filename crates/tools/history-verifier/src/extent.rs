//! Finds the heights that a store claims to have.

use std::collections::BTreeSet;

use dervanta_history_store::{
    HistoryStore, HistoryStoreError, SEGMENT_HEIGHT_COUNT, StoreManifest,
};
use dervanta_types::Height;

use crate::error::{HistoryError, Result, check_condition};

/// No chain reaches this height, and arithmetic below it cannot overflow.
const MAX_HEIGHT: u64 = u64::MAX / 4;

/// The unverified heights of a store.
#[derive(Debug, Clone)]
pub struct StoreExtent {
    /// The store must have every record up to this height.
    pub required_height: Height,
    /// The highest height to verify. Above `required_height`, a publication can be unfinished.
    pub last_height: Height,
    pub(crate) snapshot_heights: BTreeSet<Height>,
}

impl StoreExtent {
    /// Reads the manifest, and finds the segments that it does not name yet.
    pub fn read(store: &HistoryStore) -> Result<Self> {
        let StoreManifest { last_height, snapshot_heights, .. } = (store.read_manifest())
            .map_err(|error| HistoryError::from_store_error(Height(0), error))?;
        let cause = "the manifest has a false last_height";
        check_condition(last_height.0 < MAX_HEIGHT, Height(0), cause)?;
        Ok(Self {
            required_height: last_height,
            last_height: find_last_height(store, last_height)?,
            snapshot_heights,
        })
    }

    /// Returns the height of the newest snapshot below `from_height`, or else 0.
    pub fn find_start_height(&self, from_height: Height) -> Height {
        self.snapshot_heights.range(..from_height).last().copied().unwrap_or_default()
    }
}

/// Searches exponentially and then by bisection, because a false store can have every segment.
fn find_last_height(store: &HistoryStore, manifest_height: Height) -> Result<Height> {
    let find_height = |segment_offset: u64| {
        let height = Height(manifest_height.0 + 1 + segment_offset * SEGMENT_HEIGHT_COUNT);
        match store.list_block_heights(height) {
            Ok(heights) => Ok(heights.last().copied().filter(|&height| height > manifest_height)),
            // The verification reports that segment, unless a lower height is bad too.
            Err(HistoryStoreError::InvalidObject { .. }) => Ok(Some(height)),
            Err(error) => Err(HistoryError::Unavailable(error)),
        }
    };
    // The last segment's offset is below `end_offset`, and those from `start_offset` are unknown.
    let (mut start_offset, mut end_offset) = (0, MAX_HEIGHT / SEGMENT_HEIGHT_COUNT);
    let mut last_height = manifest_height;
    while start_offset < end_offset {
        let offset = (2 * start_offset).min(u64::midpoint(start_offset, end_offset));
        match find_height(offset)? {
            Some(height) => (start_offset, last_height) = (offset + 1, height),
            None => end_offset = offset,
        }
    }
    Ok(last_height)
}
