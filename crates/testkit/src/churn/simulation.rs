//! The validators, owners and proposers that drive the state machine.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use dervanta_crypto::{Ed25519Signature, Hash};
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::{
    BlockContext, Event, Identity, MAX_DEALER_COUNT, Membership, Phase, ValidatorStage,
};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::arithmetic::{NullArithmetic, create_dealing, create_genesis_group};
use super::{ChurnConfig, ChurnReport};

const CHAIN_ID: ChainId = ChainId([1; 32]);
const OWNER: AccountId = AccountId(0);
const ADDRESS: &str = "validator.example:7000";
const HOUR_MS: u64 = 3_600_000;
/// Heights after the start of a phase at which members send their transactions.
const RESPONSE_DELAY: u64 = 2;

/// Runs `config.height_count` blocks.
pub fn simulate_churn(config: &ChurnConfig) -> Result<ChurnReport> {
    let mut random = ChaCha8Rng::seed_from_u64(config.seed);
    let membership = create_genesis(config, &mut random)?;
    let mut simulation = Simulation {
        config,
        random,
        membership,
        crashed_ids: Bitmap::default(),
        signers: Bitmap::default(),
        pending_transactions: VecDeque::new(),
        exit_request_heights: BTreeMap::new(),
        report: ChurnReport {
            height_count: config.height_count,
            min_active_group_count: usize::MAX,
            min_margin: i64::MAX,
            ..ChurnReport::default()
        },
    };
    for height in (1..=config.height_count).map(Height) {
        simulation.run_height(height)?;
    }
    Ok(simulation.report)
}

fn create_genesis(config: &ChurnConfig, random: &mut ChaCha8Rng) -> Result<Membership> {
    let registrations = (0..config.validator_count)
        .map(|_| Identity::from_seed(&random.random()).create_registration(ADDRESS.into(), OWNER))
        .collect();
    let ceremony = Ceremony::new(config.parameters.clone(), registrations, MAX_DEALER_COUNT)?;
    let plans = ceremony.list_group_ids().into_iter().map(|id| ceremony.plan_group(id));
    let groups = plans.map(|plan| create_genesis_group(&plan)).collect();
    Ok(ceremony.finish(groups)?.membership)
}

struct Simulation<'a> {
    config: &'a ChurnConfig,
    random: ChaCha8Rng,
    membership: Membership,
    crashed_ids: Bitmap,
    /// The positions of the running validators in the set of the last executed height.
    signers: Bitmap,
    pending_transactions: VecDeque<ValidatorTransaction>,
    exit_request_heights: BTreeMap<ValidatorId, Height>,
    report: ChurnReport,
}

