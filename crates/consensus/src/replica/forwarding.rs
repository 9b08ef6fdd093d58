//! The path of transactions from an entry node, through relays, into the proposer's block.
//!
//! Every hop verifies what it passes on. A forged entry therefore proves that its sender is faulty,
//! and does not compete with valid ones for the proposer's verification capacity.

use dervanta_types::{Entry, ValidatorId};

use super::Replica;
use crate::forwarder::{MAX_RELAY_COUNT, Target, choose_next_hop};
use crate::{Action, CandidateOrigin, Candidates, Destination, Message, is_guest};

/// Sustained numbers of transactions that a peer may have relayed in one network delay.
const GUEST_ENTRY_RATE: u32 = 512;
const VALIDATOR_ENTRY_RATE: u32 = 8192;

impl Replica {
    /// Forwards held transactions while the best live rank has not sealed its block.
    pub(super) fn forward_entries(&mut self) {
        let Some(rank) = self.find_live_rank() else { return };
        let Some(slots) = self.round.get_slots() else { return };
        let slot = &slots.ranks[rank];
        if slot.proposals.is_empty()
            && let Some(stream) = &slot.stream
        {
            self.forwarder.forward_entries(
                &mut self.env,
                &self.round.context.validators,
                Target { height: self.round.height, view: slots.view, proposer: slot.proposer },
                stream,
                &self.round.bodies,
            );
        }
    }

    pub(super) fn handle_forward(
        &mut self,
        peer: ValidatorId,
        target: ValidatorId,
        relay_count: u8,
        mut entries: Vec<Entry>,
    ) {
        let destination = if target == self.env.local_id && !is_guest(peer) {
            self.reserve_verification(peer, &mut entries).then_some(Destination::LocalBlock)
        } else {
            self.admit_relay(peer, target, relay_count, entries.len())
        };
        if let Some(destination) = destination {
            let (height, entry_count) = (self.round.height, entries.len());
            let origin = CandidateOrigin { peer, destination, height, entry_count };
            self.env.actions.push(Action::FilterCandidates { origin, entries });
        }
    }

    pub(super) fn handle_candidates(&mut self, origin: CandidateOrigin, candidates: Candidates) {
        // A guest can evade a ban by connecting with a new key.
        if candidates.has_forgery && !is_guest(origin.peer) {
            self.env.ban_peer(origin.peer, "forged transaction");
        }
        match origin.destination {
            Destination::LocalBlock => {
                if origin.height == self.round.height
                    && let Some(builder) = &mut self.round.builder
                {
                    builder.finish_verification(
                        origin.peer,
                        origin.entry_count,
                        candidates.entries,
                    );
                }
            }
            Destination::Relay { target, relay_count } if !candidates.entries.is_empty() => {
                let entries = candidates.entries.into_iter().map(|(_, entry)| entry).collect();
                let next_hop =
                    choose_next_hop(&mut self.env, &self.round.context.validators, target);
                self.env.send_message(&next_hop, Message::Forward { target, relay_count, entries });
            }
            Destination::Relay { .. } => {}
        }
    }

    /// Keeps the `entries` that the local block lacks, and returns whether to verify them. Entry
    /// nodes retry most when the proposer is slowest, so a repeat must be cheap.
    fn reserve_verification(&mut self, peer: ValidatorId, entries: &mut Vec<Entry>) -> bool {
        let Some(builder) = &mut self.round.builder else { return false };
        entries.retain(|entry| builder.needs_entry(&self.env.chain_id, entry));
        !entries.is_empty() && builder.begin_verification(peer, entries.len())
    }

    /// Charges `peer` for the relay of `entry_count` entries, and returns where they go. Those of a
    /// guest go to the live proposer, whatever `target` is.
    fn admit_relay(
        &mut self,
        peer: ValidatorId,
        target: ValidatorId,
        relay_count: u8,
        entry_count: usize,
    ) -> Option<Destination> {
        let (target, relay_count, rate) = if is_guest(peer) {
            let rank = self.find_live_rank()?;
            (self.round.get_slots()?.ranks[rank].proposer, MAX_RELAY_COUNT, GUEST_ENTRY_RATE)
        } else {
            (target, relay_count.min(MAX_RELAY_COUNT).checked_sub(1)?, VALIDATOR_ENTRY_RATE)
        };
        let env = &mut self.env;
        let cost = env.timing.network_delay * entry_count.max(1) as u32 / rate;
        let is_within_budget = env.entry_budget.charge_peer(peer, cost, env.clock.get_time());
        is_within_budget.then_some(Destination::Relay { target, relay_count })
    }
}
