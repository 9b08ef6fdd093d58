//! When the fetcher downloads a snapshot, and how it copes with faulty peers.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_crypto::Hash;
use dervanta_types::{Height, ValidatorId};

use super::simulation::Behavior::*;
use super::simulation::{
    Behavior, LARGE_CHUNK_COUNT, LARGE_MANIFEST, Simulation, StubVerifier, create_manifest,
};
use crate::download::MAX_MINORITY_CHUNK_COUNT;
use crate::environment::Environment;
use crate::message::{Offers, SyncRequest};
use crate::survey::{FAR_BEHIND_HEIGHT_COUNT, Survey};

const FAULTS: [Behavior; 7] = [
    Silent,
    Stalling,
    WrongContent,
    FalseManifest,
    SlowFalseManifest,
    ForgedCertificate,
    OversizedManifest,
];

/// The simulation asserts throughout that no correct peer is banned.
#[test]
fn installs_snapshot_when_30_percent_of_peers_collude() {
    for (seed, fault) in (0..28).zip(FAULTS.into_iter().cycle()) {
        let faulty_count = if seed < 14 { 3 } else { 30 };
        let behaviors = [vec![fault; faulty_count], vec![Correct; faulty_count / 3 * 7]].concat();
        let mut simulation = Simulation::new(seed, behaviors);
        simulation.run_for(30).unwrap();
        assert_eq!(simulation.height, Height(240), "seed {seed}, {fault:?}");
    }
}

#[test]
fn installs_snapshot_when_faults_are_mixed() {
    for seed in 0..10 {
        let mut simulation = Simulation::new(seed, [&FAULTS[..], &[Correct; 17]].concat());
        simulation.run_until(|state| state.height > Height(0));
        assert_eq!(simulation.download_heights, [Height(240)], "seed {seed}");
        assert_eq!(simulation.height, Height(240), "seed {seed}");
    }
}

#[test]
fn spreads_chunks_over_all_sources_and_does_not_wait_for_stalling_ones() {
    let mut simulation = Simulation::new(1, [vec![Stalling; 3], vec![Correct; 7]].concat());
    simulation.run_for(4).unwrap();
    assert_eq!(simulation.height, Height(240));
    let requests =
        simulation.requests.iter().filter(|entry| matches!(entry.1, SyncRequest::Chunk(_)));
    assert_eq!(requests.map(|entry| entry.0).collect::<BTreeSet<_>>().len(), 10);
}

/// An offer can expire within the full survey timeout.
#[test]
fn starts_download_without_waiting_for_silent_minority() {
    let mut simulation = Simulation::new(1, [vec![Silent; 3], vec![Correct; 7]].concat());
    simulation.run_for(2).unwrap();
    assert_eq!(simulation.download_heights, [Height(240)]);
}

#[test]
fn bans_provably_faulty_peers_when_they_are_the_only_respondents() {
    for fault in [WrongContent, FalseManifest, ForgedCertificate] {
        let mut simulation = Simulation::new(2, [vec![fault; 3], vec![Silent; 7]].concat());
        simulation.run_for(10).unwrap();
        assert_eq!((simulation.height, simulation.banned_peers.len()), (Height(0), 3), "{fault:?}");
        simulation.behaviors[3..].fill(Correct);
        simulation.run_for(10).unwrap();
        assert_eq!(simulation.height, Height(240), "{fault:?}");
    }
}

#[test]
fn abandons_slow_download_once_another_manifest_is_corroborated() {
    let mut simulation = Simulation::new(3, [vec![SlowFalseManifest], vec![Silent; 3]].concat());
    simulation.run_for(5).unwrap();
    simulation.behaviors[1..].fill(Correct);
    simulation.run_for(10).unwrap();
    assert_eq!(simulation.download_heights, [Height(241), Height(240)]);
    assert_eq!(simulation.height, Height(240));
}

#[test]
fn restarts_download_when_peers_replace_the_snapshot() {
    let mut simulation = Simulation::new(4, vec![Correct; 2]);
    simulation.run_until(|state| !state.written_indices.is_empty());
    simulation.snapshot_height = Height(360);
    simulation.run_for(15).unwrap();
    assert_eq!(simulation.download_heights, [Height(240), Height(360)]);
    assert_eq!(simulation.height, Height(360));
}

#[test]
fn retries_with_the_height_that_has_a_reserved_lease() {
    let mut simulation = Simulation::new(4, vec![Correct; 2]);
    (simulation.snapshot_height, simulation.older_snapshot_height) =
        (Height(360), Some(Height(240)));
    simulation.run_until(|state| !state.written_indices.is_empty());
    (simulation.snapshot_height, simulation.older_snapshot_height) =
        (Height(600), Some(Height(480)));
    simulation.run_until(|state| state.height > Height(0));
    assert_eq!(simulation.download_heights, [Height(360), Height(480)]);
}

