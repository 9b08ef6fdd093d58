//! The batches of one term, from their arrival until a block after the one that makes them final.
//!
//! A batch is *stored* once its signature is checked, *announced* once it extends the main branch,
//! and *reported* once the node's slices of it and of its predecessors are verified.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dervanta_overlay::TokenBucket;
use dervanta_types::{LaneBatch, LaneBatchHeader, LaneBatchId, LaneSegment, SliceSet, Term};
use foldhash::HashMap;

use super::{MAX_LOOKAHEAD_COUNT, Report};
use crate::TermTip;
use crate::environment::Environment;
use crate::limits::{ACCEPTED_WINDOW_COUNT, WINDOW_BATCH_COUNT};

/// A node announces a lane at up to this multiple of a correct producer's rate.
const RATE_FACTOR: u32 = 2;
/// A node announces this many batches in a batch interval, which pulls can keep up with.
const BATCH_COUNT_FACTOR: u32 = 8;

enum Verification {
    Due,
    /// The verdict can change with the state, so the next block makes it due again.
    Failed,
    DueAgain,
    Passed(SliceSet),
    /// A block with a certificate holds the batch.
    Waived,
    Reported,
}

struct StoredBatch {
    batch: Arc<LaneBatch>,
    verification: Verification,
}

/// What [`TermLog::trace_segment`] finds.
pub(super) enum Trace {
    /// The IDs of all batches, ascending.
    Complete(Vec<LaneBatchId>),
    /// The newest batch that is not stored.
    Missing(Link),
    /// A stored batch contradicts the segment.
    Invalid,
}

/// What a segment requires of one of its batches.
pub(super) struct Link {
    pub id: LaneBatchId,
    pub sequence: u32,
    /// The segment's size, less that of the later batches.
    max_weight: u32,
}

impl Link {
    pub fn permits_header(&self, header: &LaneBatchHeader) -> bool {
        header.sequence == self.sequence && header.get_weight() <= self.max_weight
    }
}

/// What the verifier needs to know of a term's due batches while it defers them.
#[derive(Clone, Copy, Default)]
pub(super) struct DueSummary {
    pub batch_count: usize,
    pub entry_count: usize,
    pub min_sequence: Option<u32>,
    /// Whether the mempool awaits one of them.
    pub is_awaited: bool,
}

pub(super) struct TermLog {
    pub term: Term,
    /// Whether the producer has signed batches that are not one chain. The main branch then ends.
    pub has_equivocated: bool,
    /// Whether the node has passed on a proof of that.
    pub has_evidence: bool,
    /// The sequence number from which a fraud proof stops the verification and the reports.
    fraud_sequence: Option<u32>,
    /// The number of batches that the local producer has signed in the term.
    pub published_count: u32,
    batches: HashMap<LaneBatchId, StoredBatch>,
    /// The first batch that arrived for each sequence number.
    main_branch: BTreeMap<u32, LaneBatchId>,
    /// Upper bound on the sequence numbers of `main_branch`, exclusive.
    end_sequence: u32,
    /// The number of announced or final batches, and the ID of the last.
    announced: (u32, LaneBatchId),
    /// Announced or fetched batches that are not reported. Predecessors come first.
    unreported_ids: Vec<LaneBatchId>,
    /// Whether the tip, `unreported_ids` or a verdict has changed since the last [`Self::poll_reports`].
    has_changed: bool,
    /// The verifier's cache, which [`Self::poll_reports`] clears after such a change.
    pub due_summary: Option<DueSummary>,
    /// The end of the sequence numbers that proposals have named, in segments whose batches are stored.
    named_end_sequence: u32,
    /// Size of the stored batches that are not final.
    pending_bytes: usize,
    /// Size of all batches that were ever stored.
    total_bytes: usize,
    /// Limits the rate of announcements.
    bucket: TokenBucket,
}

impl TermLog {
    pub fn new(term: Term) -> Self {
        Self {
            term,
            has_equivocated: false,
            has_evidence: false,
            fraud_sequence: None,
            published_count: 0,
            batches: HashMap::default(),
            main_branch: BTreeMap::new(),
            announced: (term.final_batch_count, term.final_tip_id),
            end_sequence: 0,
            unreported_ids: Vec::new(),
            has_changed: false,
            due_summary: None,
            named_end_sequence: 0,
            pending_bytes: 0,
            total_bytes: 0,
            bucket: TokenBucket::default(),
        }
    }

