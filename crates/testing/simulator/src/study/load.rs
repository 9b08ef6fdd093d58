//! A network on shared hosts under phases of load and attack, with dials and admission limits.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_types::{Height, Parameters, TermId};

use super::clients::Clients;
use super::{Attacker, FAULTY_PERCENT, SharedHosts, Summary, TRANSACTION_BYTES, Target, Testbed};
use crate::cpu_model::{self, CpuModel};
use crate::{Simulation, SimulationConfig, Violation};

/// Time without CPU costs, in which the lanes start and their trees form.
const WARM_UP_DURATION: Duration = Duration::from_secs(12);
/// After the last phase, its clients wait for this long.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
const STEP_DURATION: Duration = Duration::from_millis(10);
/// The number of transactions that one padded entry stands for.
const TRANSACTIONS_PER_ENTRY: f64 = TRANSACTION_BYTES as f64 / cpu_model::TRANSACTION_BYTES as f64;

/// A period with a constant load.
#[derive(Debug, Clone, PartialEq)]
pub struct LoadPhase {
    /// Its length.
    pub duration: Duration,
    /// New transactions in each second.
    pub rate: u32,
    /// The roles whose holders an attacker pauses, up to 30% of the nodes.
    pub targets: Vec<Target>,
}

/// What happened in one phase.
#[derive(Debug, Clone, Default)]
pub struct PhaseReport {
    /// From the first submission to finality, for the phase's transactions that became final.
    pub final_time: Summary,
    /// The part of the phase's transactions that became final, in this phase or later.
    pub final_fraction: f64,
    /// Transactions that became final in each second of the phase.
    pub goodput: f64,
    /// Entries in the phase's blocks for each such transaction.
    pub entries_per_receipt: f64,
    /// The longest time without a new block that ended in the phase, or lasted at its end.
    pub max_block_gap: Duration,
    /// Standby terms that the phase's blocks name.
    pub standby_term_count: usize,
    /// Dials of all nodes.
    pub dial_count: u64,
    /// The CPU time that the nodes needed, as a part of what their hosts have.
    pub cpu_load: f64,
}

/// The inputs of one run.
#[derive(Debug, Clone)]
pub struct LoadStudy {
    /// Source of every key and delay.
    pub seed: u64,
    /// Number of validators.
    pub validator_count: usize,
    /// The chain's round interval, from which the size of a block follows.
    pub round_interval: Duration,
    /// Where the validators run.
    pub hosts: SharedHosts,
}

/// The samples of one phase.
#[derive(Default)]
struct Tally {
    start_time: Duration,
    client_count: usize,
    final_times: Vec<Duration>,
    receipt_count: usize,
    entry_count: usize,
    standby_terms: BTreeSet<TermId>,
    report: PhaseReport,
}

/// A run in progress. Its last tally is that of the current phase.
struct LoadRun {
    simulation: Simulation,
    clients: Clients,
    tallies: Vec<Tally>,
    /// The newest block that has been counted, and when it became final.
    last_block: (Height, Duration),
}

impl LoadStudy {
    /// Runs `phases` in order, and returns a report for each.
    pub fn measure_phases(&self, phases: &[LoadPhase]) -> Result<Vec<PhaseReport>, Violation> {
        let mut config = SimulationConfig::new(self.seed, self.validator_count);
        let round_interval_ms = self.round_interval.as_millis() as u64;
        config.parameters.round_interval_ms = round_interval_ms;
        config.parameters.max_block_bytes =
            Parameters::compute_default_block_bytes(round_interval_ms);
        let mut simulation = Testbed::from_config(&config).simulation;
        simulation.dial_model.is_enabled = true;
        simulation.run_for(WARM_UP_DURATION)?;
        simulation.cpu_model = CpuModel::new(self.validator_count, Some(self.hosts));
        let last_block = (simulation.get_final_height(), simulation.get_time());
        let mut run =
            LoadRun { simulation, clients: Clients::default(), tallies: Vec::new(), last_block };
        for phase in phases {
            run.run_phase(phase, self.hosts.cores_per_node * self.validator_count as f64)?;
        }
        let start_time = run.simulation.get_time();
        run.tallies.push(Tally { start_time, ..Tally::default() });
        while !run.clients.is_empty() && run.simulation.get_time() < start_time + DRAIN_TIMEOUT {
            run.run_step()?;
        }
        let create_report = |(tally, phase): (Tally, &LoadPhase)| PhaseReport {
            final_fraction: tally.final_times.len() as f64 / tally.client_count.max(1) as f64,
            final_time: Summary::new(tally.final_times),
            goodput: TRANSACTIONS_PER_ENTRY * tally.receipt_count as f64
                / phase.duration.as_secs_f64(),
            entries_per_receipt: tally.entry_count as f64 / tally.receipt_count.max(1) as f64,
            standby_term_count: tally.standby_terms.len(),
            ..tally.report
        };
        Ok(run.tallies.into_iter().zip(phases).map(create_report).collect())
    }
}

impl LoadRun {
    fn run_phase(&mut self, phase: &LoadPhase, core_count: f64) -> Result<(), Violation> {
        let start_time = self.simulation.get_time();
        self.tallies.push(Tally { start_time, ..Tally::default() });
        self.simulation.dial_model.dial_count = 0;
        let victim_count = self.simulation.nodes.len() * FAULTY_PERCENT / 100;
        let mut attacker = Attacker::new(phase.targets.clone(), victim_count, Vec::new());
        while let elapsed = self.simulation.get_time() - start_time
            && elapsed < phase.duration
        {
            if !phase.targets.is_empty() {
                attacker.pause_victims(&mut self.simulation);
            }
            let due_count = f64::from(phase.rate) * elapsed.as_secs_f64() / TRANSACTIONS_PER_ENTRY;
            while (self.get_tally().client_count as f64) < due_count {
                self.clients.add_client(&mut self.simulation);
                self.get_tally().client_count += 1;
            }
            self.run_step()?;
        }
        attacker.replace_victims(&mut self.simulation, BTreeSet::new());
        let cpu_time = self.simulation.cpu_model.take_total_time();
        let dial_count = self.simulation.dial_model.dial_count;
        let report = &mut self.get_tally().report;
        report.cpu_load = cpu_time.div_duration_f64(phase.duration) / core_count;
        report.dial_count = dial_count;
        Ok(())
    }

    fn run_step(&mut self) -> Result<(), Violation> {
        self.clients.poll_clients(&mut self.simulation)?;
        self.simulation.run_for(STEP_DURATION)?;
        let (now, chain_id) = (self.simulation.get_time(), self.simulation.get_state().chain_id);
        let gap = now - self.last_block.1;
        let report = &mut self.get_tally().report;
        report.max_block_gap = report.max_block_gap.max(gap);
        while let Some(final_block) = self.simulation.get_final_block(self.last_block.0.get_next())
        {
            let block = final_block.block.clone();
            self.last_block = (block.header.height, now);
            let terms = block.header.lanes.iter().map(|segment| segment.term);
            self.get_tally().standby_terms.extend(terms.filter(|term| term.is_standby()));
            for entry in block.iter_entries() {
                self.get_tally().entry_count += 1;
                if let Some(start_time) = self.clients.remove_client(&entry.compute_id(&chain_id)) {
                    self.get_tally().receipt_count += 1;
                    let tally =
                        self.tallies.iter_mut().rfind(|tally| tally.start_time <= start_time);
                    tally.expect("a client starts in a phase").final_times.push(now - start_time);
                }
            }
        }
        Ok(())
    }

    fn get_tally(&mut self) -> &mut Tally {
        self.tallies.last_mut().expect("a phase has started")
    }
}
