//! Samples, the live set and the validators' income.

use dervanta_crypto::bls::{VoteScheme, aggregate_signatures};
use dervanta_types::*;

use crate::fixture::*;

const VALIDATOR_COUNT: u32 = 10;
const EPOCH_LENGTH: u64 = 12;
/// The pool gets 7/8 of each block's reward, and so 33,600 coins in an epoch.
const BLOCK_REWARD: Amount = Amount(3200);
const FULL_PAY: u64 = 3150;

/// Returns a chain that selects a sample at every third height, at the end of its first epoch.
fn create_chain() -> TestChain {
    let parameters = Parameters { epoch_length: EPOCH_LENGTH, ..create_parameters() };
    let mut chain = TestChain::new(VALIDATOR_COUNT, parameters);
    chain.advance_to(EPOCH_LENGTH - 1);
    chain.block_reward = BLOCK_REWARD;
    chain
}

fn get_participation(chain: &TestChain, id: u32) -> ValidatorParticipation {
    chain.membership.get_validator_participation(ValidatorId(id)).unwrap()
}

fn list_absences(chain: &TestChain) -> Vec<u32> {
    (0..VALIDATOR_COUNT).filter(|&id| !get_participation(chain, id).live).collect()
}

fn count_signers(chain: &TestChain) -> usize {
    chain.membership.get_open_sample().unwrap().signers.count_positions()
}

/// Returns a certificate of the open sample, with one signature for each entry of `ids`.
fn create_certificate(
    chain: &TestChain,
    ids: impl IntoIterator<Item = u32>,
) -> ParticipationCertificate {
    let height = chain.membership.get_open_sample().unwrap().height;
    let vote = Vote { height, view: View(0), kind: VoteKind::Commit(BlockId([1; 32])) };
    let (validator_set, message) =
        (chain.membership.get_validator_set(height), vote.compute_message(&CHAIN_ID));
    let mut multiplicities = vec![0; validator_set.len()];
    let signatures = Vec::from_iter(ids.into_iter().filter_map(|id| {
        multiplicities[validator_set.iter().position(|held| held.0 == id)?] += 1;
        Some(create_identity(id).vote_key.sign_vote(VoteScheme::ProofOfPossession, &message.0))
    }));
    ParticipationCertificate::new(vote, &multiplicities, aggregate_signatures(&signatures).unwrap())
}

/// Returns the transaction of the open sample's certifier with `index` among the remaining ones.
fn sign_certificate(
    chain: &TestChain,
    index: usize,
    certificate: ParticipationCertificate,
) -> ValidatorTransaction {
    let sender = chain.membership.get_open_sample().unwrap().certifiers[index].validator;
    chain.create_transaction(sender.0, ValidatorOperation::CertifyParticipation(certificate.into()))
}

/// Runs one sample interval for each entry of `voter_counts`. The validators below it vote.
fn run_samples(chain: &mut TestChain, voter_counts: &[u32]) {
    for &voter_count in voter_counts {
        chain.silent_ids = (voter_count..VALIDATOR_COUNT).collect();
        let heartbeat = ValidatorOperation::Heartbeat { nonce: [0; 16] };
        let mut transactions =
            vec![sign_certificate(chain, 0, create_certificate(chain, 0..voter_count))];
        let heartbeats = chain.silent_ids.iter();
        transactions.extend(heartbeats.map(|&id| chain.create_transaction(id, heartbeat.clone())));
        chain.execute_transactions(transactions);
        chain.advance_to(chain.get_height() + 2);
    }
}

#[test]
fn each_height_is_in_one_window_whose_late_votes_have_ended() {
    for round_interval_ms in [100, 500, 700, 5000, 60_000] {
        let parameters = Parameters { round_interval_ms, ..create_parameters() };
        let mut next_height = 1;
        for height in (1..10).map(|index| index * parameters.get_sample_interval()) {
            let (first_height, last_height) =
                parameters.get_sample_window(Height(height)).into_inner();
            assert_eq!(std::mem::replace(&mut next_height, last_height + 1), first_height);
            // The beacon of `height` can be computed once the previous height is final.
            let elapsed_ms = (height - 1 - last_height) * round_interval_ms;
            assert!(last_height == 0 || elapsed_ms >= parameters.get_late_vote_period_ms());
        }
    }
}

