//! Scheduled draws with an asset or with fixed odds.

use super::*;

const ASSET_RULE: DrawRule = DrawRule::Asset(AssetId(1));
const ASSET_PRIZE: Prize = Prize::Asset { asset: AssetId(1), amount: Amount(300) };

#[test]
fn pays_tickets_tiers_and_revenue_in_the_asset_of_the_draw() {
    let mut fixture = create_market();
    let draw = build_draw(10, 4, 3, &[Prize::Coins(Amount(7))]);
    let (draw_id, total) = (DrawId(0), Amount(10));
    fixture.expect_failures([
        (0, add_draw_rules(draw.clone(), &[DrawRule::Asset(AssetId::COIN)]), Some(UnknownAsset)),
        (
            0,
            add_draw_rules(draw.clone(), &[ASSET_RULE, build_tier_rule(3, 334, 0)]),
            Some(InsufficientBalance),
        ),
        (0, add_draw_rules(draw, &[ASSET_RULE, build_tier_rule(3, 100, 500_000)]), None),
        (1, build_ticket_purchase(0, 1), Some(AssetMismatch)),
        (
            1,
            Operation::BuyTicketsWithTotal { draw: draw_id, ticket_count: 1, total },
            Some(AssetMismatch),
        ),
        (1, build_asset_tickets(0, 3, 0, 30), Some(AssetMismatch)),
        (1, build_asset_tickets(0, 3, 1, 29), Some(PriceMismatch)),
        (3, build_asset_tickets(0, 3, 1, 30), Some(InsufficientBalance)),
        (1, build_asset_tickets(0, 3, 1, 30), None),
    ]);
    assert_eq!(get_holdings(&fixture), [700, 970]);
    let balance = fixture.get_balance(1);
    (0..2).for_each(|_| fixture.apply_operations(&[]));
    assert_eq!(get_holdings(&fixture), [700 + 100 + 16, 970 + 2 * 107]);
    assert_eq!(fixture.get_balance(1), balance + 7);
}

#[test]
fn refunds_and_cancels_in_the_asset() {
    let mut fixture = create_market();
    let draw = add_draw_rules(
        build_draw(10, 9, 3, &[ASSET_PRIZE]),
        &[ASSET_RULE, DrawRule::MinTicketCount(5)],
    );
    fixture.apply_operations(&[
        (0, draw.clone()),
        (0, draw),
        (1, build_asset_tickets(0, 4, 1, 40)),
    ]);
    assert_eq!(get_holdings(&fixture), [400, 960]);
    fixture.apply_operations(&[(0, Operation::CancelDraw { draw: DrawId(1) })]);
    assert_eq!(get_holdings(&fixture), [1_000, 1_000]);
}

#[test]
fn creates_the_prepaid_holding_of_a_winner_in_a_full_state() {
    let mut fixture = create_market();
    fixture.apply_operations(&[
        (0, build_draw(1, 1, 9, &[ASSET_PRIZE])),
        (5, build_ticket_purchase(0, 1)),
    ]);
    fixture.parameters.max_state_bytes = 0;
    fixture.apply_operations(&[]);
    assert_eq!(fixture.get_holding(5, 1), Some(300));
}

/// Without the rule, the only ticket would win the first prize of every draw.
#[test]
fn only_ticket_of_a_draw_with_fixed_odds_wins_each_prize_at_the_odds_of_the_cap() {
    let mut fixture = Fixture::create_funded(build_parameters());
    let draw = build_draw(0, 10, 2, &[1, 10_000].map(|amount| Prize::Coins(Amount(amount))));
    let rules = [DrawRule::FixedOdds, build_tier_rule(1, 100_000_000, 0)];
    let pairs = (0..3_000)
        .map(|id| [(0, add_draw_rules(draw.clone(), &rules)), (1, build_ticket_purchase(id, 1))]);
    fixture.apply_operations(&Vec::from_iter(pairs.flatten()));
    let balances = [0, 1].map(|account| fixture.get_balance(account));
    (0..2).for_each(|_| fixture.apply_operations(&[]));
    let [returned_coins, won_coins] =
        [0, 1].map(|account| fixture.get_balance(account) - balances[account as usize]);
    assert_eq!(returned_coins + won_coins, 3_000 * 100_010_001);
    // The mean is 300, and the standard deviation 16.4.
    for amount in [1, 10_000, 100_000_000] {
        assert!((234..=366).contains(&(won_coins / amount % 10_000)), "{won_coins}");
    }
    let shared_draw = add_draw_rules(draw, &[DrawRule::FixedOdds, build_tier_rule(1, 0, 1)]);
    assert_eq!(shared_draw.check_form(), Err(FormError::RevenueShareWithFixedOdds));
}
