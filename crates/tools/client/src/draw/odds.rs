//! The odds of a purchase. The creator of a draw can choose its sales by buying tickets too.

use std::ops::RangeInclusive;

use dervanta_types::{
    Amount, AssetId, Draw, DrawRule, DrawStatus, MAX_SHARE_PPM, MAX_WINNER_COUNT, PrizeTier,
};
use serde::Serialize;

/// With more sold tickets than this, every prize of any draw has a winner.
const MAX_EXACT_COUNT: u32 = MAX_WINNER_COUNT as u32;

/// The prospects of some tickets.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Odds {
    /// Probability that the tickets win at least one item, coin or unit of an asset.
    pub win_probability: f64,
    /// The coins of all prizes.
    pub total_prize_coins: Amount,
    /// Mean of the coins that the tickets win. It omits items and other assets.
    pub expected_coins: f64,
}

/// The lowest probability and the lowest mean, which can belong to different sales.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct LowestOdds {
    /// Its `total_prize_coins` belongs to `sold_count`.
    #[serde(flatten)]
    pub odds: Odds,
    /// The number of sold tickets with the lowest mean.
    pub sold_count: u32,
}

/// Returns the odds of `ticket_count` tickets if `draw` sells out. Fewer sales can be worse.
pub fn compute_odds_at_cap(draw: &Draw, ticket_count: u32) -> Odds {
    let draw = Draw { ticket_count: draw.terms.ticket_cap, ..draw.clone() };
    let ticket_count = ticket_count.min(draw.ticket_count);
    let total_prize_coins = draw.sum_awarded_amounts(AssetId::COIN);
    Odds {
        win_probability: compute_win_probability(&draw, ticket_count),
        total_prize_coins,
        expected_coins: compute_mean(total_prize_coins, ticket_count, draw.ticket_count),
    }
}

/// Returns the lowest odds of `ticket_count` further tickets, over all sales with which `draw` can
/// still settle. Show them before a purchase. Returns `None` unless an open draw has that many left.
pub fn compute_lowest_odds(draw: &Draw, ticket_count: u32) -> Option<LowestOdds> {
    if !has_tickets(draw, ticket_count) {
        return None;
    }
    let (total_prize_coins, sold_count) = find_lowest_payout(draw, ticket_count, AssetId::COIN)?;
    let possible_counts = get_possible_counts(draw, ticket_count);
    let bounds = [*possible_counts.end(), *possible_counts.start()].into_iter();
    let mut outcome = draw.clone();
    let win_probability = (bounds.chain(list_counts_before_wins(draw)))
        .filter(|count| possible_counts.contains(count))
        .map(|count| {
            outcome.ticket_count = count;
            compute_win_probability(&outcome, ticket_count)
        })
        .fold(1.0, f64::min);
    let expected_coins = compute_mean(total_prize_coins, ticket_count, sold_count);
    Some(LowestOdds {
        odds: Odds { win_probability, total_prize_coins, expected_coins },
        sold_count,
    })
}

/// Returns the lowest mean of what `ticket_count` further tickets win in `asset`, in its smallest
/// units. It is the `expected_coins` of [`compute_lowest_odds`] for any asset.
pub fn compute_lowest_mean(draw: &Draw, ticket_count: u32, asset: AssetId) -> Option<f64> {
    if !has_tickets(draw, ticket_count) {
        return None;
    }
    let (total, sold_count) = find_lowest_payout(draw, ticket_count, asset)?;
    Some(compute_mean(total, ticket_count, sold_count))
}

fn has_tickets(draw: &Draw, ticket_count: u32) -> bool {
    draw.status == DrawStatus::Open && (1..=draw.count_remaining_tickets()).contains(&ticket_count)
}

/// Returns the numbers of sold tickets with which `draw` can settle after `ticket_count` more.
fn get_possible_counts(draw: &Draw, ticket_count: u32) -> RangeInclusive<u32> {
    let min_count =
        draw.rules.iter().fold(draw.ticket_count + ticket_count, |count, rule| match *rule {
            DrawRule::MinTicketCount(minimum) => count.max(minimum),
            DrawRule::FixedOdds => draw.terms.ticket_cap,
            _ => count,
        });
    min_count..=draw.terms.ticket_cap
}

/// Returns the prizes in `asset` and the number of sold tickets that have the lowest ratio.
fn find_lowest_payout(draw: &Draw, ticket_count: u32, asset: AssetId) -> Option<(Amount, u32)> {
    let (possible_counts, mut outcome) = (get_possible_counts(draw, ticket_count), draw.clone());
    let bounds = [*possible_counts.end(), *possible_counts.start()].into_iter();
    // Beyond these counts, the mean of `compute_min_payout` is monotonic.
    (bounds.chain(1..=MAX_EXACT_COUNT + 1))
        .filter(|count| possible_counts.contains(count))
        .map(|count| {
            outcome.ticket_count = count;
            (compute_min_payout(&outcome, asset), count)
        })
        .min_by(|&(left, left_count), &(right, right_count)| {
            let scale_amount = |amount: Amount, count| u128::from(amount.0) * u128::from(count);
            scale_amount(left, right_count).cmp(&scale_amount(right, left_count))
        })
}

fn compute_mean(total_coins: Amount, ticket_count: u32, sold_count: u32) -> f64 {
    total_coins.0 as f64 * f64::from(ticket_count) / f64::from(sold_count)
}

/// Returns each tier, with the millionths of a coin that one ticket adds to it.
fn iter_tiers(draw: &Draw) -> impl Iterator<Item = (PrizeTier, u128)> {
    draw.rules.iter().filter_map(|rule| match *rule {
        DrawRule::PrizeTier(tier) => {
            Some((tier, draw.terms.compute_ticket_cost(tier.revenue_share_ppm)))
        }
        _ => None,
    })
}

