//! The slots of one view: each rank's stream and proposal, and whose turn it is.

use std::time::Duration;

use dervanta_overlay::Clock;
use dervanta_types::{BatchReference, BlockId, Conflict, Evidence, ValidatorId, View};

use crate::timing::ViewSchedule;
use crate::{Notarization, Proposal, RANK_COUNT, Stream};

/// More notarizations than this add nothing: two already shorten the view timer.
const MAX_NOTARIZATION_COUNT: usize = 4;

/// What one ranked validator has published.
pub(crate) struct Slot {
    pub proposer: ValidatorId,
    pub stream: Option<Stream>,
    /// At most two, which prove equivocation.
    pub proposals: Vec<(BlockId, Proposal)>,
    last_update_time: Option<Duration>,
}

impl Slot {
    pub fn is_equivocating(&self) -> bool {
        self.proposals.len() > 1
    }

    /// Returns the proposal, unless there is none or the proposer has equivocated.
    pub fn get_proposal(&self) -> Option<&(BlockId, Proposal)> {
        self.proposals.first().filter(|_| !self.is_equivocating())
    }

    /// Returns the proof of equivocation, if the proposer has equivocated.
    pub fn build_evidence(&self) -> Option<Box<Evidence>> {
        let [(first_id, first), (second_id, second)] = &self.proposals[..] else { return None };
        Some(Box::new(Evidence {
            offender: self.proposer,
            height: first.header.height,
            view: first.view,
            conflict: Conflict::Proposals([
                (*first_id, first.signature),
                (*second_id, second.signature),
            ]),
        }))
    }

    /// Returns the body as far as it is published.
    pub fn get_batches(&self) -> &[BatchReference] {
        match (self.get_proposal(), &self.stream) {
            (Some((_, proposal)), _) => &proposal.header.batches,
            (None, Some(stream)) => &stream.batches,
            (None, None) => &[],
        }
    }

    /// Returns whether `stream` continues what the proposer has published.
    pub fn is_extended_by(&self, stream: &Stream) -> bool {
        self.proposals.is_empty()
            && self.stream.as_ref().is_none_or(|held| {
                held.sequence < stream.sequence && stream.batches.starts_with(&held.batches)
            })
    }

    /// Returns whether a proposal of `block_id` would be new.
    pub fn accepts_proposal(&self, block_id: &BlockId) -> bool {
        !self.is_equivocating() && self.proposals.iter().all(|(held_id, _)| held_id != block_id)
    }

    /// Returns when the slot falls silent. The proposal counts as its stream's last update.
    fn get_silence_time(&self, schedule: &ViewSchedule) -> Option<Duration> {
        let last_update_time = self.last_update_time.filter(|_| !self.is_equivocating())?;
        Some(last_update_time + schedule.silence_timeout)
    }
}

pub(crate) struct Slots {
    pub view: View,
    pub schedule: ViewSchedule,
    /// Indexed by rank.
    pub ranks: Vec<Slot>,
    /// In order of arrival.
    pub notarizations: Vec<Notarization>,
}

impl Slots {
    pub fn new(view: View, schedule: ViewSchedule, ranking: Vec<ValidatorId>) -> Self {
        let create_slot =
            |proposer| Slot { proposer, stream: None, proposals: vec![], last_update_time: None };
        let ranks = ranking.into_iter().map(create_slot).collect();
        Self { view, schedule, ranks, notarizations: Vec::new() }
    }

    pub fn find_rank(&self, validator: ValidatorId) -> Option<usize> {
        self.ranks.iter().position(|slot| slot.proposer == validator)
    }

    /// Returns the proposal of `block_id` with the best rank.
    pub fn find_proposal(&self, block_id: &BlockId) -> Option<&Proposal> {
        let mut proposals = self.ranks.iter().flat_map(|slot| &slot.proposals);
        proposals.find(|(held_id, _)| held_id == block_id).map(|(_, proposal)| proposal)
    }

    pub fn add_stream(&mut self, rank: usize, stream: Stream, now: Duration) {
        self.ranks[rank].stream = Some(stream);
        self.ranks[rank].last_update_time = Some(now);
    }

    pub fn add_proposal(&mut self, rank: usize, id: BlockId, proposal: Proposal, now: Duration) {
        self.ranks[rank].proposals.push((id, proposal));
        self.ranks[rank].last_update_time = Some(now);
    }

    pub fn is_notarized(&self, block_id: &BlockId) -> bool {
        self.notarizations.iter().any(|notarization| notarization.block_id == *block_id)
    }

    /// Returns whether a notarization of `block_id` would be new.
    pub fn accepts_notarization(&self, block_id: &BlockId) -> bool {
        self.notarizations.len() < MAX_NOTARIZATION_COUNT && !self.is_notarized(block_id)
    }

    pub fn add_notarization(&mut self, notarization: Notarization, now: Duration) {
        self.notarizations.push(notarization);
        if self.notarizations.len() > 1 {
            self.schedule.shorten_timer(now);
        }
    }

    pub fn count_proposals(&self) -> [u8; RANK_COUNT] {
        std::array::from_fn(|rank| self.ranks.get(rank).map_or(0, |s| s.proposals.len() as u8))
    }

    /// Returns the time from which `rank` may propose and be signed.
    ///
    /// A better rank's stream postpones it until the stream falls silent, but not beyond the hold
    /// deadline. The rank delays in between run from there.
    pub fn get_turn_time(&self, rank: usize) -> Duration {
        let ViewSchedule { start, rank_delay, hold_deadline, .. } = self.schedule;
        self.ranks[..rank].iter().fold(start, |turn_time, better_slot| {
            let silence_time = better_slot.get_silence_time(&self.schedule).unwrap_or_default();
            (turn_time + rank_delay).max(silence_time.min(hold_deadline))
        })
    }

    /// Returns the best rank that has not fallen silent.
    pub fn find_live_rank(&self, clock: &mut Clock) -> Option<usize> {
        self.ranks.iter().position(|slot| {
            slot.get_silence_time(&self.schedule).is_some_and(|time| !clock.has_reached(time))
        })
    }
}
