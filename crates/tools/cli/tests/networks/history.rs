//! `history verify` on the stored chains of every release, and on altered copies of their stores.

use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::clock::SystemClock;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::{ChainOptions, UpgradeTrust, open_chain, prepare_upgrade};
use dervanta_crypto::hash_bytes;
use dervanta_history_store::{HistoryStore, PublishedChain, Publisher, RecordKind};
use dervanta_membership::Validator;
use dervanta_node_core::HistoryPublisher;
use dervanta_storage::{HeightSet, SnapshotManifest, StoragePath};
use dervanta_sync::SnapshotOffer;
use dervanta_types::encoding::{decode, decode_versioned, encode, encode_versioned};
use dervanta_types::*;
use serde_json::Value;

use crate::stored_devnet::{StoredDevnet, unpack_fixture};
use crate::support::Workspace;
use crate::{version1, version2, version3};

/// Publishes a stopped node to `store`, as during a pause. Returns its chain ID and its tip.
pub fn publish_stopped_node(
    workspace: &Workspace,
    genesis_directory: &str,
    data_directory: &str,
) -> (ChainId, Checkpoint) {
    let genesis = Arc::new(Genesis::open(workspace.get_path(genesis_directory)).unwrap());
    let options = ChainOptions {
        clock: SystemClock::create_shared(),
        rules: Default::default(),
        data_directory: workspace.get_path(data_directory),
        is_archive: true,
        snapshot_interval: 0,
        retained_block_count: 0,
        retained_bytes: 0,
        verification_pool: Arc::new(
            rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap(),
        ),
    };
    let (chain, _writer) = open_chain(genesis.clone(), options, Box::new(drop)).unwrap();
    let mut publisher =
        HistoryPublisher::new(&chain, StoragePath::from(workspace.get_path("store")), "test");
    for now in [Duration::ZERO, Duration::from_secs(3600)] {
        while publisher.run_step(&chain, now).is_zero() {}
    }
    (genesis.chain_id, chain.head.read_state().create_checkpoint())
}

/// The store of a fixture's first node.
pub struct Fixture {
    pub workspace: Workspace,
    pub store: HistoryStore,
    pub tip: Checkpoint,
}

impl Fixture {
    pub fn publish_archive(version: u32, archive_name: &str) -> Self {
        let workspace = unpack_fixture(version, archive_name);
        let genesis = Genesis::open(workspace.get_path("devnet/genesis")).unwrap();
        let trust = UpgradeTrust { trusts_stored_chain: true, ..UpgradeTrust::default() };
        let upgrade =
            prepare_upgrade(&genesis, workspace.get_path("devnet/nodes/0/data"), &trust, 0);
        upgrade.unwrap().apply_changes().unwrap();
        let (chain_id, tip) =
            publish_stopped_node(&workspace, "devnet/genesis", "devnet/nodes/0/data");
        let store = HistoryStore::new(StoragePath::from(workspace.get_path("store")), chain_id);
        Self { workspace, store, tip }
    }

    pub fn get_object_path(&self, name: &str) -> PathBuf {
        self.workspace.get_path(&format!("store/{}/{name}", self.store.get_chain_id()))
    }

    pub fn get_snapshot_height(&self) -> u64 {
        self.store.read_manifest().unwrap().snapshot_heights.first().unwrap().0
    }

    /// Sets one field of the manifest of `store`.
    pub fn edit_manifest(&self, key: &str, value: Value) {
        let path = self.get_object_path("manifest.json");
        let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        manifest[key] = value;
        fs::write(path, manifest.to_string()).unwrap();
    }

    /// Returns the exit code, and the result or the error.
    pub fn verify_store(&self, arguments: &str) -> (i32, Value) {
        self.verify_chain(self.store.get_chain_id(), arguments)
    }

    pub fn verify_chain(&self, chain_id: ChainId, arguments: &str) -> (i32, Value) {
        let command = format!(
            "history verify --chain-id {chain_id} --checkpoint-directory state {arguments}"
        );
        let output = self.workspace.build_command(&command).output().unwrap();
        let text = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
        let result = serde_json::from_str(text.lines().last().unwrap()).expect(&text);
        (output.status.code().expect(&text), result)
    }

