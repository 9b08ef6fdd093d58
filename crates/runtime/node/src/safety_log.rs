//! The safety log on disk: loading, appending, compaction and explicit recovery.

use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, anyhow};
use dervanta_consensus::{SafetyRecord, SafetyState};
use dervanta_storage::{DirectoryLock, OpenedSafetyLog, SafetyLog};
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use dervanta_types::{Height, View};
use tracing::warn;

use crate::keys::KeyDirectory;

/// The log is rewritten once it exceeds both this size and [`COMPACTION_FACTOR`] times its size
/// after the last rewrite.
const MIN_COMPACTION_BYTES: u64 = 128 * 1024;
const COMPACTION_FACTOR: u64 = 5;
/// The log is also rewritten after this many heights, whatever its size. A backup that is written
/// over the log is recognized only if a rewrite has followed it.
const MAX_COMPACTION_INTERVAL_HEIGHTS: u64 = 32;
const MAX_QUEUED_COMMAND_COUNT: usize = 1024;

enum Command {
    Append(SafetyRecord),
    /// Answers once every earlier record is durable.
    Sync(SyncSender<()>),
    /// Offers records that are equivalent to all earlier ones, at the newest certified height.
    Compact(Height, Vec<SafetyRecord>),
}

/// A handle to the thread that writes the log. The replica thus goes on while a block is stored.
pub(crate) struct SafetyJournal {
    commands: SyncSender<Command>,
    thread: Option<JoinHandle<Result<()>>>,
    /// The view of the newest certificate.
    certified_view: Option<(Height, View)>,
    /// The value of `certified_view` at the last [`Command::Compact`].
    compacted_view: Option<(Height, View)>,
    /// Two processes on one log would sign conflicting votes.
    _lock: DirectoryLock,
}

impl SafetyJournal {
    /// Opens the log. A missing or corrupt one is replaced, and then it or a copy is marked
    /// incomplete.
    pub fn open(key_directory: &Path) -> Result<(Self, SafetyState)> {
        Self::open_for_chain(key_directory, None)
    }

    /// Opens the log like [`open`](Self::open). An empty log of an earlier release also counts as
    /// a copy if its file is newer than `genesis_timestamp_ms`: a genesis validator creates the
    /// original before that time, and a later validator waits for its restart fence. So does the
    /// empty log of a relaunch registration after that time, which repeats an earlier one.
    pub fn open_for_chain(
        key_directory: &Path,
        genesis_timestamp_ms: Option<u64>,
    ) -> Result<(Self, SafetyState)> {
        let keys = KeyDirectory::open(key_directory)?;
        let (path, marker_path) = (keys.get_safety_log_path(), keys.get_relaunch_marker_path());
        let lock = DirectoryLock::acquire(key_directory)?;
        let replace_log = |cause: &str| {
            warn!(event = "safety_log_lost", path = %path.display(), cause, "the safety log is lost");
            let records = vec![encode_versioned(&SafetyRecord::MarkedIncomplete)];
            SafetyLog::create(&path, &records).map(|log| (log, records))
        };
        let (mut log, mut records) = match SafetyLog::open(&path)? {
            OpenedSafetyLog::Intact { log, records } => (log, records),
            OpenedSafetyLog::Missing => replace_log("the file does not exist")?,
            OpenedSafetyLog::Corrupt { cause } => replace_log(&cause)?,
        };
        let mut is_copy = log.is_copy();
        if let Some(timestamp_ms) = genesis_timestamp_ms
            && records.is_empty()
        {
            is_copy |= !log.is_bound()? && is_file_newer(&path, timestamp_ms)?;
            is_copy |= marker_path.try_exists()? && is_file_newer(&marker_path, timestamp_ms)?;
        }
        if is_copy {
            warn!(
                event = "safety_log_copied",
                path = %path.display(),
                "the safety log is a restored or moved copy, so it may lack votes"
            );
            records.push(encode_versioned(&SafetyRecord::MarkedIncomplete));
        }
        let decoded_records: Vec<SafetyRecord> =
            (records.iter().map(|bytes| decode_versioned(bytes)).collect::<Result<_, _>>())
                .with_context(|| format!("cannot decode a record of {}", path.display()))?;
        let state = SafetyState::from_records(decoded_records);
        // With a new file for each run, a backup of an earlier run is a copy even if it is written
        // over this file.
        log.rewrite(&records)?;
        let (commands, receiver) = sync_channel(MAX_QUEUED_COMMAND_COUNT);
        let builder = thread::Builder::new().name("safety-log".into());
        let thread = Some(builder.spawn(move || run_commands(log, receiver))?);
        Ok((
            Self { commands, thread, certified_view: None, compacted_view: None, _lock: lock },
            state,
        ))
    }

