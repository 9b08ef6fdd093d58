//! Replays and migrates the chain that the release of version 1 stored in `fixtures/version-1`.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use dervanta_crypto::BlsSignature;
use dervanta_crypto::bls::VoteScheme;
use dervanta_crypto::threshold::recover_signature;
use dervanta_membership::Identity;
use dervanta_state::migration::{decode_results, read_genesis_state};
use dervanta_state::{HeaderError, State};
use dervanta_storage::{HeightLog, SnapshotStore};
use dervanta_types::encoding::decode_versioned;
use dervanta_types::*;
use serde_json::Value;
use tempfile::TempDir;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../fixtures/version-1");
const TIP_HEIGHT: u64 = 55;

struct StoredChain(TempDir);

impl StoredChain {
    fn unpack_fixture() -> Self {
        let directory = TempDir::new().unwrap();
        let archive_path = format!("{FIXTURE_DIRECTORY}/devnet.tar.gz");
        let status =
            Command::new("tar").args(["-xf", &archive_path]).current_dir(&directory).status();
        assert!(status.unwrap().success());
        Self(directory)
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.0.path().join("devnet").join(relative_path)
    }

    fn read_file(&self, relative_path: &str) -> Vec<u8> {
        fs::read(self.get_path(relative_path)).unwrap()
    }

    fn read_record(&self, log_name: &str, height: Height) -> Vec<u8> {
        let log = HeightLog::open(self.get_path("nodes/0/data").join(log_name)).unwrap();
        log.read(height.0).unwrap().unwrap()
    }

    fn load_identity(&self, node_index: usize) -> Identity {
        let bytes = self.read_file(&format!("nodes/{node_index}/keys/identity.key"));
        let key_file: Value = serde_json::from_slice(&bytes).unwrap();
        let seed: dervanta_crypto::Hash = key_file["seed"].as_str().unwrap().parse().unwrap();
        Identity::from_seed(&seed.0)
    }

    fn load_genesis(&self) -> State {
        let header = serde_json::from_slice(&self.read_file("genesis/genesis.json")).unwrap();
        let ledger_file = File::open(self.get_path("genesis/ledger.bin")).unwrap();
        read_genesis_state(&header, &self.read_file("genesis/membership.bin"), ledger_file).unwrap()
    }

    fn load_snapshot(&self, height: u64) -> State {
        let snapshots = SnapshotStore::open(self.get_path("nodes/0/data/snapshots")).unwrap();
        let reader = snapshots.open_snapshot(height).unwrap();
        State::read_snapshot(self.load_genesis().chain_id, reader).unwrap()
    }

