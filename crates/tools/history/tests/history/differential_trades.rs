//! The model against the ledger, on trades that mostly pass their own checks, so that the royalty rule
//! and the budgets of scoped keys decide.

use std::collections::HashMap;

use dervanta_history::fixture::TestChain;
use dervanta_ledger::Ledger;
use dervanta_ledger_fixture::fixture::*;
use dervanta_ledger_fixture::market::*;
use dervanta_types::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::differential_market::{count_seeds, create_chain, execute_operations};

/// Account `i` issues collection `i` and asset `i + 1`.
const PARTY_COUNT: u32 = 3;
const EXPIRY_HEIGHT: u64 = 1 << 20;
/// No royalty or commission of a price below 10 is above 0.
const SHARE_PPM: u32 = 100_000;

fn set_up_chain(seed: u64) -> TestChain {
    let mut chain = create_chain(seed % 2 * 4, PARTY_COUNT);
    let mut operations = Vec::new();
    for issuer in 0..PARTY_COUNT {
        operations.push((issuer, build_asset(None)));
        operations.push((issuer, build_royalty_collection(1 << 20, SHARE_PPM)));
        for holder in 0..PARTY_COUNT {
            operations.push((issuer, build_asset_mint(issuer + 1, 1 << 20, holder)));
            operations.push((issuer, build_editions(issuer.into(), 1, holder)));
        }
    }
    execute_operations(&mut chain, operations);
    chain
}

/// Returns a signer, an operation, and often a second pair that responds to it.
fn sample_steps(rng: &mut ChaCha8Rng, ledger: &Ledger) -> Vec<(u32, Operation)> {
    let [account, other, third] = [(); 3].map(|()| rng.random_range(0..PARTY_COUNT));
    let (asset, price) = (rng.random_range(0..2), rng.random_range(0..3));
    let summary = ledger.get_summary();
    let item = summary.item_count - rng.random_range(1..=9);
    let record = ledger.get_item(ItemId(item)).unwrap();
    let owner = record.owner.get_account().map_or(account, |owner| owner.0);
    let commission = build_commission(third, SHARE_PPM).filter(|_| rng.random());
    let [table, offer] = [RootKind::TABLES, RootKind::OFFERS]
        .map(|kind| kind.find_root(&ledger.list_roots()).leaf_count);
    let (collection, draw) = (u64::from(account), summary.draw_count);
    let mut steps = match rng.random_range(0..12) {
        0 => vec![(account, build_asset_transfer(asset, price, other))],
        1 => vec![(account, build_asset_mint(account + 1, price, other))],
        2 => vec![(owner, build_item_transfer(item, other))],
        3 => vec![(account, build_editions(collection, 1, other))],
        4 | 5 => vec![
            (owner, build_market_listing(item, (asset, price), None, commission)),
            (other, build_market_purchase(item, asset, price)),
        ],
        6 | 7 => {
            let terms = record.get_listing().unwrap_or(Listing::from_coins(Amount(0)));
            vec![(other, build_market_purchase(item, terms.asset.0, terms.price.0))]
        }
        8 => {
            let target = (OfferTarget::Item(ItemId(item)), 1);
            vec![
                (other, build_offer(target, (asset, price), EXPIRY_HEIGHT, commission)),
                (owner, build_acceptance(offer, item, asset, price)),
            ]
        }
        9 => {
            let prize = Prize::from_amount(AssetId(asset), Amount(rng.random_range(0..2)));
            let prize = *[prize, Prize::Item(ItemId(item))].choose(rng).unwrap();
            let rules = Vec::from_iter((asset > 0).then_some(DrawRule::Asset(AssetId(asset))));
            let creation = build_draw(price, 1, EXPIRY_HEIGHT, &[prize]);
            vec![
                (owner, add_draw_rules(creation, &rules)),
                (other, build_asset_tickets(draw, 1, asset, price)),
            ]
        }
        _ => {
            let edition = TablePrize::Edition(CollectionId(owner.into()));
            let prizes = [build_amount_prize(asset, 1), TablePrize::Item(ItemId(item)), edition];
            let outcomes = [(1, *prizes.choose(rng).unwrap())];
            vec![
                (owner, build_table(TableKind::Series, (asset, price), &outcomes)),
                (other, build_play(table, 1, (asset, price), third)),
            ]
        }
    };
    steps.truncate(if rng.random_bool(0.8) { 2 } else { 1 });
    steps
}

