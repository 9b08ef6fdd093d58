//! Eight regions with 100 Mbit/s uplinks. Each round, one node's verified batches become final.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::{Hash, Sampler};
use dervanta_lanes::*;
use dervanta_overlay::{BYTES_PER_MBIT, Grid, Now};
use dervanta_test_keys::IdentityKeys;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;

use crate::key_changes::ChangingKeys;
use crate::node::{CHAIN_ID, FIRST_COSTLY_SENDER, Node, Starvation, check_entry, create_entry};

pub const SECOND: Duration = Duration::from_secs(1);
pub const ROUND_INTERVAL: Duration = Duration::from_secs(5);
pub const BLOCK_BYTES: usize = 20 << 20;
/// The time of a verdict on a late complaint.
const VERIFICATION_TIME: Duration = Duration::from_millis(13);
/// A message that would wait for longer at its sender is dropped.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);
/// A block without a quorum is replaced after this time.
const VIEW_TIMEOUT: Duration = Duration::from_secs(3);
const LINK_TIMEOUT: Duration = Duration::from_secs(4);
const REDIAL_DELAY: Duration = Duration::from_secs(1);

/// No block fixes the validators of the first two epochs.
pub fn get_epoch_randomness(epoch: u64) -> Option<Hash> {
    (epoch >= 2).then_some(Hash([epoch as u8; 32]))
}

/// Returns the seed of most tests, which `DERVANTA_LANES_SEED` replaces for a sweep.
pub fn get_default_seed() -> u8 {
    std::env::var("DERVANTA_LANES_SEED").map_or(3, |seed| seed.parse().expect("a seed below 256"))
}

enum Event {
    Input(ValidatorId, Input),
    Timer(ValidatorId),
    /// A time slice of the node's CPU has ended.
    Compute(ValidatorId),
    Hedge(ValidatorId, TransactionId, Entry),
    Seal,
    Vote(Vec<Vec<Arc<LaneBatch>>>),
    Execute(Vec<Vec<Arc<LaneBatch>>>),
}

pub struct Network {
    pub nodes: BTreeMap<ValidatorId, Node>,
    pub schedule: LaneSchedule,
    pub topology: Arc<Topology>,
    pub time: Duration,
    pub height: Height,
    /// Nodes know this rate, or assume 100 Mbit/s if it is higher.
    pub uplink_mbit_per_second: u32,
    /// Total size of the messages that forward entries.
    pub forwarded_bytes: usize,
    /// Number of statuses, batch requests and subscriptions that all nodes have sent.
    pub control_message_count: usize,
    /// Number of further nodes that get each entry after a second, as from an SDK.
    pub hedge_count: usize,
    /// Whether nodes refuse the entries beyond their admission limit.
    pub has_admission_control: bool,
    /// Whether a check also refuses an account's entry that is final, as on a node.
    pub has_replay_check: bool,
    /// Whether a block holds at most `max_block_bytes`.
    pub has_block_limit: bool,
    has_weights: bool,
    /// Node `i` is in shard `i % shard_count`.
    shard_count: usize,
    /// Number of fraud proofs that all nodes have sent.
    pub fraud_proof_count: usize,
    /// Height of the block in which the senders of forged entries change their keys.
    pub key_change_height: Height,
    /// The entries that their first node has refused.
    pub refused_ids: HashSet<TransactionId>,
    /// Added to the wall clocks. Past the end of a round, nodes verify each batch on arrival.
    pub clock_offset: Duration,
    /// Time that each entry adds to the verification of batches.
    pub entry_verification_time: Duration,
    /// Height of the block that creates the senders. Below it, no entry of a batch verifies.
    pub sender_creation_height: Height,
    /// Height of the block that holds a heartbeat of every validator.
    pub heartbeat_height: Option<Height>,
    /// Whether no block becomes final.
    pub is_paused: bool,
    /// Whether a block needs votes, which take `vote_time` once two thirds of the nodes have
    /// verified it and emptied their uplinks.
    pub has_votes: bool,
    pub vote_time: Duration,
    /// The nodes that exchange no message with the others.
    partitioned_ids: HashSet<ValidatorId>,
    links: BTreeSet<(ValidatorId, ValidatorId)>,
    seal_time: Duration,
    /// The segments of the newest block.
    segments: Vec<LaneSegment>,
    /// When each block became final.
    pub block_times: Vec<Duration>,
    /// Added to the delay of each pushed batch.
    pub push_delay: Duration,
    /// Added to the delay of every message but those that forward entries.
    pub batch_delay: Duration,
    /// One message in four is delayed by up to this, and delays the later ones of its link.
    pub link_jitter: Duration,
    link_arrival_times: HashMap<(ValidatorId, ValidatorId), Duration>,
    /// Number of bytes and of entries in final blocks, duplicates included.
    pub final_bytes: usize,
    pub final_entry_count: usize,
    /// The IDs in each final batch.
    pub final_batches: Vec<Vec<TransactionId>>,
    /// For each final entry, the time from its submission to the block's seal.
    pub latencies: HashMap<TransactionId, Duration>,
    /// Each standby term, with the time at which its producer opened it.
    pub standby_terms: Vec<(Duration, TermId)>,
    /// The times from a submission to a verified batch at its entry node.
    pub batch_delays: Vec<Duration>,
    /// A node, and the delay that is added to the entries that are forwarded to it.
    pub slow_node: Option<(ValidatorId, Duration)>,
    submit_times: HashMap<TransactionId, Duration>,
    final_heights: HashMap<TransactionId, Height>,
    pub parameters: Parameters,
    sampler: Sampler,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
}

