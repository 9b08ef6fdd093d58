//! The lane batches that are not final, with the slices that the node has verified of each: what a
//! proposer names, what a member expects of a proposal, and the bodies of others' proposals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_types::{
    Height, LaneBatch, LaneBatchHeader, LaneBatchId, LaneSegment, MAX_BATCH_BYTES,
    MAX_LANE_BATCH_COUNT, MAX_STANDBY_SEGMENT_COUNT, SliceSet, Term, TermId,
};

use crate::HeightContext;
use crate::caution::Caution;

struct HeldBatch {
    id: LaneBatchId,
    batch: Arc<LaneBatch>,
    /// When the batch was added, or when a fraud proof last stopped to hold for its term.
    verification_time: Duration,
    /// What this process has verified. The safety log restores none.
    verified_slices: SliceSet,
    /// Whether a further slice has failed its verification at this height.
    is_invalid: bool,
}

/// A batch, and the slices of it that the node has yet to verify.
pub(crate) type DueBatch = (Arc<LaneBatch>, SliceSet);

impl HeldBatch {
    fn find_due_slices(&self, slices: SliceSet) -> Option<DueBatch> {
        let missing_slices = slices.subtract_slices(self.verified_slices);
        (missing_slices != SliceSet::NONE).then(|| (self.batch.clone(), missing_slices))
    }
}

/// Free space in a block, or in one term's share of it.
#[derive(Clone, Copy)]
struct Capacity {
    weight: u32,
    batch_count: u32,
}

impl Capacity {
    /// Subtracts `held` if it fits, and returns whether it does.
    fn reserve_batch(&mut self, held: &HeldBatch) -> bool {
        let weight = held.batch.header.get_weight();
        let has_capacity = weight <= self.weight && self.batch_count > 0;
        if has_capacity {
            self.weight -= weight;
            self.batch_count -= 1;
        }
        has_capacity
    }
}

/// The minimum number of batches of each term in a complete proposal.
#[derive(Default)]
pub(crate) struct InclusionList(Vec<(TermId, usize)>);

impl InclusionList {
    /// A segment on another branch counts too, since its body proves an equivocation.
    pub fn is_covered_by(&self, segments: &[LaneSegment]) -> bool {
        self.0.iter().all(|&(term, min_batch_count)| {
            let segment = segments.iter().find(|segment| segment.term == term);
            segment.map_or(0, |segment| segment.batch_count as usize) >= min_batch_count
        })
    }
}

/// The data path's windows bound the size of the store.
#[derive(Default)]
pub(crate) struct LaneStore {
    height: Height,
    max_block_bytes: u32,
    /// The terms that the block of `height` may name, ascending. A standby term has a held batch.
    terms: Vec<Term>,
    /// Number of scheduled terms among them. Nodes can know different standby terms.
    share_count: u32,
    /// By term and sequence number. The branches of an equivocation are in order of arrival.
    batches: BTreeMap<(TermId, u32), Vec<HeldBatch>>,
    equivocated_terms: BTreeSet<TermId>,
    /// Whether the data path holds further batches, whose verification it has postponed.
    pub has_deferred_batches: bool,
    /// Whether the data path gets no messages, so that a proposal should name no batch.
    pub is_isolated: bool,
    /// The standby terms that the node knows from a proposal, and that no final block has named.
    /// They may have no ticket, so a correct proposer may be unable to get their batches.
    fetched_terms: BTreeSet<TermId>,
    pub caution: Caution,
}

impl LaneStore {
    /// Drops the batches that are final, and those that no block from `height` on may name.
    pub fn start_height(&mut self, height: Height, context: &HeightContext) {
        let HeightContext { lane_schedule: schedule, parameters, .. } = context;
        let terms = schedule.get_scheduled_terms().iter();
        (self.height, self.max_block_bytes) = (height, parameters.max_block_bytes);
        self.terms = terms.filter(|term| term.id.start_height < height).copied().collect();
        self.share_count = self.terms.len().max(1) as u32;
        let is_pending = |term_id: TermId, sequence| match schedule
            .find_nameable_term(parameters, height, term_id)
        {
            Some(term) => sequence >= term.final_batch_count,
            None => term_id.start_height >= height,
        };
        self.batches.retain(|&(term_id, sequence), _| is_pending(term_id, sequence));
        self.batches.values_mut().flatten().for_each(|held| held.is_invalid = false);
        self.caution.start_height(height, context.shards.count_shards() > 1);
        self.equivocated_terms.retain(|&term_id| is_pending(term_id, u32::MAX));
        self.fetched_terms.retain(|&term_id| {
            is_pending(term_id, u32::MAX) && schedule.get_term(term_id).is_none()
        });
        for term_id in BTreeSet::from_iter(self.batches.keys().map(|&(term_id, _)| term_id)) {
            self.add_standby_term(context, term_id);
        }
    }

