//! The optional rules of draws.

use dervanta_crypto::Hash;
use dervanta_types::Failure::*;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;

use crate::fixture::*;

fn add_rules(draw: Operation, rules: &[DrawRule]) -> Operation {
    let Operation::CreateDraw(terms) = draw else { panic!("{draw:?} is not a draw") };
    Operation::CreateDrawWithRules { terms, rules: rules.to_vec() }
}

fn build_tier(winner_count: u32, amount: u64, revenue_share_ppm: u32) -> DrawRule {
    DrawRule::PrizeTier(PrizeTier { winner_count, amount: Amount(amount), revenue_share_ppm })
}

/// Account 0 opens draw 0: ten tickets of 10 coins until height 5, for item 0 and 100 coins.
fn create_fixture(rules: &[DrawRule]) -> Fixture {
    let mut fixture = Fixture::new();
    let draw = build_draw(10, 10, 5, &[Prize::Item(ItemId(0)), Prize::Coins(Amount(100))]);
    fixture.execute_group(GroupBuilder::new(0, add_rules(draw, rules)).set_payer(9));
    fixture
}

fn execute_until(fixture: &mut Fixture, height: u64) -> BlockResults {
    let heights = fixture.ledger.get_height().0..height;
    heights.fold(BlockResults::default(), |_, _| fixture.execute_block(&[]).results)
}

fn create_sale_outcome(first_ticket: u32) -> Outcome {
    Outcome::Applied(Created::Tickets { first_ticket })
}

#[test]
fn tiers_pay_10_000_winners() {
    let mut fixture = Fixture::create_funded(build_parameters());
    let tiers = [build_tier(9, 50, 100_000), build_tier(9_990, 1, 0)];
    let draw = add_rules(build_draw(3, 30_000, 9, &[Prize::Coins(Amount(700))]), &tiers);
    let mut operations = vec![(0, draw)];
    operations.extend((1..=3).map(|buyer| (buyer, build_ticket_purchase(0, 10_000))));
    fixture.execute_operations(&operations);
    let mut expected_balances = [0, 1, 2, 3].map(|id| fixture.get_balance(id));
    fixture.execute_block(&[]);
    let DrawStatus::Settled { winners, .. } = fixture.get_status(0) else { panic!("not settled") };
    assert_eq!(winners.len(), 10_000);
    for (index, winner) in winners.iter().enumerate() {
        expected_balances[winner.account.to_index()] += match index {
            0 => 700,
            1..10 => 1_050,
            _ => 1,
        };
    }
    expected_balances[0] += 81_000;
    assert_eq!([0, 1, 2, 3].map(|id| fixture.get_balance(id)), expected_balances);
}

#[test]
fn actual_winners_share_the_revenue_and_the_creator_gets_the_rest() {
    let mut fixture = create_fixture(&[build_tier(5, 4, 500_000), build_tier(2, 7, 100_000)]);
    fixture.execute_operations(&[(1, build_ticket_purchase(0, 5))]);
    execute_until(&mut fixture, 6);
    // Three of five tickets are in the first tier, and each gets 4 + floor(25 / 3) coins.
    let gain = 100 + 3 * 12 - 50;
    assert_eq!(
        [0, 1].map(|id| fixture.get_balance(id)),
        [INITIAL_BALANCE - gain, INITIAL_BALANCE + gain - FEE]
    );
}

#[test]
fn draw_below_its_minimum_is_refunded_in_the_closing_block() {
    let mut fixture = create_fixture(&[DrawRule::MinTicketCount(5), build_tier(2, 3, 500_000)]);
    fixture
        .execute_operations(&[(1, build_ticket_purchase(0, 3)), (2, build_ticket_purchase(0, 1))]);
    let mut at_minimum = fixture.clone();
    let results = execute_until(&mut fixture, 5);
    let status = DrawStatus::Refunded { closing_height: Height(5) };
    assert_eq!(results.draw_changes, [DrawChange { draw: DrawId(0), status }]);
    assert_eq!((results.finished_draws.len(), results.settled_draws[0].purchases.len()), (1, 2));
    assert_eq!([0, 1, 2].map(|id| INITIAL_BALANCE - fixture.get_balance(id)), [0, FEE, FEE]);
    assert_eq!(
        restore_snapshot(&fixture.ledger).get_item(ItemId(0)).map(clear_version),
        Some(build_item(0))
    );

    at_minimum.execute_operations(&[(3, build_ticket_purchase(0, 1))]);
    execute_until(&mut at_minimum, 5);
    assert_eq!(at_minimum.get_status(0), DrawStatus::Closed { closing_height: Height(5) });
}

