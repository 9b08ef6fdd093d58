//! The model and the ledger agree on the operations that concern validators.

use dervanta_crypto::Hash;
use dervanta_history::fixture::{TestChain, add_signature};
use dervanta_history::replay::{BlockInput, Model};
use dervanta_ledger::{BlockContext, LedgerBuilder};
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_membership::{self as membership, Identity, sum_penalties};
use dervanta_types::*;

#[test]
fn model_matches_ledger_through_bond_ejection_and_withdrawal() {
    let parameters = Parameters {
        group_count: 2,
        epoch_length: 1,
        ejection_timeout: 2,
        evidence_period: 1,
        bond: Amount(600),
        ejection_penalty: Amount(6),
        ..Parameters::default()
    };
    let (owner, identities) =
        (AccountId(0), [0, 1, 2, 3, 4].map(|byte| Identity::from_seed(&[byte; 32])));
    let registrations = identities.iter().map(|key| key.create_registration("a:1".into(), owner));
    let ceremony = Ceremony::new(parameters, registrations.collect(), 1).unwrap();
    let TestChain { mut header, ledger, .. } = TestChain::new(1, 0, 1000);
    let account = ledger.get_account(owner).unwrap();
    let mut builder = LedgerBuilder::new();
    builder.add_account(account);
    builder.set_bonded_coins(ceremony.compute_bonded_coins());
    let mut ledger = builder.build(&header.parameters).unwrap();
    let summary = header.state.get_summary().unwrap();
    header.state = GenesisState::Version2(StateSummary { ledger: ledger.get_summary(), ..summary });
    let mut model = Model::new(&header, vec![account], Vec::new());
    let mut state = run_local_ceremony(ceremony, &identities, drop).unwrap().membership;

    let (chain_id, randomness, validator) = (header.compute_chain_id(), Hash::ZERO, ValidatorId(5));
    let request = Identity::from_seed(&[5; 32]).create_bond_request(&chain_id, owner, "a:1".into());
    let bond = Operation::Bond(Box::new(request));
    let (exit, withdrawal) = (Operation::Exit { validator }, Operation::Withdraw { validator });
    let mut outcomes = Vec::new();
    let blocks = [vec![bond.clone(), bond, exit, withdrawal.clone()], vec![withdrawal], Vec::new()];
    for (height, operations) in (1..).map(Height).zip(blocks) {
        let bodies: Vec<_> = (operations.into_iter().zip(0..))
            .map(|(operation, salt)| {
                TransactionBody::new(owner, height, salt, Amount(10_000), operation)
            })
            .collect();
        let context = membership::MembershipContext {
            chain_id,
            height,
            randomness,
            parent_signers: None,
            is_parent_certified: true,
            block: None,
            confirmed_time_ms: height.0 * header.parameters.round_interval_ms,
        };
        let mut model_state = state.clone();
        let mut execution = model_state.begin_block(&context);
        let input = BlockInput {
            segments: Vec::new(),
            batch_headers: Vec::new(),
            version: PROTOCOL_VERSION,
            timestamp_ms: 0,
            randomness,
            fee_recipient: owner,
        };
        let replayed_block =
            model.apply_block(&input, bodies.iter().map(|body| (Height(0), body)), &mut execution);
        model.forfeit_bonds(sum_penalties(&execution.finish_block([].iter())));

        let mut execution = state.begin_block(&context);
        let context = BlockContext {
            version: ProtocolVersion::LATEST,
            chain_id,
            height,
            timestamp_ms: 0,
            confirmed_time_ms: 0,
            closing_time_ms: 0,
            parent_closing_time_ms: 0,
            randomness,
            fee_recipient: owner,
            parameters: &header.parameters,
        };
        let transactions: Vec<_> = bodies.iter().cloned().map(add_signature).collect();
        let receipts = ledger
            .execute_block(&context, context.identify_transactions(&transactions), &mut execution)
            .results
            .receipts;
        ledger.forfeit_bonds(sum_penalties(&execution.finish_block([].iter())));

        assert!(replayed_block.executions.iter().map(|execution| &execution.1).eq(&receipts));
        assert_eq!(model.accounts.compute_root_at(height), ledger.get_summary().accounts);
        assert_eq!(model.bonds, ledger.get_summary().bonds);
        outcomes.extend(receipts.iter().map(|receipt| receipt.outcome));
    }
    let expected = [
        Outcome::Applied(Created::Validator(validator)),
        Outcome::Failed(Failure::InsufficientBalance),
        Outcome::Applied(Created::Nothing),
        Outcome::Failed(Failure::BondLocked),
        Outcome::Applied(Created::Nothing),
    ];
    assert_eq!(outcomes, expected);
    assert_eq!(model.bonds, BondTotals { bonded: Amount(2994), forfeited: Amount(6) });
    assert_eq!(model.compute_total_coins(), 4000);
}
