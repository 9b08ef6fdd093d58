//! The model against the ledger, on operations that mostly fail.

use std::collections::HashSet;

use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{Ed25519PublicKey, hash_bytes};
use dervanta_testkit::replay::{MAX_UNDO_DEPTH, Model, compute_winners};
use dervanta_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::{GENESIS_TIME_MS, TestChain, create_transfer};

fn sample_amount(rng: &mut ChaCha8Rng) -> Amount {
    Amount([0, 1, 1, 2, 2, 150, u64::MAX][rng.random_range(0..7)])
}

fn sample_operation(rng: &mut ChaCha8Rng, model: &Model, now_ms: u64) -> Operation {
    let recipient = AccountId(rng.random_range(0..=model.accounts.get_records().len() as u32));
    let item = ItemId(rng.random_range(0..=model.items.get_records().len() as u32));
    let draw =
        DrawId((model.draws.get_records().len() as u32).saturating_sub(rng.random_range(0..4)));
    let amount = sample_amount(rng);
    match rng.random_range(0..40) {
        0 => {
            let valid_key = SigningKey::from_seed(&[3; 32]).get_public_key();
            let public_key = if rng.random() { valid_key } else { Ed25519PublicKey([0; 32]) };
            Operation::CreateAccount { public_key, amount }
        }
        1 => Operation::MintItem { name: "x".repeat(rng.random_range(127..131)) },
        2..6 => Operation::Transfer { recipient, amount },
        6..9 => Operation::TransferItem { item, recipient },
        9..16 => Operation::ListItem { item, price: amount },
        16..19 => Operation::CancelListing { item },
        19..25 => Operation::BuyItem { item, price: amount },
        25..30 => Operation::CreateDraw(Box::new(DrawTerms {
            name: String::new(),
            ticket_price: amount,
            ticket_cap: rng.random_range(0..8),
            close_time_ms: now_ms + rng.random_range(0..4),
            prizes: (0..rng.random_range(0..4))
                .map(|_| {
                    if rng.random() { Prize::Item(item) } else { Prize::Coins(sample_amount(rng)) }
                })
                .collect(),
        })),
        30..36 => Operation::BuyTickets { draw, ticket_count: rng.random_range(0..4) },
        _ => Operation::CancelDraw { draw },
    }
}

#[test]
fn agrees_with_ledger_on_every_reachable_failure() {
    let mut failures = HashSet::new();
    for seed in 0..20 {
        let (mut rng, mut chain) = (ChaCha8Rng::seed_from_u64(seed), TestChain::new(3, 4, 600));
        let mut bodies: Vec<TransactionBody> = Vec::new();
        for height in 1..80 {
            let now_ms = GENESIS_TIME_MS + height;
            // The remainder repeats transactions of the previous block.
            bodies.drain(..bodies.len().saturating_sub(2));
            bodies.extend((0..20).map(|_| TransactionBody {
                sender: AccountId(rng.random_range(0..5)),
                expiry: Height(height - 1 + rng.random_range(0..63)),
                salt: 0,
                operation: sample_operation(&mut rng, &chain.model, now_ms),
            }));
            for (_, receipt) in chain.execute_block(now_ms, &bodies).executions {
                if let Outcome::Failed(failure) = receipt.outcome {
                    failures.insert(failure);
                }
            }
        }
    }
    assert_eq!(failures.len(), 14, "expected all but CapacityExceeded: {failures:?}");
}

#[test]
fn selects_same_winners_as_protocol() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for case in 0..300u32 {
        let max_ticket_count = [1, 5, 200_000_000][case as usize % 3];
        let purchases: Vec<_> = (0..rng.random_range(0..20))
            .map(|buyer| Purchase {
                buyer: AccountId(buyer),
                ticket_count: rng.random_range(1..=max_ticket_count),
            })
            .collect();
        let (randomness, prize_count) =
            (hash_bytes(&[&case.to_be_bytes()]), rng.random_range(1..30));
        assert_eq!(
            compute_winners(&randomness, DrawId(case), &purchases, prize_count),
            select_winners(&randomness, DrawId(case), &purchases, prize_count)
        );
    }
}

#[test]
fn reads_records_at_retained_heights() {
    let mut chain = TestChain::new(3, 0, 1000);
    let mut roots = vec![chain.ledger.get_summary().accounts];
    let public_key = SigningKey::from_seed(&[3; 32]).get_public_key();
    for height in 1..=MAX_UNDO_DEPTH as u64 + 1 {
        let operation = Operation::CreateAccount { public_key, amount: Amount(1) };
        let body = TransactionBody { expiry: Height(height), operation, ..create_transfer(0) };
        chain.execute_block(GENESIS_TIME_MS + height, &[body]);
        roots.push(chain.ledger.get_summary().accounts);
    }
    assert!(!chain.model.accounts.is_retained(Height(0)));
    for height in [1, 2, 100, MAX_UNDO_DEPTH] {
        assert_eq!(chain.model.accounts.compute_root_at(Height(height as u64)), roots[height]);
    }
}
