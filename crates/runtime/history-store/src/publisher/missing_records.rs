//! Finds the records that the store lacks in the segments that a publisher has passed.
//!
//! They follow from the store's objects alone, so no restart and no order of repairs loses one.

use std::collections::BTreeSet;
use std::path::PathBuf;

use dervanta_storage::HeightSet;
use dervanta_types::Height;

use super::{PublishedChain, Publisher};
use crate::error::{HistoryStoreError, Result};
use crate::layout::Segment;
use crate::{HistoryStore, RecordKind};

#[derive(Default)]
pub(super) struct MissingRecords {
    /// In the order of [`RecordKind::ALL`].
    heights: [HeightSet; 3],
    /// The current pass continues at this height, so that a failing segment blocks no other.
    pass_height: u64,
    /// The segments up to this height have been listed.
    listed_height: Height,
}

impl MissingRecords {
    /// Records what the partial objects of `segment` lack. A damaged one counts as having nothing.
    fn insert_incomplete_segment(&mut self, store: &HistoryStore, segment: Segment) -> Result<()> {
        let objects = match store.list_partial_objects(segment) {
            Err(HistoryStoreError::InvalidObject { .. }) => Vec::new(),
            objects => objects?,
        };
        self.remove_segment(segment);
        for (index, (height, kind)) in segment.iter_records().enumerate() {
            if objects.iter().all(|(_, indices)| !indices.contains(&index)) {
                self.heights[kind as usize].insert(height.0..=height.0);
            }
        }
        Ok(())
    }

    /// Counts every record of `segment` as missing.
    pub fn insert_segment(&mut self, segment: Segment) {
        self.heights.iter_mut().for_each(|heights| heights.insert(segment.get_heights()));
    }

    fn remove_segment(&mut self, segment: Segment) {
        self.heights.iter_mut().for_each(|heights| heights.remove(segment.get_heights()));
    }
}

impl Publisher {
    /// Returns the heights of which the node has a record that the store is known to lack.
    pub(super) fn find_pending_heights(
        &mut self,
        chain: &impl PublishedChain,
        next_height: Height,
    ) -> Result<HeightSet> {
        let (first_height, last_height) = chain.get_heights().into_inner();
        self.list_segments(first_height, next_height)?;
        let missing_heights = &self.missing_records.heights;
        let mut heights = HeightSet::new();
        for (kind, missing_heights) in RecordKind::ALL.into_iter().zip(missing_heights) {
            heights.extend(missing_heights.intersection(&chain.list_stored_heights(kind)));
        }
        // The other logs can start below the blocks.
        heights.remove(0..=first_height.0.saturating_sub(1));
        heights.remove(last_height.get_next().0..=u64::MAX);
        Ok(heights)
    }

    /// Returns the next segment below `end_segment` that has `pending_heights` and awaits no record.
    /// It returns `None` once at the end of each pass.
    pub(super) fn select_passed_segment(
        &mut self,
        chain: &impl PublishedChain,
        mut pending_heights: HeightSet,
        end_segment: Segment,
    ) -> Option<Segment> {
        let pass_height = &mut self.missing_records.pass_height;
        pending_heights.remove(0..=*pass_height);
        pending_heights.remove(end_segment.get_first_height().0..=u64::MAX);
        for heights in chain.list_awaited_heights() {
            let [first, last] =
                [*heights.start(), *heights.end()].map(Height).map(Segment::from_height);
            pending_heights.remove(first.get_first_height().0..=last.get_last_height().0);
        }
        let segment =
            pending_heights.first().map(|heights| Segment::from_height(Height(*heights.start())));
        *pass_height = segment.map_or(0, |segment| segment.get_last_height().0);
        segment
    }

    /// Reads again what the store lacks of `segment`, and returns whether it has every record.
    pub(super) fn update_missing_records(&mut self, segment: Segment) -> Result<bool> {
        let (store, path) =
            (self.open_store(), self.directory.join(segment.format_name(&self.chain_id)));
        let records = &mut self.missing_records;
        match path.read_entry_kind()? {
            Some(_) => records.remove_segment(segment),
            None => records.insert_incomplete_segment(&store, segment)?,
        }
        Ok(records.heights.iter().all(|heights| !heights.overlaps(&segment.get_heights())))
    }

    /// Finds the incomplete segments from `first_height` up to `end_height` that it has yet to list.
    fn list_segments(&mut self, first_height: Height, end_height: Height) -> Result<()> {
        let (store, records) = (self.open_store(), &mut self.missing_records);
        let (mut listed_directory, mut paths) = (PathBuf::new(), BTreeSet::new());
        let mut segment = Segment::from_height(first_height.max(records.listed_height.get_next()));
        while segment.get_last_height() < end_height {
            let path = self.directory.join(segment.format_name(&self.chain_id));
            let directory = path.get_parent();
            if directory.get_path() != listed_directory {
                let entries = directory.list_directory()?;
                paths = entries.iter().map(|path| path.get_path().to_owned()).collect();
                listed_directory = directory.get_path().into();
            }
            if !paths.contains(path.get_path()) {
                records.insert_incomplete_segment(&store, segment)?;
            }
            records.listed_height = segment.get_last_height();
            segment = Segment::from_height(segment.get_last_height().get_next());
        }
        Ok(())
    }
}
