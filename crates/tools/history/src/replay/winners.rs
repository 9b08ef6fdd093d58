//! Winner selection, written from its specification.

use std::collections::HashMap;

use dervanta_crypto::{Hash, hash_bytes};
use dervanta_types::encoding::encode;
use dervanta_types::{DrawId, Purchase, Winner};

const SEED_DOMAIN: &[u8] = b"dervanta/draw";

/// Returns the first `prize_count` tickets of a Fisher-Yates shuffle, with their holders.
pub fn compute_winners(
    randomness: &Hash,
    draw: DrawId,
    purchases: &[Purchase],
    prize_count: usize,
) -> Vec<Winner> {
    let domain_length = [SEED_DOMAIN.len() as u8];
    let seed = hash_bytes(&[&domain_length, SEED_DOMAIN, &randomness.0, &encode(&draw.0)]);
    let mut words = (0u64..).map(|word_index| {
        let digest = hash_bytes(&[&seed.0, &word_index.to_be_bytes()]);
        digest.0[..8].iter().fold(0u128, |word, &byte| word << 8 | u128::from(byte))
    });

    let ticket_count: u32 = purchases.iter().map(|purchase| purchase.ticket_count).sum();
    // A position that is absent from the map holds the ticket with its own number.
    let mut shuffled_tickets: HashMap<u32, u32> = HashMap::new();
    let mut winners = Vec::new();
    for position in (0..ticket_count).take(prize_count) {
        let bound = u128::from(ticket_count - position);
        let word = words.find(|&word| word >= (1 << 64) % bound).expect("the stream is infinite");
        let chosen_position = position + (word % bound) as u32;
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
