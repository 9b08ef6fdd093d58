//! Readiness signals, and the activation of a protocol version.

use dervanta_membership::Event;
use dervanta_types::*;

use crate::fixture::*;

const NOTICE_PERIOD: u64 = 10;
const NEXT_VERSION: u32 = PROTOCOL_VERSION + 1;

/// The quorum is 5.
fn create_chain() -> TestChain {
    TestChain::new(7, Parameters { upgrade_notice_period: NOTICE_PERIOD, ..create_parameters() })
}

fn send_signals(chain: &mut TestChain, ids: &[u32], version: u32) {
    let create_signal =
        |&id| chain.create_transaction(id, ValidatorOperation::SignalReadiness { version });
    chain.execute_transactions(ids.iter().map(create_signal).collect());
}

#[test]
fn activates_the_next_version_a_notice_period_after_a_quorum_of_signals() {
    let mut chain = create_chain();
    send_signals(&mut chain, &[0, 1, 2, 3], NEXT_VERSION);
    assert_eq!(chain.membership.get_upgrade().get_activation_height(), None);
    send_signals(&mut chain, &[4], NEXT_VERSION);
    let activation_height = chain.get_height() + NOTICE_PERIOD;
    send_signals(&mut chain, &[5], NEXT_VERSION);
    chain.advance_to(activation_height - 1);
    let upgrade = chain.membership.get_upgrade();
    assert_eq!(upgrade.get_version(Height(activation_height - 1)), PROTOCOL_VERSION);
    assert_eq!(upgrade.get_version(Height(activation_height)), NEXT_VERSION);

    // Neither the earlier signals nor one in the first block count for the version after it.
    send_signals(&mut chain, &[6], NEXT_VERSION);
    assert!(chain.events.contains(&Event::VersionStarted { version: NEXT_VERSION }));
    assert_eq!(chain.membership.count_signals(), 0);
    send_signals(&mut chain, &[0, 1, 2, 3, 4], NEXT_VERSION + 1);
    assert_eq!(chain.membership.get_upgrade().get_version(Height(u64::MAX)), NEXT_VERSION + 1);
}

#[test]
fn ignores_repeats_other_versions_and_validators_that_cannot_vote() {
    let mut chain = create_chain();
    send_signals(&mut chain, &[0, 1, 2, 3, 3], NEXT_VERSION);
    for version in [0, PROTOCOL_VERSION, NEXT_VERSION + 1, u32::MAX] {
        send_signals(&mut chain, &[4, 5, 6], version);
    }
    assert_eq!(chain.membership.count_signals(), 4);
    chain.execute_operation(OTHER_ACCOUNT, Operation::SubmitEvidence(create_evidence(2, 1)));
    chain.bond_validators([7]);
    send_signals(&mut chain, &[0, 4, 7], NEXT_VERSION);
    assert_eq!(chain.membership.count_signals(), 4);
    assert_eq!(chain.membership.get_upgrade().get_activation_height(), None);
}
