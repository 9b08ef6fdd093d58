//! Evidence of conflicting messages.

use dervanta_membership::{MAX_EVIDENCE_CHECKS_PER_BLOCK, Offence, ValidatorStage};
use dervanta_types::Failure::*;
use dervanta_types::*;

use crate::fixture::*;

#[test]
fn slashes_once_within_evidence_period() {
    let mut chain = TestChain::new(7, create_parameters());
    chain.advance_to(29);
    let forged_evidence = Evidence { offender: ValidatorId(3), ..*create_evidence(2, 30) };
    for (evidence, expected) in [
        (create_evidence(2, 9), Outcome::Failed(EvidenceExpired)),
        (Box::new(forged_evidence), Outcome::Failed(InvalidEvidence)),
        (create_evidence(7, 30), Outcome::Failed(UnknownValidator)),
        (create_evidence(2, 13), APPLIED),
        (create_evidence(2, 30), Outcome::Failed(AlreadySlashed)),
    ] {
        let outcome = chain.execute_operation(OTHER_ACCOUNT, Operation::SubmitEvidence(evidence));
        assert_eq!(outcome, expected);
    }
    chain.advance_to(80);
    assert_eq!(chain.list_slashings(), [(2, Offence::Equivocation)]);
    assert_eq!(chain.list_validators(), [0, 1, 3, 4, 5, 6]);
    assert_eq!(chain.ledger.get_summary().bonds.forfeited, BOND);
    let withdrawal = Operation::Withdraw { validator: ValidatorId(2) };
    assert_eq!(chain.execute_operation(OWNER, withdrawal), Outcome::Failed(AlreadySlashed));
}

#[test]
fn accounts_cannot_exhaust_evidence_quota_of_validators() {
    let mut chain = TestChain::new(7, create_parameters());
    let forged_evidence = Box::new(Evidence { offender: ValidatorId(3), ..*create_evidence(2, 1) });
    let operation = (OTHER_ACCOUNT, Operation::SubmitEvidence(forged_evidence));
    let operations = vec![operation; MAX_EVIDENCE_CHECKS_PER_BLOCK as usize + 1];
    let transaction =
        chain.create_transaction(0, ValidatorOperation::SubmitEvidence(create_evidence(2, 1)));
    let outcomes = chain.execute_block(operations, vec![transaction.clone()]);
    assert_eq!(outcomes.last(), Some(&Outcome::Failed(VerificationLimitExceeded)));
    assert_eq!(chain.list_slashings(), [(2, Offence::Equivocation)]);
    assert!(!chain.membership.is_useful(&transaction));
}

#[test]
fn slashes_validators_in_join_and_exit_queues() {
    let mut chain = TestChain::new(5, create_parameters());
    chain.bond_validators([5]);
    let submit = |id| (OTHER_ACCOUNT, Operation::SubmitEvidence(create_evidence(id, 1)));
    let exit = (OWNER, Operation::Exit { validator: ValidatorId(0) });
    assert_eq!(chain.execute_block(vec![exit, submit(0), submit(5)], Vec::new()), [APPLIED; 3]);
    chain.advance_to(40);
    assert_eq!(chain.list_validators(), [1, 2, 3, 4]);
    assert_eq!([0, 5].map(|id| chain.get_status(id).stage), [ValidatorStage::Slashed; 2]);
}

/// If new groups included it, each would be over the departure limit from its start.
#[test]
fn new_groups_omit_slashed_validator_that_cannot_leave() {
    let mut chain = TestChain::new(4, create_parameters());
    chain.execute_operation(OWNER, Operation::SubmitEvidence(create_evidence(2, 1)));
    chain.advance_to(20);
    assert_eq!(chain.list_validators(), [0, 1, 2, 3]);
    let groups = chain.membership.get_active_groups();
    let member_lists: Vec<_> = groups.iter().map(|group| group.members.clone()).collect();
    assert_eq!(member_lists, [[0, 1, 3].map(ValidatorId); 2]);
}

#[test]
fn slashes_producer_only_for_two_batches_with_one_sequence_number() {
    let mut chain = TestChain::new(7, create_parameters());
    let sign_batch = |sequence, check_height| {
        let header = LaneBatchHeader {
            term: TermId { lane: 3, start_height: Height(1) },
            sequence,
            previous_id: LaneBatchId::ZERO,
            check_height: Height(check_height),
            payload: Batch::default().compute_reference(),
        };
        let payload = header.compute_id().compute_payload(&CHAIN_ID);
        (header, create_identity(2).signing_key.sign(LANE_BATCH_NAMESPACE, &payload.0))
    };
    for (sender, offender, second_batch, expected) in [
        (0, 2, sign_batch(0, 1), None),
        (1, 2, sign_batch(1, 2), None),
        (3, 6, sign_batch(0, 2), None),
        (4, 2, sign_batch(0, 2), Some((2, Offence::Equivocation))),
    ] {
        let conflict = Conflict::Batches(Box::new([sign_batch(0, 1), second_batch]));
        let evidence = Evidence {
            offender: ValidatorId(offender),
            height: Height(1),
            view: View(0),
            conflict,
        };
        let operation = ValidatorOperation::SubmitEvidence(Box::new(evidence));
        chain.execute_transactions(vec![chain.create_transaction(sender, operation)]);
        assert_eq!(chain.list_slashings(), Vec::from_iter(expected), "sender {sender}");
    }
}
