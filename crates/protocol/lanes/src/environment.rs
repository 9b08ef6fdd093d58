//! What both state machines need: the time, the chain's tip, the links and the queue of actions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_crypto::{Ed25519Signature, Hash, Sampler};
use dervanta_overlay::{BanCause, Clock, DEFAULT_UPLINK_BYTES_PER_SECOND, TokenBucket, is_guest};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{
    ChainId, Height, LANE_BATCH_NAMESPACE, LaneBatchId, SliceSet, TermId, ValidatorId,
};

use crate::capacity::Capacity;
use crate::fallback_relays::{FallbackRelays, ROTATED_RELAY_COUNT};
use crate::limits::{Limits, MAX_SMALL_SET_COUNT};
use crate::{Action, ChainTip, Content, Message, TermTip};

/// The part of the uplink that the data path uses, which leaves room for packet headers and votes.
const UPLOAD_FRACTION: f64 = 0.84;
/// With fewer capable mesh peers in its region, a node takes the others as parents too.
const MIN_PREFERRED_PARENT_COUNT: usize = 3;
/// The part of the upload budget for the duties of a producer and a gateway, and then for the mesh's
/// subscriptions.
pub(crate) const PUSH_FRACTION: f64 = 76.0 / 84.0;

/// Uploads that the node may omit, each with its burst in milliseconds. All draw on one bucket, so
/// a class with a larger burst has priority.
#[derive(Clone, Copy)]
pub(crate) enum UploadClass {
    OutsideMesh = 100,
    MeshResponse = 150,
    MeshPush = 500,
}

/// Returns the epoch of the block after `height`.
pub(crate) fn get_next_epoch(tip: &ChainTip, height: Height) -> u64 {
    height.get_next().0 / tip.parameters.epoch_length
}

pub(crate) struct Environment {
    pub chain_id: ChainId,
    /// Its schedule also holds the known standby terms that no block has named yet.
    pub tip: ChainTip,
    pub limits: Limits,
    pub clock: Clock,
    pub actions: Vec<Action>,
    pub connected_peers: BTreeSet<ValidatorId>,
    /// Empty outside the validator set.
    pub mesh_peers: BTreeSet<ValidatorId>,
    /// The peers through which a node outside the validator set follows the chain.
    pub sources: Vec<ValidatorId>,
    pub fallback_relays: FallbackRelays,
    pub capacity: Capacity,
    /// Whether the verification of the batches that are due has taken over a network delay so far.
    pub is_verification_late: bool,
    /// The weight beyond its final batches up to which the node verifies a term in this height, unless
    /// a proposal names more. `None` stands for no limit.
    pub max_verified_weight: Option<usize>,
    /// Until when the lanes count as carrying more than the node can verify.
    pub verification_overload_end: Duration,
    /// The start of the newest verification, if the node defers the batches with its own entries.
    /// Otherwise it is zero.
    pub deferral_end: Duration,
    /// The host's estimate.
    pub uplink_bytes_per_second: u64,
    /// When the host reported `tip`.
    pub tip_time: Duration,
    /// Time between the reports of the previous tip and of `tip`.
    pub parent_duration: Duration,
    /// Timestamp of the previous tip.
    pub parent_timestamp_ms: u64,
    /// Smoothed interval between the timestamps of consecutive blocks.
    block_interval: Duration,
    /// When the node got the ticket of each standby term.
    pub ticket_times: BTreeMap<TermId, Duration>,
    /// By epoch. It outlives the tip, since a ticket can arrive after its epoch has ended.
    pub epoch_randomness: BTreeMap<u64, Option<Hash>>,
    sampler: Sampler,
    upload_bucket: TokenBucket,
}

