//! The safety log on disk: loading, appending, compaction and explicit recovery.

use std::path::Path;

use anyhow::{Context, Result};
use dervanta_consensus::{SafetyRecord, SafetyState};
use dervanta_storage::{DirectoryLock, OpenedSafetyLog, SafetyLog};
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use tracing::warn;

use crate::keys::KeyDirectory;

/// The log is rewritten when it has grown by this much, about every seventh full-load block.
const COMPACTION_GROWTH_BYTES: u64 = 8 * 1024 * 1024;

pub(crate) struct SafetyJournal {
    log: SafetyLog,
    compacted_size_bytes: u64,
    /// Two processes on one log would sign conflicting votes.
    _lock: DirectoryLock,
}

impl SafetyJournal {
    /// Opens the log. A missing or corrupt one is replaced by one that is marked incomplete.
    pub fn open(key_directory: &Path) -> Result<(Self, SafetyState)> {
        let path = KeyDirectory::open(key_directory)?.get_safety_log_path();
        let lock = DirectoryLock::acquire(key_directory)?;
        let replace_log = |cause: &str| {
            warn!(path = %path.display(), cause, "the safety log is lost");
            let records = vec![encode_versioned(&SafetyRecord::MarkedIncomplete)];
            SafetyLog::create(&path, &records).map(|log| (log, records))
        };
        let (log, records) = match SafetyLog::open(&path)? {
            OpenedSafetyLog::Intact { log, records } => (log, records),
            OpenedSafetyLog::Missing => replace_log("the file does not exist")?,
            OpenedSafetyLog::Corrupt { cause } => replace_log(&cause)?,
        };
        let records = records.into_iter().map(|bytes| decode_versioned(&bytes));
        let records: Vec<SafetyRecord> = records
            .collect::<Result<_, _>>()
            .with_context(|| format!("cannot decode a record of {}", path.display()))?;
        let state = SafetyState::from_records(records);
        Ok((Self { log, compacted_size_bytes: 0, _lock: lock }, state))
    }

    pub fn append_record(&mut self, record: &SafetyRecord) -> Result<()> {
        Ok(self.log.append(&encode_versioned(record))?)
    }

    pub fn sync_records(&mut self) -> Result<()> {
        Ok(self.log.sync()?)
    }

    /// Rewrites the log if it has grown enough. `state` reflects every appended record.
    pub fn compact_records(&mut self, state: &SafetyState) -> Result<()> {
        if self.log.get_size_bytes() > self.compacted_size_bytes + COMPACTION_GROWTH_BYTES {
            self.log
                .rewrite(&state.to_records().iter().map(encode_versioned).collect::<Vec<_>>())?;
            self.compacted_size_bytes = self.log.get_size_bytes();
        }
        Ok(())
    }
}

/// Clears the incomplete mark of a stopped node's safety log, and returns whether it was set.
///
/// The node may then repeat a height at which it has voted before, so it counts as faulty until
/// that height is final.
pub fn recover_safety_log(key_directory: &Path) -> Result<bool> {
    let (mut journal, state) = SafetyJournal::open(key_directory)?;
    if state.is_incomplete() {
        journal.append_record(&SafetyRecord::MarkedComplete)?;
        journal.sync_records()?;
    }
    Ok(state.is_incomplete())
}
