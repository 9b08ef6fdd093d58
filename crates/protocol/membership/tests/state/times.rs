//! Attestations of the time, and the lock of bonds beside a held jump.

use std::sync::Arc;

use dervanta_block_fixture::create_header;
use dervanta_types::ProtocolVersion::{V4, V5};
use dervanta_types::*;

use crate::fixture::*;

const HOUR_MS: u64 = 3_600_000;

/// Gives the following blocks `timestamp_ms`. Their confirmed time stays at a round for each height.
fn set_timestamp(chain: &mut TestChain, timestamp_ms: u64) {
    let header = Arc::new(Header { timestamp_ms, ..create_header(Height(1)) });
    chain.next_block = Some(Block { header, batches: Vec::new(), lane_batches: Vec::new() });
}

/// Executes a block with `attestations`, and returns the attested time.
fn attest_times(chain: &mut TestChain, attestations: &[(u32, u64)]) -> u64 {
    let transactions = attestations.iter().map(|&(id, time_ms)| {
        chain.create_transaction(id, ValidatorOperation::create_time_attestation(time_ms))
    });
    chain.execute_transactions(transactions.collect());
    chain.membership.get_attested_time_ms()
}

#[test]
fn attested_time_needs_more_validators_of_the_set_than_can_be_faulty() {
    for (version, expected_ms) in [(V4, 0), (V5, HOUR_MS)] {
        let parameters = Parameters { epoch_length: 100, ..create_parameters() };
        let mut chain = TestChain::from_version(version, 7, parameters);
        chain.bond_validators([7, 8]);
        set_timestamp(&mut chain, 2 * HOUR_MS);
        for _ in 0..2 {
            assert_eq!(attest_times(&mut chain, &[5, 6, 7, 8].map(|id| (id, u64::MAX))), 0);
        }
        assert_eq!(attest_times(&mut chain, &[(0, HOUR_MS), (1, HOUR_MS - 1)]), expected_ms);
        assert_eq!(attest_times(&mut chain, &[(5, 0), (6, 0)]), expected_ms);
    }
}

/// Two of seven can be faulty, although two are over a third of the next set.
#[test]
fn last_block_before_an_exit_counts_attestations_by_its_own_set() {
    let mut chain = TestChain::new(7, create_parameters());
    chain.request_exits([0]);
    chain.advance_until(200, |chain| chain.get_status(0).exit_height.is_some());
    set_timestamp(&mut chain, HOUR_MS);
    while chain.list_validators().len() == 7 {
        assert_eq!(attest_times(&mut chain, &[(5, u64::MAX), (6, u64::MAX)]), 0);
    }
}

#[test]
fn state_keeps_no_attestation_without_a_held_jump() {
    let mut chain = TestChain::new(7, create_parameters());
    set_timestamp(&mut chain, HOUR_MS);
    assert_eq!(attest_times(&mut chain, &[(5, u64::MAX), (6, u64::MAX)]), 0);
    set_timestamp(&mut chain, 0);
    assert_eq!(attest_times(&mut chain, &[0, 1, 2].map(|id| (id, HOUR_MS))), 0);
    set_timestamp(&mut chain, HOUR_MS);
    assert_eq!(attest_times(&mut chain, &[(0, HOUR_MS)]), 0);
}

/// A node whose tip has the fallen timestamp trusts that block's validators from then on.
#[test]
fn bond_stays_locked_for_an_evidence_period_after_the_highest_timestamp() {
    let parameters = create_parameters();
    let unlock_time_ms = HOUR_MS + parameters.evidence_period * parameters.round_interval_ms;
    for version in [V4, V5] {
        let mut chain = TestChain::from_version(version, 7, parameters.clone());
        set_timestamp(&mut chain, HOUR_MS);
        chain.request_exits([0]);
        set_timestamp(&mut chain, 0);
        chain.advance_until(80, |chain| {
            chain.get_status(0).unlock_height.is_some_and(|height| height.0 <= chain.get_height())
        });
        let actual_ms = chain.get_status(0).unlock_timestamp_ms.unwrap();
        assert_eq!(actual_ms == unlock_time_ms, version == V5, "{version:?}: {actual_ms}");
        let outcome =
            chain.execute_operation(OWNER, Operation::Withdraw { validator: ValidatorId(0) });
        assert_eq!(outcome == Outcome::Failed(Failure::BondLocked), version == V5, "{outcome:?}");
    }
}
