//! Following the chain from outside the validator set, and serving the nodes that do.

use dervanta_types::{Entry, TransactionId, ValidatorId};

use super::Replica;
use crate::forwarder::{MAX_RELAY_COUNT, choose_next_hop};
use crate::overlay::is_guest;
use crate::sources::{SOURCE_COUNT, Sources};
use crate::{Action, Message, Overlay};

/// Sustained number of transactions that a guest may forward in one network delay.
const GUEST_ENTRY_RATE: u32 = 512;
const SUBSCRIBE_RATE: u32 = 8;

impl Replica {
    pub(super) fn set_overlay(&mut self, overlay: Overlay) {
        self.env.local_id = overlay.local_id;
        self.overlay = overlay;
        self.env.join_grid(self.round.context.validators.get_ids(), &self.overlay.next_validators);
    }

    /// Returns whether the local validator is in the current set.
    pub(super) fn is_member(&self) -> bool {
        self.round.context.validators.get_position(self.env.local_id).is_some()
    }

    /// Keeps an observer subscribed to its sources. A validator that is about to leave the set
    /// starts an epoch early, so that it misses nothing that its groups must sign.
    pub(super) fn maintain_sources(&mut self) {
        let env = &mut self.env;
        let previous_peers: Vec<_> = env.sources.iter_peers().copied().collect();
        if env.is_in_both_grids {
            env.sources = Sources::default();
        } else {
            env.sources.remove_expired_peers(&mut env.clock);
            self.add_sources();
        }
        let env = &mut self.env;
        if !env.sources.iter_peers().eq(&previous_peers) {
            env.publish_neighbours();
        }
        let peers = env.sources.poll_renewals(&mut env.clock, &env.timing);
        if !peers.is_empty() {
            env.send_message(&peers, Message::Subscribe);
            self.env.send_message(&peers, Message::Status(self.get_status()));
        }
    }

    /// Fills the free slots. Seeds come first until some source delivers, because the validators
    /// of an old state may all be gone; after that they are spared.
    fn add_sources(&mut self) {
        let env = &mut self.env;
        if env.sources.is_full() {
            return;
        }
        let seed_count = if env.sources.has_useful_source() { 0 } else { SOURCE_COUNT / 2 };
        let seeds = env.sample_peers(&self.overlay.seeds, seed_count);
        let validators =
            env.sample_peers(self.round.context.validators.get_ids(), 2 * SOURCE_COUNT);
        for peer in seeds.into_iter().chain(validators) {
            if peer != env.local_id && !env.is_banned(peer) {
                env.sources.add_peer(
                    peer,
                    env.is_connected(peer),
                    &env.timing,
                    env.clock.get_time(),
                );
            }
        }
    }

    pub(super) fn handle_subscribe(&mut self, peer: ValidatorId) {
        let env = &mut self.env;
        if env.charge_request(peer, SUBSCRIBE_RATE) {
            let now = env.clock.get_time();
            env.subscribers.renew_subscription(peer, now, now + env.timing.stall_timeout);
        }
    }

    /// Returns whether `message` is handled. A guest can ask and forward, but is never believed to
    /// be ahead or to hold something. It leaves no state behind once it has disconnected.
    pub(super) fn is_allowed(&self, peer: ValidatorId, message: &Message) -> bool {
        let is_request = || match message {
            Message::Status(status) => status.height <= self.round.height,
            Message::Subscribe
            | Message::HeaderRequest(_)
            | Message::BatchRequest(_)
            | Message::FinalBlockRequest(_)
            | Message::Forward { .. } => true,
            _ => false,
        };
        !self.env.is_banned(peer)
            && (!is_guest(peer) || (self.env.is_connected(peer) && is_request()))
    }

    /// Verifies a guest's transactions here, so that invalid ones cost the proposer nothing.
    pub(super) fn verify_guest_entries(&mut self, peer: ValidatorId, entries: Vec<Entry>) {
        let entry_count = entries.len().max(1) as u32;
        let cost = self.env.timing.network_delay * entry_count / GUEST_ENTRY_RATE;
        if self.env.entry_budget.charge_peer(peer, cost, self.env.clock.get_time()) {
            let height = self.round.height;
            self.env.actions.push(Action::FilterCandidates { height, peer, entries });
        }
    }

    /// Sends a guest's verified transactions to the live proposer. The guest repeats lost ones.
    pub(super) fn forward_guest_entries(&mut self, entries: Vec<(TransactionId, Entry)>) {
        let Some(rank) = self.find_live_rank().filter(|_| !entries.is_empty()) else { return };
        let Some(slots) = self.round.get_slots() else { return };
        let target = slots.ranks[rank].proposer;
        let entries = entries.into_iter().map(|(_, entry)| entry).collect();
        let next_hop = choose_next_hop(&mut self.env, &self.round.context.validators, target);
        let message = Message::Forward { target, relay_count: MAX_RELAY_COUNT, entries };
        self.env.send_message(&next_hop, message);
    }
}
