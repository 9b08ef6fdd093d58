//! Tracks the heights whose records cannot be read, and writes records out of order.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;

use super::segment::{MAX_SEGMENT_HEIGHTS, Segment, compute_first_height};
use super::{HeightLog, MAX_HEIGHT_RECORD_BYTES};
use crate::error::{Result, discard_corruption};
use crate::record::validate_payload_size;

/// Bounds the memory of a batch. A segment is then copied about twice.
const MAX_BATCH_BYTES: usize = 32 << 20;

/// A set of heights, which takes memory for each run of consecutive ones.
pub type HeightSet = RangeInclusiveSet<u64>;

impl HeightLog {
    /// Returns the heights inside the range whose records are known to be lost, corrupt or unreadable.
    pub fn get_damaged_heights(&self) -> HeightSet {
        let range = HeightSet::from_iter(self.get_range());
        self.damaged_heights.lock().intersection(&range).collect()
    }

    /// Returns whether `height` is among [`Self::get_damaged_heights`].
    pub fn is_damaged(&self, height: u64) -> bool {
        self.get_range().is_some_and(|range| range.contains(&height))
            && self.damaged_heights.lock().contains(&height)
    }

    /// Returns the heights inside the range that are not known to be damaged.
    pub fn get_intact_heights(&self) -> HeightSet {
        let Some(range) = self.get_range() else { return HeightSet::new() };
        self.damaged_heights.lock().gaps(&range).collect()
    }

    /// Returns whether `height` is among [`Self::get_intact_heights`].
    pub fn is_intact(&self, height: u64) -> bool {
        self.get_range().is_some_and(|range| range.contains(&height)) && !self.is_damaged(height)
    }

    /// Durably turns the records of `heights` into lost ones, one segment after another.
    pub fn erase_records(&self, heights: RangeInclusive<u64>) -> Result<()> {
        let _rewrite_guard = self.rewrite_lock.lock();
        self.write_guard.lock().run_write(|| {
            self.kept_files.revoke_trust(&self.directory)?;
            // This includes the overlapping segments, which would otherwise supply the records.
            let min_height = heights.start().saturating_sub(MAX_SEGMENT_HEIGHTS as u64 - 1);
            let first_heights = Vec::from_iter(
                self.index.read().first_heights.range(min_height..=*heights.end()).copied(),
            );
            for first_height in first_heights {
                let segment = self.load_segment(self.index.read(), first_height);
                if let Some(segment) = discard_corruption(segment)? {
                    let last_height = segment.get_last_height();
                    let segment = self.rewrite_without(&segment, last_height, Some(&heights))?;
                    self.insert_repaired_segment(segment);
                }
            }
            Ok(())
        })
    }

    /// Adds `heights` to the damaged heights. A successful read or a write removes a height again.
    pub fn mark_damaged(&self, heights: RangeInclusive<u64>) {
        if !heights.is_empty() {
            self.damaged_heights.lock().insert(heights);
        }
    }

    /// Finds the lost records from the header and the size of each segment, newest first.
    pub fn find_lost_records(&self) {
        self.find_lost_records_from(0);
    }

    /// Performs [`Self::find_lost_records`] for the segments that cover `min_height` and above.
    pub fn find_lost_records_from(&self, min_height: u64) {
        let min_height = self.find_segment(min_height).unwrap_or(min_height);
        let first_heights =
            Vec::from_iter(self.index.read().first_heights.range(min_height..).copied());
        for first_height in first_heights.into_iter().rev() {
            // No write changes the segment between its load and the marks.
            let _write_guard = self.write_guard.lock();
            let index = self.index.read();
            let next_height = index.first_heights.range(first_height..).nth(1).copied();
            if index.first_heights.contains(&first_height)
                && let Ok(segment) = self.load_segment(index, first_height)
            {
                self.mark_lost_records(&segment);
                if !segment.check_is_complete().unwrap_or(false) && next_height.is_some() {
                    self.suspect_segments.lock().insert(first_height);
                }
                if let Some(next_height) = next_height {
                    self.mark_damaged(segment.get_last_height() + 1..=next_height - 1);
                    // A read updates the mark of a height that two segments cover.
                    (next_height..=segment.get_last_height())
                        .for_each(|height| _ = self.read(height));
                }
            }
        }
    }