#[test]
fn later_certifiers_add_signers_and_each_gets_one_check() {
    let mut chain = create_chain();
    chain.advance_to(EPOCH_LENGTH);
    let complete = create_certificate(&chain, 0..10);
    let signature = create_certificate(&chain, 0..9).signature;
    let forged = ParticipationCertificate { signature, ..complete.clone() };
    let sample = chain.membership.get_open_sample().unwrap();
    let mut unauthorized = sign_certificate(&chain, 0, complete.clone());
    unauthorized.body.validator =
        (0..10).map(ValidatorId).find(|&id| !sample.has_certifier(id)).unwrap();
    let repeated = sign_certificate(&chain, 0, complete);
    let partial = sign_certificate(&chain, 1, create_certificate(&chain, 0..7));
    chain.execute_transactions(vec![sign_certificate(&chain, 0, forged), unauthorized, partial]);
    assert_eq!(count_signers(&chain), 7);

    let overlapping = create_certificate(&chain, [0; 13].into_iter().chain([1, 1, 7, 8, 8]));
    chain.execute_transactions(vec![repeated, sign_certificate(&chain, 0, overlapping)]);
    assert_eq!(count_signers(&chain), 9);
    assert_eq!(chain.list_slashings(), []);
}

#[test]
fn certificate_needs_a_new_signer_of_a_commit_at_the_sampled_height() {
    let mut chain = create_chain();
    chain.advance_to(EPOCH_LENGTH);
    chain.execute_transactions(vec![sign_certificate(&chain, 0, create_certificate(&chain, 0..7))]);
    let is_useful =
        |certificate| chain.membership.is_useful(&sign_certificate(&chain, 0, certificate));
    assert!(is_useful(create_certificate(&chain, 0..8)));
    assert!(!is_useful(create_certificate(&chain, 0..7)));
    let edits: [fn(&mut ParticipationCertificate); 3] = [
        |certificate| certificate.vote.height.0 += 1,
        |certificate| certificate.vote.kind = VoteKind::Skip,
        |certificate| _ = certificate.multiplicity_bits[2].insert(10),
    ];
    for edit in edits {
        let mut certificate = create_certificate(&chain, 0..8);
        edit(&mut certificate);
        assert!(!is_useful(certificate));
    }
}

#[test]
fn validator_is_live_until_two_samples_lack_it_and_again_after_one_vote() {
    let mut chain = create_chain();
    run_samples(&mut chain, &[10]);
    let last_vote_height = get_participation(&chain, 9).last_vote_height;
    chain.silent_ids = [8, 9].into();
    chain.advance_until(30, |chain| {
        chain.membership.get_open_sample().unwrap().height > last_vote_height
    });
    run_samples(&mut chain, &[8]);
    assert_eq!(list_absences(&chain), [0; 0]);
    run_samples(&mut chain, &[8]);
    assert_eq!(list_absences(&chain), [8, 9]);
    let participation = chain.membership.get_participation();
    assert_eq!((participation.live_count, participation.sample.unwrap().margin), (8, 1));

    chain.silent_ids = [9].into();
    chain.execute_transactions(Vec::new());
    assert_eq!(list_absences(&chain), [9]);
    assert!(!chain.membership.get_tip_role_candidates().is_live(ValidatorId(8)));
}

#[test]
fn samples_alone_keep_a_distant_validator_live_and_paid() {
    let mut chain = create_chain();
    chain.silent_ids = [7, 8, 9].into();
    for _ in 0..8 {
        chain.execute_transactions(vec![sign_certificate(
            &chain,
            0,
            create_certificate(&chain, 0..10),
        )]);
        chain.advance_to(chain.get_height() + 2);
        assert_eq!(list_absences(&chain), [0; 0]);
    }
    assert!((0..10).all(|id| get_participation(&chain, id).total_income.0 >= 2 * FULL_PAY));
    assert_eq!(chain.membership.get_participation().income.burned, Amount(0));
}

