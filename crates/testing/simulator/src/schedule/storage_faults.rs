//! The faults of the storage schedules.

use std::path::{Path, PathBuf};
use std::time::Duration;

use dervanta_types::{
    AccountId, BlockId, Conflict, Evidence, Height, Operation, View, Vote, VoteKind,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Schedule;
use crate::inventory::{DATA_DIRECTORY, LOG_NAMES};
use crate::{Fault, FileDamage, LinkQuality, NodeIndex, Violation};

const HOUR_MS: i64 = 3_600_000;
/// The empty name selects the whole data directory.
const DAMAGED_DIRECTORIES: [&str; 8] =
    ["blocks", "blocks", "results", "history", "snapshots", "snapshots", "", ""];
const DAMAGE_KINDS: [FileDamage; 6] = [
    FileDamage::Corrupt,
    FileDamage::Corrupt,
    FileDamage::Corrupt,
    FileDamage::Truncate,
    FileDamage::Remove,
    FileDamage::FailReads,
];

impl Schedule {
    /// Returns the faults of one step. A step that spans some time runs here.
    pub(super) fn sample_storage_faults(&mut self) -> Result<Vec<Fault>, Violation> {
        let (index, all_nodes) = (self.sample_target(), 0..self.simulation.nodes.len());
        let max_write_count = *[4, 40, 200].choose(&mut self.random).expect("not empty");
        let write_count = self.random.random_range(0..max_write_count);
        Ok(match self.random.random_range(0..33) {
            0..4 => all_nodes.map(Fault::Start).chain([Fault::HealNetwork]).collect(),
            4 => vec![Fault::Crash(index)],
            5 => vec![Fault::Crash(index), Fault::Start(index)],
            6 => vec![Fault::Kill(index), Fault::Start(index)],
            7 => all_nodes.flat_map(|index| [Fault::Crash(index), Fault::Start(index)]).collect(),
            8..10 => vec![Fault::CrashAtWrite(index, write_count), Fault::Start(index)],
            10 => vec![
                Fault::Kill(index),
                Fault::CrashAtWrite(index, write_count),
                Fault::Start(index),
                Fault::Start(index),
            ],
            11..13 => vec![Fault::FailDataWrite(index, write_count), Fault::Start(index)],
            13 => vec![Fault::FailSafetyLogWrite(index, write_count), Fault::Start(index)],
            14..22 => self.sample_damage(index),
            22 => vec![Fault::RestoreReads(index), Fault::Start(index)],
            23 => vec![Fault::StallDisks(index, self.sample_duration(20))],
            24 => vec![self.sample_partition()],
            25 => vec![Fault::SetLinkQuality(LinkQuality {
                max_delay: self.sample_duration(2),
                loss_probability: self.random.random_range(0.0..0.2),
                duplication_probability: self.random.random_range(0.0..0.2),
            })],
            26 => self.sample_clock_step(),
            27 => all_nodes.map(|index| Fault::SetClockOffset(index, 0)).collect(),
            28..31 => self.run_outage(index, write_count)?,
            _ => {
                self.submit_evidence();
                let last_height = self.simulation.get_final_height().0 + 1;
                let heights = self.random.random_range(1..=last_height)..=last_height;
                self.simulation.check_reads(index, heights.map(Height))?;
                Vec::new()
            }
        })
    }

    /// Fails the reads of one segment for a few seconds, while a client's reads start its repair.
    pub(super) fn run_transient_read_errors(&mut self) -> Result<(), Violation> {
        let (index, log_name) =
            (self.sample_target(), LOG_NAMES.choose(&mut self.random).expect("not empty"));
        let node = &self.simulation.nodes[index];
        let paths = node.data_disk.list_files(Path::new(DATA_DIRECTORY).join(log_name));
        // Nothing is destroyed, so this also hits the node that may have the only copy.
        let Some(path) = paths.choose(&mut self.random).filter(|_| !node.is_forger()) else {
            return Ok(());
        };
        let heights = (1..=node.height.0).map(Height);
        self.simulation.apply_fault(Fault::DamageFile(index, path.clone(), FileDamage::FailReads));
        if self.random.random_bool(0.3) {
            self.simulation.apply_fault(Fault::Kill(index));
            self.simulation.apply_fault(Fault::Start(index));
        }
        self.simulation.check_reads(index, heights)?;
        let duration = Duration::from_millis(self.random.random_range(100..5000));
        self.run_with_clients(duration)?;
        self.simulation.apply_fault(Fault::RestoreReads(index));
        Ok(())
    }

    /// Most faults hit one node, so that they coincide with its recovery from the previous ones.
    fn sample_target(&mut self) -> NodeIndex {
        let mut candidates = self.simulation.iter_correct_nodes();
        let index =
            candidates.find(|&index| index != self.intact_node).expect("most nodes are correct");
        drop(candidates);
        if self.random.random_bool(0.5) { index } else { self.sample_node() }
    }

    /// Damages only blocks of which the intact node has a copy, since no protocol recovers the last.
    fn sample_damage(&mut self, index: NodeIndex) -> Vec<Fault> {
        let (nodes, final_height) = (&self.simulation.nodes, self.simulation.get_final_height());
        if index == self.intact_node
            || nodes[self.intact_node].height < final_height
            || nodes[index].is_forger()
        {
            return Vec::new();
        }
        if self.random.random_bool(0.15) {
            let height =
                self.random.random_range(0..=2 * final_height.0).saturating_sub(final_height.0);
            return vec![Fault::RestoreDataDirectory(index, Height(height)), Fault::Start(index)];
        }
        let mut faults = Vec::new();
        for _ in 0..self.random.random_range(1..=3) {
            let damage = *DAMAGE_KINDS.choose(&mut self.random).expect("not empty");
            let path = self.sample_path(index, damage);
            faults.extend(path.map(|path| Fault::DamageFile(index, path, damage)));
        }
        faults.extend(self.random.random_bool(0.5).then_some(Fault::Crash(index)));
        faults.push(Fault::Start(index));
        faults
    }

    fn sample_path(&mut self, index: NodeIndex, damage: FileDamage) -> Option<PathBuf> {
        let name = DAMAGED_DIRECTORIES.choose(&mut self.random).expect("not empty");
        let directory = Path::new(DATA_DIRECTORY).join(name);
        if damage == FileDamage::Remove && !name.is_empty() && self.random.random_bool(0.3) {
            return Some(directory);
        }
        self.simulation.nodes[index]
            .data_disk
            .list_files(directory)
            .choose(&mut self.random)
            .cloned()
    }

    /// A clock that is behind by a large part of the evidence period is outside the fault model.
    fn sample_clock_step(&mut self) -> Vec<Fault> {
        let min_offset_ms =
            -(self.simulation.genesis.directory.header.get_max_key_age_ms() as i64) / 16;
        let max_offset_ms =
            *[10_000, 100_000, HOUR_MS].choose(&mut self.random).expect("not empty");
        let offset_ms = self.random.random_range(min_offset_ms.max(-max_offset_ms)..=max_offset_ms);
        self.sample_nodes()
            .into_iter()
            .map(|index| Fault::SetClockOffset(index, offset_ms))
            .collect()
    }

    /// Stops one node or all until peers have pruned or its tip has expired, and returns their start.
    fn run_outage(&mut self, index: NodeIndex, write_count: u64) -> Result<Vec<Fault>, Violation> {
        let nodes = if self.random.random_bool(0.3) {
            0..self.simulation.nodes.len()
        } else {
            index..index + 1
        };
        nodes.clone().for_each(|index| self.simulation.apply_fault(Fault::Crash(index)));
        let duration = Duration::from_secs(self.random.random_range(20..160));
        self.run_with_clients(duration)?;
        let crash = self.random.random_bool(0.5).then_some(Fault::CrashAtWrite(index, write_count));
        Ok(nodes.map(Fault::Start).chain(crash).collect())
    }

    /// An account reports two prepare votes of a faulty validator, if there is one.
    fn submit_evidence(&mut self) {
        let simulation = &mut self.simulation;
        let Some(node) = simulation.nodes.iter().find(|node| node.corruption.is_some()) else {
            return;
        };
        let (offender, state, view) = (node.id, simulation.get_state(), View(0));
        let (height, signer) = (state.tip.height, simulation.keys.create_signer(offender));
        let votes = [1, 2].map(|byte| {
            let kind = VoteKind::Prepare(BlockId([byte; 32]));
            let message = Vote { height, view, kind }.compute_message(&state.chain_id);
            (kind, signer.sign_vote(state.tip.version, &message))
        });
        let evidence = Evidence { offender, height, view, conflict: Conflict::Votes(votes) };
        simulation.submit_as(
            self.intact_node,
            AccountId(0),
            Operation::SubmitEvidence(evidence.into()),
        );
    }
}
