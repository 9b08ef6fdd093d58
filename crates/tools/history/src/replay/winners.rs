//! Winner selection, written from its specification.

use std::collections::HashMap;

use dervanta_crypto::Hash;
use dervanta_types::{DrawId, Purchase, Winner};

use super::sampler::{Sampler, derive_seed};

/// Returns the first `prize_count` tickets of a Fisher-Yates shuffle, with their holders.
pub fn compute_winners(
    randomness: &Hash,
    draw: DrawId,
    purchases: &[Purchase],
    prize_count: usize,
) -> Vec<Winner> {
    let mut sampler = Sampler::new(derive_seed("dervanta/draw", randomness, draw.0));
    let ticket_count: u32 = purchases.iter().map(|purchase| purchase.ticket_count).sum();
    // A position that is absent from the map holds the ticket with its own number.
    let mut shuffled_tickets: HashMap<u32, u32> = HashMap::new();
    let mut winners = Vec::new();
    for position in (0..ticket_count).take(prize_count) {
        let chosen_position =
            position + sampler.sample_below((ticket_count - position).into()) as u32;
        let get_ticket = |position| *shuffled_tickets.get(&position).unwrap_or(&position);
        let (ticket, displaced_ticket) = (get_ticket(chosen_position), get_ticket(position));
        shuffled_tickets.insert(chosen_position, displaced_ticket);
        winners.push(find_winner(purchases, ticket));
    }
    winners
}

fn find_winner(purchases: &[Purchase], ticket: u32) -> Winner {
    let mut end_ticket = 0;
    for purchase in purchases {
        end_ticket += purchase.ticket_count;
        if ticket < end_ticket {
            return Winner { ticket, account: purchase.buyer };
        }
    }
    unreachable!("ticket {ticket} is below the ticket count {end_ticket}")
}
