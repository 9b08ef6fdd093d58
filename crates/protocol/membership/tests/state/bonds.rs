//! Bond, exit, withdraw and address changes.

use dervanta_crypto::BlsSignature;
use dervanta_membership::{MAX_BOND_CHECKS_PER_BLOCK, ValidatorStage};
use dervanta_types::Failure::*;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;

use crate::fixture::*;

fn create_withdrawal(id: u32) -> Operation {
    Operation::Withdraw { validator: ValidatorId(id) }
}

#[test]
fn bond_debits_owner_and_registers_pending_validator() {
    let mut chain = TestChain::new(4, create_parameters());
    let (request, registry_hash) = (create_bond_request(4), chain.membership.get_registry_hash());
    let outcome = chain.execute_operation(OWNER, Operation::Bond(request.clone()));
    assert_eq!(outcome, Outcome::Applied(Created::Validator(ValidatorId(4))));
    assert_eq!(chain.ledger.get_account(OWNER).unwrap().balance.0, INITIAL_BALANCE - BOND.0);
    assert_eq!(chain.membership.find_validator(&request.identity_key), Some(ValidatorId(4)));
    assert_eq!(chain.get_status(4).stage, ValidatorStage::Pending);
    assert_ne!(chain.membership.get_registry_hash(), registry_hash);
}

#[test]
fn rejects_each_invalid_operation() {
    let mut chain = TestChain::new(4, create_parameters());
    let (identity, request) = (create_identity(4), create_bond_request(4));
    let edit_and_sign = |edit: &dyn Fn(&mut BondRequest)| {
        let mut request = request.clone();
        edit(&mut request);
        let payload = request.compute_payload(&CHAIN_ID, OWNER);
        request.signature = identity.signing_key.sign(BOND_NAMESPACE, &payload.0);
        Operation::Bond(request)
    };
    let foreign_request = identity.create_bond_request(&ChainId([8; 32]), OWNER, "a:1".into());
    let registered_key = create_bond_request(0).network_key;
    let create_exit = |id| Operation::Exit { validator: ValidatorId(id) };
    chain.request_exits([1]);
    for (sender, operation, expected) in [
        (EMPTY_ACCOUNT, Operation::Bond(request.clone()), InsufficientBalance),
        (OTHER_ACCOUNT, Operation::Bond(request.clone()), InvalidBondRequest),
        (OWNER, Operation::Bond(Box::new(foreign_request)), InvalidBondRequest),
        (OWNER, edit_and_sign(&|request| request.address = "host".into()), InvalidBondRequest),
        (OWNER, edit_and_sign(&|request| request.encryption_key.0 = [0; 32]), InvalidBondRequest),
        (
            OWNER,
            edit_and_sign(&|request| request.possession_proof = BlsSignature([0; 48])),
            InvalidBondRequest,
        ),
        (
            OWNER,
            edit_and_sign(&|request| request.network_key = registered_key),
            KeyAlreadyRegistered,
        ),
        (OWNER, create_exit(4), UnknownValidator),
        (OTHER_ACCOUNT, create_exit(0), NotValidatorOwner),
        (OWNER, create_exit(1), AlreadyLeaving),
        (OTHER_ACCOUNT, create_withdrawal(0), NotValidatorOwner),
        (OWNER, create_withdrawal(1), BondLocked),
    ] {
        let outcome = chain.execute_operation(sender, operation.clone());
        assert_eq!(outcome, Outcome::Failed(expected), "{operation:?}");
    }
    assert_eq!(chain.membership.iter_validators().len(), 4);
}

/// Each validator that an observer dials learns its network key.
#[test]
#[should_panic(expected = "known issue: a copy of the network key blocks the bond")]
fn known_issue_copied_network_key_blocks_a_bond() {
    let mut chain = TestChain::from_version(ProtocolVersion::V5, 4, create_parameters());
    let (request, other_identity) = (create_bond_request(4), create_identity(5));
    let mut copy = other_identity.create_bond_request(&CHAIN_ID, OTHER_ACCOUNT, "a:1".into());
    copy.network_key = request.network_key;
    let payload = copy.compute_payload(&CHAIN_ID, OTHER_ACCOUNT);
    copy.signature = other_identity.signing_key.sign(BOND_NAMESPACE, &payload.0);
    chain.execute_operation(OTHER_ACCOUNT, Operation::Bond(Box::new(copy)));

    let outcome = chain.execute_operation(OWNER, Operation::Bond(request));
    assert_ne!(
        outcome,
        Outcome::Failed(KeyAlreadyRegistered),
        "known issue: a copy of the network key blocks the bond"
    );
    assert!(matches!(outcome, Outcome::Applied(Created::Validator(_))), "{outcome:?}");
}

#[test]
fn limits_bond_checks_in_one_block() {
    let mut chain = TestChain::new(4, create_parameters());
    let invalid_bond = (OTHER_ACCOUNT, Operation::Bond(create_bond_request(4)));
    let mut operations = vec![invalid_bond; MAX_BOND_CHECKS_PER_BLOCK as usize];
    operations.push((OWNER, Operation::Bond(create_bond_request(4))));
    let outcomes = chain.execute_block(operations, Vec::new());
    let expected = [InvalidBondRequest, VerificationLimitExceeded].map(Outcome::Failed);
    assert_eq!(outcomes[outcomes.len() - 2..], expected);
    chain.bond_validators([4]);
}

