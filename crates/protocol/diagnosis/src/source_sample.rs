//! Estimates which share of the validators an observer reaches.
//!
//! In a stall it replaces its sources with random validators, so their dials are a sample of the set.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{ValidatorId, compute_quorum};

use super::neighbours::Neighbours;

/// The replica replaces a source that has not connected after four network delays.
const DIAL_DELAY_COUNT: u32 = 3;
/// The period, in network delays, for which a former source counts.
const PERIOD_DELAY_COUNT: u32 = 64;

#[derive(Default)]
struct SampledSource {
    /// The last time at which it was a source.
    last_time: Duration,
    dial_start_time: Option<Duration>,
    /// `None` during its first dial.
    is_reached: Option<bool>,
}

#[derive(Default)]
pub(super) struct SourceSample {
    sources: BTreeMap<ValidatorId, SampledSource>,
}

impl SourceSample {
    /// Records the links to the `neighbours` that are `validators`. `delay` is the network delay.
    pub fn record_sources(
        &mut self,
        now: Duration,
        delay: Duration,
        neighbours: &Neighbours,
        validators: &[ValidatorId],
    ) {
        self.sources.retain(|&peer, source| {
            source.dial_start_time.take_if(|_| !neighbours.contains_peer(peer));
            now < source.last_time + PERIOD_DELAY_COUNT * delay
        });
        for peer in neighbours.iter_peers().filter(|peer| validators.contains(peer)) {
            let source = self.sources.entry(peer).or_default();
            source.last_time = now;
            if neighbours.is_connected(peer) {
                (source.dial_start_time, source.is_reached) = (None, Some(true));
            } else if now >= *source.dial_start_time.get_or_insert(now) + DIAL_DELAY_COUNT * delay {
                source.is_reached = Some(false);
            }
        }
    }

    /// Returns whether the validators that did not connect are a quorum of the sample.
    pub fn is_quorum_unreached(&self) -> bool {
        let results = Vec::from_iter(self.sources.values().filter_map(|source| source.is_reached));
        let failure_count = results.iter().filter(|&&is_reached| !is_reached).count();
        failure_count > 0 && failure_count >= compute_quorum(results.len())
    }
}