    pub fn get_announced_count(&self) -> u32 {
        self.announced.0
    }

    /// Returns whether the main branch may hold a batch that is neither announced nor final.
    pub fn may_have_unannounced_batch(&self) -> bool {
        self.announced.0 < self.end_sequence
    }

    pub fn get_tip(&self) -> Option<TermTip> {
        let (batch_count, id) = self.announced;
        (batch_count > self.term.final_batch_count).then(|| TermTip {
            term: self.term.id,
            sequence: batch_count - 1,
            id_prefix: *id.0.first_chunk().expect("an ID has 32 bytes"),
        })
    }

    pub fn get_batch(&self, id: &LaneBatchId) -> Option<&Arc<LaneBatch>> {
        self.batches.get(id).map(|stored| &stored.batch)
    }

    pub fn get_main_id(&self, sequence: u32) -> Option<LaneBatchId> {
        self.main_branch.get(&sequence).copied()
    }

    pub fn get_main_batch(&self, sequence: u32) -> Option<&Arc<LaneBatch>> {
        self.get_batch(self.main_branch.get(&sequence)?)
    }

    /// Returns the stored batch `tip_id` and its stored predecessors, newest first.
    pub fn iter_branch(&self, tip_id: LaneBatchId) -> impl Iterator<Item = &Arc<LaneBatch>> {
        std::iter::successors(self.get_batch(&tip_id), |batch| {
            self.get_batch(&batch.header.previous_id)
        })
    }

    /// Returns whether the main branch lacks `sequence`, and the window has room for it.
    pub fn needs_sequence(&self, env: &Environment, sequence: u32) -> bool {
        // Batches beyond a gap must not use up the room of those that fill it.
        let fills_gap = self.main_branch.range(sequence..).next().is_some();
        let window_count = match sequence.checked_sub(self.announced.0) {
            None => return false,
            Some(0) if fills_gap => ACCEPTED_WINDOW_COUNT + 2,
            Some(..MAX_LOOKAHEAD_COUNT) if fills_gap => ACCEPTED_WINDOW_COUNT + 1,
            Some(_) => ACCEPTED_WINDOW_COUNT,
        };
        let max_bytes = window_count as usize * env.limits.window_bytes;
        // The last batch of a standby term can exceed its limit, and can arrive before others.
        let earlier_bytes = self.total_bytes.saturating_sub(env.limits.max_payload_bytes);
        let is_exhausted = self.term.id.is_standby()
            && env.limits.is_standby_term_exhausted(sequence, earlier_bytes);
        !self.has_equivocated
            && !is_exhausted
            && sequence - self.term.final_batch_count < ACCEPTED_WINDOW_COUNT * WINDOW_BATCH_COUNT
            && self.pending_bytes < max_bytes
            && !self.main_branch.contains_key(&sequence)
    }

    /// Returns whether there is room for a batch that a proposal names: what a correct proposer
    /// accepts of one branch fits beside what the node has accepted of another.
    pub fn can_store_fetched_batch(&self, env: &Environment) -> bool {
        self.pending_bytes < (2 * ACCEPTED_WINDOW_COUNT + 1) as usize * env.limits.window_bytes
    }

    /// Stores a signed batch. `is_verified` states that its entries need no verification.
    pub fn insert_batch(&mut self, id: LaneBatchId, batch: Arc<LaneBatch>, is_verified: bool) {
        if batch.header.sequence >= self.term.final_batch_count && !self.batches.contains_key(&id) {
            self.main_branch.entry(batch.header.sequence).or_insert(id);
            self.end_sequence = self.end_sequence.max(batch.header.sequence.saturating_add(1));
            self.pending_bytes += batch.header.get_weight() as usize;
            self.total_bytes += batch.header.get_weight() as usize;
            let verification =
                if is_verified { Verification::Passed(SliceSet::ALL) } else { Verification::Due };
            self.batches.insert(id, StoredBatch { batch, verification });
        }
    }

    /// Returns the predecessor that the next batch names, if that is not the last announced one.
    pub fn find_conflicting_predecessor(&self) -> Option<LaneBatchId> {
        let previous_id = self.get_main_batch(self.announced.0)?.header.previous_id;
        (previous_id != self.announced.1).then_some(previous_id)
    }