/// One departure of 13 is under the limit, so the groups outlive the exit and hold the bond.
#[test]
fn bond_unlocks_one_evidence_period_after_last_group_retires() {
    let mut chain = TestChain::new(13, Parameters { group_lifetime: 60, ..create_parameters() });
    chain.request_exits([5]);
    chain.advance_to(59);
    let status = chain.get_status(5);
    assert_eq!((status.stage, status.exit_height), (ValidatorStage::Exited, Some(Height(8))));
    assert_eq!((status.group_count, status.unlock_height), (1, None));

    chain.advance_to(78);
    assert_eq!(chain.get_status(5).unlock_height, Some(Height(80)));
    for expected in [Outcome::Failed(BondLocked), APPLIED, Outcome::Failed(AlreadyWithdrawn)] {
        assert_eq!(chain.execute_operation(OWNER, create_withdrawal(5)), expected);
    }
    assert_eq!(chain.ledger.get_account(OWNER).unwrap().balance.0, INITIAL_BALANCE + BOND.0);
    let evidence = Operation::SubmitEvidence(create_evidence(5, 80));
    assert_eq!(chain.execute_operation(OWNER, evidence), Outcome::Failed(AlreadyWithdrawn));
}

#[test]
fn exit_before_join_is_fixed_cancels_join() {
    let mut chain = TestChain::new(4, create_parameters());
    chain.bond_validators([4]);
    chain.request_exits([4]);
    chain.advance_to(21);
    assert_eq!(chain.get_status(4).join_height, None);
    assert_eq!(chain.execute_operation(OWNER, create_withdrawal(4)), APPLIED);
}

#[test]
fn address_change_is_rate_limited_and_cannot_be_replayed() {
    let mut chain = TestChain::new(4, create_parameters());
    let create_change = |chain: &TestChain, address: &str| {
        chain.create_transaction(2, ValidatorOperation::SetAddress { address: address.into() })
    };
    let get_address =
        |chain: &TestChain| chain.membership.get_validator(ValidatorId(2)).unwrap().address.clone();
    assert!(!chain.membership.is_useful(&create_change(&chain, "no-port")));
    let first_change = create_change(&chain, "first.test:1");
    chain.execute_transactions(vec![first_change.clone()]);
    for expected in ["first.test:1", "first.test:1", "first.test:1", "second.test:1"] {
        chain.execute_transactions(vec![create_change(&chain, "second.test:1")]);
        assert_eq!(get_address(&chain), expected);
    }
    chain.advance_to(20);
    chain.execute_transactions(vec![first_change]);
    assert_eq!(get_address(&chain), "second.test:1");
}

/// The lock is 20 heights and 100 s. The second version has rounds of 1 s and a period of 5 heights.
#[test]
fn bond_stays_locked_in_block_time_after_a_version_shortens_the_period() {
    let mut chain = TestChain::new(13, Parameters { group_lifetime: 60, ..create_parameters() });
    chain.request_exits([5]);
    chain.advance_to(50);
    let parameters = chain.membership.get_parameters().clone();
    chain.membership.start_version(Parameters {
        round_interval_ms: 1000,
        evidence_period: 5,
        ..parameters
    });
    chain.advance_to(158);
    let status = chain.get_status(5);
    assert_eq!(
        (status.unlock_height, status.unlock_timestamp_ms),
        (Some(Height(80)), Some(360_000))
    );
    for expected in [Outcome::Failed(BondLocked), APPLIED] {
        assert_eq!(chain.execute_operation(OWNER, create_withdrawal(5)), expected);
    }
}

#[test]
fn withdrawn_and_slashed_validators_leave_the_state_and_ids_are_not_reused() {
    let mut chain = TestChain::new(4, create_parameters());
    let mut state_sizes = Vec::new();
    for first_id in (4..16).step_by(2) {
        chain.bond_validators([4, 5]);
        let identity_key = create_bond_request(4).identity_key;
        assert_eq!(chain.membership.find_validator(&identity_key), Some(ValidatorId(first_id)));
        let offender = ValidatorId(first_id + 1);
        let evidence = Box::new(Evidence { offender, ..*create_evidence(5, chain.get_height()) });
        let exit = Operation::Exit { validator: ValidatorId(first_id) };
        chain.execute_block(
            vec![(OWNER, exit), (OWNER, Operation::SubmitEvidence(evidence))],
            Vec::new(),
        );
        chain.advance_to(chain.get_height() + 20);
        assert_eq!(chain.execute_operation(OWNER, create_withdrawal(first_id)), APPLIED);
        chain.advance_to(chain.get_height() + 25);

        assert_eq!(chain.membership.iter_validators().len(), 4);
        assert!(chain.membership.is_removed_validator(offender));
        assert!(!chain.membership.is_removed_validator(offender.get_next()));
        state_sizes.push(get_encoded_size(&chain.membership));
    }
    // Heights have variable-length encodings, which have two bytes from the third iteration.
    assert_eq!(state_sizes[3..], [state_sizes[2]; 3]);
}

#[test]
fn bond_that_is_not_withdrawn_stays_in_the_state() {
    let mut chain = TestChain::new(4, create_parameters());
    chain.bond_validators([4, 5]);
    chain.request_exits([4, 5]);
    chain.advance_to(30);
    assert_eq!(chain.execute_operation(OWNER, create_withdrawal(4)), APPLIED);
    chain.advance_to(100);
    assert_eq!(
        chain.execute_operation(OWNER, create_withdrawal(4)),
        Outcome::Failed(UnknownValidator)
    );
    assert_eq!(chain.execute_operation(OWNER, create_withdrawal(5)), APPLIED);
}