    #[track_caller]
    pub fn assert_verified(&self, arguments: &str) -> Value {
        let (exit_code, result) = self.verify_store(arguments);
        assert_eq!(
            (exit_code, result["last_height"].as_u64()),
            (0, Some(self.tip.height.0)),
            "{result}"
        );
        result
    }

    #[track_caller]
    pub fn assert_bad_height(&self, arguments: &str, height: u64, expected_text: &str) {
        let (exit_code, error) = self.verify_store(arguments);
        assert_eq!((exit_code, error["height"].as_u64()), (5, Some(height)), "{error}");
        assert!(error["message"].as_str().unwrap().contains(expected_text), "{error}");
    }

    /// Writes the store `edited`, whose checksums are valid.
    fn edit_records(&self, edit_record: impl Fn(u64, RecordKind, &mut Vec<u8>)) {
        self.publish_edited_store(&edit_record, None);
    }

    fn publish_edited_store(
        &self,
        edit_record: &dyn Fn(u64, RecordKind, &mut Vec<u8>),
        snapshot: Option<(SnapshotOffer, Vec<u8>)>,
    ) {
        let directory = self.workspace.get_path("edited");
        _ = fs::remove_dir_all(&directory);
        let mut publisher =
            Publisher::new(StoragePath::from(directory), self.store.get_chain_id(), "test");
        let chain = EditedChain { fixture: self, edit_record, snapshot };
        while publisher.run_step(&chain).unwrap().is_some() {}
    }

    /// Edits the blocks of `heights`, and replaces their certificates with placeholders.
    fn edit_blocks(&self, heights: RangeInclusive<u64>, edit_block: impl Fn(&mut Block)) {
        self.edit_records(|height, kind, bytes| {
            if kind == RecordKind::Block && heights.contains(&height) {
                let FinalBlock { mut block, .. } = decode_versioned(bytes).unwrap();
                edit_block(&mut block);
                let certificate = Certificate::create_placeholder(&block.header);
                *bytes = encode_versioned(&FinalBlock { block, certificate });
            }
        });
    }

    /// Publishes a snapshot before the first block with a transaction, in which `owner` receives the
    /// fees of that block. The block and the descriptor match it. Returns the snapshot's height.
    fn forge_snapshot(&self, owner: AccountId) -> u64 {
        let genesis = Genesis::open(self.workspace.get_path("devnet/genesis")).unwrap();
        let mut state = genesis.load_state().unwrap();
        let mut block = loop {
            let height = state.tip.height.get_next();
            let bytes = self.store.read_record(height, RecordKind::Block, usize::MAX).unwrap();
            let block: FinalBlock = decode_versioned(&bytes.unwrap()).unwrap();
            if block.block.count_transactions() > 0 {
                break block.block;
            }
            state.execute_block(&block);
        };
        let height = state.tip.height;
        let proposer = state.membership.get_validator(block.header.proposer).unwrap().clone();
        let (mut bytes, old_bytes) = (encode(&state.membership), encode(&proposer));
        let offset = bytes.windows(old_bytes.len()).position(|window| window == old_bytes).unwrap();
        bytes.splice(offset..offset + old_bytes.len(), encode(&Validator { owner, ..proposer }));
        state.membership = decode(&bytes).unwrap();
        state.defer_roots();
        state.update_roots();
        let mut payload = Vec::new();
        state.write_snapshot(&mut payload).unwrap();

        let header = Arc::make_mut(&mut block.header);
        (header.parent_state_root, header.parent_state_signature) = (state.tip.state_root, None);
        let certificate = Certificate::create_placeholder(header);
        let chunk_hashes = vec![hash_bytes(&[&payload]).0];
        let offer = SnapshotOffer {
            height,
            manifest: SnapshotManifest { size_bytes: payload.len() as u64, chunk_hashes }.into(),
            anchor: block.header.clone(),
            certificate: certificate.clone(),
            anchor_proof: None,
            skipped_bytes: None,
        };
        let block_bytes = encode_versioned(&FinalBlock { block, certificate });
        let replace_block = |record_height, kind, bytes: &mut Vec<u8>| {
            if (record_height, kind) == (height.0 + 1, RecordKind::Block) {
                bytes.clone_from(&block_bytes);
            }
        };
        self.publish_edited_store(&replace_block, Some((offer, payload)));
        height.0
    }
}

