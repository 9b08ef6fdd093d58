//! The rate limits of the server.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_overlay::FIRST_GUEST_ID;
use dervanta_types::ValidatorId;

use super::simulation::{Behavior, Simulation, create_manifest};
use crate::request_queue::{
    MAX_UNSENT_BYTES, PEER_BYTES_PER_SECOND, RequestQueue, TOTAL_BYTES_PER_SECOND,
};

const DURATION_SECONDS: u64 = 20;
const RESPONSE_BYTES: u64 = 1 << 20;
const TOTAL_COUNT: usize = (TOTAL_BYTES_PER_SECOND * DURATION_SECONDS / RESPONSE_BYTES) as usize;
const GUEST: u32 = FIRST_GUEST_ID.0;

/// Returns the milliseconds at which each peer is served. `list_requesters` names those of each one.
fn serve_requests(list_requesters: impl Fn(u64) -> Vec<u32>) -> BTreeMap<u32, Vec<u64>> {
    serve_requests_in_grid(0, list_requesters)
}

/// Like [`serve_requests`], for the server at position 0 of `validator_count` validators.
fn serve_requests_in_grid(
    validator_count: u32,
    list_requesters: impl Fn(u64) -> Vec<u32>,
) -> BTreeMap<u32, Vec<u64>> {
    let (mut queue, mut response_times) = (RequestQueue::default(), BTreeMap::<_, Vec<_>>::new());
    queue.update_neighbours(&Vec::from_iter((0..validator_count).map(ValidatorId)), ValidatorId(0));
    for time_ms in 0..1000 * DURATION_SECONDS {
        let now = Duration::from_millis(time_ms);
        list_requesters(time_ms)
            .into_iter()
            .for_each(|id| queue.push_request(now, ValidatorId(id), None, ()));
        while let Some((peer, ())) = queue.pop_request(now) {
            queue.charge_response(now, peer, RESPONSE_BYTES as usize);
            response_times.entry(peer.0).or_default().push(time_ms);
            assert!(queue.get_next_deadline().is_none_or(|deadline| deadline > now));
        }
    }
    response_times
}

#[test]
fn limits_one_peer_to_its_rate() {
    let sent_bytes = serve_requests(|_| vec![0])[&0].len() as u64 * RESPONSE_BYTES;
    assert_eq!(sent_bytes, PEER_BYTES_PER_SECOND * DURATION_SECONDS);
}

#[test]
fn divides_total_rate_equally() {
    let response_times = serve_requests(|_| (0..5).collect());
    assert_eq!(Vec::from_iter(response_times.values().map(Vec::len)), [TOTAL_COUNT / 5; 5]);
}

#[test]
fn guest_gets_a_quarter_while_validators_flood() {
    assert_eq!(serve_requests(|_| (0..20).chain([GUEST]).collect())[&GUEST].len(), TOTAL_COUNT / 4);
}

#[test]
fn serves_a_newcomer_next_while_80_validators_flood() {
    let response_times =
        serve_requests(|time_ms| (0..80).chain((time_ms == 17_001).then_some(80)).collect());
    assert_eq!(response_times[&80], [17_200]);
}

#[test]
fn new_keys_do_not_starve_a_guest() {
    let list_guests = |time_ms: u64| match time_ms % 200 {
        0 => vec![GUEST, GUEST + 1 + time_ms as u32],
        _ => Vec::new(),
    };
    assert!(serve_requests(list_guests)[&GUEST].len() >= TOTAL_COUNT / 10);
}

#[test]
fn serves_a_neighbour_within_16_seconds_while_3000_previously_idle_validators_flood() {
    const NEIGHBOUR: u32 = 9900;
    // 30 of the faulty validators are in the server's row.
    let response_times = serve_requests_in_grid(10_000, |time_ms| match time_ms {
        0..2000 => vec![NEIGHBOUR],
        2000 => (100..3100).collect(),
        _ => Vec::new(),
    });
    let times_ms = &response_times[&NEIGHBOUR];
    assert!(times_ms.iter().any(|time_ms| (3000..18_000).contains(time_ms)), "{times_ms:?}");
}

