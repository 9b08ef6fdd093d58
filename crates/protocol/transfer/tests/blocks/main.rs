//! The download of final blocks. All times are simulated.

mod chain;
mod simulation;

use std::time::Duration;

use dervanta_transfer::{BlockFetcher, BlockRequest, ServedBlock};
use dervanta_types::{Height, MAX_BATCH_BYTES, ValidatorId};

use simulation::Behavior::*;
use simulation::Simulation;

/// The body of 5 s at 3,000 transactions a second.
const ORDINARY_BLOCK_BYTES: usize = 1_200_000;

/// One link would need 84 s.
#[test]
fn fetches_a_full_block_in_small_parts_over_many_links() {
    let mut simulation = Simulation::new(&[Correct; 30], 1, 20 << 20);
    assert!(simulation.fetch_blocks(1) < 6.0);
    assert!(simulation.max_response_bytes <= MAX_BATCH_BYTES);
    assert!(simulation.compute_traffic_ratio() < 1.05);
}

#[test]
fn catches_up_a_minute_in_seconds_while_30_percent_of_peers_fail() {
    for fault in [Correct, Silent, Slow, Refusing, FalsePart, FalseLaneHeader, ForgedCertificate] {
        for seed in 0..3 {
            let behaviors = [&[fault; 9][..], &[Correct; 21]].concat();
            let mut simulation = Simulation::new(&behaviors, 12, ORDINARY_BLOCK_BYTES);
            assert!(simulation.fetch_blocks(seed) < 10.0, "{fault:?}, seed {seed}");
            assert!(simulation.compute_traffic_ratio() < 1.2, "{fault:?}, seed {seed}");
        }
    }
}

/// A round trip takes 0.2 s, and the timeout for a slow downlink at least 1 s.
#[test]
fn silent_source_delays_small_blocks_by_less_than_a_full_timeout() {
    for seed in 0..8 {
        assert!(Simulation::new(&[Silent, Correct, Correct], 4, 0).fetch_blocks(seed) < 1.0);
    }
}

#[test]
fn one_slow_source_costs_little() {
    let [healthy_seconds, slow_seconds] = [&[Correct; 3][..], &[Slow, Correct, Correct, Correct]]
        .map(|behaviors| Simulation::new(behaviors, 20, ORDINARY_BLOCK_BYTES / 4).fetch_blocks(0));
    assert!(slow_seconds < 1.2 * healthy_seconds);
}

#[test]
fn slow_downlink_does_not_multiply_traffic() {
    for rate in [1_000_000.0, 125_000.0, 30_000.0] {
        let mut simulation = Simulation::new(&[Correct; 30], 12, ORDINARY_BLOCK_BYTES);
        simulation.downlink_bytes_per_second = rate;
        assert!(simulation.fetch_blocks(1) < 1.15 * 12.0 * ORDINARY_BLOCK_BYTES as f64 / rate);
        assert!(simulation.compute_traffic_ratio() < 1.1, "{rate} bytes a second");
    }
}

#[test]
fn verifies_the_outlines_of_an_epoch_when_it_starts() {
    let mut simulation = Simulation::new(&[Correct, ForgedCertificate], 20, 0);
    simulation.epoch_length = 1;
    assert!(simulation.fetch_blocks(0) < 5.0);
    assert_eq!(simulation.banned_peers, [ValidatorId(1)].into());
}

#[test]
fn fetches_a_small_block_in_one_round_trip() {
    assert!(Simulation::new(&[Correct], 1, 0).fetch_blocks(0) < 0.3);
}

#[test]
fn requests_no_batch_that_the_node_holds() {
    let mut simulation = Simulation::new(&[Correct], 1, ORDINARY_BLOCK_BYTES);
    simulation.held_batches = simulation.blocks[0].block.lane_batches[1..].to_vec();
    simulation.fetch_blocks(0);
    assert!(simulation.compute_traffic_ratio() < 0.1);
}

#[test]
fn ignores_an_unsolicited_block() {
    let mut simulation = Simulation::new(&[Correct], 1, 0);
    let block = ServedBlock::from_block(&simulation.blocks[0]);
    let mut fetcher = BlockFetcher::new(Duration::ZERO, 0);
    fetcher.set_heights([Height(0)].into_iter());
    let response = block.answer_request(BlockRequest::Outline(Height(0)));
    assert_eq!(fetcher.handle_response(Duration::ZERO, ValidatorId(0), response), Ok(()));
    assert_eq!(fetcher.verify_outlines(&mut simulation), []);
    assert_eq!(fetcher.take_block(Height(0)), None);
}
