//! Gets back the records that a read error has hidden, and those that lie behind damage.

use super::HeightLog;
use super::kept_files::{KeptFile, Trust};
use super::segment::{Segment, compute_height_range};
use crate::error::{Result, StorageError};
use crate::file_system::DataFile;
use crate::header::DATA_OFFSET;
use crate::record::search_records;

impl HeightLog {
    /// Returns whether [`Self::salvage_records`] has a file to read.
    pub fn needs_salvage(&self) -> bool {
        !self.suspect_segments.lock().is_empty() || !self.kept_files.list_files().is_empty()
    }

    /// Repeats the failed reads, copies the missing records from the kept files, and removes each
    /// kept file that the log supersedes.
    ///
    /// It passes to `verify_record` every further record with a valid checksum that it finds for an
    /// unreadable height, highest first. A payload can embed a false one, so the caller verifies it
    /// before it calls [`Self::write`].
    pub fn salvage_records<E: From<StorageError>>(
        &self,
        mut verify_record: impl FnMut(u64, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.restore_kept_records()?;
        let suspect_heights = std::mem::take(&mut *self.suspect_segments.lock());
        let segment_heights =
            suspect_heights.into_iter().filter(|&height| self.repeat_failed_reads(height));
        let mut files = Vec::from_iter(segment_heights.map(|first_height| (first_height, None)));
        files.extend(
            self.kept_files.list_files().into_iter().map(|file| (file.first_height, Some(file))),
        );
        files.sort_unstable();
        for (first_height, kept_file) in files.into_iter().rev() {
            let path = kept_file.map_or_else(
                || self.directory.get_file_path(first_height),
                |file| file.get_path(&self.directory),
            );
            let heights = compute_height_range(first_height);
            let (mut records, is_complete) = DataFile::open_read_only(&path)
                .map_or((Vec::new(), false), |file| search_records(&file, DATA_OFFSET, &heights));
            records.sort_by_key(|record| record.sequence);
            for record in records.iter().rev().filter(|record| !self.has_record(record.sequence)) {
                verify_record(record.sequence, &record.payload)?;
            }
            let kept_heights = match is_complete {
                true => Vec::from_iter(records.iter().map(|record| record.sequence)),
                false => heights.collect(),
            };
            kept_file.map_or(Ok(()), |file| self.remove_if_superseded(file, &kept_heights))?;
        }
        Ok(())
    }

    /// Writes the lost records that a [`Trust::Original`] file locates, also above the range.
    pub(super) fn restore_kept_records(&self) -> Result<()> {
        for file in self.kept_files.list_files() {
            let segment = self.load_kept_file(file).ok().filter(|_| file.trust == Trust::Original);
            let Some(segment) = segment else { continue };
            // No pruning intervenes, which a write below the range would undo.
            let _rewrite_guard = self.rewrite_lock.lock();
            let Some(range) = self.get_range() else { continue };
            let heights = file.first_height.max(*range.start())..=segment.get_last_height();
            let is_lost = |&height: &u64| match self.read(height) {
                Ok(record) => record.is_none(),
                Err(error) => error.is_corruption(),
            };
            let records = Vec::from_iter(
                (heights.filter(is_lost))
                    .filter_map(|height| Some((height, segment.read(height).ok()?))),
            );
            let records =
                Vec::from_iter(records.iter().map(|(height, bytes)| (*height, &bytes[..])));
            let (inner_records, later_records) =
                records.split_at(records.partition_point(|(height, _)| height <= range.end()));
            self.write_records(inner_records)?;
            for &(height, record) in later_records {
                self.write_record(height, record)?;
            }
        }
        Ok(())
    }

    /// Reads the damaged heights of a segment, and returns whether a search may find any of them. The
    /// segment stays suspect only after a further read error.
    fn repeat_failed_reads(&self, first_height: u64) -> bool {
        let heights = compute_height_range(first_height).filter(|&height| self.is_damaged(height));
        let errors = Vec::from_iter(heights.filter_map(|height| self.read(height).err()));
        if errors.iter().all(StorageError::is_corruption) {
            self.suspect_segments.lock().remove(&first_height);
        }
        // Any client's read of a lost height makes a segment suspect, and must not cost a search.
        let is_complete =
            || self.load_segment(self.index.read(), first_height)?.check_is_complete();
        !errors.is_empty() && !is_complete().unwrap_or(false)
    }

    /// Removes `file` if the log durably has `kept_heights`, the only ones that it may hold.
    fn remove_if_superseded(&self, file: KeptFile, kept_heights: &[u64]) -> Result<()> {
        if !kept_heights.iter().all(|&height| self.has_record(height)) {
            return Ok(());
        }
        self.sync()?;
        let _rewrite_guard = self.rewrite_lock.lock();
        self.write_guard.lock().run_write(|| {
            // A rewrite may have lost a record since its read.
            match kept_heights.iter().all(|&height| self.is_intact(height)) {
                true => self.kept_files.remove_file(&self.directory, file),
                false => Ok(()),
            }
        })
    }

    fn load_kept_file(&self, file: KeptFile) -> Result<Segment> {
        Segment::load(DataFile::open_read_only(&file.get_path(&self.directory))?, file.first_height)
    }

    fn has_record(&self, height: u64) -> bool {
        matches!(self.read(height), Ok(Some(_)))
    }
}
