//! The batches of one height: announce, pull, push, verify and serve.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_types::{
    Batch, BatchReference, Block, Header, Height, MAX_BATCH_COUNT, TransactionId, ValidatorId,
};

use crate::environment::Environment;
use crate::push_tree::PushTree;
use crate::{Action, Message};

/// Each holder announces a batch to this many random neighbours, so the cost for a node does not
/// grow with the network. With 30% faulty, 0.4% of nodes hear of no holder and ask at random.
const ANNOUNCEMENT_FANOUT: usize = 8;
const MAX_ANNOUNCEMENTS_PER_PEER: usize = 2 * MAX_BATCH_COUNT;
const MAX_ANNOUNCED_BATCH_COUNT: usize = 64 * MAX_BATCH_COUNT;
/// A holder that has timed out since its last delivery gets this fraction of the usual timeout.
const SUSPECT_TIMEOUT_DIVISOR: u32 = 4;

enum Validity {
    Verifying,
    /// The IDs of the entries, which are empty for a batch restored from the safety log.
    Valid(Vec<TransactionId>),
    Invalid,
}

struct Download {
    /// Peers that announced the batch and have been asked for it.
    asked_holders: Vec<ValidatorId>,
    /// Whether the upstream peer has had time to push the batch.
    has_awaited_push: bool,
    /// Until then, no other holder is asked.
    holder_deadline: Duration,
    /// From then, a random neighbour is asked if no holder is left.
    search_deadline: Duration,
}

impl Download {
    /// Each fetch keeps a deadline ahead, until its rank falls silent and the batch is not needed.
    fn is_abandoned(&self, now: Duration) -> bool {
        now > self.holder_deadline.max(self.search_deadline)
    }
}

pub(crate) struct Bodies {
    pub push_tree: PushTree,
    height: Height,
    batches: BTreeMap<BatchReference, (Arc<Batch>, Validity)>,
    /// The previous block's batches, for peers that are still fetching them.
    parent_batches: BTreeMap<BatchReference, Arc<Batch>>,
    downloads: BTreeMap<BatchReference, Download>,
    holders: BTreeMap<BatchReference, Vec<ValidatorId>>,
    announcement_counts: BTreeMap<ValidatorId, usize>,
    /// Number of unanswered requests to each peer.
    request_counts: BTreeMap<ValidatorId, usize>,
}

impl Bodies {
    pub fn new(height: Height, parent: Option<&Block>) -> Self {
        let parent_batches = parent.into_iter().flat_map(zip_batches).collect();
        Self {
            push_tree: PushTree::default(),
            height,
            batches: BTreeMap::new(),
            parent_batches,
            downloads: BTreeMap::new(),
            holders: BTreeMap::new(),
            announcement_counts: BTreeMap::new(),
            request_counts: BTreeMap::new(),
        }
    }

    pub fn get_batch(&self, reference: &BatchReference) -> Option<&Arc<Batch>> {
        let batch = self.batches.get(reference).map(|(batch, _)| batch);
        batch.or_else(|| self.parent_batches.get(reference))
    }

    /// Returns the IDs of a batch's entries, if it is verified and valid.
    pub fn get_valid_ids(&self, reference: &BatchReference) -> Option<&[TransactionId]> {
        match self.batches.get(reference)? {
            (_, Validity::Valid(ids)) => Some(ids),
            _ => None,
        }
    }

    pub fn is_body_valid(&self, header: &Header) -> bool {
        header.batches.iter().all(|reference| self.get_valid_ids(reference).is_some())
    }

    /// Returns the block of `header` if all its batches are present, verified or not.
    pub fn assemble_block(&self, header: &Arc<Header>) -> Option<Block> {
        let batches = header.batches.iter().map(|reference| self.get_batch(reference).cloned());
        Some(Block {
            header: header.clone(),
            batches: batches.collect::<Option<_>>()?,
            lane_batches: Vec::new(),
        })
    }

    /// Adds the body of a block that this node verified before a restart.
    pub fn restore_block(&mut self, block: &Block) {
        let restore = |(reference, batch)| (reference, (batch, Validity::Valid(Vec::new())));
        self.batches.extend(zip_batches(block).map(restore));
    }

    /// Adds and announces a batch that this node built from verified entries.
    pub fn publish_batch(
        &mut self,
        env: &mut Environment,
        batch: Batch,
        ids: Vec<TransactionId>,
    ) -> BatchReference {
        let reference = batch.compute_reference();
        self.spread_batch(env, reference, Arc::new(batch), Validity::Valid(ids));
        reference
    }

    pub fn handle_announcement(&mut self, peer: ValidatorId, reference: BatchReference) {
        let count = self.announcement_counts.entry(peer).or_default();
        let has_capacity = self.holders.len() < MAX_ANNOUNCED_BATCH_COUNT
            || self.downloads.contains_key(&reference);
        if *count < MAX_ANNOUNCEMENTS_PER_PEER
            && has_capacity
            && !self.batches.contains_key(&reference)
        {
            *count += 1;
            self.holders.entry(reference).or_default().push(peer);
        }
    }

