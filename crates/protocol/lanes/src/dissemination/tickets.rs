//! Spreads the tickets of standby terms, ahead of their batches.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dervanta_crypto::BlsSignature;
use dervanta_types::{TermId, ValidatorId};

use super::Dissemination;
use super::term_log::TermLog;
use crate::environment::Environment;
use crate::standby::check_ticket;
use crate::{ChainTip, Content};

/// Number of random neighbours that get a ticket, besides the subscribers of its tree.
const TICKET_FANOUT: usize = 8;

/// A further ticket replaces the neighbour's oldest in [`EarlyTickets`].
const MAX_EARLY_TICKET_COUNT: usize = 16;

/// Each neighbour's unverified tickets of terms above the tip, with their arrival times. No ticket is
/// sent twice, so without them a node that has caught up would propose incomplete blocks.
pub(super) type EarlyTickets = BTreeMap<ValidatorId, VecDeque<(TermId, BlsSignature, Duration)>>;

impl Dissemination {
    pub(super) fn handle_ticket(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        id: TermId,
        ticket: BlsSignature,
    ) {
        if check_ticket(env, peer, id, &ticket) {
            self.spread_ticket(env, Some(peer), id, ticket);
        } else if id.start_height > env.tip.height && !env.ticket_times.contains_key(&id) {
            let tickets = self.early_tickets.entry(peer).or_default();
            tickets.truncate(MAX_EARLY_TICKET_COUNT - 1);
            tickets.push_front((id, ticket, env.get_time()));
        }
    }

    /// Opens the terms of the early tickets that the tip has reached.
    pub(super) fn poll_early_tickets(&mut self, env: &mut Environment) {
        let (height, mut due_tickets) = (env.tip.height, Vec::new());
        self.early_tickets.retain(|&peer, tickets| {
            due_tickets.extend(
                tickets
                    .iter()
                    .filter(|held| held.0.start_height <= height)
                    .map(|&held| (peer, held)),
            );
            tickets.retain(|held| held.0.start_height > height);
            !tickets.is_empty() && env.is_neighbour(peer)
        });
        for (peer, (id, ticket, arrival_time)) in due_tickets {
            if check_ticket(env, peer, id, &ticket) {
                self.add_standby_term(env, id);
                env.ticket_times.insert(id, arrival_time);
            }
        }
    }

    /// Opens the standby term `id`, and passes its valid `ticket` on. `sender` is `None` for the
    /// local validator's, which goes to every neighbour.
    pub fn spread_ticket(
        &mut self,
        env: &mut Environment,
        sender: Option<ValidatorId>,
        id: TermId,
        ticket: BlsSignature,
    ) {
        self.add_standby_term(env, id);
        env.ticket_times.insert(id, env.get_time());
        let mut peers = env.list_neighbours();
        peers.retain(|&peer| Some(peer) != sender && env.mesh_peers.contains(&peer));
        if sender.is_some() {
            peers = env.sample_peers(&peers, TICKET_FANOUT);
        }
        // A subscriber outside the mesh is nobody's neighbour, so it gets every ticket.
        peers.extend(self.subscribers.iter_lanes().filter_map(|(peer, lanes)| {
            (lanes & (1 << id.get_tree_index()) != 0 || !env.mesh_peers.contains(&peer))
                .then_some(peer)
        }));
        peers.sort_unstable();
        peers.dedup();
        env.send_message(&peers, Vec::new(), Content::StandbyTicket(id, ticket));
    }

    /// Accepts the batches of `id` from now on, if it is a standby term that a block can still name.
    /// A proposal needs no ticket for that, since its proposer is free to choose its entries.
    pub(super) fn add_standby_term(&mut self, env: &mut Environment, id: TermId) {
        let ChainTip { schedule, parameters, height, .. } = &mut env.tip;
        schedule.add_standby_term(parameters, *height, id);
        if let Some(&term) = schedule.get_term(id) {
            self.logs.entry(id).or_insert_with(|| TermLog::new(term));
        }
    }
}