#[test]
fn account_limit_counts_applied_purchases_across_blocks_and_snapshots() {
    let mut fixture = create_fixture(&[DrawRule::AccountLimit(3)]);
    fixture.execute_operations(&[(1, build_ticket_purchase(0, 2))]);
    fixture.ledger = restore_snapshot(&fixture.ledger);
    let purchase = build_ticket_purchase(0, 1);
    let group = GroupBuilder::new(1, purchase.clone()).add_operation(1, purchase.clone());
    assert_eq!(fixture.execute_group(group).outcome, Outcome::Failed(AccountLimitExceeded));
    assert_eq!(
        fixture.execute_operations(&[1, 1, 2].map(|buyer| (buyer, purchase.clone()))),
        [create_sale_outcome(2), Outcome::Failed(AccountLimitExceeded), create_sale_outcome(3)]
    );
}

#[test]
fn sold_out_draw_with_a_fixed_date_waits_for_it() {
    let mut fixture = create_fixture(&[DrawRule::FixedDate]);
    fixture.execute_operations(&[(0, build_ticket_purchase(0, 10))]);
    execute_until(&mut fixture, 4);
    assert_eq!(fixture.get_status(0), DrawStatus::Open);
    execute_until(&mut fixture, 5);
    assert_eq!(fixture.get_status(0), DrawStatus::Closed { closing_height: Height(5) });
}

#[test]
fn purchase_needs_the_admission_key_and_its_signed_total() {
    let mut fixture = create_fixture(&[DrawRule::AdmissionKey(derive_key(2))]);
    let outcomes = fixture.execute_operations(&[(1, build_ticket_purchase(0, 2))]);
    assert_eq!(outcomes, [Outcome::Failed(AdmissionKeyRequired)]);
    for (total, seed_byte, expected_outcome) in [
        (20, 3, Outcome::Failed(AdmissionKeyRequired)),
        (2, 2, Outcome::Failed(PriceMismatch)),
        (20, 2, create_sale_outcome(0)),
    ] {
        let purchase = Operation::BuyTicketsWithTotal {
            draw: DrawId(0),
            ticket_count: 2,
            total: Amount(total),
        };
        let group = GroupBuilder::new(1, purchase).add_key(derive_key(seed_byte));
        assert_eq!(fixture.execute_group(group).outcome, expected_outcome);
    }
}

/// The settled records exceed one frame of a snapshot.
#[test]
fn largest_tiers_close_within_the_budget_and_fit_a_snapshot() {
    let mut fixture = Fixture::create_funded(build_parameters());
    let draw =
        add_rules(build_draw(0, u32::MAX, 9, &[]), &[build_tier(MAX_WINNER_COUNT as u32, 1, 0)]);
    let operations =
        (0..32).flat_map(|id| [(0, draw.clone()), (1, build_ticket_purchase(id, u32::MAX))]);
    fixture.execute_operations(&Vec::from_iter(operations));
    assert_eq!(fixture.ledger.iter_closed_draws().count(), 22);
    assert_eq!(execute_until(&mut fixture, 3).settled_draws.len(), 10);
    assert!(encode_snapshot(&restore_snapshot(&fixture.ledger)).len() > 2 << 20);
}

#[test]
fn refunds_stay_within_the_budget() {
    const PURCHASE_COUNT: u32 = 250_000;
    let mut draw = create_fixture(&[]).ledger.get_draw(DrawId(0)).unwrap();
    draw.terms.prizes.remove(0);
    (draw.terms.ticket_cap, draw.status_height) = (MAX_REFUND_COUNT, Height(0));
    (draw.ticket_count, draw.purchase_count) = (PURCHASE_COUNT, PURCHASE_COUNT);
    draw.rules.push(DrawRule::MinTicketCount(MAX_REFUND_COUNT));
    let (mut builder, purchase) =
        (build_allocation(), Purchase { buyer: AccountId(1), ticket_count: 1 });
    (0..2).for_each(|_| builder.add_draw(draw.clone(), vec![purchase; PURCHASE_COUNT as usize]));
    let mut fixture = Fixture::from_builder(builder, build_parameters());
    for refunded_count in 0..=2 {
        execute_until(&mut fixture, 4 + refunded_count);
        assert_eq!(fixture.get_balance(1), INITIAL_BALANCE + refunded_count * 2_500_000);
    }
}

