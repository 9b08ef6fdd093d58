//! What every role needs: the time, the local view of the overlay, and the queue of actions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use dervanta_crypto::Sampler;
use dervanta_types::{ChainId, Parameters, ValidatorId};

use crate::clock::Clock;
use crate::timing::Timing;
use crate::{Action, Artifact, Grid, Message, ReplicaConfig, Route, Signer, ValidatorSet};

const BAN_DURATION: Duration = Duration::from_secs(600);
/// A peer may run this many network delays ahead of its sustained rate of requests.
const REQUEST_BURST_DELAY_COUNT: u32 = 8;

pub(crate) struct Environment {
    pub chain_id: ChainId,
    pub parameters: Parameters,
    pub timing: Timing,
    pub local_id: ValidatorId,
    pub signer: Box<dyn Signer>,
    pub clock: Clock,
    pub sampler: Sampler,
    pub actions: Vec<Action>,
    /// Messages to handle before the poll returns: those to self, and deferred ones.
    pub inbox: VecDeque<(ValidatorId, Message)>,
    row_peers: Vec<ValidatorId>,
    column_peers: Vec<ValidatorId>,
    connected_peers: BTreeSet<ValidatorId>,
    ban_expiries: BTreeMap<ValidatorId, Duration>,
    /// For each peer, the time at which its past requests are paid off.
    request_debts: BTreeMap<ValidatorId, Duration>,
}

impl Environment {
    pub fn new(config: ReplicaConfig) -> Self {
        Self {
            chain_id: config.chain_id,
            timing: Timing::new(&config.parameters),
            parameters: config.parameters,
            local_id: config.local_id,
            signer: config.signer,
            clock: Clock::default(),
            sampler: Sampler::new(config.seed),
            actions: Vec::new(),
            inbox: VecDeque::new(),
            row_peers: Vec::new(),
            column_peers: Vec::new(),
            connected_peers: BTreeSet::new(),
            ban_expiries: BTreeMap::new(),
            request_debts: BTreeMap::new(),
        }
    }

    /// Takes the local validator's row and column in `validators` as its neighbours.
    pub fn join_grid(&mut self, validators: &ValidatorSet) {
        let Some(position) = validators.get_position(self.local_id) else { return };
        let ids = validators.get_ids();
        let grid = Grid::new(ids.len());
        let get_peer = |other: usize| (other != position).then(|| ids[other]);
        self.row_peers = grid.iter_row(grid.get_row(position)).filter_map(get_peer).collect();
        self.column_peers =
            grid.iter_column(grid.get_column(position)).filter_map(get_peer).collect();
        let neighbours = [&self.row_peers[..], &self.column_peers[..]].concat();
        self.actions.push(Action::SetNeighbours(neighbours));
    }

    pub fn set_connected(&mut self, peer: ValidatorId, is_connected: bool) {
        if is_connected {
            self.connected_peers.insert(peer);
        } else {
            self.connected_peers.remove(&peer);
        }
    }

    pub fn is_connected(&self, peer: ValidatorId) -> bool {
        self.connected_peers.contains(&peer)
    }

    pub fn is_neighbour(&self, peer: ValidatorId) -> bool {
        self.row_peers.contains(&peer) || self.column_peers.contains(&peer)
    }

    /// Returns the number of row members, the local one included, whose votes can arrive.
    pub fn count_reachable_row_members(&self) -> usize {
        1 + self.filter_connected(&self.row_peers).len()
    }

    /// Returns up to `count` of `peers`, chosen at random.
    pub fn sample_peers(&mut self, peers: &[ValidatorId], count: usize) -> Vec<ValidatorId> {
        let indices = self.sampler.sample_distinct(peers.len() as u64, count);
        indices.into_iter().map(|index| peers[index as usize]).collect()
    }

    /// Returns up to `count` connected neighbours outside `excluded`, chosen at random.
    pub fn sample_neighbours(
        &mut self,
        count: usize,
        excluded: &[ValidatorId],
    ) -> Vec<ValidatorId> {
        let mut peers = self.filter_connected(self.row_peers.iter().chain(&self.column_peers));
        peers.retain(|peer| !excluded.contains(peer));
        self.sample_peers(&peers, count)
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

    /// Dials `peers` before they are needed.
    pub fn prepare_links(&mut self, peers: &[ValidatorId]) {
        let peers = peers.iter().copied().filter(|&peer| peer != self.local_id).collect();
        self.actions.push(Action::PrepareLinks(peers));
    }

    /// Passes on an artifact that is new to this node.
    pub fn relay_artifact(&mut self, route: Route, artifact: &Artifact) {
        if route == Route::Row {
            self.send_artifact(&self.filter_connected(&self.row_peers), Route::Column, artifact);
        }
        if route != Route::Leaf {
            self.send_artifact(&self.filter_connected(&self.column_peers), Route::Leaf, artifact);
        }
    }

    /// Broadcasts an artifact that only this node has. A faulty row peer would cut off its whole
    /// column, so `relay_count` column peers repeat the broadcast from their own rows.
    pub fn broadcast_artifact(&mut self, artifact: &Artifact, relay_count: usize) {
        let mut column_peers = self.filter_connected(&self.column_peers);
        let relays = self.sample_peers(&column_peers, relay_count);
        column_peers.retain(|peer| !relays.contains(peer));
        self.send_artifact(&self.filter_connected(&self.row_peers), Route::Column, artifact);
        self.send_artifact(&relays, Route::Row, artifact);
        self.send_artifact(&column_peers, Route::Leaf, artifact);
    }

    /// Cuts off `peer`, which sent something that no correct node sends.
    pub fn ban_peer(&mut self, peer: ValidatorId, cause: &'static str) {
        if peer != self.local_id {
            self.ban_expiries.insert(peer, self.clock.get_time() + BAN_DURATION);
            self.actions.push(Action::BanPeer { peer, duration: BAN_DURATION, cause });
        }
    }

    pub fn is_banned(&self, peer: ValidatorId) -> bool {
        self.ban_expiries.get(&peer).is_some_and(|&expiry| self.clock.get_time() < expiry)
    }

    /// Charges `peer` for a request of which it may make `rate` in each network delay, and returns
    /// whether it is within its budget.
    pub fn charge_request(&mut self, peer: ValidatorId, rate: u32) -> bool {
        let now = self.clock.get_time();
        let debt = self.request_debts.entry(peer).or_default();
        let is_allowed = *debt <= now + REQUEST_BURST_DELAY_COUNT * self.timing.network_delay;
        if is_allowed {
            *debt = now.max(*debt) + self.timing.network_delay / rate;
        }
        is_allowed
    }

    fn send_artifact(&mut self, recipients: &[ValidatorId], route: Route, artifact: &Artifact) {
        self.send_message(recipients, Message::Artifact(route, artifact.clone()));
    }

    fn filter_connected<'a>(
        &self,
        peers: impl IntoIterator<Item = &'a ValidatorId>,
    ) -> Vec<ValidatorId> {
        peers.into_iter().copied().filter(|&peer| self.is_connected(peer)).collect()
    }
}
