//! The loop over heights, the owners' requests, and the statistics.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::Result;
use dervanta_crypto::Hash;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::{
    Event, Identity, MAX_DEALER_COUNT, Membership, MembershipContext, ValidatorStage,
};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::arithmetic::{NullArithmetic, create_genesis_group, is_bad_share};
use super::attacks::Adversary;
use super::lanes::Lanes;
use super::members::Members;
use super::{CHAIN_ID, ChurnConfig, ChurnReport, Condition, Population};

const OWNER: AccountId = AccountId(0);
const ADDRESS: &str = "validator.example:7000";
const HOUR_MS: u64 = 3_600_000;
/// One in this many validators is in no certificate, so it depends on its heartbeats.
const SLOW_VOTER_INTERVAL: u32 = 101;

/// Runs `config.height_count` blocks.
pub fn simulate_churn(config: &ChurnConfig) -> Result<ChurnReport> {
    let mut random = ChaCha8Rng::seed_from_u64(config.seed);
    let membership = create_genesis(config, &mut random)?;
    let get_condition = |index: u32| {
        if index % 100 < config.faulty_percent { Condition::Faulty } else { Condition::Correct }
    };
    let mut simulation = Simulation {
        config,
        random,
        membership,
        population: Population((0..config.validator_count).map(get_condition).collect()),
        signers: Bitmap::default(),
        members: Members::default(),
        lanes: Lanes::default(),
        unreplaced_faulty_count: 0,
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
    population: Population,
    /// The positions of the running validators in the set of the last executed height.
    signers: Bitmap,
    members: Members,
    lanes: Lanes,
    /// Number of slashed validators whose replacement is not bonded yet.
    unreplaced_faulty_count: u32,
    exit_request_heights: BTreeMap<ValidatorId, Height>,
    report: ChurnReport,
}

impl Simulation<'_> {
    fn run_height(&mut self, height: Height) -> Result<()> {
        let (bond_requests, exit_ids) = self.sample_requests(height);
        let Self { config, membership, population, members, lanes, random, report, .. } = self;
        let adversary = Adversary { attacks: &config.attacks, membership, population };
        let correct_transactions =
            members.list_correct_transactions(membership, population, |group_id| {
                adversary.isolates_victims(group_id)
            });
        let faulty_transactions = adversary.list_transactions(members);
        let submissions = [&correct_transactions[..], &faulty_transactions];
        let transactions = lanes.fill_block(membership, population, submissions, random);
        let key_setup_bytes = (transactions.iter())
            .filter(|transaction| transaction.body.operation.is_key_setup())
            .map(|transaction| get_encoded_size(transaction) as u64)
            .sum();
        report.total_key_setup_bytes += key_setup_bytes;
        report.max_key_setup_bytes = report.max_key_setup_bytes.max(key_setup_bytes);
        let context = MembershipContext {
            chain_id: CHAIN_ID,
            height,
            confirmed_time_ms: height.0 * self.config.parameters.round_interval_ms,
            randomness: Hash(self.random.random()),
            parent_signers: Some(&self.signers),
            is_parent_certified: true,
            block: None,
        };

        let start_time = Instant::now();
        let mut execution = self.membership.begin_block_with(&context, &NullArithmetic);
        for request in &bond_requests {
            execution.bond_validator(OWNER, request)?;
        }
        for &id in &exit_ids {
            match execution.request_exit(OWNER, id) {
                // The start of this block has ejected the validator.
                Err(Failure::AlreadyLeaving) => drop(self.exit_request_heights.remove(&id)),
                result => result?,
            }
        }
        let events = execution.finish_block(transactions.into_iter());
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
        if self.unreplaced_faulty_count > 0 {
            self.unreplaced_faulty_count -= 1;
            bond_requests.push(self.create_bond_request(Condition::Faulty));
        }
        for _ in 0..trial_count {
            if !self.random.random_bool(probability.min(1.0)) {
                continue;
            }
            if self.random.random_range(0..100) >= *exit_percent {
                bond_requests.push(self.create_bond_request(Condition::Correct));
                continue;
            }
            let active_ids: Vec<_> = (self.membership.get_validator_set(height).iter().copied())
                .filter(|&id| {
                    let status = self.membership.get_validator_status(id);
                    status.is_some_and(|status| status.stage == ValidatorStage::Active)
                        && self.population.get_condition(id) != Condition::Faulty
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

    fn create_bond_request(&mut self, condition: Condition) -> BondRequest {
        self.population.0.push(condition);
        let identity = Identity::from_seed(&self.random.random());
        identity.create_bond_request(&CHAIN_ID, OWNER, ADDRESS.into())
    }

    fn crash_validators(&mut self, height: Height) {
        let validator_set = self.membership.get_validator_set(height);
        let list_ids = |condition| -> Vec<_> {
            let ids = validator_set.iter().copied();
            ids.filter(|&id| self.population.get_condition(id) == condition).collect()
        };
        let expected_count = validator_set.len() * self.config.crashed_percent as usize / 100;
        let missing_count = expected_count.saturating_sub(list_ids(Condition::Crashed).len());
        for id in list_ids(Condition::Correct).sample(&mut self.random, missing_count) {
            self.population.0[id.to_index()] = Condition::Crashed;
        }
        let is_signer = |id: ValidatorId| match self.population.get_condition(id) {
            Condition::Correct => !id.0.is_multiple_of(SLOW_VOTER_INTERVAL),
            Condition::Crashed => false,
            Condition::Faulty => true,
        };
        self.signers = (0..validator_set.len())
            .filter(|&position| is_signer(validator_set[position]))
            .collect();
        self.report.final_validator_count = validator_set.len();
    }

    fn record_margins(&mut self, height: Height) {
        let correct_ids: Bitmap = (self.membership.get_validator_set(height).iter())
            .filter(|&&id| self.population.get_condition(id) == Condition::Correct)
            .map(|id| id.to_index())
            .collect();
        for group in self.membership.get_active_groups() {
            let signers = (group.members.iter().zip(&group.combined_dealing.encrypted_shares))
                .filter(|(id, share)| correct_ids.contains(id.to_index()) && !is_bad_share(share));
            let margin = signers.count() as i64 - group.get_threshold() as i64;
            self.report.min_margin = self.report.min_margin.min(margin);
        }
    }

    fn record_events(&mut self, height: Height, events: &[Event]) {
        let (report, group_count) = (&mut self.report, self.membership.get_active_groups().len());
        report.min_active_group_count = report.min_active_group_count.min(group_count);
        report.max_active_group_count = report.max_active_group_count.max(group_count);
        for event in events {
            self.members.record_event(event);
            if let Event::Ejected { validator, .. } | Event::Slashed { validator, .. } = *event {
                let is_correct = self.population.get_condition(validator) == Condition::Correct;
                report.penalized_correct_count += u64::from(is_correct);
            }
            match event {
                Event::Slashed { .. } => {
                    report.slashing_count += 1;
                    self.unreplaced_faulty_count += 1;
                }
                Event::Joined { .. } => report.join_count += 1,
                Event::Ejected { validator, .. }
                    if self.membership.get_validator_set(height.get_next()).contains(validator) =>
                {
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