    /// Each header holds the roots that the release computed for its parent.
    fn replay_blocks(&self, mut state: State) -> State {
        for height in (state.tip.height.0 + 1..=TIP_HEIGHT).map(Height) {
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

fn create_empty_block(state: &State, version: u32) -> FinalBlock {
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

/// Returns an empty block of version 2 with the true signature on `state`.
fn create_certifying_block(state: &State, identities: &[Identity]) -> FinalBlock {
    let (group, message) =
        (&state.tip.group, state.get_statement().compute_message(&state.chain_id));
    let sign_share = |(index, member): (u16, &ValidatorId)| {
        (index, group.recover_share(index, &identities[member.to_index()]).sign(&message.0))
    };
    let shares: Vec<_> =
        (0..).zip(&group.members[..group.get_threshold()]).map(sign_share).collect();
    let mut block = create_empty_block(state, 2);
    Arc::make_mut(&mut block.block.header).parent_state_signature =
        Some(recover_signature(&shares, shares.len()).unwrap());
    block
}

fn execute_empty_block(state: &mut State) {
    let block = create_empty_block(state, 2);
    state.check_header(&block.block.header).unwrap();
    state.execute_block(&block);
}

#[test]
fn keeps_the_chain_id_and_the_json_of_the_genesis() {
    let bytes = StoredChain::unpack_fixture().read_file("genesis/genesis.json");
    let header: GenesisHeader = serde_json::from_slice(&bytes).unwrap();
    let checkpoint = fs::read(format!("{FIXTURE_DIRECTORY}/checkpoint.json")).unwrap();
    let checkpoint: Value = serde_json::from_slice(&checkpoint).unwrap();
    assert_eq!(header.compute_chain_id().to_string(), checkpoint["chain_id"]);
    assert_eq!(serde_json::to_vec_pretty(&header).unwrap(), bytes);

    // The chain ID does not cover a parameter of version 2, so a node must not be able to set one.
    let mut altered_json: Value = serde_json::from_slice(&bytes).unwrap();
    altered_json["parameters"]["upgrade_notice_period"] = 1.into();
    assert_eq!(serde_json::from_value::<GenesisHeader>(altered_json).unwrap(), header);
}

#[test]
fn migrates_to_one_root_from_genesis_and_from_each_snapshot() {
    let chain = StoredChain::unpack_fixture();
    let bases = [chain.load_genesis(), chain.load_snapshot(32), chain.load_snapshot(48)];
    let statements = bases.map(|base| {
        // The read converts the ledger at the base, which must not affect the migration.
        let total_coins = base.ledger.compute_total_coins();
        let mut state = chain.replay_blocks(base);
        assert_eq!(state.summary, None);
        execute_empty_block(&mut state);
        assert_eq!(state.summary.unwrap().compute_root(), state.tip.state_root);
        assert_eq!(state.ledger.compute_total_coins(), total_coins);
        state.get_statement()
    });
    assert_eq!(statements, [statements[0]; 3]);
}

#[test]
fn keeps_the_records_and_continues_from_a_snapshot_of_the_migrated_state() {
    let chain = StoredChain::unpack_fixture();
    let mut state = chain.replay_blocks(chain.load_snapshot(48));
    execute_empty_block(&mut state);
    let ledger = &state.ledger;
    assert_eq!(ledger.get_account(AccountId(5)).unwrap().balance, Amount(500_000_000_200));
    assert_eq!(ledger.get_item(ItemId(1)).unwrap().price, Some(Amount(25)));
    assert_eq!(ledger.get_item(ItemId(32)).unwrap().name, "Sword");
    let draw = ledger.get_draw(DrawId(1)).unwrap();
    assert_eq!((draw.status, draw.ticket_count), (DrawStatus::Open, 2));
    assert_eq!(state.history.get_root().leaf_count, TIP_HEIGHT + 1);

    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).unwrap();
    let mut restored_state = State::read_snapshot(state.chain_id, &snapshot[..]).unwrap();
    restored_state.tip.certificate = state.tip.certificate.clone();
    for _ in 0..50 {
        execute_empty_block(&mut state);
        execute_empty_block(&mut restored_state);
        assert_eq!(restored_state.get_statement(), state.get_statement());
    }
}

#[test]
fn upgrade_block_discards_pending_groups_samples_nothing_and_makes_active_groups_due() {
    let chain = StoredChain::unpack_fixture();
    let count_pending_groups = |State { membership, .. }: &State| {
        membership.get_key_setups().count() + membership.get_qualified_groups().len()
    };
    let bases = [chain.load_genesis(), chain.load_snapshot(32), chain.load_snapshot(48)];
    assert!(bases.iter().any(|base| count_pending_groups(base) > 0));
    for mut state in bases {
        let active_count = state.membership.get_active_groups().len();
        assert_eq!(state.membership.count_version_1_groups(), active_count);
        execute_empty_block(&mut state);
        let membership = &state.membership;
        assert_eq!(membership.get_version_2_height(), state.tip.height);
        assert_eq!(count_pending_groups(&state), 0);
        assert_eq!(membership.get_lane_schedule().get_terms(), []);
        let group_count = membership.get_validator_status(ValidatorId(0)).unwrap().group_count;
        assert_eq!(group_count as usize, membership.count_version_1_groups());

        execute_empty_block(&mut state);
        assert_eq!(count_pending_groups(&state), state.get_parameters().group_count as usize);
        assert_eq!(state.membership.get_lane_schedule().get_terms().len(), LANE_COUNT);
    }
}

/// Covers the end of an epoch, each phase of a DKG, a key change that is not logged, and a closed draw.
#[test]
fn upgrade_after_any_height_keeps_coins_winners_and_key_paths() {
    let chain = StoredChain::unpack_fixture();
    let identities = [0, 1, 2, 3].map(|index| chain.load_identity(index));
    let mut source = chain.load_genesis();
    let total_coins = source.ledger.compute_total_coins();
    let (mut checkpoints, mut settlement_count) = (Vec::new(), 0);
    for height in (1..=TIP_HEIGHT).map(Height) {
        checkpoints.push(source.create_checkpoint());
        let stored_block: FinalBlock =
            decode_versioned(&chain.read_record("blocks", height)).unwrap();
        let (mut state, mut block) =
            (source.clone(), create_certifying_block(&source, &identities));
        Arc::make_mut(&mut block.block.header).beacon = stored_block.block.header.beacon;
        state.execute_block(&block);
        // The choice between the two versions can follow the beacon, so it must not affect a winner.
        for settled in source.execute_block(&stored_block).executed_block.results.settled_draws {
            let get_status = |state: &State| state.ledger.get_draw(settled.draw).unwrap().status;
            assert_eq!(get_status(&state), get_status(&source));
            settlement_count += 1;
        }

        let mut snapshot = Vec::new();
        state.write_snapshot(&mut snapshot).unwrap();
        let mut restored_state = State::read_snapshot(state.chain_id, &snapshot[..]).unwrap();
        for _ in 0..2 * state.get_parameters().epoch_length {
            let block = create_certifying_block(&state, &identities);
            state.execute_block(&block);
            restored_state.execute_block(&block);
        }
        assert_eq!(restored_state.get_statement(), state.get_statement(), "height {height}");
        assert_eq!(state.ledger.check_invariants(), Ok(()));
        assert_eq!(state.ledger.compute_total_coins(), total_coins);
        assert_eq!(
            state.ledger.get_summary().bonds.bonded,
            state.membership.compute_bonded_coins()
        );

        let (log, keys) = (state.membership.get_key_log(), state.membership.get_group_keys());
        for checkpoint in checkpoints.iter().rev().take(3).chain(checkpoints.first()) {
            for key in &keys {
                let path = log.find_path(&keys, checkpoint.height, key.group_id);
                let result = path.map(|path| path.verify_response(&state.chain_id, checkpoint));
                assert_eq!(result, Some(Ok(())), "from {} across {height}", checkpoint.height);
            }
        }
    }
    assert!(settlement_count > 0);
}

#[test]
fn refuses_a_version_that_falls_or_is_not_scheduled() {
    let list_valid_versions = |state: &State| {
        Vec::from_iter((0..4).filter(|&version| {
            let result = state.check_header(&create_empty_block(state, version).block.header);
            !matches!(result, Err(HeaderError::Mismatch { field: "version", .. }))
        }))
    };
    let mut state = StoredChain::unpack_fixture().load_genesis();
    assert_eq!(list_valid_versions(&state), [1, 2]);
    execute_empty_block(&mut state);
    assert_eq!(list_valid_versions(&state), [2]);
}

#[test]
fn leads_from_the_genesis_and_the_checkpoint_file_of_version_1_to_every_later_group() {
    let chain = StoredChain::unpack_fixture();
    let genesis = serde_json::from_slice(&chain.read_file("genesis/genesis.json")).unwrap();
    let checkpoint_file = fs::read(format!("{FIXTURE_DIRECTORY}/checkpoint.json")).unwrap();
    let mut checkpoints =
        vec![Checkpoint::from_genesis(&genesis), serde_json::from_slice(&checkpoint_file).unwrap()];
    // Block 48 retires a group, which a checkpoint of version 1 does not list.
    checkpoints.push(chain.load_snapshot(48).create_checkpoint());
    let mut state = chain.replay_blocks(chain.load_snapshot(48));
    execute_empty_block(&mut state);
    let (log, keys) = (state.membership.get_key_log(), state.membership.get_group_keys());
    let mut step_count = 0;
    for checkpoint in checkpoints {
        for key in &keys {
            let path = log.find_path(&keys, checkpoint.height, key.group_id).unwrap();
            path.verify_response(&state.chain_id, &checkpoint).unwrap();
            assert!(path.group_keys.contains(key));
            step_count += path.steps.len();
        }
    }
    assert!(step_count > 0);
}

#[test]
fn verifies_evidence_with_the_vote_scheme_of_its_parent_version() {
    let chain = StoredChain::unpack_fixture();
    let mut state = chain.replay_blocks(chain.load_snapshot(48));
    (0..3).for_each(|_| execute_empty_block(&mut state));
    let (identity, chain_id) = (chain.load_identity(0), &state.chain_id);
    let is_accepted = |height, scheme| {
        let (offender, view) = (ValidatorId(0), View(0));
        let conflict =
            Conflict::Votes([VoteKind::Skip, VoteKind::Commit(state.tip.block_id)].map(|kind| {
                let message = Vote { height, view, kind }.compute_message(chain_id);
                (kind, identity.vote_key.sign_vote(scheme, &message.0))
            }));
        let body = ValidatorTransactionBody {
            validator: offender,
            signed_height: state.tip.height,
            operation: ValidatorOperation::SubmitEvidence(Box::new(Evidence {
                offender,
                height,
                view,
                conflict,
            })),
        };
        let entry = Entry::Validator(Box::new(identity.sign_transaction(chain_id, body)));
        state.membership.verify_entry(chain_id, &entry).is_ok()
    };
    for (height, has_old_parent) in (TIP_HEIGHT..).map(Height).zip([true, true, false]) {
        assert_eq!(is_accepted(height, VoteScheme::Basic), has_old_parent, "{height}");
        assert_eq!(is_accepted(height, VoteScheme::ProofOfPossession), !has_old_parent, "{height}");
    }
}
