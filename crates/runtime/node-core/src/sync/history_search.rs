//! Searches a store for the blocks inside a gap whose highest block it lacks.

use std::ops::RangeInclusive;
use std::time::Duration;

use dervanta_history_store::SEGMENT_HEIGHT_COUNT;
use dervanta_types::Height;

use super::history_source::HistorySource;

const MIN_PASS_INTERVAL: Duration = Duration::from_secs(60);
/// Added to the interval for each segment of the last pass, because a gap may stay for ever.
const SEGMENT_INTERVAL: Duration = Duration::from_secs(10);

/// Passes over the segments of all gaps, from the highest down.
#[derive(Default)]
pub(super) struct HistorySearch {
    /// The highest height that the current pass has yet to search.
    max_height: Option<u64>,
    segment_count: u32,
    next_pass_time: Duration,
}

impl HistorySearch {
    /// Searches one segment, and returns the highest published height of each of the ascending `gaps`
    /// in it. Returns `None` between passes. `last_height` is that of the store's manifest.
    pub fn search_segment(
        &mut self,
        now: Duration,
        source: &HistorySource,
        last_height: Height,
        gaps: &[RangeInclusive<u64>],
    ) -> Option<Vec<Height>> {
        if gaps.is_empty() || (self.max_height.is_none() && now < self.next_pass_time) {
            return None;
        }
        self.segment_count = self.max_height.map_or(0, |_| self.segment_count + 1);
        self.next_pass_time = now + MIN_PASS_INTERVAL + self.segment_count * SEGMENT_INTERVAL;
        let max_height = self.max_height.take().unwrap_or(last_height.0);
        let height = max_height.min(*gaps.iter().rfind(|gap| *gap.start() <= max_height)?.end());
        // The next pass repeats a failed read.
        let heights = source.list_block_heights(Height(height)).unwrap_or_default();
        self.max_height =
            Some(height.next_multiple_of(SEGMENT_HEIGHT_COUNT) - SEGMENT_HEIGHT_COUNT);
        Some(
            gaps.iter()
                .filter_map(|gap| heights.iter().copied().rfind(|height| gap.contains(&height.0)))
                .collect(),
        )
    }
}
