//! Reads node 0 of a stored devnet, and extends its states.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use dervanta_crypto::BlsSignature;
use dervanta_crypto::threshold::recover_signature;
use dervanta_ledger::Ledger;
use dervanta_membership::Identity;
use dervanta_state::State;
use dervanta_state::migration::{decode_results, read_genesis_state};
use dervanta_storage::{HeightLog, SnapshotStore};
use dervanta_types::encoding::decode_versioned;
use dervanta_types::*;
use serde_json::Value;
use tempfile::TempDir;

pub const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../fixtures");

pub struct StoredChain(TempDir);

impl StoredChain {
    pub fn unpack_fixture(archive_name: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let archive_path = format!("{FIXTURE_DIRECTORY}/{archive_name}");
        let status =
            Command::new("tar").args(["-xf", &archive_path]).current_dir(&directory).status();
        assert!(status.unwrap().success());
        Self(directory)
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.0.path().join("devnet").join(relative_path)
    }

    pub fn read_file(&self, relative_path: &str) -> Vec<u8> {
        fs::read(self.get_path(relative_path)).unwrap()
    }

    pub fn read_record(&self, log_name: &str, height: Height) -> Vec<u8> {
        let log = HeightLog::open(self.get_path("nodes/0/data").join(log_name)).unwrap();
        log.read(height.0).unwrap().unwrap_or_else(|| panic!("{log_name} lacks height {height}"))
    }

    /// A killed node can hold one further block, which it has not executed.
    pub fn get_tip_height(&self) -> u64 {
        *HeightLog::open(self.get_path("nodes/0/data/results")).unwrap().get_range().unwrap().end()
    }

    pub fn load_identity(&self, node_index: usize) -> Identity {
        let bytes = self.read_file(&format!("nodes/{node_index}/keys/identity.key"));
        let key_file: Value = serde_json::from_slice(&bytes).unwrap();
        let seed: dervanta_crypto::Hash = key_file["seed"].as_str().unwrap().parse().unwrap();
        Identity::from_seed(&seed.0)
    }

    pub fn load_genesis(&self) -> State {
        let header: GenesisHeader =
            serde_json::from_slice(&self.read_file("genesis/genesis.json")).unwrap();
        let ledger_file = File::open(self.get_path("genesis/ledger.bin")).unwrap();
        let membership = self.read_file("genesis/membership.bin");
        let Some(summary) = header.state.get_summary() else {
            return read_genesis_state(&header, &membership, ledger_file).unwrap();
        };
        let ledger =
            Ledger::read_snapshot(ledger_file, &summary.ledger, summary.get_roots()).unwrap();
        State::from_genesis(&header, ledger, decode_versioned(&membership).unwrap())
    }

    pub fn load_snapshot(&self, height: u64) -> State {
        let snapshots = SnapshotStore::open(self.get_path("nodes/0/data/snapshots")).unwrap();
        let reader = snapshots.open_snapshot(height).unwrap();
        State::read_snapshot(self.load_genesis().chain_id, reader).unwrap()
    }

    /// Each header holds the roots that the release computed for its parent.
    /// A replay with deferred roots must reach the same state.
    pub fn replay_blocks(&self, state: State) -> State {
        let mut deferring_state = state.clone();
        for height in (state.tip.height.0 + 1..=self.get_tip_height()).map(Height) {
            let block: FinalBlock = decode_versioned(&self.read_record("blocks", height)).unwrap();
            if deferring_state.needs_roots(&block.block.header) {
                deferring_state.update_roots();
            } else {
                deferring_state.defer_roots();
            }
            deferring_state.check_stored_header(&block.block.header).unwrap();
            deferring_state.execute_block(&block);
        }
        deferring_state.update_roots();
        let state = self.replay_with_every_root(state);
        assert_eq!(deferring_state.get_statement(), state.get_statement());
        state
    }

    fn replay_with_every_root(&self, mut state: State) -> State {
        for height in (state.tip.height.0 + 1..=self.get_tip_height()).map(Height) {
            let block: FinalBlock = decode_versioned(&self.read_record("blocks", height)).unwrap();
            assert!(block.block.is_body_consistent(), "height {height}");
            state.check_header(&block.block.header).unwrap();
            let results = state.execute_block(&block).executed_block.results;
            let expected = decode_results(&self.read_record("results", height)).unwrap();
            assert_eq!(results, expected);
            assert_eq!(results.build_receipt_tree().get_root(), state.tip.receipt_root);
        }
        state
    }
}

pub fn create_empty_block(state: &State, version: u32) -> FinalBlock {
    let (tip, height) = (&state.tip, state.tip.height.get_next());
    let header = Header {
        version,
        height,
        parent_id: tip.block_id,
        timestamp_ms: tip.timestamp_ms + 1000,
        proposer: ValidatorId(0),
        beacon: BlsSignature([height.0 as u8; 48]),
        parent_certificate: tip.certificate.clone(),
        parent_state_root: tip.state_root,
        parent_state_signature: Some(BlsSignature([0; 48])),
        parent_receipt_root: tip.receipt_root,
        batches: Vec::new(),
        lanes: Vec::new(),
    };
    let vote = Vote { height, view: View(0), kind: VoteKind::Commit(header.compute_id()) };
    let certificate = Certificate { vote, signers: (0..4).collect(), signature: header.beacon };
    let block = Block { header: Arc::new(header), batches: Vec::new(), lane_batches: Vec::new() };
    FinalBlock { block, certificate }
}

/// Returns a fresh empty block with the true signature on `state`.
pub fn create_certifying_block(state: &State, identities: &[Identity]) -> FinalBlock {
    let (group, message) =
        (&state.tip.group, state.get_statement().compute_message(&state.chain_id));
    let sign_share = |(index, member): (u16, &ValidatorId)| {
        (index, group.recover_share(index, &identities[member.to_index()]).sign(&message.0))
    };
    let shares: Vec<_> =
        (0..).zip(&group.members[..group.get_threshold()]).map(sign_share).collect();
    let mut block = create_empty_block(state, state.get_next_version());
    Arc::make_mut(&mut block.block.header).parent_state_signature =
        Some(recover_signature(&shares, shares.len()).unwrap());
    block
}

pub fn execute_empty_block(state: &mut State) {
    let block = create_empty_block(state, state.get_next_version());
    state.check_header(&block.block.header).unwrap();
    state.execute_block(&block);
}
