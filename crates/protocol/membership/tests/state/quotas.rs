//! Entries of faulty validators and producers must not displace correct ones.

use std::sync::Arc;

use dervanta_block_fixture::create_header;
use dervanta_crypto::{Ed25519Signature, Hash};
use dervanta_membership::*;
use dervanta_types::*;

use crate::fixture::*;

fn create_entry((sender, operation): (AccountId, Operation)) -> Entry {
    Entry::Account(create_account_transaction(sender, operation, Height(1), 0))
}

/// Returns a block with one batch in each of `lanes`.
fn create_block(lanes: &[Vec<(AccountId, Operation)>]) -> Block {
    let create_batch = |(lane, operations): (u32, &Vec<_>)| {
        let payload =
            Batch::from_entries(&Vec::from_iter(operations.iter().cloned().map(create_entry)));
        let header = LaneBatchHeader {
            term: TermId { lane, start_height: Height(0) },
            sequence: 0,
            previous_id: LaneBatchId::ZERO,
            check_height: Height(0),
            payload: payload.compute_reference(),
        };
        Arc::new(LaneBatch { header, signature: Ed25519Signature([0; 64]), payload })
    };
    let header = create_header(Height(1));
    let lane_batches = (0..).zip(lanes).map(create_batch).collect();
    Block { header: Arc::new(header), batches: Vec::new(), lane_batches }
}

fn create_invalid_evidence() -> Box<Evidence> {
    Box::new(Evidence { offender: ValidatorId(3), ..*create_evidence(2, 1) })
}

#[test]
fn faulty_lane_cannot_exhaust_bond_or_evidence_checks_of_another() {
    let mut chain = TestChain::new(7, create_parameters());
    let bond = Operation::Bond(create_bond_request(7));
    let invalid_operations = [
        (OTHER_ACCOUNT, bond.clone()),
        (OWNER, Operation::SubmitEvidence(create_invalid_evidence())),
    ];
    let valid_operations =
        vec![(OWNER, bond), (OWNER, Operation::SubmitEvidence(create_evidence(2, 1)))];
    let verify_operation = |operation: &(AccountId, Operation)| {
        chain.membership.verify_entry(&CHAIN_ID, &create_entry(operation.clone()))
    };
    let expected =
        [Failure::InvalidBondRequest, Failure::InvalidEvidence].map(Rejection::Invalid).map(Err);
    assert_eq!(invalid_operations.each_ref().map(verify_operation), expected);
    assert_eq!(valid_operations.iter().try_for_each(verify_operation), Ok(()));

    let lanes = [invalid_operations.into_iter().cycle().take(400).collect(), valid_operations];
    chain.next_block = Some(create_block(&lanes));
    let outcomes = chain.execute_block(lanes.concat(), Vec::new());
    let limit_outcome = Outcome::Failed(Failure::VerificationLimitExceeded);
    let bond_outcome = Outcome::Applied(Created::Validator(ValidatorId(7)));
    assert_eq!(outcomes[398..], [limit_outcome, limit_outcome, bond_outcome, APPLIED]);
}

#[test]
fn each_validator_can_waste_only_one_evidence_check() {
    let mut chain = TestChain::new(100, Parameters { group_size: 4, ..create_parameters() });
    let submit_evidence =
        |id, evidence| chain.create_transaction(id, ValidatorOperation::SubmitEvidence(evidence));
    let invalid_evidence = create_invalid_evidence();
    let mut transactions: Vec<_> = (70..100)
        .cycle()
        .take(120)
        .map(|id| submit_evidence(id, invalid_evidence.clone()))
        .collect();
    transactions.push(submit_evidence(0, create_evidence(2, 1)));
    let invalid_entry = Entry::Validator(Box::new(transactions[0].clone()));
    let expected = Err(Rejection::Invalid(Failure::InvalidEvidence));
    assert_eq!(chain.membership.verify_entry(&CHAIN_ID, &invalid_entry), expected);

    // 31 senders need two blocks of 16 checks.
    (0..2).for_each(|_| chain.execute_transactions(transactions.clone()));
    assert_eq!(chain.list_slashings(), [(2, Offence::Equivocation)]);
    assert_eq!(chain.membership.verify_entry(&CHAIN_ID, &invalid_entry), Err(Rejection::NoEffect));
}

#[test]
fn heartbeat_priority_is_round_robin_and_independent_of_the_nonce() {
    let mut chain = TestChain::new(4, create_parameters());
    let create_heartbeat = |chain: &TestChain, id, byte| {
        chain.create_transaction(id, ValidatorOperation::Heartbeat { nonce: [byte; 16] })
    };
    let replay = create_heartbeat(&chain, 2, 0);
    for id in [2, 0, 1] {
        chain.execute_transactions(vec![create_heartbeat(&chain, id, 0), replay.clone()]);
    }
    let get_priority = |transaction: ValidatorTransaction| {
        chain.membership.get_priority(&transaction.body, &Hash::ZERO)
    };
    let priorities = [3, 2, 0, 1].map(|id| get_priority(create_heartbeat(&chain, id, 0)));
    assert!(priorities.is_sorted() && !chain.membership.is_useful(&replay));
    assert_eq!(get_priority(create_heartbeat(&chain, 1, 9)), priorities[3]);
}
