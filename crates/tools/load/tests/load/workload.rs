//! The mixes in virtual time. Every block also compares the model with the ledger.

use std::collections::{HashMap, HashSet};
use std::mem::discriminant;
use std::ops::Range;
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_history::fixture::{GENESIS_TIME_MS, TestChain};
use dervanta_load::{Keyring, Mix, Request, Shard, Workload};
use dervanta_types::*;

const ROUND_MS: u64 = 5000;
/// A block holds the requests that are at least this much older than its timestamp.
const FORWARDING_MS: u64 = 300;
/// The workload sees a block this long after its timestamp, so outcomes are 1.8 to 6.8 s late.
const FINALITY_MS: u64 = 1500;

struct Simulation {
    chain: TestChain,
    /// One for each shard.
    keyrings: Vec<Arc<Keyring>>,
    mix: Mix,
    now_ms: u64,
    next_salt: u64,
}

type Executions = Vec<(TransactionBody, Outcome)>;

impl Simulation {
    fn new(account_count: u32, item_count: u32) -> Self {
        Self::with_shards(account_count, item_count, 1)
    }

    fn with_shards(account_count: u32, item_count: u32, shard_count: u32) -> Self {
        let chain = TestChain::new(account_count, item_count, 1_000_000_000);
        let create_keyring = |index| {
            let shard = Shard::new(index, shard_count).unwrap();
            Arc::new(Keyring::new(Hash::ZERO, account_count).restrict_to_shard(shard))
        };
        let keyrings = (0..shard_count).map(create_keyring).collect();
        Self { chain, keyrings, mix: Mix::Default, now_ms: GENESIS_TIME_MS, next_salt: 0 }
    }

    fn create_body(
        &mut self,
        shard_index: usize,
        Request { sender, operation, group, preconditions, scoped_key }: Request,
    ) -> TransactionBody {
        self.next_salt += 1;
        let expiry = Height(self.chain.model.get_height().0 + 50);
        let mut body =
            TransactionBody::new(sender, expiry, self.next_salt, Amount(10_000), operation);
        body.extensions.extend(group.map(TransactionExtension::Group));
        body.extensions.extend(scoped_key.map(|key| TransactionExtension::ScopedKey(key.into())));
        for (index, keyring) in self.keyrings.iter().enumerate() {
            assert_eq!(
                keyring.find_seed(&self.chain.model, body.get_payer()).is_some(),
                index == shard_index
            );
        }
        body.with_preconditions(preconditions)
    }

    /// Executes the block that becomes visible now.
    fn finalize_block(
        &mut self,
        workloads: &mut [Workload],
        bodies: &[TransactionBody],
    ) -> Executions {
        let block = self.chain.execute_block(self.now_ms - FINALITY_MS, bodies);
        workloads.iter_mut().for_each(|workload| workload.observe_block(&self.chain.model, &block));
        block.executions.iter().map(|(body, receipt)| ((*body).clone(), receipt.outcome)).collect()
    }

    /// Offers load for `round_count` rounds. The rounds in `pause` produce no block.
    fn run_load(
        &mut self,
        seed: u64,
        rate: u32,
        round_count: u64,
        pause: Range<u64>,
    ) -> Executions {
        let (mut workloads, mut setup) = (Vec::new(), Vec::new());
        for (index, keyring) in self.keyrings.clone().into_iter().enumerate() {
            let TestChain { model, header, .. } = &self.chain;
            let shard_rate = keyring.get_shard().compute_share(rate);
            let mut workload =
                Workload::new(seed + index as u64, keyring, model, &header.parameters)
                    .with_mix(self.mix);
            let requests = workload.generate_setup(shard_rate, self.now_ms);
            setup.extend(requests.into_iter().map(|request| self.create_body(index, request)));
            workloads.push(workload);
        }
        self.now_ms += ROUND_MS + FINALITY_MS;
        assert_eq!(get_success_rate(&self.finalize_block(&mut workloads, &setup)), 1.0);

        let (mut executions, mut pending) = (Vec::new(), Vec::new());
        let count_requests = |duration_ms| (duration_ms * u64::from(rate) / 1000) as usize;
        for round in 0..=round_count {
            let request_count = if round < round_count { count_requests(ROUND_MS) } else { 0 };
            for index in 0..request_count as u64 {
                let now_ms = self.now_ms + index * 1000 / u64::from(rate);
                let shard_index = index as usize % workloads.len();
                let request = workloads[shard_index].generate_request(now_ms);
                pending.push(self.create_body(shard_index, request));
            }
            self.now_ms += ROUND_MS;
            if !pause.contains(&round) {
                let late_count = count_requests(FINALITY_MS + FORWARDING_MS).min(request_count);
                let bodies: Vec<_> = pending.drain(..pending.len() - late_count).collect();
                executions.extend(self.finalize_block(&mut workloads, &bodies));
            }
        }
        assert_eq!(executions.len(), count_requests(round_count * ROUND_MS));
        executions
    }
}