struct EditedChain<'a> {
    /// A descriptor, and the only chunk of its snapshot.
    snapshot: Option<(SnapshotOffer, Vec<u8>)>,
    fixture: &'a Fixture,
    edit_record: &'a dyn Fn(u64, RecordKind, &mut Vec<u8>),
}

impl PublishedChain for EditedChain<'_> {
    fn get_heights(&self) -> RangeInclusive<Height> {
        Height(1)..=self.fixture.tip.height
    }

    fn list_stored_heights(&self, _: RecordKind) -> HeightSet {
        HeightSet::new()
    }

    fn list_awaited_heights(&self) -> HeightSet {
        HeightSet::new()
    }

    fn find_genesis_fault(&self, _: &StoragePath) -> Option<String> {
        None
    }

    fn is_paused(&self) -> bool {
        true
    }

    fn list_genesis_files(&self) -> Vec<StoragePath> {
        StoragePath::from(self.fixture.get_object_path("genesis")).list_directory().unwrap()
    }

    fn read_record(&self, height: Height, kind: RecordKind) -> Option<Vec<u8>> {
        let mut bytes = self.fixture.store.read_record(height, kind, usize::MAX).unwrap()?;
        (self.edit_record)(height.0, kind, &mut bytes);
        (!bytes.is_empty()).then_some(bytes)
    }

    fn list_indexed_ids(&self, height: Height) -> Option<(Vec<DrawId>, Vec<ValidatorId>)> {
        let is_finished =
            |&id: &DrawId| self.fixture.store.read_draw_height(id).unwrap() == Some(height);
        Some(((0..100).map(DrawId).filter(is_finished).collect(), Vec::new()))
    }

    fn are_records_equivalent(&self, _: RecordKind, _: &[u8], _: &[u8]) -> bool {
        false
    }

    fn get_snapshot_height(&self) -> Option<Height> {
        self.snapshot.as_ref().map(|(offer, _)| offer.height)
    }

    fn describe_snapshot(&self, _: Height) -> Option<(Vec<u8>, usize)> {
        self.snapshot.as_ref().map(|(offer, _)| (encode_versioned(offer), 1))
    }

    fn read_snapshot_chunk(&self, _: Height, _: usize) -> Option<Vec<u8>> {
        self.snapshot.as_ref().map(|(_, payload)| payload.clone())
    }
}

#[test]
fn verifies_the_archive_of_each_release() {
    for (version, name) in [(1, "devnet.tar.gz"), (2, "devnet.tar.gz"), (3, "devnet.tar.xz")] {
        let fixture = Fixture::publish_archive(version, name);
        // A checkpoint of version 1 commits to no block, so that version needs a block ID.
        let height = fixture.tip.height;
        let bytes = fixture.store.read_record(height, RecordKind::Block, usize::MAX).unwrap();
        let block_id =
            decode_versioned::<FinalBlock>(&bytes.unwrap()).unwrap().block.header.compute_id();
        let result = fixture.assert_verified(&format!("store --checkpoint {height}:{block_id}"));
        let false_pin = format!("store --checkpoint {height}:{}", fixture.tip.digest);
        fixture.assert_bad_height(&false_pin, height.0, "trusted");
        let (exit_code, output) = fixture.verify_store("store --checkpoint-file checkpoint.json");
        assert_eq!(exit_code, if version == 1 { 11 } else { 0 }, "{output}");
        assert!(result["transaction_count"] != 0 && result["draw_count"] != 0, "{result}");
    }
}

