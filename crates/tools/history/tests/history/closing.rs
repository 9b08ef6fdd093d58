//! The model against the ledger, at the limits of settlement.

use dervanta_history::fixture::{GENESIS_TIME_MS, TestChain};
use dervanta_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Returns a chain whose blocks never fill, and whose draws close at their close time.
fn create_chain() -> TestChain {
    let parameters =
        Parameters { max_block_bytes: u32::MAX, network_delay_ms: 0, ..Parameters::default() };
    TestChain::with_parameters(3, 0, 1 << 40, parameters)
}

fn build_draw(ticket_cap: u32, close_time_ms: u64, prize_count: usize) -> Operation {
    let (name, prizes) = (String::new(), vec![Prize::Coins(Amount(1)); prize_count]);
    let terms = DrawTerms { name, ticket_price: Amount(1), ticket_cap, close_time_ms, prizes };
    Operation::CreateDraw(terms.into())
}

/// Executes `operations` of three accounts as the next block, and returns their outcomes.
fn execute_operations(chain: &mut TestChain, operations: Vec<Operation>) -> Vec<Outcome> {
    let expiry = chain.model.get_height().get_next();
    let bodies: Vec<_> = (operations.into_iter().zip(0..))
        .map(|(operation, salt)| {
            TransactionBody::new(
                AccountId([1, 1, 0, 1, 2][salt as usize / 3 % 5]),
                expiry,
                salt,
                Amount(10_000),
                operation,
            )
        })
        .collect();
    let executions = chain.execute_block(GENESIS_TIME_MS + expiry.0, &bodies).executions;
    executions.iter().map(|(_, receipt)| receipt.outcome).collect()
}

#[test]
fn agrees_with_ledger_while_draws_wait_for_both_budgets() {
    let (mut rng, mut chain) = (ChaCha8Rng::seed_from_u64(1), create_chain());
    let (mut has_waiting_sold_out_draw, mut has_overdue_draw) = (false, false);
    for height in 1..=12 {
        let now_ms = GENESIS_TIME_MS + height;
        let mut draw_count = chain.model.draws.get_records().len() as u64;
        let mut operations = Vec::new();
        for _ in 0..if height <= 2 { 3_500 } else { 50 } {
            let close_time_ms = now_ms + rng.random_range(1..3);
            let prize_count = rng.random_range(200..=MAX_PRIZE_COUNT);
            operations.push(build_draw(256 * rng.random_range(1..4), close_time_ms, prize_count));
            draw_count += 1;
            for draw in [draw_count - 1, rng.random_range(0..draw_count)].map(DrawId) {
                operations.push(match rng.random_range(0..10) {
                    0 => Operation::CancelDraw { draw },
                    _ => Operation::BuyTickets { draw, ticket_count: 256 },
                });
            }
        }
        execute_operations(&mut chain, operations);
        let draws = chain.model.draws.get_records().iter();
        for draw in draws.filter(|draw| draw.status == DrawStatus::Open) {
            let is_sold_out = draw.ticket_count == draw.terms.ticket_cap;
            has_waiting_sold_out_draw |= is_sold_out;
            has_overdue_draw |= !is_sold_out && draw.terms.close_time_ms <= now_ms;
        }
    }
    assert!(has_waiting_sold_out_draw && has_overdue_draw);
}

#[test]
fn agrees_with_ledger_across_gaps_jumps_and_falls() {
    let extension =
        ParameterExtension::default().with_value(&ExtensionParameter::JUMP_HOLD_LENGTH, 8);
    let parameters = Parameters { extension, evidence_period: 300, ..Parameters::default() };
    let mut chain = TestChain::with_parameters(3, 0, 1 << 40, parameters.clone());
    let (mut rng, mut outcomes) = (ChaCha8Rng::seed_from_u64(2), Vec::new());
    let mut true_time_ms = GENESIS_TIME_MS;
    for height in 1..=1_000 {
        true_time_ms += [5_000, 5_000, 5_000, 8_000, 8_001, 35_000, 35_001][rng.random_range(0..7)];
        let error_ms = [0, 0, 0, 0, 31_000, 200_000][rng.random_range(0..6)];
        true_time_ms += match height {
            500 => 2_000_000,
            // Together they exceed the maximum age of keys.
            600 | 602 | 700 => 800_000,
            702 => 1_300_000,
            _ => 0,
        };
        let timestamp_ms = chain.time.select_next_timestamp_ms(
            &parameters,
            ProtocolVersion::LATEST,
            true_time_ms + error_ms,
        );
        if height % 7 == 0 {
            chain.attested_time_ms = true_time_ms - 5_000;
        }
        let draw_count = chain.model.draws.get_records().len() as u64;
        let purchases = (draw_count.saturating_sub(8)..draw_count)
            .map(|id| Operation::BuyTickets { draw: DrawId(id), ticket_count: 1 });
        let bodies =
            (purchases.chain([build_draw(99, true_time_ms + 20_000, 1)])).map(|operation| {
                TransactionBody::new(AccountId(1), Height(height), 0, Amount(10_000), operation)
            });
        let bodies = Vec::from_iter(bodies);
        let executions = chain.execute_block(timestamp_ms, &bodies).executions;
        outcomes.extend(executions.iter().map(|(_, receipt)| receipt.outcome));
    }
    for failure in [Failure::SalesSuspended, Failure::DrawNotOpen] {
        assert!(outcomes.contains(&Outcome::Failed(failure)), "{failure:?}");
    }
}

#[test]
#[ignore = "executes 10 million transactions twice"]
fn agrees_with_ledger_at_the_maximum_purchase_count() {
    let mut chain = create_chain();
    execute_operations(&mut chain, vec![build_draw(u32::MAX, u64::MAX, 1)]);
    let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 1 };
    for _ in 0..100 {
        execute_operations(&mut chain, vec![purchase.clone(); MAX_PURCHASE_COUNT as usize / 100]);
    }
    assert_eq!(execute_operations(&mut chain, vec![purchase]), [Outcome::Failed(Failure::SoldOut)]);
    let draw = &chain.model.draws.get_records()[0];
    assert_eq!(draw.purchase_count, MAX_PURCHASE_COUNT);
    assert!(matches!(draw.status, DrawStatus::Settled { closing_height: Height(101), .. }));
}
