//! What every role needs: the time, the local view of the overlay, and the queue of actions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use dervanta_crypto::Sampler;
use dervanta_lanes::LaneRequest;
use dervanta_overlay::{
    BAN_DURATION, BanCause, Clock, RequestBudget, TokenBucket, is_guest, list_line_peers,
};
use dervanta_types::{ChainId, Parameters, ValidatorId};

use crate::message::Hop;
use crate::response_budget::{PeerClass, ResponseBudget};
use crate::sources::Sources;
use crate::subscribers::Subscribers;
use crate::timing::Timing;
use crate::{Action, Artifact, Message, ReplicaConfig, Route, ValidatorSigner};

/// With 30% faulty, a broadcast through this many relays misses 0.5% of the columns.
const RELAY_COUNT: usize = 6;
/// Invalid artifacts that a node verifies in one network delay, from all but its neighbours.
const INVALID_ARTIFACT_RATE: u32 = 32;

pub(crate) struct Environment {
    pub chain_id: ChainId,
    pub parameters: Parameters,
    pub timing: Timing,
    pub local_id: ValidatorId,
    pub signer: Box<dyn ValidatorSigner>,
    pub clock: Clock,
    pub sampler: Sampler,
    pub actions: Vec<Action>,
    /// Messages to handle before the poll returns: those to self, and deferred ones.
    pub inbox: VecDeque<(ValidatorId, Message)>,
    /// Empty while `is_in_both_grids`, unless the node [lacks neighbours](Self::lacks_neighbours).
    pub sources: Sources,
    pub subscribers: Subscribers,
    /// Whether the local validator is in the current set and in that of the next epoch.
    pub is_in_both_grids: bool,
    /// `false` once the host has found that no validator can dial this node.
    pub is_dialable: bool,
    is_in_grid: bool,
    row_peers: Vec<ValidatorId>,
    column_peers: Vec<ValidatorId>,
    /// The row peer that was last the first to deliver something.
    last_row_source: Option<ValidatorId>,
    next_neighbours: Vec<ValidatorId>,
    connected_peers: BTreeSet<ValidatorId>,
    ban_expiries: BTreeMap<ValidatorId, Duration>,
    /// Number of batches that each registered peer announced and did not deliver in time, since
    /// it last was the first to answer a request.
    pub batch_timeout_counts: BTreeMap<ValidatorId, u32>,
    request_budget: RequestBudget,
    /// Limits the checks of height proofs from all registered peers, and from all guests.
    proof_buckets: [TokenBucket; 2],
    forgery_bucket: TokenBucket,
    response_budget: ResponseBudget,
}

impl Environment {
    pub fn new(config: ReplicaConfig, parameters: &Parameters) -> Self {
        let timing = Timing::new(parameters);
        Self {
            chain_id: config.chain_id,
            timing,
            parameters: parameters.clone(),
            local_id: config.local_id,
            signer: config.signer,
            clock: Clock::default(),
            sampler: Sampler::new(config.seed),
            actions: Vec::new(),
            inbox: VecDeque::new(),
            sources: Sources::default(),
            subscribers: Subscribers::new(config.seed),
            is_in_both_grids: false,
            is_dialable: true,
            is_in_grid: false,
            row_peers: Vec::new(),
            column_peers: Vec::new(),
            last_row_source: None,
            next_neighbours: Vec::new(),
            connected_peers: BTreeSet::new(),
            ban_expiries: BTreeMap::new(),
            batch_timeout_counts: BTreeMap::new(),
            request_budget: RequestBudget::new(timing.network_delay),
            proof_buckets: Default::default(),
            forgery_bucket: TokenBucket::default(),
            response_budget: ResponseBudget::default(),
        }
    }

    pub fn set_parameters(&mut self, parameters: &Parameters) {
        (self.parameters, self.timing) = (parameters.clone(), Timing::new(parameters));
    }

