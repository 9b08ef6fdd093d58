//! Applies the faults of a plan to the nodes of one machine.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Error, Result, ensure};
use dervanta_devnet::Devnet;
use dervanta_devnet::files::{ignore_missing, replace_file, write_compact_json};
use dervanta_devnet::layout::Layout;
use dervanta_devnet::process::ProcessSet;

use crate::{Conditions, NodeSets, Nodes, Selector, Step, Store, VictimSelector};

/// The nodes of one machine: a whole devnet, or one host of a testnet.
pub trait Machine {
    /// Returns the directory of the nodes.
    fn get_layout(&self) -> &Layout;
    /// Returns their processes.
    fn get_processes(&mut self) -> &mut ProcessSet;
    /// Returns the machine's genesis validators, and its spares that have started.
    fn list_nodes(&self) -> Nodes;
    /// Removes what the node `index`, which is down, loses with its disk.
    fn empty_disk(&mut self, index: usize) -> Result<()>;
    /// Creates the key directory of the node `index`, unless it exists.
    fn prepare_node(&mut self, index: usize) -> Result<()>;
    /// Starts the process of the node `index`.
    fn spawn_node(&mut self, index: usize) -> Result<()>;
}

/// The faults in force, and the steps that change them.
#[derive(Debug)]
pub struct Executor {
    /// Resolves the nodes of each step.
    pub sets: NodeSets,
    conditions: Conditions,
    /// The nodes that are paused for their roles.
    victims: BTreeSet<usize>,
}

impl Executor {
    /// Returns an executor without any fault in force.
    pub fn new(sets: NodeSets) -> Self {
        Self { sets, conditions: Conditions::default(), victims: BTreeSet::new() }
    }

    /// Returns the conditions after the last step.
    pub fn get_conditions(&self) -> &Conditions {
        &self.conditions
    }

    /// Applies `step` to the nodes of `machine`, if it [is a fault](Step::is_fault). A failure at
    /// one node does not stop it at the others.
    ///
    /// It first releases all victims, so the caller needs a new [`VictimSelector`] afterwards.
    #[must_use]
    pub fn execute_step(&mut self, machine: &mut impl Machine, step: &Step) -> Vec<Error> {
        let mut errors = self.set_victims(machine, BTreeSet::new());
        errors.extend(self.apply_step(machine, step));
        errors
    }

    /// Returns the selector for the faults in force, if they include [`Step::PauseRoles`].
    pub fn create_victim_selector(&self) -> Option<VictimSelector> {
        let Conditions { stopped, paused, lying, paused_roles, .. } = &self.conditions;
        let faulty_nodes = &(stopped | lying) | &(paused - &self.victims);
        (!paused_roles.is_empty()).then(|| {
            VictimSelector::new(paused_roles.clone(), self.sets.count_nodes(), faulty_nodes)
        })
    }

    /// Continues the previous victims that are not among `victims`, and then pauses the new ones.
    #[must_use]
    pub fn set_victims(
        &mut self,
        machine: &mut impl Machine,
        victims: BTreeSet<usize>,
    ) -> Vec<Error> {
        let select_nodes = |nodes: BTreeSet<usize>| Selector::Indices(Vec::from_iter(nodes));
        let steps = [
            Step::Continue(select_nodes(&self.victims - &victims)),
            Step::Pause(select_nodes(&victims - &self.victims)),
        ];
        self.victims = victims;
        steps.iter().flat_map(|step| self.apply_step(machine, step)).collect()
    }

    fn apply_step(&mut self, machine: &mut impl Machine, step: &Step) -> Vec<Error> {
        self.conditions.apply_steps([step], &self.sets);
        let mut nodes = machine.list_nodes();
        if let ([selector], false) = (step.list_selectors(), matches!(step, Step::Partition(_))) {
            let selected_nodes = self.sets.select_nodes(selector);
            nodes.retain(|index| selected_nodes.contains(index));
        }
        if let Step::Kill(_) = step {
            machine.get_processes().kill_selected(&nodes);
        }
        let execute_at_node = |index| {
            self.execute_at_node(machine, step, index)
                .with_context(|| format!("node {index}"))
                .err()
        };
        nodes.into_iter().filter_map(execute_at_node).collect()
    }

