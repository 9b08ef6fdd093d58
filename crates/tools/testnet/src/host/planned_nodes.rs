//! A host's processes, on which the executor of a plan acts.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use dervanta_devnet::files::ignore_missing;
use dervanta_devnet::layout::Layout;
use dervanta_devnet::process::ProcessSet;
use dervanta_node::keys::SigningHistory;
use dervanta_plan::{Conditions, Machine, MachineProfile, NodeSets, Nodes, Plan, Step};

use super::nodes::Host;
use super::record::StartCause;
use super::recorder::Recorder;

pub(super) struct PlannedNodes<'a> {
    host: &'a Host,
    byzantine_executable: PathBuf,
    has_partition_files: bool,
    /// The conditions of each phase.
    conditions: Vec<Conditions>,
    /// The profile of each genesis validator.
    profiles: Vec<MachineProfile>,
    /// The phase in progress, or 0 before the first.
    pub phase_index: usize,
    /// The nodes that have started at some time.
    pub indices: BTreeSet<usize>,
    /// The nodes that have lost their disk since their last start.
    emptied_indices: BTreeSet<usize>,
    pub processes: ProcessSet,
    pub recorder: Recorder<'a>,
}

impl<'a> PlannedNodes<'a> {
    pub fn new(
        host: &'a Host,
        plan: &Plan,
        sets: &NodeSets,
        byzantine_executable: PathBuf,
        recorder: Recorder<'a>,
    ) -> Self {
        let is_partition = |step: &Step| matches!(step, Step::Partition(_) | Step::Separate(_));
        Self {
            host,
            byzantine_executable,
            has_partition_files: !host.options.external_network_faults
                && plan.iter_steps().any(is_partition),
            conditions: plan.list_conditions(sets),
            profiles: plan.fleet.list_profiles(sets),
            phase_index: 0,
            indices: BTreeSet::new(),
            emptied_indices: BTreeSet::new(),
            processes: ProcessSet::default(),
            recorder,
        }
    }

    /// Returns whether a process that starts now lies before the plan stops it. Such a process runs
    /// the Byzantine executable honestly until then, so that lying needs no restart.
    fn will_lie(&self, index: usize) -> bool {
        (self.conditions[self.phase_index..].iter())
            .take_while(|conditions| !conditions.stopped.contains(&index))
            .any(|conditions| conditions.lying.contains(&index))
    }
}

impl Machine for PlannedNodes<'_> {
    fn get_layout(&self) -> &Layout {
        &self.host.layout
    }

    fn get_processes(&mut self) -> &mut ProcessSet {
        &mut self.processes
    }

    fn list_nodes(&self) -> Nodes {
        self.indices.iter().copied().collect()
    }

    fn empty_disk(&mut self, index: usize) -> Result<()> {
        self.emptied_indices.insert(index);
        let directory = self.host.layout.get_node_directory(index);
        ignore_missing(&directory, fs::remove_dir_all(&directory))
    }

    fn prepare_node(&mut self, index: usize) -> Result<()> {
        let is_new_spare = !self.host.indices.contains(&index) && !self.host.has_run(index);
        let history = if is_new_spare { SigningHistory::Unused } else { SigningHistory::Unknown };
        self.host.create_missing_key(index, history)
    }

    fn spawn_node(&mut self, index: usize) -> Result<()> {
        let cause = match (self.indices.insert(index), self.emptied_indices.remove(&index)) {
            (true, _) if self.host.indices.contains(&index) => StartCause::Launch,
            (true, _) => StartCause::Spare,
            (false, true) => StartCause::EmptyDisk,
            (false, false) => StartCause::Restart,
        };
        let executable = self.will_lie(index).then_some(&*self.byzantine_executable);
        let profile = self.profiles.get(index).copied().unwrap_or_default();
        let process = self.host.spawn_node(index, executable, self.has_partition_files, profile)?;
        self.recorder.record_start(index, process.get_pid(), cause);
        self.processes.insert_process(index, process);
        Ok(())
    }
}
