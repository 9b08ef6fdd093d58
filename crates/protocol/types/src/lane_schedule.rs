//! The part of the state that names each lane's producer, and how much of each lane is final.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Height, LANE_COUNT, LaneBatchId, LaneSegment, Parameters, TermId, ValidatorId};

const TERM_DURATION_MS: u64 = 60_000;
/// Time for a successor to open its links.
const NOTICE_DURATION_MS: u64 = 3_000;
/// Time after a term's end for its last batches to become final.
const DRAIN_DURATION_MS: u64 = 5_000;
/// A term ends once the blocks that omit it span this long, and this many network delays. An idle
/// producer publishes once in each delay, so the last of those blocks cannot be complete.
const SILENCE_DURATION_MS: u64 = 2_000;
const SILENCE_DELAY_COUNT: u64 = 4;
/// The same before protocol version 4, which counts it in heights.
const VERSION_3_SILENCE_DURATION_MS: u64 = 6_000;
/// A standby term can be named for this many network delays, and at least for the drain duration.
const STANDBY_DELAY_COUNT: u64 = 10;
/// Maximum number of standby terms that one block names. It bounds their number in the state.
pub const MAX_STANDBY_SEGMENT_COUNT: usize = 48;

/// Returns `duration_ms` in heights, and at least `min_height_count`.
fn count_heights(parameters: &Parameters, duration_ms: u64, min_height_count: u64) -> u64 {
    duration_ms.div_ceil(parameters.round_interval_ms.max(1)).max(min_height_count)
}

/// One producer's term.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// The lane and the start.
    pub id: TermId,
    /// The validator that signs the batches.
    pub producer: ValidatorId,
    /// The producer stops, and its successor starts, once the block of this height is final.
    pub end_height: Height,
    /// Number of batches in final blocks.
    pub final_batch_count: u32,
    /// ID of the last of those, or [`LaneBatchId::ZERO`].
    pub final_tip_id: LaneBatchId,
    /// Height of the last block that named the term, or its start before any renewal.
    pub last_named_height: Height,
}

impl Term {
    fn new(id: TermId, producer: ValidatorId, height_count: u64) -> Self {
        Self {
            id,
            producer,
            end_height: Height(id.start_height.0.saturating_add(height_count)),
            final_batch_count: 0,
            final_tip_id: LaneBatchId::ZERO,
            last_named_height: id.start_height,
        }
    }

    /// Returns the standby term `id` before any block has named it, or `None` for a scheduled lane.
    /// The block of its `end_height` is the last that may name it.
    pub fn create_standby(parameters: &Parameters, id: TermId) -> Option<Self> {
        let duration_ms = DRAIN_DURATION_MS.max(STANDBY_DELAY_COUNT * parameters.network_delay_ms);
        let height_count = count_heights(parameters, duration_ms, 3);
        Some(Self::new(id, id.get_standby_producer()?, height_count))
    }

    /// Returns whether the producer publishes while the newest final block has `final_height`.
    pub fn is_active(&self, final_height: Height) -> bool {
        (self.id.start_height..self.end_height).contains(&final_height)
    }
}

/// For each scheduled lane, the confirmed times of the first and the last block that have omitted
/// its newest term since that started or was last named.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneSilences([Option<Range<u64>>; LANE_COUNT]);

impl LaneSilences {
    /// Records the block of `height`, whose segments `schedule` holds already.
    pub fn record_block(
        &mut self,
        schedule: &LaneSchedule,
        height: Height,
        confirmed_time_ms: u64,
    ) {
        for (period, lane) in self.0.iter_mut().zip(0..) {
            let term = schedule.terms.iter().rfind(|term| term.id.lane == lane);
            let start_ms = period.as_ref().map_or(confirmed_time_ms, |period| period.start);
            let is_omitted = term.is_some_and(|term| term.last_named_height < height);
            *period = is_omitted.then_some(start_ms..confirmed_time_ms);
        }
    }

