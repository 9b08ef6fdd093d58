//! The model against the ledger, on groups, keys, collections and draws with rules.

use std::collections::HashSet;
use std::mem::discriminant;
use std::sync::LazyLock;

use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_history::fixture::{GENESIS_TIME_MS, TestChain};
use dervanta_history::replay::Model;
use dervanta_ledger::{BalanceChange, Ledger, TraceEvent};
use dervanta_types::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::differential::{add_preconditions, sample_amount, sample_operation};

const ACCOUNT_COUNT: u32 = 3;

static KEYS: LazyLock<[Ed25519PublicKey; 2]> =
    LazyLock::new(|| [3, 4].map(|byte| SigningKey::from_seed(&[byte; 32]).get_public_key()));

fn sample_rules(rng: &mut ChaCha8Rng) -> Vec<DrawRule> {
    let mut rules = Vec::from_iter((0..2).map(|_| {
        DrawRule::PrizeTier(PrizeTier {
            winner_count: rng.random_range(1..4),
            amount: sample_amount(rng),
            revenue_share_ppm: rng.random_range(0..=500_000),
        })
    }));
    rules.extend([
        DrawRule::AccountLimit(rng.random_range(1..5)),
        DrawRule::MinTicketCount(rng.random_range(1..6)),
        DrawRule::FixedDate,
        DrawRule::AdmissionKey(KEYS[0]),
        DrawRule::Document(Document { uri: "rules".into(), hash: Hash::ZERO }),
    ]);
    rules.retain(|_| rng.random_bool(0.4));
    rules
}

fn sample_any_operation(rng: &mut ChaCha8Rng, model: &Model, now_ms: u64) -> Operation {
    let (public_key, account) =
        (*KEYS.choose(rng).unwrap(), AccountId(rng.random_range(0..=ACCOUNT_COUNT)));
    match (rng.random_range(0..100), sample_operation(rng, model, now_ms)) {
        (0, _) => Operation::ChangeKey { public_key },
        (1, _) => Operation::RecoverAccount { account, public_key },
        (2..5, _) => {
            Operation::SetRecoveryKey { recovery_key: rng.random_bool(0.8).then_some(public_key) }
        }
        (5, _) => Operation::CreateCollection(Box::new(CollectionTerms {
            name: "name".into(),
            supply_cap: rng.random_range(1..6),
            metadata: Document { uri: "uri".into(), hash: Hash::ZERO },
            royalty_ppm: *[0, 333_333, 500_000, MAX_SHARE_PPM].choose(rng).unwrap(),
        })),
        (6..16, _) => Operation::MintEditions {
            collection: CollectionId(
                rng.random_range(0..=model.collections.get_records().len() as u64),
            ),
            count: rng.random_range(1..3),
            recipient: account,
        },
        (_, Operation::CreateDraw(mut terms)) => {
            (terms.ticket_cap, terms.close_time_ms) =
                (terms.ticket_cap + 4, terms.close_time_ms + 4);
            Operation::CreateDrawWithRules { terms, rules: sample_rules(rng) }
        }
        (..40, Operation::BuyTickets { draw, ticket_count }) => {
            Operation::BuyTicketsWithTotal { draw, ticket_count, total: sample_amount(rng) }
        }
        (_, operation) => operation,
    }
}

/// Returns an operation and a `reference_mask` with which it names the record that `first` creates.
fn sample_reference(rng: &mut ChaCha8Rng, first: &Operation) -> Option<(Operation, u32)> {
    let (item, recipient, amount) = (ItemId(0), AccountId(0), sample_amount(rng));
    Some(match first {
        Operation::CreateAccount { .. } => (Operation::TransferItem { item, recipient }, 2),
        Operation::MintItem { .. } | Operation::MintEditions { .. } => {
            (Operation::ListItem { item, price: amount }, 1)
        }
        Operation::CreateCollection(_) => {
            (Operation::MintEditions { collection: CollectionId(0), count: 1, recipient }, 1)
        }
        Operation::CreateDrawWithRules { .. } => {
            (Operation::BuyTickets { draw: DrawId(0), ticket_count: 2 }, 1)
        }
        _ => return None,
    })
}