impl Network {
    /// Returns a network after block 1, in which no node has its restart fence.
    pub fn create_unfenced(node_count: u32) -> Self {
        Self::create_with_seed(node_count, get_default_seed())
    }

    fn create_with_seed(node_count: u32, seed: u8) -> Self {
        let members = (0..node_count).map(|id| (ValidatorId(id), Region((id % 8) as u8)));
        let mut network = Self {
            nodes: BTreeMap::new(),
            schedule: LaneSchedule::default(),
            topology: Arc::new(Topology::new(members.collect())),
            time: Duration::ZERO,
            height: Height(0),
            uplink_mbit_per_second: 100,
            forwarded_bytes: 0,
            control_message_count: 0,
            link_jitter: Duration::ZERO,
            link_arrival_times: HashMap::new(),
            hedge_count: 0,
            has_admission_control: false,
            has_replay_check: false,
            has_block_limit: false,
            has_weights: true,
            shard_count: 1,
            fraud_proof_count: 0,
            key_change_height: Height(u64::MAX),
            refused_ids: HashSet::new(),
            clock_offset: Duration::ZERO,
            entry_verification_time: Duration::ZERO,
            sender_creation_height: Height(0),
            heartbeat_height: None,
            is_paused: false,
            has_votes: false,
            vote_time: SECOND * 2 / 5,
            partitioned_ids: HashSet::new(),
            links: BTreeSet::new(),
            seal_time: Duration::ZERO,
            segments: Vec::new(),
            block_times: Vec::new(),
            push_delay: Duration::ZERO,
            batch_delay: Duration::ZERO,
            final_bytes: 0,
            final_entry_count: 0,
            final_batches: Vec::new(),
            latencies: HashMap::new(),
            standby_terms: Vec::new(),
            batch_delays: Vec::new(),
            slow_node: None,
            submit_times: HashMap::new(),
            final_heights: HashMap::new(),
            parameters: Parameters { max_block_bytes: BLOCK_BYTES as u32, ..Parameters::default() },
            sampler: Sampler::new(Hash([seed; 32])),
            events: BTreeMap::new(),
            event_count: 0,
        };
        network.execute_block(Vec::new());
        (0..node_count).for_each(|id| network.start_node(ValidatorId(id)));
        let grid = Grid::new(node_count as usize);
        for position in 0..node_count as usize {
            let row = grid.iter_row(grid.get_row(position));
            for other in row
                .chain(grid.iter_column(grid.get_column(position)))
                .filter(|&other| other < position)
            {
                network.connect_nodes(ValidatorId(position as u32), ValidatorId(other as u32));
            }
        }
        network.schedule_event(ROUND_INTERVAL, Event::Seal);
        network
    }

