//! The phases of an on-chain DKG. Every validator is a member, so `member_index` equals its ID.

use std::sync::Arc;

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_crypto::threshold::recover_signature;
use dervanta_membership::*;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;

use crate::fixture::*;

const GROUP_ID: GroupId = GroupId(1);

/// Returns a chain whose first DKG has just started, and a copy of that DKG.
fn start_dkg(
    validator_count: u32,
    scripted_ids: impl IntoIterator<Item = u32>,
) -> (TestChain, KeySetup) {
    let parameters = Parameters {
        group_count: 1,
        group_lifetime: 40,
        max_key_setup_bytes: MAX_BATCH_BYTES as u32,
        ..create_parameters()
    };
    let mut chain = TestChain::new(validator_count, parameters);
    chain.scripted_ids.extend(scripted_ids);
    chain.advance_until(40, |chain| chain.membership.get_key_setups().next().is_some());
    let setup = get_setup(&chain).clone();
    (chain, setup)
}

fn get_setup(chain: &TestChain) -> &KeySetup {
    chain.membership.get_key_setups().find(|setup| setup.get_group_id() == GROUP_ID).unwrap()
}

/// Returns the dealing of `dealer`, with an invalid share for each of `victims`.
fn create_dealing(setup: &KeySetup, dealer: u16, victims: &[usize]) -> Arc<Dealing> {
    let identity = create_identity(dealer.into());
    let mut dealing = setup.get_plan().create_dealing(dealer, &identity).unwrap();
    victims.iter().for_each(|&victim| dealing.encrypted_shares[victim].0[0] ^= 1);
    Arc::new(dealing)
}

fn create_deal(chain: &TestChain, dealer: u32, dealing: &Arc<Dealing>) -> ValidatorTransaction {
    let operation = ValidatorOperation::Deal { group_id: GROUP_ID, dealing: dealing.clone() };
    chain.create_transaction(dealer, operation)
}

fn create_report(
    chain: &TestChain,
    member: u32,
    complaints: Vec<Complaint>,
) -> ValidatorTransaction {
    chain.create_transaction(member, ValidatorOperation::Report { group_id: GROUP_ID, complaints })
}

/// Checks that the last `threshold` members can sign with the shares that the state gives them.
fn check_signature(group: &Group) {
    let shares: Vec<_> = (0..group.members.len() as u16)
        .rev()
        .take(group.get_threshold())
        .map(|index| (index, group.recover_share(index, &create_identity(index.into())).sign(b"m")))
        .collect();
    let signature = recover_signature(&shares, shares.len()).unwrap();
    assert!(VerifyingKey::decode(&group.public_key).unwrap().verify(b"m", &signature));
}

#[test]
fn qualifies_at_deadline_and_activates_after_delay() {
    let (mut chain, setup) = start_dkg(8, 0..3);
    let deadline = setup.get_report_deadline().0;
    chain.advance_to(deadline - 1);
    assert_eq!(chain.membership.get_qualified_groups(), []);
    chain.advance_to(deadline + 3);
    let [entry] = chain.membership.get_qualified_groups() else { panic!("expected one group") };
    assert_eq!(Vec::from_iter(entry.get_status().reporters.iter_positions()), [3, 4, 5, 6, 7]);
    let Some(Event::Qualified { group, dealings }) = chain.events.last() else { panic!() };
    let hashes: Vec<_> = dealings.iter().map(|(_, dealing)| dealing.compute_hash()).collect();
    assert_eq!((group, &hashes), (entry.get_group(), &group.dealing_hashes));
    assert_eq!(chain.membership.get_group(GROUP_ID), None);
    chain.advance_to(deadline + 4);
    check_signature(chain.membership.get_group(GROUP_ID).unwrap());
}

#[test]
fn discards_dkg_with_too_few_dealings_or_reports() {
    for cause in [RemovalCause::InsufficientDealings, RemovalCause::InsufficientReports] {
        let (mut chain, setup) = start_dkg(8, []);
        if cause == RemovalCause::InsufficientReports {
            chain.advance_to(setup.get_deal_deadline().0);
        }
        chain.scripted_ids.extend(0..4);
        chain.advance_to(100);
        assert_eq!(chain.events[1], Event::Discarded { group_id: GROUP_ID, cause });
        assert!(chain.membership.get_group(GroupId(0)).is_some(), "the expired group stays");
        assert_eq!(chain.get_status(0).group_count, 2);
    }
}

