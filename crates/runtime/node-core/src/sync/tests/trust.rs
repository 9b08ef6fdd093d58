//! The verification of commit and state certificates, with real keys.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use dervanta_block_fixture::create_block;
use dervanta_chain::clock::SystemClock;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::{
    Chain, ChainOptions, ChainRuntime, ChainWriter, UpgradeTrust, open_chain_with, prepare_upgrade,
};
use dervanta_consensus::ValidatorSigner;
use dervanta_context::IdentitySigner;
use dervanta_crypto::Hash;
use dervanta_crypto::bls::aggregate_signatures;
use dervanta_crypto::threshold::recover_signature;
use dervanta_ledger::LedgerBuilder;
use dervanta_membership::Identity;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_memory_storage::MemoryFileSystem;
use dervanta_sync::*;
use dervanta_transfer::FinalityVerdict;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use tempfile::TempDir;

use crate::sync::checkpoint_sources::{CheckpointConfig, CheckpointSources};
use crate::sync::store_confirmation;

pub const YEAR_MS: u64 = 365 * 86_400_000;
pub const LOG_NAMES: [&str; 3] = ["blocks", "results", "history"];
/// The validators of this height's epoch are not in the genesis state.
const DISTANT_HEIGHT: Height = Height(500);

/// A node at height 0, with every secret of its genesis validators and its only group.
pub struct Fixture {
    identities: Vec<Identity>,
    pub genesis: Arc<Genesis>,
    pub chain: Arc<Chain>,
    pub writer: ChainWriter,
    directory: TempDir,
}

impl Fixture {
    pub fn new(genesis_age_ms: u64) -> Self {
        Self::with_options(genesis_age_ms, false)
    }

    pub fn with_options(genesis_age_ms: u64, is_archive: bool) -> Self {
        let identities: Vec<_> = (0..4).map(|index| Identity::from_seed(&[index; 32])).collect();
        let registrations = (identities.iter())
            .map(|identity| identity.create_registration("127.0.0.1:1".into(), AccountId(0)));
        let parameters = Parameters { group_count: 1, ..Parameters::default() };
        let ceremony = Ceremony::new(parameters, registrations.collect(), 4).unwrap();
        let mut ledger = LedgerBuilder::new();
        ledger.set_bonded_coins(ceremony.compute_bonded_coins());
        let ceremony = run_local_ceremony(ceremony, &identities, |_| {}).unwrap();
        let public_key = identities[0].signing_key.get_public_key();
        ledger.add_account(Account::new(public_key, Amount(1)));
        let directory = tempfile::tempdir().unwrap();
        let genesis_directory = directory.path().join("genesis");
        let genesis = Genesis::write(
            &genesis_directory,
            &ceremony,
            &ledger.build(&Parameters::default()).unwrap(),
            get_unix_time_ms() - genesis_age_ms,
        );
        let genesis = Arc::new(genesis.unwrap());
        let (chain, writer) =
            open_data_directory(&genesis, &directory.path().join("data"), is_archive);
        Self { identities, genesis, chain, writer, directory }
    }

    /// Closes the data directory, passes it to `edit_directory`, and recovers the chain from it.
    pub fn restart_node(self, edit_directory: impl FnOnce(&Path)) -> Self {
        let (path, is_archive) = (self.get_path("data"), self.chain.stored.is_archive());
        let Self { identities, genesis, chain, writer, directory } = self;
        drop((writer, chain));
        edit_directory(&path);
        let (chain, writer) = open_data_directory(&genesis, &path, is_archive);
        Self { identities, genesis, chain, writer, directory }
    }

    /// Closes the data directory, calls `edit_disk`, and recovers the chain from `/data` on `disk`.
    pub fn restart_on_disk(self, disk: &MemoryFileSystem, edit_disk: impl FnOnce()) -> Self {
        let is_archive = self.chain.stored.is_archive();
        let Self { identities, genesis, chain, writer, directory } = self;
        drop((writer, chain));
        edit_disk();
        let file_system = Arc::new(disk.clone());
        let runtime = ChainRuntime { file_system, ..ChainRuntime::start_threads().unwrap() };
        let (chain, writer) =
            open_data_directory_with(&genesis, Path::new("/data"), is_archive, runtime);
        Self { identities, genesis, chain, writer, directory }
    }

