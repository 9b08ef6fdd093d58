//! Limits the clients' reads that wait for one file, so that a stalled file cannot take every thread.

use std::collections::BTreeMap;

use dervanta_storage::HeightLog;
use dervanta_types::Height;
use parking_lot::Mutex;

/// It exceeds the number of disk reads that the API runs at once while none is stalled.
const MAX_SEGMENT_READER_COUNT: usize = 32;

/// The file of the record already has [`MAX_SEGMENT_READER_COUNT`] unfinished reads.
#[derive(Debug)]
pub(crate) struct StalledSegment;

/// The number of unfinished reads, by the name of their log and the first height of their segment.
#[derive(Default)]
pub(crate) struct SegmentReaders(Mutex<BTreeMap<(&'static str, u64), usize>>);

impl SegmentReaders {
    /// Runs `read`, which reads the record of `height` in `log`.
    pub fn run_read<T>(
        &self,
        (log_name, log): (&'static str, &HeightLog),
        height: Height,
        read: impl FnOnce() -> T,
    ) -> Result<T, StalledSegment> {
        let Some(first_height) = log.find_segment(height.0) else { return Ok(read()) };
        let key = (log_name, first_height);
        match self.0.lock().entry(key).or_default() {
            &mut MAX_SEGMENT_READER_COUNT => return Err(StalledSegment),
            reader_count => *reader_count += 1,
        }
        let value = read();
        self.0.lock().retain(|&other_key, reader_count| {
            *reader_count -= usize::from(other_key == key);
            *reader_count > 0
        });
        Ok(value)
    }
}
