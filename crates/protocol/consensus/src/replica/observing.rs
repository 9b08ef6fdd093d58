//! Following the chain from outside the validator set, and serving the nodes that do.

use dervanta_lanes::LaneRequest;
use dervanta_overlay::is_guest;
use dervanta_types::ValidatorId;

use super::Replica;
use crate::sources::{SOURCE_COUNT, Sources};
use crate::subscribers::SubscriberPriority;
use crate::{Message, Overlay};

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
    /// starts an epoch early, so that it misses nothing that its groups must sign. One that lacks
    /// neighbours has sources from its first stall until the neighbours return.
    pub(super) fn maintain_sources(&mut self) {
        let previous_peers: Vec<_> = self.env.sources.iter_peers().copied().collect();
        let is_isolated =
            (!previous_peers.is_empty() || self.is_stalled()) && self.env.lacks_neighbours();
        let env = &mut self.env;
        if env.is_in_both_grids && !is_isolated {
            env.sources = Sources::default();
        } else {
            env.sources.remove_expired_peers(&mut env.clock, &env.timing);
            self.add_sources();
        }
        let env = &mut self.env;
        if !env.sources.iter_peers().eq(&previous_peers) {
            env.publish_neighbours();
            let sources = env.sources.iter_peers().copied().collect();
            env.send_lane_request(LaneRequest::SetSources(sources));
        }
        let peers = env.sources.poll_renewals(&mut env.clock, &env.timing);
        if !peers.is_empty() {
            env.send_message(&peers, Message::Subscribe);
            self.env.send_message(&peers, Message::Status(self.get_status()));
        }
    }

    /// Fills the free slots. Seeds come first until some source delivers, because the validators
    /// of an old state may all be gone; after that only validators are added.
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
        if self.env.charge_request(peer, SUBSCRIBE_RATE) {
            let (priority, env) = (self.compute_subscriber_priority(peer), &mut self.env);
            let now = env.clock.get_time();
            env.subscribers.renew_subscription(peer, priority, now, now + env.timing.stall_timeout);
        }
    }

    fn compute_subscriber_priority(&self, peer: ValidatorId) -> SubscriberPriority {
        if is_guest(peer) {
            return SubscriberPriority::Observer;
        }
        let context = &self.round.context;
        let is_in_group =
            || context.active_groups.iter().any(|group| group.members.contains(&peer));
        let is_in_set = context.validators.get_position(peer).is_some();
        match (is_in_set, self.overlay.next_validators.contains(&peer)) {
            (true, true) => SubscriberPriority::GridMember,
            (false, false) if !is_in_group() => SubscriberPriority::Observer,
            _ => SubscriberPriority::Signer,
        }
    }

    /// Returns whether `message` is handled. A guest can make requests and prove a height, but its
    /// claims of a batch are ignored. It leaves no state behind once it has disconnected.
    pub(super) fn is_allowed(&self, peer: ValidatorId, message: &Message) -> bool {
        let is_open_to_guests = matches!(
            message,
            Message::Status(_)
                | Message::Subscribe
                | Message::HeightProofRequest
                | Message::HeightProof(_)
                | Message::HeaderRequest(_)
                | Message::BatchRequest(_)
                | Message::BlockRequest(_)
        );
        !self.env.is_banned(peer)
            && (!is_guest(peer) || (self.env.is_connected(peer) && is_open_to_guests))
    }
}
