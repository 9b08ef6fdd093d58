//! A log with one record for each consecutive height.
//!
//! A segment file is named by its first height and covers the heights up to the next file. Only
//! the last segment, the tail, can hold unsynced records. Apart from appends, every change is a
//! sequence of durable renames and removals, each of which leaves a contiguous range. A height
//! inside that range may have a lost record, so a gap never costs the records around it.

mod kept_files;
mod repair;
mod salvage;
mod segment;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};

use self::kept_files::{KeptFiles, Trust};
pub use self::repair::HeightSet;
use self::segment::{MAX_SEGMENT_HEIGHTS, Segment, compute_height_range};
use crate::error::{Result, StorageError, discard_corruption};
use crate::file_system::{DataFile, HeightDirectory, StoragePath};
use crate::record::{Payload, RecordReader, validate_payload_size};
use crate::write_guard::WriteGuard;

/// Maximum size of one record in a [`HeightLog`].
pub const MAX_HEIGHT_RECORD_BYTES: usize = 1024 << 20;
/// Number of segments whose sizes an estimate reads.
const ESTIMATE_SAMPLE_COUNT: u64 = 16;

/// A durable map from a contiguous range of heights to records.
///
/// Writes are serialized. Reads run concurrently, never wait for a write or an fsync, and return
/// records that are appended but not yet synced.
#[derive(Debug)]
pub struct HeightLog {
    directory: HeightDirectory,
    /// Held while a segment is rewritten or pruned. It is taken before `write_guard`.
    rewrite_lock: Mutex<()>,
    /// Held for the whole of each write operation, except the copies of [`Self::write_batch`].
    write_guard: Mutex<WriteGuard>,
    /// Never held during a write or an fsync. A segment leaves the index before its file is removed.
    index: RwLock<SegmentIndex>,
    /// No other lock is taken while it is held.
    damaged_heights: Mutex<HeightSet>,
    /// The first heights of the segments in which a read has failed since the last salvage.
    suspect_segments: Mutex<BTreeSet<u64>>,
    kept_files: KeptFiles,
}

#[derive(Debug)]
struct SegmentIndex {
    /// The first height of every segment, including the tail.
    first_heights: BTreeSet<u64>,
    /// The last segment, which is the only one kept open. `None` if the log is empty.
    tail: Option<Segment>,
}

impl SegmentIndex {
    fn get_range(&self) -> Option<RangeInclusive<u64>> {
        Some(*self.first_heights.first()?..=self.tail.as_ref()?.get_last_height())
    }

    /// Returns the first height of the segment that covers `height`.
    fn find_segment(&self, height: u64) -> Option<u64> {
        let first_height = self.first_heights.range(..=height).next_back()?;
        self.get_range()?.contains(&height).then_some(*first_height)
    }
}

impl HeightLog {
    /// Opens or creates the log in `directory` and discards a torn tail.
    ///
    /// Only the last segment and the kept files are opened. Damage is reported by [`read`](Self::read).
    pub fn open(directory: impl Into<StoragePath>) -> Result<Self> {
        let (directory, first_heights) = HeightDirectory::open(directory.into(), "segment")?;
        let kept_files = KeptFiles::new(&directory);
        let tail =
            first_heights.last().map(|&height| recover_tail(&directory, &kept_files, height));
        let log = Self::from_parts(directory, kept_files, first_heights, tail.transpose()?);
        log.kept_files.keep_abandoned_files(&log.directory)?;
        log.restore_kept_records()?;
        log.sync()?;
        Ok(log)
    }

    /// Opens the log in `directory` for reads, and changes no file.
    pub fn open_read_only(directory: impl Into<StoragePath>) -> Result<Self> {
        let (directory, first_heights) =
            HeightDirectory::open_read_only(directory.into(), "segment")?;
        let tail = first_heights.last().map(|&height| {
            Segment::load(DataFile::open_read_only(&directory.get_file_path(height))?, height)
        });
        let kept_files = KeptFiles::new(&directory);
        Ok(Self::from_parts(directory, kept_files, first_heights, tail.transpose()?))
    }

    fn from_parts(
        directory: HeightDirectory,
        kept_files: KeptFiles,
        first_heights: BTreeSet<u64>,
        tail: Option<Segment>,
    ) -> Self {
        let log = Self {
            rewrite_lock: Mutex::default(),
            write_guard: Mutex::new(WriteGuard::new(directory.get_path())),
            index: RwLock::new(SegmentIndex { first_heights, tail }),
            damaged_heights: Mutex::default(),
            suspect_segments: Mutex::default(),
            kept_files,
            directory,
        };
        log.mark_lost_segments();
        log
    }

