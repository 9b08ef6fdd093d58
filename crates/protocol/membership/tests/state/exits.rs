//! Exits and joins beside outages, and the duration of exits, under protocol versions 4 and 5.

use dervanta_types::ProtocolVersion::{V4, V5};
use dervanta_types::*;

use crate::fixture::*;

const ACTIVATION_DELAY: u64 = 60;
/// One and a half key setups with their activation delay, and two epochs.
const MAX_EXIT_LENGTH: u64 = (2 * 4 + ACTIVATION_DELAY) * 3 / 2 + 2 * 4;

/// Returns whether each set until `height` has a quorum that is not silent.
fn keeps_quorum_until(chain: &mut TestChain, height: u64) -> bool {
    (chain.get_height() + 1..=height).all(|height| {
        chain.advance_to(height);
        let validators = chain.list_validators();
        let running_ids = validators.iter().filter(|id| !chain.silent_ids.contains(id));
        running_ids.count() >= compute_quorum(validators.len())
    })
}

/// Returns a chain of 7 validators, of which two have been silent for 40 heights.
fn create_chain_with_outage(version: ProtocolVersion) -> TestChain {
    let mut chain = TestChain::from_version(version, 7, create_parameters());
    chain.silent_ids.extend([5, 6]);
    assert!(keeps_quorum_until(&mut chain, 40));
    chain
}

/// Returns a chain of 7 validators at height 16, when two fall silent. The groups for the exit of
/// validator 0 have their keys, and wait for their activation.
fn create_chain_with_exit(version: ProtocolVersion, ejection_timeout: u64) -> TestChain {
    let parameters = Parameters { activation_delay: 40, ejection_timeout, ..create_parameters() };
    let mut chain = TestChain::from_version(version, 7, parameters);
    chain.request_exits([0]);
    chain.advance_to(16);
    assert_eq!(chain.get_status(0).exit_height, None);
    chain.silent_ids.extend([5, 6]);
    chain
}

fn create_chain_with_activation_delay(
    version: ProtocolVersion,
    ejection_timeout: u64,
) -> TestChain {
    let (activation_delay, evidence_period) = (ACTIVATION_DELAY, 1000);
    let parameters =
        Parameters { activation_delay, ejection_timeout, evidence_period, ..create_parameters() };
    TestChain::from_version(version, 7, parameters)
}

/// Executes blocks until `id` has an exit height, and returns that.
fn advance_to_exit(chain: &mut TestChain, id: u32) -> u64 {
    chain.advance_until(1000, |chain| chain.get_status(id).exit_height.is_some());
    chain.get_status(id).exit_height.unwrap().0
}

/// Executes a block with a heartbeat of each of `ids`.
fn send_heartbeats(chain: &mut TestChain, ids: impl IntoIterator<Item = u32>) {
    let heartbeat = ValidatorOperation::Heartbeat { nonce: [0; 16] };
    let transactions = ids.into_iter().map(|id| chain.create_transaction(id, heartbeat.clone()));
    chain.execute_transactions(transactions.collect());
}

#[test]
fn exit_during_an_outage_keeps_the_quorum() {
    assert!(!keeps_quorum_until(&mut create_chain_with_exit(V4, 720), 100));
    let mut chain = create_chain_with_exit(V5, 720);
    assert!(keeps_quorum_until(&mut chain, 100));
    let reasons = chain.membership.list_exit_wait_reasons();
    assert_eq!(reasons[&ValidatorId(0)], ExitWaitReason::TooFewVoters);
    chain.silent_ids.remove(&5);
    assert_eq!(advance_to_exit(&mut chain, 0), 108);
}

#[test]
fn validators_that_do_not_vote_block_an_exit_only_until_their_ejection() {
    const EJECTION_TIMEOUT: u64 = 60;
    let mut chain = create_chain_with_exit(V5, EJECTION_TIMEOUT);
    while chain.get_status(5).stage == ValidatorStage::Active {
        assert!(chain.get_height() < 2 * EJECTION_TIMEOUT, "validator 5 is not ejected");
        send_heartbeats(&mut chain, [5, 6]);
    }
    assert!(chain.get_height() > 16 + EJECTION_TIMEOUT);
    assert_eq!(chain.get_status(5).stage, ValidatorStage::Ejected);
    assert!(keeps_quorum_until(&mut chain, 200));
    assert!(!chain.list_validators().contains(&0));
}

#[test]
fn heartbeats_prevent_an_ejection_while_no_exit_is_blocked() {
    let parameters = Parameters { ejection_timeout: 20, ..create_parameters() };
    let mut chain = TestChain::new(7, parameters);
    chain.silent_ids.extend([5, 6]);
    (0..60).for_each(|_| send_heartbeats(&mut chain, [5, 6]));
    assert_eq!(chain.list_validators().len(), 7);
}