#[test]
fn discards_download_that_blocks_overtake() {
    let mut simulation = Simulation::new(5, vec![Correct; 2]);
    simulation.run_until(|state| !state.written_indices.is_empty());
    simulation.height = Height(250);
    simulation.run_for(30).unwrap();
    assert_eq!((simulation.height, simulation.written_indices.len()), (Height(250), 0));
}

#[test]
fn sends_no_request_when_synced() {
    for is_archive in [false, true] {
        let mut simulation = Simulation::with_options(6, vec![Correct; 3], is_archive, None);
        simulation.is_synced = true;
        simulation.run_for(30).unwrap();
        assert_eq!(simulation.requests, []);
    }
}

#[test]
fn archive_downloads_a_snapshot_only_after_blocks_stop_arriving() {
    let mut simulation = Simulation::with_options(6, vec![Correct; 3], true, None);
    for height in 1..=80 {
        simulation.height = Height(height);
        simulation.run_for(1).unwrap();
    }
    assert_eq!(simulation.download_heights, []);
    simulation.run_until(|simulation| simulation.height == Height(240));
}

#[test]
fn prefers_blocks_while_near_retained_and_arriving() {
    let mut simulation = Simulation::new(7, vec![Correct; 3]);
    simulation.height = Height(241 - FAR_BEHIND_HEIGHT_COUNT);
    for _ in 0..5 {
        simulation.run_for(5).unwrap();
        simulation.height = simulation.height.get_next();
    }
    assert_eq!(simulation.download_heights, []);
    // The peers still claim to retain the next block, but none delivers it.
    simulation.run_for(20).unwrap();
    assert_eq!(simulation.height, Height(240));
}

#[test]
fn chooses_the_smaller_of_blocks_and_snapshot_despite_false_estimates() {
    for (tip_height, skipped_bytes, false_skipped_bytes, expected_count) in [
        (100, Some(1 << 20), Some(u64::MAX), 0),
        (230, Some(200 << 20), Some(0), 1),
        (100, None, Some(0), 1),
    ] {
        let mut simulation = Simulation::new(7, [vec![Stalling; 3], vec![Correct; 7]].concat());
        (simulation.height, simulation.true_manifest) =
            (Height(tip_height), create_manifest(true, 100));
        (simulation.skipped_bytes, simulation.false_skipped_bytes) =
            (skipped_bytes, false_skipped_bytes);
        simulation.run_for(8).unwrap();
        assert_eq!(simulation.download_heights.len(), expected_count, "{skipped_bytes:?}");
    }
}

/// After an installation, only faulty peers have a snapshot above the tip.
#[test]
fn ignores_distant_minority_offer_while_blocks_arrive() {
    let mut simulation = Simulation::new(9, [vec![FalseManifest; 3], vec![Correct; 7]].concat());
    simulation.false_height_distance = 100;
    for height in (240..246).map(Height) {
        simulation.height = height;
        simulation.run_for(5).unwrap();
    }
    assert_eq!(simulation.download_heights, []);
}

#[test]
fn downloads_near_snapshot_at_once_when_the_next_block_is_pruned() {
    let mut simulation = Simulation::new(8, vec![Correct; 3]);
    (simulation.height, simulation.oldest_height) = (Height(230), Height(232));
    simulation.run_for(2).unwrap();
    assert_eq!(simulation.download_heights, [Height(240)]);
}

#[test]
fn slow_blocks_from_one_peer_do_not_prevent_a_second_snapshot() {
    let mut simulation = Simulation::new(8, [vec![Stalling], vec![Correct; 4]].concat());
    simulation.false_oldest_height = Some(Height(1));
    simulation.run_until(|state| state.height == Height(240));
    (simulation.snapshot_height, simulation.oldest_height) = (Height(600), Height(480));
    simulation.apply_blocks_for(80, 1);
    assert_eq!(simulation.download_heights, [Height(240), Height(600)]);
}

#[test]
fn indexed_node_takes_blocks_that_most_peers_retain_however_slow_they_are() {
    let mut simulation = Simulation::with_index(vec![Correct; 3], Height(100));
    simulation.apply_blocks_for(400, 1);
    assert_eq!(simulation.download_heights, []);
    simulation.run_for(80).unwrap();
    assert_eq!(simulation.download_heights, [Height(240)], "no peer delivers the next block");
}

#[test]
fn indexed_node_takes_blocks_from_a_minority_only_while_it_catches_up() {
    for (block_count, expected_count) in [(6, 0), (4, 1), (1, 1)] {
        let behaviors = [vec![Stalling], vec![Correct; 4]].concat();
        let mut simulation = Simulation::with_index(behaviors, Height(1));
        (simulation.snapshot_height, simulation.oldest_height) = (Height(1_200), Height(1_080));
        simulation.false_oldest_height = Some(Height(1));
        simulation.apply_blocks_for(400, block_count);
        assert_eq!(simulation.download_heights.len(), expected_count, "{block_count} blocks");
    }
}