    /// Returns the stored heights, including damaged ones, or `None` if the log is empty.
    pub fn get_range(&self) -> Option<RangeInclusive<u64>> {
        self.index.read().get_range()
    }

    /// Returns the verified record of `height`, or `None` if `height` is outside the range.
    ///
    /// A damaged or lost record is a [`StorageError::Corrupt`]; see [`repair`](Self::repair).
    pub fn read(&self, height: u64) -> Result<Option<Vec<u8>>> {
        let Some(result) = self.read_from_segments(height, Segment::read) else { return Ok(None) };
        self.record_read(height, &result);
        result.map(Some)
    }

    /// Returns the first height of the segment that covers `height`, without a disk read.
    pub fn find_segment(&self, height: u64) -> Option<u64> {
        self.index.read().find_segment(height)
    }

    /// Opens the record of `height` for partial reads, or returns `None` if `height` is outside the range.
    pub fn open_record(&self, height: u64) -> Result<Option<RecordReader>> {
        self.read_from_segments(height, Segment::open_record).transpose()
    }

    /// Applies `read` to the segment that covers `height`, or returns `None` if there is none. If the
    /// record is corrupt there, an overlapping segment may supply it.
    fn read_from_segments<T>(
        &self,
        height: u64,
        read: impl Fn(&Segment, u64) -> Result<T>,
    ) -> Option<Result<T>> {
        let index = self.index.read();
        let first_height = index.find_segment(height)?;
        match self.load_segment(index, first_height).and_then(|segment| read(&segment, height)) {
            Err(_) if self.index.read().find_segment(height) != Some(first_height) => {
                self.read_from_segments(height, read)
            }
            Err(error) if error.is_corruption() => {
                let mut segments = self.iter_overlapping_segments(first_height, height);
                Some(segments.find_map(|segment| read(&segment, height).ok()).ok_or(error))
            }
            result => Some(result),
        }
    }

    /// Returns the readable segments that start below `first_height` and yet reach `height`. They exist
    /// after an interrupted repair of an unreadable segment, and in a directory that was copied over an
    /// earlier copy with other segment boundaries.
    fn iter_overlapping_segments(
        &self,
        first_height: u64,
        height: u64,
    ) -> impl Iterator<Item = Segment> {
        let min_height = height.saturating_sub(MAX_SEGMENT_HEIGHTS as u64 - 1).min(first_height);
        let heights = Vec::from_iter(
            self.index.read().first_heights.range(min_height..first_height).copied(),
        );
        (heights.into_iter())
            .filter_map(|first_height| self.load_segment(self.index.read(), first_height).ok())
            .filter(move |segment| segment.get_last_height() >= height)
    }

    /// Appends `record`, which is durable after the next [`sync`](Self::sync).
    ///
    /// `height` must follow the last height, unless the log is empty.
    pub fn append(&self, height: u64, record: &[u8]) -> Result<()> {
        self.append_payload(height, record)
    }

    /// Performs [`append`](Self::append) for a record in several parts.
    pub fn append_payload(&self, height: u64, record: &(impl Payload + ?Sized)) -> Result<()> {
        self.write_guard.lock().run_write(|| {
            validate_payload_size(self.directory.get_path(), record, MAX_HEIGHT_RECORD_BYTES)?;
            self.append_record(height, record)
        })
    }

    fn append_record(&self, height: u64, record: &(impl Payload + ?Sized)) -> Result<()> {
        let tail = match self.get_tail() {
            None => self.create_segment(height, Some(record))?,
            Some(tail) if tail.get_last_height().checked_add(1) != Some(height) => {
                let last_height = tail.get_last_height();
                let cause = format!("height {height} does not follow last_height {last_height}");
                return Err(self.create_input_error("append to", cause));
            }
            Some(mut tail) if tail.has_capacity(height, record) => {
                tail.append(record)?;
                tail
            }
            Some(mut tail) => {
                tail.sync()?;
                self.create_segment(height, Some(record))?
            }
        };
        self.mark_intact(height);
        self.insert_segment(tail);
        Ok(())
    }

    /// Makes every record durable with one fdatasync, or with none if they already are.
    pub fn sync(&self) -> Result<()> {
        self.write_guard.lock().run_write(|| {
            if let Some(mut tail) = self.get_tail() {
                tail.sync()?;
                self.insert_segment(tail);
            }
            Ok(())
        })
    }

