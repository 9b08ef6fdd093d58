//! Block repair and checkpoints.

use std::collections::BTreeSet;

use dervanta_block_fixture::create_block;
use dervanta_types::{BlockId, Height};

use super::simulation::Behavior::*;
use super::simulation::Simulation;
use crate::{CheckpointError, PinnedBlock};

fn create_checkpoint(height: u64) -> PinnedBlock {
    let height = Height(height);
    PinnedBlock { height, block_id: create_block(height).block.header.compute_id() }
}

fn start_with_checkpoint(checkpoint: PinnedBlock) -> Simulation {
    Simulation::with_options(1, vec![Correct; 3], false, Some(checkpoint))
}

/// The simulation asserts that each repair has the true certificate and body.
#[test]
fn repairs_retained_blocks_despite_faulty_peers_and_a_pruned_height() {
    for seed in 0..10 {
        let behaviors = [vec![WrongContent, ForgedCertificate, Silent], vec![Correct; 7]].concat();
        let mut simulation = Simulation::new(seed, behaviors);
        (simulation.height, simulation.is_synced) = (Height(300), true);
        simulation.damaged_heights = [5].into_iter().chain(100..110).map(Height).collect();
        simulation.run_for(120).unwrap();
        assert_eq!(simulation.damaged_heights, [Height(5)], "seed {seed}");
    }
}

#[test]
fn repairs_a_block_below_many_that_no_peer_holds() {
    let mut simulation = Simulation::new(1, vec![Correct; 3]);
    (simulation.height, simulation.is_synced) = (Height(300), true);
    simulation.lost_heights = (200..240).map(Height).collect();
    simulation.damaged_heights = [&[Height(100)], &simulation.lost_heights[..]].concat();
    simulation.run_for(120).unwrap();
    assert_eq!(simulation.damaged_heights, simulation.lost_heights);
}

/// Three timeouts are the worst case, whatever the order of the peers.
#[test]
fn repairs_block_with_one_request_to_each_peer_at_most() {
    for seed in 0..50 {
        let mut simulation = Simulation::new(seed, vec![Silent, Silent, Silent, Correct]);
        (simulation.height, simulation.is_synced) = (Height(300), true);
        simulation.damaged_heights = vec![Height(100)];
        simulation.run_for(32).unwrap();
        assert_eq!(simulation.damaged_heights, [], "seed {seed}");
        let peers: BTreeSet<_> = simulation.block_requests.iter().map(|&(peer, _)| peer).collect();
        assert_eq!(peers.len(), simulation.block_requests.len(), "seed {seed}");
    }
}

/// The simulation asserts that no request goes to the local node.
#[test]
fn asks_only_other_peers_after_registration() {
    let mut simulation = Simulation::new(1, vec![Correct; 3]);
    (simulation.height, simulation.is_synced) = (Height(300), true);
    (simulation.is_registered, simulation.damaged_heights) = (false, vec![Height(5)]);
    simulation.run_until(|simulation| simulation.block_requests.len() == 3);
    simulation.is_registered = true;
    simulation.run_until(|simulation| simulation.block_requests.len() == 12);
}

#[test]
fn syncs_with_checkpoint_below_at_or_above_the_anchor() {
    for height in [150, 241, 500] {
        let mut simulation = start_with_checkpoint(create_checkpoint(height));
        simulation.run_for(20).unwrap();
        assert_eq!(simulation.height, Height(240), "checkpoint height {height}");
    }
}

#[test]
fn does_not_skip_checkpoint_that_no_peer_confirms() {
    let mut simulation = start_with_checkpoint(create_checkpoint(50));
    simulation.run_for(60).unwrap();
    assert_eq!(simulation.download_heights, []);
}

#[test]
fn stops_when_final_block_contradicts_checkpoint() {
    for height in [150, 240, 241].map(Height) {
        let mut simulation =
            start_with_checkpoint(PinnedBlock { height, block_id: BlockId([9; 32]) });
        let result = simulation.run_for(20);
        assert!(matches!(result, Err(CheckpointError::Contradicted { .. })), "height {height}");
        assert_eq!(simulation.download_heights, []);
    }
}

#[test]
fn parses_only_well_formed_checkpoint() {
    let checkpoint @ PinnedBlock { block_id, .. } = create_checkpoint(7);
    assert_eq!(format!("7:{block_id}").parse(), Ok(checkpoint));
    for text in ["7".into(), "7:ab".into(), format!("0:{block_id}"), format!("x:{block_id}")] {
        assert_eq!(text.parse::<PinnedBlock>(), Err(CheckpointError::Malformed(text)));
    }
}