impl Simulation<'_> {
    fn run_height(&mut self, height: Height) -> Result<()> {
        let (bond_requests, exit_ids) = self.sample_requests(height);
        self.send_key_setup_transactions(height);
        let transactions = self.fill_block();
        let context = BlockContext {
            chain_id: CHAIN_ID,
            height,
            randomness: Hash(self.random.random()),
            parent_signers: Some(&self.signers),
            is_parent_certified: true,
            lanes: &[],
        };

        let start_time = Instant::now();
        let mut execution = self.membership.begin_block_with(&context, &NullArithmetic);
        for request in &bond_requests {
            execution.bond_validator(OWNER, request)?;
        }
        for &id in &exit_ids {
            execution.request_exit(OWNER, id)?;
        }
        let events = execution.finish_block(transactions.iter());
        std::hint::black_box(self.membership.compute_hash());
        self.report.total_execution_time += start_time.elapsed();

        let is_new_epoch =
            height.0 == 1 || height.0.is_multiple_of(self.config.parameters.epoch_length);
        if is_new_epoch {
            self.crash_validators(height);
        }
        if is_new_epoch || events.iter().any(|event| matches!(event, Event::Activated { .. })) {
            self.record_margins(height);
        }
        self.record_events(height, &events);
        Ok(())
    }

    /// Gives each second of the round the same chance of a request.
    fn sample_requests(&mut self, height: Height) -> (Vec<BondRequest>, Vec<ValidatorId>) {
        let ChurnConfig { requests_per_hour, exit_percent, parameters, .. } = self.config;
        let trial_count = parameters.round_interval_ms.div_ceil(1000);
        let probability = (u64::from(*requests_per_hour) * parameters.round_interval_ms) as f64
            / (HOUR_MS * trial_count) as f64;
        let (mut bond_requests, mut exit_ids) = (Vec::new(), Vec::new());
        for _ in 0..trial_count {
            if !self.random.random_bool(probability.min(1.0)) {
                continue;
            }
            if self.random.random_range(0..100) >= *exit_percent {
                let identity = Identity::from_seed(&self.random.random());
                bond_requests.push(identity.create_bond_request(&CHAIN_ID, OWNER, ADDRESS.into()));
                continue;
            }
            let active_ids: Vec<_> = (self.membership.get_validator_set(height).iter().copied())
                .filter(|&id| {
                    let status = self.membership.get_validator_status(id);
                    status.is_some_and(|status| status.stage == ValidatorStage::Active)
                        && !exit_ids.contains(&id)
                })
                .collect();
            if let Some(&id) = active_ids.choose(&mut self.random) {
                self.exit_request_heights.insert(id, height);
                exit_ids.push(id);
            }
        }
        (bond_requests, exit_ids)
    }

    fn send_key_setup_transactions(&mut self, height: Height) {
        for setup in self.membership.get_key_setups() {
            let (plan, group_id) = (setup.get_plan(), setup.get_group_id());
            let is_due = |phase_start: Height| phase_start.0 + RESPONSE_DELAY == height.0;
            let (operation, senders): (_, Vec<_>) = match setup.get_phase() {
                Phase::Deal if is_due(setup.get_start_height()) => {
                    let dealing = Arc::new(create_dealing(plan.get_dkg_parameters()));
                    let get_member = |&index: &u16| plan.get_members()[usize::from(index)];
                    let dealers = plan.get_dealer_indices().iter().map(get_member);
                    (ValidatorOperation::Deal { group_id, dealing }, dealers.collect())
                }
                Phase::Report if is_due(setup.get_deal_deadline()) => {
                    let report = ValidatorOperation::Report { group_id, complaints: Vec::new() };
                    (report, plan.get_members().to_vec())
                }
                _ => continue,
            };
            for validator in
                senders.into_iter().filter(|id| !self.crashed_ids.contains(id.to_index()))
            {
                let operation = operation.clone();
                self.pending_transactions.push_back(ValidatorTransaction {
                    body: ValidatorTransactionBody { validator, signed_height: height, operation },
                    signature: Ed25519Signature([0; 64]),
                });
            }
        }
    }

    fn fill_block(&mut self) -> Vec<ValidatorTransaction> {
        let budget_bytes = self.config.parameters.get_key_setup_budget() as usize;
        let (mut transactions, mut block_bytes) = (Vec::new(), 0);
        while let Some(transaction) = self.pending_transactions.pop_front() {
            if !self.membership.is_useful(&transaction) {
                continue;
            }
            let size_bytes = get_encoded_size(&transaction);
            if block_bytes + size_bytes > budget_bytes {
                self.pending_transactions.push_front(transaction);
                break;
            }
            block_bytes += size_bytes;
            transactions.push(transaction);
        }
        self.report.total_key_setup_bytes += block_bytes as u64;
        self.report.max_key_setup_bytes = self.report.max_key_setup_bytes.max(block_bytes as u64);
        transactions
    }

    fn crash_validators(&mut self, height: Height) {
        let validator_set = self.membership.get_validator_set(height);
        let running_ids: Vec<_> =
            validator_set.iter().filter(|id| !self.crashed_ids.contains(id.to_index())).collect();
        let expected_count = validator_set.len() * self.config.crashed_percent as usize / 100;
        let missing_count = expected_count.saturating_sub(validator_set.len() - running_ids.len());
        for id in running_ids.sample(&mut self.random, missing_count) {
            self.crashed_ids.insert(id.to_index());
        }
        self.signers = (0..validator_set.len())
            .filter(|&position| !self.crashed_ids.contains(validator_set[position].to_index()))
            .collect();
        self.report.final_validator_count = validator_set.len();
    }

    fn record_margins(&mut self, height: Height) {
        let live_ids: Bitmap = (self.membership.get_validator_set(height).iter())
            .map(|id| id.to_index())
            .filter(|&index| !self.crashed_ids.contains(index))
            .collect();
        for group in self.membership.get_active_groups() {
            let live_members = group.members.iter().filter(|id| live_ids.contains(id.to_index()));
            let margin = live_members.count() as i64 - group.get_threshold() as i64;
            self.report.min_margin = self.report.min_margin.min(margin);
        }
    }

    fn record_events(&mut self, height: Height, events: &[Event]) {
        let (report, group_count) = (&mut self.report, self.membership.get_active_groups().len());
        report.min_active_group_count = report.min_active_group_count.min(group_count);
        report.max_active_group_count = report.max_active_group_count.max(group_count);
        for event in events {
            match event {
                Event::Joined { .. } => report.join_count += 1,
                Event::Ejected { validator, .. } => {
                    report.ejection_count += 1;
                    self.exit_request_heights.remove(validator);
                }
                Event::Exited { validator } => {
                    if let Some(request_height) = self.exit_request_heights.remove(validator) {
                        report.exit_count += 1;
                        report.max_exit_delay =
                            report.max_exit_delay.max(height.0 - request_height.0);
                    }
                }
                Event::DkgStarted { .. } => report.started_dkg_count += 1,
                Event::Discarded { .. } => report.discarded_dkg_count += 1,
                _ => {}
            }
        }
    }
}