impl Environment {
    pub fn new(chain_id: ChainId, tip: ChainTip, seed: Hash) -> Self {
        Self {
            chain_id,
            limits: Limits::new(&tip.parameters),
            mesh_peers: tip.topology.list_mesh_peers(tip.local_id),
            epoch_randomness: (get_next_epoch(&tip, tip.height)..)
                .zip(tip.epoch_randomness)
                .collect(),
            tip,
            clock: Clock::default(),
            actions: Vec::new(),
            connected_peers: BTreeSet::new(),
            sources: Vec::new(),
            fallback_relays: FallbackRelays::default(),
            capacity: Capacity::new(),
            is_verification_late: false,
            max_verified_weight: None,
            verification_overload_end: Duration::ZERO,
            deferral_end: Duration::ZERO,
            uplink_bytes_per_second: DEFAULT_UPLINK_BYTES_PER_SECOND,
            tip_time: Duration::ZERO,
            parent_duration: Duration::ZERO,
            parent_timestamp_ms: 0,
            block_interval: Duration::ZERO,
            ticket_times: BTreeMap::new(),
            sampler: Sampler::new(seed),
            upload_bucket: TokenBucket::default(),
        }
    }

    pub fn set_tip(&mut self, mut tip: ChainTip) {
        for term in self.tip.schedule.get_terms() {
            tip.schedule.add_standby_term(&tip.parameters, tip.height, term.id);
        }
        self.ticket_times.retain(|&id, _| tip.schedule.get_term(id).is_some());
        let epoch = get_next_epoch(&tip, tip.height);
        self.epoch_randomness.retain(|&held_epoch, _| held_epoch + 1 == epoch);
        self.epoch_randomness.extend((epoch..).zip(tip.epoch_randomness));
        let is_same_set = std::ptr::eq(tip.topology.get_members(), self.tip.topology.get_members());
        if !is_same_set || tip.local_id != self.tip.local_id {
            self.mesh_peers = tip.topology.list_mesh_peers(tip.local_id);
        }
        self.limits = Limits::new(&tip.parameters);
        self.parent_duration = self.get_time() - self.tip_time;
        self.parent_timestamp_ms = self.tip.timestamp_ms;
        let interval =
            Duration::from_millis(tip.timestamp_ms.saturating_sub(self.tip.timestamp_ms));
        // One slow height must not move the expected times of the proposals after it.
        let interval = interval.min(self.get_block_interval() + self.limits.delay / 2);
        self.block_interval = (3 * self.get_block_interval() + interval) / 4;
        (self.tip, self.tip_time) = (tip, self.get_time());
    }

    /// Returns whether the validator set has over [`MAX_SMALL_SET_COUNT`] members.
    pub fn is_large_set(&self) -> bool {
        self.tip.topology.get_members().len() > MAX_SMALL_SET_COUNT
    }

    /// Returns whether the next height has several verification shards.
    pub fn has_shards(&self) -> bool {
        self.tip.slices != SliceSet::ALL
    }

    /// Returns how long a batch with an entry of the node may await its verification. An invalid one
    /// then still shows before the entry's timeout.
    pub fn get_max_entry_deferral(&self) -> Duration {
        self.limits.delay * 3 / 4
    }

    fn get_block_interval(&self) -> Duration {
        let Limits { round_interval, slow_height_duration, .. } = self.limits;
        self.block_interval.clamp(round_interval, slow_height_duration)
    }

    /// Returns the time until the next proposal, if blocks keep their recent interval. That proposal
    /// can be of a later height than the tip's successor.
    pub fn estimate_time_to_proposal(&self) -> Duration {
        let interval_ms = (self.get_block_interval().as_millis() as u64).max(1);
        let age_ms = self.clock.get_unix_ms().saturating_sub(self.tip.timestamp_ms);
        Duration::from_millis(interval_ms - age_ms % interval_ms)
    }

