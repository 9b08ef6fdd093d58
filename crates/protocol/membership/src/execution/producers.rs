//! The steps of a block that concern the lanes. `docs/spec/lanes.md` specifies the rules.

use std::cell::LazyCell;

use dervanta_crypto::Sampler;
use dervanta_overlay::{Grid, SECTOR_COUNT};
use dervanta_types::encoding::hash_value;
use dervanta_types::{Bitmap, LANE_COUNT, LaneSegment, ProtocolVersion, ValidatorId};

use super::BlockExecution;
use crate::state::State;

const _: () = assert!(SECTOR_COUNT == LANE_COUNT);

/// Before protocol version 4, one of fewer candidates may have several terms at once.
const MIN_DISTINCT_CANDIDATE_COUNT: usize = 32;

fn sample_id(sampler: &mut Sampler, ids: &[ValidatorId]) -> ValidatorId {
    ids[sampler.sample_below(ids.len() as u64) as usize]
}

/// The sample before protocol version 4. `producers` have a term.
fn sample_uniformly(
    sampler: &mut Sampler,
    candidates: &[ValidatorId],
    producers: &[ValidatorId],
) -> ValidatorId {
    loop {
        let id = sample_id(sampler, candidates);
        if !producers.contains(&id)
            || candidates.len() < MIN_DISTINCT_CANDIDATE_COUNT.max(2 * producers.len())
        {
            return id;
        }
    }
}

impl BlockExecution<'_> {
    pub(super) fn sample_producers(&mut self) {
        let mut lanes = std::mem::take(&mut self.state.lanes);
        let mut sampler = Sampler::new(hash_value("dervanta/producers", &self.randomness));
        let candidates = LazyCell::new(|| self.state.list_producer_candidates(self.height));
        let mut producers =
            Vec::from_iter(lanes.get_scheduled_terms().iter().map(|term| term.producer));
        let silences = self.has_sector_producers().then_some(&self.state.extension.lane_silences);
        lanes.schedule_terms(&self.state.parameters, self.height, silences, |sector| {
            let id = if self.has_sector_producers() {
                let narrow = || self.narrow_candidates(&candidates, &producers, sector);
                let ids = match self.list_sector_candidates(&producers, sector) {
                    ids if ids.is_empty() => narrow(),
                    ids => ids,
                };
                debug_assert_eq!(ids, narrow());
                sample_id(&mut sampler, &ids)
            } else {
                sample_uniformly(&mut sampler, &candidates, &producers)
            };
            producers.push(id);
            id
        });
        self.state.lanes = lanes;
    }

    /// Returns the result of [`Self::narrow_candidates`] if that skips no step, and otherwise nothing.
    /// It visits only the validators of `sector`.
    fn list_sector_candidates(
        &self,
        producers: &[ValidatorId],
        sector: Option<usize>,
    ) -> Vec<ValidatorId> {
        let (validator_set, roles) =
            (self.state.get_validator_set(self.height), self.state.get_role_candidates());
        let grid = Grid::new(validator_set.len());
        let positions: Bitmap =
            sector.into_iter().flat_map(|sector| grid.iter_sector(sector)).collect();
        let ids = positions.iter_positions().map(|position| validator_set[position]);
        ids.filter(|&id| {
            roles.is_capable(id)
                && !producers.contains(&id)
                && !self.state.registry.get_lifecycle(id).is_slashed()
        })
        .collect()
    }

    /// Keeps the `candidates` that are capable, then those outside `producers`, and then those in
    /// `sector`. It skips a step that would leave none.
    fn narrow_candidates(
        &self,
        candidates: &[ValidatorId],
        producers: &[ValidatorId],
        sector: Option<usize>,
    ) -> Vec<ValidatorId> {
        let (validator_set, roles) =
            (self.state.get_validator_set(self.height), self.state.get_role_candidates());
        let grid = Grid::new(validator_set.len());
        let positions = sector.into_iter().flat_map(|sector| grid.iter_sector(sector));
        let mut sector_ids = Vec::from_iter(positions.map(|position| validator_set[position]));
        sector_ids.sort_unstable();
        let filters: [&dyn Fn(&ValidatorId) -> bool; 3] = [
            &|&id| roles.is_capable(id),
            // Two full lanes exceed one uplink.
            &|id| !producers.contains(id),
            &|id| sector_ids.binary_search(id).is_ok(),
        ];
        let mut ids = candidates.to_vec();
        for filter in filters {
            if ids.iter().any(filter) {
                ids.retain(filter);
            }
        }
        ids
    }

    pub(super) fn record_segments(&mut self, segments: &[LaneSegment]) {
        let has_silences = self.has_sector_producers();
        let State { lanes, parameters, extension, .. } = &mut *self.state;
        lanes.record_segments(parameters, self.height, segments);
        if has_silences {
            extension.lane_silences.record_block(lanes, self.height, self.confirmed_time_ms);
        }
    }

    /// Lets restarted producers publish again, from protocol version 3.
    pub(super) fn renew_terms(&mut self) {
        let State { lanes, registry, .. } = &mut *self.state;
        if self.version.renews_terms() {
            lanes.renew_terms(self.height, |producer| {
                let lifecycle = registry.find_lifecycle(producer)?;
                (!lifecycle.is_slashed()).then_some(lifecycle.heartbeat_execution_height)
            });
        }
    }

    fn has_sector_producers(&self) -> bool {
        ProtocolVersion::from_number(self.state.upgrade.get_version(self.height))
            .has_sector_producers()
    }
}