#[test]
fn accepts_each_transaction_once_and_only_in_its_phase() {
    let (mut chain, setup) = start_dkg(8, [0, 1]);
    let deals = [0, 1]
        .map(|dealer| create_deal(&chain, dealer.into(), &create_dealing(&setup, dealer, &[])));
    let report = create_report(&chain, 0, Vec::new());
    let list_useful = |chain: &TestChain| {
        [&deals[0], &deals[1], &report].map(|transaction| chain.membership.is_useful(transaction))
    };
    chain.advance_to(setup.get_deal_deadline().0 - 1);
    assert_eq!(list_useful(&chain), [true, true, false]);
    chain.execute_transactions(vec![deals[0].clone(), deals[0].clone(), report.clone()]);
    assert_eq!(list_useful(&chain), [false, false, true]);
    chain.execute_transactions(vec![deals[1].clone(), report.clone()]);
    assert_eq!(list_useful(&chain), [false; 3]);
    assert_eq!(get_setup(&chain).get_dealings().count(), 7);
    assert_eq!(chain.list_slashings(), []);
}

#[test]
fn executes_dealings_only_within_byte_budget() {
    let (mut chain, setup) = start_dkg(50, []);
    let dealing_bytes = get_encoded_size(&create_deal(&chain, 0, &create_dealing(&setup, 0, &[])));
    for expected_count in [MAX_BATCH_BYTES / dealing_bytes, 50] {
        chain.execute_transactions(Vec::new());
        assert_eq!(get_setup(&chain).get_dealings().count(), expected_count);
    }
}

#[test]
fn slashes_malformed_dealing_bad_share_and_false_complaint() {
    let (mut chain, setup) = start_dkg(40, [0, 1, 2, 38, 39]);
    let (bad_dealing, valid_dealing) =
        (create_dealing(&setup, 1, &[38, 39]), create_dealing(&setup, 5, &[]));
    // The proofs of a copied dealing are bound to another dealer.
    chain.execute_transactions(vec![
        create_deal(&chain, 0, &valid_dealing),
        create_deal(&chain, 1, &bad_dealing),
    ]);
    chain.advance_to(setup.get_deal_deadline().0);
    chain.execute_transactions(vec![
        create_report(&chain, 39, vec![create_complaint(&setup, 39, 1, &bad_dealing)]),
        create_report(&chain, 38, vec![create_complaint(&setup, 38, 1, &bad_dealing)]),
        create_report(&chain, 2, vec![create_complaint(&setup, 2, 5, &valid_dealing)]),
    ]);
    let expected =
        [(0, Offence::BadDealing), (1, Offence::BadDealing), (2, Offence::FalseComplaint)];
    assert_eq!(chain.list_slashings(), expected);
    chain.advance_to(setup.get_report_deadline().0 + 4);
    let group = chain.membership.get_group(GROUP_ID).unwrap();
    assert_eq!((group.dealing_hashes.len(), group.find_dealing_hash(1)), (35, None));
    check_signature(group);
}

/// The first block of verdicts already makes the group unfit.
#[test]
fn judges_every_complaint_before_discarding_unfit_group() {
    let accuser_count = MAX_VERDICTS_PER_BLOCK + 4;
    let (mut chain, setup) = start_dkg(40, 0..accuser_count);
    let valid_dealing = create_dealing(&setup, 30, &[]);
    chain.execute_transactions(
        (0..accuser_count)
            .map(|dealer| create_deal(&chain, dealer, &create_dealing(&setup, dealer as u16, &[])))
            .collect(),
    );
    chain.advance_to(setup.get_deal_deadline().0);
    let create_false_report = |member| {
        create_report(
            &chain,
            member,
            vec![create_complaint(&setup, member as _, 30, &valid_dealing)],
        )
    };
    chain.execute_transactions((0..accuser_count).map(create_false_report).collect());
    chain.advance_to(setup.get_report_deadline().0 + 4);

    let expected: Vec<_> = (0..accuser_count).map(|id| (id, Offence::FalseComplaint)).collect();
    assert_eq!(chain.list_slashings(), expected);
    assert!(chain.membership.get_group(GROUP_ID).is_none());
}