    /// Returns whether the node got the ticket of the term `id` less than `max_age` ago, and the ticket
    /// can be that recent.
    ///
    /// A timely ticket precedes the timestamp of the second block after its height. Only nodes that
    /// catch up accept a later one, so no proposer would name the entries that they send to its term.
    pub fn has_recent_ticket(&self, id: TermId, max_age: Duration) -> bool {
        let is_outdated = self.tip.height.0 >= id.start_height.0.saturating_add(2)
            && self.clock.get_time_since(self.tip.timestamp_ms) >= max_age;
        !is_outdated
            && self.ticket_times.get(&id).is_some_and(|&time| self.get_time() < time + max_age)
    }

    /// Adjusts the capacity to the new tip, whose block `omits_old_batches` or not.
    pub fn update_capacity(&mut self, omits_old_batches: bool) {
        let Self { tip, limits, clock, .. } = self;
        let interval_ms = tip.timestamp_ms.saturating_sub(self.parent_timestamp_ms);
        let duration =
            Duration::from_millis(interval_ms).max(clock.get_time_since(tip.timestamp_ms));
        self.capacity.record_block(
            limits,
            clock.get_time(),
            &tip.segments,
            duration,
            omits_old_batches,
        );
        // A complete proposal needs less than a window of each term.
        let late_weight = self.is_verification_late.then_some(limits.window_bytes);
        self.max_verified_weight =
            self.capacity.compute_max_pending_weight(limits).into_iter().chain(late_weight).min();
    }

    /// Returns the age of the tip's block when the node had executed it.
    pub fn get_execution_age(&self) -> Duration {
        self.clock
            .get_time_since(self.tip.timestamp_ms)
            .saturating_sub(self.get_time() - self.tip_time)
    }

    /// Returns the part of its rate that each lane may use.
    pub fn get_capacity_fraction(&self) -> f64 {
        self.capacity.get_fraction(&self.limits, self.get_time())
    }

    /// Returns the time by which the wait for the next block exceeds two slow heights.
    pub fn get_pause_duration(&self) -> Duration {
        let height_duration = self.limits.round_interval + 2 * self.limits.delay;
        self.get_time().saturating_sub(self.tip_time + 2 * height_duration)
    }

    /// Returns the time until the next block can be proposed.
    pub fn get_time_to_round_end(&self) -> Duration {
        let end_ms = self.tip.timestamp_ms.saturating_add(self.tip.parameters.round_interval_ms);
        self.clock.get_time_until(end_ms)
    }

    /// Returns the most that a correct producer has outside final blocks. Once the round has ended, a
    /// proposal holds one window, and the lane goes on with the block after it.
    pub fn get_max_pending_bytes(&self) -> usize {
        let quarter_count = if self.get_time_to_round_end().is_zero() { 7 } else { 4 };
        self.limits.window_bytes * quarter_count / 4
    }

    pub fn get_time(&self) -> Duration {
        self.clock.get_time()
    }

    /// Returns whether `peer` is the local validator or connected to it.
    pub fn is_reachable(&self, peer: ValidatorId) -> bool {
        peer == self.tip.local_id || self.connected_peers.contains(&peer)
    }

    /// Returns whether the node takes batches from `peer` on the strength of its tips.
    pub fn is_neighbour(&self, peer: ValidatorId) -> bool {
        self.mesh_peers.contains(&peer) || self.sources.contains(&peer)
    }

    /// Returns whether the node is a validator, and `peer` is not one of its region.
    pub fn is_remote(&self, peer: ValidatorId) -> bool {
        let topology = &self.tip.topology;
        let region = topology.get_region(self.tip.local_id);
        region.is_some() && region != topology.get_region(peer)
    }

    /// Returns whether `peer` should be the node's parent in a tree only while no other serves it:
    /// `peer` is remote, or it is not capable and enough mesh peers of the region are.
    pub fn is_fallback_parent(&self, peer: ValidatorId) -> bool {
        let candidates = self.tip.topology.get_candidates();
        let preferred_peers = self.mesh_peers.iter().filter(|&&id| {
            candidates.is_capable(id) && self.is_reachable(id) && !self.is_remote(id)
        });
        self.is_remote(peer)
            || (!candidates.is_capable(peer)
                && preferred_peers.count() >= MIN_PREFERRED_PARENT_COUNT)
    }

