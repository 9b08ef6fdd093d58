//! The batches that proposers add themselves at one height: announce, pull, verify and serve.
//!
//! They carry only what no lane takes, so a normal block has none.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_types::{Batch, BatchReference, Block, Header, Height, MAX_BATCH_COUNT, ValidatorId};

use crate::environment::Environment;
use crate::{Action, Message};

/// Each holder announces a batch to this many random neighbours, so the cost for a node does not
/// grow with the network. With 30% faulty, 0.4% of nodes hear of no holder and ask at random.
const ANNOUNCEMENT_FANOUT: usize = 8;
const MAX_ANNOUNCEMENTS_PER_PEER: usize = 2 * MAX_BATCH_COUNT;
const MAX_ANNOUNCED_BATCH_COUNT: usize = 64 * MAX_BATCH_COUNT;
/// A holder that has timed out since its last delivery gets this fraction of the usual timeout.
const SUSPECT_TIMEOUT_DIVISOR: u32 = 4;

struct Download {
    /// Peers that announced the batch and have been asked for it.
    asked_holders: Vec<ValidatorId>,
    /// Until then, no other holder is asked.
    holder_deadline: Duration,
    /// From then, a random neighbour is asked if no holder is left.
    search_deadline: Duration,
}

pub(crate) struct ProposerBatches {
    height: Height,
    /// Each batch, and whether the host has found it valid.
    batches: BTreeMap<BatchReference, (Arc<Batch>, bool)>,
    /// The previous block's batches, for peers that are still fetching them.
    parent_batches: BTreeMap<BatchReference, Arc<Batch>>,
    downloads: BTreeMap<BatchReference, Download>,
    holders: BTreeMap<BatchReference, Vec<ValidatorId>>,
    announcement_counts: BTreeMap<ValidatorId, usize>,
    /// Number of unanswered requests to each peer.
    request_counts: BTreeMap<ValidatorId, usize>,
}

impl ProposerBatches {
    pub fn new(height: Height, parent: Option<&Block>) -> Self {
        let parent_batches = parent.into_iter().flat_map(zip_batches).collect();
        Self {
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

    /// Returns the batches of `header` if all are present, and valid if `needs_verification`.
    pub fn assemble_batches(
        &self,
        header: &Header,
        needs_verification: bool,
    ) -> Option<Vec<Arc<Batch>>> {
        let get_valid_batch = |reference: &BatchReference| {
            let (batch, is_valid) = self.batches.get(reference)?;
            let is_valid = *is_valid && batch.get_surcharge() == reference.surcharge;
            (is_valid || !needs_verification).then(|| batch.clone())
        };
        header.batches.iter().map(get_valid_batch).collect()
    }

    /// Adds the batches of a block that this node verified before a restart.
    pub fn restore_block(&mut self, block: &Block) {
        self.batches
            .extend(zip_batches(block).map(|(reference, batch)| (reference, (batch, true))));
    }

    /// Adds and announces a batch of verified entries for the local proposal.
    pub fn publish_batch(&mut self, env: &mut Environment, batch: Arc<Batch>) -> BatchReference {
        let reference = batch.compute_reference();
        self.announce_batch(env, reference);
        self.batches.insert(reference, (batch, true));
        reference
    }

    /// Adds and announces a batch of verified entries that the local node has built, if it is missing
    /// and one of `headers` names it.
    pub fn adopt_batch<'a>(
        &mut self,
        env: &mut Environment,
        batch: &Arc<Batch>,
        headers: impl Iterator<Item = &'a Header>,
    ) {
        let own_reference = LazyCell::new(|| batch.compute_reference());
        let mut references = headers.flat_map(|header| &header.batches);
        if references.any(|named| !self.batches.contains_key(named) && *named == *own_reference) {
            self.downloads.remove(&own_reference);
            self.publish_batch(env, batch.clone());
        }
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

    /// Takes a batch that was requested from `peer`. It is announced before it is verified, so that
    /// verification adds to the latency once and not at every hop.
    pub fn handle_batch(&mut self, env: &mut Environment, peer: ValidatorId, batch: Arc<Batch>) {
        let Some(count) = self.request_counts.get_mut(&peer).filter(|count| **count > 0) else {
            return;
        };
        *count -= 1;
        let reference = batch.compute_reference();
        // A prepared block of an earlier protocol version states no surcharge.
        for reference in [reference, reference.remove_surcharge()] {
            let Some(download) = self.downloads.remove(&reference) else { continue };
            if download.asked_holders.contains(&peer) {
                env.batch_timeout_counts.remove(&peer);
            }
            self.holders.entry(reference).or_default().push(peer);
            self.announce_batch(env, reference);
            self.batches.entry(reference).or_insert((batch.clone(), false));
            env.actions.push(Action::VerifyBatch {
                height: self.height,
                reference,
                batch: batch.clone(),
            });
        }
    }

    pub fn record_verdict(&mut self, reference: BatchReference, is_valid: bool) {
        self.batches.entry(reference).and_modify(|held| held.1 |= is_valid);
    }

    /// Requests each of `references` that is missing and has no request in flight.
    pub fn fetch_batches(&mut self, env: &mut Environment, references: &[BatchReference]) {
        for reference in references {
            if !self.batches.contains_key(reference) {
                self.fetch_batch(env, *reference);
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

    fn announce_batch(&mut self, env: &mut Environment, reference: BatchReference) {
        let holders = self.holders.remove(&reference).unwrap_or_default();
        let peers = env.choose_announcement_peers(ANNOUNCEMENT_FANOUT, &holders);
        env.send_message(&peers, Message::BatchAnnouncement(self.height, reference));
    }
}

fn zip_batches(block: &Block) -> impl Iterator<Item = (BatchReference, Arc<Batch>)> {
    block.header.batches.iter().copied().zip(block.batches.iter().cloned())
}
