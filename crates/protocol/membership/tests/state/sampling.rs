//! A block's randomness is public while the block is built, so its content must not affect a sample.

use std::collections::BTreeSet;

use dervanta_membership::ceremony::GroupPlan;
use dervanta_types::*;

use crate::fixture::*;

/// Returns a chain of 100 whose first block starts two DKGs of 10.
fn create_chain() -> TestChain {
    TestChain::new(100, Parameters { group_size: 10, group_lifetime: 1, ..create_parameters() })
}

fn list_plans(chain: &TestChain) -> Vec<GroupPlan> {
    chain.membership.get_key_setups().map(|setup| setup.get_plan().clone()).collect()
}

fn create_exit(id: u32) -> (AccountId, Operation) {
    (OWNER, Operation::Exit { validator: ValidatorId(id) })
}

#[test]
fn entries_do_not_affect_members_dealers_or_producers_of_their_block() {
    let [mut empty_chain, mut chain] = [(); 2].map(|()| create_chain());
    empty_chain.advance_to(1);
    let expected_plans = list_plans(&empty_chain);
    assert_eq!(expected_plans.len(), 2);
    let mut other_ids = (0..100).filter(|&id| {
        expected_plans.iter().all(|plan| plan.find_member_index(ValidatorId(id)).is_none())
    });
    let evidence = Operation::SubmitEvidence(create_evidence(other_ids.next().unwrap(), 1));
    let operations = other_ids.take(30).map(create_exit).chain([(OWNER, evidence)]);
    assert_eq!(chain.execute_block(operations.collect(), Vec::new()), [APPLIED; 31]);
    assert_eq!(list_plans(&chain), expected_plans);
    assert_eq!(chain.membership.get_lane_schedule(), empty_chain.membership.get_lane_schedule());
}

#[test]
fn exit_starts_dkg_only_in_the_following_block() {
    let mut chain = TestChain::new(5, create_parameters());
    chain.request_exits([0]);
    assert_eq!(list_plans(&chain), []);
    chain.advance_to(2);
    assert_eq!(list_plans(&chain).len(), 2);
}

#[test]
fn entries_do_not_affect_positions_that_their_block_samples() {
    let [expected_set, validator_set] = [false, true].map(|has_entries| {
        let mut chain = create_chain();
        chain.bond_validators([100, 101]);
        chain.advance_to(2);
        let operations = [100, 7].map(create_exit).into_iter().filter(|_| has_entries);
        chain.execute_block(operations.collect(), Vec::new());
        chain.membership.get_validator_set(Height(8)).clone()
    });
    assert!(expected_set.contains(&ValidatorId(100)));
    assert_eq!(validator_set, expected_set);
}

/// Nobody deals, so DKGs keep starting while exits are admitted up to the departure limit.
#[test]
fn samples_omit_at_most_five_percent_of_the_set() {
    let mut chain = TestChain::new(100, Parameters { group_lifetime: 1, ..create_parameters() });
    chain.scripted_ids.extend(0..100);
    chain.request_exits(0..30);
    let mut omitted_counts = BTreeSet::new();
    for height in 2..60 {
        let validator_ids = chain.list_validators();
        chain.advance_to(height);
        for setup in
            chain.membership.get_key_setups().filter(|setup| setup.get_start_height().0 == height)
        {
            let member_ids: Vec<_> = setup.get_plan().get_members().iter().map(|id| id.0).collect();
            let omitted_count = validator_ids.len() * 5 / 100;
            assert_eq!(member_ids, validator_ids[omitted_count..], "height {height}");
            omitted_counts.insert(omitted_count);
        }
    }
    assert_eq!(omitted_counts, BTreeSet::from([4, 5]));
}

#[test]
fn slashed_validator_is_not_sampled_as_producer() {
    let mut chain = TestChain::new(4, create_parameters());
    chain.execute_operation(OWNER, Operation::SubmitEvidence(create_evidence(2, 1)));
    let mut producers = BTreeSet::new();
    for height in 10..30 {
        chain.advance_to(height);
        producers.extend(
            chain.membership.get_lane_schedule().get_terms().iter().map(|term| term.producer.0),
        );
    }
    assert_eq!(producers, BTreeSet::from([0, 1, 3]));
}

#[test]
fn samples_from_the_sector_of_each_lane_unless_its_last_term_had_no_batch() {
    let mut chain = TestChain::new(48, create_parameters());
    let results = [1, 15].map(|height| {
        chain.advance_to(height);
        let ids = Vec::from_iter(chain.membership.iter_set_regions().map(|(id, _)| id));
        chain.membership.get_lane_schedule().get_terms().iter().all(|term| {
            let mut positions = dervanta_overlay::Grid::new(48).iter_sector(term.id.lane as usize);
            positions.any(|position| ids[position] == term.producer)
        })
    });
    assert_eq!(results, [true, false]);
}

#[test]
fn no_validator_of_a_large_set_has_two_terms() {
    let mut chain = TestChain::new(48, create_parameters());
    for height in 1..20 {
        chain.advance_to(height);
        let terms = chain.membership.get_lane_schedule().get_terms();
        assert_eq!(BTreeSet::from_iter(terms.iter().map(|term| term.producer)).len(), terms.len());
    }
}

#[test]
fn first_block_of_a_version_samples_nothing() {
    for is_first_block in [false, true] {
        let mut chain = TestChain::new(5, Parameters { epoch_length: 5, ..create_parameters() });
        chain.bond_validators([5]);
        chain.advance_to(2);
        chain.request_exits([0]);
        if is_first_block {
            chain.membership.start_version(chain.membership.get_parameters().clone());
        }
        chain.advance_to(4);
        let has_samples = [
            !list_plans(&chain).is_empty(),
            chain.get_status(5).join_height.is_some(),
            chain.membership.get_lane_schedule().get_terms().len() > LANE_COUNT,
        ];
        assert_eq!(has_samples, [!is_first_block; 3]);
    }
}
