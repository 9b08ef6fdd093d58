//! Version 6 follows any block of an earlier version.

use std::sync::Arc;

use dervanta_membership::Event;
use dervanta_state::{HeaderError, State};
use dervanta_types::encoding::decode_versioned;
use dervanta_types::*;

use crate::stored_chain::*;

/// Counts the items that a transaction without a precondition can take from their accounts.
fn count_unversioned_items(state: &State) -> usize {
    (0..state.ledger.get_summary().item_count)
        .filter_map(|index| state.ledger.get_item(ItemId(index)))
        .filter(|item| matches!(item.owner, Owner::Account(_)) && item.version.0 == 0)
        .count()
}

/// Covers the end of an epoch, each phase of a DKG, a key change that is not logged, and a closed draw.
fn check_upgrade_after_each_height(archive_name: &str) {
    let chain = StoredChain::unpack_fixture(archive_name);
    let mut source = chain.load_genesis();
    let validator_count = source.membership.get_validator_set(Height(1)).len();
    let identities = Vec::from_iter((0..validator_count).map(|index| chain.load_identity(index)));
    let total_coins = source.ledger.compute_total_coins();
    let (mut checkpoints, mut settlement_count) = (Vec::new(), 0);
    for height in (1..=chain.get_tip_height()).map(Height) {
        checkpoints.push(source.create_checkpoint());
        let stored_block: FinalBlock =
            decode_versioned(&chain.read_record("blocks", height)).unwrap();
        let (mut state, mut block) =
            (source.clone(), create_certifying_block(&source, &identities));
        Arc::make_mut(&mut block.block.header).beacon = stored_block.block.header.beacon;
        state.check_header(&block.block.header).unwrap();
        state.execute_block(&block);
        assert_eq!(state.tip.version, 6);
        assert_eq!(state.membership.get_version_height(), height);
        assert!(source.tip.version >= 4 || count_unversioned_items(&state) == 0);
        source.check_header(&stored_block.block.header).unwrap();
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
        assert_eq!(state.compute_total_coins(), total_coins);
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
fn upgrade_from_version_1_after_any_height_keeps_coins_winners_and_key_paths() {
    check_upgrade_after_each_height("version-1/devnet.tar.gz");
}

#[test]
fn upgrade_from_version_2_after_any_height_keeps_coins_winners_and_key_paths() {
    check_upgrade_after_each_height("version-2/devnet.tar.gz");
}

#[test]
fn upgrade_from_version_3_after_any_height_keeps_coins_winners_and_key_paths() {
    check_upgrade_after_each_height("version-3/devnet.tar.xz");
}

#[test]
fn upgrade_from_version_4_after_any_height_keeps_coins_winners_and_key_paths() {
    check_upgrade_after_each_height("version-4/devnet.tar.xz");
}

#[test]
fn upgrade_from_version_5_after_any_height_keeps_coins_winners_and_key_paths() {
    check_upgrade_after_each_height("version-5/devnet.tar.xz");
}

#[test]
fn stored_blocks_replay_to_the_same_roots_and_results() {
    for (archive_name, expected_tip) in [
        ("version-1/devnet.tar.gz", (1, 55)),
        ("version-2/devnet.tar.gz", (2, 72)),
        ("version-3/scheduled-devnet.tar.xz", (2, 10)),
        ("version-3/devnet.tar.xz", (3, 83)),
        ("version-4/devnet.tar.xz", (4, 150)),
        ("version-4/signal-devnet.tar.xz", (4, 9)),
        ("version-5/devnet.tar.xz", (5, 159)),
        ("version-5/scheduled-devnet.tar.xz", (4, 13)),
        ("version-5/busy-devnet.tar.xz", (5, 38)),
    ] {
        let chain = StoredChain::unpack_fixture(archive_name);
        let tip = chain.replay_blocks(chain.load_genesis()).tip;
        assert_eq!((tip.version, tip.height.0), expected_tip);
    }
}

fn list_valid_versions(state: &State) -> Vec<u32> {
    Vec::from_iter((0..9).filter(|&version| {
        let result = state.check_header(&create_empty_block(state, version).block.header);
        !matches!(result, Err(HeaderError::Mismatch { field: "version", .. }))
    }))
}

#[test]
fn refuses_a_version_that_falls_or_is_not_scheduled() {
    let mut state = StoredChain::unpack_fixture("version-1/devnet.tar.gz").load_genesis();
    assert_eq!(list_valid_versions(&state), [1, 2, 4, 5, 6]);
    state.execute_block(&create_empty_block(&state, 2));
    assert_eq!(list_valid_versions(&state), [2, 4, 5, 6]);
    execute_empty_block(&mut state);
    assert_eq!(list_valid_versions(&state), [6]);
}

#[test]
fn upgrade_before_at_and_after_a_scheduled_version_3_replaces_that_schedule() {
    const ACTIVATION_HEIGHT: u64 = 22;
    let chain = StoredChain::unpack_fixture("version-3/scheduled-devnet.tar.xz");
    let mut source = chain.replay_blocks(chain.load_genesis());
    for height in source.tip.height.0 + 1..=ACTIVATION_HEIGHT + 1 {
        let scheduled_version = if height < ACTIVATION_HEIGHT { 2 } else { 3 };
        assert_eq!(list_valid_versions(&source), [scheduled_version, 4, 5, 6]);
        let mut state = source.clone();
        let events =
            state.execute_block(&create_empty_block(&source, source.get_next_version())).events;
        assert!(events.contains(&Event::VersionStarted { version: 6 }), "{events:?}");
        for _ in 0..ACTIVATION_HEIGHT {
            assert_eq!(list_valid_versions(&state), [6]);
            assert_eq!(state.membership.count_signals(), 0);
            assert_eq!(state.membership.get_upgrade().get_activation_height(), None);
            execute_empty_block(&mut state);
        }
        source.execute_block(&create_empty_block(&source, scheduled_version));
    }
}

#[test]
fn upgrade_before_at_and_after_a_scheduled_version_5_keeps_item_versions() {
    let chain = StoredChain::unpack_fixture("version-5/scheduled-devnet.tar.xz");
    let mut source = chain.replay_blocks(chain.load_genesis());
    let activation_height = source.membership.get_upgrade().get_activation_height().unwrap().0;
    let (item_count, version_height) =
        (count_unversioned_items(&source), source.membership.get_version_height());
    assert!(item_count > 0 && version_height > Height(0));
    assert!(source.tip.height.0 + 1 < activation_height);
    for height in source.tip.height.0 + 1..=activation_height + 1 {
        let scheduled_version = if height < activation_height { 4 } else { 5 };
        assert_eq!(list_valid_versions(&source), [scheduled_version, 6]);
        let mut state = source.clone();
        for _ in height..=activation_height + 1 {
            execute_empty_block(&mut state);
            assert_eq!(list_valid_versions(&state), [6]);
            assert_eq!(state.membership.get_upgrade().get_activation_height(), None);
        }
        assert_eq!(count_unversioned_items(&state), item_count);
        assert_eq!(state.membership.get_version_height(), Height(height));
        source.execute_block(&create_empty_block(&source, scheduled_version));
    }
    assert_eq!(source.membership.get_version_height(), version_height);
}

/// Whoever knows the beacon can choose between a prepared block and a fresh one.
#[test]
fn pending_plays_of_version_5_have_the_same_results_in_a_block_of_either_version() {
    let chain = StoredChain::unpack_fixture("version-5/busy-devnet.tar.xz");
    let source = chain.replay_blocks(chain.load_genesis());
    assert!(source.ledger.iter_pending_plays().count() > 0);
    let [old_ledger, new_ledger] = [5, 6].map(|version| {
        let mut state = source.clone();
        state.execute_block(&create_empty_block(&source, version));
        assert_eq!(state.ledger.iter_pending_plays().count(), 0);
        let results =
            RootKind::SETTLED_PLAYS.find_root(state.summary.as_ref().unwrap().get_roots());
        assert!(results.leaf_count > 0);
        (results, state.ledger.get_table(TableId(0)), state.ledger.get_account(AccountId(3)))
    });
    assert_eq!(new_ledger, old_ledger);
}

#[test]
fn upgraded_chain_has_one_shard_until_a_later_block_has_fixed_a_set() {
    let chain = StoredChain::unpack_fixture("version-5/devnet.tar.xz");
    let mut source = chain.replay_blocks(chain.load_genesis());
    let mut parameters = source.get_parameters().clone();
    parameters.extension = parameters.extension.with_value(&ExtensionParameter::MIN_SHARD_SIZE, 2);
    let epoch_length = parameters.epoch_length;
    source.membership.start_version(parameters);
    for _ in 0..3 * epoch_length {
        source.execute_block(&create_empty_block(&source, 5));
        let (mut state, first_height) = (source.clone(), source.tip.height.0 + 1);
        while state.membership.get_shard_plan().is_none() {
            assert!(state.tip.height.0 < first_height + 3 * epoch_length);
            execute_empty_block(&mut state);
        }
        // The last block of an epoch fixes the set of the epoch after the next.
        let fixing_height = (first_height + 2).next_multiple_of(epoch_length) - 1;
        assert_eq!(state.tip.height.0, fixing_height + epoch_length, "from {first_height}");
    }
}