/// Qualifying before the last verdict would leave a member that reported with an invalid share.
#[test]
fn complaints_over_verdict_limit_delay_qualification() {
    let parameters = Parameters {
        group_count: 17,
        max_key_setup_bytes: 1 << 20,
        group_lifetime: 1,
        ..create_parameters()
    };
    let mut chain = TestChain::new(13, parameters);
    chain.scripted_ids.insert(0);
    chain.advance_to(1);
    let setups: Vec<_> = chain.membership.get_key_setups().cloned().collect();
    assert_eq!(setups.len(), MAX_VERDICTS_PER_BLOCK as usize + 1);
    let deadline = setups[0].get_report_deadline();
    assert!(setups.iter().all(|setup| setup.get_report_deadline() == deadline));

    // Validator 0 deals a bad share to validator 1 in every DKG, which complains at the deadline.
    let (deals, reports) = (setups.iter())
        .map(|setup| {
            let (group_id, dealing) = (setup.get_group_id(), create_dealing(setup, 0, &[1]));
            let complaints = vec![create_complaint(setup, 1, 0, &dealing)];
            (
                chain.create_transaction(0, ValidatorOperation::Deal { group_id, dealing }),
                chain.create_transaction(1, ValidatorOperation::Report { group_id, complaints }),
            )
        })
        .unzip();
    chain.scripted_ids.insert(1);
    chain.execute_transactions(deals);
    chain.advance_to(deadline.0 - 1);
    chain.execute_transactions(reports);
    assert_eq!(chain.membership.get_qualified_groups().len(), setups.len() - 1);
    assert_eq!(chain.membership.get_key_setups().next().unwrap().get_phase(), Phase::Judge);

    chain.execute_transactions(Vec::new());
    let entries = chain.membership.get_qualified_groups();
    assert_eq!(entries.len(), setups.len());
    assert!(entries.iter().all(|entry| entry.get_group().find_dealing_hash(0).is_none()));
    assert_eq!(chain.list_slashings(), [(0, Offence::BadDealing)]);
}

fn create_late_complaint(
    chain: &TestChain,
    setup: &KeySetup,
    member: u16,
    dealer: u16,
    dealing: &Arc<Dealing>,
) -> ValidatorTransaction {
    let complaint = create_complaint(setup, member, dealer, dealing);
    let (group_id, dealing) = (setup.get_group_id(), dealing.clone());
    chain.create_transaction(
        member.into(),
        ValidatorOperation::LateComplaint { group_id, dealing, complaint },
    )
}

fn verify_transaction(
    chain: &TestChain,
    transaction: &ValidatorTransaction,
) -> Result<(), Rejection> {
    chain.membership.verify_entry(&CHAIN_ID, &Entry::Validator(Box::new(transaction.clone())))
}

#[test]
fn late_complaint_discards_pending_group_and_only_slashes_in_active_one() {
    for (delay, is_active) in [(3, false), (4, true)] {
        let (mut chain, setup) = start_dkg(30, [0, 1, 2]);
        let (bad_dealing, valid_dealing) =
            (create_dealing(&setup, 0, &[1, 3]), create_dealing(&setup, 5, &[]));
        chain.execute_transactions(vec![create_deal(&chain, 0, &bad_dealing)]);
        chain.advance_to(setup.get_report_deadline().0 + delay - 1);
        let complaints = [
            create_late_complaint(&chain, &setup, 1, 0, &bad_dealing),
            create_late_complaint(&chain, &setup, 2, 5, &valid_dealing),
            create_late_complaint(&chain, &setup, 3, 0, &bad_dealing),
            create_late_complaint(&chain, &setup, 1, 5, &create_dealing(&setup, 5, &[1])),
        ];
        let (invalid, no_effect) = (Err(Failure::InvalidEvidence.into()), Err(Rejection::NoEffect));
        let results = complaints.each_ref().map(|complaint| verify_transaction(&chain, complaint));
        assert_eq!(results, [Ok(()), invalid, no_effect, no_effect]);
        chain.execute_transactions(complaints[1..].to_vec());
        assert_eq!(chain.list_slashings(), [(2, Offence::FalseComplaint)]);

        chain.execute_transactions(complaints.to_vec());
        assert_eq!(
            chain.list_slashings(),
            [(0, Offence::BadDealing), (2, Offence::FalseComplaint)]
        );
        assert!(!chain.membership.is_useful(&complaints[0]));
        chain.advance_to(chain.get_height() + 30);
        assert_eq!(chain.membership.get_group(GROUP_ID).is_some(), is_active);
        assert_eq!(chain.events.contains(&Event::Activated { group_id: GROUP_ID }), is_active);
    }
}

