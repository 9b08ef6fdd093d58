//! Which validators are primary collectors.

use std::collections::BTreeSet;

use dervanta_consensus::{Grid, HeightContext, VoteRoles};
use dervanta_types::encoding::hash_value;
use dervanta_types::{RoleCandidates, ValidatorId};

use crate::support::*;

fn get_sector(id: &ValidatorId) -> usize {
    Grid::new(VALIDATOR_COUNT as usize).get_sector(id.to_index())
}

fn select_roles(context: &HeightContext, beacon_index: u32) -> VoteRoles {
    VoteRoles::new(&CHAIN_ID, context, ValidatorId(0), &hash_value("test", &beacon_index))
}

#[test]
fn beacon_selects_one_vote_collector_in_each_sector_from_the_epochs_pool() {
    let list_pool = |epoch_index: u32| {
        let mut context = create_context(ValidatorId(0));
        context.epoch_randomness[0] = Some(hash_value("test", &epoch_index));
        let mut pool = BTreeSet::new();
        for beacon_index in 0..200 {
            let ids = select_roles(&context, beacon_index).collectors.get_primary_ids().to_vec();
            assert_eq!((ids.len(), BTreeSet::from_iter(ids.iter().map(get_sector)).len()), (8, 8));
            pool.extend(ids);
        }
        pool
    };
    let [first_pool, second_pool] = [0, 1].map(list_pool);
    assert_eq!([first_pool.len(), second_pool.len()], [128; 2]);
    assert!((&first_pool & &second_pool).len() < 32);
}

#[test]
fn vote_collectors_are_capable_and_aggregators_ignore_the_candidates() {
    let mut context = create_context(ValidatorId(0));
    let expected_aggregators = select_roles(&context, 0).aggregators;
    let list_sector =
        |sector| list_validators().into_iter().filter(|id| get_sector(id) == sector).collect();
    context.role_candidates = RoleCandidates::new(list_sector(0), list_sector(1));
    let roles = select_roles(&context, 0);
    let sectors = Vec::from_iter(roles.collectors.get_primary_ids().iter().map(get_sector));
    assert_eq!(sectors.len(), 8);
    assert_eq!(BTreeSet::from_iter(sectors), (2..8).collect());
    assert_eq!(roles.aggregators.get_all_ids(), expected_aggregators.get_all_ids());
}