    /// Restarts the node without the records of `heights` in the logs `log_names`.
    pub fn lose_records(self, log_names: &[&str], heights: std::ops::RangeInclusive<u64>) -> Self {
        let node = self.restart_node(|directory| {
            for name in log_names {
                let log = dervanta_storage::HeightLog::open(directory.join(name)).unwrap();
                log.erase_records(heights.clone()).unwrap();
            }
        });
        node.chain.stored.find_lost_records();
        node
    }

    /// Returns an empty archive of the same genesis.
    pub fn create_peer(&self) -> Self {
        let (genesis, directory) = (self.genesis.clone(), tempfile::tempdir().unwrap());
        let (chain, writer) = open_data_directory(&genesis, &directory.path().join("data"), true);
        Self { identities: self.identities.clone(), genesis, chain, writer, directory }
    }

    pub fn get_identity(&self, index: usize) -> Arc<Identity> {
        Arc::new(self.identities[index].clone())
    }

    pub fn create_sources(&self, checkpoint: Option<Checkpoint>) -> CheckpointSources {
        let checkpoints = Vec::from_iter(checkpoint);
        self.create_configured_sources(CheckpointConfig { checkpoints, ..Default::default() })
    }

    pub fn create_configured_sources(&self, config: CheckpointConfig) -> CheckpointSources {
        CheckpointSources::new(self.chain.clone(), config, self.get_path("keys").into())
    }