/// Nine false complaints exceed the quota in the block that would activate the group.
#[test]
fn pending_late_complaint_postpones_activation() {
    let accuser_count = MAX_LATE_VERDICTS_PER_BLOCK as u16 + 1;
    let (mut chain, setup) = start_dkg(101, 0..37);
    let valid_dealing = create_dealing(&setup, 50, &[]);
    let activation_height = setup.get_report_deadline().0 + 4;
    chain.advance_to(activation_height - 1);
    let create_complaint =
        |member| create_late_complaint(&chain, &setup, member, 50, &valid_dealing);
    chain.execute_transactions((0..accuser_count).map(create_complaint).collect());
    assert_eq!(chain.list_slashings().len(), MAX_LATE_VERDICTS_PER_BLOCK as usize);
    chain.advance_until(100, |chain| chain.membership.get_group(GROUP_ID).is_some());
    assert_eq!(chain.get_height(), activation_height + 4);
}

#[test]
fn padded_reports_are_rejected_and_displace_no_complaint() {
    let (mut chain, setup) = start_dkg(40, [0, 1, 2]);
    let bad_dealing = create_dealing(&setup, 0, &[1]);
    chain.execute_transactions(vec![create_deal(&chain, 0, &bad_dealing)]);
    chain.advance_to(setup.get_report_deadline().0 - 1);
    let complaint = create_complaint(&setup, 1, 0, &bad_dealing);
    let padded_reports = [vec![u16::MAX; 40], vec![5; 40], vec![2]].map(|dealer_indices| {
        let complaints =
            dealer_indices.into_iter().map(|dealer_index| Complaint { dealer_index, ..complaint });
        create_report(&chain, 2, complaints.collect())
    });
    for report in &padded_reports {
        assert_eq!(verify_transaction(&chain, report), Err(Rejection::NoEffect));
    }
    let report = create_report(&chain, 1, vec![complaint]);
    chain.execute_transactions(
        padded_reports.into_iter().cycle().take(300).chain([report]).collect(),
    );
    assert_eq!(chain.list_slashings(), [(0, Offence::BadDealing)]);
    let entry = chain.membership.get_group_entry(GROUP_ID).unwrap();
    assert_eq!((entry.has_reported(2), entry.get_group().find_dealing_hash(0)), (false, None));
}

#[test]
fn single_complaint_excludes_dealing_in_deal_phase() {
    let (mut chain, setup) = start_dkg(20, [0]);
    let bad_dealing = create_dealing(&setup, 0, &[19]);
    chain.execute_transactions(vec![create_deal(&chain, 0, &bad_dealing)]);
    let complaint = create_complaint(&setup, 19, 0, &bad_dealing);
    let transaction = chain
        .create_transaction(19, ValidatorOperation::Complaint { group_id: GROUP_ID, complaint });
    chain.execute_transactions(vec![transaction.clone()]);
    assert_eq!(chain.list_slashings(), [(0, Offence::BadDealing)]);
    assert!(!chain.membership.is_useful(&transaction) && !get_setup(&chain).has_reported(19));
    chain.advance_to(setup.get_report_deadline().0 + 4);
    check_signature(chain.membership.get_group(GROUP_ID).unwrap());
}

/// Two DKGs are in their deal phase, and a block has capacity for 30 of their 100 dealings.
#[test]
fn executes_dealings_by_deadline_whatever_their_order_in_the_block() {
    let [state, other_state] = [false, true].map(|is_reversed| {
        let parameters = Parameters {
            group_lifetime: 1,
            max_key_setup_bytes: MAX_BATCH_BYTES as u32,
            ..create_parameters()
        };
        let mut chain = TestChain::new(50, parameters);
        chain.scripted_ids.extend(0..50);
        chain.advance_to(2);
        let mut deals = Vec::new();
        for setup in chain.membership.get_key_setups() {
            deals.extend((0..50).map(|dealer| {
                let (group_id, dealing) =
                    (setup.get_group_id(), create_dealing(setup, dealer, &[]));
                chain.create_transaction(
                    dealer.into(),
                    ValidatorOperation::Deal { group_id, dealing },
                )
            }));
        }
        if is_reversed {
            deals.reverse();
        }
        chain.execute_transactions(deals);
        chain.membership
    });
    assert_eq!(
        Vec::from_iter(state.get_key_setups().map(|setup| setup.get_dealings().count())),
        [30, 0]
    );
    assert!(state == other_state);
}
