//! Declared regions and capacities, and the positions and roles that follow from them.

use dervanta_types::{Capacity, Region, ValidatorId, ValidatorOperation};

use crate::fixture::*;

/// The beacon of an epoch's last block assigns the positions, and is public while it is built.
#[test]
fn region_counts_only_for_sets_that_a_later_beacon_arranges() {
    let parameters = create_parameters();
    let epoch_length = parameters.epoch_length;
    for (height, expected_epoch) in [(epoch_length - 2, 2), (epoch_length - 1, 3)] {
        let mut chain = TestChain::new(6, parameters.clone());
        chain.advance_to(height - 1);
        let transaction = chain.create_transaction(2, ValidatorOperation::SetRegion(Region(5)));
        chain.execute_transactions(vec![transaction]);
        chain.advance_to(expected_epoch * epoch_length - 2);
        assert!(chain.membership.iter_set_regions().all(|(_, region)| region == Region(0)));
        chain.advance_to(expected_epoch * epoch_length - 1);
        assert_eq!(chain.membership.iter_set_regions().last(), Some((ValidatorId(2), Region(5))));
    }
}

fn execute_operations(chain: &mut TestChain, operations: &[(u32, ValidatorOperation)]) {
    let transactions =
        operations.iter().map(|(id, operation)| chain.create_transaction(*id, operation.clone()));
    chain.execute_transactions(transactions.collect());
}

#[test]
fn simultaneous_new_regions_get_unused_numbers() {
    use ValidatorOperation::{SetRegion, StartRegion};
    let parameters = create_parameters();
    let mut chain = TestChain::new(6, parameters.clone());
    execute_operations(&mut chain, &[(0, SetRegion(Region(2)))]);
    execute_operations(&mut chain, &[(1, StartRegion), (2, StartRegion)]);
    let get_declaration = |chain: &TestChain, id| {
        let declaration = chain.membership.get_declaration(ValidatorId(id)).unwrap();
        (declaration.region.0, declaration.has_started_region)
    };
    let mut declarations = [0, 1, 2].map(|id| get_declaration(&chain, id));
    declarations.sort_unstable();
    assert_eq!(declarations, [(1, true), (2, false), (3, true)]);

    chain.advance_to(2 + parameters.epoch_length);
    execute_operations(&mut chain, &[(0, StartRegion), (1, SetRegion(Region(9)))]);
    assert_eq!([0, 1].map(|id| get_declaration(&chain, id)), [(2, false), (9, false)]);
}

#[test]
fn routing_follows_declarations_at_once_only_in_a_set_without_regions() {
    let parameters = create_parameters();
    let mut chain = TestChain::new(6, parameters.clone());
    let count_members = |chain: &TestChain| {
        chain.membership.iter_routing_regions().filter(|&(_, region)| region == Region(5)).count()
    };
    let operations = [0, 1, 2, 3].map(|id| (id, ValidatorOperation::SetRegion(Region(5))));
    execute_operations(&mut chain, &operations[..3]);
    assert_eq!(count_members(&chain), 3);
    chain.advance_to(2 * parameters.epoch_length);
    execute_operations(&mut chain, &operations[3..]);
    assert_eq!(count_members(&chain), 3);
}

#[test]
fn lowest_capacities_lose_their_roles_while_a_quorum_remains() {
    let mut chain = TestChain::new(7, create_parameters());
    let set_capacity = |(id, capacity)| (id, ValidatorOperation::SetCapacity(Capacity(capacity)));
    let list_incapable_ids = |candidates: dervanta_types::RoleCandidates| {
        Vec::from_iter((0..7).filter(|&id| !candidates.is_capable(ValidatorId(id))))
    };
    execute_operations(&mut chain, &[(1, 24), (2, 51)].map(set_capacity));
    assert_eq!(list_incapable_ids(chain.membership.get_tip_role_candidates()), [0; 0]);
    assert_eq!(list_incapable_ids(chain.membership.get_role_candidates()), [1]);
    assert_eq!(chain.membership.get_declaration(ValidatorId(2)).unwrap().capacity, Capacity::FULL);
    execute_operations(&mut chain, &[(4, 10), (6, 0)].map(set_capacity));
    assert_eq!(list_incapable_ids(chain.membership.get_role_candidates()), [4, 6]);
}

/// An undialable validator declares the capacity 0.
#[test]
fn undialable_validators_get_no_roles_while_over_a_third_is_dialable() {
    use dervanta_types::ProtocolVersion::{V4, V5};
    // The validator after the undialable ones has a low capacity.
    for (version, undialable_count, expected_count) in
        [(V4, 3, 2), (V5, 1, 2), (V5, 3, 3), (V5, 6, 4)]
    {
        let mut chain = TestChain::from_version(version, 7, create_parameters());
        let declarations = (0..=undialable_count).map(|id| {
            (
                id,
                ValidatorOperation::SetCapacity(Capacity(if id < undialable_count {
                    0
                } else {
                    10
                })),
            )
        });
        execute_operations(&mut chain, &Vec::from_iter(declarations));
        let candidates = chain.membership.get_role_candidates();
        let incapable_ids = (0..7).filter(|&id| !candidates.is_capable(ValidatorId(id)));
        assert!(incapable_ids.eq(0..expected_count), "{version:?} {undialable_count}");
    }
}