    /// Returns a network whose lanes have run idle for 2 s.
    pub fn start(node_count: u32) -> Self {
        Self::start_with_seed(node_count, get_default_seed())
    }

    pub fn start_with_seed(node_count: u32, seed: u8) -> Self {
        let mut network = Self::create_with_seed(node_count, seed);
        for id in (0..node_count).map(ValidatorId) {
            network.send_request(id, LaneRequest::SetFenceHeight(Height(1)));
        }
        network.run_for(2 * SECOND);
        network
    }

    /// Starts the node `id` with no state and no connections.
    pub fn start_node(&mut self, id: ValidatorId) {
        self.nodes.insert(id, Node::new(self.create_tip(id)));
    }

    pub fn connect_nodes(&mut self, first: ValidatorId, second: ValidatorId) {
        for (id, peer) in [(first, second), (second, first)] {
            self.links.insert((id, peer));
            if self.is_cut(id, peer) {
                continue;
            }
            self.schedule_event(
                self.time,
                Event::Input(id, Input::LinkChanged { peer, is_connected: true }),
            );
        }
    }

    /// Cuts the nodes `ids` off from the others, and stops consensus. Without `ids`, it heals that.
    pub fn set_partition(&mut self, ids: HashSet<ValidatorId>) {
        let is_connected = ids.is_empty();
        let side = &std::mem::replace(&mut self.partitioned_ids, ids) | &self.partitioned_ids;
        let time = self.time + if is_connected { REDIAL_DELAY } else { LINK_TIMEOUT };
        for (id, peer) in self.links.clone() {
            if side.contains(&id) != side.contains(&peer) {
                self.schedule_event(
                    time,
                    Event::Input(id, Input::LinkChanged { peer, is_connected }),
                );
            }
        }
    }

    /// Pauses the nodes `ids` for a little longer than `duration`, so that the next call can extend it.
    pub fn pause_nodes(&mut self, ids: Vec<ValidatorId>, duration: Duration) {
        for id in ids {
            self.nodes.get_mut(&id).unwrap().resume_time = self.time + duration + SECOND / 100;
        }
    }

    /// Silences 30% of the nodes, and returns them.
    pub fn silence_faulty_nodes(&mut self) -> Vec<ValidatorId> {
        let indices =
            self.sampler.sample_distinct(self.nodes.len() as u64, self.nodes.len() * 3 / 10);
        let ids: Vec<_> = indices.into_iter().map(|index| ValidatorId(index as u32)).collect();
        ids.iter().for_each(|id| self.nodes.get_mut(id).unwrap().is_silent = true);
        ids
    }

    pub fn sample_correct_node(&mut self) -> ValidatorId {
        loop {
            let id = ValidatorId(
                self.sampler.sample_below(self.topology.get_members().len() as u64) as u32,
            );
            if !self.nodes[&id].is_silent && self.nodes[&id].resume_time <= self.time {
                return id;
            }
        }
    }

    /// Returns the validators that have no term.
    pub fn list_non_producers(&self) -> Vec<ValidatorId> {
        let ids = self.topology.get_members().iter().map(|&(id, _)| id);
        ids.filter(|&id| self.schedule.get_terms().iter().all(|term| term.producer != id)).collect()
    }

    pub fn send_request(&mut self, id: ValidatorId, request: LaneRequest) {
        self.send_input(id, Input::Request(request));
    }

    pub fn send_input(&mut self, id: ValidatorId, input: Input) {
        self.schedule_event(self.time, Event::Input(id, input));
    }

    /// Delivers `content` to `recipient` as if `sender` had sent it.
    pub fn inject_message(
        &mut self,
        sender: ValidatorId,
        recipient: ValidatorId,
        content: Content,
    ) {
        let input = Input::Message(sender, Message { tips: Vec::new(), content });
        self.schedule_event(self.time, Event::Input(recipient, input));
    }

    /// Delivers a status with `tips` to `recipient` as if `sender` had sent it.
    pub fn inject_tips(&mut self, sender: ValidatorId, recipient: ValidatorId, tips: Vec<TermTip>) {
        let input = Input::Message(sender, Message { tips, content: Content::Status });
        self.schedule_event(self.time, Event::Input(recipient, input));
    }