fn get_success_rate(executions: &Executions) -> f64 {
    let applied = executions.iter().filter(|(_, outcome)| matches!(outcome, Outcome::Applied(_)));
    applied.count() as f64 / executions.len() as f64
}

#[track_caller]
fn assert_mix(executions: &Executions) {
    use Operation::*;
    let mut shares = [0.0_f64; 3];
    for (body, _) in executions {
        let category = match body.operation {
            BuyTickets { .. } => 0,
            Transfer { .. } | CreateAccount { .. } | CreateDraw(_) | CancelDraw { .. } => 2,
            _ => 1,
        };
        shares[category] += 1.0 / executions.len() as f64;
    }
    let success_rate = get_success_rate(executions);
    println!("{} requests: shares {shares:.3?}, success rate {success_rate:.4}", executions.len());
    for (share, expected) in shares.iter().zip([0.6, 0.3, 0.1]) {
        assert!((share - expected).abs() < 0.04, "shares {shares:?}");
    }
    assert!(success_rate > 0.95, "success rate {success_rate}");
}

#[test]
fn holds_mix_for_each_allocation_rate_and_duration() {
    for (account_count, item_count, rate, round_count) in [
        (10_000, 20_000, 300, 12),
        (100, 100, 300, 1),
        (100, 0, 1000, 4),
        (100, 100, 12_000, 3),
        (1, 1, 300, 4),
    ] {
        assert_mix(&Simulation::new(account_count, item_count).run_load(
            1,
            rate,
            round_count,
            0..0,
        ));
    }
}

#[test]
fn holds_mix_on_second_run_with_same_seed() {
    let mut simulation = Simulation::new(100, 100);
    simulation.run_load(2, 300, 4, 0..0);
    assert_mix(&simulation.run_load(2, 300, 4, 0..0));
}

#[test]
fn holds_mix_through_pause() {
    let executions = Simulation::new(100, 100).run_load(3, 300, 20, 2..14);
    assert_mix(&executions);
}

#[test]
fn holds_mix_and_skew_in_concurrent_shards() {
    for (account_count, item_count, shard_count) in [(10_000, 20_000, 4), (101, 50, 7)] {
        let mut simulation = Simulation::with_shards(account_count, item_count, shard_count);
        let executions = simulation.run_load(7, 1200, 10, 0..0);
        assert_mix(&executions);
        for account in (0..shard_count).map(AccountId) {
            let sent_count = executions.iter().filter(|(body, _)| body.sender == account).count();
            assert!(
                sent_count * shard_count as usize > executions.len() / 25,
                "{account} is not busy"
            );
        }
    }
}

#[test]
fn divides_every_total_among_shards() {
    for (total, shard_count) in [(3000, 4), (3001, 7), (2, 5)] {
        let mut indices = Vec::new();
        for shard in (0..shard_count).map(|index| Shard::new(index, shard_count).unwrap()) {
            let ranks = 0..shard.compute_share(total);
            indices.extend(ranks.map(|rank| shard.get_index_at_rank(rank)));
        }
        indices.sort_unstable();
        assert_eq!(indices, (0..total).collect::<Vec<_>>());
    }
    assert!(Shard::new(4, 4).is_err() && Shard::new(0, 0).is_err());
}

#[test]
fn repeats_for_equal_seeds_only() {
    let run_seed = |seed| Simulation::new(100, 100).run_load(seed, 100, 3, 0..0);
    assert_eq!(run_seed(4), run_seed(4));
    assert_ne!(run_seed(4), run_seed(5));
}