    /// Returns the next batch of the main branch, if it is stored and the lane's rate allows it.
    ///
    /// Members expect of a proposal what they have announced. The allowed burst is thus small, so
    /// that one which only they receive reaches the proposer in time. It grows during a pause, whose
    /// backlog arrives at once.
    pub fn announce_batch(&mut self, env: &mut Environment) -> Option<Arc<LaneBatch>> {
        let id = self.get_main_id(self.announced.0).filter(|_| !self.has_equivocated)?;
        let batch = self.batches[&id].batch.clone();
        let burst_duration =
            env.limits.delay / 2 + env.get_pause_duration().min(env.limits.round_interval);
        if batch.header.previous_id != self.announced.1
            || !env.clock.has_reached(self.bucket.get_ready_time(burst_duration))
        {
            return None;
        }
        let cost = env.limits.compute_lane_time(batch.header.get_weight() as usize);
        let cost = (cost / RATE_FACTOR).max(env.limits.batch_interval / BATCH_COUNT_FACTOR);
        self.bucket.charge_cost(cost, env.get_time());
        self.announced = (self.announced.0 + 1, id);
        self.queue_report(id);
        Some(batch)
    }

    /// Follows the hashes from the tip of `segment` down to the final batches.
    pub fn trace_segment(&self, segment: &LaneSegment) -> Trace {
        let (mut ids, mut id, mut max_weight) = (Vec::new(), segment.tip_id, segment.weight);
        for sequence in (self.term.final_batch_count..segment.get_end_sequence()).rev() {
            let link = Link { id, sequence, max_weight };
            let Some(batch) = self.get_batch(&id) else { return Trace::Missing(link) };
            if !link.permits_header(&batch.header) {
                return Trace::Invalid;
            }
            max_weight -= batch.header.get_weight();
            ids.push(std::mem::replace(&mut id, batch.header.previous_id));
        }
        ids.reverse();
        Trace::Complete(ids)
    }

    /// Has the batches `ids` of a proposal's `segment` verified and reported, whatever their weight.
    pub fn queue_segment(&mut self, segment: &LaneSegment, ids: Vec<LaneBatchId>) {
        self.has_changed |= segment.get_end_sequence() > self.named_end_sequence;
        self.named_end_sequence = self.named_end_sequence.max(segment.get_end_sequence());
        ids.into_iter().for_each(|id| self.queue_report(id));
    }

    /// Lets the stored batches `ids` be reported without a verification.
    pub fn waive_verification(&mut self, ids: &[LaneBatchId]) {
        for id in ids {
            if let Some(stored) = self.batches.get_mut(id)
                && !matches!(stored.verification, Verification::Reported)
            {
                (stored.verification, self.has_changed) = (Verification::Waived, true);
            }
        }
    }

    pub fn set_fraud_sequence(&mut self, sequence: Option<u32>) {
        (self.fraud_sequence, self.has_changed) = (sequence, true);
    }

    /// Returns the end of the sequence numbers that the node verifies in this height.
    fn find_verifiable_end(&self, env: &Environment) -> u32 {
        let Some(max_weight) = env.max_verified_weight else { return u32::MAX };
        let mut weight = 0;
        let excess_sequence = (self.term.final_batch_count..self.announced.0).find(|&sequence| {
            let is_excess = weight >= max_weight;
            weight +=
                self.get_main_batch(sequence).map_or(0, |batch| batch.header.get_weight() as usize);
            is_excess
        });
        excess_sequence.map_or(u32::MAX, |sequence| sequence.max(self.named_end_sequence))
    }

    /// Has the stored batch `id` verified and reported, unless that is done or under way.
    fn queue_report(&mut self, id: LaneBatchId) {
        let is_reported = matches!(self.batches[&id].verification, Verification::Reported);
        if !is_reported && !self.unreported_ids.contains(&id) {
            self.unreported_ids.push(id);
            self.has_changed = true;
        }
    }

    /// Takes the `valid_slices` of a batch, or `None` if it is invalid. If `has_tip_advanced` during
    /// the verification, a failure can stem from the earlier state.
    pub fn finish_verification(
        &mut self,
        id: LaneBatchId,
        valid_slices: Option<SliceSet>,
        has_tip_advanced: bool,
    ) {
        self.has_changed = true;
        if let Some(stored) = self.batches.get_mut(&id)
            && !matches!(stored.verification, Verification::Waived | Verification::Reported)
        {
            stored.verification = match (valid_slices, has_tip_advanced) {
                (Some(slices), _) => Verification::Passed(slices),
                (None, true) => Verification::DueAgain,
                (None, false) => Verification::Failed,
            };
        }
    }