#[test]
fn tickets_of_one_player_among_a_million_have_a_small_proof() {
    let build_purchase =
        |index: u32| Purchase { buyer: AccountId(index % 600_000), ticket_count: 1 };
    let (purchases, player) =
        (Vec::from_iter((0..1_000_000).map(build_purchase)), AccountId(77_777));
    let mut draw = create_fixture(&[]).ledger.get_draw(DrawId(0)).unwrap();
    draw.purchase_count = 1_000_000;
    draw.ticket_list_hash = TicketListFormat::Tree.hash_purchases(purchases.iter().copied());
    let mut proofs = Vec::from_iter(prove_tickets(&purchases, player));
    assert!(get_encoded_size(&proofs) < 1_500);
    assert_eq!(draw.verify_tickets(player, &proofs), Some(vec![77_777..77_778, 677_777..677_778]));

    assert_eq!(draw.verify_tickets(player, &[proofs[0].clone(), proofs[0].clone()]), None);
    assert_eq!(
        Draw { ticket_list_hash: Hash::ZERO, ..draw.clone() }.verify_tickets(player, &proofs),
        None
    );
    proofs[0].leaf.purchases[0].buyer = player;
    assert_eq!(draw.verify_tickets(player, &proofs), None);
}

#[test]
fn no_altered_or_omitted_byte_changes_the_proven_results_of_a_refund_or_settlement() {
    for (min_ticket_count, payout_height) in [(5, 5), (2, 6)] {
        let mut fixture = create_fixture(&[DrawRule::MinTicketCount(min_ticket_count)]);
        fixture.execute_operations(&[1, 2].map(|buyer| (buyer, build_ticket_purchase(0, 2))));
        execute_until(&mut fixture, payout_height - 1);
        let mut results = execute_until(&mut fixture, payout_height);
        let transaction_id = TransactionId([7; 32]);
        let outcome = create_sale_outcome(0);
        results.receipts.push(Receipt {
            transaction_id,
            outcome,
            fee: Some(Amount(1)),
            group: None,
        });
        (results.retired_ids, results.inclusion_distances) = (vec![transaction_id].into(), vec![3]);
        let entry = HistoryEntry {
            block: HistoryBlock::AncestorOf(Height(9)),
            receipt_root: results.build_receipt_tree().get_root(),
            retired_root: results.build_retired_tree().get_root(),
            draw_root: results.build_draw_tree().get_root(),
            activated_keys: Vec::new(),
            retired_groups: Vec::new(),
        };
        let mut history = History::default();
        (1..payout_height).for_each(|_| _ = history.append_entry(entry.clone()));
        let record = history.append_entry(entry);
        let decode_results = |bytes: &[u8]| {
            let results = dervanta_ledger::decode_proven_results(bytes, &record)?;
            Some(BlockResults { inclusion_distances: Vec::new(), ..results })
        };

        let bytes = encoding::encode_versioned(&results);
        let proven_bytes = bytes.len() - get_encoded_size(&results.draw_changes);
        let expected =
            BlockResults { inclusion_distances: Vec::new(), draw_changes: Vec::new(), ..results };
        assert_eq!(expected.settled_draws[0].purchases.len(), 2);
        assert_eq!(decode_results(&bytes).as_ref(), Some(&expected));
        for index in 0..bytes.len() {
            assert_eq!(decode_results(&bytes[..index]).is_some(), index >= proven_bytes);
            for bit in 0..8 {
                let mut altered = bytes.clone();
                altered[index] ^= 1 << bit;
                assert!(decode_results(&altered).is_none_or(|results| results == expected));
            }
        }
        let without_lists = BlockResults { settled_draws: Vec::new(), ..expected };
        assert_eq!(decode_results(&encoding::encode_versioned(&without_lists)), None);
    }
}
