//! One file of a height log.
//!
//! The header lists the end offset of every synced record, and is updated after each fdatasync.
//! It locates each record independently of the others, and marks where a torn tail can start.
//! Records also carry their own height and length, so a scan replaces a damaged header.

use std::ops::{Deref, RangeInclusive};

use super::MAX_HEIGHT_RECORD_BYTES;
use super::kept_files::Trust;
use crate::error::{Result, StorageError, discard_corruption};
use crate::file_system::{DataFile, PUBLIC_FILE_MODE, StagedFile, StoragePath};
use crate::header::{DATA_OFFSET, HeaderFormat};
use crate::record::{
    Payload, RecordReader, get_record_size_bytes, read_record, search_records, write_record,
};

pub(super) const MAX_SEGMENT_HEIGHTS: usize = 32;

/// Maximum size of the records in a segment. The first record is accepted at any valid size.
const MAX_SEGMENT_BYTES: u64 = 64 << 20;

/// The fields are the end offsets of the synced records, then zeros.
const HEADER_FORMAT: HeaderFormat<MAX_SEGMENT_HEIGHTS> =
    HeaderFormat { magic: *b"DRVNHLOG", version: 1 };

#[derive(Clone, Debug)]
pub(super) struct Segment {
    file: DataFile,
    first_height: u64,
    /// One entry for each height, at least one. A lost record ends where it starts.
    end_offsets: Vec<u64>,
    /// Number of entries of `end_offsets` that the header lists.
    synced_count: usize,
}

impl Segment {
    /// Atomically and durably writes the heights `first_height..=last_height` to `path`.
    /// `read_payload` returns `None` for a lost record.
    pub fn create<Pointer: Deref<Target: Payload>>(
        path: &StoragePath,
        first_height: u64,
        last_height: u64,
        mut read_payload: impl FnMut(u64) -> Result<Option<Pointer>>,
    ) -> Result<Self> {
        let staged = StagedFile::create(path, PUBLIC_FILE_MODE)?;
        let mut end_offsets = Vec::new();
        let mut offset = DATA_OFFSET;
        for height in first_height..=last_height {
            if let Some(payload) = read_payload(height)? {
                offset = write_record(&staged.file, offset, height, &*payload)?;
            }
            end_offsets.push(offset);
        }
        HEADER_FORMAT.initialize_header(&staged.file, encode_end_offsets(&end_offsets))?;
        let file = staged.publish(path)?;
        Ok(Self { file, first_height, synced_count: end_offsets.len(), end_offsets })
    }

    /// Reads the header, then scans the records that it does not list.
    pub fn load(file: DataFile, first_height: u64) -> Result<Self> {
        let fields = discard_corruption(HEADER_FORMAT.read_header(&file))?;
        let end_offsets: Vec<u64> =
            fields.into_iter().flatten().take_while(|&offset| offset != 0).collect();
        let mut segment = Self { file, first_height, synced_count: end_offsets.len(), end_offsets };
        segment.scan_unlisted_records()?;
        if fields.is_none() {
            segment.scan_past_damage()?;
        }
        if segment.end_offsets.is_empty() {
            // A segment is created with its first record, so that record was synced and is lost.
            segment.end_offsets.push(DATA_OFFSET);
        }
        Ok(segment)
    }

    fn scan_unlisted_records(&mut self) -> Result<()> {
        while self.end_offsets.len() < MAX_SEGMENT_HEIGHTS {
            let offset = self.get_size_bytes();
            let result = read_record(&self.file, offset, MAX_HEIGHT_RECORD_BYTES);
            let Some(record) = discard_corruption(result)? else { break };
            match self.get_record_index(record.sequence) {
                Some(index) if index >= self.end_offsets.len() => {
                    // Skipped heights were already lost when the segment was rewritten.
                    self.end_offsets.resize(index, offset);
                    self.end_offsets.push(record.end_offset);
                }
                _ => break,
            }
        }
        Ok(())
    }

    /// Continues the scan at each offset of a damaged header at which the expected record is intact.
    fn scan_past_damage(&mut self) -> Result<()> {
        let fields = discard_corruption(HEADER_FORMAT.read_unverified_fields(&self.file))?;
        for (offset, index) in fields.into_iter().flatten().zip(1..) {
            if index > self.end_offsets.len()
                && offset > self.get_size_bytes()
                && offset < self.file.read_size_bytes()?
                && let Some(record) =
                    discard_corruption(read_record(&self.file, offset, MAX_HEIGHT_RECORD_BYTES))?
                && self.get_record_index(record.sequence) == Some(index)
            {
                self.end_offsets.resize(index, offset);
                self.scan_unlisted_records()?;
            }
        }
        Ok(())
    }

    pub fn get_first_height(&self) -> u64 {
        self.first_height
    }

    pub fn get_last_height(&self) -> u64 {
        self.first_height.saturating_add(self.end_offsets.len() as u64 - 1)
    }

    fn get_size_bytes(&self) -> u64 {
        self.end_offsets.last().copied().unwrap_or(DATA_OFFSET)
    }

    /// Returns the index of `height`, or `None` if this segment can never hold that height.
    pub fn get_record_index(&self, height: u64) -> Option<usize> {
        let index = usize::try_from(height.checked_sub(self.first_height)?).ok()?;
        (index < MAX_SEGMENT_HEIGHTS).then_some(index)
    }

    /// Returns whether a record above the last height is within the limits of this segment.
    pub fn has_capacity(&self, height: u64, payload: &(impl Payload + ?Sized)) -> bool {
        let size_bytes = self.get_size_bytes() + get_record_size_bytes(payload);
        self.get_record_index(height).is_some() && size_bytes <= DATA_OFFSET + MAX_SEGMENT_BYTES
    }

