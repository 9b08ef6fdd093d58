//! Chooses the region of a validator that has none configured.
//!
//! All nodes measure the same validators in the same order, so nearby nodes find the same
//! references and follow them. Only a short round trip is evidence, because a faulty validator can
//! lengthen one but not shorten it. What distant validators declare therefore moves nobody. A single
//! reference is followed only into a region whose number it could not choose.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::encoding::hash_value;
use dervanta_types::{Capacity, ChainId, Declaration, Parameters, Region, ValidatorId};

const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(40);
/// Only this many validators, the first in the public order, are measured and can start a region.
const MAX_LANDMARK_COUNT: usize = 512;
/// A survey ends at this many near landmarks: the node's references.
const REFERENCE_COUNT: usize = 15;
/// Bounds on the measurements in progress. The limit grows by one with each result.
const MIN_CONCURRENT_COUNT: usize = 16;
const MAX_CONCURRENT_COUNT: usize = 128;
/// Surveys start at this interval in the public order, so a landmark gets 500 dials a second.
const START_INTERVAL: Duration = Duration::from_millis(2);
/// A node makes this many surveys, and declares at most one region after each.
const MAX_SURVEY_COUNT: u32 = 4;
/// Survey `k + 1` follows this to the power of `k` epochs after survey `k`.
const SURVEY_INTERVAL_FACTOR: u32 = 8;

/// A survey that finds no near validator may have met a slow link, and so does not count. The next
/// follows after one epoch, and after twice as many each time, up to 2 to the power of this.
const MAX_REPEAT_EXPONENT: u32 = 9;

/// What a node should declare.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RegionChoice {
    /// An existing region.
    Join(Region),
    /// A new region, whose number the chain assigns.
    Start,
}

/// The chain and the node, as a [`RegionFinder`] needs them.
pub struct RegionContext<'a> {
    /// The protocol constants.
    pub parameters: &'a Parameters,
    /// The current validator set.
    pub validators: &'a [ValidatorId],
    /// Returns the newest declaration of a validator.
    pub get_declaration: &'a dyn Fn(ValidatorId) -> Declaration,
    /// Whether other validators can dial the node, and thus measure it.
    pub is_dialable: bool,
}

/// The measurement of the landmarks, in order.
struct Survey {
    landmarks: Vec<ValidatorId>,
    start_time: Duration,
    /// The local validator's region at `start_time`.
    initial_region: Region,
    requested_count: usize,
    /// `None` for a landmark that did not answer.
    round_trips: BTreeMap<ValidatorId, Option<Duration>>,
    /// When the references became known.
    end_time: Option<Duration>,
}

impl Survey {
    fn is_near(&self, id: ValidatorId) -> bool {
        self.round_trips.get(&id).copied().flatten().is_some_and(|time| time <= MAX_NEAR_ROUND_TRIP)
    }

    /// Returns the next landmarks to measure.
    fn poll_requests(&mut self) -> &[ValidatorId] {
        let start_index = self.requested_count;
        if self.round_trips.keys().filter(|&&id| self.is_near(id)).count() < REFERENCE_COUNT {
            let result_count = self.round_trips.len();
            let limit = MAX_CONCURRENT_COUNT.min(MIN_CONCURRENT_COUNT + result_count);
            self.requested_count = self.landmarks.len().min(result_count + limit);
        }
        &self.landmarks[start_index..self.requested_count]
    }

    /// Returns the references in order, or `None` while a measurement can change them.
    fn list_references(&self) -> Option<Vec<ValidatorId>> {
        let is_pending = |id| !self.round_trips.contains_key(&id);
        let ids = self.landmarks.iter().copied().filter(|&id| is_pending(id) || self.is_near(id));
        ids.take(REFERENCE_COUNT).map(|id| (!is_pending(id)).then_some(id)).collect()
    }
}

/// The state machine of one validator. The host calls [`Self::poll_requests`] after each result and
/// each block, and declares [`Self::get_choice`].
pub struct RegionFinder {
    chain_id: ChainId,
    local_id: ValidatorId,
    survey: Option<Survey>,
    survey_count: u32,
    /// Number of consecutive surveys that have found no near validator.
    repeat_count: u32,
    next_survey_time: Duration,
    choice: Option<RegionChoice>,
}

impl RegionFinder {
    /// Returns a finder whose first survey is due.
    pub fn new(chain_id: ChainId, local_id: ValidatorId) -> Self {
        let (survey, survey_count, repeat_count, next_survey_time, choice) = Default::default();
        Self { chain_id, local_id, survey, survey_count, repeat_count, next_survey_time, choice }
    }

    /// Returns the declaration that the chain lacks.
    pub fn get_choice(&self) -> Option<RegionChoice> {
        self.choice
    }

    /// Records the result of a request: `None` if `peer` did not answer.
    pub fn handle_round_trip(&mut self, peer: ValidatorId, round_trip: Option<Duration>) {
        if let Some(survey) = &mut self.survey
            && survey.landmarks[..survey.requested_count].contains(&peer)
        {
            survey.round_trips.insert(peer, round_trip);
        }
    }

    /// Updates the choice, and returns the validators to measure. Each needs one result.
    pub fn poll_requests(&mut self, now: Duration, context: &RegionContext) -> Vec<ValidatorId> {
        if self.is_survey_due(now) {
            let order = sort_publicly(&self.chain_id, context.validators);
            self.start_survey(now, &order, context);
        }
        let Some(survey) = self.survey.as_mut().filter(|survey| now >= survey.start_time) else {
            return Vec::new();
        };
        let mut requests = survey.poll_requests().to_vec();
        if requests.extract_if(.., |id| *id == self.local_id).count() > 0 {
            survey.round_trips.insert(self.local_id, context.is_dialable.then_some(Duration::ZERO));
        }
        self.update_choice(now, context);
        requests
    }

