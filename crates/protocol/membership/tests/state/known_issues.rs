//! Behaviour that only a new protocol version can correct. Each test is expected to fail.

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
fn create_chain_with_outage() -> TestChain {
    let mut chain = TestChain::new(7, create_parameters());
    chain.silent_ids.extend([5, 6]);
    assert!(keeps_quorum_until(&mut chain, 40));
    chain
}

fn create_chain_with_activation_delay(ejection_timeout: u64) -> TestChain {
    let (activation_delay, evidence_period) = (ACTIVATION_DELAY, 1000);
    TestChain::new(
        7,
        Parameters { activation_delay, ejection_timeout, evidence_period, ..create_parameters() },
    )
}

/// Executes blocks until `id` has an exit height, and returns that.
fn advance_to_exit(chain: &mut TestChain, id: u32) -> u64 {
    chain.advance_until(1000, |chain| chain.get_status(id).exit_height.is_some());
    chain.get_status(id).exit_height.unwrap().0
}

#[test]
#[should_panic(expected = "known issue: the exit removes the quorum")]
fn known_issue_exit_during_an_outage_removes_the_quorum() {
    let mut chain = TestChain::new(7, Parameters { activation_delay: 40, ..create_parameters() });
    chain.request_exits([0]);
    // The groups without validator 0 have their keys by then, and wait for their activation.
    chain.advance_to(16);
    assert_eq!(chain.get_status(0).exit_height, None);
    chain.silent_ids.extend([5, 6]);
    assert!(keeps_quorum_until(&mut chain, 100), "known issue: the exit removes the quorum");
}

#[test]
#[should_panic(expected = "known issue: the join removes the quorum")]
fn known_issue_absent_joiner_removes_the_quorum_during_an_outage() {
    let mut chain = create_chain_with_outage();
    chain.silent_ids.insert(7);
    chain.bond_validators([7]);
    assert!(keeps_quorum_until(&mut chain, 80), "known issue: the join removes the quorum");
}

#[test]
#[should_panic(expected = "known issue: the queued exit takes several key setups")]
fn known_issue_queued_exit_takes_two_key_setups() {
    let mut chain = create_chain_with_activation_delay(1000);
    chain.request_exits([4, 5, 6]);
    let [first, second, third] = [4, 5, 6].map(|id| advance_to_exit(&mut chain, id));
    assert!(first <= MAX_EXIT_LENGTH, "the first exit is at height {first}");
    assert!(
        (second - first).max(third - second) <= MAX_EXIT_LENGTH,
        "known issue: the queued exit takes several key setups"
    );
}

#[test]
#[should_panic(expected = "known issue: the ejection makes the exit take several key setups")]
fn known_issue_ejection_makes_an_exit_take_three_key_setups() {
    let [control_height, exit_height] = [None, Some(6)].map(|silent_id| {
        let mut chain = create_chain_with_activation_delay(ACTIVATION_DELAY);
        chain.request_exits([4]);
        chain.silent_ids.extend(silent_id);
        advance_to_exit(&mut chain, 4)
    });
    assert!(control_height <= MAX_EXIT_LENGTH, "control_height is {control_height}");
    assert!(
        exit_height <= MAX_EXIT_LENGTH,
        "known issue: the ejection makes the exit take several key setups"
    );
}
