//! Replays and migrates the chain that the release of version 1 stored in `fixtures/version-1`.

use std::fs;

use dervanta_crypto::bls::VoteScheme;
use dervanta_state::State;
use dervanta_types::*;
use serde_json::Value;

use crate::stored_chain::*;

const ARCHIVE_NAME: &str = "version-1/devnet.tar.gz";
const TIP_HEIGHT: u64 = 55;

#[test]
fn keeps_the_chain_id_and_the_json_of_the_genesis() {
    let bytes = StoredChain::unpack_fixture(ARCHIVE_NAME).read_file("genesis/genesis.json");
    let header: GenesisHeader = serde_json::from_slice(&bytes).unwrap();
    let checkpoint = fs::read(format!("{FIXTURE_DIRECTORY}/version-1/checkpoint.json")).unwrap();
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
    let chain = StoredChain::unpack_fixture(ARCHIVE_NAME);
    let bases = [chain.load_genesis(), chain.load_snapshot(32), chain.load_snapshot(48)];
    let statements = bases.map(|base| {
        // The read converts the ledger at the base, which must not affect the migration.
        let total_coins = base.ledger.compute_total_coins();
        let mut state = chain.replay_blocks(base);
        assert_eq!(state.summary, None);
        execute_empty_block(&mut state);
        assert_eq!(state.summary.unwrap().compute_root(), state.tip.state_root);
        assert_eq!(state.compute_total_coins(), total_coins);
        state.get_statement()
    });
    assert_eq!(statements, [statements[0]; 3]);
}

#[test]
fn keeps_the_records_and_continues_from_a_snapshot_of_the_migrated_state() {
    let chain = StoredChain::unpack_fixture(ARCHIVE_NAME);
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
    let chain = StoredChain::unpack_fixture(ARCHIVE_NAME);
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

#[test]
fn leads_from_the_genesis_and_the_checkpoint_file_of_version_1_to_every_later_group() {
    let chain = StoredChain::unpack_fixture(ARCHIVE_NAME);
    let genesis = serde_json::from_slice(&chain.read_file("genesis/genesis.json")).unwrap();
    let checkpoint_file =
        fs::read(format!("{FIXTURE_DIRECTORY}/version-1/checkpoint.json")).unwrap();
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
    let chain = StoredChain::unpack_fixture(ARCHIVE_NAME);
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