fn execute_body(chain: &mut TestChain, body: TransactionBody) -> Option<Outcome> {
    let expiry = chain.ledger.get_height().get_next();
    let body = chain.ledger.add_current_versions(TransactionBody { expiry, ..body });
    let bodies = [body];
    let block = chain.execute_block(expiry.0 * ROUND_INTERVAL_MS, &bodies);
    Some(block.executions.first()?.1.outcome)
}

#[test]
fn agrees_with_ledger_on_royalties_in_market_groups() {
    let mut counts = HashMap::<_, usize>::new();
    for seed in 0..count_seeds() {
        println!("seed {seed}");
        let (mut rng, mut chain) = (ChaCha8Rng::seed_from_u64(seed), set_up_chain(seed));
        for _ in 0..300 {
            let step_lists = [(); 3].map(|()| sample_steps(&mut rng, &chain.ledger));
            let mut steps = step_lists.into_iter().flatten();
            let (sender, operation) = steps.next().unwrap();
            let group = steps.fold(GroupBuilder::new(sender, operation), |group, step| {
                group.add_operation(step.0, step.1)
            });
            *counts
                .entry(execute_body(&mut chain, group.build().body).map(get_failure))
                .or_default() += 1;
        }
    }
    for result in [None, Some(Failure::RoyaltyBypassed)] {
        assert!(counts[&Some(result)] > 100, "{counts:?}");
    }
}

/// Returns a grant that lacks some permissions, budgets and counterparties.
fn sample_grant(rng: &mut ChaCha8Rng, ledger: &Ledger, account: u32) -> Operation {
    let mut budgets = vec![
        (BudgetKind::COINS, *[5, 60, 600].choose(rng).unwrap()),
        (BudgetKind::Spending(AssetId(1)), 3),
        (BudgetKind::Items, 2),
        (BudgetKind::Minting(AssetId(account + 1)), 3),
        (BudgetKind::Editions(CollectionId(account.into())), 2),
    ];
    budgets.retain(|_| rng.random_bool(0.9));
    let mut terms = build_grant_terms(&budgets, &[0, 1, 2], ledger.get_height().0 + 40);
    terms.permissions.retain(|_| rng.random_bool(0.9));
    terms.counterparties.retain(|_| rng.random_bool(0.9));
    build_grant(terms, ledger.get_account_grants(AccountId(account)).version)
}

#[test]
fn agrees_with_ledger_on_scoped_keys() {
    let mut counts = HashMap::<_, usize>::new();
    for seed in 0..count_seeds() {
        println!("seed {seed}");
        let (mut rng, mut chain) = (ChaCha8Rng::seed_from_u64(seed), set_up_chain(seed));
        let mut grants = [0; PARTY_COUNT as usize];
        for _ in 0..200 {
            for (sender, operation) in sample_steps(&mut rng, &chain.ledger) {
                if rng.random_bool(0.2) {
                    let creation = sample_grant(&mut rng, &chain.ledger, sender);
                    let outcomes = execute_operations(&mut chain, [(sender, creation)]);
                    let Outcome::Applied(Created::Grant(id)) = outcomes[0] else { continue };
                    grants[sender as usize] = id.0;
                }
                let payer = if rng.random_bool(0.3) { (sender + 1) % PARTY_COUNT } else { sender };
                let transaction = GroupBuilder::new(sender, operation).set_payer(payer).build();
                let body = add_scoped_key(transaction.clone(), grants[sender as usize]).body;
                if body.check_form().is_ok() {
                    *counts.entry(execute_body(&mut chain, body).map(get_failure)).or_default() +=
                        1;
                } else {
                    execute_body(&mut chain, transaction.body);
                }
            }
        }
    }
    let failures = [None, Some(Failure::NotPermitted), Some(Failure::BudgetExceeded)];
    for result in failures.map(Some).into_iter().chain([None]) {
        assert!(counts[&result] > 100, "{counts:?}");
    }
}