    /// Holds `batch`, and records that its `slices` are valid.
    pub fn add_batch(
        &mut self,
        context: &HeightContext,
        (id, batch): (LaneBatchId, Arc<LaneBatch>),
        slices: SliceSet,
        now: Duration,
    ) {
        self.add_standby_term(context, batch.header.term);
        let branches = self.batches.entry((batch.header.term, batch.header.sequence)).or_default();
        match branches.iter_mut().find(|held| held.id == id) {
            Some(held) => held.verified_slices = held.verified_slices | slices,
            None => branches.push(HeldBatch {
                id,
                batch,
                verification_time: now,
                verified_slices: slices,
                is_invalid: false,
            }),
        }
    }

    /// Records the verdict on further `slices` of a batch, if that is still held.
    pub fn record_verdict(&mut self, header: &LaneBatchHeader, slices: SliceSet, is_valid: bool) {
        let branches = self.batches.get_mut(&(header.term, header.sequence)).into_iter().flatten();
        for held in branches.filter(|held| held.batch.header == *header) {
            match is_valid {
                true => held.verified_slices = held.verified_slices | slices,
                false => held.is_invalid = true,
            }
        }
    }

    /// Returns what remains to verify of `slices` in `batches`, or `None` if one of them is invalid.
    pub fn list_due_batches(
        &self,
        batches: &[Arc<LaneBatch>],
        slices: SliceSet,
    ) -> Option<Vec<DueBatch>> {
        let mut due_batches = Vec::new();
        for batch in batches {
            let held = self.find_held_batch(&batch.header).filter(|held| !held.is_invalid)?;
            due_batches.extend(held.find_due_slices(slices));
        }
        Some(due_batches)
    }

    /// Returns the batches that a cautious proposer has yet to verify. Those that it can name anyway
    /// come last, since they arrived by `trusted_time` and have had their time for a fraud proof.
    pub fn list_cautious_batches(&self, trusted_time: Duration) -> Vec<DueBatch> {
        let terms = self.iter_nameable_terms().filter(|term| self.caution.is_cautious(term.id));
        let mut batches = Vec::from_iter(terms.flat_map(|term| self.iter_valid_chain(term)));
        batches.sort_by_key(|held| self.is_trusted(held, trusted_time));
        batches.into_iter().filter_map(|held| held.find_due_slices(SliceSet::ALL)).collect()
    }

    /// Applies [`LaneEvent::FraudProven`](dervanta_lanes::LaneEvent::FraudProven). The shards verify
    /// nothing behind a proof, so the term's batches count as new when it stops to hold.
    pub fn set_fraud(&mut self, term: TermId, sequence: Option<u32>, now: Duration) {
        self.caution.set_fraud(term, sequence);
        let batches = self.batches.range_mut((term, 0)..=(term, u32::MAX)).flat_map(|held| held.1);
        batches.for_each(|held| held.verification_time = now);
    }

    /// Returns whether [`Self::rejects_segments`] can be true.
    pub fn may_reject_segments(&self) -> bool {
        self.caution.has_frauds() || (self.caution.has_shards && !self.equivocated_terms.is_empty())
    }

    /// Returns whether a fresh block with `segments` gets no share or vote. Only the holders of a branch
    /// can check its fraud proof, so with several shards the nodes agree by the equivocation instead.
    pub fn rejects_segments(&self, segments: &[LaneSegment]) -> bool {
        let has_equivocated =
            |segment: &LaneSegment| self.equivocated_terms.contains(&segment.term);
        self.caution.includes_fraud(segments)
            || (self.caution.has_shards && segments.iter().any(has_equivocated))
    }

