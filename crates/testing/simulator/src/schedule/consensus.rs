//! Schedules that concentrate on faulty validators, the network and the safety log.

use clap::ValueEnum;
use dervanta_types::{Height, MAX_BATCH_BYTES};
use rand::RngExt;
use rand::seq::{IndexedRandom, index};

use super::{
    GROUP_LIFETIME, RECOVERY_TIMEOUT, RESUMPTION_TIMEOUT, ROUND_INTERVAL_MS, Schedule,
    sample_subset,
};
use crate::node::Node;
use crate::{
    Behaviour, Corruption, Fault, LinkQuality, MessageClass, NodeIndex, NodeSettings, Random,
    Simulation, SimulationConfig, Statistics, Violation,
};

const MAX_CLOCK_OFFSET_MS: i64 = 10_000;

impl Schedule {
    pub(super) fn generate(mut random: Random, has_real_keys: bool, is_tracing: bool) -> Self {
        let validator_count = match random.random_range(0..100) {
            0 if !has_real_keys => random.random_range(16..=40),
            1..40 => 4,
            _ => random.random_range(5..=10),
        };
        let mut config =
            Self::sample_config(validator_count, has_real_keys, is_tracing, &mut random);
        let max_faulty_count = validator_count * 3 / 10;
        let faulty_count = random.random_range(0..=2 * max_faulty_count).min(max_faulty_count);
        // Validators with the same behaviour reinforce each other.
        let mut corruption = sample_corruption(&config, &mut random);
        for index in index::sample(&mut random, validator_count, faulty_count) {
            if random.random_bool(0.3) {
                corruption = sample_corruption(&config, &mut random);
            }
            config.corruptions.insert(index, corruption.clone());
        }
        for index in 0..validator_count {
            let settings = NodeSettings {
                has_eager_compaction: random.random_bool(0.3),
                ..config.get_node_settings(index)
            };
            config.node_settings.insert(index, settings);
        }
        Self::start(&config, random)
    }

    pub(super) fn sample_config(
        validator_count: usize,
        has_real_keys: bool,
        is_tracing: bool,
        random: &mut Random,
    ) -> SimulationConfig {
        let mut config = SimulationConfig::new(random.random(), validator_count);
        (config.is_tracing, config.has_real_keys) = (is_tracing, has_real_keys);
        config.parameters.round_interval_ms = ROUND_INTERVAL_MS;
        // A padding producer fills its share of every block.
        config.parameters.max_block_bytes = random.random_range(1..=4) * MAX_BATCH_BYTES as u32;
        config.parameters.epoch_length = random.random_range(2..12);
        if has_real_keys {
            // A sampled group of a few members could have a faulty majority, so each has all.
            let parameters = &mut config.parameters;
            (parameters.group_count, parameters.group_lifetime) = (2, GROUP_LIFETIME);
            (parameters.dkg_phase_length, parameters.activation_delay) = (4, 3);
        } else if random.random() {
            config.parameters.group_size =
                random.random_range(3..=3.max(validator_count / 2)) as u16;
        }
        config
    }

    pub(super) fn run_faults_and_recovery(mut self) -> Result<Statistics, Violation> {
        let has_real_keys = self.simulation.keys.are_real();
        if has_real_keys {
            // The faults then start in any phase of a DKG.
            let height_count = self.random.random_range(0..GROUP_LIFETIME);
            self.run_heights(height_count)?;
        }
        for _ in 0..self.random.random_range(4..20) {
            // Intervals range from a part of one step of the protocol to a whole view timeout.
            let delay_count = *[1, 1, 4, 4, 4, 12, 40].choose(&mut self.random).expect("not empty");
            let interval = self.sample_duration(delay_count);
            let index = self.sample_node();
            self.simulation.submit_transaction(index);
            self.simulation.run_for(interval)?;
            for fault in self.sample_faults() {
                self.simulation.apply_fault(fault);
            }
        }
        let interval = self.sample_duration(30);
        let simulation = &mut self.simulation;
        simulation.run_for(interval)?;
        simulation.end_faults();
        let old_height = simulation.get_final_height();
        let resumption_time =
            simulation.run_until(RESUMPTION_TIMEOUT, "a final block", |state| {
                state.get_final_height() > old_height
            })?;
        let recovery_time = resumption_time + simulation.run_until_recovered(RECOVERY_TIMEOUT)?;
        if has_real_keys {
            self.run_rotation_and_sync()?;
        }
        Ok(Statistics {
            max_resumption_time: resumption_time,
            max_recovery_time: recovery_time,
            ..self.simulation.get_statistics()
        })
    }

    /// Requires a new group, and then the recovery of a node whose blocks every peer has pruned.
    fn run_rotation_and_sync(&mut self) -> Result<(), Violation> {
        let simulation = &mut self.simulation;
        let group_count = simulation.checker.activated_group_count;
        let mut correct_nodes: Vec<_> = (0..simulation.nodes.len()).collect();
        correct_nodes
            .retain(|&index| !simulation.checker.faulty_ids.contains(&simulation.nodes[index].id));
        simulation.run_until(2 * RECOVERY_TIMEOUT, "a new group and pruning", |state| {
            let has_pruned = |&index: &NodeIndex| {
                state.nodes[index]
                    .get_chain()
                    .is_some_and(|chain| chain.stored.get_first_block_height() > Height(1))
            };
            state.checker.activated_group_count > group_count
                && correct_nodes.iter().all(has_pruned)
        })?;
        let index = *correct_nodes.choose(&mut self.random).expect("most nodes are correct");
        simulation.apply_fault(Fault::RestoreDataDirectory(index, Height(0)));
        simulation.apply_fault(Fault::Start(index));
        simulation.run_until_recovered(RECOVERY_TIMEOUT).map(drop)
    }