    /// Queues `record`. A later call reports a failure to write it.
    pub fn append_record(&mut self, record: &SafetyRecord) -> Result<()> {
        if let SafetyRecord::Certificate(certificate)
        | SafetyRecord::NotarizedCertificate(certificate, _) = record
        {
            self.certified_view = Some((certificate.vote.height, certificate.vote.view));
        }
        self.send_command(Command::Append(record.clone()))
    }

    /// Returns once every appended record is durable.
    pub fn sync_records(&mut self) -> Result<()> {
        let (sender, receiver) = sync_channel(1);
        self.send_command(Command::Sync(sender))?;
        receiver.recv().map_err(|_| self.take_failure())
    }

    /// Lets the log be rewritten after the first certificate of each view, when the disk is idle
    /// for a round of votes. `state` reflects every appended record.
    pub fn compact_records(&mut self, state: &SafetyState) -> Result<()> {
        if self.compacted_view == self.certified_view {
            return Ok(());
        }
        self.compacted_view = self.certified_view;
        let (height, _) = self.certified_view.unwrap_or_default();
        self.send_command(Command::Compact(height, state.to_records()))
    }

    fn send_command(&mut self, command: Command) -> Result<()> {
        self.commands.send(command).map_err(|_| self.take_failure())
    }

    /// Returns the error with which the thread has ended.
    fn take_failure(&mut self) -> anyhow::Error {
        let error = self.thread.take().and_then(|thread| thread.join().ok()?.err());
        error.unwrap_or_else(|| anyhow!("the thread of the safety log has ended"))
    }
}