    /// Returns whether a proposer may name a batch of which it has verified only some slices. The
    /// shards may not know a fetched term, and they relay only one proof of a term.
    fn is_trusted(&self, held: &HeldBatch, trusted_time: Duration) -> bool {
        let term = held.batch.header.term;
        !self.caution.is_cautious(term)
            || held.verified_slices == SliceSet::ALL
            || (held.verification_time <= trusted_time
                && !self.fetched_terms.contains(&term)
                && self.caution.get_fraud_sequence(term).is_none())
    }

    fn add_standby_term(&mut self, context: &HeightContext, id: TermId) {
        let HeightContext { lane_schedule, parameters, validators, .. } = context;
        if let Err(index) = self.terms.binary_search_by_key(&id, |term| term.id)
            && let Some(term) = lane_schedule.find_nameable_term(parameters, self.height, id)
            && validators.get_position(term.producer).is_some()
        {
            self.terms.insert(index, term);
        }
    }

    pub fn find_batch(&self, header: &LaneBatchHeader) -> Option<&Arc<LaneBatch>> {
        self.find_held_batch(header).map(|held| &held.batch)
    }

    fn find_held_batch(&self, header: &LaneBatchHeader) -> Option<&HeldBatch> {
        let branches = self.batches.get(&(header.term, header.sequence))?;
        branches.iter().find(|held| held.batch.header == *header)
    }

    /// Records that the data path now accepts the batches of the terms of `segments`.
    pub fn record_fetch(&mut self, segments: &[LaneSegment]) {
        let is_unknown = |id: &TermId| self.terms.binary_search_by_key(id, |term| term.id).is_err();
        self.fetched_terms.extend(segments.iter().map(|segment| segment.term).filter(is_unknown));
    }

    pub fn record_equivocation(&mut self, term: TermId) {
        self.equivocated_terms.insert(term);
    }

    /// Returns the segments of a proposal whose own batch has `own_batch_weight`. `trusted_time` is
    /// that of [`Self::list_cautious_batches`].
    ///
    /// Each term first gets its share, the scheduled ones before the standby ones.
    /// What is left goes batch by batch to the smallest segment.
    /// A term that has equivocated gets nothing, since members may have no room for another branch.
    pub fn select_segments(
        &self,
        own_batch_weight: u32,
        trusted_time: Duration,
    ) -> Vec<LaneSegment> {
        let mut queue = Vec::new();
        let terms = self.terms.iter().enumerate();
        for (index, term) in terms.filter(|(_, term)| !self.equivocated_terms.contains(&term.id)) {
            let (share_count, mut offset_bytes) = (self.iter_share(term).count(), 0);
            // The rotation matters only if a share is smaller than one batch.
            let turn = (index as u64 + self.height.0) % self.terms.len() as u64;
            let chain = self.iter_valid_chain(term);
            let chain = chain.take_while(|held| self.is_trusted(held, trusted_time));
            for (batch_index, held) in chain.enumerate() {
                let class =
                    if batch_index < share_count { u8::from(term.id.is_standby()) } else { 2 };
                queue.push(((class, offset_bytes, turn), index, held));
                offset_bytes += u64::from(held.batch.header.get_weight());
            }
        }
        queue.sort_unstable_by_key(|&(priority, ..)| priority);

        let mut capacity = Capacity {
            weight: self.max_block_bytes.saturating_sub(own_batch_weight),
            batch_count: MAX_LANE_BATCH_COUNT as u32,
        };
        let mut segments: Vec<_> = self.terms.iter().map(create_empty_segment).collect();
        for (_, index, held) in queue {
            let segment = &mut segments[index];
            if held.batch.header.previous_id == segment.tip_id && capacity.reserve_batch(held) {
                segment.batch_count += 1;
                segment.weight += held.batch.header.get_weight();
                segment.tip_id = held.id;
            }
        }
        segments.retain(|segment| segment.batch_count > 0);
        let scheduled_count = segments.partition_point(|segment| !segment.term.is_standby());
        segments.truncate(scheduled_count + MAX_STANDBY_SEGMENT_COUNT);
        segments
    }