    fn run_heights(&mut self, height_count: u64) -> Result<(), Violation> {
        (1..=height_count).try_for_each(|height| {
            let is_final = |state: &Simulation| state.get_final_height() >= Height(height);
            self.simulation.run_until(RESUMPTION_TIMEOUT, "a final block", is_final).map(drop)
        })
    }

    fn sample_faults(&mut self) -> Vec<Fault> {
        let (index, all_nodes) = (self.sample_node(), 0..self.simulation.nodes.len());
        match self.random.random_range(0..26) {
            0..3 => vec![Fault::HealNetwork],
            3..5 => all_nodes.map(Fault::Start).collect(),
            5 => vec![Fault::Crash(index)],
            6 => vec![Fault::Crash(index), Fault::Start(index)],
            7 => all_nodes.flat_map(|index| [Fault::Crash(index), Fault::Start(index)]).collect(),
            8..10 => {
                let probability = self.random.random_range(0.1..0.6);
                let nodes = self.sample_nodes().into_iter();
                nodes.map(|index| Fault::RestartDuringWrite(index, probability)).collect()
            }
            10 => vec![Fault::Pause(index, self.sample_duration(30))],
            11 => {
                let offset_ms =
                    self.random.random_range(-MAX_CLOCK_OFFSET_MS..=MAX_CLOCK_OFFSET_MS);
                let nodes = self.sample_nodes().into_iter();
                nodes.map(|index| Fault::SetClockOffset(index, offset_ms)).collect()
            }
            12 => self.sample_data_loss(index),
            13 if self.may_lose_safety_log(index) => {
                let faults = vec![Fault::DeleteSafetyLog(index)];
                [faults, self.sample_data_loss(index)].concat()
            }
            14 if self.may_lose_safety_log(index) => {
                let faults = vec![Fault::RollBackSafetyLog(index)];
                [faults, self.sample_data_loss(index)].concat()
            }
            13..15 => all_nodes.map(Fault::BackUpSafetyLog).collect(),
            15..18 => vec![self.sample_partition()],
            18..21 => {
                let classes = sample_classes(&mut self.random);
                vec![Fault::DropMessages { classes, recipients: self.sample_nodes() }]
            }
            21..23 => vec![Fault::SetLinkQuality(LinkQuality {
                max_delay: self.sample_duration(10),
                loss_probability: self.random.random_range(0.0..0.5),
                duplication_probability: self.random.random_range(0.0..0.2),
            })],
            23 => vec![Fault::SetHostDelay(self.sample_duration(6))],
            24 => vec![Fault::SetDiskDelay(self.sample_duration(2))],
            _ => vec![Fault::StallDisks(index, self.sample_duration(30))],
        }
    }

    /// Restarts a node on an old, empty or intact data directory. It loses only blocks that
    /// another correct node holds, since no protocol recovers the last copy.
    fn sample_data_loss(&mut self, index: NodeIndex) -> Vec<Fault> {
        let Simulation { nodes, checker, .. } = &self.simulation;
        let height = nodes[index].height;
        let has_copy = nodes.iter().any(|other| {
            other.id != nodes[index].id
                && !checker.faulty_ids.contains(&other.id)
                && other.height >= height
        });
        let max_lost_count = if has_copy { height.0 } else { 0 };
        let lost_count = self.random.random_range(0..=2 * max_lost_count).min(max_lost_count);
        vec![Fault::RestoreDataDirectory(index, Height(height.0 - lost_count)), Fault::Start(index)]
    }

    /// A validator counts as faulty while its log is incomplete, and permanently once it is stale.
    fn may_lose_safety_log(&self, index: NodeIndex) -> bool {
        let Simulation { nodes, checker, .. } = &self.simulation;
        let is_incomplete = |node: &&Node| node.safety_log.load_state().is_incomplete();
        let mut faulty_ids = &checker.faulty_ids | &checker.stale_log_ids;
        faulty_ids.extend(nodes.iter().filter(is_incomplete).map(|node| node.id));
        faulty_ids.insert(nodes[index].id);
        faulty_ids.len() <= self.max_faulty_count
    }
}

fn sample_classes(random: &mut Random) -> Vec<MessageClass> {
    let count = random.random_range(1..=4);
    MessageClass::ALL.sample(random, count).copied().collect()
}

fn sample_corruption(config: &SimulationConfig, random: &mut Random) -> Corruption {
    match random.random_range(0..if config.has_real_keys { 32 } else { 16 }) {
        0..4 => Corruption::Twin,
        4..7 => [Behaviour::SignEverything, Behaviour::Equivocate].into(),
        7 => Corruption::Withhold(MessageClass::ALL.to_vec()),
        8 => Corruption::Withhold(sample_classes(random)),
        9 => Corruption::SendOnlyTo(sample_subset(config.validator_count, random).collect()),
        _ => {
            // Those after `FalseApi` need snapshots or a DKG, and a flood would only add events.
            let (mut behaviours, mut later_behaviours): (Vec<_>, Vec<_>) =
                Behaviour::value_variants().iter().partition(|&&held| held < Behaviour::FalseApi);
            behaviours.retain(|&held| held != Behaviour::ShareFlood);
            later_behaviours.retain(|held| {
                config.has_real_keys && ![Behaviour::FalseApi, Behaviour::Random].contains(held)
            });
            let count = random.random_range(1..=4);
            let behaviours =
                behaviours.sample(random, count).chain(later_behaviours.sample(random, 2));
            Corruption::Adversary(behaviours.copied().collect())
        }
    }
}
