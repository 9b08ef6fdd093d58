//! The confirmed time and the closing time of each block, written from their specification.

use std::collections::BTreeMap;

use dervanta_types::{Height, LaneBatchHeader, LaneSegment, Parameters};

#[derive(Clone, Copy)]
pub(super) struct BlockTimes {
    pub timestamp_ms: u64,
    pub confirmed_time_ms: u64,
    pub closing_time_ms: u64,
}

/// The times of every height from 0.
pub(super) struct Timeline {
    blocks: Vec<BlockTimes>,
    /// The held jumps, by the height of their block.
    jumps_ms: BTreeMap<u64, u64>,
    grace_end_ms: u64,
    congestion_end_ms: u64,
    /// The attested time of the membership after the last block.
    pub attested_time_ms: u64,
    is_relaunch: bool,
}

impl Timeline {
    pub fn new(timestamp_ms: u64, is_relaunch: bool) -> Self {
        let (confirmed_time_ms, closing_time_ms) = (timestamp_ms, timestamp_ms);
        let genesis = BlockTimes { timestamp_ms, confirmed_time_ms, closing_time_ms };
        Self {
            blocks: vec![genesis],
            jumps_ms: BTreeMap::new(),
            grace_end_ms: 0,
            congestion_end_ms: 0,
            attested_time_ms: 0,
            is_relaunch,
        }
    }

    pub fn get_height(&self) -> Height {
        Height(self.blocks.len() as u64 - 1)
    }

    pub fn get_times(&self, height: Height) -> Option<BlockTimes> {
        self.blocks.get(height.to_index()).copied()
    }

    pub fn get_current_times(&self) -> BlockTimes {
        self.blocks[self.blocks.len() - 1]
    }

    /// Returns the jumps that are held after a next block with `version` and `timestamp_ms`.
    pub fn compute_jumps(
        &self,
        parameters: &Parameters,
        version: u32,
        timestamp_ms: u64,
    ) -> BTreeMap<u64, u64> {
        let mut jumps_ms = self.compute_unattested_jumps(parameters, version, timestamp_ms);
        let mut max_sum_ms = timestamp_ms.saturating_sub(self.attested_time_ms);
        for jump_ms in jumps_ms.values_mut().rev() {
            *jump_ms = max_sum_ms.min(*jump_ms);
            max_sum_ms -= *jump_ms;
        }
        jumps_ms.retain(|_, jump_ms| *jump_ms > 0);
        jumps_ms
    }

    fn compute_unattested_jumps(
        &self,
        parameters: &Parameters,
        version: u32,
        timestamp_ms: u64,
    ) -> BTreeMap<u64, u64> {
        if version < 4 {
            return BTreeMap::new();
        }
        let (height, parent) = (self.blocks.len() as u64, self.get_current_times());
        let period_ms = parameters.evidence_period * parameters.round_interval_ms;
        let max_age_ms = period_ms - period_ms / 32;
        let has_limit = version == 4 || (height == 1 && !self.is_relaunch);
        if has_limit && timestamp_ms > parent.confirmed_time_ms + max_age_ms {
            let min_time_ms = parent.confirmed_time_ms + parameters.round_interval_ms;
            let jump_ms = timestamp_ms.saturating_sub(min_time_ms).min(max_age_ms / 2);
            let is_held = height > 1 && jump_ms > compute_threshold_ms(parameters);
            return BTreeMap::from_iter(is_held.then_some((height, jump_ms)));
        }
        let mut jumps_ms = self.jumps_ms.clone();
        let round_end_ms = parent.timestamp_ms + parameters.round_interval_ms;
        let mut shortfall_ms = round_end_ms.saturating_sub(timestamp_ms);
        while let Some((jump_height, jump_ms)) = jumps_ms.pop_last() {
            if jump_ms > shortfall_ms {
                jumps_ms.insert(jump_height, jump_ms - shortfall_ms);
                break;
            }
            shortfall_ms -= jump_ms;
        }
        if timestamp_ms > round_end_ms + compute_threshold_ms(parameters) {
            jumps_ms.insert(height, timestamp_ms - round_end_ms);
        }
        jumps_ms.retain(|jump_height, _| height - jump_height < parameters.get_jump_hold_length());
        jumps_ms
    }

    pub fn append_block(
        &mut self,
        parameters: &Parameters,
        version: u32,
        timestamp_ms: u64,
        segments: &[LaneSegment],
        batch_headers: &[LaneBatchHeader],
    ) {
        let parent = self.get_current_times();
        self.jumps_ms = self.compute_jumps(parameters, version, timestamp_ms);
        let confirmed_time_ms = timestamp_ms - self.jumps_ms.values().sum::<u64>();
        let round_end_ms = parent.timestamp_ms + parameters.round_interval_ms;
        let tolerance_ms = compute_tolerance_ms(parameters);
        let is_congested = version >= 4
            && segments.iter().any(|segment| {
                let last_header = batch_headers.iter().rfind(|header| header.term == segment.term);
                segment.term.lane >= 8
                    || last_header.is_some_and(|header| header.payload.surcharge >> 31 == 1)
                    || 32 * u64::from(segment.weight) > 3 * u64::from(parameters.max_block_bytes)
            });
        if is_congested || self.congestion_end_ms > timestamp_ms + 10_000 {
            self.congestion_end_ms = timestamp_ms + 10_000;
        }
        if timestamp_ms > round_end_ms + tolerance_ms
            || (is_congested && timestamp_ms < self.grace_end_ms)
            || timestamp_ms + compute_fall_threshold_ms(parameters, version) < round_end_ms
        {
            self.grace_end_ms = if version >= 4 { timestamp_ms + 10_000 } else { 0 };
        }
        let mut closing_time_ms = confirmed_time_ms;
        if timestamp_ms < self.grace_end_ms {
            let sale_end_ms = (timestamp_ms + tolerance_ms).saturating_sub(60_001);
            closing_time_ms = parent.closing_time_ms.max(confirmed_time_ms.min(sale_end_ms));
        } else if timestamp_ms < self.congestion_end_ms {
            let delayed_time_ms = timestamp_ms.saturating_sub(10_000);
            closing_time_ms = parent.closing_time_ms.max(confirmed_time_ms.min(delayed_time_ms));
        }
        self.blocks.push(BlockTimes { timestamp_ms, confirmed_time_ms, closing_time_ms });
    }
}

pub(super) fn compute_tolerance_ms(parameters: &Parameters) -> u64 {
    (6 * parameters.network_delay_ms).min(30_000)
}

fn compute_threshold_ms(parameters: &Parameters) -> u64 {
    let delays_ms = 30 * parameters.network_delay_ms;
    (delays_ms + delays_ms.max(parameters.round_interval_ms)).max(30_000)
}

fn compute_fall_threshold_ms(parameters: &Parameters, version: u32) -> u64 {
    match version {
        ..=4 => compute_threshold_ms(parameters),
        5.. => parameters.round_interval_ms + 8 * parameters.network_delay_ms,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_the_first_jump_of_an_expired_genesis_only_at_a_relaunch_of_version_5() {
        for (version, is_relaunch, expected_count) in [(4, true, 0), (5, false, 0), (5, true, 1)] {
            let timeline = Timeline::new(0, is_relaunch);
            let jumps_ms = timeline.compute_jumps(&Parameters::default(), version, 1 << 40);
            assert_eq!(jumps_ms.len(), expected_count, "version={version}");
        }
    }
}
