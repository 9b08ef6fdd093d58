//! Validator sets, heartbeats and ejection.

use dervanta_membership::{Event, ValidatorStage, ValidatorStatus};
use dervanta_types::*;

use crate::fixture::*;

fn create_heartbeat(chain: &TestChain, id: u32, signed_height: u64) -> ValidatorTransaction {
    let mut heartbeat =
        chain.create_transaction(id, ValidatorOperation::Heartbeat { nonce: [0; 16] });
    heartbeat.body.signed_height = Height(signed_height);
    heartbeat
}

#[test]
fn genesis_set_is_deterministic_shuffle() {
    let [chain, other_chain] = [(); 2].map(|()| TestChain::new(20, create_parameters()));
    assert_eq!(chain.membership.compute_hash(), other_chain.membership.compute_hash());
    assert!(!chain.membership.get_validator_set(Height(1)).is_sorted());
    assert_eq!(chain.list_validators(), Vec::from_iter(0..20));
}

#[test]
fn joins_take_effect_two_epochs_later_within_churn_limit() {
    let parameters = Parameters { group_size: 4, ..create_parameters() };
    let mut chain = TestChain::new(400, parameters);
    let genesis_set = chain.membership.get_validator_set(Height(1)).clone();
    chain.bond_validators(400..403);
    chain.advance_to(6);
    assert_eq!(chain.get_status(400).stage, ValidatorStage::Pending);
    chain.advance_to(7);
    assert_eq!(chain.get_status(400).stage, ValidatorStage::Active);
    let join_heights = [400, 401, 402].map(|id| chain.get_status(id).join_height.unwrap().0);
    assert_eq!(join_heights, [8, 8, 12]);
    assert_eq!(chain.events, [400, 401].map(|id| Event::Joined { validator: ValidatorId(id) }));

    let new_set = chain.membership.get_validator_set(Height(8));
    assert_eq!(chain.membership.get_validator_set(Height(7)), &genesis_set);
    assert_eq!(genesis_set.iter().zip(new_set.iter()).filter(|(old, new)| old != new).count(), 2);
}

#[test]
fn heartbeat_only_raises_recorded_height_within_its_window() {
    let mut chain = TestChain::new(4, create_parameters());
    chain.silent_ids.insert(1);
    chain.advance_to(69);
    for (signed_height, expected) in
        [(9, None), (72, None), (u64::MAX, None), (13, Some(13)), (74, Some(74)), (70, Some(74))]
    {
        chain.execute_transactions(vec![create_heartbeat(&chain, 1, signed_height)]);
        assert_eq!(chain.membership.get_last_heartbeat(ValidatorId(1)), expected.map(Height));
        assert_eq!(chain.get_status(1).last_seen_height.0, expected.unwrap_or(0));
    }
    assert!(!chain.membership.is_useful(&create_heartbeat(&chain, 4, 75)));
    let is_useful = |height| chain.membership.is_useful(&create_heartbeat(&chain, 1, height));
    assert_eq!([74, 75].map(is_useful), [false, true]);
}

#[test]
fn ejects_one_inactive_validator_a_day() {
    // A day has 48 heights.
    let parameters =
        Parameters { round_interval_ms: 1_800_000, ejection_timeout: 10, ..create_parameters() };
    let mut chain = TestChain::new(10, parameters);
    chain.silent_ids.extend([1, 2, 3]);
    chain.advance_to(4);
    assert!(!chain.membership.needs_heartbeat(ValidatorId(1)));
    while chain.get_height() < 120 {
        let is_due = chain.membership.needs_heartbeat(ValidatorId(1));
        let heartbeat = create_heartbeat(&chain, 1, chain.get_height() + 1);
        chain.execute_transactions(is_due.then_some(heartbeat).into_iter().collect());
        assert!(!chain.membership.needs_heartbeat(ValidatorId(0)));
    }
    for (id, exit_height) in [(2, 16), (3, 64)] {
        let ValidatorStatus { stage, bond, exit_height: actual, .. } = chain.get_status(id);
        assert_eq!(
            (stage, bond.0, actual),
            (ValidatorStage::Ejected, 990, Some(Height(exit_height)))
        );
    }
    assert_eq!(chain.list_validators(), [0, 1, 4, 5, 6, 7, 8, 9]);
    assert_eq!(chain.ledger.get_summary().bonds.forfeited, Amount(20));
}

#[test]
fn four_validators_remain_until_another_joins() {
    let mut chain = TestChain::new(4, Parameters { ejection_timeout: 10, ..create_parameters() });
    chain.silent_ids.insert(3);
    chain.request_exits(0..3);
    chain.advance_to(40);
    assert_eq!((chain.list_validators(), &chain.events), (vec![0, 1, 2, 3], &Vec::new()));
    chain.bond_validators([4]);
    chain.advance_to(100);
    assert_eq!(chain.list_validators(), [0, 1, 2, 4]);
}

/// With the default parameters, an outage of under an hour has no effect.
#[test]
fn short_outage_changes_nothing() {
    let mut chain = TestChain::new(10, Parameters { group_count: 8, ..Parameters::default() });
    chain.silent_ids.extend([1, 2, 3]);
    chain.advance_to(719);
    chain.silent_ids.clear();
    chain.advance_to(900);
    assert_eq!(chain.events, []);
}

/// One departure of 13 is under the limit, so the groups outlive the exit.
#[test]
fn exited_member_pays_ejection_penalty_only_if_its_heartbeats_stop() {
    for (is_running, expected) in
        [(true, (ValidatorStage::Exited, 1000)), (false, (ValidatorStage::Ejected, 990))]
    {
        let parameters =
            Parameters { ejection_timeout: 10, group_lifetime: 60, ..create_parameters() };
        let mut chain = TestChain::new(13, parameters);
        chain.request_exits([5]);
        while chain.get_height() < 100 {
            let is_due = is_running && chain.membership.needs_heartbeat(ValidatorId(5));
            assert!(!is_due || chain.get_status(5).group_count > 0);
            let heartbeat = create_heartbeat(&chain, 5, chain.get_height() + 1);
            chain.execute_transactions(is_due.then_some(heartbeat).into_iter().collect());
        }
        let status = chain.get_status(5);
        assert_eq!((status.stage, status.bond.0), expected);
    }
}