    /// Durably removes the records above `height`. A crash leaves a prefix of the old range.
    pub fn truncate_after(&self, height: u64) -> Result<()> {
        let _rewrite_guard = self.rewrite_lock.lock();
        self.write_guard.lock().run_write(|| {
            self.kept_files.revoke_trust(&self.directory)?;
            if self.get_range().is_none_or(|range| *range.end() <= height) {
                return Ok(());
            }
            let index = self.index.read();
            let Some(first_height) = index.find_segment(height) else {
                drop(index);
                return self.remove_all_segments();
            };
            let segment = match discard_corruption(self.load_segment(index, first_height))? {
                Some(segment) if segment.get_record_index(height).is_some() => segment,
                // The file that held `height` is lost, but the range must still end there.
                _ => self.create_segment::<[u8]>(height, None)?,
            };
            for segment in self.iter_overlapping_segments(segment.get_first_height(), height + 1) {
                self.rewrite_without(&segment, height, None)?;
            }
            let removed_heights = {
                let mut index = self.index.write();
                index.first_heights.insert(segment.get_first_height());
                index.tail = Some(segment.get_view_until(height));
                index.first_heights.split_off(&(height + 1))
            };
            self.remove_files(removed_heights.into_iter().rev())?;
            self.insert_segment(self.rewrite_without(&segment, height, None)?);
            Ok(())
        })
    }

    /// Durably removes the segments that hold only heights below `height`, except the last segment.
    /// A crash leaves a suffix of the old range.
    ///
    /// An append waits for at most one removal.
    pub fn prune_before(&self, height: u64) -> Result<()> {
        let _rewrite_guard = self.rewrite_lock.lock();
        let mut write_guard = self.write_guard.lock();
        while write_guard.run_write(|| self.remove_first_segment(height))? {
            MutexGuard::bump(&mut write_guard);
        }
        let min_height = self.get_range().map_or(0, |range| height.min(*range.start()));
        (self.kept_files.list_files().into_iter())
            .filter(|file| *compute_height_range(file.first_height).end() < min_height)
            .try_for_each(|file| {
                write_guard.run_write(|| self.kept_files.remove_file(&self.directory, file))
            })
    }

    /// Returns whether the second segment starts at or below `height`, and the first cannot supply a
    /// record from there on.
    fn is_first_segment_obsolete(&self, height: u64) -> bool {
        let index = self.index.read();
        let mut first_heights = index.first_heights.range(..=height).copied();
        let (Some(first_height), Some(_)) = (first_heights.next(), first_heights.next()) else {
            return false;
        };
        *compute_height_range(first_height).end() < height
            || match self.load_segment(index, first_height) {
                Ok(segment) => segment.get_last_height() < height,
                Err(error) => error.is_corruption(),
            }
    }

    /// Removes the first segment if it holds only heights below `height`, and returns whether it does.
    fn remove_first_segment(&self, height: u64) -> Result<bool> {
        let removed_height = (self.is_first_segment_obsolete(height))
            .then(|| self.index.write().first_heights.pop_first())
            .flatten();
        if let Some(last_height) = self.get_range().and_then(|range| range.start().checked_sub(1)) {
            self.damaged_heights.lock().remove(0..=last_height);
        }
        self.remove_files(removed_height).map(|()| removed_height.is_some())
    }

    /// Returns the first height and the size in bytes of each segment whose size is readable.
    pub fn list_segment_sizes(&self) -> Vec<(u64, u64)> {
        let first_heights = self.index.read().first_heights.clone();
        Vec::from_iter(first_heights.into_iter().filter_map(|height| {
            Some((height, self.directory.get_file_path(height).read_size_bytes().ok()??))
        }))
    }

    /// Estimates the size of `heights` from evenly spaced segments, unless one is not stored.
    pub fn estimate_bytes(&self, heights: RangeInclusive<u64>) -> Option<u64> {
        let height_count = heights.end().checked_sub(*heights.start())?.checked_add(1)?;
        let read_sample = |sample_index: u64| {
            let height =
                heights.start() + height_count.checked_mul(sample_index)? / ESTIMATE_SAMPLE_COUNT;
            let (first_height, end_height) = {
                let index = self.index.read();
                let first_height = index.find_segment(height)?;
                let next_height = index.first_heights.range(first_height..).nth(1).copied();
                (first_height, next_height.unwrap_or(index.get_range()?.end() + 1))
            };
            let size_bytes =
                self.directory.get_file_path(first_height).read_size_bytes().ok()??;
            Some(size_bytes / (end_height - first_height))
        };
        let total_bytes: u64 = (0..ESTIMATE_SAMPLE_COUNT).map(read_sample).sum::<Option<_>>()?;
        Some((total_bytes / ESTIMATE_SAMPLE_COUNT).saturating_mul(height_count))
    }

    /// Durably removes every record. A crash leaves a prefix of the old range.
    pub fn clear(&self) -> Result<()> {
        let _rewrite_guard = self.rewrite_lock.lock();
        self.write_guard.lock().run_write(|| {
            self.kept_files.revoke_trust(&self.directory)?;
            self.remove_all_segments()
        })
    }