#[tokio::test]
async fn verifies_the_upgraded_chain_of_each_release() {
    for (version, name, ports) in [
        (1, "devnet.tar.gz", version1::PORTS),
        (2, "devnet.tar.gz", version2::PORTS),
        (3, "devnet.tar.xz", version3::PORTS),
    ] {
        let mut chain = StoredDevnet::open_archive(version, name, ports).await;
        chain.start_nodes(0..4).await;
        let checkpoint = chain.run_command("checkpoint");
        fs::write(chain.workspace.get_path("new.json"), checkpoint.to_string()).unwrap();
        let endpoint = &chain.devnet.get_manifest().nodes[0].api_url;
        chain.workspace.wait_for_result(&format!("status --endpoint {endpoint}"), |status| {
            status["height"].as_u64() > checkpoint["height"].as_u64()
        });
        chain.devnet.kill_nodes();
        let (_, tip) =
            publish_stopped_node(&chain.workspace, "devnet/genesis", "devnet/nodes/0/data");
        let result = chain.run_command("history verify store --checkpoint-file new.json");
        assert_eq!(result["last_height"], tip.height.0);
    }
}

#[test]
fn names_the_height_of_a_changed_or_missing_record() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let bad_height = fixture.store.read_draw_height(DrawId(0)).unwrap().unwrap().0;
    for bad_kind in [RecordKind::Block, RecordKind::Results, RecordKind::HistoryRecord] {
        for step in 0..=9 {
            fixture.edit_records(|height, kind, bytes| {
                let index = (bytes.len() - 1) * step / 8;
                match bytes.get_mut(index) {
                    _ if (height, kind) != (bad_height, bad_kind) => {}
                    Some(byte) => *byte ^= 1,
                    None => bytes.clear(),
                }
            });
            fixture.assert_bad_height("edited", bad_height, "");
        }
    }
}

#[test]
fn names_the_height_of_a_damaged_snapshot_genesis_or_draw_object() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let snapshot_height = fixture.get_snapshot_height();
    let draw_height = fixture.store.read_draw_height(DrawId(0)).unwrap().unwrap().0;
    for (name, height) in [
        (&*format!("snapshots/{snapshot_height:012}.snapshot"), snapshot_height),
        ("draws/000000000/000000000000.json", draw_height),
        ("genesis/ledger.bin", 0),
        ("genesis/membership.bin", 0),
    ] {
        let path = fixture.get_object_path(name);
        let original = fs::read(&path).unwrap();
        let mut bytes = original.clone();
        bytes[original.len() / 2] ^= 1;
        fs::write(&path, bytes).unwrap();
        fixture.assert_bad_height("store", height, "");
        fs::remove_file(&path).unwrap();
        fixture.assert_bad_height("store", height, "");
        if height == 0 {
            fixture.assert_verified("store --genesis devnet/genesis");
        }
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn names_the_height_of_a_forged_snapshot_and_executes_nothing_on_it() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    // An execution panics at the fee of an account that does not exist.
    for owner in [AccountId(0), AccountId(u32::MAX)] {
        let (height, tip) = (fixture.forge_snapshot(owner), fixture.tip);
        for arguments in ["edited".into(), format!("edited --checkpoint {tip}")] {
            fixture.assert_bad_height(
                &arguments,
                height,
                "its snapshot differs from the execution",
            );
        }
        let arguments = format!("edited --from-height {} --checkpoint {tip}", height + 1);
        fixture.assert_bad_height(&arguments, height, "do not link its snapshot");
    }
}

#[test]
fn pinned_block_proves_the_snapshot_at_which_a_verification_starts() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let (height, block_id) =
        (fixture.tip.height, fixture.assert_verified("store")["block_id"].clone());
    let arguments = format!(
        "store --from-height {} --checkpoint {height}:",
        fixture.get_snapshot_height() + 1,
    );
    fixture.assert_verified(&format!("{arguments}{}", block_id.as_str().unwrap()));
    fixture.assert_bad_height(&format!("{arguments}{}", BlockId([1; 32])), height.0, "trusted");
}