#[test]
fn indexed_node_does_not_count_a_partition_as_a_stall() {
    let mut simulation = Simulation::with_index(vec![Silent; 3], Height(100));
    simulation.run_for(480).unwrap();
    simulation.behaviors.fill(Correct);
    simulation.run_for(30).unwrap();
    assert_eq!(simulation.download_heights, []);
}

#[test]
fn indexed_node_downloads_snapshot_when_blocks_are_pruned_or_it_is_new() {
    for (height, oldest_height) in [(Height(50), Height(100)), (Height(0), Height(1))] {
        let mut simulation = Simulation::with_index(vec![Correct; 3], height);
        simulation.oldest_height = oldest_height;
        simulation.run_until(|state| state.height == Height(240));
    }
}

/// The links have 8 and 1 Mbit/s.
#[test]
fn slow_downlink_requests_few_chunks_twice() {
    for chunk_seconds in [1, 8] {
        let mut simulation = Simulation::new(1, vec![Correct; 24]);
        simulation.true_manifest = create_manifest(true, 100);
        simulation.chunk_duration = Duration::from_secs(chunk_seconds.into());
        simulation.run_for(115 * chunk_seconds).unwrap();
        assert_eq!((simulation.height, simulation.download_heights.len()), (Height(240), 1));
    }
}

#[test]
fn finishes_a_download_that_outlasts_its_offer_and_then_prefers_blocks() {
    let mut simulation = Simulation::new(1, [vec![Stalling; 9], vec![Correct; 21]].concat());
    simulation.true_manifest = create_manifest(true, 200);
    (simulation.chunk_duration, simulation.has_leases) = (Duration::from_secs(1), true);
    simulation.run_for(30).unwrap();
    simulation.snapshot_height = Height(480);
    simulation.run_for(170).unwrap();
    simulation.run_until(|state| state.height == Height(240));
    simulation.run_for(9).unwrap();
    assert_eq!(simulation.download_heights, [Height(240)]);
}

#[test]
fn downloads_from_a_minority_whose_snapshots_do_not_outlast_a_survey() {
    let mut simulation = Simulation::new(1, vec![Correct, Silent, Silent]);
    simulation.true_manifest = create_manifest(true, 1);
    for _ in 0..15 {
        simulation.run_for(2).unwrap();
        simulation.snapshot_height.0 += 2;
    }
    assert!(simulation.height >= Height(240), "downloads at {:?}", simulation.download_heights);
}

#[test]
fn downloads_more_than_4_gib_only_if_most_peers_offer_it() {
    let mut simulation =
        Simulation::new(1, [vec![OversizedManifest; 3], vec![FalseManifest; 7]].concat());
    // Only the three have a snapshot above the tip.
    (simulation.height, simulation.false_height_distance) = (Height(239), -1);
    simulation.run_for(400).unwrap();
    let chunk_count = simulation.written_indices.len();
    assert!((MAX_MINORITY_CHUNK_COUNT..LARGE_CHUNK_COUNT).contains(&chunk_count), "{chunk_count}");
    simulation.true_manifest = LARGE_MANIFEST.clone();
    simulation.behaviors.fill(Correct);
    simulation.run_until(|state| state.height == Height(240));
    assert_eq!(simulation.download_heights, [Height(240)]);
}

#[test]
fn small_network_confirms_a_download_with_its_first_survey() {
    let mut simulation = Simulation::new(1, vec![Correct; 3]);
    simulation.true_manifest = create_manifest(true, 100);
    (simulation.chunk_duration, simulation.has_leases) = (Duration::from_secs(1), true);
    simulation.run_for(2).unwrap();
    simulation.snapshot_height = Height(480);
    simulation.run_for(95).unwrap();
    simulation.run_until(|state| state.height == Height(240));
}

/// An archive then waits 60 s for blocks, instead of 10 s.
#[test]
#[should_panic(expected = "known issue: a lagging peer counts as retaining the block")]
fn known_issue_lagging_archive_counts_as_retaining_the_next_block() {
    let (mut env, peer) = (Environment::new(Hash::ZERO), ValidatorId(1));
    env.seeds = vec![peer];
    let mut survey = Survey::start(&mut env, None, None, Height(100), Height(100));
    // An archive at the requester's height has nothing above it to offer.
    let offers = Offers {
        oldest_height: Height(1),
        snapshots: Vec::new(),
        certification: None,
        pinned_proof: None,
    };
    survey.handle_offers(&mut env, &mut StubVerifier, peer, offers);
    let peer_count = survey.count_retaining_peers(Height(101));
    assert_eq!(peer_count, 0, "known issue: a lagging peer counts as retaining the block");
}