impl Drop for SafetyJournal {
    /// Holds the directory lock until the thread has written its last record.
    fn drop(&mut self) {
        self.commands = sync_channel(0).0;
        _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Returns whether the file at `path` was created or modified after `timestamp_ms`.
fn is_file_newer(path: &Path, timestamp_ms: u64) -> Result<bool> {
    let metadata = path.metadata().with_context(|| format!("cannot stat {}", path.display()))?;
    Ok([metadata.created(), metadata.modified()]
        .into_iter()
        .filter_map(|time| time.ok()?.duration_since(UNIX_EPOCH).ok())
        .any(|time| time.as_millis() > timestamp_ms.into()))
}

fn run_commands(mut log: SafetyLog, commands: Receiver<Command>) -> Result<()> {
    let (mut max_size_bytes, mut compacted_height) = (MIN_COMPACTION_BYTES, Height(0));
    for command in commands {
        match command {
            Command::Append(record) => {
                log.append(&encode_versioned(&record))?;
                // This overlaps with the notarization, so the prepare vote syncs only itself.
                if matches!(record, SafetyRecord::Block(..)) {
                    log.sync()?;
                }
            }
            Command::Sync(sender) => _ = log.sync().map(|()| sender.send(()))?,
            Command::Compact(height, records)
                if log.get_size_bytes() > max_size_bytes
                    || height.0.abs_diff(compacted_height.0) >= MAX_COMPACTION_INTERVAL_HEIGHTS =>
            {
                compacted_height = height;
                log.rewrite(&records.iter().map(encode_versioned).collect::<Vec<_>>())?;
                max_size_bytes = MIN_COMPACTION_BYTES.max(COMPACTION_FACTOR * log.get_size_bytes());
            }
            Command::Compact(..) => {}
        }
    }
    Ok(())
}

/// Lets a stopped node vote on the basis of its safety log, whatever that lacks, until its next
/// restart fence is final. Returns whether the log was marked incomplete.
///
/// The node may then repeat a height at which it has voted before, so it counts as faulty until
/// that height is final.
pub fn recover_safety_log(key_directory: &Path) -> Result<bool> {
    let (mut journal, state) = SafetyJournal::open(key_directory)?;
    journal.append_record(&SafetyRecord::Recovered)?;
    journal.sync_records()?;
    Ok(state.is_incomplete())
}

/// Returns whether a stopped node's safety log has been copied since it was created or last opened.
pub fn is_safety_log_copy(key_directory: &Path) -> Result<bool> {
    let path = KeyDirectory::open(key_directory)?.get_safety_log_path();
    let _lock = DirectoryLock::acquire(key_directory)?;
    Ok(matches!(SafetyLog::open(path)?, OpenedSafetyLog::Intact { log, .. } if log.is_copy()))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::MetadataExt;
    use std::path::PathBuf;
    use std::sync::Arc;
    use std::time::Duration;

    use dervanta_membership::MAX_BLOCK_BYTES;
    use dervanta_types::*;

    use super::*;

    /// Returns a block whose entries alone have the maximum size.
    fn create_full_block() -> Block {
        let operation = ValidatorOperation::SetAddress { address: "a".repeat(MAX_BATCH_BYTES) };
        let body = ValidatorTransactionBody {
            validator: ValidatorId(0),
            signed_height: Height(1),
            operation,
        };
        let signature = dervanta_crypto::Ed25519Signature([0; 64]);
        let batch = Batch::from_entries(&[Entry::Validator(
            ValidatorTransaction { body, signature }.into(),
        )]);
        let header = dervanta_block_fixture::create_header(Height(1));
        let batch = Arc::new(batch);
        let batches = vec![batch; MAX_BLOCK_BYTES as usize / MAX_BATCH_BYTES];
        Block { header: Arc::new(header), batches, lane_batches: Vec::new() }
    }

    /// Returns a key directory whose log holds one run, the log's path, and a path for a backup.
    fn create_used_log(directory: &Path) -> (PathBuf, PathBuf, PathBuf) {
        let key_directory = directory.join("keys");
        let log_path = KeyDirectory::create(&key_directory).unwrap().get_safety_log_path();
        sign_at_height(&key_directory, Height(3));
        (key_directory, log_path, directory.join("backup"))
    }

    fn sign_at_height(key_directory: &Path, height: Height) {
        let (mut journal, state) = SafetyJournal::open(key_directory).unwrap();
        assert!(!state.is_incomplete());
        journal.append_record(&SafetyRecord::Signed(height)).unwrap();
        journal.sync_records().unwrap();
    }

    fn load_state(key_directory: &Path) -> SafetyState {
        SafetyJournal::open(key_directory).unwrap().1
    }

    #[test]
    fn marks_a_restored_copy_until_recovery_and_keeps_its_records() {
        for (is_overwritten, has_torn_tail) in [(false, false), (true, false), (false, true)] {
            let directory = tempfile::tempdir().unwrap();
            let (key_directory, log_path, backup_path) = create_used_log(directory.path());
            let tail = vec![1; usize::from(has_torn_tail)];
            fs::write(&backup_path, [fs::read(&log_path).unwrap(), tail].concat()).unwrap();
            sign_at_height(&key_directory, Height(9));
            if !is_overwritten {
                fs::remove_file(&log_path).unwrap();
            }
            fs::copy(&backup_path, &log_path).unwrap();

            assert!(is_safety_log_copy(&key_directory).unwrap());
            for _ in 0..2 {
                let state = load_state(&key_directory);
                assert!(state.is_incomplete());
                assert_eq!(state.get_signed_height(), Height(3));
            }
            assert!(recover_safety_log(&key_directory).unwrap());
            assert!(!load_state(&key_directory).is_incomplete());
        }
    }

    #[test]
    fn recognizes_an_old_backup_after_a_compaction_that_held_a_large_block() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, log_path, backup_path) = create_used_log(directory.path());
        let (mut journal, _) = SafetyJournal::open(&key_directory).unwrap();
        let block = create_full_block();
        let (signature, kind) = (block.header.beacon, VoteKind::Prepare(block.header.compute_id()));
        let mut records = vec![SafetyRecord::Block(View(0), block)];
        for height in (1..=1 + MAX_COMPACTION_INTERVAL_HEIGHTS).map(Height) {
            let vote = Vote { height, view: View(0), kind };
            let certificate = Certificate { vote, signers: Bitmap::default(), signature };
            records.extend([SafetyRecord::Vote(vote), SafetyRecord::Certificate(certificate)]);
            records.iter().for_each(|record| journal.append_record(record).unwrap());
            journal.compact_records(&SafetyState::from_records(records.drain(..))).unwrap();
            journal.sync_records().unwrap();
            if height == Height(1) {
                assert!(fs::copy(&log_path, &backup_path).unwrap() > MIN_COMPACTION_BYTES);
            }
        }
        drop(journal);
        fs::copy(&backup_path, &log_path).unwrap();
        assert!(is_safety_log_copy(&key_directory).unwrap());
    }

