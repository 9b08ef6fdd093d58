//! The safety log on disk: loading, appending and compaction.

#[cfg(test)]
mod tests;
mod tracker;
mod writer;

use anyhow::{Context, Result};
use dervanta_consensus::{SafetyRecord, SafetyState};
use dervanta_storage::{LogOrigin, OpenedSafetyLog, SafetyLog, StoragePath};
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use tracing::warn;

pub(crate) use self::tracker::LogTracker;
pub use self::writer::{CompactionPolicy, SafetyLogCommand, SafetyLogWriter, SyncReport};

/// Opens the log at `path`, and binds it to a new file. A missing or corrupt log is replaced. It is
/// marked incomplete unless it was intact and in the file to which it was written.
pub fn open_safety_log(path: &StoragePath) -> Result<(SafetyLog, SafetyState)> {
    let displayed_path = path.get_path().display();
    let report_loss = |cause: &str| {
        warn!(event = "safety_log_lost", path = %displayed_path, cause, "the safety log is lost");
        (Vec::new(), None)
    };
    let (mut records, origin) = match SafetyLog::open(path.clone())? {
        OpenedSafetyLog::Intact { log, records } => (records, Some(log.get_origin())),
        OpenedSafetyLog::Missing => report_loss("the file does not exist"),
        OpenedSafetyLog::Corrupt { cause } => report_loss(&cause),
    };
    if matches!(origin, Some(LogOrigin::Copy | LogOrigin::Unknown)) {
        warn!(
            event = "safety_log_copied",
            path = %displayed_path,
            "the safety log lacks the identity of its file, as a copy does, so it may lack votes"
        );
    }
    if origin != Some(LogOrigin::Original) {
        records.push(encode_versioned(&SafetyRecord::MarkedIncomplete));
    }
    let decoded_records: Vec<SafetyRecord> =
        (records.iter().map(|bytes| decode_versioned(bytes)).collect::<Result<_, _>>())
            .with_context(|| format!("cannot decode a record of {displayed_path}"))?;
    // With a new file for each run, a backup of an earlier run is a copy even if it is written
    // over this file.
    Ok((SafetyLog::create(path.clone(), &records)?, SafetyState::from_records(decoded_records)))
}