    pub fn submit_entry(
        &mut self,
        node: ValidatorId,
        sender: u32,
        size_bytes: usize,
    ) -> TransactionId {
        let entry = create_entry(sender, self.submit_times.len(), size_bytes);
        self.submit_created_entry(node, entry)
    }

    pub fn submit_created_entry(&mut self, node: ValidatorId, entry: Entry) -> TransactionId {
        let id = entry.compute_id(&CHAIN_ID);
        self.submit_times.insert(id, self.time);
        if !self.admit_entry(node, id, entry.clone()) {
            self.refused_ids.insert(id);
            return id;
        }
        for _ in 0..self.hedge_count {
            let event = Event::Hedge(self.sample_correct_node(), id, entry.clone());
            self.schedule_event(self.time + SECOND, event);
        }
        id
    }

    /// Returns whether `node` accepts the entry.
    pub fn admit_entry(&mut self, node: ValidatorId, id: TransactionId, entry: Entry) -> bool {
        if self.latencies.contains_key(&id) {
            return true;
        }
        let is_admitted =
            !self.has_admission_control || self.nodes.get_mut(&node).unwrap().charge_entry(&entry);
        if is_admitted {
            self.send_request(node, LaneRequest::Submit(vec![(id, entry)]));
        }
        is_admitted
    }

    /// Submits `rate` entries a second, from distinct senders through random correct nodes.
    pub fn offer_load(
        &mut self,
        rate: u32,
        size_bytes: usize,
        duration: Duration,
    ) -> Vec<TransactionId> {
        let submit_next = |_| {
            let node = self.sample_correct_node();
            let id = self.submit_entry(node, self.submit_times.len() as u32, size_bytes);
            self.run_for(SECOND / rate);
            id
        };
        (0..rate * duration.as_secs() as u32).map(submit_next).collect()
    }

