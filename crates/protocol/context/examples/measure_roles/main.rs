//! Measures each consensus role with the traffic of a large network, on one core and with real keys.
//!
//! `cargo run --release -p dervanta-context --example measure_roles -- [validator_count]
//! [repetition_count]`
//!
//! Each line has the messages that the role receives, its CPU time, when it sends its result, and
//! when it would if computation were free. Times are the best of the repetitions, and omit the
//! transport.

mod fixture;
mod run;

use std::time::Duration;

use dervanta_consensus::*;
use dervanta_crypto::{BlsSignature, Hash, Sampler};
use dervanta_types::encoding::hash_value;
use dervanta_types::*;

use crate::fixture::{CHAIN_ID, Fixture};
use crate::run::{Arrival, Outcome, read_cpu_time, run_replica};

const BLOCK_ID: BlockId = BlockId([1; 32]);
const PREPARE: Vote = Vote { height: Height(1), view: View(0), kind: VoteKind::Prepare(BLOCK_ID) };
/// One-way delay between each sector and the measured collector.
const SECTOR_DELAYS_MS: [u64; 8] = [10, 35, 40, 50, 60, 80, 100, 110];
/// Mean of the exponential delay after which a validator signs.
const MEAN_SIGNING_DELAY: Duration = Duration::from_millis(30);

/// What 30% of the validators do.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Scenario {
    Healthy,
    Crashed,
    /// They send invalid signatures at once, and as aggregators claim their whole row.
    Invalid,
}

impl Scenario {
    fn get_behaviour(self, id: ValidatorId) -> Self {
        if sample_fraction("example/faulty", id) < 0.3 { self } else { Self::Healthy }
    }
}

fn sample_fraction(domain: &'static str, id: ValidatorId) -> f64 {
    (Sampler::new(hash_value(domain, &id)).sample_below(1_000_000) + 1) as f64 / 1e6
}

fn sample_signing_time(step: &'static str, id: ValidatorId) -> Duration {
    MEAN_SIGNING_DELAY.mul_f64(sample_fraction(step, id).ln().abs())
}

struct Benchmark {
    fixture: Fixture,
    grid: Grid,
    beacon: BlsSignature,
    notarization: Notarization,
    /// The signatures of [`PREPARE`], by position.
    votes: Vec<BlsSignature>,
    repetition_count: u32,
}

impl Benchmark {
    fn new(validator_count: u32, repetition_count: u32) -> Self {
        let fixture = Fixture::new(validator_count);
        let Vote { height, view, .. } = PREPARE;
        let signature = fixture
            .sign_as_group(&compute_notarization_message(&CHAIN_ID, height, view, &BLOCK_ID));
        Self {
            grid: Grid::new(fixture.get_ids().len()),
            beacon: fixture.sign_as_group(&compute_beacon_message(&CHAIN_ID, height, None)),
            notarization: Notarization { height, view, block_id: BLOCK_ID, signature },
            votes: fixture.sign_votes(PREPARE),
            fixture,
            repetition_count,
        }
    }

    fn get_randomness(&self) -> Hash {
        compute_randomness(&CHAIN_ID, Some(&self.beacon))
    }

    fn get_vote_roles(&self, id: ValidatorId) -> VoteRoles {
        VoteRoles::new(&CHAIN_ID, &self.fixture.context, id, &self.get_randomness())
    }

    /// Returns the delay from `id` to the collector, with up to 5 ms for its own link.
    fn get_delay(&self, id: ValidatorId) -> Duration {
        let position = self.fixture.context.validators.get_position(id).unwrap();
        Duration::from_millis(SECTOR_DELAYS_MS[self.grid.get_sector(position)])
            + Duration::from_millis(5).mul_f64(sample_fraction("example/link", id))
    }

