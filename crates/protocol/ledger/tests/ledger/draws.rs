//! The life cycle of draws, and the distribution of their winners.

use std::collections::BTreeSet;

use dervanta_crypto::merkle::MerkleTree;
use dervanta_crypto::{BlsPublicKey, BlsSignature};
use dervanta_ledger::Refusal;
use dervanta_types::*;

use crate::fixture::*;

const COIN_PRIZE: Prize = Prize::Coins(Amount(100));
const ITEM_PRIZE: Prize = Prize::Item(ItemId(0));

fn build_ticket_outcome(first_ticket: u32) -> Outcome {
    Outcome::Applied(Created::Tickets { first_ticket })
}

#[test]
fn sold_out_draw_closes_at_once_and_settles_with_next_randomness() {
    let mut fixture = Fixture::new();
    let outcomes = fixture.execute_operations(&[
        (0, build_draw(10, 5, 9, &[ITEM_PRIZE])),
        (1, build_ticket_purchase(0, 2)),
        (2, build_ticket_purchase(0, 3)),
        (3, build_ticket_purchase(0, 1)),
    ]);
    let sold_out = Outcome::Failed(Failure::SoldOut);
    assert_eq!(outcomes[1..], [build_ticket_outcome(0), build_ticket_outcome(2), sold_out]);
    assert_eq!(fixture.get_status(0), DrawStatus::Closed { closing_height: Height(1) });
    assert_eq!(fixture.get_balance(2), INITIAL_BALANCE - FEE - 30);

    let purchases = fixture.ledger.get_purchases(DrawId(0)).unwrap().to_vec();
    let winners = select_winners(&derive_randomness(Height(2)), DrawId(0), &purchases, 1);
    let settled_draws = fixture.execute_block(&[]).results.settled_draws;
    assert_eq!(settled_draws, [SettledDraw { draw: DrawId(0), purchases }]);
    assert_eq!(fixture.ledger.get_purchases(DrawId(0)), None);
    assert_eq!(fixture.get_item(0).owner, Owner::Account(winners[0].account));
    assert_eq!(fixture.get_status(0), DrawStatus::Settled { closing_height: Height(1), winners });
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - FEE + 50);
    assert_eq!(fixture.execute_operations(&[(3, build_ticket_purchase(0, 1))]), [sold_out]);
}

#[test]
fn counts_purchase_in_closing_block_and_settles_before_transactions() {
    let mut fixture = Fixture::new();
    fixture.execute_operations(&[(0, build_draw(10, 5, 2, &[ITEM_PRIZE, COIN_PRIZE]))]);
    assert_eq!(fixture.get_status(0), DrawStatus::Open);
    let purchase = (1, build_ticket_purchase(0, 1));
    let outcomes = fixture.execute_operations(std::slice::from_ref(&purchase));
    assert_eq!(outcomes, [build_ticket_outcome(0)]);
    assert_eq!(fixture.get_status(0), DrawStatus::Closed { closing_height: Height(2) });

    let outcomes = fixture.execute_operations(&[(1, build_listing(0, 1)), purchase]);
    assert_eq!(outcomes, [APPLIED, Outcome::Failed(Failure::DrawNotOpen)]);
    // The coin prize has no winner, so it returns to the creator.
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - FEE + 10);
}

#[test]
fn cancelled_draw_returns_prizes_and_never_closes() {
    let mut fixture = Fixture::new();
    fixture.execute_operations(&[(0, build_draw(10, 5, 2, &[ITEM_PRIZE, COIN_PRIZE]))]);
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - FEE - 100);
    fixture.execute_operations(&[(0, Operation::CancelDraw { draw: DrawId(0) })]);
    assert_eq!(fixture.execute_block(&[]).results.settled_draws, []);
    assert_eq!(fixture.get_status(0), DrawStatus::Cancelled);
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - 2 * FEE);
    assert_eq!(clear_version(fixture.get_item(0)), build_item(0));
}

#[test]
fn reports_creations_and_cancellations_in_execution_order() {
    let mut fixture = Fixture::new();
    let creation = (0, build_draw(0, 1, 10, &[COIN_PRIZE]));
    fixture.execute_operations(std::slice::from_ref(&creation));
    let operations = [creation, (0, Operation::CancelDraw { draw: DrawId(0) })];
    let transactions =
        operations.map(|(sender, operation)| build_transaction(sender, 10, 1000, operation));
    let changes = fixture.execute_block(&transactions).results.draw_changes;
    let changes: Vec<_> = changes.into_iter().map(|change| (change.draw, change.status)).collect();
    assert_eq!(changes, [(DrawId(1), DrawStatus::Open), (DrawId(0), DrawStatus::Cancelled)]);
}