    /// Stores `record` at any `height`. The heights between it and the range become lost records.
    ///
    /// A record above the range is durable after the next [`sync`](Self::sync), and any other at once.
    pub fn write(&self, height: u64, record: &[u8]) -> Result<()> {
        let is_append = self.get_range().is_none_or(|range| height > *range.end());
        let _rewrite_guard = (!is_append).then(|| self.rewrite_lock.lock());
        self.write_record(height, record)
    }

    /// Returns whether a batch of `size_bytes` should end between `height` and the next height,
    /// because that usually starts another segment, or because the batch is large enough.
    pub fn is_batch_end(height: u64, size_bytes: usize) -> bool {
        height.is_multiple_of(MAX_SEGMENT_HEIGHTS as u64) || size_bytes >= MAX_BATCH_BYTES
    }

    /// Performs [`write`](Self::write) for `records`, which ascend by height. Below the last segment,
    /// it copies each segment once, and no append waits for that copy.
    pub fn write_batch(&self, records: &[(u64, &[u8])]) -> Result<()> {
        let _rewrite_guard = self.rewrite_lock.lock();
        self.write_records(records)
    }

    /// Performs [`Self::write_batch`] for a caller that holds `rewrite_lock`.
    pub(super) fn write_records(&self, mut records: &[(u64, &[u8])]) -> Result<()> {
        // This fails after a failed write.
        self.write_guard.lock().run_write(|| {
            records.iter().try_for_each(|&(_, record)| {
                validate_payload_size(self.directory.get_path(), record, MAX_HEIGHT_RECORD_BYTES)
            })
        })?;
        while let Some((&(height, record), lower_records)) = records.split_last() {
            let Some(segment) = self.find_sealed_segment(height) else {
                self.write_record(height, record)?;
                records = lower_records;
                continue;
            };
            let index = records.partition_point(|(height, _)| *height < segment.get_first_height());
            let result = self.rewrite_with(&segment, segment.get_last_height(), &records[index..]);
            self.write_guard.lock().run_write(|| {
                self.insert_repaired_segment(result?);
                records[index..].iter().for_each(|&(height, _)| self.mark_intact(height));
                Ok(())
            })?;
            records = &records[..index];
        }
        Ok(())
    }

    /// Returns the readable segment that has an entry for `height`, unless it is the last one.
    fn find_sealed_segment(&self, height: u64) -> Option<Segment> {
        let index = self.index.read();
        let first_height =
            index.find_segment(height).filter(|first| Some(first) < index.first_heights.last())?;
        self.load_segment(index, first_height)
            .ok()
            .filter(|segment| height <= segment.get_last_height())
    }

    pub(super) fn write_record(&self, height: u64, record: &[u8]) -> Result<()> {
        self.write_guard.lock().run_write(|| {
            validate_payload_size(self.directory.get_path(), record, MAX_HEIGHT_RECORD_BYTES)?;
            match self.get_range() {
                Some(range) if height < *range.start() => {
                    self.mark_damaged(height..=range.start() - 1);
                    self.insert_lost_segment(0, height, record)
                }
                Some(range) if height <= *range.end() => match self.read(height) {
                    Ok(Some(stored)) if stored == record => Ok(()),
                    _ => self.replace_record(height, record),
                },
                Some(_) => {
                    self.append_lost_records(height - 1)?;
                    self.append_record(height, record)
                }
                None => self.append_record(height, record),
            }
        })
    }

    /// Atomically and durably replaces the record of `height`, which must be inside the range.
    pub fn repair(&self, height: u64, record: &[u8]) -> Result<()> {
        let _rewrite_guard = self.rewrite_lock.lock();
        self.write_guard.lock().run_write(|| {
            validate_payload_size(self.directory.get_path(), record, MAX_HEIGHT_RECORD_BYTES)?;
            self.replace_record(height, record)
        })
    }