    /// Takes the local validator's row and column in `ids` as its neighbours, and keeps those in
    /// `next_ids` connected too, so that the next epoch starts on open connections.
    pub fn join_grid(&mut self, ids: &[ValidatorId], next_ids: &[ValidatorId]) {
        let [lines, next_lines] = [ids, next_ids].map(|ids| list_line_peers(ids, self.local_id));
        self.is_in_grid = lines.is_some();
        self.is_in_both_grids = self.is_in_grid && next_lines.is_some();
        [self.row_peers, self.column_peers] = lines.unwrap_or_default();
        self.next_neighbours = next_lines.unwrap_or_default().concat();
        self.publish_neighbours();
    }

    /// Tells the host which peers stay connected.
    pub fn publish_neighbours(&mut self) {
        let lines = self.row_peers.iter().chain(&self.column_peers);
        let peers = lines.chain(&self.next_neighbours).chain(self.sources.iter_peers());
        let peers: BTreeSet<_> = peers.copied().collect();
        self.actions.push(Action::SetNeighbours(peers.into_iter().collect()));
    }

    pub fn set_connected(&mut self, peer: ValidatorId, is_connected: bool) {
        if is_connected {
            self.connected_peers.insert(peer);
        } else {
            self.connected_peers.remove(&peer);
            self.subscribers.remove_peer(peer);
        }
        self.sources.handle_link_change(peer, is_connected, &self.timing, self.clock.get_time());
        if !is_connected && is_guest(peer) {
            self.ban_expiries.remove(&peer);
            self.request_budget.remove_peer(peer);
        }
    }

    /// Records that `peer` was the first to deliver a valid artifact or block.
    pub fn record_delivery(&mut self, peer: ValidatorId) {
        self.sources.record_delivery(peer, &self.timing, self.clock.get_time());
        if self.row_peers.contains(&peer) {
            self.last_row_source = Some(peer);
        }
    }

    /// Returns the best peer to repair a missed broadcast. It has relayed before, it is in the same
    /// region, and it is outside the local column, all of which misses a broadcast together.
    pub fn find_repair_peer(&self) -> Option<ValidatorId> {
        self.last_row_source.filter(|&peer| self.is_connected(peer) && self.is_neighbour(peer))
    }

    pub fn is_connected(&self, peer: ValidatorId) -> bool {
        self.connected_peers.contains(&peer)
    }

    pub fn is_neighbour(&self, peer: ValidatorId) -> bool {
        self.row_peers.contains(&peer) || self.column_peers.contains(&peer)
    }

    pub fn count_neighbours(&self) -> usize {
        self.row_peers.len() + self.column_peers.len()
    }

    pub fn count_connected_neighbours(&self) -> usize {
        self.filter_connected(self.row_peers.iter().chain(&self.column_peers)).len()
    }

    /// Returns the number of row members, the local one included.
    pub fn count_row_members(&self) -> usize {
        1 + self.row_peers.len()
    }

    /// Returns the number of row members, the local one included, whose votes can arrive.
    pub fn count_reachable_row_members(&self) -> usize {
        1 + self.filter_connected(&self.row_peers).len()
    }

    /// Returns whether the local row has other members, and none is connected.
    pub fn is_row_unreachable(&self) -> bool {
        !self.row_peers.is_empty() && !self.row_peers.iter().any(|&peer| self.is_connected(peer))
    }

    /// Returns whether broadcasts may have no path to this node: no neighbour is connected, or nobody
    /// can dial it and at most half are.
    pub fn lacks_neighbours(&self) -> bool {
        let peers = self.row_peers.iter().chain(&self.column_peers);
        let max_count = if self.is_dialable { 0 } else { self.count_neighbours() / 2 };
        self.count_neighbours() > 0
            && peers.filter(|&&peer| self.is_connected(peer)).nth(max_count).is_none()
    }

    /// Returns up to `count` of `peers`, chosen at random.
    pub fn sample_peers(&mut self, peers: &[ValidatorId], count: usize) -> Vec<ValidatorId> {
        let indices = self.sampler.sample_distinct(peers.len() as u64, count);
        indices.into_iter().map(|index| peers[index as usize]).collect()
    }