#[test]
fn covers_every_operation_and_draw_ending() {
    let mut simulation = Simulation::new(1000, 1000);
    let executions = simulation.run_load(6, 300, 12, 0..0);
    let applied = executions.iter().filter(|(_, outcome)| matches!(outcome, Outcome::Applied(_)));
    let operations: HashSet<_> =
        applied.clone().map(|(body, _)| discriminant(&body.operation)).collect();
    assert_eq!(operations.len(), 10);
    assert!(applied.clone().any(|(body, _)| body.sender.0 >= 1000), "no new account sent");
    for failure in [Failure::ItemNotListed, Failure::SoldOut] {
        assert!(executions.iter().any(|(_, outcome)| *outcome == Outcome::Failed(failure)));
    }

    let endings: HashSet<_> = (simulation.chain.model.draws.get_records().iter())
        .filter(|draw| matches!(&draw.status, DrawStatus::Settled { winners, .. } if !winners.is_empty()))
        .map(|draw| {
            (draw.ticket_count == draw.terms.ticket_cap, matches!(draw.terms.prizes[0], Prize::Item(_)))
        })
        .collect();
    assert_eq!(endings.len(), 4, "(sold out, item prize) combinations: {endings:?}");

    let mut sender_counts = HashMap::<_, usize>::new();
    applied.for_each(|(body, _)| *sender_counts.entry(body.sender).or_default() += 1);
    assert!(sender_counts[&AccountId(0)] > 50 * executions.len() / 1000, "traffic is uniform");
}

#[test]
fn covers_groups_keys_royalties_tiers_and_refunds_in_the_extended_mix() {
    let mut simulation =
        Simulation { mix: Mix::Extended, ..Simulation::with_shards(1000, 1000, 2) };
    let executions = simulation.run_load(8, 300, 12, 0..0);
    let success_rate = get_success_rate(&executions);
    assert!(success_rate > 0.95, "success rate {success_rate}");
    let applied = executions.iter().filter(|(_, outcome)| matches!(outcome, Outcome::Applied(_)));
    let operations = || applied.clone().flat_map(|(body, _)| body.iter_operations());
    // All but the four of validators, and `BurnItem`.
    assert_eq!(operations().map(discriminant).collect::<HashSet<_>>().len(), 18);
    let sponsored = applied.clone().filter(|(body, _)| body.get_payer() != body.sender);
    assert!(sponsored.count() > executions.len() / 10);

    let model = &simulation.chain.model;
    assert!(operations().any(|operation| matches!(operation, Operation::BuyItem { item, .. }
        if model.items.get_records()[item.to_index()].edition.is_some())));
    let draws = || model.draws.get_records().iter().filter(|draw| draw.sum_revenue_shares().0 > 0);
    assert!(draws().any(|draw| matches!(draw.status, DrawStatus::Settled { .. })));
    assert!(draws().any(|draw| matches!(draw.status, DrawStatus::Refunded { .. })));
}

#[test]
fn covers_the_market_in_the_extended_mix() {
    let mut simulation =
        Simulation { mix: Mix::Extended, ..Simulation::with_shards(1000, 1000, 2) };
    // The second run starts from the grants and listings of the first.
    for (seed, pause) in [(9, 0..0), (11, 5..9)] {
        let mut executions = simulation.run_load(seed, 300, 16, pause);
        let total_count = executions.len();
        executions.retain(|(body, _)| body.uses_market());
        assert!(executions.len() > total_count / 6, "{} of {total_count}", executions.len());
        let success_rate = get_success_rate(&executions);
        println!("{} of {total_count} requests, success rate {success_rate:.4}", executions.len());
        assert!(success_rate > 0.95, "success rate {success_rate}");
        executions.retain(|(_, outcome)| matches!(outcome, Outcome::Applied(_)));
        let operations =
            executions.iter().filter_map(|(body, _)| body.operation.get_market_operation());
        assert_eq!(operations.map(discriminant).collect::<HashSet<_>>().len(), 16);
        assert!(executions.iter().any(|(body, _)| body.get_scoped_key().is_some()));
    }

    let model = &simulation.chain.model;
    let tables = model.market.tables.get_records().iter();
    let played_tables =
        tables.filter(|table| table.settled_count > 0 && table.status == TableStatus::Closed);
    assert_eq!(
        played_tables.map(|table| discriminant(&table.terms.kind)).collect::<HashSet<_>>().len(),
        2
    );
    let draws = || {
        model
            .draws
            .get_records()
            .iter()
            .filter(|draw| draw.get_asset() != AssetId::COIN && draw.ticket_count > 0)
    };
    assert!(draws().any(|draw| matches!(draw.status, DrawStatus::Refunded { .. })));
    assert!(draws().any(|draw| matches!(draw.status, DrawStatus::Settled { .. })
        && draw.rules.contains(&DrawRule::FixedOdds)));
}