    fn is_lane_silent(&self, parameters: &Parameters, lane: u32) -> bool {
        let duration_ms =
            SILENCE_DURATION_MS.max(SILENCE_DELAY_COUNT * parameters.network_delay_ms);
        (self.0[lane as usize].as_ref())
            .is_some_and(|period| period.end.saturating_sub(period.start) >= duration_ms)
    }
}

/// The terms that the next block may name, and the known successors, ascending by ID.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneSchedule {
    terms: Vec<Term>,
}

impl LaneSchedule {
    /// Returns all terms, ascending by ID.
    pub fn get_terms(&self) -> &[Term] {
        &self.terms
    }

    /// Returns the term `id`.
    pub fn get_term(&self, id: TermId) -> Option<&Term> {
        self.terms.iter().find(|term| term.id == id)
    }

    /// Returns the terms of the scheduled lanes, ascending by ID.
    pub fn get_scheduled_terms(&self) -> &[Term] {
        &self.terms[..self.terms.partition_point(|term| !term.id.is_standby())]
    }

    /// Returns the term `id` if the block of `height` may name it. The state holds a standby term
    /// only from the first block that does.
    pub fn find_nameable_term(
        &self,
        parameters: &Parameters,
        height: Height,
        id: TermId,
    ) -> Option<Term> {
        let create_standby =
            || Term::create_standby(parameters, id).filter(|term| height <= term.end_height);
        self.get_term(id).copied().or_else(create_standby).filter(|_| id.start_height < height)
    }

    /// Adds `id` if it is a standby term that is missing and that a block after `final_height` may
    /// name.
    pub fn add_standby_term(&mut self, parameters: &Parameters, final_height: Height, id: TermId) {
        if let Some(term) = Term::create_standby(parameters, id)
            && final_height < term.end_height
            && let Err(index) = self.terms.binary_search_by_key(&id, |term| term.id)
        {
            self.terms.insert(index, term);
        }
    }

    /// Returns whether the block of `height` may hold `segments`: they ascend by term, and each
    /// starts at the first sequence number of its term that is not final.
    ///
    /// Only the body shows whether a segment's first batch extends [`Term::final_tip_id`].
    pub fn permits_segments(
        &self,
        parameters: &Parameters,
        height: Height,
        segments: &[LaneSegment],
    ) -> bool {
        let standby_count = segments.iter().filter(|segment| segment.term.is_standby()).count();
        standby_count <= MAX_STANDBY_SEGMENT_COUNT
            && segments.is_sorted_by(|left, right| left.term < right.term)
            && segments.iter().all(|segment| {
                segment.batch_count > 0
                    && (self.find_nameable_term(parameters, height, segment.term))
                        .is_some_and(|term| term.final_batch_count == segment.first_sequence)
            })
    }

    /// Schedules the successors that are due in the block of `height`.
    ///
    /// `sample_producer` derives from the beacon of `height`, so this precedes
    /// [`Self::record_segments`]: a proposer that knows that beacon must not steer the calls.
    /// Its argument is the lane's sector, or `None` after a term without batches, whose whole
    /// region may be down. `silences` is `None` before protocol version 4.
    pub fn schedule_terms(
        &mut self,
        parameters: &Parameters,
        height: Height,
        silences: Option<&LaneSilences>,
        mut sample_producer: impl FnMut(Option<usize>) -> ValidatorId,
    ) {
        let term_length = count_heights(parameters, TERM_DURATION_MS, LANE_COUNT as u64);
        let earliest_start = Height(height.0 + count_heights(parameters, NOTICE_DURATION_MS, 1));
        let silence_length = count_heights(parameters, VERSION_3_SILENCE_DURATION_MS, 2);
        for lane in 0..LANE_COUNT as u32 {
            let Some(last_term) = self.terms.iter_mut().rfind(|term| term.id.lane == lane) else {
                // The first terms have different lengths, which staggers all later ones.
                let length = term_length + term_length * u64::from(lane) / LANE_COUNT as u64;
                let id = TermId { lane, start_height: height };
                self.terms.push(Term::new(id, sample_producer(Some(lane as usize)), length));
                continue;
            };
            let (is_silent, early_end) = match silences {
                Some(silences) => (silences.is_lane_silent(parameters, lane), height.get_next()),
                None => (last_term.last_named_height.0 + silence_length < height.0, earliest_start),
            };
            if is_silent {
                last_term.end_height = last_term.end_height.min(early_end);
            }
            if last_term.end_height <= earliest_start {
                let id = TermId { lane, start_height: last_term.end_height };
                let sector = (last_term.final_batch_count > 0).then_some(lane as usize);
                self.terms.push(Term::new(id, sample_producer(sector), term_length));
            }
        }
        self.terms.sort_by_key(|term| term.id);
    }