    fn get_tail(&self) -> Option<Segment> {
        self.index.read().tail.clone()
    }

    /// Releases `index` before it opens the file, so that a slow disk delays no append. Unless the
    /// caller holds `write_guard`, a missing file may therefore have been removed meanwhile.
    fn load_segment(
        &self,
        index: RwLockReadGuard<'_, SegmentIndex>,
        first_height: u64,
    ) -> Result<Segment> {
        if let Some(tail) = &index.tail
            && tail.get_first_height() == first_height
        {
            return Ok(tail.clone());
        }
        let path = self.directory.get_file_path(first_height);
        drop(index);
        match DataFile::open_read_only(&path) {
            Err(error) if error.is_file_missing() => {
                Err(StorageError::new_corrupt(path.get_path(), "segment file is missing"))
            }
            result => Segment::load(result?, first_height),
        }
    }

    /// Creates a segment that holds only `height`. A `record` of `None` is recorded as lost.
    fn create_segment<P: Payload + ?Sized>(
        &self,
        height: u64,
        record: Option<&P>,
    ) -> Result<Segment> {
        Segment::create(&self.directory.get_file_path(height), height, height, |_| Ok(record))
    }

    /// Performs [`Segment::rewrite`] with `replacements`.
    fn rewrite_with(
        &self,
        segment: &Segment,
        last_height: u64,
        replacements: &[(u64, &[u8])],
    ) -> Result<Segment> {
        let keep_file = |trust| self.keep_segment(segment.get_first_height(), trust);
        segment.rewrite(last_height, replacements, None, keep_file)
    }

    /// Performs [`Segment::rewrite`] to remove records, which no kept file may then restore.
    fn rewrite_without(
        &self,
        segment: &Segment,
        last_height: u64,
        erased_heights: Option<&RangeInclusive<u64>>,
    ) -> Result<Segment> {
        let keep_file = |_| self.keep_segment(segment.get_first_height(), Trust::Unverified);
        segment.rewrite(last_height, &[], erased_heights, keep_file)
    }

    fn keep_segment(&self, first_height: u64, trust: Trust) -> Result<()> {
        self.kept_files.keep_segment(&self.directory, first_height, trust)
    }

    /// Makes a new or changed segment visible to readers.
    fn insert_segment(&self, segment: Segment) {
        let mut index = self.index.write();
        index.first_heights.insert(segment.get_first_height());
        if index.first_heights.last() == Some(&segment.get_first_height()) {
            let previous_tail = index.tail.replace(segment);
            // Closing a replaced file frees its blocks, which must not delay readers.
            drop(index);
            drop(previous_tail);
        }
    }

    fn remove_all_segments(&self) -> Result<()> {
        let empty_index = SegmentIndex { first_heights: BTreeSet::new(), tail: None };
        let removed_index = std::mem::replace(&mut *self.index.write(), empty_index);
        self.remove_files(removed_index.first_heights.into_iter().rev())
    }

    /// Each removal is durable before the next starts, so that a crash cannot leave a gap.
    fn remove_files(&self, first_heights: impl IntoIterator<Item = u64>) -> Result<()> {
        first_heights.into_iter().try_for_each(|height| self.directory.remove_file(height))
    }

    fn create_input_error(&self, operation: &'static str, cause: String) -> StorageError {
        StorageError::new_invalid_input(operation, self.directory.get_path(), cause)
    }
}

/// Opens the last segment, and rewrites it if it has unsynced bytes or a damaged header.
///
/// An fsync is not sufficient for unsynced records: if the previous process stopped on a failed
/// fsync, the page cache can hold records that are marked clean but are not on disk.
///
/// An unreadable segment becomes a kept file, and the log then ends at `first_height`.
fn recover_tail(
    directory: &HeightDirectory,
    kept_files: &KeptFiles,
    first_height: u64,
) -> Result<Segment> {
    let path = directory.get_file_path(first_height);
    let keep_file = |trust| kept_files.keep_segment(directory, first_height, trust);
    match DataFile::open_writable(&path).and_then(|file| Segment::load(file, first_height)) {
        Ok(tail) if tail.check_is_complete()? => Ok(tail),
        Ok(tail) => tail.rewrite(tail.get_last_height(), &[], None, keep_file),
        Err(error) if error.is_unreadable() => {
            kept_files.keep_unreadable_segment(directory, first_height, &error)?;
            let path = directory.get_file_path(first_height);
            Segment::create(&path, first_height, first_height, |_| Ok(None::<&[u8]>))
        }
        Err(error) => Err(error),
    }
}