    /// Durably adds lost records until the range reaches `last_height`. An empty log gets only that one.
    pub fn extend_range(&self, last_height: u64) -> Result<()> {
        self.write_guard.lock().run_write(|| self.append_lost_records(last_height))
    }

    /// Marks the heights that the file names show to be in no segment.
    pub(super) fn mark_lost_segments(&self) {
        let first_heights = &self.index.read().first_heights;
        for (first_height, next_height) in first_heights.iter().zip(first_heights.iter().skip(1)) {
            let end_height = first_height.saturating_add(MAX_SEGMENT_HEIGHTS as u64);
            self.mark_damaged(end_height..=next_height - 1);
        }
    }

    /// Updates the damaged heights with the `result` of a read of `height`.
    pub(super) fn record_read<T>(&self, height: u64, result: &Result<T>) {
        match result {
            Ok(_) => self.mark_intact(height),
            Err(error) if error.is_corruption() || error.is_unreadable() => {
                self.mark_damaged(height..=height);
                let first_height = self.find_segment(height);
                self.suspect_segments.lock().extend(first_height);
            }
            Err(_) => {}
        }
    }

    pub(super) fn mark_intact(&self, height: u64) {
        let mut heights = self.damaged_heights.lock();
        if heights.contains(&height) {
            heights.remove(height..=height);
        }
    }

    fn mark_lost_records(&self, segment: &Segment) {
        segment.iter_lost_heights().for_each(|height| self.mark_damaged(height..=height));
    }

    fn append_lost_records(&self, last_height: u64) -> Result<()> {
        let mut first_height = last_height;
        if let Some(mut tail) = self.get_tail() {
            if tail.get_last_height() >= last_height {
                return Ok(());
            }
            tail.sync()?;
            first_height = tail.get_last_height() + 1;
        }
        self.insert_segment(self.create_segment::<[u8]>(last_height, None)?);
        self.mark_damaged(first_height..=last_height);
        Ok(())
    }

    fn replace_record(&self, height: u64, record: &[u8]) -> Result<()> {
        let index = self.index.read();
        let Some(first_height) = index.find_segment(height) else {
            let cause = format!("height {height} is outside the range {:?}", index.get_range());
            return Err(self.create_input_error("repair", cause));
        };
        match self.load_segment(index, first_height) {
            Ok(segment)
                if height <= segment.get_last_height() || segment.has_capacity(height, record) =>
            {
                let last_height = segment.get_last_height().max(height);
                let segment = self.rewrite_with(&segment, last_height, &[(height, record)])?;
                self.insert_repaired_segment(segment);
                self.mark_intact(height);
                Ok(())
            }
            Ok(segment) => self.insert_lost_segment(segment.get_last_height() + 1, height, record),
            Err(error) if error.is_corruption() => {
                self.insert_lost_segment(first_height, height, record)
            }
            Err(error) if error.is_unreadable() => {
                // A new segment that starts above a damaged inode needs no other name.
                if !error.is_metadata_damage()
                    || compute_first_height(height, record) <= first_height
                {
                    self.kept_files.keep_unreadable_segment(
                        &self.directory,
                        first_height,
                        &error,
                    )?;
                }
                self.insert_lost_segment(first_height, height, record)
            }
            Err(error) => Err(error),
        }
    }

    /// Creates a segment that ends with `record`, and starts at or above `min_height`. It has lost
    /// records for the preceding heights, because a repair usually descends.
    fn insert_lost_segment(&self, min_height: u64, height: u64, record: &[u8]) -> Result<()> {
        let first_height = compute_first_height(height, record).max(min_height);
        let path = self.directory.get_file_path(first_height);
        let read_payload = |payload_height| Ok((payload_height == height).then_some(record));
        self.insert_repaired_segment(Segment::create(&path, first_height, height, read_payload)?);
        self.mark_intact(height);
        Ok(())
    }

    fn insert_repaired_segment(&self, segment: Segment) {
        self.mark_lost_records(&segment);
        self.insert_segment(segment);
    }
}
