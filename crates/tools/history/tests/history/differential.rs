//! The model against the ledger, on operations that mostly fail.

use std::collections::HashSet;

use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{Ed25519PublicKey, hash_bytes};
use dervanta_history::fixture::{GENESIS_TIME_MS, TestChain, create_transfer};
use dervanta_history::replay::{MAX_UNDO_DEPTH, Model, compute_winners};
use dervanta_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub fn sample_amount(rng: &mut ChaCha8Rng) -> Amount {
    Amount([0, 1, 1, 2, 2, 150, u64::MAX][rng.random_range(0..7)])
}

pub fn sample_operation(rng: &mut ChaCha8Rng, model: &Model, now_ms: u64) -> Operation {
    let recipient = AccountId(rng.random_range(0..=model.accounts.get_records().len() as u32));
    let item = ItemId(rng.random_range(0..=model.items.get_records().len() as u64));
    let draw =
        DrawId((model.draws.get_records().len() as u64).saturating_sub(rng.random_range(0..4)));
    let amount = sample_amount(rng);
    match rng.random_range(0..40) {
        0 => {
            let valid_key = SigningKey::from_seed(&[3; 32]).get_public_key();
            let public_key = if rng.random() { valid_key } else { Ed25519PublicKey([0; 32]) };
            Operation::CreateAccount { public_key, amount }
        }
        1 => Operation::MintItem { name: "x".repeat(rng.random_range(127..131)) },
        2 if rng.random_bool(0.3) => Operation::BurnItem { item },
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

/// Adds the current versions to most bodies of format 2, and a channel number to some. The ID selects
/// them, which leaves the generator's sequence to the operations.
pub fn add_preconditions(chain: &TestChain, body: TransactionBody) -> TransactionBody {
    let [version_byte, channel_byte, number_byte, ..] = body.compute_id(&ChainId([0; 32])).0;
    if body.max_fee.is_none() || version_byte < 16 {
        return body;
    }
    let key = PreconditionKey::Channel(body.get_payer(), ChannelId(channel_byte.into()));
    let number = (channel_byte < 16).then(|| Precondition::new(key, u64::from(number_byte % 2)));
    chain.ledger.add_current_versions(body).with_preconditions(number)
}

#[test]
fn agrees_with_ledger_on_every_reachable_failure() {
    let mut failures = HashSet::new();
    for seed in 0..32_u64 {
        // The bits of the seed select tight limits, a price of state, and small balances.
        let select_value =
            |bit_index: u32, values: [u64; 2]| values[(seed >> bit_index) as usize % 2];
        let parameters = Parameters {
            transaction_fee: Amount(2),
            network_delay_ms: select_value(0, [0, 1]),
            max_block_bytes: select_value(1, [1 << 20, 700]) as u32,
            max_state_bytes: select_value(2, [1 << 30, 8_000]),
            state_byte_price: Amount(select_value(3, [0, 1])),
            recent_draw_bytes: 1_200,
            ..Parameters::default()
        };
        let mut chain =
            TestChain::with_parameters(3, 4, select_value(4, [600, 1 << 40]), parameters);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut bodies: Vec<TransactionBody> = Vec::new();
        for height in 1..80 {
            let now_ms = GENESIS_TIME_MS + height;
            // The remainder repeats transactions of the previous block.
            bodies.drain(..bodies.len().saturating_sub(2));
            bodies.extend((0..20).map(|_| {
                let max_fees = [None, Some(5), Some(u64::MAX), Some(u64::MAX)];
                let sequence =
                    TransactionExtension::ListingSequence(rng.random_range(0..200 << 20));
                let body = TransactionBody {
                    sender: AccountId(rng.random_range(0..5)),
                    expiry: Height(height - 1 + rng.random_range(0..63)),
                    salt: 0,
                    max_fee: max_fees[rng.random_range(0..4)].map(Amount),
                    operation: sample_operation(&mut rng, &chain.model, now_ms),
                    extensions: Vec::from_iter(rng.random_bool(0.2).then_some(sequence)),
                };
                add_preconditions(&chain, body)
            }));
            let is_standby = height % 23 < 4;
            chain.segments = vec![LaneSegment {
                term: TermId { lane: 7 + u32::from(is_standby), start_height: Height(0) },
                first_sequence: 0,
                batch_count: 1,
                weight: chain.header.parameters.max_block_bytes * 3 / 32
                    + u32::from(height % 17 == 0),
                tip_id: LaneBatchId::ZERO,
            }];
            let create_batch = |(sequence, has_backlog)| {
                let payload = Batch::default();
                let mut header = LaneBatchHeader {
                    term: chain.segments[0].term,
                    sequence,
                    previous_id: LaneBatchId::ZERO,
                    check_height: Height(0),
                    payload: payload.compute_reference(),
                };
                if has_backlog {
                    header.set_backlog_flag();
                }
                let signature = dervanta_crypto::Ed25519Signature([0; 64]);
                LaneBatch { header, signature, payload }.into()
            };
            chain.lane_batches =
                [(0, height % 5 == 0), (1, height % 37 == 0)].map(create_batch).into();
            for (_, receipt) in chain.execute_block(now_ms, &bodies).executions {
                if let Outcome::Failed(failure) = receipt.outcome {
                    failures.insert(failure);
                }
            }
        }
    }
    assert_eq!(failures.len(), 21, "expected all but CapacityExceeded: {failures:?}");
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
            compute_winners(&randomness, DrawId(case.into()), &purchases, prize_count),
            select_winners(&randomness, DrawId(case.into()), &purchases, prize_count)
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