#[test]
fn settles_in_order_of_id_and_not_of_closing() {
    let mut fixture = Fixture::new();
    let creation = (0, build_draw(0, 1, 2, &[COIN_PRIZE]));
    fixture.execute_operations(&[creation.clone(), creation]);
    fixture.execute_operations(&[(1, build_ticket_purchase(1, 1))]);
    let settled_draws = fixture.execute_block(&[]).results.settled_draws;
    let ids: Vec<_> = settled_draws.iter().map(|settled| settled.draw).collect();
    assert_eq!(ids, [DrawId(0), DrawId(1)]);
    assert_eq!(fixture.get_balance(1), INITIAL_BALANCE - FEE + 100);
}

/// Returns a fixture with the default tolerance of 3 s, in which draw 0 has the close time 10 s.
fn create_timed_draw() -> Fixture {
    let parameters = Parameters { network_delay_ms: 500, ..build_parameters() };
    let mut fixture = Fixture::from_builder(build_allocation(), parameters);
    fixture.execute_operations(&[(0, build_draw(1, 5, 10, &[COIN_PRIZE]))]);
    fixture
}

#[test]
fn sells_no_ticket_more_than_a_minute_after_the_close() {
    let purchase = [build_transaction(1, 9, 0, build_ticket_purchase(0, 1))];
    for (timestamp_ms, expected_outcome) in
        [(70_000, build_ticket_outcome(0)), (70_001, Outcome::Failed(Failure::DrawNotOpen))]
    {
        let mut fixture = create_timed_draw();
        let receipts = fixture.execute_block_at(timestamp_ms, &purchase).results.receipts;
        assert_eq!(receipts[0].outcome, expected_outcome);
        assert_eq!(fixture.get_status(0), DrawStatus::Closed { closing_height: Height(2) });
    }
}

#[test]
fn unconfirmed_timestamp_suspends_sales_until_it_falls() {
    let mut fixture = create_timed_draw();
    let operations =
        [(1, build_ticket_purchase(0, 1)), (0, Operation::CancelDraw { draw: DrawId(0) })];
    let transactions =
        operations.map(|(sender, operation)| build_transaction(sender, 9, 0, operation));
    let receipts = fixture.execute_deferred_block(70_001, 2000, &transactions).results.receipts;
    let outcomes: Vec<_> = receipts.iter().map(|receipt| receipt.outcome).collect();
    assert_eq!(outcomes, [Outcome::Failed(Failure::SalesSuspended); 2]);
    assert_eq!(fixture.get_status(0), DrawStatus::Open);

    let purchase = [build_transaction(1, 9, 1, build_ticket_purchase(0, 1))];
    let receipts = fixture.execute_block_at(3000, &purchase).results.receipts;
    assert_eq!(receipts[0].outcome, build_ticket_outcome(0));
}

#[test]
fn entry_node_refuses_and_draw_closes_after_the_tolerance() {
    let mut fixture = create_timed_draw();
    let purchase = build_transaction(1, 9, 0, build_ticket_purchase(0, 1));
    assert_eq!(fixture.check_transaction(&purchase, 11_500).unwrap().fee, Amount(FEE));
    let expected_refusal = Refusal::DrawClosed { draw: DrawId(0), close_time_ms: 10_000 };
    assert_eq!(fixture.check_transaction(&purchase, 11_501), Err(expected_refusal));

    fixture.execute_block_at(12_999, &[]);
    assert_eq!(fixture.get_status(0), DrawStatus::Open);
    let receipts = fixture.execute_block_at(13_000, &[purchase]).results.receipts;
    assert_eq!(receipts[0].outcome, build_ticket_outcome(0));
    assert_eq!(fixture.get_status(0), DrawStatus::Closed { closing_height: Height(3) });
}

#[test]
fn purchase_that_missed_the_close_gets_a_failure_receipt_but_is_not_accepted_again() {
    let mut fixture = create_timed_draw();
    let purchase = build_transaction(1, 9, 0, build_ticket_purchase(0, 1));
    let id = purchase.body.compute_id(&CHAIN_ID);
    let is_accepted = |Fixture { ledger, parameters, .. }: &Fixture, now_ms| {
        ledger.check_submission(ProtocolVersion::LATEST, parameters, &id, &purchase, now_ms).is_ok()
    };
    assert!(is_accepted(&fixture, 11_500) && !is_accepted(&fixture, 11_501));
    fixture.execute_block_at(13_000, &[]);
    assert!(!is_accepted(&fixture, 14_000));
    assert!(
        fixture
            .ledger
            .check_transaction(fixture.get_rules(), &fixture.parameters, &id, &purchase)
            .is_ok()
    );
    assert_eq!(fixture.execute_transactions(&[purchase]), [Outcome::Failed(Failure::DrawNotOpen)]);
}

