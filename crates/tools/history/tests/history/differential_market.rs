//! The model against the ledger, on the market.

use std::collections::HashSet;
use std::mem::{Discriminant, discriminant};

use dervanta_history::fixture::TestChain;
use dervanta_ledger::Ledger;
use dervanta_ledger_fixture::fixture::ROUND_INTERVAL_MS;
use dervanta_ledger_fixture::market::*;
use dervanta_ledger_fixture::market_workload::MarketWorkload;
use dervanta_ledger_fixture::random_bodies::BodyGenerator;
use dervanta_types::*;

/// What the receipts of a test have covered.
#[derive(Default)]
struct Coverage {
    failures: HashSet<Failure>,
    operations: HashSet<Discriminant<MarketOperation>>,
}

/// Returns the number of seeds. `DERVANTA_SEED_COUNT` selects a longer run.
pub fn count_seeds() -> u64 {
    std::env::var("DERVANTA_SEED_COUNT").map_or(16, |count| count.parse().unwrap())
}

/// The `seed` selects tight limits or small balances, under which metered fees fail.
pub fn create_chain(seed: u64, account_count: u32) -> TestChain {
    let parameters = Parameters {
        network_delay_ms: 0,
        round_interval_ms: ROUND_INTERVAL_MS,
        state_byte_price: Amount(seed / 4 % 2),
        max_block_bytes: if seed % 4 == 1 { 6_000 } else { 1 << 20 },
        max_state_bytes: if seed % 4 == 2 { 60_000 } else { 1 << 30 },
        recent_draw_bytes: 1_200,
        ..Parameters::default()
    };
    let balance = if seed % 4 == 3 { 30_000 } else { 1 << 40 };
    TestChain::with_genesis_time(account_count, 2, balance, parameters, 0)
}

/// Executes the `operations` of their senders as the next block, and returns their outcomes.
pub fn execute_operations(
    chain: &mut TestChain,
    operations: impl IntoIterator<Item = (u32, Operation)>,
) -> Vec<Outcome> {
    let expiry = chain.ledger.get_height().get_next();
    let bodies = Vec::from_iter((0..).zip(operations).map(|(salt, (sender, operation))| {
        TransactionBody::new(AccountId(sender), expiry, salt, Amount(u64::MAX), operation)
    }));
    let block = chain.execute_block(expiry.0 * ROUND_INTERVAL_MS, &bodies);
    block.executions.iter().map(|(_, receipt)| receipt.outcome).collect()
}

fn compare_blocks(
    mut chain: TestChain,
    coverage: &mut Coverage,
    mut generate_body: impl FnMut(&Ledger) -> TransactionBody,
) {
    for height in 1..=80 {
        let bodies = Vec::from_iter((0..40).map(|index| {
            let body = generate_body(&chain.ledger);
            TransactionBody {
                max_fee: if index % 8 == 0 { Some(Amount(40)) } else { body.max_fee },
                ..body
            }
        }));
        // The gap holds back the closing time, so expired records stay in the state.
        let timestamp_ms = (height + 2 * u64::from(height > 50)) * ROUND_INTERVAL_MS;
        for (body, receipt) in chain.execute_block(timestamp_ms, &bodies).executions {
            if let Outcome::Failed(failure) = receipt.outcome {
                coverage.failures.insert(failure);
            } else {
                let operations = body.iter_operations().filter_map(Operation::get_market_operation);
                coverage.operations.extend(operations.map(discriminant));
            }
        }
    }
}

#[test]
fn agrees_with_ledger_on_every_market_operation_and_failure() {
    let mut coverage = Coverage::default();
    for seed in 0..count_seeds() {
        println!("seed {seed}");
        let mut workload = MarketWorkload::new(seed);
        compare_blocks(create_chain(seed, 20), &mut coverage, |ledger| {
            workload.generate_transaction(ledger).body
        });
    }
    assert_eq!(coverage.operations.len(), 16);
    let failures =
        coverage.failures.iter().filter(|&&failure| failure as u8 >= Failure::UnknownAsset as u8);
    assert_eq!(
        failures.count(),
        15,
        "expected all but GrantLimitExceeded: {:?}",
        coverage.failures
    );
}

#[test]
fn agrees_with_ledger_on_market_groups_with_references() {
    let mut coverage = Coverage::default();
    for seed in 0..count_seeds() {
        println!("seed {seed}");
        let mut generator = BodyGenerator::with_market(seed);
        compare_blocks(create_chain(seed, 3), &mut coverage, |ledger| {
            generator.generate_body(ledger)
        });
    }
    assert_eq!(coverage.operations.len(), 16);
    assert!(coverage.failures.contains(&Failure::RoyaltyBypassed));
}