    fn run_role(&self, id: ValidatorId, arrivals: &[Arrival], charges_time: bool) -> Outcome {
        let artifacts =
            [Artifact::Beacon(Height(1), self.beacon), Artifact::Notarization(self.notarization)];
        run_replica(&mut self.fixture.start_replica(id, &artifacts), arrivals, charges_time)
    }

    fn measure_collector(&self, role: &str, id: ValidatorId, arrivals: &[Arrival]) {
        let (keys, positions) =
            (self.fixture.context.validators.get_keys(), Vec::from_iter(0..self.votes.len()));
        let run_once = |charges_time| {
            // Replaces the key sum of the previous repetition, which would make this one's free.
            keys.verify_votes(&positions, &Hash::ZERO, &self.beacon);
            let Outcome { busy_time, sent_messages } = self.run_role(id, arrivals, charges_time);
            let result = sent_messages.iter().find(|sent| matches!(sent.1, Message::Artifact(..)));
            (result.expect("the collector has a result").0, busy_time)
        };
        let (time, busy_time) = (0..self.repetition_count).map(|_| run_once(true)).min().unwrap();
        let (count, min_time) = (arrivals.len(), run_once(false).0);
        println!(
            "  {role}: {count} messages, CPU {busy_time:.1?}, result at {time:.1?}, floor {min_time:.1?}"
        );
    }

    fn measure_share_collector(&self, scenario: Scenario) {
        let roles = GroupRoles::select_group(&self.fixture.context, &self.get_randomness());
        let message = compute_beacon_message(&CHAIN_ID, Height(2), Some(&self.beacon));
        let create_message = |share| Message::Share(Subject::Beacon(Height(2)), share);
        let shares = roles.group.members.iter().zip(self.fixture.sign_shares(&message));
        let arrivals = shares.filter_map(|(&id, share)| match scenario.get_behaviour(id) {
            Scenario::Healthy => Some((
                sample_signing_time("example/share", id) + self.get_delay(id),
                id,
                create_message(share),
            )),
            Scenario::Crashed => None,
            Scenario::Invalid => Some((self.get_delay(id), id, create_message(self.beacon))),
        });
        self.measure_collector(
            "share collector",
            find_correct_id(&roles.collectors),
            &Vec::from_iter(arrivals),
        );
    }

    fn list_row_votes(&self, scenario: Scenario, step: &'static str, row: usize) -> Vec<Arrival> {
        let voters = self
            .grid
            .iter_row(row)
            .map(|position| (self.fixture.get_ids()[position], self.votes[position]));
        Vec::from_iter(voters.filter_map(|(id, signature)| match scenario.get_behaviour(id) {
            Scenario::Healthy => {
                Some((sample_signing_time(step, id), id, Message::Vote(PREPARE, signature)))
            }
            Scenario::Crashed => None,
            Scenario::Invalid => Some((Duration::ZERO, id, Message::Vote(PREPARE, self.beacon))),
        }))
    }

    /// Runs one aggregator of each row, and sends its reports from all of that row's aggregators.
    /// Also returns the median CPU time of an aggregator.
    fn list_row_sums(&self, scenario: Scenario, step: &'static str) -> (Vec<Arrival>, Duration) {
        let (ids, mut arrivals, mut busy_times) = (self.fixture.get_ids(), Vec::new(), Vec::new());
        for row in self.grid.iter_column(0) {
            let aggregators = self.get_vote_roles(ids[row]).aggregators;
            let mut outcome = self.run_role(
                find_correct_id(&aggregators),
                &self.list_row_votes(scenario, step, row),
                true,
            );
            outcome.sent_messages.retain(|sent| matches!(sent.1, Message::RowAggregate { .. }));
            busy_times.push(outcome.busy_time);
            let columns = (0..self.grid.iter_row(row).len()).collect();
            let invalid_reports = [(
                Duration::ZERO,
                Message::RowAggregate {
                    vote: PREPARE,
                    columns,
                    signature: self.beacon,
                    shard_signatures: vec![],
                },
            )];
            for &id in aggregators.get_primary_ids() {
                let reports = match scenario.get_behaviour(id) {
                    Scenario::Healthy => &outcome.sent_messages[..],
                    Scenario::Crashed => &[],
                    Scenario::Invalid => &invalid_reports,
                };
                arrivals.extend(
                    reports
                        .iter()
                        .map(|(time, report)| (*time + self.get_delay(id), id, report.clone())),
                );
            }
        }
        busy_times.sort_unstable();
        (arrivals, busy_times[busy_times.len() / 2])
    }

