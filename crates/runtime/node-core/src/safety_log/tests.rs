use std::sync::Arc;

use dervanta_crypto::BlsSignature;
use dervanta_membership::MAX_BLOCK_BYTES;
use dervanta_memory_storage::MemoryFileSystem;
use dervanta_storage::DataFile;
use dervanta_types::*;

use super::*;

struct Fixture {
    file_system: MemoryFileSystem,
    path: StoragePath,
    tracker: LogTracker,
    writer: SafetyLogWriter,
}

impl Fixture {
    fn new() -> Self {
        let file_system = MemoryFileSystem::new(0);
        let path = file_system.get_path("/safety.log");
        let writer = SafetyLogWriter::new(
            SafetyLog::create(&path, &[]).unwrap(),
            CompactionPolicy::default(),
        );
        Self { file_system, path, tracker: LogTracker::default(), writer }
    }

    /// Appends `records`, which include a new certificate, and offers them as the compacted log.
    fn write_records(&mut self, records: &[SafetyRecord]) {
        for record in records {
            self.tracker.track_record(record, 1);
            self.writer.run_command(&SafetyLogCommand::Append(record.clone())).unwrap();
        }
        let compaction = self.tracker.poll_compaction(&SafetyState::from_records(records.to_vec()));
        self.writer.run_command(&compaction.unwrap()).unwrap();
        let report = self.writer.run_command(&SafetyLogCommand::Sync(1)).unwrap();
        self.tracker.track_sync_report(report.unwrap());
    }
}

/// Returns a block whose entries alone have the maximum size.
fn create_full_block() -> Block {
    let operation = ValidatorOperation::SetAddress { address: "a".repeat(MAX_BATCH_BYTES) };
    let body =
        ValidatorTransactionBody { validator: ValidatorId(0), signed_height: Height(1), operation };
    let signature = dervanta_crypto::Ed25519Signature([0; 64]);
    let batch =
        Batch::from_entries(&[Entry::Validator(ValidatorTransaction { body, signature }.into())]);
    let header = dervanta_block_fixture::create_header(Height(1));
    let batch = Arc::new(batch);
    let batches = vec![batch; MAX_BLOCK_BYTES as usize / MAX_BATCH_BYTES];
    Block { header: Arc::new(header), batches, lane_batches: Vec::new() }
}

fn create_prepare_certificate(height: Height, block: &Block) -> Certificate {
    let vote = Vote { height, view: View(0), kind: VoteKind::Prepare(block.header.compute_id()) };
    Certificate { vote, signers: Bitmap::default(), signature: BlsSignature([0; 48]) }
}

#[test]
fn recognizes_an_old_backup_after_a_compaction_that_held_a_large_block() {
    let (mut fixture, block) = (Fixture::new(), create_full_block());
    let (mut records, mut backup) = (vec![SafetyRecord::Block(View(0), block.clone())], None);
    for height in (1..=1 + CompactionPolicy::default().max_height_count).map(Height) {
        let certificate = create_prepare_certificate(height, &block);
        records
            .extend([SafetyRecord::Vote(certificate.vote), SafetyRecord::Certificate(certificate)]);
        fixture.write_records(&std::mem::take(&mut records));
        backup = backup.or_else(|| fixture.path.read_file().unwrap());
    }
    let (backup, file) = (backup.unwrap(), DataFile::open_writable(&fixture.path).unwrap());
    assert!(backup.len() as u64 > CompactionPolicy::default().min_bytes);
    file.set_size(0).unwrap();
    file.write_at(0, &backup).unwrap();
    assert_eq!(SafetyLog::read_origin(&fixture.path).unwrap(), Some(LogOrigin::Copy));
}

#[test]
fn compacts_after_the_prepare_certificate_of_view_0() {
    let (mut fixture, block) = (Fixture::new(), create_full_block());
    let certificate = create_prepare_certificate(Height(3), &block);
    let record = SafetyRecord::NotarizedCertificate(certificate, block.header.beacon);
    let command = SafetyLogCommand::Append(SafetyRecord::Block(View(0), block));
    fixture.writer.run_command(&command).unwrap();
    fixture.write_records(&[record]);
    assert!(
        fixture.path.read_size_bytes().unwrap().unwrap() < CompactionPolicy::default().min_bytes
    );
}

#[test]
fn later_view_of_a_height_compacts_only_an_oversized_log() {
    let (mut tracker, block) = (LogTracker::default(), create_full_block());
    for (view, is_oversized, is_expected) in [(0, false, true), (1, false, false), (2, true, true)]
    {
        let mut certificate = create_prepare_certificate(Height(1), &block);
        certificate.vote.view = View(view);
        tracker.track_sync_report(SyncReport { sequence: 1, is_oversized });
        tracker.track_record(&SafetyRecord::Certificate(certificate), 2);
        assert_eq!(tracker.poll_compaction(&SafetyState::default()).is_some(), is_expected);
    }
}

#[test]
fn keeps_a_prepared_block_of_the_maximum_size_through_compaction_and_power_loss() {
    let (mut fixture, block) = (Fixture::new(), create_full_block());
    let certificate = create_prepare_certificate(Height(1), &block);
    let records = [
        SafetyRecord::Block(View(0), block),
        SafetyRecord::Vote(certificate.vote),
        SafetyRecord::Certificate(certificate),
    ];
    fixture.write_records(&records);
    fixture.file_system.lose_power_with(0.0);
    let (_, state) = open_safety_log(&fixture.path).unwrap();
    assert!(state.to_records() == SafetyState::from_records(records).to_records());
}