    /// Returns up to `count` connected neighbours outside `excluded`, chosen at random. Sources
    /// count as neighbours of an observer, and of a validator that lacks neighbours.
    pub fn sample_neighbours(
        &mut self,
        count: usize,
        excluded: &[ValidatorId],
    ) -> Vec<ValidatorId> {
        let mut peers = if self.is_in_grid {
            self.filter_connected(self.row_peers.iter().chain(&self.column_peers))
        } else {
            self.filter_connected(self.sources.iter_peers())
        };
        if self.is_in_both_grids {
            let sources = self.sources.iter_peers().filter(|&&peer| !self.is_neighbour(peer));
            peers.extend(self.filter_connected(sources));
        }
        peers.retain(|peer| !excluded.contains(peer));
        self.sample_peers(&peers, count)
    }

    /// Returns the peers that learn of a batch: `fanout` grid neighbours and every subscriber,
    /// except `holders`.
    pub fn choose_announcement_peers(
        &mut self,
        fanout: usize,
        holders: &[ValidatorId],
    ) -> Vec<ValidatorId> {
        let mut peers =
            if self.is_in_grid { self.sample_neighbours(fanout, holders) } else { Vec::new() };
        let subscribers = self.subscribers.list_peers(self.clock.get_time());
        peers.extend(subscribers.into_iter().filter(|peer| !holders.contains(peer)));
        peers
    }

    /// Sends `message` to `recipients`, which may include the local validator.
    pub fn send_message(&mut self, recipients: &[ValidatorId], message: Message) {
        if recipients.contains(&self.local_id) {
            self.inbox.push_back((self.local_id, message.clone()));
        }
        let recipients: Vec<_> =
            recipients.iter().copied().filter(|&peer| peer != self.local_id).collect();
        if !recipients.is_empty() {
            self.actions.push(Action::Send { recipients, message });
        }
    }

    pub fn send_lane_request(&mut self, request: LaneRequest) {
        self.actions.push(Action::Lane(request));
    }

    /// Dials `peers` before they are needed.
    pub fn prepare_links(&mut self, peers: &[ValidatorId]) {
        let peers = peers.iter().copied().filter(|&peer| peer != self.local_id).collect();
        self.actions.push(Action::PrepareLinks(peers));
    }

    /// Returns the connected peers in the local column.
    pub fn list_column_peers(&self) -> Vec<ValidatorId> {
        self.filter_connected(&self.column_peers)
    }

    /// Returns the recipients of an artifact with `route`, each list with the route that it gets.
    /// `is_column_recipient` selects among the column's peers.
    pub fn list_hops(
        &mut self,
        route: Route,
        is_column_recipient: impl Fn(&ValidatorId) -> bool,
    ) -> Vec<Hop> {
        let mut hops = Vec::new();
        // A collector that has left the set has no row, so its sources start the broadcast.
        if route == Route::Row && !self.is_in_grid {
            hops.push((route, self.filter_connected(self.sources.iter_peers())));
        }
        if route == Route::Row {
            hops.push((Route::Column, self.filter_connected(&self.row_peers)));
        }
        if route != Route::Leaf {
            let peers = self.column_peers.iter().filter(|peer| is_column_recipient(peer));
            hops.push((Route::Leaf, self.filter_connected(peers)));
        }
        hops.push((Route::Leaf, self.subscribers.list_peers(self.clock.get_time())));
        hops
    }

    pub fn send_hops(&mut self, hops: Vec<Hop>, artifact: &Artifact) {
        hops.into_iter().for_each(|(route, peers)| self.send_artifact(&peers, route, artifact));
    }

    /// Broadcasts an artifact that only this node has. A faulty row peer would cut off its whole
    /// column, so several column peers repeat the broadcast from their own rows.
    pub fn broadcast_artifact(&mut self, artifact: &Artifact) {
        let mut column_peers = self.filter_connected(&self.column_peers);
        let relays = self.sample_peers(&column_peers, RELAY_COUNT);
        column_peers.retain(|peer| !relays.contains(peer));
        self.send_artifact(&self.filter_connected(&self.row_peers), Route::Column, artifact);
        self.send_artifact(&relays, Route::Row, artifact);
        self.send_artifact(&column_peers, Route::Leaf, artifact);
        self.push_to_subscribers(artifact);
    }

    /// Sends `message` to the connected members of the local row, the local one included.
    pub fn send_to_row(&mut self, message: Message) {
        let mut recipients = self.filter_connected(&self.row_peers);
        recipients.push(self.local_id);
        self.send_message(&recipients, message);
    }