    /// Returns the p99 time from submission to the seal. An entry that is not final counts as late.
    pub fn compute_p99_latency(&self, ids: &[TransactionId]) -> Duration {
        compute_p99(ids.iter().map(|id| *self.latencies.get(id).unwrap_or(&Duration::MAX)))
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.time + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end_time)
        {
            let event_index;
            (self.time, event_index) = *entry.key();
            match entry.remove() {
                event @ (Event::Input(id, _) | Event::Timer(id))
                    if self.nodes[&id].resume_time > self.time =>
                {
                    self.nodes.get_mut(&id).unwrap().deadline = None;
                    self.events.insert((self.nodes[&id].resume_time, event_index), event);
                }
                Event::Input(id, input) => self.poll_node(id, Some(input)),
                Event::Timer(id) if self.nodes[&id].deadline == Some(self.time) => {
                    self.poll_node(id, None)
                }
                Event::Timer(_) => {}
                Event::Compute(id) => self.run_time_slice(id),
                Event::Hedge(node, id, entry) => _ = self.admit_entry(node, id, entry),
                Event::Seal if self.is_paused => {}
                Event::Seal if 2 * self.iter_ready_nodes().count() < self.nodes.len() => {
                    self.schedule_event(self.time + SECOND / 50, Event::Seal)
                }
                Event::Seal => self.seal_block(),
                Event::Vote(segments) => self.collect_votes(segments),
                Event::Execute(segments) => self.execute_block(segments),
            }
        }
        self.time = end_time;
    }

    pub fn set_weights(&mut self, has_weights: bool) {
        self.has_weights = has_weights;
        self.execute_empty_block();
    }

    pub fn set_shard_count(&mut self, shard_count: usize) {
        self.shard_count = shard_count;
        self.execute_empty_block();
    }

    pub fn execute_empty_block(&mut self) {
        self.execute_block(Vec::new());
        self.run_for(SECOND);
    }

    /// Returns whether a batch can hold `entry`, whose signature is checked if it `is_assigned`.
    fn verify_entry(&self, entry: &Entry, is_assigned: bool) -> bool {
        let is_checked = is_assigned && self.height < self.key_change_height;
        self.height >= self.sender_creation_height
            && !(is_checked && check_entry(entry) == EntryVerdict::Forged)
    }

    /// Each entry has one signature.
    fn verify_batch(&self, batch: &LaneBatch, slices: SliceSet) -> BatchVerdict {
        batch.payload.iter_entries().enumerate().try_for_each(|(index, entry)| {
            let is_assigned = slices.contains_signature(batch.header.sequence, index);
            if self.verify_entry(&entry, is_assigned) { Ok(()) } else { Err(index as u32) }
        })
    }

    fn create_tip(&self, local_id: ValidatorId) -> ChainTip {
        let epoch = self.height.get_next().0 / self.parameters.epoch_length;
        ChainTip {
            epoch_randomness: [epoch, epoch + 1].map(get_epoch_randomness),
            height: self.height,
            timestamp_ms: match self.has_votes {
                false => (self.height.0 - 1) * self.parameters.round_interval_ms,
                true => self.seal_time.as_millis() as u64,
            },
            segments: self.segments.clone(),
            parameters: self.parameters.clone(),
            has_weights: self.has_weights,
            local_id,
            slices: SliceSet::from_shard(local_id.to_index() % self.shard_count, self.shard_count),
            schedule: self.schedule.clone(),
            topology: self.topology.clone(),
            keys: Arc::new(ChangingKeys(IdentityKeys(local_id), self.height)),
        }
    }

    /// Returns whether `node` is not still charged CPU time for an earlier block.
    fn is_ready(&self, node: &Node) -> bool {
        node.entry_cpu_time.is_zero() || node.data_path.get_tip().height == self.height
    }

    fn iter_ready_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values().filter(|node| self.is_ready(node))
    }

    fn seal_block(&mut self) {
        let mut proposer = self.sample_correct_node();
        // The inclusion rule rejects the proposal of a node that lacks old batches.
        while self.nodes[&proposer].starvation.is_some() || !self.is_ready(&self.nodes[&proposer]) {
            proposer = self.sample_correct_node();
        }
        let mut schedule = self.schedule.clone();
        for term in self.nodes[&proposer].data_path.get_tip().schedule.get_terms() {
            schedule.add_standby_term(&self.parameters, self.height, term.id);
        }
        let terms = schedule.get_terms().iter();
        let segments = terms.map(|term| self.nodes[&proposer].list_pending_batches(term));
        let segments = segments.filter(|batches| LaneSegment::from_batches(batches).is_some());
        let mut segments = Vec::from_iter(segments);
        let sum_weights = |batches: &Vec<Arc<LaneBatch>>| -> u32 {
            batches.iter().map(|batch| batch.header.get_weight()).sum()
        };
        while self.has_block_limit
            && segments.iter().map(sum_weights).sum::<u32>() > self.parameters.max_block_bytes
        {
            segments.iter_mut().max_by_key(|batches| sum_weights(batches)).unwrap().pop();
        }
        self.seal_time = self.time;
        if self.has_votes {
            return self.propose_block(proposer, segments);
        }
        let round_interval = Duration::from_millis(self.parameters.round_interval_ms);
        self.schedule_event(
            self.time + SECOND.min(round_interval * 4 / 5),
            Event::Execute(segments),
        );
        self.schedule_event(self.time + round_interval, Event::Seal);
    }

    fn propose_block(&mut self, proposer: ValidatorId, segments: Vec<Vec<Arc<LaneBatch>>>) {
        let named =
            Vec::from_iter(segments.iter().filter_map(|list| LaneSegment::from_batches(list)));
        for id in Vec::from_iter(self.nodes.keys().copied()) {
            let (segments, holders) = (named.clone(), vec![proposer]);
            self.send_request(
                id,
                LaneRequest::FetchSegments { segments, holders, is_chosen: false },
            );
        }
        self.collect_votes(segments);
    }

    fn collect_votes(&mut self, segments: Vec<Vec<Arc<LaneBatch>>>) {
        let tip_ids =
            segments.iter().filter_map(|batches| Some(batches.last()?.header.compute_id()));
        let tip_ids = Vec::from_iter(tip_ids);
        let voters = (self.iter_ready_nodes())
            .filter(|node| tip_ids.iter().all(|id| node.batches.contains_key(id)));
        let mut vote_times = Vec::from_iter(voters.map(|node| node.uplink_free_time));
        vote_times.sort_unstable();
        match vote_times.get(self.nodes.len() * 2 / 3) {
            Some(&time) if self.partitioned_ids.is_empty() => {
                let final_time = time.max(self.time) + self.vote_time;
                let round_interval = Duration::from_millis(self.parameters.round_interval_ms);
                self.schedule_event(final_time, Event::Execute(segments));
                let seal_time = (final_time + SECOND / 10).max(self.seal_time + round_interval);
                self.schedule_event(seal_time, Event::Seal);
            }
            _ if self.time > self.seal_time + VIEW_TIMEOUT => self.seal_block(),
            _ => self.schedule_event(self.time + SECOND / 50, Event::Vote(segments)),
        }
    }

    fn execute_block(&mut self, batches: Vec<Vec<Arc<LaneBatch>>>) {
        let segments: Vec<_> =
            batches.iter().filter_map(|list| LaneSegment::from_batches(list)).collect();
        let entries = batches.iter().flatten().flat_map(|batch| batch.payload.iter_entries());
        let included_ids: Vec<_> = entries.map(|entry| entry.compute_id(&CHAIN_ID)).collect();
        self.final_bytes += segments.iter().map(|segment| segment.weight as usize).sum::<usize>();
        let payloads = batches.iter().flatten().map(|batch| &batch.payload);
        self.final_batches
            .extend(payloads.map(|payload| payload.get_entry_ids(&CHAIN_ID).to_vec()));
        self.final_entry_count += included_ids.len();
        for (id, submit_time) in
            included_ids.iter().filter_map(|id| self.submit_times.get_key_value(id))
        {
            self.latencies.entry(*id).or_insert(self.seal_time - *submit_time);
            self.final_heights.entry(*id).or_insert(self.height.get_next());
        }
        self.height = self.height.get_next();
        let node_count = self.topology.get_members().len() as u64;
        let producers = self.sampler.sample_distinct(node_count, LANE_COUNT).into_iter();
        let is_capable = |&index: &u64| {
            self.nodes.get(&ValidatorId(index as u32)).is_none_or(|node| node.starvation.is_none())
        };
        let mut producers = producers.filter(is_capable).cycle();
        self.schedule.schedule_terms(&self.parameters, self.height, None, |_| {
            ValidatorId(producers.next().unwrap() as u32)
        });
        self.schedule.record_segments(&self.parameters, self.height, &segments);
        let heartbeat_height = self.heartbeat_height.filter(|&height| height <= self.height);
        self.schedule.renew_terms(self.height, |_| heartbeat_height);
        self.segments = segments;
        self.block_times.push(self.time);
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            let input = Input::Executed {
                tip: Box::new(self.create_tip(id)),
                included_ids: included_ids.clone(),
            };
            if self.nodes[&id].entry_cpu_time.is_zero() {
                let time = self.time + self.nodes[&id].execution_delay;
                self.schedule_event(time, Event::Input(id, input));
            } else {
                self.send_input(id, Input::ExecutionStarted(self.height));
                self.queue_job(id, 1, included_ids.len(), input);
            }
        }
    }

    /// Gives `input` to the node `id` once its thread `thread_index` has processed `entry_count` entries.
    fn queue_job(
        &mut self,
        id: ValidatorId,
        thread_index: usize,
        entry_count: usize,
        input: Input,
    ) {
        let node = self.nodes.get_mut(&id).unwrap();
        node.threads[thread_index].push_back((node.entry_cpu_time * entry_count as u32, input));
        if !node.is_cpu_busy {
            self.run_time_slice(id);
        }
    }

    fn run_time_slice(&mut self, id: ValidatorId) {
        let node = self.nodes.get_mut(&id).unwrap();
        let slice = node.start_time_slice();
        node.is_cpu_busy = slice.is_some();
        if let Some((duration, input)) = slice {
            if let Some(input) = input {
                self.schedule_event(self.time + duration, Event::Input(id, input));
            }
            self.schedule_event(self.time + duration, Event::Compute(id));
        }
    }

    fn poll_node(&mut self, id: ValidatorId, input: Option<Input>) {
        let now = Now {
            monotonic: self.time,
            unix_ms: (self.time + self.clock_offset).as_millis() as u64,
        };
        let node = self.nodes.get_mut(&id).unwrap();
        node.data_path
            .set_uplink_rate(u64::from(self.uplink_mbit_per_second.min(100)) * BYTES_PER_MBIT);
        input.into_iter().for_each(|input| node.data_path.handle_input(now, input));
        let actions = node.data_path.poll_actions(now);
        let deadline = node.data_path.get_next_deadline().map(|time| node.find_run_time(time));
        if std::mem::replace(&mut node.deadline, deadline) != deadline {
            self.schedule_event(deadline.expect("the status timer always runs"), Event::Timer(id));
        }
        actions.into_iter().for_each(|action| self.perform_action(id, action));
    }

    fn perform_action(&mut self, id: ValidatorId, action: Action) {
        let (node, answer_time) = (self.nodes.get_mut(&id).unwrap(), self.time + SECOND / 1000);
        match action {
            Action::Send { .. } if node.is_silent => {}
            Action::Send { recipients, message } => {
                recipients
                    .into_iter()
                    .for_each(|recipient| self.send_message(id, recipient, &message));
            }
            Action::SetLinks(mut peers) => {
                peers.retain(|peer| self.nodes.contains_key(peer));
                peers.into_iter().for_each(|peer| self.connect_nodes(id, peer))
            }
            Action::BanPeer { peer, .. } => _ = node.banned_peers.insert(peer),
            Action::VerifyEntries(entries) => {
                node.proof_job_count += 1;
                let verdicts = entries.iter().map(|(batch, index)| {
                    self.verify_entry(&batch.payload.decode_entry_at(*index as usize), true)
                });
                let input = Input::EntriesVerified(verdicts.collect());
                self.schedule_event(answer_time, Event::Input(id, input));
            }
            Action::VerifyBatches(batches, slices) => {
                let verdicts = batches.iter().map(|batch| self.verify_batch(batch, slices));
                let input = Input::BatchesVerified(verdicts.collect());
                let node = self.nodes.get_mut(&id).unwrap();
                node.verification_count += 1;
                let entry_count: usize =
                    batches.iter().map(|batch| batch.payload.count_entries()).sum();
                if !node.entry_cpu_time.is_zero() {
                    return self.queue_job(id, 0, entry_count, input);
                }
                let answer_time = answer_time + self.entry_verification_time * entry_count as u32;
                self.schedule_event(answer_time, Event::Input(id, input));
            }
            Action::CheckEntries(entries) => {
                node.checked_entry_count += entries.len();
                // As on a node, a validator transaction that is final cannot use an allowance again.
                let height = node.data_path.get_tip().height;
                let is_final =
                    |id| self.final_heights.get(&id).is_some_and(|&other| other <= height);
                let check_candidate = |(id, entry): &(_, Entry)| match entry {
                    _ if self.has_replay_check && is_final(*id) => EntryVerdict::Unusable,
                    Entry::Validator(_) if self.latencies.contains_key(id) => {
                        EntryVerdict::Unusable
                    }
                    _ => check_entry(entry),
                };
                let verdicts = entries.iter().map(check_candidate).collect();
                self.schedule_event(answer_time, Event::Input(id, Input::EntriesChecked(verdicts)));
            }
            Action::VerifyCandidate(entry) => {
                let is_valid = matches!(*entry, Entry::Validator(transaction) if transaction.body.validator.0 == FIRST_COSTLY_SENDER);
                let event = Event::Input(id, Input::CandidateVerified { is_valid });
                self.schedule_event(self.time + VERIFICATION_TIME, event);
            }
            Action::Notify(LaneEvent::BatchVerified(batch_id, batch, _)) => {
                assert!(
                    node.batches.insert(batch_id, (self.time, batch)).is_none(),
                    "reported twice"
                );
            }
            Action::Notify(LaneEvent::VerificationDeferred(_) | LaneEvent::Isolated(_)) => {}
            Action::Notify(LaneEvent::FraudProven(_, sequence)) => node.fraud_sequence = sequence,
            Action::Notify(LaneEvent::Equivocated(term)) => _ = node.equivocated_terms.insert(term),
            Action::Notify(LaneEvent::ProposerBatch(_, batch)) => node.proposer_batch = Some(batch),
            Action::ReportEvidence(evidence) => node.evidence.push(*evidence),
            Action::ReportBatchDelays(delays) => self.batch_delays.extend(delays),
            Action::ReportStandbyTerm(term) => self.standby_terms.push((self.time, term)),
            Action::SetAdmissionLimit(limit) => node.admission_limit = limit,
        }
    }

    fn send_message(&mut self, sender: ValidatorId, recipient: ValidatorId, message: &Message) {
        self.fraud_proof_count += usize::from(matches!(message.content, Content::FraudProof(_)));
        let (size_bytes, is_cut) = (get_encoded_size(message), self.is_cut(sender, recipient));
        let node = self.nodes.get_mut(&sender).unwrap();
        let bit_time = Duration::from_micros(8 * size_bytes as u64);
        let upload_time = match node.starvation {
            Some(Starvation::Uplink(kbit_per_second)) => bit_time * 1000 / kbit_per_second,
            _ => bit_time / self.uplink_mbit_per_second,
        };
        let uplink = &mut node.uplink_free_time;
        if is_cut || *uplink > self.time + MAX_QUEUE_TIME {
            return;
        }
        *uplink = self.time.max(*uplink) + upload_time;
        let send_time = *uplink;
        self.nodes.get_mut(&sender).unwrap().sent_bytes += size_bytes;
        self.control_message_count += usize::from(matches!(
            message.content,
            Content::Status | Content::BatchRequest(..) | Content::Subscription(_)
        ));
        // The regions lie on a circle: 10 ms within one, and up to 138 ms between two.
        let distance = (sender.0 % 8).abs_diff(recipient.0 % 8);
        let mut arrival_time = send_time + SECOND / 1000 * (10 + 32 * distance.min(8 - distance));
        if matches!(message.content, Content::Push(_)) {
            arrival_time += self.push_delay;
        }
        if matches!(message.content, Content::Forward { .. }) {
            self.forwarded_bytes += size_bytes;
            if let Some((_, delay)) = self.slow_node.filter(|&(node, _)| node == recipient) {
                arrival_time += delay;
            }
        } else {
            self.nodes.get_mut(&recipient).unwrap().received_bytes += size_bytes;
            arrival_time += self.batch_delay;
        }
        if !self.link_jitter.is_zero() {
            if self.sampler.sample_below(4) == 0 {
                arrival_time += self.link_jitter * self.sampler.sample_below(1000) as u32 / 1000;
            }
            let link_time = self.link_arrival_times.entry((sender, recipient)).or_default();
            arrival_time = arrival_time.max(*link_time);
            *link_time = arrival_time;
        }
        let node = self.nodes.get_mut(&recipient).unwrap();
        if let Some(Starvation::Downlink(kbit_per_second)) = node.starvation {
            if node.downlink_free_time > arrival_time + MAX_QUEUE_TIME {
                return;
            }
            arrival_time =
                arrival_time.max(node.downlink_free_time) + bit_time * 1000 / kbit_per_second;
            node.downlink_free_time = arrival_time;
        }
        self.schedule_event(
            arrival_time,
            Event::Input(recipient, Input::Message(sender, message.clone())),
        );
    }

    fn is_cut(&self, first: ValidatorId, second: ValidatorId) -> bool {
        self.partitioned_ids.contains(&first) != self.partitioned_ids.contains(&second)
    }

    fn schedule_event(&mut self, mut time: Duration, event: Event) {
        if let Event::Input(id, _) = event {
            time = self.nodes.get(&id).map_or(time, |node| node.find_run_time(time));
        }
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }
}

pub fn compute_p99(values: impl Iterator<Item = Duration>) -> Duration {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values[values.len() * 99 / 100]
}
