//! Random entries on chains whose periods are so short that the steps of a block coincide.

use std::collections::BTreeMap;

use dervanta_crypto::{Sampler, hash_bytes};
use dervanta_membership::*;
use dervanta_types::*;

use crate::fixture::*;

const SEED_COUNT: u64 = 12;
const HEIGHT_COUNT: u64 = 80;
const GENESIS_VALIDATOR_COUNT: u32 = 6;

fn sample_parameters(sampler: &mut Sampler) -> Parameters {
    Parameters {
        group_size: 2 + sampler.sample_below(3) as u16,
        group_count: 1 + sampler.sample_below(3) as u32,
        epoch_length: 1 + sampler.sample_below(4),
        group_lifetime: 1 + sampler.sample_below(20),
        dkg_phase_length: 1 + sampler.sample_below(2),
        activation_delay: sampler.sample_below(3),
        evidence_period: 1 + sampler.sample_below(6),
        ejection_timeout: 2 + sampler.sample_below(8),
        upgrade_notice_period: 1 + sampler.sample_below(4),
        round_interval_ms: 3_600_000,
        ..create_parameters()
    }
}

/// Returns an operation on any ID up to `next_id`, which the next bond takes.
fn sample_operation(sampler: &mut Sampler, next_id: u32, height: u64) -> Operation {
    let validator = ValidatorId(sampler.sample_below(u64::from(next_id) + 1) as u32);
    match sampler.sample_below(24) {
        0 => Operation::Bond(create_bond_request(next_id)),
        1 => Operation::SubmitEvidence(create_evidence(validator.0, height)),
        2..6 => Operation::Exit { validator },
        _ => Operation::Withdraw { validator },
    }
}

fn sample_transaction(
    sampler: &mut Sampler,
    chain: &TestChain,
    next_id: u32,
) -> ValidatorTransaction {
    let [sender, offender] = [(); 2].map(|()| sampler.sample_below(u64::from(next_id) + 1) as u32);
    let operation = match sampler.sample_below(40) {
        0 => ValidatorOperation::SubmitEvidence(create_evidence(offender, chain.get_height())),
        1..10 => ValidatorOperation::SetRegion(Region(sampler.sample_below(20) as u8)),
        _ => ValidatorOperation::SignalReadiness {
            version: PROTOCOL_VERSION + 1 + sampler.sample_below(2) as u32,
        },
    };
    chain.create_transaction(sender, operation)
}

/// Compares what the newest block of `state` has sampled with what an empty block would have.
fn assert_samples_ignore_entries(mut parent: Membership, state: &Membership, events: &[Event]) {
    let height = state.get_height();
    let context = MembershipContext {
        chain_id: CHAIN_ID,
        height,
        confirmed_time_ms: u64::MAX,
        randomness: derive_randomness(height),
        parent_signers: None,
        is_parent_certified: false,
        block: None,
    };
    let expected_events = parent.execute_block(&context, std::iter::empty());
    let is_start = |event: &&Event| matches!(event, Event::DkgStarted { .. });
    assert!(events.iter().filter(is_start).eq(expected_events.iter().filter(is_start)));
    for setup in state.get_key_setups() {
        let expected =
            parent.get_key_setups().find(|other| other.get_group_id() == setup.get_group_id());
        assert!(expected.is_none_or(|expected| expected.get_plan() == setup.get_plan()));
    }
    assert_eq!(state.get_lane_schedule(), parent.get_lane_schedule());
    assert_eq!(
        state.get_validator_set(Height(u64::MAX)),
        parent.get_validator_set(Height(u64::MAX))
    );
}

/// Returns the numbers of activated groups and of validators that have left the state.
fn run_chain(seed: u64) -> [usize; 2] {
    let sampler = &mut Sampler::new(hash_bytes(&[&seed.to_le_bytes()]));
    let parameters = sample_parameters(sampler);
    println!("seed {seed}: {parameters:?}");
    let mut chain = TestChain::new(GENESIS_VALIDATOR_COUNT, parameters.clone());
    let (mut next_id, mut last_service_heights) = (GENESIS_VALIDATOR_COUNT, BTreeMap::new());
    for height in 1..=HEIGHT_COUNT {
        let (parent, event_count) = (chain.membership.clone(), chain.events.len());
        let members = parent.get_active_groups().iter().flat_map(|group| &group.members);
        last_service_heights.extend(members.map(|&id| (id, height)));
        chain.has_state_signatures = sampler.sample_below(4) > 0;
        if height % 16 == 0 {
            chain.silent_ids = [sampler.sample_below(next_id.into()) as u32].into();
        }

        let operations = [(); 4].map(|()| (OWNER, sample_operation(sampler, next_id, height)));
        let transactions = [(); 2].map(|()| sample_transaction(sampler, &chain, next_id));
        let outcomes = chain.execute_block(operations.to_vec(), transactions.into());
        for ((_, operation), outcome) in operations.into_iter().zip(outcomes) {
            match (operation, outcome) {
                (Operation::Bond(_), Outcome::Applied(_)) => next_id += 1,
                (Operation::Withdraw { validator }, Outcome::Applied(_)) => {
                    let age = last_service_heights.get(&validator).map(|last| height - last);
                    assert!(age.is_none_or(|age| age >= parameters.evidence_period));
                }
                _ => {}
            }
        }
        assert_samples_ignore_entries(parent, &chain.membership, &chain.events[event_count..]);
    }
    [
        chain.events.iter().filter(|event| matches!(event, Event::Activated { .. })).count(),
        (0..next_id).filter(|&id| chain.membership.is_removed_validator(ValidatorId(id))).count(),
    ]
}

#[test]
fn random_entries_keep_invariants_and_steer_no_sample() {
    let counts: Vec<_> = (0..SEED_COUNT).map(run_chain).collect();
    for index in 0..2 {
        let total_count: usize = counts.iter().map(|counts| counts[index]).sum();
        assert!(total_count as u64 > SEED_COUNT, "{counts:?}");
    }
}