    /// Records that the block of `height` holds `segments`, and drops the terms that have ended.
    pub fn record_segments(
        &mut self,
        parameters: &Parameters,
        height: Height,
        segments: &[LaneSegment],
    ) {
        for segment in segments {
            self.add_standby_term(parameters, height, segment.term);
        }
        for term in &mut self.terms {
            if let Some(segment) = segments.iter().find(|segment| segment.term == term.id) {
                term.final_batch_count = segment.get_end_sequence();
                term.final_tip_id = segment.tip_id;
                term.last_named_height = height;
            }
        }
        let drain_length = count_heights(parameters, DRAIN_DURATION_MS, 2);
        self.terms.retain(|term| {
            height.0 < term.end_height.0 + if term.id.is_standby() { 0 } else { drain_length }
        });
    }

    /// Renews each active scheduled term that the block of `height` does not name, if its
    /// producer's last heartbeat executed after its start. That heartbeat may be a restart fence,
    /// which bars the producer from every earlier term ID.
    ///
    /// A renewed term starts at `height` with no batches. It keeps `producer`, `end_height` and
    /// `last_named_height`, so a heartbeat neither causes a sample nor extends a silent term.
    pub fn renew_terms(
        &mut self,
        height: Height,
        get_heartbeat_height: impl Fn(ValidatorId) -> Option<Height>,
    ) {
        for term in &mut self.terms {
            if term.is_active(height)
                && !term.id.is_standby()
                && term.last_named_height < height
                && get_heartbeat_height(term.producer) > Some(term.id.start_height)
            {
                term.id.start_height = height;
                (term.final_batch_count, term.final_tip_id) = (0, LaneBatchId::ZERO);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Executes 100 blocks, `height_ms` apart, that name the active term of each lane and height
    /// for which `is_named` holds. Returns the number of terms that each lane has had.
    fn count_terms(
        round_interval_ms: u64,
        height_ms: u64,
        is_named: fn(u32, u64) -> bool,
    ) -> [usize; LANE_COUNT] {
        let parameters = Parameters { round_interval_ms, ..Parameters::default() };
        let (mut schedule, mut silences) = (LaneSchedule::default(), LaneSilences::default());
        let mut term_counts = [0; LANE_COUNT];
        let mut segments = Vec::new();
        for height in (1..=100).map(Height) {
            assert!(schedule.permits_segments(&parameters, height, &segments));
            schedule.schedule_terms(&parameters, height, Some(&silences), |_| ValidatorId(0));
            schedule.record_segments(&parameters, height, &segments);
            silences.record_block(&schedule, height, height.0 * height_ms);
            assert!(
                segments.is_empty()
                    || !schedule.permits_segments(&parameters, height.get_next(), &segments)
            );

            let terms: Vec<_> =
                schedule.terms.iter().filter(|term| term.is_active(height)).collect();
            assert!(terms.iter().map(|term| term.id.lane).eq(0..LANE_COUNT as u32));
            for term in terms.iter().filter(|term| term.id.start_height == height) {
                term_counts[term.id.lane as usize] += 1;
            }
            let named_terms = terms.iter().filter(|term| is_named(term.id.lane, height.0 + 1));
            let create_segment = |term: &&Term| LaneSegment {
                term: term.id,
                first_sequence: term.final_batch_count,
                batch_count: 1,
                weight: 200,
                tip_id: LaneBatchId([1; 32]),
            };
            segments = named_terms.map(create_segment).collect();
        }
        term_counts
    }

    #[test]
    fn keeps_one_active_term_in_each_lane() {
        assert_eq!(count_terms(5000, 5000, |_, _| true), [9, 9, 9, 8, 8, 8, 8, 8]);
    }

    #[test]
    fn names_each_batch_of_a_standby_term_once_and_only_within_its_lifetime() {
        let parameters = Parameters::default();
        let term = TermId::from_standby_producer(ValidatorId(9999), Height(10));
        let first = LaneSegment {
            term,
            first_sequence: 0,
            batch_count: 2,
            weight: 400,
            tip_id: LaneBatchId([1; 32]),
        };
        let second = LaneSegment { first_sequence: 2, ..first };
        let mut schedule = LaneSchedule::default();
        let results = [10, 11, 12, 13, 14].map(Height).map(|height| {
            let result = [first, second]
                .map(|segment| schedule.permits_segments(&parameters, height, &[segment]));
            schedule.record_segments(
                &parameters,
                height,
                (height.0 == 11).then_some(first).as_slice(),
            );
            schedule.renew_terms(height, |_| Some(height));
            result
        });
        assert_eq!(results, [[false; 2], [true, false], [false, true], [false, true], [false; 2]]);
        assert_eq!(schedule.terms, []);
    }

    #[test]
    fn renews_only_unnamed_terms_and_never_extends_them() {
        let (parameters, mut schedule) = (Parameters::default(), LaneSchedule::default());
        for height in (1..=4).map(Height) {
            schedule.schedule_terms(&parameters, height, None, |_| ValidatorId(0));
            schedule.terms[0].last_named_height = height;
            schedule.renew_terms(height, |_| Some(height));
        }
        let heights = schedule.terms.iter().map(|term| (term.id.start_height.0, term.end_height.0));
        assert_eq!(Vec::from_iter(heights.take(3)), [(1, 13), (4, 5), (5, 17)]);
    }

    #[test]
    fn renews_a_term_once_if_the_block_with_the_heartbeat_names_it() {
        let mut schedule = LaneSchedule::default();
        schedule.schedule_terms(&Parameters::default(), Height(1), None, |_| ValidatorId(0));
        (schedule.terms[0].last_named_height, schedule.terms[0].final_batch_count) = (Height(2), 7);
        let states = [2, 3, 4].map(|height| {
            schedule.renew_terms(Height(height), |_| Some(Height(2)));
            (schedule.terms[0].id.start_height.0, schedule.terms[0].final_batch_count)
        });
        assert_eq!(states, [(1, 7), (3, 0), (3, 0)]);
    }

    #[test]
    fn replaces_a_silent_producer_after_four_heights() {
        assert_eq!(count_terms(5000, 5000, |lane, _| lane != 2), [9, 9, 25, 8, 8, 8, 8, 8]);
    }

    #[test]
    fn replaces_a_silent_producer_after_fewer_heights_if_they_are_slow() {
        let term_counts =
            [500, 1000, 2000, 60_000].map(|height_ms| count_terms(500, height_ms, |_, _| false)[0]);
        assert_eq!(term_counts, [15, 20, 25, 25]);
    }

    #[test]
    fn keeps_a_term_that_single_blocks_or_blocks_within_2_s_omit() {
        assert_eq!(count_terms(500, 60_000, |_, height| height % 2 == 0), [1; LANE_COUNT]);
        assert_eq!(count_terms(500, 500, |_, height| height % 5 == 0), [1; LANE_COUNT]);
    }
}