/// Returns what `draw` awards in `asset` with its current tickets. Above [`MAX_EXACT_COUNT`] it is a
/// lower bound, in which each winner of a share that needs rounding loses one of the smallest units.
fn compute_min_payout(draw: &Draw, asset: AssetId) -> Amount {
    if draw.ticket_count <= MAX_EXACT_COUNT || draw.get_asset() != asset {
        return draw.sum_awarded_amounts(asset);
    }
    let scale = u128::from(MAX_SHARE_PPM);
    let listed_amounts = draw.terms.iter_escrowed_amounts(&[], 0);
    let listed_coins: u128 =
        listed_amounts.filter(|entry| entry.0 == asset).map(|entry| entry.1).sum();
    let (mut scaled_coins, mut rounding_loss) = (0, 0);
    for (tier, ticket_share) in iter_tiers(draw) {
        let unit = scale * u128::from(tier.winner_count);
        scaled_coins +=
            u128::from(tier.amount.0) * unit + ticket_share * u128::from(draw.ticket_count);
        rounding_loss += if ticket_share.is_multiple_of(unit) { 0 } else { unit };
    }
    let coins = listed_coins + u128::saturating_sub(scaled_coins, rounding_loss) / scale;
    Amount(coins.try_into().unwrap_or(u64::MAX))
}

/// Returns the sales after which the next ticket can add a valuable prize. The odds are lowest there.
fn list_counts_before_wins(draw: &Draw) -> Vec<u32> {
    let mut prize_count = draw.terms.prizes.len() as u32;
    let mut counts = Vec::from_iter(0..prize_count);
    for (tier, ticket_share) in iter_tiers(draw) {
        counts.push(prize_count);
        prize_count += tier.winner_count;
        let unit = u128::from(MAX_SHARE_PPM) * u128::from(tier.winner_count);
        counts.extend(
            (unit - 1).checked_div(ticket_share).and_then(|count| u32::try_from(count).ok()),
        );
    }
    counts
}

fn compute_win_probability(draw: &Draw, ticket_count: u32) -> f64 {
    let prizes = draw
        .iter_awarded_prizes()
        .filter(|prize| !matches!(prize.get_amount(), Some((_, Amount(0)))));
    // Each prize goes to one of the tickets that have not won yet. Logarithms keep tiny odds precise.
    let log_loss_probability =
        prizes.zip((1..=draw.ticket_count).rev()).fold(0.0, |sum, (_, remaining_count)| {
            sum + (-(f64::from(ticket_count) / f64::from(remaining_count)).min(1.0)).ln_1p()
        });
    f64::exp_m1(log_loss_probability).abs()
}

#[cfg(test)]
mod tests {
    use dervanta_types::DrawTerms;

    use super::*;

    fn create_draw(ticket_price: u64, ticket_cap: u32, tiers: &[(u32, u64, u32)]) -> Draw {
        let (name, ticket_price, prizes) = (String::new(), Amount(ticket_price), Vec::new());
        let rules = tiers.iter().map(|&(winner_count, amount, revenue_share_ppm)| {
            DrawRule::PrizeTier(PrizeTier {
                winner_count,
                amount: Amount(amount),
                revenue_share_ppm,
            })
        });
        let terms = DrawTerms { name, ticket_price, ticket_cap, close_time_ms: 1, prizes };
        Draw::new(dervanta_types::AccountId(0), terms, rules.collect())
    }

    #[test]
    fn counts_no_tier_that_the_sales_may_not_reach() {
        let draw = create_draw(100, 10, &[(5, 1, 0), (1, 0, 900_000)]);
        assert_eq!(compute_odds_at_cap(&draw, 5).expected_coins, 452.5);
        assert_eq!(compute_lowest_odds(&draw, 5).unwrap().odds.expected_coins, 5.0);
        assert_eq!(compute_lowest_odds(&draw, 11), None);
    }

    #[test]
    fn allows_for_the_rounding_of_a_large_draw() {
        let draw = Draw { ticket_count: 39_000, ..create_draw(1, 40_000, &[(10_000, 0, 500_000)]) };
        let coins = compute_lowest_odds(&draw, 1).unwrap().odds.expected_coins;
        assert!((0.24..=10_000.0 / 39_999.0).contains(&coins), "{coins}");
    }

    #[test]
    fn equals_the_worst_sales_that_are_still_possible() {
        let tiers = [(2, 0, 0), (7, 0, 250_000), (1, 90, 0), (3, 1, 33_333), (2, 0, 33_333)];
        for (rotation, ticket_price) in
            (0..tiers.len()).flat_map(|index| [0, 1, 3, 100].map(|price| (index, price)))
        {
            let mut tiers = tiers;
            tiers.rotate_left(rotation);
            for (sold_count, ticket_count) in [(0, 1), (0, 9), (1, 2), (20, 2)] {
                let draw =
                    Draw { ticket_count: sold_count, ..create_draw(ticket_price, 64, &tiers) };
                let expected = (sold_count + ticket_count..=64)
                    .map(|cap| {
                        compute_odds_at_cap(&create_draw(ticket_price, cap, &tiers), ticket_count)
                    })
                    .fold((1.0, f64::MAX), |(probability, coins), odds| {
                        (odds.win_probability.min(probability), odds.expected_coins.min(coins))
                    });
                let odds = compute_lowest_odds(&draw, ticket_count).unwrap().odds;
                assert_eq!((odds.win_probability, odds.expected_coins), expected, "{draw:?}");
            }
        }
    }
}
