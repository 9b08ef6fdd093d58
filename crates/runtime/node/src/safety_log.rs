//! The safety log on disk: loading, appending, compaction and explicit recovery.

use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, anyhow};
use dervanta_consensus::{SafetyRecord, SafetyState};
use dervanta_storage::{DirectoryLock, LogOrigin, OpenedSafetyLog, SafetyLog, StoragePath};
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

/// Binds an intact log that stores no file identity to its file, because its operator has confirmed
/// that it is current. Any other log stays unchanged.
pub fn bind_safety_log(path: &StoragePath) -> Result<()> {
    if SafetyLog::read_origin(path.clone())? == Some(LogOrigin::Unknown)
        && let OpenedSafetyLog::Intact { mut log, records } = SafetyLog::open(path.clone())?
    {
        log.rewrite(&records)?;
    }
    Ok(())
}

impl SafetyJournal {
    /// Locks `key_directory`, and opens its log with [`open_safety_log`].
    pub fn open(key_directory: &Path) -> Result<(Self, SafetyState)> {
        let path = KeyDirectory::open(key_directory)?.get_safety_log_path();
        let lock = DirectoryLock::acquire(key_directory)?;
        let (log, state) = open_safety_log(&path.into())?;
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

/// Returns whether a node's safety log has been copied since it was created or last opened.
pub fn is_safety_log_copy(key_directory: &Path) -> Result<bool> {
    let path = KeyDirectory::open(key_directory)?.get_safety_log_path();
    Ok(SafetyLog::read_origin(path)? == Some(LogOrigin::Copy))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::MetadataExt;
    use std::path::PathBuf;
    use std::sync::Arc;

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

    /// Erases the file identity, which the releases before protocol version 3 did not store.
    fn remove_file_identity(log_path: &Path) {
        let mut bytes = fs::read(log_path).unwrap();
        bytes[512..1024].fill(0);
        fs::write(log_path, bytes).unwrap();
    }

    #[test]
    fn log_of_an_earlier_release_keeps_its_records_but_is_incomplete() {
        for has_torn_tail in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let (key_directory, log_path, _) = create_used_log(directory.path());
            remove_file_identity(&log_path);
            let tail = vec![1; usize::from(has_torn_tail)];
            fs::write(&log_path, [fs::read(&log_path).unwrap(), tail].concat()).unwrap();
            // Removing the tail must not bind the log, even if the node stops right afterwards.
            SafetyLog::open(&log_path).unwrap();
            for _ in 0..2 {
                let state = load_state(&key_directory);
                assert!(state.is_incomplete());
                assert_eq!(state.get_signed_height(), Height(3));
            }
        }
    }

    #[test]
    fn confirmed_log_of_an_earlier_release_is_complete_even_if_unused() {
        let directory = tempfile::tempdir().unwrap();
        let (used_directory, ..) = create_used_log(directory.path());
        let unused_directory = directory.path().join("unused");
        KeyDirectory::create(&unused_directory).unwrap();
        for (key_directory, height) in [(used_directory, 3), (unused_directory, 0)] {
            let log_path = key_directory.join("safety.log");
            remove_file_identity(&log_path);
            bind_safety_log(&log_path.into()).unwrap();
            let state = load_state(&key_directory);
            assert!(!state.is_incomplete());
            assert_eq!(state.get_signed_height(), Height(height));
        }
    }

    #[test]
    fn confirmation_does_not_bind_a_known_copy() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, log_path, backup_path) = create_used_log(directory.path());
        fs::copy(&log_path, &backup_path).unwrap();
        fs::rename(&backup_path, &log_path).unwrap();
        bind_safety_log(&log_path.into()).unwrap();
        assert!(load_state(&key_directory).is_incomplete());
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
        assert!(!load_state(&unused_directory).is_incomplete());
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
    fn only_the_first_relaunch_registration_from_the_original_keys_has_a_complete_log() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        KeyDirectory::create(&get_path("source")).unwrap();
        for (backup, names) in [
            ("key-backup", &["identity.key"][..]),
            ("full-backup", &["identity.key", "safety.log"]),
        ] {
            fs::create_dir(get_path(backup)).unwrap();
            for name in names {
                fs::copy(get_path("source").join(name), get_path(backup).join(name)).unwrap();
            }
        }
        for (source, is_mark_expected) in
            [("source", false), ("source", true), ("key-backup", true), ("full-backup", true)]
        {
            let target = get_path("target");
            for _ in 0..2 {
                KeyDirectory::copy_identity(&get_path(source), &target).unwrap();
            }
            assert_eq!(load_state(&target).is_incomplete(), is_mark_expected, "{source}");
            recover_safety_log(&target).unwrap();
            assert!(!load_state(&target).is_incomplete());
            fs::remove_dir_all(target).unwrap();
        }
    }

    /// The fault model counts this validator as faulty, since the use of a copy changes no original.
    #[test]
    fn assumes_that_no_copy_of_an_original_has_been_used() {
        let (original_directory, copy_directory) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        KeyDirectory::create(original_directory.path()).unwrap();
        for name in ["identity.key", "safety.log"] {
            fs::copy(original_directory.path().join(name), copy_directory.path().join(name))
                .unwrap();
        }
        recover_safety_log(copy_directory.path()).unwrap();
        sign_at_height(copy_directory.path(), Height(3));
        assert!(!load_state(original_directory.path()).is_incomplete());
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
    /// The fault model counts this validator as faulty, since its disk equals that after a crash.
    #[test]
    fn assumes_that_a_volume_is_not_rolled_back_in_place() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, log_path, backup_path) = create_used_log(directory.path());
        fs::hard_link(&log_path, &backup_path).unwrap();
        sign_at_height(&key_directory, Height(9));
        fs::rename(&backup_path, &log_path).unwrap();
        assert!(!load_state(&key_directory).is_incomplete());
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