    /// Returns the connected mesh peers and sources.
    pub fn list_neighbours(&self) -> Vec<ValidatorId> {
        let sources = self.sources.iter().filter(|peer| !self.mesh_peers.contains(peer));
        let peers = self.mesh_peers.iter().chain(sources);
        peers.filter(|peer| self.connected_peers.contains(peer)).copied().collect()
    }

    /// Returns up to `count` of `peers`, chosen at random.
    pub fn sample_peers(&mut self, peers: &[ValidatorId], count: usize) -> Vec<ValidatorId> {
        let indices = self.sampler.sample_distinct(peers.len() as u64, count);
        indices.into_iter().map(|index| peers[index as usize]).collect()
    }

    /// Samples new fallback relays, if that is due and the node is outside the validator set.
    pub fn rotate_fallback_relays(&mut self) {
        let (now, topology) = (self.get_time(), self.tip.topology.clone());
        let is_observer = topology.get_region(self.tip.local_id).is_none();
        if !is_observer || !self.fallback_relays.is_rotation_due(now) {
            return;
        }
        let mut validators = Vec::from_iter(topology.get_members().iter().map(|&(id, _)| id));
        validators
            .retain(|id| !self.sources.contains(id) && !self.fallback_relays.peers.contains(id));
        let peers = self.sample_peers(&validators, ROTATED_RELAY_COUNT);
        self.fallback_relays.rotate_peers(now, self.limits.delay, peers);
    }

    pub fn verify_batch_signature(
        &self,
        producer: ValidatorId,
        id: LaneBatchId,
        signature: &Ed25519Signature,
    ) -> bool {
        let payload = id.compute_payload(&self.chain_id);
        self.tip.keys.verify_payload(producer, LANE_BATCH_NAMESPACE, &payload, signature)
    }

    /// Returns the upload budget: the most that the data path sends.
    pub fn get_upload_bytes_per_second(&self) -> f64 {
        UPLOAD_FRACTION * self.uplink_bytes_per_second as f64
    }

    pub fn may_upload(&self, class: UploadClass) -> bool {
        self.upload_bucket.has_tokens(Duration::from_millis(class as u64), self.get_time())
    }

    /// Like [`Self::may_upload`], and otherwise schedules a poll for when it holds.
    pub fn poll_upload(&mut self, class: UploadClass) -> bool {
        self.clock
            .has_reached(self.upload_bucket.get_ready_time(Duration::from_millis(class as u64)))
    }

    /// Sends to the connected ones among `recipients`, so no message waits for a dial.
    pub fn send_message(
        &mut self,
        recipients: &[ValidatorId],
        tips: Vec<TermTip>,
        content: Content,
    ) {
        let recipients = recipients.iter().filter(|peer| self.connected_peers.contains(peer));
        let recipients: Vec<_> = recipients.copied().collect();
        if !recipients.is_empty() {
            let message = Message { tips, content };
            let size_bytes = (get_encoded_size(&message) * recipients.len()) as f64;
            let cost = Duration::from_secs_f64(size_bytes / self.get_upload_bytes_per_second());
            // A producer's duties can exceed the rate, and must not leave a debt that lasts.
            if self.may_upload(UploadClass::MeshPush) {
                self.upload_bucket.charge_cost(cost, self.get_time());
            }
            self.actions.push(Action::Send { recipients, message });
        }
    }

    /// Cuts off `peer`. A guest would return with a new key, so only its budget limits it.
    pub fn ban_peer(&mut self, peer: ValidatorId, cause: BanCause) {
        if peer != self.tip.local_id && !is_guest(peer) {
            self.actions.push(Action::BanPeer { peer, cause });
        }
    }
}