    fn measure_vote_path(&self, scenario: Scenario) {
        let id = find_correct_id(&self.get_vote_roles(ValidatorId(0)).collectors);
        let steps =
            ["example/prepare", "example/commit"].map(|step| self.list_row_sums(scenario, step));
        println!("  aggregator: median CPU {:.1?}", steps[0].1);
        self.measure_collector("vote collector", id, &steps[0].0);
        self.measure_ordinary_validator(steps.map(|(arrivals, _)| {
            let mut messages = self.run_role(id, &arrivals, false).sent_messages.into_iter();
            let signers = messages.find_map(|(_, message)| match message {
                Message::Artifact(_, Artifact::NotarizedCertificate(held, _)) => Some(held.signers),
                _ => None,
            });
            signers.expect("the collector has a result")
        }));
    }

    /// Measures the steps of a height whose cost depends on the number of validators.
    fn measure_ordinary_validator(&self, [prepare_signers, commit_signers]: [Bitmap; 2]) {
        let commit = self.fixture.create_certificate(
            Vote { kind: VoteKind::Commit(BLOCK_ID), ..PREPARE },
            commit_signers,
        );
        let prepare = Artifact::NotarizedCertificate(
            self.fixture.create_certificate(PREPARE, prepare_signers),
            self.notarization.signature,
        );
        let mut context = Box::new(self.fixture.context.clone());
        (context.parent.statement.height, context.parent.beacon) = (Height(1), Some(self.beacon));
        context.parent.certificate = Some(commit.clone());
        let create_input =
            |artifact| Input::Message(ValidatorId(1), Message::Artifact(Route::Leaf, artifact));
        let mut durations = [Duration::MAX; 4];
        for _ in 0..self.repetition_count {
            let mut replica = self.fixture.start_replica(ValidatorId(0), &[]);
            let inputs = [
                create_input(Artifact::Beacon(Height(1), self.beacon)),
                create_input(prepare.clone()),
                create_input(Artifact::Certificate(commit.clone())),
                Input::Executed(context.clone()),
            ];
            for (input, duration) in inputs.into_iter().zip(&mut durations) {
                let start = read_cpu_time();
                replica.handle_input(Now::default(), input);
                let actions = replica.poll_actions(Now::default());
                *duration = (read_cpu_time() - start).min(*duration);
                assert!(!actions.iter().any(|action| matches!(action, Action::BanPeer { .. })));
            }
        }
        for (step, duration) in
            ["beacon and roles", "prepare certificate", "commit certificate", "next height"]
                .iter()
                .zip(durations)
        {
            println!("  any validator, {step}: CPU {duration:.2?}");
        }
    }
}

fn find_correct_id(recipients: &Recipients) -> ValidatorId {
    let is_correct = |&id: &ValidatorId| Scenario::Invalid.get_behaviour(id) == Scenario::Healthy;
    recipients.get_all_ids().iter().copied().find(is_correct).expect("a recipient is correct")
}

fn main() {
    let mut arguments =
        std::env::args().skip(1).map(|text| text.parse().expect("arguments are integers"));
    let benchmark =
        Benchmark::new(arguments.next().unwrap_or(10_000), arguments.next().unwrap_or(5));
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
        for scenario in [Scenario::Healthy, Scenario::Crashed, Scenario::Invalid] {
            println!("{scenario:?}");
            benchmark.measure_share_collector(scenario);
            benchmark.measure_vote_path(scenario);
        }
    });
}
