//! Appends to the safety log, and compacts it.

use dervanta_consensus::SafetyRecord;
use dervanta_storage::{Result, SafetyLog};
use dervanta_types::Height;
use dervanta_types::encoding::encode_versioned;

/// The log is rewritten once it exceeds both this size and [`COMPACTION_FACTOR`] times its size
/// after the last rewrite.
pub(super) const MIN_COMPACTION_BYTES: u64 = 128 * 1024;
const COMPACTION_FACTOR: u64 = 5;
pub(super) const MAX_COMPACTION_INTERVAL_HEIGHTS: u64 = 32;

/// Work for a [`SafetyLogWriter`].
pub enum SafetyLogCommand {
    /// Appends a record.
    Append(SafetyRecord),
    /// Makes every earlier record durable. It holds a sequence number.
    Sync(u64),
    /// Offers records that are equivalent to all earlier ones, at the newest certified height.
    Compact(Height, Vec<SafetyRecord>),
}

/// The component that waits for the disk of the safety log.
pub struct SafetyLogWriter {
    /// The log is rewritten after this many heights, whatever its size. A backup that is written
    /// over the log is recognized only if a rewrite has followed it.
    pub max_compaction_interval: u64,
    log: SafetyLog,
    max_size_bytes: u64,
    compacted_height: Height,
}

impl SafetyLogWriter {
    /// Continues `log`.
    pub fn new(log: SafetyLog) -> Self {
        Self {
            max_compaction_interval: MAX_COMPACTION_INTERVAL_HEIGHTS,
            log,
            max_size_bytes: MIN_COMPACTION_BYTES,
            compacted_height: Height(0),
        }
    }

    /// Carries out `command`. After a sync it returns the sequence number for
    /// [`ConsensusInput::Persisted`](crate::ConsensusInput::Persisted). After an error the node
    /// must stop.
    pub fn run_command(&mut self, command: &SafetyLogCommand) -> Result<Option<u64>> {
        match command {
            SafetyLogCommand::Append(record) => {
                self.log.append(&encode_versioned(record))?;
                // This overlaps with the notarization, so the prepare vote syncs only itself.
                if matches!(record, SafetyRecord::Block(..)) {
                    self.log.sync()?;
                }
            }
            SafetyLogCommand::Sync(sequence) => return self.log.sync().map(|()| Some(*sequence)),
            SafetyLogCommand::Compact(height, records) => self.compact_if_due(*height, records)?,
        }
        Ok(None)
    }

    fn compact_if_due(&mut self, height: Height, records: &[SafetyRecord]) -> Result<()> {
        if self.log.get_size_bytes() > self.max_size_bytes
            || height.0.abs_diff(self.compacted_height.0) >= self.max_compaction_interval
        {
            self.log.rewrite(&Vec::from_iter(records.iter().map(encode_versioned)))?;
            self.compacted_height = height;
            self.max_size_bytes =
                MIN_COMPACTION_BYTES.max(COMPACTION_FACTOR * self.log.get_size_bytes());
        }
        Ok(())
    }
}