    /// Takes a batch that was requested from `peer`, or that the upstream peer pushes.
    pub fn handle_batch(&mut self, env: &mut Environment, peer: ValidatorId, batch: Arc<Batch>) {
        let upstream = self.push_tree.get_upstream();
        match self.request_counts.get_mut(&peer).filter(|count| **count > 0) {
            Some(count) => *count -= 1,
            None if upstream == Some(peer) => {}
            None => return,
        }
        let reference = batch.compute_reference();
        if let Some(download) = self.downloads.remove(&reference) {
            if download.asked_holders.contains(&peer) {
                self.push_tree.record_pull(peer);
                env.batch_timeout_counts.remove(&peer);
            }
            if self.downloads.values().all(|other| other.is_abandoned(env.clock.get_time())) {
                self.push_tree.adopt_upstream(env, self.height);
            }
            self.holders.entry(reference).or_default().push(peer);
            self.accept_batch(env, reference, batch);
        } else if upstream == Some(peer) && !self.batches.contains_key(&reference) {
            self.push_tree.hold_early_batch(reference, batch);
        }
    }

    pub fn record_verdict(&mut self, reference: BatchReference, ids: Option<Vec<TransactionId>>) {
        if let Some((_, validity)) = self.batches.get_mut(&reference) {
            *validity = ids.map_or(Validity::Invalid, Validity::Valid);
        }
    }

    /// Requests each of `references` that is missing and has no request in flight.
    pub fn fetch_batches(&mut self, env: &mut Environment, references: &[BatchReference]) {
        for reference in references {
            if self.batches.contains_key(reference) {
                continue;
            }
            match self.push_tree.take_early_batch(reference) {
                Some(batch) => self.accept_batch(env, *reference, batch),
                None => self.fetch_batch(env, *reference),
            }
        }
    }

    /// Drops everything but the batches in `retained`, when a view ends.
    pub fn retain_batches(&mut self, retained: &BTreeSet<BatchReference>) {
        self.batches.retain(|reference, _| retained.contains(reference));
        self.downloads.retain(|reference, _| retained.contains(reference));
        self.holders.retain(|reference, _| retained.contains(reference));
        self.announcement_counts.clear();
    }

    fn fetch_batch(&mut self, env: &mut Environment, reference: BatchReference) {
        let delay = env.timing.network_delay;
        let download = self.downloads.entry(reference).or_insert_with(|| Download {
            asked_holders: Vec::new(),
            has_awaited_push: false,
            holder_deadline: Duration::ZERO,
            search_deadline: env.clock.get_time() + 2 * delay,
        });
        if !env.clock.has_reached(download.holder_deadline) {
            return;
        }
        let holder = (self.holders.get(&reference).into_iter().flatten().copied())
            .filter(|peer| !download.asked_holders.contains(peer) && env.is_connected(*peer))
            .min_by_key(|peer| {
                let request_count = self.request_counts.get(peer).copied().unwrap_or(0);
                (env.batch_timeout_counts.get(peer).copied(), request_count)
            });
        let peers = if let Some(holder) = holder {
            if self
                .push_tree
                .get_upstream()
                .is_some_and(|peer| peer != holder && env.is_connected(peer))
                && !std::mem::replace(&mut download.has_awaited_push, true)
            {
                download.holder_deadline = env.clock.schedule_after(env.timing.push_timeout);
                return;
            }
            // A false announcement needs no download, so it precedes the true ones at every height.
            if let Some(&late_holder) = download.asked_holders.last() {
                *env.batch_timeout_counts.entry(late_holder).or_default() += 1;
            }
            download.asked_holders.push(holder);
            // A holder that announces and withholds costs this timeout, at every hop.
            let has_timed_out = env.batch_timeout_counts.contains_key(&holder);
            let timeout = if has_timed_out { delay / SUSPECT_TIMEOUT_DIVISOR } else { delay };
            download.holder_deadline = env.clock.schedule_after(timeout);
            vec![holder]
        } else if env.clock.has_reached(download.search_deadline) {
            download.search_deadline = env.clock.schedule_after(delay);
            env.sample_neighbours(1, &[])
        } else {
            return;
        };
        for &peer in &peers {
            *self.request_counts.entry(peer).or_default() += 1;
        }
        env.send_message(&peers, Message::BatchRequest(reference));
    }

    /// Passes a batch on before it is verified, so that verification adds to the latency once and
    /// not at every hop.
    fn accept_batch(
        &mut self,
        env: &mut Environment,
        reference: BatchReference,
        batch: Arc<Batch>,
    ) {
        self.spread_batch(env, reference, batch.clone(), Validity::Verifying);
        env.actions.push(Action::VerifyBatch { height: self.height, reference, batch });
    }

    fn spread_batch(
        &mut self,
        env: &mut Environment,
        reference: BatchReference,
        batch: Arc<Batch>,
        validity: Validity,
    ) {
        let mut holders = self.holders.remove(&reference).unwrap_or_default();
        let mut downstream = self.push_tree.get_downstream().to_vec();
        downstream.retain(|peer| !holders.contains(peer));
        env.send_message(&downstream, Message::Batch(batch.clone()));
        holders.extend(downstream);
        let peers = env.choose_announcement_peers(ANNOUNCEMENT_FANOUT, &holders);
        env.send_message(&peers, Message::BatchAnnouncement(self.height, reference));
        self.batches.insert(reference, (batch, validity));
    }
}

fn zip_batches(block: &Block) -> impl Iterator<Item = (BatchReference, Arc<Batch>)> {
    block.header.batches.iter().copied().zip(block.batches.iter().cloned())
}