    pub fn is_row_member(&self, id: ValidatorId) -> bool {
        id == self.local_id || self.row_peers.contains(&id)
    }

    /// Cuts off `peer`, which sent something that no correct node sends.
    pub fn ban_peer(&mut self, peer: ValidatorId, cause: BanCause) {
        if peer != self.local_id {
            let expiry = self.clock.get_time() + BAN_DURATION;
            self.ban_expiries.insert(peer, expiry);
            self.actions.push(Action::BanPeer { peer, cause });
        }
    }

    pub fn is_banned(&self, peer: ValidatorId) -> bool {
        self.ban_expiries.get(&peer).is_some_and(|&expiry| self.clock.get_time() < expiry)
    }

    /// Returns whether `peer` has been banned since the process started.
    pub fn was_banned(&self, peer: ValidatorId) -> bool {
        self.ban_expiries.contains_key(&peer)
    }

    /// Returns whether an artifact from `peer` is verified now. Any validator can dial this node,
    /// so those that are neither neighbours nor sources share a budget of invalid artifacts.
    pub fn may_verify_artifact(&self, peer: ValidatorId) -> bool {
        self.forgery_bucket.has_tokens(self.timing.network_delay, self.clock.get_time())
            || self.is_neighbour(peer)
            || self.sources.contains_peer(peer)
    }

    /// Bans `peer` for an invalid artifact, and charges the budget of [`Self::may_verify_artifact`].
    pub fn reject_artifact(&mut self, peer: ValidatorId, cause: BanCause) {
        if !self.is_neighbour(peer) {
            let cost = self.timing.network_delay / INVALID_ARTIFACT_RATE;
            self.forgery_bucket.charge_cost(cost, self.clock.get_time());
        }
        self.ban_peer(peer, cause);
    }

    /// Charges `peer` for a request of which it may make `rate` in each network delay, and returns
    /// whether it is within its budget.
    pub fn charge_request(&mut self, peer: ValidatorId, rate: u32) -> bool {
        let cost = self.timing.network_delay / rate;
        self.request_budget.charge_peer(peer, cost, self.clock.get_time())
    }

    /// Like [`Self::charge_request`], but all peers of a class together get only four times `rate`,
    /// so that invalid proofs cannot occupy a node that a restart needs.
    pub fn charge_proof_check(&mut self, peer: ValidatorId, rate: u32) -> bool {
        let (delay, now) = (self.timing.network_delay, self.clock.get_time());
        let class = usize::from(is_guest(peer));
        let is_allowed =
            self.proof_buckets[class].has_tokens(delay, now) && self.charge_request(peer, rate);
        if is_allowed {
            self.proof_buckets[class].charge_cost(delay / (4 * rate), now);
        }
        is_allowed
    }

    /// Sends `peer` the longest prefix of `responses` that the budget of all peers allows.
    pub fn send_responses(
        &mut self,
        peer: ValidatorId,
        responses: impl IntoIterator<Item = Message>,
    ) {
        let class = match peer {
            _ if is_guest(peer) => PeerClass::Guest,
            _ if self.is_neighbour(peer) => PeerClass::Neighbour,
            _ => PeerClass::OtherRegistered,
        };
        let (delay, now) = (self.timing.network_delay, self.clock.get_time());
        for response in responses {
            if !self.response_budget.charge_response(peer, class, &response, delay, now) {
                return;
            }
            self.send_message(&[peer], response);
        }
    }

    fn push_to_subscribers(&mut self, artifact: &Artifact) {
        let subscribers = self.subscribers.list_peers(self.clock.get_time());
        self.send_artifact(&subscribers, Route::Leaf, artifact);
    }

    fn send_artifact(&mut self, recipients: &[ValidatorId], route: Route, artifact: &Artifact) {
        if !recipients.is_empty() {
            self.send_message(recipients, Message::Artifact(route, artifact.clone()));
        }
    }

    fn filter_connected<'a>(
        &self,
        peers: impl IntoIterator<Item = &'a ValidatorId>,
    ) -> Vec<ValidatorId> {
        peers.into_iter().copied().filter(|&peer| self.is_connected(peer)).collect()
    }
}
