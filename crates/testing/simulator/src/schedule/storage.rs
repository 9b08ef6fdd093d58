//! Schedules with real keys that concentrate on disks, clocks, checkpoints and synchronization.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_history_store::{HistoryStore, RecordKind, SEGMENT_HEIGHT_COUNT};
use dervanta_node_core::store_confirmation;
use dervanta_types::{Height, MAX_BATCH_BYTES, PROTOCOL_VERSION};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{
    GROUP_LIFETIME, RECOVERY_TIMEOUT, REPLACED_COUNT, RESUMPTION_TIMEOUT, ROUND_INTERVAL_MS,
    Schedule,
};
use crate::clock::GENESIS_TIMESTAMP_MS;
use crate::inventory::{LOG_NAMES, RecordKey};
use crate::{
    Behaviour, Fault, NodeIndex, NodeSettings, Random, Simulation, SimulationConfig, Statistics,
    Violation,
};

/// A tip then expires after about a minute and a half.
const SHORT_EVIDENCE_PERIOD: u64 = 48;
/// Clients submit one transaction in each, and operators react to what has stopped.
const STEP_INTERVAL: Duration = Duration::from_secs(1);

impl Schedule {
    /// Without a `genesis_version`, the seed selects the protocol version of the genesis.
    pub(super) fn run_storage_schedule(
        mut random: Random,
        genesis_version: Option<u32>,
        is_tracing: bool,
    ) -> Result<Statistics, Violation> {
        let has_forgers = random.random_bool(0.15);
        let mut config = SimulationConfig { is_tracing, ..sample_config(has_forgers, &mut random) };
        config.protocol_version = genesis_version.unwrap_or(config.protocol_version);
        let mut schedule = Self::start(&config, random);
        // A log prunes whole segments of 32 heights.
        let height = Height(schedule.random.random_range(0..if has_forgers { 12 } else { 70 }));
        schedule.run_to_height(height)?;
        if has_forgers {
            schedule.replace_validators_and_forge()?;
        }
        for _ in 0..schedule.random.random_range(2..if has_forgers { 6 } else { 24 }) {
            for fault in schedule.sample_storage_faults()? {
                schedule.simulation.apply_fault(fault);
            }
            let delay_count = *[1, 4, 4, 12, 40].choose(&mut schedule.random).expect("not empty");
            let duration = schedule.sample_duration(delay_count);
            schedule.run_with_clients(duration)?;
        }
        // They follow the other faults, so that each seed keeps those.
        for _ in 0..schedule.random.random_range(0..3) {
            schedule.run_transient_read_errors()?;
        }
        schedule.require_recovery()
    }

    fn require_recovery(mut self) -> Result<Statistics, Violation> {
        self.simulation.end_faults();
        let (start_time, height) = (self.simulation.get_time(), self.simulation.get_final_height());
        self.run_to_height(height.get_next())?;
        let max_resumption_time = self.simulation.get_time() - start_time;
        // That block may date from before the faults, and leave the tip about to expire.
        self.run_to_height(Height(height.0 + 2))?;
        let is_current = |state: &Simulation| {
            state.iter_correct_nodes().all(|index| state.nodes[index].height > height)
        };
        self.run_with_operators(RECOVERY_TIMEOUT, "every node's catch-up", is_current)?;
        self.require_repair()?;
        self.simulation.run_until_recovered(RECOVERY_TIMEOUT)?;
        let max_recovery_time = self.simulation.get_time() - start_time;
        self.require_publication()?;
        let simulation = &mut self.simulation;
        for index in 0..simulation.nodes.len() {
            simulation.check_reads(index, (1..=simulation.get_final_height().0 + 1).map(Height))?;
            simulation.check_disk(index)?;
        }
        Ok(Statistics { max_resumption_time, max_recovery_time, ..simulation.get_statistics() })
    }

