//! Finds out whether the node is slow itself, before it takes late batches for failed producers.
//!
//! The node asks its mesh for their tips. If it lacks CPU time or bandwidth, the answers are late, or
//! name batches that it does not have.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{LANE_COUNT, ValidatorId};

use super::Dissemination;
use crate::environment::Environment;
use crate::{Content, TermTip};

/// A peer may be ahead in this many terms, since a faulty producer can serve some nodes late.
const MAX_MISSING_TIP_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Probe {
    /// Until when answers count.
    end_time: Duration,
    /// The earliest start of the next probe.
    next_time: Duration,
    /// The tips of scheduled terms in the newest status of each mesh peer.
    answers: BTreeMap<ValidatorId, Vec<TermTip>>,
}

impl Probe {
    pub fn record_status(&mut self, env: &Environment, peer: ValidatorId, tips: &[TermTip]) {
        if env.get_time() < self.end_time && env.mesh_peers.contains(&peer) {
            let tips = tips.iter().filter(|tip| !tip.term.is_standby()).take(3 * LANE_COUNT);
            self.answers.insert(peer, tips.copied().collect());
        }
    }
}

impl Dissemination {
    /// Returns whether over half of the connected mesh peers have answered within a network delay, and
    /// hold no more than the node does. It starts a probe if none is in progress.
    pub fn poll_probe(&mut self, env: &mut Environment) -> bool {
        let (now, peers) = (env.get_time(), env.list_neighbours());
        if now >= self.probe.end_time {
            if env.clock.has_reached(self.probe.next_time) {
                // A late answer to a failed probe must not count for the next one.
                let next_time = now + env.limits.get_evidence_duration();
                self.probe =
                    Probe { end_time: now + env.limits.delay, next_time, answers: [].into() };
                self.send_message(env, &peers, Content::StatusRequest);
            }
            return false;
        }
        let is_missing = |tip: &&TermTip| match self.logs.get(&tip.term) {
            Some(log) => !log.has_equivocated && tip.sequence >= log.get_announced_count(),
            None => tip.term.start_height > env.tip.height,
        };
        let answers = (self.probe.answers.values())
            .filter(|tips| tips.iter().filter(is_missing).count() <= MAX_MISSING_TIP_COUNT);
        let is_current = 2 * answers.count() > peers.len();
        if is_current {
            self.probe.next_time = self.probe.end_time;
        }
        is_current
    }
}
