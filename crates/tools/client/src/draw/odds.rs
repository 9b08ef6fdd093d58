//! The odds of a purchase if the draw sells out, as its creator can always arrange.

use dervanta_types::{Amount, Draw, Prize};
use serde::Serialize;

/// The prospects of some tickets at the draw's ticket cap.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Odds {
    /// Probability that at least one of the tickets wins.
    pub win_probability: f64,
    /// The coins of all prizes.
    pub total_prize_coins: Amount,
    /// Mean of the coins that the tickets win. It omits item prizes.
    pub expected_coins: f64,
}

/// Returns the odds of `ticket_count` tickets of `draw`. Show them before a purchase.
pub fn compute_odds_at_cap(draw: &Draw, ticket_count: u32) -> Odds {
    let ticket_cap = draw.terms.ticket_cap;
    let ticket_count = f64::from(ticket_count.min(ticket_cap));
    let sold_out_draw = Draw { ticket_count: ticket_cap, ..draw.clone() };
    let (mut log_loss_probability, mut total_coins) = (0.0, 0u64);
    // Each prize goes to one of the tickets that have not won yet. Logarithms keep tiny odds precise.
    for (prize, remaining_count) in sold_out_draw.iter_awarded_prizes().zip((1..=ticket_cap).rev())
    {
        log_loss_probability += (-(ticket_count / f64::from(remaining_count)).min(1.0)).ln_1p();
        if let Prize::Coins(amount) = prize {
            total_coins = total_coins.saturating_add(amount.0);
        }
    }
    Odds {
        win_probability: f64::exp_m1(log_loss_probability).abs(),
        total_prize_coins: Amount(total_coins),
        expected_coins: total_coins as f64 * ticket_count / f64::from(ticket_cap),
    }
}