#[test]
fn absent_joiner_waits_during_an_outage_and_blocks_no_running_one() {
    let [mut former_chain, mut chain] = [V4, V5].map(|version| {
        let mut chain = create_chain_with_outage(version);
        chain.silent_ids.insert(7);
        chain.bond_validators([7]);
        chain
    });
    assert!(!keeps_quorum_until(&mut former_chain, 80));
    assert!(keeps_quorum_until(&mut chain, 80));
    chain.bond_validators([8]);
    chain.advance_to(88);
    assert_eq!(chain.get_status(8).join_height, Some(Height(88)));
    assert!(keeps_quorum_until(&mut chain, 120));
    assert_eq!(chain.get_status(7).join_height, None);
}

#[test]
fn absent_joiner_keeps_the_quorum_early_in_an_outage() {
    let mut chain = TestChain::from_version(V5, 7, create_parameters());
    chain.advance_to(40);
    chain.silent_ids.extend([5, 6, 7]);
    chain.bond_validators([7]);
    assert!(keeps_quorum_until(&mut chain, 80), "the joiner removes the quorum");
}

#[test]
fn absent_joiner_joins_once_it_runs() {
    let mut chain = TestChain::from_version(V5, 7, create_parameters());
    chain.silent_ids.insert(7);
    chain.bond_validators([7]);
    chain.advance_to(40);
    assert_eq!(chain.get_status(7).join_height, None);
    chain.silent_ids.clear();
    chain.advance_to(48);
    assert_eq!(chain.get_status(7).join_height, Some(Height(48)));
}

/// Two validators are under 30% of the seven, and over 30% of the six that remain.
#[test]
#[should_panic(expected = "known issue: the exit removes the quorum")]
fn known_issue_exit_removes_the_quorum_early_in_an_outage() {
    let mut chain = TestChain::from_version(V5, 7, create_parameters());
    chain.request_exits([0]);
    let exit_height = advance_to_exit(&mut chain, 0);
    chain.silent_ids.extend([5, 6]);
    assert!(
        keeps_quorum_until(&mut chain, exit_height),
        "known issue: the exit removes the quorum"
    );
}

#[test]
fn running_validators_join_as_fast_as_under_version_4() {
    let ids = [4, 5, 6, 7, 8, 9];
    let [former_heights, heights] = [V4, V5].map(|version| {
        let mut chain = TestChain::from_version(version, 4, create_parameters());
        chain.bond_validators(ids);
        chain.advance_to(40);
        ids.map(|id| chain.get_status(id).join_height.unwrap())
    });
    assert_eq!(heights, former_heights);
}

#[test]
fn queued_exit_takes_one_key_setup() {
    for version in [V4, V5] {
        let mut chain = create_chain_with_activation_delay(version, 1000);
        chain.request_exits([4, 5, 6]);
        let [first, second, third] = [4, 5, 6].map(|id| advance_to_exit(&mut chain, id));
        assert!(first <= MAX_EXIT_LENGTH, "the first exit is at height {first}");
        let length = (second - first).max(third - second);
        assert_eq!(length <= MAX_EXIT_LENGTH, version == V5, "{version:?}: {length} heights");
    }
}

/// The first exit makes the forecast start groups, which hold the second validator.
#[test]
fn exit_that_is_requested_beside_pending_groups_takes_one_key_setup() {
    for version in [V4, V5] {
        let mut chain = create_chain_with_activation_delay(version, 1000);
        chain.request_exits([4]);
        let request_height = advance_to_exit(&mut chain, 4) + 4;
        chain.advance_to(request_height);
        chain.request_exits([5]);
        let length = advance_to_exit(&mut chain, 5) - request_height;
        assert_eq!(length <= MAX_EXIT_LENGTH, version == V5, "{version:?}: {length} heights");
    }
}

#[test]
fn ejection_waits_for_the_exit_whose_groups_it_would_discard() {
    for (version, silent_id) in [(V4, None), (V4, Some(6)), (V5, None), (V5, Some(6))] {
        let mut chain = create_chain_with_activation_delay(version, ACTIVATION_DELAY);
        chain.request_exits([4]);
        chain.silent_ids.extend(silent_id);
        let height = advance_to_exit(&mut chain, 4);
        let is_timely = version == V5 || silent_id.is_none();
        assert_eq!(height <= MAX_EXIT_LENGTH, is_timely, "{version:?} {silent_id:?}: {height}");
        if let Some(id) = silent_id {
            assert!(advance_to_exit(&mut chain, id) <= height + 4);
        }
    }
}