    /// Returns the batches that await a verification, predecessors first. An invalid batch ends the
    /// work on its branch.
    pub fn list_due_batches(&self, env: &Environment) -> Vec<(LaneBatchId, Arc<LaneBatch>)> {
        let (mut due_batches, mut previous_id) = (Vec::new(), None);
        let end_sequence =
            self.find_verifiable_end(env).min(self.fraud_sequence.unwrap_or(u32::MAX));
        for &id in &self.unreported_ids {
            let StoredBatch { batch, verification } = &self.batches[&id];
            if !matches!(verification, Verification::Failed)
                && batch.header.sequence < end_sequence
                && batch.header.check_height <= env.tip.height
                && (previous_id == Some(batch.header.previous_id) || self.is_next(&batch.header))
            {
                previous_id = matches!(verification, Verification::Due).then_some(id);
                due_batches.push((id, batch.clone()));
            }
        }
        due_batches
    }

    /// Reports the verified batches of each branch in order.
    pub fn poll_reports(&mut self, env: &Environment, reports: &mut Vec<Report>) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        self.due_summary = None;
        let report_count = reports.len();
        let mut unreported_ids = std::mem::take(&mut self.unreported_ids);
        unreported_ids.retain(|&id| {
            let StoredBatch { batch, verification } = &self.batches[&id];
            let slices = match verification {
                Verification::Waived => Some(SliceSet::NONE),
                _ if self.fraud_sequence.is_some_and(|first| batch.header.sequence >= first) => {
                    None
                }
                _ if batch.payload.is_empty() => Some(SliceSet::ALL),
                Verification::Passed(slices) => Some(*slices),
                _ => None,
            };
            let slices = slices.filter(|_| {
                batch.header.check_height <= env.tip.height && self.is_next(&batch.header)
            });
            if let Some(slices) = slices {
                reports.push(Report::Verified { id, batch: batch.clone(), slices });
                self.batches
                    .entry(id)
                    .and_modify(|stored| stored.verification = Verification::Reported);
            }
            slices.is_none()
        });
        // A reported batch can be the predecessor of one that precedes it in the list.
        self.has_changed = reports.len() > report_count;
        self.unreported_ids = unreported_ids;
    }

    /// Returns whether the predecessor of `header` is final or reported.
    fn is_next(&self, header: &LaneBatchHeader) -> bool {
        let previous = self.batches.get(&header.previous_id).map(|stored| &stored.verification);
        header.previous_id == self.term.final_tip_id
            || matches!(previous, Some(Verification::Reported))
    }

    /// Applies a new final position. The newest block's batches stay, for peers that lack them.
    pub fn advance_term(&mut self, env: &Environment, term: Term) {
        self.has_changed = true;
        if self.pending_bytes > ACCEPTED_WINDOW_COUNT as usize * env.limits.window_bytes {
            self.remove_unconnected_batches();
        }
        let first_retained = std::mem::replace(&mut self.term, term).final_batch_count;
        self.batches.retain(|_, stored| stored.batch.header.sequence >= first_retained);
        self.main_branch = self.main_branch.split_off(&first_retained);
        if self.announced.0 <= term.final_batch_count {
            self.announced = (term.final_batch_count, term.final_tip_id);
        }
        let is_pending =
            |stored: &StoredBatch| stored.batch.header.sequence >= term.final_batch_count;
        self.unreported_ids.retain(|id| self.batches.get(id).is_some_and(is_pending));
        self.pending_bytes = 0;
        for stored in self.batches.values_mut().filter(|stored| is_pending(stored)) {
            self.pending_bytes += stored.batch.header.get_weight() as usize;
            if matches!(stored.verification, Verification::Failed) {
                stored.verification = Verification::DueAgain;
            }
        }
    }

    /// Drops the batches that are neither announced nor part of a complete segment.
    fn remove_unconnected_batches(&mut self) {
        let unreported_ids = BTreeSet::from_iter(&self.unreported_ids);
        self.batches.retain(|id, stored| {
            !matches!(stored.verification, Verification::Due) || unreported_ids.contains(id)
        });
        self.main_branch.retain(|_, id| self.batches.contains_key(id));
    }

    /// Returns whether a final block holds another batch than the main branch does.
    pub fn conflicts_with_final_tip(&self) -> bool {
        let sequence = self.term.final_batch_count.checked_sub(1);
        let id = sequence.and_then(|sequence| self.get_main_id(sequence));
        id.is_some_and(|id| id != self.term.final_tip_id)
    }
}