#[test]
fn half_of_the_samples_earn_a_part_and_absences_raise_nobodys_pay() {
    let list_incomes = |voter_counts: &[u32]| {
        let mut chain = create_chain();
        run_samples(&mut chain, voter_counts);
        let incomes = (0..10).map(|id| get_participation(&chain, id).unpaid_income.0);
        (Vec::from_iter(incomes), chain.membership.get_participation().income)
    };
    let (full_incomes, full_totals) = list_incomes(&[10; 4]);
    assert_eq!(full_incomes.iter().sum::<u64>(), 33_600);
    // Validator 8 is in two of four samples, and validator 9 in one.
    let (incomes, totals) = list_incomes(&[10, 9, 8, 8]);
    assert_eq!([totals.full_pay, full_totals.full_pay], [Amount(FULL_PAY); 2]);
    assert!(incomes[..9].iter().all(|&income| income >= FULL_PAY) && incomes[9] < FULL_PAY);
    assert!(incomes.iter().zip(&full_incomes).all(|(income, full_income)| income <= full_income));
    assert!(totals.burned.0 > FULL_PAY);
}

#[test]
fn epoch_without_a_counted_sample_keeps_its_pool_and_every_validator_live() {
    let mut chain = create_chain();
    run_samples(&mut chain, &[6; 4]);
    assert_eq!(list_absences(&chain), [0; 0]);
    assert_eq!(chain.membership.get_participation().income.pool, Amount(33_600));
    run_samples(&mut chain, &[10; 4]);
    assert_eq!(chain.membership.get_participation().income.full_pay, Amount(2 * FULL_PAY));
}

/// If one sample with its vote ended the use of backups, a hidden validator would miss half of them.
#[test]
fn missed_sample_counts_for_the_length_of_an_epoch() {
    let mut chain = create_chain();
    run_samples(&mut chain, &[9, 10, 10, 10]);
    assert_eq!([8, 9].map(|id| chain.membership.has_missed_sample(ValidatorId(id))), [false, true]);
    run_samples(&mut chain, &[10, 10]);
    assert!(!chain.membership.has_missed_sample(ValidatorId(9)));
}

/// Returns the coins that [`OWNER`] gains from `operation`.
fn measure_payment(chain: &mut TestChain, operation: Operation) -> u64 {
    let balance = chain.ledger.get_account(OWNER).unwrap().balance;
    assert_eq!(chain.execute_operation(OWNER, operation), APPLIED);
    chain.ledger.get_account(OWNER).unwrap().balance.0 - balance.0
}

#[test]
fn only_the_owner_withdraws_income_and_only_once() {
    let mut chain = create_chain();
    run_samples(&mut chain, &[10; 4]);
    let create_withdrawal = |id| Operation::WithdrawIncome { validator: ValidatorId(id) };
    for (sender, id, failure) in
        [(OTHER_ACCOUNT, 3, Failure::NotValidatorOwner), (OWNER, 10, Failure::UnknownValidator)]
    {
        assert_eq!(
            chain.execute_operation(sender, create_withdrawal(id)),
            Outcome::Failed(failure)
        );
    }
    let payments = [3, 3].map(|id| measure_payment(&mut chain, create_withdrawal(id)));
    assert_eq!(payments, [get_participation(&chain, 3).total_income.0, 0]);
    assert!(payments[0] >= FULL_PAY);
}

#[test]
fn bond_returns_with_the_income_and_a_removed_row_burns_only_its_own() {
    let parameters =
        Parameters { epoch_length: EPOCH_LENGTH, group_lifetime: 30, ..create_parameters() };
    let mut chain = TestChain::new(VALIDATOR_COUNT, parameters);
    chain.block_reward = BLOCK_REWARD;
    chain.advance_to(EPOCH_LENGTH - 1);
    run_samples(&mut chain, &[10; 4]);
    let incomes = Vec::from_iter((0..10).map(|id| get_participation(&chain, id).unpaid_income));
    let initial_totals = chain.membership.get_participation().income;
    chain.request_exits([1]);
    let evidence = Operation::SubmitEvidence(create_evidence(0, chain.get_height()));
    assert_eq!(chain.execute_operation(OWNER, evidence), APPLIED);
    chain.advance_until(300, |chain| {
        chain.get_status(1).unlock_height.is_some_and(|height| height.0 <= chain.get_height())
    });
    let payment = measure_payment(&mut chain, Operation::Withdraw { validator: ValidatorId(1) });
    assert_eq!(payment, BOND.0 + incomes[1].0);

    chain.advance_until(300, |chain| chain.membership.iter_validators().len() == 8);
    let burned_coins = chain.membership.get_participation().income.burned.0;
    assert_eq!(burned_coins, initial_totals.burned.0 + incomes[0].0);
    assert!((2..10).all(|id| get_participation(&chain, id).unpaid_income == incomes[id as usize]));
}