#[test]
fn agrees_with_ledger_on_the_limits_of_grants_and_of_expiries() {
    let parameters =
        Parameters { max_block_bytes: u32::MAX, ..create_chain(0, 1).header.parameters };
    let mut chain = TestChain::with_genesis_time(130, 1, 1 << 40, parameters, 0);
    let offers = (0..16_390)
        .map(|index| (0, build_offer((OfferTarget::Item(ItemId(0)), 1), (0, index), 2, None)));
    let grant = build_grant(build_grant_terms(&[], &[], 2), RecordVersion(0));
    let grants = (0..130 * 33).map(|index| (index % 130, grant.clone()));
    let outcomes = execute_operations(&mut chain, offers.chain(grants));
    assert_eq!(outcomes.last(), Some(&Outcome::Failed(Failure::GrantLimitExceeded)));
    for is_live in [true, false] {
        execute_operations(&mut chain, []);
        assert_eq!(chain.model.market.offers.get_live_record(16_384).is_some(), is_live);
        assert_eq!(chain.model.market.grants.get_live_record(4_096).is_some(), is_live);
    }
}

#[test]
fn agrees_with_ledger_on_the_market_of_version_4() {
    let mut coverage = Coverage::default();
    for seed in 0..4 {
        let (mut chain, mut workload) = (create_chain(seed, 20), MarketWorkload::new(seed));
        chain.version = 4;
        compare_blocks(chain, &mut coverage, |ledger| workload.generate_transaction(ledger).body);
    }
    assert_eq!(coverage.operations.len(), 16);
}

#[test]
fn agrees_with_ledger_on_records_that_expire_during_a_held_jump() {
    use Failure::*;

    let build_grant_until =
        |height| build_grant(build_grant_terms(&[], &[], height), RecordVersion(0));
    for (version, expected) in
        [(4, [Some(ExpiryTimePassed), Some(GrantLimitExceeded)]), (5, [Some(SalesSuspended), None])]
    {
        let mut chain = create_chain(0, 2);
        chain.version = version;
        let grants = (0..32).map(|index| (0, build_grant_until(90 - index % 3)));
        execute_operations(&mut chain, grants);
        let bodies = [build_grant_until(90), build_grant_until(999)].map(|operation| {
            TransactionBody::new(AccountId(0), Height(2), 0, Amount(u64::MAX), operation)
        });
        let executions = chain.execute_block(100 * ROUND_INTERVAL_MS, &bodies).executions;
        let failures = executions.iter().map(|(_, receipt)| get_failure(receipt.outcome));
        assert_eq!(Vec::from_iter(failures), expected);
    }
}

#[test]
fn agrees_with_ledger_on_the_surcharge_and_the_budget_of_item_prizes() {
    let prizes = Vec::from_iter((0..20).map(ItemId).map(Prize::Item));
    let draw = dervanta_ledger_fixture::fixture::build_draw(1, 99, 99, &prizes);
    // The block has 47 units of space.
    for (version, expected_count) in [(4, 5), (5, 3)] {
        let mut chain = create_chain(1, 2);
        chain.version = version;
        assert_eq!(
            execute_operations(&mut chain, vec![(0, draw.clone()); 5]).len(),
            expected_count
        );
    }
}

#[test]
fn agrees_with_ledger_on_a_group_after_the_budget_of_item_prizes() {
    use dervanta_ledger_fixture::fixture::{
        GroupBuilder, build_draw, build_transaction, build_transfer,
    };

    let prizes = Vec::from_iter((0..20).map(ItemId).map(Prize::Item));
    let draws = (0..5).map(|salt| build_transaction(0, 50, salt, build_draw(1, 99, 99, &prizes)));
    let group = GroupBuilder::new(1, build_transfer(0, 1)).add_operation(1, build_transfer(0, 2));
    let bodies = Vec::from_iter(draws.chain([group.build()]).map(|transaction| transaction.body));
    let executions = create_chain(1, 2).execute_block(ROUND_INTERVAL_MS, &bodies).executions;
    assert_eq!(Vec::from_iter(executions.iter().map(|(body, _)| body.sender.0)), [0, 0, 0, 1]);
}

#[test]
fn ignores_market_transactions_before_version_4() {
    let mut chain = create_chain(0, 1);
    chain.version = 3;
    assert_eq!(execute_operations(&mut chain, [(0, build_asset(None))]), []);
}

#[test]
fn computes_market_roots_at_earlier_heights() {
    let (mut chain, mut workload) = (create_chain(0, 20), MarketWorkload::new(0));
    let mut roots = Vec::new();
    for height in 1..=20 {
        let transactions = workload.generate_block(&chain.ledger);
        let bodies = Vec::from_iter(transactions.into_iter().map(|transaction| transaction.body));
        chain.execute_block(height * ROUND_INTERVAL_MS, &bodies);
        roots.push(chain.model.market.compute_roots_at(Height(height)));
    }
    for (height, expected) in (1..).map(Height).zip(roots) {
        assert_eq!(chain.model.market.compute_roots_at(height), expected);
    }
}
