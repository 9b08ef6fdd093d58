//! What a node knows of invalid batches in other shards, and how that limits its proposals.
//!
//! A proposer verifies only its own slices, so a producer could make it name a forgery, which costs a
//! view. A *cautious* proposer verifies all of its batches. If it runs out of time, it also names those
//! for which the shards have had the time to send a fraud proof.

use std::collections::BTreeMap;

use dervanta_types::{Height, LaneSegment, TermId};

/// Number of heights after a fraud proof in which a node is cautious toward every term.
const CAUTIOUS_HEIGHT_COUNT: u64 = 256;
/// Number of rank delays after which a batch without a fraud proof counts as valid.
pub(crate) const CAUTION_DELAY_COUNT: u32 = 2;

struct Fraud {
    /// Sequence number of the term's first batch for which a proof holds.
    sequence: u32,
    /// Whether a proposal of this height has made the node relay the proof.
    is_relayed: bool,
}

#[derive(Default)]
pub(crate) struct Caution {
    height: Height,
    pub has_shards: bool,
    /// The first height at which no earlier proof makes the node cautious.
    end_height: Height,
    frauds: BTreeMap<TermId, Fraud>,
}

impl Caution {
    pub fn start_height(&mut self, height: Height, has_shards: bool) {
        if !self.frauds.is_empty() {
            self.end_height = Height(height.0 + CAUTIOUS_HEIGHT_COUNT);
        }
        (self.height, self.has_shards) = (height, has_shards);
        self.frauds.values_mut().for_each(|fraud| fraud.is_relayed = false);
    }

    /// Applies [`LaneEvent::FraudProven`](dervanta_lanes::LaneEvent::FraudProven).
    pub fn set_fraud(&mut self, term: TermId, sequence: Option<u32>) {
        self.end_height = Height(self.height.0 + CAUTIOUS_HEIGHT_COUNT);
        match sequence {
            Some(sequence) => self.frauds.insert(term, Fraud { sequence, is_relayed: false }),
            None => self.frauds.remove(&term),
        };
    }

    /// Returns whether the node is cautious toward `term`. Anybody can open a standby term.
    pub fn is_cautious(&self, term: TermId) -> bool {
        self.has_shards && (term.is_standby() || self.height < self.end_height)
    }

    /// Returns whether a fraud proof holds for any term.
    pub fn has_frauds(&self) -> bool {
        !self.frauds.is_empty()
    }

    /// Returns the sequence number of the first batch of `term` for which a fraud proof holds.
    pub fn get_fraud_sequence(&self, term: TermId) -> Option<u32> {
        self.frauds.get(&term).map(|fraud| fraud.sequence)
    }

    /// Returns whether one of `segments` reaches a batch for which a fraud proof holds. A segment on
    /// another branch counts too, and its producer has equivocated.
    pub fn includes_fraud(&self, segments: &[LaneSegment]) -> bool {
        segments.iter().any(|segment| self.frauds.get(&segment.term).is_some_and(is_in(segment)))
    }

    /// Returns a term whose proof rejects `segments`, unless this height has relayed one such proof.
    pub fn take_due_relay(&mut self, segments: &[LaneSegment]) -> Option<TermId> {
        let frauds = segments.iter().filter_map(|segment| {
            Some((
                segment.term,
                self.frauds.get(&segment.term).filter(|held| is_in(segment)(held))?,
            ))
        });
        let (term, _) = frauds.max_by_key(|(_, fraud)| fraud.is_relayed)?;
        (!std::mem::replace(&mut self.frauds.get_mut(&term)?.is_relayed, true)).then_some(term)
    }
}

/// A batch below the segment is final, and the data path is about to withdraw its proof.
fn is_in(segment: &LaneSegment) -> impl Fn(&Fraud) -> bool {
    |fraud| (segment.first_sequence..segment.get_end_sequence()).contains(&fraud.sequence)
}