    pub fn create_key_directory(&self) -> dervanta_storage::StoragePath {
        std::fs::create_dir_all(self.get_path("keys")).unwrap();
        self.get_path("keys").into()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns a current checkpoint of a chain whose genesis validators have long left.
    pub fn create_current_checkpoint(&self) -> Checkpoint {
        let (height, keys_root) = (Height(6_000_000), compute_list_root(&[GroupId(9)]));
        let (chain_id, history_hash) = (&self.genesis.chain_id, Some(Hash::ZERO));
        Checkpoint::new(chain_id, height, get_unix_time_ms(), history_hash, &keys_root)
    }

    /// Applies a block with `timestamp_ms`, as catch-up does with any that the genesis validators sign.
    pub fn apply_block(&mut self, timestamp_ms: u64) {
        let block = self.create_next_block(timestamp_ms);
        self.writer.apply_block(&block).unwrap();
    }

    pub fn create_next_block(&self, timestamp_ms: u64) -> FinalBlock {
        let tip = self.chain.head.read_state().tip.clone();
        let mut block = create_block(tip.height.get_next());
        let header = Arc::make_mut(&mut block.block.header);
        (header.parent_id, header.parent_state_root) = (tip.block_id, tip.state_root);
        (header.timestamp_ms, header.parent_certificate) = (timestamp_ms, tip.certificate);
        let kind = VoteKind::Commit(header.compute_id());
        block.certificate = self.sign_vote(Vote { kind, ..block.certificate.vote }, 3);
        block
    }

    /// Applies enough current blocks for the node to prune the history record of the present tip.
    pub fn prune_tip(&mut self) {
        let height = self.chain.head.get_height();
        while self.chain.load_history_record(height).is_some() {
            self.apply_block(
                get_unix_time_ms().max(self.chain.head.read_state().tip.timestamp_ms + 1),
            );
            self.write_snapshot();
        }
    }

    /// Writes the tip's snapshot and prunes, if that is due.
    pub fn write_snapshot(&mut self) {
        self.writer.run_maintenance().unwrap();
        self.writer.wait_for_snapshot().unwrap();
    }

    fn sign_vote(&self, vote: Vote, signer_count: usize) -> Certificate {
        let (Self { identities, genesis, .. }, state) = (self, self.chain.head.read_state());
        let message = vote.compute_message(&genesis.chain_id);
        let signers = identities[..signer_count].iter().cloned().map(Arc::new).map(IdentitySigner);
        let signatures: Vec<_> = signers
            .map(|signer| signer.sign_vote(dervanta_types::PROTOCOL_VERSION, &message))
            .collect();
        let signature = aggregate_signatures(&signatures).unwrap();
        let get_position = |index| {
            let ids = state.membership.get_validator_set(vote.height);
            ids.iter().position(|id| id.to_index() == index).unwrap()
        };
        Certificate { vote, signers: (0..signer_count).map(get_position).collect(), signature }
    }

    /// Returns the certificate of the tip's group on `statement`.
    pub fn sign_statement(&self, statement: StateStatement) -> StateCertificate {
        let group = self.chain.head.read_state().tip.group.clone();
        let message = statement.compute_message(&self.genesis.chain_id);
        let sign_share =
            |(index, identity)| (index, group.recover_share(index, identity).sign(&message.0));
        let shares: Vec<_> = (0..3).zip(&self.identities).map(sign_share).collect();
        let signature = recover_signature(&shares, 3).unwrap();
        StateCertificate { statement, group_id: group.id, signature }
    }

    /// Returns the offer of a snapshot with an anchor at `height`, which the genesis validators commit
    /// and the genesis group certifies with a current timestamp.
    pub fn sign_offers(&self, height: Height) -> Offers {
        let FinalBlock { block, certificate } = create_block(height);
        let (state, block_id, timestamp_ms) =
            (self.chain.head.read_state().clone(), block.header.compute_id(), get_unix_time_ms());
        let (group, empty_root) = (&state.tip.group, state.history.get_root());
        let record = BlockRecord {
            block_id,
            timestamp_ms,
            beacon: block.header.beacon,
            group: group.get_key(),
            active_group_count: 1,
        };
        let mut history = History::default();
        for _ in 0..height.0 {
            history.append_entry(HistoryEntry {
                block: HistoryBlock::Recorded(record),
                receipt_root: empty_root,
                retired_root: empty_root,
                draw_root: empty_root,
                activated_keys: Vec::new(),
                retired_groups: Vec::new(),
            });
        }
        let summary = StateSummary { history: history.get_root(), ..state.summary.unwrap() };
        let statement =
            StateStatement { height, block_id, timestamp_ms, state_root: summary.compute_root() };
        let certification = Certification {
            key_path: self.chain.head.find_key_path(Height(0), group.id).unwrap(),
            state: CertifiedState { certificate: self.sign_statement(statement), summary },
        };
        let entry =
            prove_history_entry(height, height, |height| history.get_record(height).cloned())
                .unwrap();
        let offer = SnapshotOffer {
            skipped_bytes: None,
            height: Height(height.0 - 1),
            manifest: Arc::new(SnapshotManifest { size_bytes: 1, chunk_hashes: vec![[0; 32]] }),
            anchor: block.header,
            certificate: self.sign_vote(certificate.vote, 4),
            anchor_proof: Some(Box::new(BlockProof { root: summary.history, entry })),
        };
        Offers {
            oldest_height: height,
            snapshots: vec![offer],
            certification: Some(certification.into()),
            pinned_proof: None,
        }
    }
}

fn open_data_directory(
    genesis: &Arc<Genesis>,
    path: &Path,
    is_archive: bool,
) -> (Arc<Chain>, ChainWriter) {
    open_data_directory_with(genesis, path, is_archive, ChainRuntime::start_threads().unwrap())
}

fn open_data_directory_with(
    genesis: &Arc<Genesis>,
    path: &Path,
    is_archive: bool,
    runtime: ChainRuntime,
) -> (Arc<Chain>, ChainWriter) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let options = ChainOptions {
        clock: SystemClock::create_shared(),
        rules: Default::default(),
        data_directory: path.into(),
        is_archive,
        snapshot_interval: 10,
        retained_block_count: 10,
        retained_bytes: 0,
        verification_pool: Arc::new(pool),
    };
    open_chain_with(genesis.clone(), options, runtime, Box::new(drop)).unwrap()
}