#[test]
fn refuses_a_draw_with_more_prizes_than_tickets() {
    let mut fixture = Fixture::new();
    let prizes = [1, 1, 1, 900].map(|amount| Prize::Coins(Amount(amount)));
    let error = FormError::UnwinnablePrize { prize_count: 4, ticket_cap: 3 };
    for max_fee in [None, Some(FEE)] {
        let creation =
            set_max_fee(build_transaction(0, 9, 0, build_draw(1, 3, 9, &prizes)), max_fee);
        assert_eq!(fixture.check_transaction(&creation, 0), Err(error.clone().into()));
        assert_eq!(fixture.execute_transactions(&[creation]), []);
    }
}

#[test]
fn ticket_list_hash_is_the_root_of_its_leaves_however_blocks_divide_it() {
    let mut fixture = Fixture::create_funded(build_parameters());
    fixture.execute_operations(&[(0, build_draw(1, 100_000, 99, &[COIN_PRIZE]))]);
    let mut expected_purchases = Vec::new();
    for (buyer, purchase_count) in (0..).zip([1, 62, 1, 64, 65, 0, 1_000]) {
        fixture.execute_operations(&vec![(buyer, build_ticket_purchase(0, 3)); purchase_count]);
        let purchase = Purchase { buyer: AccountId(buyer), ticket_count: 3 };
        expected_purchases.extend(vec![purchase; purchase_count]);

        let leaves = (0_u32..).step_by(3 * 64).zip(expected_purchases.chunks(64));
        let tree = MerkleTree::from_leaves(leaves.map(|leaf| hash_leaf_value(&leaf)));
        let ledger = restore_snapshot(&fixture.ledger);
        assert_eq!(ledger.get_draw(DrawId(0)).unwrap().ticket_list_hash, tree.get_root().hash);
        let expected_page = expected_purchases.iter().copied().skip(70).take(130).collect();
        assert_eq!(ledger.get_purchase_page(DrawId(0), 70, 130), Some(expected_page));
    }
}

/// Tests all 20 ordered pairs of 5 tickets, which also detects dependence between prizes.
#[test]
fn winners_are_uniform_and_without_replacement() {
    const DRAWS_PER_BLOCK: u64 = 100;
    const BLOCK_COUNT: u64 = 60;
    /// The 0.999 quantile of the chi-square distribution with 19 degrees of freedom.
    const CRITICAL_VALUE: f64 = 43.82;
    let ticket_holders = [1, 2, 2, 2, 3].map(AccountId);

    let mut pair_counts = [[0_u32; 5]; 5];
    for block_index in 0..BLOCK_COUNT {
        // A new ledger restores the balances, and a different height gives different randomness.
        let mut fixture = Fixture::new();
        (0..block_index).for_each(|_| drop(fixture.execute_block(&[])));
        let operations = (0..DRAWS_PER_BLOCK).flat_map(|draw| {
            let creation = (0, build_draw(0, 5, 999, &[Prize::Coins(Amount(1)); 2]));
            let purchases = [(1, 1), (2, 3), (3, 1)]
                .map(|(buyer, ticket_count)| (buyer, build_ticket_purchase(draw, ticket_count)));
            [creation].into_iter().chain(purchases)
        });
        fixture.execute_operations(&operations.collect::<Vec<_>>());
        fixture.execute_block(&[]);
        for draw in 0..DRAWS_PER_BLOCK {
            let DrawStatus::Settled { winners, .. } = fixture.get_status(draw) else {
                panic!("draw {draw} is not settled");
            };
            let tickets: BTreeSet<_> = winners.iter().map(|winner| winner.ticket).collect();
            assert_eq!(tickets.len(), 2);
            for winner in &winners {
                assert_eq!(winner.account, ticket_holders[winner.ticket as usize]);
            }
            pair_counts[winners[0].ticket as usize][winners[1].ticket as usize] += 1;
        }
    }

    let expected_count = (DRAWS_PER_BLOCK * BLOCK_COUNT) as f64 / 20.0;
    let statistic: f64 = (0..5)
        .flat_map(|first| (0..5).map(move |second| (first, second)))
        .filter(|(first, second)| first != second)
        .map(|(first, second)| (f64::from(pair_counts[first][second]) - expected_count).powi(2))
        .sum::<f64>()
        / expected_count;
    assert!(statistic < CRITICAL_VALUE, "statistic {statistic} for pair_counts {pair_counts:?}");
}