    /// Starts the node `index`, which may be a new spare, under the faults in force.
    pub fn start_node(&self, machine: &mut impl Machine, index: usize) -> Result<()> {
        ensure!(machine.get_processes().get_process(index).is_none(), "the node is not down");
        machine.prepare_node(index)?;
        self.write_partition_file(machine.get_layout(), index)?;
        self.write_behaviours_file(machine.get_layout(), index)?;
        machine.spawn_node(index)
    }

    fn execute_at_node(&self, machine: &mut impl Machine, step: &Step, index: usize) -> Result<()> {
        let is_down = machine.get_processes().get_process(index).is_none();
        let layout = machine.get_layout();
        match step {
            Step::Start(_) => self.start_node(machine, index),
            Step::Restart { .. } if is_down => {
                if self.conditions.emptied.contains(&index) {
                    machine.empty_disk(index)?;
                }
                self.start_node(machine, index)
            }
            Step::Pause(_) => machine.get_processes().pause_process(index),
            Step::Continue(_) => machine.get_processes().resume_process(index),
            Step::Partition(_) | Step::Separate(_) | Step::Heal => {
                self.write_partition_file(layout, index)
            }
            Step::Lie { .. } | Step::Honest => self.write_behaviours_file(layout, index),
            Step::Save { store, .. } => store.save_copy(layout, index),
            Step::Restore { store, .. } => store.restore_copy(layout, index),
            Step::Delete { store, .. } => store.delete_files(layout, index),
            Step::Recover(_) => recover_node(&layout.get_key_directory(index)),
            _ => Ok(()),
        }
    }

    /// The ID of a genesis validator is its index. A spare's is unknown, but one end of a link
    /// suffices to block it.
    fn write_partition_file(&self, layout: &Layout, index: usize) -> Result<()> {
        let unreachable_nodes: Nodes = (0..self.sets.count_nodes())
            .filter(|&other| self.conditions.is_link_blocked([index, other]))
            .collect();
        write_compact_json(&layout.get_partition_path(index), &unreachable_nodes)
    }

    fn write_behaviours_file(&self, layout: &Layout, index: usize) -> Result<()> {
        let path = layout.get_behaviours_path(index);
        if self.conditions.lying.contains(&index) {
            replace_file(&path, self.conditions.behaviours.as_bytes())
        } else {
            ignore_missing(&path, fs::remove_file(&path))
        }
    }
}

fn recover_node(key_directory: &Path) -> Result<()> {
    let output = Command::new(env::current_exe()?)
        .args(["recover", "--json", "--accept-double-vote-risk", "--key-directory"])
        .arg(key_directory)
        .output()
        .context("cannot run the recover command")?;
    let error_text = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "recover exited with {}: {error_text}", output.status);
    let result: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    ensure!(result["was_incomplete"] == true, "recover found a complete log: {result}");
    Ok(())
}

impl Machine for Devnet {
    fn get_layout(&self) -> &Layout {
        Self::get_layout(self)
    }

    fn get_processes(&mut self) -> &mut ProcessSet {
        Self::get_processes(self)
    }

    fn list_nodes(&self) -> Nodes {
        let node_count = self.get_configuration().get_node_count();
        let nodes = self.get_manifest().nodes.iter();
        nodes
            .filter(|node| node.index < node_count || node.pid != 0)
            .map(|node| node.index)
            .collect()
    }

    /// A devnet's identity is random, so the node keeps it, as if from a backup.
    fn empty_disk(&mut self, index: usize) -> Result<()> {
        [Store::Data, Store::SafetyLog]
            .iter()
            .try_for_each(|store| store.delete_files(self.get_layout(), index))
    }

    fn prepare_node(&mut self, index: usize) -> Result<()> {
        let directory = self.get_layout().get_key_directory(index);
        ensure!(directory.is_dir(), "{} does not exist", directory.display());
        Ok(())
    }

    fn spawn_node(&mut self, index: usize) -> Result<()> {
        self.restart_node(index)
    }
}