    /// Runs until every correct node has replaced what it lost. No client reads anything meanwhile,
    /// so the nodes must find the damage themselves.
    fn require_repair(&mut self) -> Result<(), Violation> {
        let deadline = self.simulation.get_time() + RECOVERY_TIMEOUT;
        for index in Vec::from_iter(self.simulation.iter_correct_nodes()) {
            while let Some((log, height)) = self.find_missing_record(index)? {
                if self.simulation.get_time() >= deadline {
                    let validator = self.simulation.nodes[index].id;
                    return Err(Violation::RecordNotRepaired { validator, log, height });
                }
                self.act_as_operators();
                self.simulation.run_for(4 * STEP_INTERVAL)?;
            }
        }
        Ok(())
    }

    /// Runs until the store has each record that a correct publisher holds of a complete segment.
    fn require_publication(&mut self) -> Result<(), Violation> {
        let (simulation, mut keys) = (&self.simulation, BTreeSet::new());
        let nodes = simulation.iter_correct_nodes().map(|index| &simulation.nodes[index]);
        for node in nodes.filter(|node| node.settings.has_history_directory) {
            let Some(chain) = node.get_chain() else { continue };
            let last_height =
                node.height.0.saturating_sub(1) / SEGMENT_HEIGHT_COUNT * SEGMENT_HEIGHT_COUNT;
            let heights = chain.stored.get_first_block_height()..=Height(last_height);
            keys.extend(node.inventory.records.iter().filter(|key| heights.contains(&key.1)));
        }
        let store =
            HistoryStore::new(simulation.history_stores[0].clone(), simulation.keys.get_chain_id());
        let is_published = |&(log_name, height): &RecordKey| {
            let kind = match log_name {
                "blocks" => RecordKind::Block,
                "results" => RecordKind::Results,
                _ => RecordKind::HistoryRecord,
            };
            matches!(store.read_record(height, kind, usize::MAX), Ok(Some(_)))
        };
        let condition = "the publication of every stored record";
        self.run_with_operators(RECOVERY_TIMEOUT, condition, |_| keys.iter().all(is_published))
    }

    /// An archive owes every record, and another node the blocks and history records that it says
    /// it retains. Each owes only those of the blocks that the intact node has without a gap.
    fn find_missing_record(&mut self, index: NodeIndex) -> Result<Option<RecordKey>, Violation> {
        [index, self.intact_node]
            .into_iter()
            .try_for_each(|index| self.simulation.check_disk(index))?;
        let (node, source) =
            (&self.simulation.nodes[index], &self.simulation.nodes[self.intact_node]);
        let is_archive = node.settings.is_archive;
        let chain = node.get_chain().filter(|_| !is_archive);
        let first_height = chain.map_or(Height(1), |chain| chain.stored.get_oldest_height());
        let heights = Vec::from_iter(
            (first_height.0..=node.height.min(source.height).0)
                .rev()
                .map(Height)
                .take_while(|&height| source.inventory.records.contains(&("blocks", height))),
        );
        // Only a replay from an earlier state yields results.
        let has_results = is_archive && heights.last() == Some(&Height(1));
        let logs = LOG_NAMES.into_iter().filter(|&log| log != "results" || has_results);
        let mut keys = logs.flat_map(|log| heights.iter().map(move |&height| (log, height)));
        Ok(keys.find(|key| !node.inventory.is_readable(key)))
    }

    pub(super) fn run_to_height(&mut self, height: Height) -> Result<(), Violation> {
        while self.simulation.get_final_height() < height {
            let old_height = self.simulation.get_final_height();
            let has_advanced = |state: &Simulation| state.get_final_height() > old_height;
            self.run_with_operators(RESUMPTION_TIMEOUT, "a final block", has_advanced)?;
        }
        Ok(())
    }

    /// Performs [`Simulation::run_until`] with clients and operators.
    pub(super) fn run_with_operators(
        &mut self,
        timeout: Duration,
        condition: &'static str,
        is_met: impl Fn(&Simulation) -> bool,
    ) -> Result<(), Violation> {
        let deadline = self.simulation.get_time() + timeout;
        while !is_met(&self.simulation) {
            if self.simulation.get_time() >= deadline {
                let node_states = self.simulation.describe_nodes();
                return Err(Violation::Timeout { timeout, condition, node_states });
            }
            self.act_as_operators();
            self.run_with_clients(STEP_INTERVAL)?;
        }
        Ok(())
    }