#[test]
fn successor_chain_settles_a_closed_draw_and_keeps_draw_ids() {
    let mut fixture = Fixture::new();
    fixture.execute_operations(&[
        (0, build_draw(10, 2, 9, &[ITEM_PRIZE])),
        (1, build_ticket_purchase(0, 2)),
        (0, build_draw(10, 3, 9, &[COIN_PRIZE])),
        (0, Operation::CancelDraw { draw: DrawId(1) }),
    ]);
    let total_coins = fixture.ledger.compute_total_coins();
    fixture.ledger =
        restore_snapshot(&fixture.ledger.create_successor(None, [], &build_parameters()).unwrap());
    assert_eq!(fixture.ledger.get_draw(DrawId(1)), None);
    let outcomes = fixture.execute_operations(&[(0, build_draw(10, 4, 9, &[COIN_PRIZE]))]);
    assert_eq!(outcomes, [Outcome::Applied(Created::Draw(DrawId(2)))]);
    assert_eq!(fixture.get_item(0).owner, Owner::Account(AccountId(1)));
    assert_eq!(fixture.ledger.compute_total_coins(), total_coins);
}

/// Returns a beacon with the fixture's randomness of `height`. The ledger verifies no signature.
fn build_previous_beacon(height: Height) -> PreviousBeacon {
    let beacon = api::BeaconResponse {
        height,
        signature: BlsSignature([0; _]),
        previous_signature: Vec::new(),
        randomness: derive_randomness(height),
        group_id: GroupId(0),
        group_public_key: BlsPublicKey([0; _]),
    };
    PreviousBeacon { chain_id: ChainId([1; _]), beacon }
}

/// Nodes serve a closed draw's winners as soon as the next beacon exists, before its block. A proof
/// file needs a block that finishes the draw.
#[test]
fn relaunch_pays_the_winners_of_a_published_beacon() {
    let mut prizes = vec![ITEM_PRIZE];
    prizes.extend((0..6).map(|exponent| Prize::Coins(Amount(1 << exponent))));
    let Operation::CreateDraw(terms) = build_draw(1, 60, 9, &prizes) else { unreachable!() };
    let tier = PrizeTier { winner_count: 1, amount: Amount(1), revenue_share_ppm: 0 };
    let rules = vec![DrawRule::PrizeTier(tier); MAX_RULE_COUNT];
    let mut fixture = Fixture::new();
    fixture.execute_operations(&[
        (0, Operation::CreateDrawWithRules { terms, rules }),
        (1, build_ticket_purchase(0, 30)),
        (2, build_ticket_purchase(0, 30)),
    ]);
    assert_eq!(fixture.get_status(0), DrawStatus::Closed { closing_height: Height(1) });
    let mut ledger = fixture.ledger.clone();
    fixture.execute_block(&[]);
    let DrawStatus::Settled { winners, .. } = fixture.get_status(0) else { unreachable!() };
    let expected_status = DrawStatus::Settled { closing_height: Height(0), winners };

    // The second relaunch continues a chain that has published a beacon, but has no block.
    for height in [2, 1].map(Height) {
        let beacon = build_previous_beacon(height);
        ledger = ledger.create_successor(Some(&beacon), [], &build_parameters()).unwrap();
        let mut successor = Fixture::new();
        successor.ledger = restore_snapshot(&ledger);
        successor.execute_block(&[]);
        assert_eq!(successor.get_status(0), expected_status);
        let successor = restore_snapshot(&successor.ledger);
        assert_eq!(successor.get_draw(DrawId(0)).unwrap().status_height, Height(1));
        for account in (0..3).map(AccountId) {
            assert_eq!(successor.get_account(account), fixture.ledger.get_account(account));
        }
        assert_eq!(
            successor.get_item(ItemId(0)).map(clear_version),
            Some(clear_version(fixture.get_item(0)))
        );
        assert_eq!(successor.compute_total_coins(), fixture.ledger.compute_total_coins());
    }
}

#[test]
fn creator_cannot_set_the_deciding_beacon() {
    let Operation::CreateDraw(terms) = build_draw(1, 2, 9, &[COIN_PRIZE]) else { unreachable!() };
    let rules = vec![DrawRule::PreviousBeacon(build_previous_beacon(Height(1)).into())];
    let operation = Operation::CreateDrawWithRules { terms, rules };
    assert_eq!(operation.check_form(), Err(FormError::ReservedRule));
    assert!(encoding::decode::<Operation>(&encoding::encode(&operation)).is_err());
}