    /// Returns whether the header is valid and describes the whole file.
    pub fn check_is_complete(&self) -> Result<bool> {
        Ok(self.is_synced() && self.file.read_size_bytes()? == self.get_size_bytes())
    }

    fn is_synced(&self) -> bool {
        self.synced_count == self.end_offsets.len()
    }

    fn create_missing_record_error(&self, height: u64) -> StorageError {
        let cause = format!("record of height {height} is missing");
        StorageError::new_corrupt(self.file.get_path(), cause)
    }

    pub fn open_record(&self, height: u64) -> Result<RecordReader> {
        let offset = self
            .get_record_offset(height)
            .ok_or_else(|| self.create_missing_record_error(height))?;
        RecordReader::open_record(self.file.clone(), offset, height, MAX_HEIGHT_RECORD_BYTES)
    }

    pub fn read(&self, height: u64) -> Result<Vec<u8>> {
        let create_error = || self.create_missing_record_error(height);
        let offset = self.get_record_offset(height).ok_or_else(create_error)?;
        let record = read_record(&self.file, offset, MAX_HEIGHT_RECORD_BYTES)?;
        if record.sequence == height { Ok(record.payload) } else { Err(create_error()) }
    }

    fn get_record_offset(&self, height: u64) -> Option<u64> {
        let index = self.get_record_index(height)?;
        let end_offset = *self.end_offsets.get(index)?;
        let offset = self.end_offsets[..index].last().copied().unwrap_or(DATA_OFFSET);
        (offset < end_offset).then_some(offset)
    }

    /// Returns the heights that have no record, or one that ends beyond the file.
    pub fn iter_lost_heights(&self) -> impl Iterator<Item = u64> {
        let size_bytes = self.file.read_size_bytes().unwrap_or(u64::MAX);
        let heights = self.first_height..=self.get_last_height();
        heights.zip(&self.end_offsets).filter_map(move |(height, &end_offset)| {
            (self.get_record_offset(height).is_none() || end_offset > size_bytes).then_some(height)
        })
    }

    /// Returns a copy for readers that ends at `last_height`, for which this segment has an index.
    pub fn get_view_until(&self, last_height: u64) -> Self {
        let record_count = (last_height - self.first_height) as usize + 1;
        let mut view = self.clone();
        view.end_offsets.resize(record_count, self.get_size_bytes());
        view
    }

    /// Appends the record of the next height. The caller has checked [`Self::has_capacity`].
    pub fn append(&mut self, payload: &(impl Payload + ?Sized)) -> Result<()> {
        let height = self.get_last_height() + 1;
        self.end_offsets.push(write_record(&self.file, self.get_size_bytes(), height, payload)?);
        Ok(())
    }

    pub fn sync(&mut self) -> Result<()> {
        if !self.is_synced() {
            self.file.sync_data()?;
            HEADER_FORMAT.update_header(&self.file, encode_end_offsets(&self.end_offsets))?;
            self.synced_count = self.end_offsets.len();
        }
        Ok(())
    }

    /// Atomically replaces the file with a copy that ends at `last_height`, with the records of
    /// `replacements` and without `erased_heights`. Damaged and unreadable records are recorded as lost.
    ///
    /// It first calls `keep_file` if the old file may have an intact record that the copy lacks, with
    /// [`Trust::Original`] if a read of that record has failed.
    pub fn rewrite(
        &self,
        last_height: u64,
        replacements: &[(u64, &[u8])],
        erased_heights: Option<&RangeInclusive<u64>>,
        keep_file: impl Fn(Trust) -> Result<()>,
    ) -> Result<Self> {
        let mut trust = self.may_hide_records().then_some(Trust::Unverified);
        let read_payload = |height| {
            let payload = match replacements.iter().find(|(other, _)| *other == height) {
                Some((_, payload)) => Some(payload.to_vec()),
                None if erased_heights.is_some_and(|heights| heights.contains(&height)) => None,
                None => match self.read(height) {
                    Err(error) if error.is_unreadable() => {
                        trust = Some(Trust::Original);
                        None
                    }
                    result => discard_corruption(result)?,
                },
            };
            trust.filter(|_| height == last_height).map_or(Ok(()), &keep_file).map(|()| payload)
        };
        Self::create(self.file.get_storage_path(), self.first_height, last_height, read_payload)
    }

    /// Returns whether the file may have an intact record that neither the header nor the scan locates.
    fn may_hide_records(&self) -> bool {
        let start_offset = if self.synced_count == 0 { DATA_OFFSET } else { self.get_size_bytes() };
        let (records, is_complete) =
            search_records(&self.file, start_offset, &compute_height_range(self.first_height));
        !is_complete || records.iter().any(|record| self.read(record.sequence).is_err())
    }
}

/// Returns the heights that a segment of `first_height` can hold.
pub(super) fn compute_height_range(first_height: u64) -> RangeInclusive<u64> {
    first_height..=first_height.saturating_add(MAX_SEGMENT_HEIGHTS as u64 - 1)
}

/// Returns the first height of an aligned segment for `height`, which stays within
/// [`MAX_SEGMENT_BYTES`] if all its records have the size of `payload`.
pub(super) fn compute_first_height(height: u64, payload: &[u8]) -> u64 {
    let height_count = MAX_SEGMENT_BYTES / get_record_size_bytes(payload);
    height - height.saturating_sub(1) % height_count.clamp(1, MAX_SEGMENT_HEIGHTS as u64)
}

fn encode_end_offsets(end_offsets: &[u64]) -> [u64; MAX_SEGMENT_HEIGHTS] {
    let mut fields = [0; MAX_SEGMENT_HEIGHTS];
    fields[..end_offsets.len()].copy_from_slice(end_offsets);
    fields
}
