//! Spreads the tickets of standby terms, ahead of their batches.

use dervanta_crypto::BlsSignature;
use dervanta_types::{TermId, ValidatorId};

use super::Dissemination;
use super::term_log::TermLog;
use crate::environment::Environment;
use crate::standby::check_ticket;
use crate::{ChainTip, Content};

/// Number of random neighbours that get a ticket, besides the subscribers of its tree.
const TICKET_FANOUT: usize = 8;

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
