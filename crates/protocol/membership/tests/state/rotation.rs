//! Retirement and replacement of groups, and exits that wait for them.

use dervanta_membership::{Event, RemovalCause, ValidatorStage, compute_departure_limit};
use dervanta_types::*;

use crate::fixture::*;

/// New groups omit only one validator of a small set, so each exit waits for its own DKGs: 13
/// heights until they activate, some until they are logged, and two epochs.
const MAX_EXIT_LENGTH: u64 = 30;

/// Bonds as many validators as genesis has, and lets every genesis validator exit.
fn replace_all_validators(validator_count: u32, parameters: Parameters, max_height: u64) {
    let group_count = parameters.group_count;
    let mut chain =
        TestChain::new(validator_count, Parameters { group_lifetime: 60, ..parameters });
    chain.bond_validators(validator_count..2 * validator_count);
    chain.request_exits(0..validator_count);
    chain.advance_until(max_height, |chain| {
        // No group can be selected once the departure limit of its members is out of the set.
        let validators = chain.list_validators();
        for group in chain.membership.get_active_groups() {
            let absent_members = group.members.iter().filter(|id| !validators.contains(&id.0));
            assert!(absent_members.count() < compute_departure_limit(group.members.len()));
        }
        (0..validator_count).all(|id| chain.get_status(id).unlock_height.is_some())
            && validators == Vec::from_iter(validator_count..2 * validator_count)
    });
    println!("replaced {validator_count} validators at height {}", chain.get_height());
    assert!(chain.membership.get_active_groups().iter().all(|group| group.id.0 >= group_count));
    assert_eq!(chain.list_slashings(), []);
}

#[test]
fn replaces_all_of_4_validators() {
    replace_all_validators(
        4,
        Parameters { group_count: 8, ..create_parameters() },
        4 * MAX_EXIT_LENGTH,
    );
}

#[test]
fn replaces_all_of_4_validators_with_one_group() {
    replace_all_validators(
        4,
        Parameters { group_count: 1, ..create_parameters() },
        4 * MAX_EXIT_LENGTH,
    );
}

#[test]
fn replaces_all_of_50_validators() {
    let parameters = Parameters { group_size: 13, group_count: 4, ..create_parameters() };
    replace_all_validators(50, parameters, 300);
}

#[test]
fn exit_waits_for_groups_without_exiting_validator() {
    let mut chain = TestChain::new(5, create_parameters());
    chain.scripted_ids.extend(0..5);
    chain.request_exits([0]);
    chain.advance_to(50);
    assert_eq!(chain.get_status(0).exit_height, None);
    let expected_members = [1, 2, 3, 4].map(ValidatorId);
    let mut setups = chain.membership.get_key_setups().peekable();
    assert!(setups.peek().is_some());
    assert!(setups.all(|setup| setup.get_plan().get_members() == expected_members));
    drop(setups);

    chain.scripted_ids.clear();
    chain.advance_until(80, |chain| chain.get_status(0).stage == ValidatorStage::Exited);
}

#[test]
fn genesis_lifetimes_are_staggered_and_replacements_are_on_time() {
    let parameters = Parameters {
        group_count: 4,
        group_lifetime: 60,
        evidence_period: 150,
        ..create_parameters()
    };
    let mut chain = TestChain::new(4, parameters);
    let entries = chain.membership.get_active_entries();
    let expiry_heights: Vec<_> =
        entries.iter().map(|entry| entry.get_status().expiry_height.0).collect();
    assert_eq!(expiry_heights, [24, 36, 48, 60]);
    chain.advance_until(150, |chain| {
        assert_eq!(chain.membership.get_active_groups().len(), 4);
        chain.get_height() == 150
    });
    let terms = chain.membership.get_group_terms();
    assert_eq!(
        (terms[4].activation_height, terms[4].retirement_height),
        (Height(24), Some(Height(84)))
    );
}

#[test]
fn replaces_groups_under_two_thirds_of_current_size() {
    let mut chain = TestChain::new(4, create_parameters());
    chain.bond_validators(4..6);
    chain.advance_to(40);
    assert_eq!(chain.membership.get_group_terms().len(), 2);
    chain.bond_validators([6]);
    chain.advance_to(70);
    let groups = chain.membership.get_active_groups();
    assert_eq!(Vec::from_iter(groups.iter().map(|group| group.members.len())), [7, 7]);
    let expected = Event::Retired { group_id: GroupId(0), cause: RemovalCause::Replaced };
    assert!(chain.events.contains(&expected));
}

/// The last logged group cannot retire. Two exits would leave it 2 members and a threshold of 3.
#[test]
fn exits_wait_until_key_log_reaches_fit_group() {
    let mut chain = TestChain::new(4, create_parameters());
    chain.has_state_signatures = false;
    chain.bond_validators(4..6);
    chain.request_exits(0..2);
    chain.advance_to(80);
    assert_eq!(chain.list_validators(), [0, 1, 2, 3, 4, 5]);
    chain.has_state_signatures = true;
    chain.advance_until(140, |chain| chain.list_validators() == [2, 3, 4, 5]);
}

#[test]
fn retired_groups_leave_the_state_after_the_evidence_period() {
    let mut chain = TestChain::new(4, Parameters { group_lifetime: 20, ..create_parameters() });
    chain.advance_to(199);
    let terms = chain.membership.get_group_terms();
    let retirement_heights = terms.iter().map(|term| term.retirement_height.map(|height| height.0));
    assert_eq!(Vec::from_iter(retirement_heights), [Some(180), Some(196), None, None]);
}

#[test]
fn names_what_each_exit_waits_for() {
    use ExitWaitReason::*;

    let list_reasons =
        |chain: &TestChain| Vec::from_iter(chain.membership.list_exit_wait_reasons().into_values());
    let mut chain = TestChain::new(6, create_parameters());
    chain.scripted_ids.extend(0..6);
    chain.request_exits(0..3);
    chain.advance_to(50);
    assert_eq!(list_reasons(&chain), [TooFewGroups, EarlierExits, TooFewValidators]);
    chain.scripted_ids.clear();
    chain.advance_until(100, |chain| list_reasons(chain) == [EpochEnd, TooFewValidators]);
    chain.advance_until(120, |chain| chain.get_status(1).exit_height.is_some());
    assert_eq!(list_reasons(&chain), [TooFewValidators]);
}