#[test]
fn placeholder_certificate_needs_a_descendant_or_a_checkpoint() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let last_height = fixture.tip.height.0;
    fixture.edit_blocks(1..=last_height - 1, |_| {});
    fixture.assert_verified("edited");
    fixture.edit_blocks(1..=last_height, |_| {});
    fixture.assert_bad_height("edited", last_height, "no commit certificate");
    fixture.assert_verified(&format!("edited --checkpoint {}", fixture.tip));
    fixture.edit_blocks(9..=9, |block| Arc::make_mut(&mut block.header).timestamp_ms += 1);
    fixture.assert_bad_height("edited", 9, "");
}

#[test]
fn checks_each_signature_inside_a_block() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let assert_rejection = |expected_text, edit_block: fn(&mut Header, &mut Vec<Arc<Batch>>)| {
        fixture.edit_blocks(9..=9, |block| {
            edit_block(Arc::make_mut(&mut block.header), &mut block.batches)
        });
        fixture.assert_bad_height("edited", 9, expected_text);
    };
    assert_rejection("its beacon", |header, _| {
        header.beacon = header.parent_certificate.as_ref().unwrap().signature;
    });
    assert_rejection("its parent_state_signature", |header, _| {
        header.parent_state_signature = Some(header.beacon);
    });
    assert_rejection("its parent_certificate", |header, _| {
        header.parent_certificate.as_mut().unwrap().signature = header.beacon;
    });
    assert_rejection("invalid signature", |header, batches| {
        let operation = Operation::Transfer { recipient: AccountId(1), amount: Amount(1) };
        let transaction = TransactionBody::new(AccountId(0), Height(20), 0, Amount(10), operation)
            .sign(
                &ChainId([0; 32]),
                &dervanta_membership::Identity::from_seed(&[1; 32]).signing_key,
            );
        let batch = Batch::from_entries(&[Entry::Account(transaction)]);
        header.batches.push(batch.compute_reference());
        batches.push(batch.into());
    });
}

#[test]
fn expired_genesis_or_a_start_at_a_snapshot_needs_a_matching_checkpoint() {
    let expired = Fixture::publish_archive(3, "expired-devnet.tar.xz");
    let current = Fixture::publish_archive(3, "devnet.tar.xz");
    for (fixture, first_height) in [(&expired, 1), (&current, current.get_snapshot_height() + 1)] {
        let (arguments, tip) = (format!("store --from-height {first_height}"), fixture.tip);
        assert_eq!(fixture.verify_store(&arguments).0, 11);
        let later = Checkpoint { height: tip.height.get_next(), ..tip };
        assert_eq!(fixture.verify_store(&format!("{arguments} --checkpoint {later}")).0, 11);
        let result = fixture.assert_verified(&format!("{arguments} --checkpoint {tip}"));
        assert_eq!(result["first_height"], first_height);
        let fork = Checkpoint { history_hash: Some(tip.digest), ..tip };
        fixture.assert_bad_height(
            &format!("{arguments} --checkpoint {fork}"),
            tip.height.0,
            "trusted",
        );
    }
}

#[test]
fn resumes_after_a_failed_read_and_starts_again_after_a_verdict() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let expected = fixture.assert_verified("store");
    let path = fixture
        .get_object_path(&format!("snapshots/{:012}.snapshot", fixture.get_snapshot_height()));
    let backup_path = path.with_extension("backup");
    fs::rename(&path, &backup_path).unwrap();
    // A link to itself fails each read with ELOOP.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert_eq!(fixture.verify_store("store").0, 1);
    fs::rename(&backup_path, &path).unwrap();
    // Only the first range loads this file.
    fs::write(fixture.get_object_path("genesis/ledger.bin"), "damaged").unwrap();
    assert_eq!(fixture.assert_verified("store"), expected);
    fixture.assert_bad_height("store", 0, "ledger.bin");
}