#[test]
fn congested_queue_divides_its_rate_among_guests_neighbours_and_other_validators() {
    let response_times =
        serve_requests_in_grid(10_000, |_| (101..150).chain([1, 2, GUEST]).collect());
    let count_responses = |ids| response_times.range(ids).map(|(_, times)| times.len()).sum();
    let response_counts: [usize; 3] = [GUEST..GUEST + 1, 1..3, 101..150].map(count_responses);
    assert_eq!(response_counts, [25, 38, 37]);
}

#[test]
fn serves_a_peer_only_while_it_reads_its_responses() {
    let (mut queue, [slow_peer, peer]) = (RequestQueue::default(), [1, 2].map(ValidatorId));
    [slow_peer, peer].into_iter().for_each(|id| queue.push_request(Duration::ZERO, id, None, ()));
    queue.defer_slow_peers(Duration::ZERO, |id| MAX_UNSENT_BYTES - usize::from(id == peer));
    assert_eq!(queue.pop_request(Duration::ZERO), Some((peer, ())));
    assert_eq!(queue.pop_request(Duration::ZERO), None);

    let deadline = queue.get_next_deadline().unwrap();
    assert!(deadline > Duration::ZERO);
    queue.defer_slow_peers(deadline, |_| 0);
    assert_eq!(queue.pop_request(deadline), Some((slow_peer, ())));
}

/// Asserts that a pending validator installs a snapshot of 100 chunks within 5 minutes of virtual time,
/// while 30% of 10,000 validators flood every correct one from `flood_start_seconds` on.
fn assert_sync_during_flood(seed: u8, faulty_behavior: Behavior, flood_start_seconds: u32) {
    let is_faulty = |id: &u32| id % 101 < 31 && *id < 9800;
    let get_behavior = |id| if is_faulty(&id) { faulty_behavior } else { Behavior::Correct };
    let mut simulation = Simulation::new(seed, (1..=10_000).map(get_behavior).collect());
    simulation.is_registered = false;
    simulation.true_manifest = create_manifest(true, 100);
    simulation.chunk_duration = Duration::from_millis(200);
    let is_installed = (0..300).any(|seconds| {
        if seconds == flood_start_seconds {
            simulation.flooding_peers = (1..=10_000).filter(is_faulty).map(ValidatorId).collect();
        }
        simulation.run_for(1).unwrap();
        simulation.height == simulation.snapshot_height
    });
    assert!(is_installed, "{} of 100 chunks have arrived", simulation.written_indices.len());
}

#[test]
fn distant_requester_syncs_while_3000_idle_validators_flood_every_server() {
    assert_sync_during_flood(0, Behavior::Silent, 0);
}

#[test]
fn distant_requester_syncs_if_a_flood_starts_during_its_download() {
    assert_sync_during_flood(1, Behavior::Stalling, 3);
}

#[test]
fn distant_requester_syncs_while_the_flooding_validators_offer_a_false_snapshot() {
    assert_sync_during_flood(2, Behavior::SlowFalseManifest, 0);
}

#[test]
fn serves_a_neighbour_while_idle_validators_request_one_after_another() {
    let response_times = serve_requests_in_grid(10_000, |time_ms| match time_ms % 200 {
        0 if time_ms < 6000 => vec![1, 101 + time_ms as u32],
        _ => Vec::new(),
    });
    assert_eq!(response_times[&1].iter().filter(|&&time_ms| time_ms < 6000).count(), 15);
}

/// 3,000 faulty validators request one chunk every 10 s. The requester knows only this server, at
/// which it has no reserved share, and repeats its request as often.
#[test]
#[should_panic(expected = "known issue: a flood starves a requester with one server")]
fn known_issue_flood_starves_a_requester_that_knows_few_servers() {
    const REQUESTER: u32 = 9999;
    let response_times = serve_requests_in_grid(10_000, |time_ms| match time_ms % 10_000 {
        0 => (100..3100).chain([REQUESTER]).collect(),
        _ => Vec::new(),
    });
    assert!(
        response_times.contains_key(&REQUESTER),
        "known issue: a flood starves a requester with one server"
    );
}