    fn is_survey_due(&self, now: Duration) -> bool {
        self.survey.is_none()
            && self.survey_count < MAX_SURVEY_COUNT
            && now >= self.next_survey_time
    }

    fn start_survey(&mut self, now: Duration, order: &[ValidatorId], context: &RegionContext) {
        let index = order.iter().position(|&id| id == self.local_id).unwrap_or(0);
        self.survey = Some(Survey {
            landmarks: order[..order.len().min(MAX_LANDMARK_COUNT)].to_vec(),
            start_time: now + START_INTERVAL * index as u32,
            initial_region: (context.get_declaration)(self.local_id).region,
            requested_count: 0,
            round_trips: BTreeMap::new(),
            end_time: None,
        });
    }

    fn update_choice(&mut self, now: Duration, context: &RegionContext) {
        let Some(survey) = &mut self.survey else { return };
        let Some(references) = survey.list_references() else { return };
        let parameters = context.parameters;
        let round_interval = Duration::from_millis(parameters.round_interval_ms);
        let timeout = 3 * round_interval + 16 * Duration::from_millis(parameters.network_delay_ms);
        let wait_duration = now - *survey.end_time.get_or_insert(now);
        let timeout_count = wait_duration.div_duration_f64(timeout) as usize;

        let region = (context.get_declaration)(self.local_id).region;
        let mut voters = references.clone();
        voters.retain(|&id| id != self.local_id || region != Region::UNDECLARED);
        let agreed_region = find_agreed_region(&voters, context);
        let is_finished = if region != survey.initial_region {
            true
        } else if self.choice.is_some() {
            false
        } else if let Some(agreed_region) = agreed_region.filter(|&other| other != region) {
            self.choice = Some(RegionChoice::Join(agreed_region));
            false
        } else if survey.round_trips.values().flatten().all(|&time| time <= MAX_NEAR_ROUND_TRIP) {
            // A network in one location needs no regions. One that an operator has configured stays.
            let undeclared_count = references
                .iter()
                .filter(|&&id| find_declared_region(id, context).is_none())
                .count();
            let is_outlier = (context.get_declaration)(self.local_id).has_started_region
                && 2 * undeclared_count > references.len();
            self.choice = is_outlier.then_some(RegionChoice::Join(Region::UNDECLARED));
            !is_outlier
        } else if region != Region::UNDECLARED {
            true
        } else {
            // A reference without a region has one timeout, so no later one can preempt it.
            let (mut undeclared_count, local_id) = (0, self.local_id);
            let leader_choice = references.iter().find_map(|&id| {
                let Declaration { region, has_started_region, capacity } =
                    (context.get_declaration)(id);
                let may_start = region == Region::UNDECLARED && capacity > Capacity(0);
                undeclared_count += usize::from(id != local_id && may_start);
                let choice = has_started_region.then_some(RegionChoice::Join(region));
                choice.or((id == local_id).then_some(RegionChoice::Start))
            });
            let is_due = timeout_count >= undeclared_count + usize::from(leader_choice.is_none());
            if is_due {
                self.choice = leader_choice
                    .or_else(|| find_nearest_region(survey, context).map(RegionChoice::Join));
            }
            is_due && self.choice.is_none()
        };
        if is_finished {
            let is_repeated =
                survey.landmarks.len() > 1 && references.iter().all(|&id| id == self.local_id);
            let epoch_count = match is_repeated {
                true => 1 << self.repeat_count.min(MAX_REPEAT_EXPONENT),
                false => SURVEY_INTERVAL_FACTOR.pow(self.survey_count),
            };
            self.repeat_count = if is_repeated { self.repeat_count + 1 } else { 0 };
            self.survey_count += u32::from(!is_repeated);
            let epoch_ms = parameters.round_interval_ms.saturating_mul(parameters.epoch_length);
            let interval = Duration::from_millis(epoch_ms).saturating_mul(epoch_count);
            self.next_survey_time = now.saturating_add(interval);
            (self.survey, self.choice) = (None, None);
        }
    }
}

/// Returns `validators` in the public order, which a join or an exit does not change.
fn sort_publicly(chain_id: &ChainId, validators: &[ValidatorId]) -> Vec<ValidatorId> {
    let mut order = validators.to_vec();
    order.sort_by_cached_key(|id| hash_value("dervanta/landmark", &(chain_id, id)));
    order
}

fn find_declared_region(id: ValidatorId, context: &RegionContext) -> Option<Region> {
    Some((context.get_declaration)(id).region).filter(|&region| region != Region::UNDECLARED)
}

/// Returns the region of at least two thirds of the `references`.
fn find_agreed_region(references: &[ValidatorId], context: &RegionContext) -> Option<Region> {
    let regions = references.iter().filter_map(|&id| find_declared_region(id, context));
    let regions = Vec::from_iter(regions);
    regions.iter().copied().find(|region| {
        let count = regions.iter().filter(|&other| other == region).count();
        3 * count >= 2 * references.len()
    })
}

/// A node whose references are all configured with region 0 stays there.
fn find_nearest_region(survey: &Survey, context: &RegionContext) -> Option<Region> {
    let landmarks = (survey.round_trips.iter())
        .filter_map(|(&id, &round_trip)| round_trip.zip(find_declared_region(id, context)));
    let has_references = survey.round_trips.keys().any(|&id| survey.is_near(id));
    let (round_trip, region) = landmarks.min()?;
    (round_trip <= MAX_NEAR_ROUND_TRIP || !has_references).then_some(region)
}
