//! Appends to the safety log, and compacts it.

use dervanta_consensus::SafetyRecord;
use dervanta_storage::{Result, SafetyLog};
use dervanta_types::Height;
use dervanta_types::encoding::encode_versioned;

/// Bounds what the log gains between two rewrites, all of which a start reads into memory.
const MAX_GROWTH_BYTES: u64 = 64 << 20;

/// When the log is rewritten.
#[derive(Debug, Clone, Copy)]
pub struct CompactionPolicy {
    /// A log is oversized once it exceeds both this size and the one of `growth_factor`.
    pub min_bytes: u64,
    /// The log may grow to this many times its size after the last rewrite. A rewrite copies the
    /// prepared body, so it adds about one copy for this many bodies.
    pub growth_factor: u64,
    /// The log is rewritten after this many heights, whatever its size. A backup that is written
    /// over the log is recognized only if a rewrite has followed it.
    pub max_height_count: u64,
}

impl Default for CompactionPolicy {
    fn default() -> Self {
        Self { min_bytes: 128 * 1024, growth_factor: 32, max_height_count: 32 }
    }
}

/// The answer to a [`SafetyLogCommand::Sync`].
#[derive(Debug, Clone, Copy)]
pub struct SyncReport {
    /// The sequence number of the command.
    pub sequence: u64,
    /// Whether the writer needs a [`SafetyLogCommand::Compact`] because of the log's size.
    pub is_oversized: bool,
}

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
    log: SafetyLog,
    policy: CompactionPolicy,
    max_size_bytes: u64,
    compacted_height: Height,
}

impl SafetyLogWriter {
    /// Continues `log`.
    pub fn new(log: SafetyLog, policy: CompactionPolicy) -> Self {
        Self { log, policy, max_size_bytes: policy.min_bytes, compacted_height: Height(0) }
    }

    /// Carries out `command`. After a sync it returns the report for
    /// [`ConsensusInput::Persisted`](crate::ConsensusInput::Persisted). After an error the node
    /// must stop.
    pub fn run_command(&mut self, command: &SafetyLogCommand) -> Result<Option<SyncReport>> {
        match command {
            SafetyLogCommand::Append(record) => self.log.append(&encode_versioned(record))?,
            SafetyLogCommand::Sync(sequence) => {
                self.log.sync()?;
                return Ok(Some(SyncReport {
                    sequence: *sequence,
                    is_oversized: self.is_oversized(),
                }));
            }
            SafetyLogCommand::Compact(height, records) => self.compact_if_due(*height, records)?,
        }
        Ok(None)
    }

    fn is_oversized(&self) -> bool {
        self.log.get_size_bytes() > self.max_size_bytes
    }

    fn compact_if_due(&mut self, height: Height, records: &[SafetyRecord]) -> Result<()> {
        if self.is_oversized()
            || height.0.abs_diff(self.compacted_height.0) >= self.policy.max_height_count
        {
            self.log.rewrite(&Vec::from_iter(records.iter().map(encode_versioned)))?;
            self.compacted_height = height;
            let size_bytes = self.log.get_size_bytes();
            let max_bytes =
                (self.policy.growth_factor * size_bytes).min(size_bytes + MAX_GROWTH_BYTES);
            self.max_size_bytes = self.policy.min_bytes.max(max_bytes);
        }
        Ok(())
    }
}
