//! Collects the stages of each height from a node's log. An earlier release logs none.

use std::ops::Range;

use dervanta_devnet::log::LogEvent;
use dervanta_node::stage_log::{EVENT_NAME, StageCounters};
use dervanta_types::Height;

use super::time_record::{PhaseTime, add_increase};

/// Follows one process.
pub(super) struct HeightRecorder {
    /// Unix time of the process's start. It only catches up on older blocks.
    start_ms: u64,
    /// Its newest height, and its counters at the last stage of that height.
    previous: Option<(Height, [u64; 3])>,
}

impl HeightRecorder {
    pub fn new(start_ms: u64) -> Self {
        Self { start_ms, previous: None }
    }

    /// Adds each height in `events` to the one of `phases` whose period has its block's timestamp.
    pub fn record_events(
        &mut self,
        events: &[LogEvent],
        periods_ms: &[Range<u64>],
        phases: &mut [PhaseTime],
    ) {
        let sample_size = PhaseTime::compute_sample_size(phases.len());
        for (height, timestamp_ms, stages) in events.iter().filter_map(parse_event) {
            if timestamp_ms < self.start_ms {
                continue;
            }
            let end = stages.into_iter().flatten().max().map(|end| (height, end));
            let previous = std::mem::replace(&mut self.previous, end);
            let index = periods_ms.iter().position(|period| period.contains(&timestamp_ms));
            let Some(phase) = index.map(|index| &mut phases[index]) else { continue };
            if let Some((parent, start)) = previous
                && height.0.checked_sub(1) == Some(parent.0)
            {
                add_intervals(phase, start, &stages);
            }
            add_times(phase, height, timestamp_ms, &stages);
            if phase.heights.len() > sample_size {
                let heights = phase.heights.keys().copied();
                let excess = heights.max_by_key(|&height| PhaseTime::compute_sample_rank(height));
                phase.heights.remove(&excess.expect("the sample is not empty"));
            }
        }
    }
}

fn parse_event(event: &LogEvent) -> Option<(Height, u64, StageCounters)> {
    let event = Some(event).filter(|event| event.name == EVENT_NAME)?;
    let stages = serde_json::from_str(event.fields.get("stages")?.as_str()?).ok()?;
    Some((Height(event.get_field("height").ok()?), event.get_field("timestamp_ms").ok()?, stages))
}

/// A stage that the node missed, or reached before the preceding one, has an empty interval. So the
/// intervals add up to the time from `start`, the parent's last stage, to this height's last.
fn add_intervals(phase: &mut PhaseTime, mut start: [u64; 3], stages: &StageCounters) {
    phase.interval_count += 1;
    for (totals, counters) in phase.intervals.iter_mut().zip(stages) {
        let end = counters.unwrap_or_default().max(start);
        for (index, total) in totals.iter_mut().enumerate() {
            add_increase(total, start[index], end[index]);
        }
        start = end;
    }
}

fn add_times(phase: &mut PhaseTime, height: Height, timestamp_ms: u64, stages: &StageCounters) {
    for (times_ms, counters) in phase.heights.entry(height).or_default().iter_mut().zip(stages) {
        let time_ms = counters.and_then(|[unix_ms, ..]| unix_ms.checked_signed_diff(timestamp_ms));
        if let Some(time_ms) = time_ms.and_then(|time_ms| i32::try_from(time_ms).ok()) {
            times_ms.insert(times_ms.partition_point(|&other| other < time_ms), time_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use serde_json::json;

    use super::*;

    /// The timestamp is `height` seconds. The process uses a tenth of a core, and a hundredth of
    /// its time in fsyncs.
    fn create_event(height: u64, delays_ms: [Option<i64>; 6]) -> LogEvent {
        let times_ms = delays_ms.map(|delay_ms| Some((height * 1000).strict_add_signed(delay_ms?)));
        let stages = times_ms.map(|time_ms| time_ms.map(|ms| [ms, ms * 100, ms * 10]));
        let event = json!({
            "event": EVENT_NAME,
            "height": height,
            "timestamp_ms": height * 1000,
            "stages": json!(stages).to_string(),
        });
        serde_json::from_value(event).unwrap()
    }

    #[test]
    fn splits_a_height_into_intervals_and_assigns_it_by_timestamp() {
        let regular = [-5, 20, 100, 200, 300, 400].map(Some);
        let events = [
            create_event(1, regular),
            LogEvent::default(),
            create_event(2, regular),
            create_event(3, [Some(50), None, Some(40), Some(250), Some(300), Some(500)]),
            create_event(5, regular),
        ];
        let mut phases = vec![PhaseTime::default(); 2];
        HeightRecorder::new(0).record_events(&events, &[2000..3000, 3000..9000], &mut phases);
        // The second node starts after block 2.
        let events = [create_event(2, [Some(9000); 6]), create_event(3, regular)];
        HeightRecorder::new(2500).record_events(&events, &[2000..3000, 3000..9000], &mut phases);

        let expected = [[595, 25, 80, 100, 100, 100], [650, 0, 0, 200, 50, 200]];
        for (phase, elapsed_ms) in phases.iter().zip(expected) {
            assert_eq!(phase.interval_count, 1);
            assert_eq!(phase.intervals, elapsed_ms.map(|ms| [ms, ms * 100, ms * 10]));
        }
        let expected = json!({"2": [[-5], [20], [100], [200], [300], [400]]});
        assert_eq!(json!(phases[0].heights), expected);
        let expected = json!([[-5, 50], [20], [40, 100], [200, 250], [300, 300], [400, 500]]);
        assert_eq!(json!(phases[1].heights[&Height(3)]), expected);
    }

    #[test]
    fn samples_the_same_heights_with_every_node_in_any_order() {
        let periods_ms = [0..2_000_000, 2_000_000..2_000_001];
        let mut phases = vec![PhaseTime::default(); 2];
        let events: Vec<_> = (1..=1000).map(|height| create_event(height, [Some(1); 6])).collect();
        HeightRecorder::new(0).record_events(&events, &periods_ms, &mut phases);
        let sampled_heights: BTreeSet<_> = phases[0].heights.keys().copied().collect();
        assert_eq!(sampled_heights.len(), PhaseTime::compute_sample_size(2));
        assert_eq!(
            sampled_heights.iter().map(|height| height.0 % 8).collect::<BTreeSet<_>>().len(),
            8
        );

        let events: Vec<_> = events.into_iter().rev().collect();
        HeightRecorder::new(0).record_events(&events, &periods_ms, &mut phases);
        assert!(phases[0].heights.keys().eq(&sampled_heights));
        assert!(phases[0].heights.values().flatten().all(|times_ms| *times_ms == [1, 1]));
    }
}