    pub(super) fn run_with_clients(&mut self, duration: Duration) -> Result<(), Violation> {
        let deadline = self.simulation.get_time() + duration;
        while self.simulation.get_time() < deadline {
            let entry_nodes = Vec::from_iter(self.simulation.iter_correct_nodes());
            let index = *entry_nodes.choose(&mut self.random).expect("most nodes are correct");
            self.simulation.submit_transaction(index);
            self.simulation.run_for(STEP_INTERVAL.min(deadline - self.simulation.get_time()))?;
        }
        Ok(())
    }

    /// Does only what the manual asks of operators. They install the release that a stopped node
    /// requests, and confirm the checkpoint of a chain that has paused beyond the evidence period.
    fn act_as_operators(&mut self) {
        let simulation = &mut self.simulation;
        let (state, header) = (simulation.get_state(), &simulation.genesis.directory.header);
        let now_ms = GENESIS_TIMESTAMP_MS + simulation.get_time().as_millis() as u64;
        let checkpoint =
            simulation.find_served_checkpoint().filter(|tip| tip.is_expired(header, now_ms));
        let needs_release = state.get_next_version() > PROTOCOL_VERSION;
        for index in 0..simulation.nodes.len() {
            let node = &mut simulation.nodes[index];
            if let Some(checkpoint) = checkpoint.filter(|_| !node.is_forger()) {
                store_confirmation(&node.get_key_directory(), checkpoint, None, now_ms)
                    .expect("no fault is armed");
            }
            if needs_release && node.process.is_none() && !node.settings.has_next_release {
                node.settings.has_next_release = true;
                simulation.apply_fault(Fault::Start(index));
            }
        }
    }
}

fn sample_config(has_forgers: bool, random: &mut Random) -> SimulationConfig {
    let validator_count = if has_forgers || random.random_bool(0.8) { 4 } else { 5 };
    let mut config = SimulationConfig::new(random.random(), validator_count);
    config.has_real_keys = true;
    config.spare_node_count = if has_forgers { REPLACED_COUNT } else { 0 };
    config.protocol_version = random.random_range(2..=8).min(PROTOCOL_VERSION);
    let parameters = &mut config.parameters;
    (parameters.round_interval_ms, parameters.epoch_length) = (ROUND_INTERVAL_MS, 4);
    parameters.max_block_bytes = 2 * MAX_BATCH_BYTES as u32;
    (parameters.group_count, parameters.upgrade_notice_period) = (2, 30);
    (parameters.dkg_phase_length, parameters.activation_delay) = (4, 3);
    if has_forgers || random.random_bool(0.3) {
        parameters.group_lifetime = GROUP_LIFETIME;
    }
    if has_forgers || random.random_bool(0.3) {
        parameters.evidence_period = SHORT_EVIDENCE_PERIOD;
    }
    // A node replays the blocks of an archive if they are smaller than a snapshot.
    let has_archives = random.random_bool(0.6);
    let has_upgrade = !has_forgers && random.random_bool(0.25);
    for index in 0..validator_count + config.spare_node_count {
        let settings = NodeSettings {
            // The intact node is the first, or the first that joins.
            is_archive: has_archives && (index % 4 == 0 || random.random_bool(0.5)),
            snapshot_interval: random.random_range(4..=16),
            retained_block_count: random.random_range(0..24),
            has_eager_compaction: random.random_bool(0.3),
            has_history_directory: random.random_bool(0.3),
            has_history_urls: random.random_bool(0.3),
            // The last of five nodes lacks the release until the version is active.
            has_next_release: has_upgrade && index < 4,
        };
        config.node_settings.insert(index, settings);
    }
    if !has_forgers && random.random_bool(0.2) {
        config.corruptions.insert(validator_count - 1, [Behaviour::FalseSync].into());
    }
    config
}