    /// Returns whether a restored log of the previous release, which stores no identity, is recognized.
    fn is_unbound_backup_recognized(records: &[SafetyRecord], is_time_preserved: bool) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, log_path, backup_path) = create_used_log(directory.path());
        SafetyLog::create(&log_path, &records.iter().map(encode_versioned).collect::<Vec<_>>())
            .unwrap();
        assert!(!is_safety_log_copy(&key_directory).unwrap());
        let write_time = log_path.metadata().unwrap().modified().unwrap() - Duration::from_secs(60);
        fs::copy(&log_path, &backup_path).unwrap();
        fs::rename(&backup_path, &log_path).unwrap();
        if is_time_preserved {
            fs::File::open(&log_path).unwrap().set_modified(write_time).unwrap();
        }
        load_state(&key_directory).is_incomplete()
    }

    #[test]
    fn recognizes_a_used_log_of_the_previous_release_that_is_older_than_its_file() {
        let has_creation_time = std::env::temp_dir().metadata().unwrap().created().is_ok();
        let records = [SafetyRecord::Signed(Height(3))];
        assert_eq!(is_unbound_backup_recognized(&records, true), has_creation_time);
        assert_eq!(is_unbound_backup_recognized(&[], true), has_creation_time);
    }

    #[test]
    #[should_panic(expected = "known issue: a copy of the previous release's log has new times")]
    fn known_issue_log_of_the_previous_release_with_new_times_passes_for_current() {
        let is_recognized = is_unbound_backup_recognized(&[SafetyRecord::Signed(Height(3))], false);
        assert!(is_recognized, "known issue: a copy of the previous release's log has new times");
    }

    #[test]
    fn accepts_a_renamed_directory() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, ..) = create_used_log(directory.path());
        let renamed_directory = directory.path().join("renamed");
        fs::rename(&key_directory, &renamed_directory).unwrap();
        assert!(!load_state(&renamed_directory).is_incomplete());

        KeyDirectory::create(&key_directory).unwrap();
        let unused_directory = directory.path().join("unused");
        fs::rename(&key_directory, &unused_directory).unwrap();
        let (_, state) = SafetyJournal::open_for_chain(&unused_directory, Some(0)).unwrap();
        assert!(!state.is_incomplete());
    }

    #[test]
    fn marks_a_backup_from_before_the_first_start_until_recovery() {
        for is_overwritten in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let [key_directory, backup_path] =
                ["keys", "backup"].map(|name| directory.path().join(name));
            let log_path = KeyDirectory::create(&key_directory).unwrap().get_safety_log_path();
            fs::copy(&log_path, &backup_path).unwrap();
            sign_at_height(&key_directory, Height(3));
            if is_overwritten {
                fs::copy(&backup_path, &log_path).unwrap();
            } else {
                fs::rename(&backup_path, &log_path).unwrap();
            }
            assert!(load_state(&key_directory).is_incomplete());
            assert!(recover_safety_log(&key_directory).unwrap());
            assert!(!load_state(&key_directory).is_incomplete());
        }
    }

    #[test]
    fn marks_an_empty_log_of_the_previous_release_that_is_newer_than_the_genesis() {
        let used_records = [encode_versioned(&SafetyRecord::Signed(Height(3)))];
        for (records, genesis_timestamp_ms, is_mark_expected) in
            [(&[][..], 0, true), (&[], u64::MAX, false), (&used_records, 0, false)]
        {
            let directory = tempfile::tempdir().unwrap();
            let log_path = KeyDirectory::create(directory.path()).unwrap().get_safety_log_path();
            SafetyLog::create(log_path, records).unwrap();
            SafetyJournal::open_for_chain(directory.path(), Some(genesis_timestamp_ms)).unwrap();
            assert_eq!(load_state(directory.path()).is_incomplete(), is_mark_expected);
        }
    }

    #[test]
    fn marks_the_log_of_a_relaunch_registration_that_is_newer_than_the_genesis() {
        for (genesis_timestamp_ms, is_mark_expected) in [(0, true), (u64::MAX, false)] {
            let directory = tempfile::tempdir().unwrap();
            let [source, target] = ["source", "target"].map(|name| directory.path().join(name));
            KeyDirectory::create(&source).unwrap();
            KeyDirectory::copy_identity(&source, &target).unwrap();
            let is_marked = || {
                let result = SafetyJournal::open_for_chain(&target, Some(genesis_timestamp_ms));
                result.unwrap().1.is_incomplete()
            };
            assert_eq!([is_marked(), is_marked()], [is_mark_expected; 2]);
            recover_safety_log(&target).unwrap();
            assert!(!is_marked());
        }
    }

    #[test]
    #[should_panic(
        expected = "known issue: an unused log of the previous release counts as a copy"
    )]
    fn known_issue_unused_log_of_the_previous_release_counts_as_a_copy() {
        let directory = tempfile::tempdir().unwrap();
        let log_path = KeyDirectory::create(directory.path()).unwrap().get_safety_log_path();
        SafetyLog::create(log_path, &[]).unwrap();
        let (_, state) = SafetyJournal::open_for_chain(directory.path(), Some(0)).unwrap();
        assert!(
            !state.is_incomplete(),
            "known issue: an unused log of the previous release counts as a copy"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: the original of a used copy passes for current")]
    fn known_issue_original_of_a_used_copy_passes_for_current() {
        let (original_directory, copy_directory) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        KeyDirectory::create(original_directory.path()).unwrap();
        for name in ["identity.key", "safety.log"] {
            fs::copy(original_directory.path().join(name), copy_directory.path().join(name))
                .unwrap();
        }
        recover_safety_log(copy_directory.path()).unwrap();
        sign_at_height(copy_directory.path(), Height(3));
        let is_incomplete = load_state(original_directory.path()).is_incomplete();
        assert!(is_incomplete, "known issue: the original of a used copy passes for current");
    }

    /// Only root can give the directory to another user, so any other user's stays its own.
    #[test]
    fn recovery_leaves_the_log_to_the_owner_of_its_directory() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, log_path, _) = create_used_log(directory.path());
        _ = std::os::unix::fs::chown(&key_directory, Some(12_345), None);
        recover_safety_log(&key_directory).unwrap();
        let [directory_owner, log_owner] =
            [key_directory, log_path].map(|path| path.metadata().unwrap().uid());
        assert_eq!(log_owner, directory_owner);
    }

    /// A hard link keeps the inode of the first run, as a snapshot of the same volume does.
    #[test]
    #[should_panic(expected = "known issue: a volume is rolled back in place")]
    fn known_issue_volume_that_is_rolled_back_in_place_passes_for_current() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, log_path, backup_path) = create_used_log(directory.path());
        fs::hard_link(&log_path, &backup_path).unwrap();
        sign_at_height(&key_directory, Height(9));
        fs::rename(&backup_path, &log_path).unwrap();
        let is_incomplete = load_state(&key_directory).is_incomplete();
        assert!(is_incomplete, "known issue: a volume is rolled back in place");
    }

    #[test]
    fn compacts_after_the_prepare_certificate_of_view_0() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys");
        KeyDirectory::create(&path).unwrap();
        let block = create_full_block();
        let (signature, kind) = (block.header.beacon, VoteKind::Prepare(BlockId([1; 32])));
        let vote = Vote { height: Height(3), view: View(0), kind };
        let certificate = Certificate { vote, signers: Bitmap::default(), signature };
        let record = SafetyRecord::NotarizedCertificate(certificate, signature);

        let (mut journal, _) = SafetyJournal::open(&path).unwrap();
        journal.append_record(&SafetyRecord::Block(View(0), block)).unwrap();
        journal.append_record(&record).unwrap();
        journal.compact_records(&SafetyState::from_records([record])).unwrap();
        journal.sync_records().unwrap();
        let log_path = KeyDirectory::open(&path).unwrap().get_safety_log_path();
        assert!(log_path.metadata().unwrap().len() < MIN_COMPACTION_BYTES);
    }

    #[test]
    fn keeps_a_prepared_block_of_the_maximum_size_through_compaction_and_restart() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys");
        KeyDirectory::create(&path).unwrap();
        let block = create_full_block();
        let vote = Vote {
            height: Height(1),
            view: View(0),
            kind: VoteKind::Prepare(block.header.compute_id()),
        };
        let certificate =
            Certificate { vote, signers: Bitmap::default(), signature: block.header.beacon };
        let records = [
            SafetyRecord::Block(View(0), block),
            SafetyRecord::Vote(vote),
            SafetyRecord::Certificate(certificate),
        ];
        let expected_state = SafetyState::from_records(records.clone());

        let (mut journal, _) = SafetyJournal::open(&path).unwrap();
        records.iter().for_each(|record| journal.append_record(record).unwrap());
        journal.compact_records(&expected_state).unwrap();
        journal.sync_records().unwrap();
        drop(journal);
        assert!(SafetyJournal::open(&path).unwrap().1.to_records() == expected_state.to_records());
    }
}