fn sample_body(rng: &mut ChaCha8Rng, model: &Model, now_ms: u64) -> TransactionBody {
    let (sender, expiry) =
        (AccountId(rng.random_range(0..ACCOUNT_COUNT)), model.get_height().get_next());
    let operation = sample_any_operation(rng, model, now_ms);
    let body = TransactionBody::new(sender, expiry, 0, Amount(u64::MAX), operation);
    if rng.random_bool(0.4) {
        return body;
    }
    let accounts = (0..ACCOUNT_COUNT).map(AccountId).filter(|&account| account != sender);
    let mut cosigners = Vec::from_iter(accounts.map(Cosigner::Account));
    cosigners.extend(KEYS.map(Cosigner::Key).into_iter().filter(|_| rng.random_bool(0.8)));
    let signer_count = if body.operation.get_assigned_key().is_some() { 5 } else { 3 };
    let mut operations = Vec::from_iter(sample_reference(rng, &body.operation));
    operations
        .extend((0..rng.random_range(0..3)).map(|_| (sample_any_operation(rng, model, now_ms), 0)));
    if let Operation::TransferItem { .. } = body.operation {
        operations
            .insert(0, (Operation::Transfer { recipient: sender, amount: sample_amount(rng) }, 0));
    }
    let operations =
        Vec::from_iter(operations.into_iter().map(|(operation, reference_mask)| GroupOperation {
            signer_index: rng.random_range(0..signer_count),
            operation,
            reference_mask,
        }));
    body.with_group(AtomicGroup { cosigners, payer_index: rng.random_range(0..3), operations })
}

/// Asserts that the trace leads from `balances` to those of `ledger`.
fn check_trace(ledger: &mut Ledger, balances: &mut Vec<i128>) {
    balances.resize(ledger.get_summary().account_count as usize, 0);
    for event in ledger.take_trace() {
        let TraceEvent::Balance(change) = event else { continue };
        balances[change.account.to_index()] += change.amount;
        assert_eq!(balances[change.account.to_index()], change.balance.0.into());
    }
    for (account, &balance) in (0..).map(AccountId).zip(&*balances) {
        assert_eq!(balance, ledger.get_account(account).unwrap().balance.0.into());
    }
}

/// Asserts that the trace leads from `owners` to those of `ledger`.
fn check_owners(ledger: &Ledger, owners: &mut Vec<Owner>) {
    for event in ledger.clone().take_trace() {
        let TraceEvent::Ownership(change) = event else { continue };
        let index = change.item.to_index();
        assert_eq!(owners.get(index).copied(), change.previous_owner, "{change:?}");
        owners.resize(owners.len().max(index + 1), Owner::Burned);
        owners[index] = change.owner;
    }
    assert_eq!(*owners, list_owners(ledger));
}

fn list_owners(ledger: &Ledger) -> Vec<Owner> {
    (0..ledger.get_summary().item_count)
        .map(|id| ledger.get_item(ItemId(id)).unwrap().owner)
        .collect()
}

/// Asserts that the items are those of genesis and of applied mints, without the burned ones, and
/// that no edition repeats.
fn check_items(ledger: &Ledger, expected_count: usize) {
    let items =
        Vec::from_iter(ledger.iter_item_holdings().map(|(id, ..)| ledger.get_item(id).unwrap()));
    assert_eq!(items.len(), expected_count);
    let mut editions = HashSet::new();
    for Edition { collection, serial } in items.iter().filter_map(|item| item.edition) {
        assert!(editions.insert((collection, serial)));
    }
}

