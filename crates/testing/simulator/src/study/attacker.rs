//! An attacker that pauses each producer 2 s after anybody can know it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_types::{Height, TermId};

use crate::{Fault, NodeIndex, Simulation};

const REACTION_TIME: Duration = Duration::from_secs(2);
/// A standby producer has stopped by the end of a pause of this duration.
const STANDBY_PAUSE_DURATION: Duration = Duration::from_millis(1200);
/// A victim resumes this long after the attacker has released it.
const RELEASE_DELAY: Duration = Duration::from_millis(30);

pub(super) struct ProducerAttacker {
    max_victim_count: usize,
    /// The faulty nodes, which it does not pause.
    allied_nodes: Vec<NodeIndex>,
    beacon_times: BTreeMap<Height, Duration>,
    /// When the pause of each term's producer can start.
    pause_times: BTreeMap<TermId, Duration>,
    /// The nodes that it pauses, or is about to.
    pub chosen_nodes: BTreeSet<NodeIndex>,
}

impl ProducerAttacker {
    pub fn new(max_victim_count: usize, allied_nodes: Vec<NodeIndex>) -> Self {
        let (beacon_times, pause_times, chosen_nodes) = Default::default();
        Self { max_victim_count, allied_nodes, beacon_times, pause_times, chosen_nodes }
    }

    /// Pauses the active scheduled producers first, and then the newest others.
    pub fn pause_producers(&mut self, simulation: &mut Simulation) {
        let (now, height) = (simulation.get_time(), simulation.get_final_height());
        self.beacon_times.entry(simulation.get_beacon_height()).or_insert(now);
        // The beacon of a block determines its samples before the block exists.
        let sample_time = self.beacon_times.get(&height).copied().unwrap_or_default();
        let mut targets = Vec::new();
        for term in simulation.get_lane_schedule().get_scheduled_terms() {
            let pause_time =
                *self.pause_times.entry(term.id).or_insert(sample_time + REACTION_TIME);
            if height < term.end_height {
                targets.push((!term.is_active(height), Reverse(pause_time), term.producer));
            }
        }
        for (term, time) in simulation.recorder.iter().flat_map(|recorder| &recorder.ticket_times) {
            let pause_time = *time + REACTION_TIME;
            if now < pause_time + STANDBY_PAUSE_DURATION {
                targets
                    .extend(term.get_standby_producer().map(|id| (true, Reverse(pause_time), id)));
            }
        }
        targets.retain(|(.., producer)| !self.allied_nodes.contains(&producer.to_index()));
        targets.sort_unstable();
        self.chosen_nodes = targets.iter().map(|(.., producer)| producer.to_index()).collect();
        let mut victims = BTreeSet::new();
        for (_, Reverse(pause_time), producer) in targets {
            if pause_time <= now && victims.len() < self.max_victim_count {
                victims.insert(producer);
                simulation.apply_fault(Fault::Pause(producer.to_index(), RELEASE_DELAY));
            }
        }
    }
}
