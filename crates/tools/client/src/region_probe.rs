//! Finds the nearest of the regions that an endpoint list states.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, timeout};

use crate::NodeError;
use crate::pacing::wait_until;

/// Times at which another node of each region is asked, since the previous one may be down.
const WAVE_DELAYS: [Duration; 3] =
    [Duration::ZERO, Duration::from_millis(60), Duration::from_millis(500)];
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// The endpoint indices of one region.
pub(crate) type RegionIndices = Arc<[usize]>;

/// Groups the indices of the endpoints that state a region. A single region offers no choice, so
/// the result is then empty.
pub(crate) fn group_by_region(regions: impl Iterator<Item = Option<u8>>) -> Arc<[RegionIndices]> {
    let mut groups = BTreeMap::<u8, Vec<usize>>::new();
    for (index, region) in regions.enumerate() {
        if let Some(region) = region {
            groups.entry(region).or_default().push(index);
        }
    }
    let has_choice = groups.len() > 1;
    groups.into_values().filter(|_| has_choice).map(Arc::from).collect()
}

/// The result of a probe.
pub(crate) struct Probe {
    pub end_time: Instant,
    /// The endpoint that answered first, and its region; `None` if none answered in time.
    pub winner: Option<(usize, RegionIndices)>,
}

/// Calls `request` on a random endpoint of each of `regions`, until one succeeds.
pub(crate) async fn probe_regions<F: Future<Output = Result<(), NodeError>>>(
    regions: &[RegionIndices],
    request: impl Fn(usize) -> F,
) -> Probe {
    let (start_time, request, mut attempts) = (Instant::now(), &request, Vec::new());
    for region in regions {
        let indices = region.sample(&mut rand::rng(), WAVE_DELAYS.len());
        for (&index, delay) in indices.zip(WAVE_DELAYS) {
            attempts.push(Box::pin(async move {
                wait_until(start_time + delay).await;
                request(index).await.map(|()| (index, region.clone()))
            }));
        }
    }
    let result = timeout(PROBE_TIMEOUT, select_ok(attempts)).await;
    let winner = result.ok().and_then(Result::ok).map(|(winner, _)| winner);
    Probe { end_time: Instant::now(), winner }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    /// Probes a near region and a far one, of four endpoints each. The first `dead_count` near ones
    /// that it asks never answer. Returns the winner's region, the time and the number of requests.
    async fn run_probe(dead_count: usize, far_delay_ms: u64) -> (Option<usize>, u128, usize) {
        let regions = group_by_region((0..8).map(|index| Some(index / 4)));
        let (start_time, request_counts) = (Instant::now(), Mutex::new([0; 2]));
        let request = async |index: usize| {
            request_counts.lock()[index / 4] += 1;
            let is_dead = request_counts.lock()[0] <= dead_count;
            let delay_ms = [if is_dead { 60_000 } else { 40 }, far_delay_ms][index / 4];
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            Ok(())
        };
        let probe = probe_regions(&regions, request).await;
        let (elapsed, request_count) =
            (probe.end_time - start_time, request_counts.lock().iter().sum());
        (probe.winner.map(|(index, _)| index / 4), elapsed.as_millis(), request_count)
    }

    #[tokio::test(start_paused = true)]
    async fn asks_further_nodes_only_while_none_has_answered() {
        assert_eq!(run_probe(0, 150).await, (Some(0), 40, 2));
        assert_eq!(run_probe(1, 150).await, (Some(0), 100, 4));
        assert_eq!(run_probe(4, 150).await, (Some(1), 150, 4));
        assert_eq!(run_probe(4, 5000).await, (None, 1000, 6));
    }

    #[test]
    fn groups_only_a_list_with_several_regions() {
        assert!(group_by_region([Some(3), None, Some(3)].into_iter()).is_empty());
        let groups = group_by_region([Some(3), None, Some(1), Some(3)].into_iter());
        assert_eq!(*groups, [Arc::from([2].as_slice()), Arc::from([0, 3].as_slice())]);
    }
}
