//! An attacker that pauses the holders of roles, each 2 s after anybody can know it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clap::ValueEnum;
use dervanta_consensus::{Grid, Recipients};
use dervanta_types::{Height, TermId, ValidatorId, View};

use crate::{Fault, NodeIndex, Simulation};

const REACTION_TIME: Duration = Duration::from_secs(2);
/// A validator that has selected itself has lost its role by the end of a pause of this duration.
const VOLUNTEER_PAUSE_DURATION: Duration = Duration::from_millis(1200);

/// A class of victims.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Target {
    /// The active scheduled producers, and then the newest others.
    Producers,
    /// The public ranks of the highest view.
    Proposers,
    /// The primary share collectors of the two newest groups.
    ShareCollectors,
    /// Their backups, in the order of the retries.
    ShareBackups,
    /// The primary vote collectors of the newest beacon.
    VoteCollectors,
    /// Their backups, in the order of the retries.
    VoteBackups,
    /// The primary aggregators, row by row.
    Aggregators,
    /// The collectors that have made an offer.
    Volunteers,
}

/// The public roles of one height.
struct PublicRoles {
    beacon_time: Duration,
    share_collectors: Recipients,
    vote_collectors: Recipients,
    aggregator_ids: Vec<ValidatorId>,
}

impl PublicRoles {
    fn new(simulation: &Simulation, height: Height) -> Self {
        let (membership, state) = (simulation.get_membership(), simulation.get_state());
        let ids = membership.get_validators(height).get_ids();
        let select_vote_roles =
            |position: usize| membership.select_vote_roles(state, height, ids[position]);
        let rows = Grid::new(ids.len()).iter_column(0).map(select_vote_roles);
        Self {
            beacon_time: simulation.get_time(),
            share_collectors: membership.select_group_roles(state, height).collectors,
            vote_collectors: select_vote_roles(0).collectors,
            aggregator_ids: rows
                .flat_map(|row| row.aggregators.get_primary_ids().to_vec())
                .collect(),
        }
    }
}

pub(super) struct Attacker {
    /// In the order in which they use up `max_victim_count`.
    targets: Vec<Target>,
    max_victim_count: usize,
    /// The faulty nodes, which it does not pause.
    allied_nodes: Vec<NodeIndex>,
    pub victims: BTreeSet<NodeIndex>,
    roles: BTreeMap<Height, PublicRoles>,
    /// When each term's producer became known.
    term_times: BTreeMap<TermId, Duration>,
    /// The nodes that it pauses or is about to, and since when each has been known without a gap.
    pub chosen_nodes: BTreeMap<NodeIndex, Duration>,
}

impl Attacker {
    pub fn new(
        targets: Vec<Target>,
        max_victim_count: usize,
        allied_nodes: Vec<NodeIndex>,
    ) -> Self {
        let (victims, roles, term_times, chosen_nodes) = Default::default();
        Self { targets, max_victim_count, allied_nodes, victims, roles, term_times, chosen_nodes }
    }

    pub fn pause_victims(&mut self, simulation: &mut Simulation) {
        let (now, height) = (simulation.get_time(), simulation.get_beacon_height());
        self.roles.entry(height).or_insert_with(|| PublicRoles::new(simulation, height));
        let previous_nodes = std::mem::take(&mut self.chosen_nodes);
        let mut victims = BTreeSet::new();
        for target in self.targets.clone() {
            for (id, known_time) in self.list_holders(simulation, target) {
                let index = id.to_index();
                if self.allied_nodes.contains(&index) || victims.len() == self.max_victim_count {
                    continue;
                }
                let previous_time = previous_nodes.get(&index).copied().unwrap_or(now);
                let time = self.chosen_nodes.entry(index).or_insert(previous_time);
                *time = known_time.min(*time);
                if *time + REACTION_TIME <= now {
                    victims.insert(index);
                }
            }
        }
        self.replace_victims(simulation, victims);
    }

    pub fn replace_victims(&mut self, simulation: &mut Simulation, victims: BTreeSet<NodeIndex>) {
        (&self.victims - &victims)
            .into_iter()
            .for_each(|index| simulation.apply_fault(Fault::Resume(index)));
        (&victims - &self.victims)
            .into_iter()
            .for_each(|index| simulation.apply_fault(Fault::Suspend(index)));
        self.victims = victims;
    }

    /// Returns the holders of `target`, each with a time by which it was known.
    fn list_holders(
        &mut self,
        simulation: &Simulation,
        target: Target,
    ) -> Vec<(ValidatorId, Duration)> {
        let (&height, roles) = self.roles.last_key_value().expect("the newest height is recorded");
        let groups = self.roles.values().rev().take(2).map(|roles| &roles.share_collectors);
        let ids = match target {
            Target::Producers => return self.list_producers(simulation),
            Target::Volunteers => {
                let offers = simulation.recorder.iter().flat_map(|recorder| &recorder.offer_times);
                let offers = offers.map(|(&(_, id), &time)| (id, time));
                return offers.filter(|&(_, time)| is_recent(simulation, time)).collect();
            }
            Target::Proposers => {
                let replicas = simulation.nodes.iter().filter_map(|node| node.get_replica());
                let replicas = replicas.filter(|replica| replica.get_height() == height);
                let view = replicas.map(|replica| replica.get_view()).max().unwrap_or(View(0));
                simulation.get_membership().get_ranking(height, view)
            }
            Target::ShareCollectors => {
                groups.flat_map(Recipients::get_primary_ids).copied().collect()
            }
            Target::ShareBackups => groups.flat_map(Recipients::get_all_ids).copied().collect(),
            Target::VoteCollectors => roles.vote_collectors.get_primary_ids().to_vec(),
            Target::VoteBackups => roles.vote_collectors.get_all_ids().to_vec(),
            Target::Aggregators => roles.aggregator_ids.clone(),
        };
        ids.into_iter().map(|id| (id, roles.beacon_time)).collect()
    }

    fn list_producers(&mut self, simulation: &Simulation) -> Vec<(ValidatorId, Duration)> {
        let height = simulation.get_final_height();
        // The beacon of a block determines its samples before the block exists.
        let sample_time = self.roles.get(&height).map_or(Duration::ZERO, |roles| roles.beacon_time);
        let mut producers = Vec::new();
        for term in simulation.get_lane_schedule().get_scheduled_terms() {
            let time = *self.term_times.entry(term.id).or_insert(sample_time);
            if height < term.end_height {
                producers.push((!term.is_active(height), Reverse(time), term.producer));
            }
        }
        let tickets = simulation.recorder.iter().flat_map(|recorder| &recorder.ticket_times);
        for (term, &time) in tickets.filter(|(_, time)| is_recent(simulation, **time)) {
            producers.extend(term.get_standby_producer().map(|id| (true, Reverse(time), id)));
        }
        producers.sort_unstable();
        producers.into_iter().map(|(_, Reverse(time), id)| (id, time)).collect()
    }
}

/// Returns whether a validator that selected itself at `time` is still worth a pause.
fn is_recent(simulation: &Simulation, time: Duration) -> bool {
    simulation.get_time() < time + REACTION_TIME + VOLUNTEER_PAUSE_DURATION
}