/// Returns a group of key operations or trades, with a sequence number of about the current height.
fn sample_ordered_body(rng: &mut ChaCha8Rng, model: &Model, now_ms: u64) -> TransactionBody {
    let (height, has_keys) = (model.get_height().0, rng.random_bool(0.3));
    let mut steps = Vec::from_iter((0..rng.random_range(1..5)).map(|_| {
        let (item, account) =
            (ItemId(rng.random_range(0..6)), AccountId(rng.random_range(0..ACCOUNT_COUNT)));
        let owner = model.items.get_records()[item.to_index()].owner.get_account();
        let (owner, price) = (owner.unwrap_or(account), Amount(rng.random_range(0..2)));
        let public_key = *KEYS.choose(rng).unwrap();
        let draw_count = model.draws.get_records().len() as u64;
        match rng.random_range(if has_keys { 0..5 } else { 5..40 }) {
            0 => (account, Operation::ChangeKey { public_key }),
            1..3 => (account, Operation::RecoverAccount { account, public_key }),
            3..5 => (account, Operation::SetRecoveryKey { recovery_key: Some(public_key) }),
            5..17 => (owner, Operation::ListItem { item, price }),
            17..20 => (owner, Operation::CancelListing { item }),
            20..30 => (account, Operation::BuyItem { item, price }),
            30..34 => (owner, Operation::TransferItem { item, recipient: account }),
            34 => {
                let (name, prizes) = (String::new(), vec![Prize::Item(item)]);
                let close_time_ms = now_ms + 1;
                let terms =
                    DrawTerms { name, ticket_price: price, ticket_cap: 9, close_time_ms, prizes };
                (owner, Operation::CreateDraw(terms.into()))
            }
            _ => {
                let draw = DrawId(draw_count.saturating_sub(rng.random_range(0..2)));
                (account, Operation::BuyTickets { draw, ticket_count: 1 })
            }
        }
    }));
    let (sender, operation) = steps.remove(0);
    let expiry = Height(height + rng.random_range(9..16));
    let mut body = TransactionBody::new(sender, expiry, 0, Amount(u64::MAX), operation);
    let signing_height = Height((height + 1).saturating_sub(rng.random_range(0..4)));
    let mut sequence = ((signing_height.0 + 61) << 20) + rng.random_range(0..2);
    if matches!(body.operation, Operation::CancelListing { .. }) && expiry.0.is_multiple_of(2) {
        sequence += 1 << 52;
    }
    body.extensions
        .extend(rng.random_bool(0.7).then_some(TransactionExtension::ListingSequence(sequence)));
    let accounts = (1..ACCOUNT_COUNT).map(|offset| AccountId((sender.0 + offset) % ACCOUNT_COUNT));
    let cosigners = accounts.map(Cosigner::Account).chain(KEYS.map(Cosigner::Key)).collect();
    let operations = Vec::from_iter(steps.into_iter().map(|(signer, operation)| GroupOperation {
        signer_index: ((ACCOUNT_COUNT + signer.0 - sender.0) % ACCOUNT_COUNT) as u8,
        operation,
        reference_mask: 0,
    }));
    body.with_group(AtomicGroup { cosigners, payer_index: 0, operations })
}

#[test]
fn agrees_with_ledger_on_order_and_royalties_across_the_upgrades_to_versions_3_and_4() {
    let (mut rng, mut failures) = (ChaCha8Rng::seed_from_u64(0), HashSet::new());
    // A day has 100 rounds, so replaced keys expire.
    let parameters =
        Parameters { round_interval_ms: 864_000, network_delay_ms: 0, ..Parameters::default() };
    let mut chain = TestChain::with_parameters(ACCOUNT_COUNT, 2, 1 << 40, parameters);
    let setup = [0, 1].map(|index| {
        let (name, metadata) = (String::new(), Document { uri: String::new(), hash: Hash::ZERO });
        let terms = CollectionTerms { name, supply_cap: 2, metadata, royalty_ppm: 1 };
        let (collection, recipient) = (CollectionId(index), AccountId(1));
        let mint = Operation::MintEditions { collection, count: 2, recipient };
        [Operation::CreateCollection(terms.into()), mint].map(|operation| {
            TransactionBody::new(AccountId(0), Height(1), index, Amount(u64::MAX), operation)
        })
    });
    chain.version = 2;
    chain.execute_block(GENESIS_TIME_MS + 1, setup.as_flattened());
    for height in 2..4_500 {
        chain.version = 2 + u32::from(height >= 500) + u32::from(height >= 3_000);
        let now_ms = GENESIS_TIME_MS + height;
        let mut bodies = [(); 4].map(|()| sample_ordered_body(&mut rng, &chain.model, now_ms));
        if height >= 2_990 {
            bodies = bodies.map(|body| add_preconditions(&chain, body));
        }
        for (_, receipt) in chain.execute_block(now_ms, &bodies).executions {
            if let Outcome::Failed(failure) = receipt.outcome {
                failures.insert((chain.version, failure));
            }
        }
    }
    for failure in [Failure::WeakPublicKey, Failure::RoyaltyBypassed] {
        assert!(failures.contains(&(3, failure)) && !failures.contains(&(2, failure)), "{failure}");
    }
    for failure in [Failure::VersionConflict, Failure::ChannelNumberUsed, Failure::WeakPublicKey] {
        assert!(failures.contains(&(4, failure)), "{failure}");
    }
}