/// Returns whether a fetcher downloads the snapshot in `offers`.
pub fn is_accepted(sources: &mut CheckpointSources, offers: Offers) -> bool {
    let (peer, height, now) = (ValidatorId(1), Height(0), Duration::ZERO);
    let mut fetcher = Fetcher::new(FetcherConfig {
        height,
        is_archive: false,
        has_index: false,
        round_interval: Duration::from_secs(1),
        pinned_block: None,
        is_pinned_block_confirmed: false,
        identity_key: dervanta_crypto::Ed25519PublicKey([0; 32]),
        seed: Hash::ZERO,
    });
    let create_state = || LocalState {
        local_id: ValidatorId(0),
        height,
        is_synced: false,
        damaged_heights: Vec::new(),
        validators: [peer].into(),
        seeds: Vec::new(),
    };
    fetcher.record_claim();
    fetcher.poll_effects(now, &mut sources.trust_root, create_state()).unwrap();
    fetcher.handle_response(now, &mut sources.trust_root, peer, SyncMessage::Offers(offers));
    let effects = fetcher.poll_effects(now, &mut sources.trust_root, create_state()).unwrap();
    effects.iter().any(|effect| matches!(effect, Effect::StartDownload(_)))
}

#[test]
fn accepts_only_a_commit_quorum_of_a_known_set() {
    let fixture = Fixture::new(0);
    let mut sources = fixture.create_sources(None);
    let sign_vote = |vote, signer_count| fixture.sign_vote(vote, signer_count);
    let FinalBlock { block, certificate: Certificate { vote, .. } } = create_block(Height(7));
    let valid_certificate = sign_vote(vote, 3);
    assert_eq!(
        sources.trust_root.verify_finality(&block.header, &valid_certificate),
        FinalityVerdict::Proven
    );
    for certificate in [
        sign_vote(vote, 2),
        Certificate { signature: sign_vote(vote, 2).signature, ..valid_certificate },
        sign_vote(Vote { height: Height(8), ..vote }, 3),
        sign_vote(Vote { kind: VoteKind::Prepare(block.header.compute_id()), ..vote }, 3),
        sign_vote(Vote { kind: VoteKind::Commit(BlockId([1; 32])), ..vote }, 3),
    ] {
        let finality = sources.trust_root.verify_finality(&block.header, &certificate);
        assert_eq!(finality, FinalityVerdict::Invalid, "{certificate:?}");
    }

    // The set of a distant epoch is unknown, so even a quorum of the local set proves nothing.
    let FinalBlock { block, certificate } = create_block(Height(500));
    let finality =
        sources.trust_root.verify_finality(&block.header, &sign_vote(certificate.vote, 4));
    assert_eq!(finality, FinalityVerdict::Unverifiable);
}

/// Repair and the anchor of a snapshot both rely on this verdict.
#[test]
fn commit_certificate_of_expired_validators_proves_no_block() {
    let fixture = Fixture::new(YEAR_MS);
    let FinalBlock { block, certificate } = create_block(Height(1));
    let (certificate, mut sources) =
        (fixture.sign_vote(certificate.vote, 4), fixture.create_sources(None));
    let finality = sources.trust_root.verify_finality(&block.header, &certificate);
    assert_eq!(finality, FinalityVerdict::Unverifiable);
}

#[test]
fn accepts_a_distant_anchor_only_with_a_whole_proof() {
    let fixture = Fixture::new(0);
    let offers = fixture.sign_offers(DISTANT_HEIGHT);
    assert!(is_accepted(&mut fixture.create_sources(None), offers.clone()));
    let modifications: [fn(&mut Offers); 5] = [
        |offers| offers.certification = None,
        |offers| {
            offers.certification.as_mut().unwrap().state.certificate.statement.timestamp_ms += 1
        },
        |offers| offers.certification.as_mut().unwrap().key_path.start_keys.leaf_count += 1,
        |offers| offers.snapshots[0].anchor_proof = None,
        |offers| {
            offers.snapshots[0].anchor_proof.as_mut().unwrap().entry.path.siblings[0] = Hash::ZERO
        },
    ];
    for (index, modify_offers) in modifications.into_iter().enumerate() {
        let mut offers = offers.clone();
        modify_offers(&mut offers);
        assert!(!is_accepted(&mut fixture.create_sources(None), offers), "modification {index}");
    }
}

