//! The faults that are in force after some steps.

use std::collections::BTreeSet;

use crate::nodes::scale_count;
use crate::{NodeSets, Role, Selector, Step};

/// The faults in force, by node index.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Conditions {
    /// Nodes that are down.
    pub stopped: BTreeSet<usize>,
    /// Nodes that are frozen.
    pub paused: BTreeSet<usize>,
    /// The roles whose holders are paused.
    pub paused_roles: Vec<Role>,
    /// Nodes that the last steps started.
    pub restarted: BTreeSet<usize>,
    /// Those of `restarted` that start with an empty disk.
    pub emptied: BTreeSet<usize>,
    /// One side of the partition, or none.
    pub isolated: BTreeSet<usize>,
    /// Nodes that reach both sides. Every remaining node is on the other side.
    pub bridging: BTreeSet<usize>,
    /// Nodes that lie while they run.
    pub lying: BTreeSet<usize>,
    /// The behaviours of `lying`.
    pub behaviours: String,
}

impl Conditions {
    /// Returns whether the partition separates the two `nodes`.
    pub fn is_link_blocked(&self, nodes: [usize; 2]) -> bool {
        self.isolated.contains(&nodes[0]) != self.isolated.contains(&nodes[1])
            && !nodes.iter().any(|node| self.bridging.contains(node))
    }

    pub(crate) fn apply_steps<'a>(
        &mut self,
        steps: impl IntoIterator<Item = &'a Step>,
        sets: &NodeSets,
    ) {
        self.restarted.clear();
        self.emptied.clear();
        steps.into_iter().for_each(|step| self.apply_step(step, sets));
    }

    fn apply_step(&mut self, step: &Step, sets: &NodeSets) {
        let select_set = |selector: &Selector| BTreeSet::from_iter(sets.select_nodes(selector));
        match step {
            Step::Kill(nodes) => {
                self.stopped.extend(select_set(nodes));
                self.paused = &self.paused - &self.stopped;
            }
            Step::Start(nodes) => {
                self.stopped = &self.stopped - &select_set(nodes);
                self.restarted.extend(select_set(nodes));
            }
            Step::Restart { empty_disk_fraction } => {
                let mut nodes = sets.select_nodes(&Selector::All);
                nodes.retain(|node| self.stopped.contains(node));
                self.emptied.extend(&nodes[..scale_count(nodes.len(), *empty_disk_fraction)]);
                self.restarted.append(&mut self.stopped);
            }
            Step::Pause(nodes) => self.paused.extend(select_set(nodes)),
            Step::Continue(nodes) => self.paused = &self.paused - &select_set(nodes),
            Step::PauseRoles(roles) => self.paused_roles.clone_from(roles),
            Step::Partition(nodes) => {
                self.isolated = sets.select_side(nodes).into_iter().collect();
                self.bridging.clear();
            }
            Step::Separate([first, second]) => {
                self.isolated = select_set(first);
                self.bridging =
                    &(&select_set(&Selector::All) - &self.isolated) - &select_set(second);
            }
            Step::Heal => (self.isolated, self.bridging) = Default::default(),
            Step::Lie { fraction, behaviours } => {
                self.lying = select_set(&fraction.map_or(Selector::Minority, Selector::Fraction));
                self.behaviours.clone_from(behaviours);
            }
            Step::Honest => self.lying.clear(),
            _ => {}
        }
    }
}