#[test]
fn agrees_with_ledger_on_payments_by_a_coin_prize_or_another_royalty() {
    let mut bypass_count = 0;
    for (is_draw, signer_index) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let mut chain = TestChain::new(ACCOUNT_COUNT, 0, 1 << 40);
        let create_body = |sender, operation| {
            TransactionBody::new(AccountId(sender), Height(9), 0, Amount(u64::MAX), operation)
        };
        let setup = [0_u32, 1].map(|index| {
            let (name, metadata) =
                (String::new(), Document { uri: String::new(), hash: Hash::ZERO });
            let terms = CollectionTerms { name, supply_cap: 1, metadata, royalty_ppm: 100_000 };
            let (collection, recipient) = (CollectionId(index.into()), AccountId(index));
            let mint = Operation::MintEditions { collection, count: 1, recipient };
            [Operation::CreateCollection(terms.into()), mint]
                .map(|operation| create_body(1 - index, operation))
        });
        chain.execute_block(GENESIS_TIME_MS + 1, setup.as_flattened());
        let (item, price, close_time_ms) = (ItemId(1), Amount(500), GENESIS_TIME_MS + 9);
        let payment = if is_draw {
            let (name, prizes) = (String::new(), vec![Prize::Coins(price)]);
            let terms =
                DrawTerms { name, ticket_price: Amount(0), ticket_cap: 1, close_time_ms, prizes };
            [
                Operation::CreateDraw(terms.into()),
                Operation::BuyTickets { draw: DrawId(0), ticket_count: 1 },
            ]
        } else {
            [Operation::ListItem { item, price }, Operation::BuyItem { item, price }]
        };
        let operations = ([1, signer_index].into_iter().zip(payment))
            .map(|(signer_index, operation)| GroupOperation {
                signer_index,
                operation,
                reference_mask: 0,
            })
            .collect();
        let cosigners = vec![Cosigner::Account(AccountId(1))];
        let body =
            create_body(0, Operation::TransferItem { item: ItemId(0), recipient: AccountId(1) })
                .with_group(AtomicGroup { cosigners, payer_index: 0, operations });
        let body = chain.ledger.add_current_versions(body);
        let outcome = chain.execute_block(GENESIS_TIME_MS + 2, &[body]).executions[0].1.outcome;
        bypass_count += usize::from(outcome == Outcome::Failed(Failure::RoyaltyBypassed));
    }
    assert_eq!(bypass_count, 2);
}

#[test]
fn agrees_with_ledger_on_unused_reservations_across_the_upgrades() {
    let parameters =
        Parameters { max_state_bytes: 1 << 20, network_delay_ms: 0, ..Parameters::default() };
    let mut chain = TestChain::with_parameters(ACCOUNT_COUNT, 0, 1 << 50, parameters);
    let (mut rng, mut refusal_count) = (ChaCha8Rng::seed_from_u64(0), 0);
    for height in 1..400 {
        chain.version = 2 + u32::from(height >= 50) + u32::from(height >= 300);
        let terms = DrawTerms {
            name: String::new(),
            ticket_price: Amount(1),
            ticket_cap: *[1, 9, 3_000, 9_000].choose(&mut rng).unwrap(),
            close_time_ms: GENESIS_TIME_MS + height + 30,
            prizes: vec![Prize::Coins(Amount(1))],
        };
        let draw = DrawId((chain.model.draws.get_records().len() as u64).saturating_sub(1));
        let bodies = [
            Operation::CreateDrawWithRules { terms: terms.into(), rules: sample_rules(&mut rng) },
            Operation::BuyTickets { draw, ticket_count: 2 },
        ]
        .map(|operation| {
            TransactionBody::new(AccountId(0), Height(height), 0, Amount(u64::MAX), operation)
        });
        for (_, receipt) in chain.execute_block(GENESIS_TIME_MS + height, &bodies).executions {
            refusal_count += usize::from(
                chain.version == 3 && receipt.outcome == Outcome::Failed(Failure::StateFull),
            );
        }
    }
    assert!(refusal_count > 0);
}