    /// Lists what was verified before `cutoff_time`, up to each term's share. A proposer that is
    /// cautious toward a term gets `caution_delay` more.
    pub fn build_inclusion_list(
        &self,
        cutoff_time: Duration,
        caution_delay: Duration,
    ) -> InclusionList {
        let terms = self.iter_nameable_terms().filter(|term| {
            !self.fetched_terms.contains(&term.id)
                && self.caution.get_fraud_sequence(term.id).is_none()
        });
        let mut counts = Vec::from_iter(terms.map(|term| {
            let delay = caution_delay * u32::from(self.caution.is_cautious(term.id));
            let is_due = |held: &&HeldBatch| held.verification_time + delay < cutoff_time;
            (term.id, self.iter_share(term).take_while(is_due).count())
        }));
        // A standby term has no reserved space, and the proposer may hold more than this node.
        if self.terms.last().is_some_and(|term| term.id.is_standby()) && self.is_half_full() {
            counts.retain(|(term_id, _)| !term_id.is_standby());
        }
        InclusionList(counts)
    }

    /// Returns whether the held batches exceed half of a block's weight or of its standby segments.
    fn is_half_full(&self) -> bool {
        let batches = self.terms.iter().flat_map(|term| self.iter_chain(term));
        let weight: u64 = batches.map(|held| u64::from(held.batch.header.get_weight())).sum();
        let standby_count = self.terms.iter().filter(|term| term.id.is_standby()).count();
        2 * weight > self.max_block_bytes.into() || 2 * standby_count > MAX_STANDBY_SEGMENT_COUNT
    }

    /// Returns the batches of `segment`, if all are held, match it, and extend the final ones.
    pub fn assemble_segment(&self, segment: &LaneSegment) -> Option<Vec<Arc<LaneBatch>>> {
        let term = self.terms.iter().find(|term| term.id == segment.term)?;
        let (mut batches, mut id, mut weight) = (Vec::new(), segment.tip_id, 0);
        for sequence in (segment.first_sequence..segment.get_end_sequence()).rev() {
            let branches = self.batches.get(&(term.id, sequence))?;
            let batch = &branches.iter().find(|held| held.id == id)?.batch;
            id = batch.header.previous_id;
            weight += u64::from(batch.header.get_weight());
            batches.push(batch.clone());
        }
        batches.reverse();
        let is_valid = id == term.final_tip_id
            && weight == u64::from(segment.weight)
            && batches.iter().all(|batch| batch.header.check_height < self.height);
        is_valid.then_some(batches)
    }

    fn iter_nameable_terms(&self) -> impl Iterator<Item = &Term> {
        self.terms.iter().filter(|term| !self.equivocated_terms.contains(&term.id))
    }

    /// Returns the chain of `term` up to its first batch that is known to be invalid.
    fn iter_valid_chain(&self, term: &Term) -> impl Iterator<Item = &HeldBatch> {
        let end_sequence = self.caution.get_fraud_sequence(term.id).unwrap_or(u32::MAX);
        (self.iter_chain(term))
            .take_while(move |held| !held.is_invalid && held.batch.header.sequence < end_sequence)
    }

    /// Returns the batches that extend the final part of `term`, on the branch that arrived first.
    fn iter_chain(&self, term: &Term) -> impl Iterator<Item = &HeldBatch> {
        let find_successor = |sequence, previous_id| {
            self.batches.get(&(term.id, sequence))?.iter().find(|held| {
                let header = &held.batch.header;
                header.previous_id == previous_id && header.check_height < self.height
            })
        };
        let first = find_successor(term.final_batch_count, term.final_tip_id);
        std::iter::successors(first, move |held| {
            find_successor(held.batch.header.sequence.checked_add(1)?, held.id)
        })
    }

    /// Returns the prefix of the chain that fits a block even if every term has a backlog.
    fn iter_share(&self, term: &Term) -> impl Iterator<Item = &HeldBatch> {
        let mut share = Capacity {
            weight: self.max_block_bytes.saturating_sub(MAX_BATCH_BYTES as u32) / self.share_count,
            batch_count: MAX_LANE_BATCH_COUNT as u32 / self.share_count,
        };
        self.iter_chain(term).take_while(move |held| share.reserve_batch(held))
    }
}

fn create_empty_segment(term: &Term) -> LaneSegment {
    LaneSegment {
        term: term.id,
        first_sequence: term.final_batch_count,
        batch_count: 0,
        weight: 0,
        tip_id: term.final_tip_id,
    }
}