/// At height 7 the commit certificate is that of the node's own, equally old validator set.
#[test]
fn refuses_anchors_of_a_retired_group_and_of_unbonded_validators() {
    let fixture = Fixture::new(YEAR_MS);
    let checkpoint = fixture.create_current_checkpoint();
    for checkpoint in [None, Some(checkpoint)] {
        for height in [Height(7), DISTANT_HEIGHT] {
            let offers = fixture.sign_offers(height);
            assert!(
                !is_accepted(&mut fixture.create_sources(checkpoint), offers),
                "height {height}"
            );
        }
    }
}

#[test]
fn accepts_an_expired_checkpoint_only_while_its_confirmation_is_recent() {
    let fixture = Fixture::new(YEAR_MS);
    let checkpoint = Checkpoint::from_genesis(&fixture.genesis.header);
    let mut sources = fixture.create_sources(Some(checkpoint));
    let (offers, key_directory) =
        (fixture.sign_offers(DISTANT_HEIGHT), fixture.create_key_directory());
    assert!(!is_accepted(&mut sources, offers.clone()));
    for (confirmation_age_ms, is_valid) in [(YEAR_MS / 12, false), (0, true)] {
        store_confirmation(
            &key_directory,
            checkpoint,
            None,
            get_unix_time_ms() - confirmation_age_ms,
        )
        .unwrap();
        assert_eq!(sources.check_start().is_ok(), is_valid);
        assert_eq!(is_accepted(&mut sources, offers.clone()), is_valid);
    }
}

#[test]
fn refuses_a_certified_block_that_its_stored_child_does_not_name() {
    let mut fixture = Fixture::new(YEAR_MS);
    let genesis_timestamp_ms = fixture.genesis.header.timestamp_ms;
    (1..=2).for_each(|height| fixture.apply_block(genesis_timestamp_ms + 5000 * height));
    for height in [1, 2].map(Height) {
        let FinalBlock { block, certificate } = create_block(height);
        let certificate = fixture.sign_vote(certificate.vote, 4);
        let finality =
            fixture.create_sources(None).trust_root.verify_finality(&block.header, &certificate);
        assert_eq!(finality, FinalityVerdict::Invalid, "height {height}");
    }
}

#[test]
fn does_not_blame_a_peer_for_a_true_block_of_version_1_above_the_tip() {
    let archive_path =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../../fixtures/version-1/devnet.tar.gz");
    let directory = tempfile::tempdir().unwrap();
    let status = Command::new("tar").args(["-xf", archive_path]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    let genesis = Arc::new(Genesis::open(directory.path().join("devnet/genesis")).unwrap());
    let peer_directory = directory.path().join("devnet/nodes/0/data");
    let trust = UpgradeTrust { trusts_stored_chain: true, ..UpgradeTrust::default() };
    prepare_upgrade(&genesis, &peer_directory, &trust, 0).unwrap().apply_changes().unwrap();
    let (peer_chain, _) = open_data_directory(&genesis, &peer_directory, false);
    let (chain, writer) = open_data_directory(&genesis, &directory.path().join("data"), false);
    let fixture = Fixture { identities: Vec::new(), genesis, chain, writer, directory };
    for (height, expected) in [
        (1, FinalityVerdict::Proven),
        (2, FinalityVerdict::Unverifiable),
        (30, FinalityVerdict::Unverifiable),
    ] {
        let FinalBlock { block, certificate } =
            peer_chain.stored.load_final_block(Height(height)).unwrap();
        let finality =
            fixture.create_sources(None).trust_root.verify_certificate(&block.header, &certificate);
        assert_eq!(finality, expected, "height {height}");
    }
    // A header of version 2 above the tip can have either signature tag.
    let FinalBlock { block, mut certificate } =
        peer_chain.stored.load_final_block(Height(2)).unwrap();
    let header = Header { version: 2, ..Header::clone(&block.header) };
    certificate.vote.kind = VoteKind::Commit(header.compute_id());
    let finality = fixture.create_sources(None).trust_root.verify_finality(&header, &certificate);
    assert_eq!(finality, FinalityVerdict::Unverifiable);
}