#[test]
fn agrees_with_ledger_and_conserves_coins_and_items() {
    let (mut failures, mut applied_kinds) = (HashSet::new(), HashSet::new());
    let [mut royalty_count, mut refund_count, mut share_count, mut rollback_count] = [0; 4];
    for seed in 0..24_u64 {
        let parameters = Parameters {
            network_delay_ms: 0,
            max_block_bytes: if seed % 4 == 0 { 2_000 } else { 1 << 20 },
            max_state_bytes: if seed % 4 == 1 { 9_000 } else { 1 << 30 },
            recent_draw_bytes: 1_200,
            ..Parameters::default()
        };
        let mut chain = TestChain::with_parameters(ACCOUNT_COUNT, 2, 1 << 40, parameters);
        let (mut rng, supply) =
            (ChaCha8Rng::seed_from_u64(seed), chain.ledger.compute_total_coins());
        let mut owners = list_owners(&chain.ledger);
        let (mut balances, mut item_count) = (vec![1 << 40; ACCOUNT_COUNT as usize], 2);
        for now_ms in GENESIS_TIME_MS + 1..GENESIS_TIME_MS + 60 {
            let bodies =
                Vec::from_iter((0..40).map(|_| {
                    add_preconditions(&chain, sample_body(&mut rng, &chain.model, now_ms))
                }));
            chain.ledger.start_trace();
            for (body, receipt) in chain.execute_block(now_ms, &bodies).executions {
                if let Outcome::Failed(failure) = receipt.outcome {
                    failures.insert(failure);
                    let group = receipt.group.as_deref();
                    rollback_count += usize::from(matches!(
                        group,
                        Some(GroupOutcome::Failed { operation_index: 1.. })
                    ));
                    continue;
                }
                for operation in body.iter_operations() {
                    applied_kinds.insert(discriminant(operation));
                    match *operation {
                        Operation::MintItem { .. } => item_count += 1,
                        Operation::MintEditions { count, .. } => item_count += count as usize,
                        Operation::BurnItem { .. } => item_count -= 1,
                        _ => {}
                    }
                }
            }
            for event in chain.ledger.clone().take_trace() {
                let TraceEvent::Balance(change @ BalanceChange { amount: 1.., .. }) = event else {
                    continue;
                };
                royalty_count += usize::from(change.cause == BalanceCause::Royalty);
                refund_count += usize::from(change.cause == BalanceCause::TicketRefund);
            }
            check_owners(&chain.ledger, &mut owners);
            check_trace(&mut chain.ledger, &mut balances);
            check_items(&chain.ledger, item_count);
            assert_eq!(chain.ledger.compute_total_coins(), supply, "seed {seed}");
            // Loading also checks the invariants. Odd seeds keep what execution has derived.
            let mut snapshot = Vec::new();
            chain.ledger.write_snapshot(&mut snapshot).unwrap();
            let restored = Ledger::read_snapshot(
                &snapshot[..],
                &chain.ledger.get_summary(),
                &chain.ledger.list_roots(),
            )
            .unwrap();
            if seed % 2 == 0 {
                chain.ledger = restored;
            }
        }
        let is_shared = |draw: &&Draw| {
            matches!(draw.status, DrawStatus::Settled { .. }) && draw.sum_revenue_shares().0 > 0
        };
        share_count += chain.model.draws.get_records().iter().filter(is_shared).count();
    }
    let counts = [royalty_count, refund_count, share_count, rollback_count];
    assert!(counts.iter().all(|&count| count > 0), "{counts:?}");
    assert_eq!(applied_kinds.len(), 17, "expected all but CreateDraw and the registry's");
    let specific_failures =
        failures.iter().filter(|&&failure| failure as u8 >= Failure::RecoveryKeyRequired as u8);
    assert_eq!(specific_failures.count(), 11, "{failures:?}");
}

#[test]
fn agrees_with_ledger_on_the_item_versions_after_an_upgrade() {
    for (versions, expected_version) in [([3, 5, 5], 1), ([3, 4, 5], 0), ([5, 5, 5], 0)] {
        let mut chain = TestChain::new(ACCOUNT_COUNT, 3, 1 << 40);
        for (version, offset_ms) in versions.into_iter().zip(1..) {
            chain.version = version;
            chain.execute_block(GENESIS_TIME_MS + offset_ms, &[]);
        }
        assert_eq!(chain.model.items.get_records()[2].version.0, expected_version, "{versions:?}");
    }
}

#[test]
fn agrees_with_ledger_on_an_item_that_returns_within_a_group() {
    let (item, price) = (ItemId(0), Amount(1));
    for (sequence, is_stale) in [(5, true), (10, false)] {
        let mut chain = TestChain::new(ACCOUNT_COUNT, 0, 1 << 40);
        chain.version = 3;
        let create_body = |sequence, operation| {
            let mut body =
                TransactionBody::new(AccountId(0), Height(9), 0, Amount(u64::MAX), operation);
            body.extensions.extend(Option::map(sequence, TransactionExtension::ListingSequence));
            body
        };
        let steps = [
            (1, Operation::ListItem { item, price }),
            (0, Operation::BuyItem { item, price }),
            (0, Operation::ListItem { item, price }),
        ];
        let operations = Vec::from(steps.map(|(signer_index, operation)| GroupOperation {
            signer_index,
            operation,
            reference_mask: 0,
        }));
        let cosigners = vec![Cosigner::Account(AccountId(1))];
        let bodies = [
            create_body(None, Operation::MintItem { name: String::new() }),
            create_body(Some(9), Operation::CancelListing { item }),
            create_body(Some(sequence), Operation::TransferItem { item, recipient: AccountId(1) })
                .with_group(AtomicGroup { cosigners, payer_index: 0, operations }),
        ];
        chain.execute_block(GENESIS_TIME_MS + 1, &bodies);
        assert_eq!(chain.model.items.get_records()[0].price.is_none(), is_stale);
    }
}
