//! Wrong, split and stepping wall clocks.
//!
//! A pause of a virtual machine stops its monotonic clock, so to its node it is a forward step.

use std::ops::Range;
use std::time::Duration;

use dervanta_simulator::{
    Behaviour, Fault, GENESIS_TIMESTAMP_MS, MessageClass, NodeIndex, Simulation, SimulationConfig,
};
use dervanta_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::draw_support::*;
use crate::support::*;

const HOUR_MS: i64 = 3_600_000;
const HOLD_LENGTH: u64 = 60;

fn start_chain(seed: u64, validator_count: usize) -> TestResult<Simulation> {
    let mut config = SimulationConfig::new(seed, validator_count);
    config.parameters.extension = ParameterExtension::default()
        .with_value(&ExtensionParameter::JUMP_HOLD_LENGTH, HOLD_LENGTH);
    Ok(start_network(&config)?.0)
}

pub fn set_clock_offsets(simulation: &mut Simulation, nodes: Range<NodeIndex>, offset_ms: i64) {
    nodes.for_each(|index| simulation.apply_fault(Fault::SetClockOffset(index, offset_ms)));
}

pub fn run_blocks(simulation: &mut Simulation, block_count: u64) -> TestResult {
    (0..block_count).try_for_each(|_| {
        run_to_height(simulation, simulation.get_final_height().get_next()).map(drop)
    })
}

/// Asserts that the third next block has a timestamp of the true time plus `offset_ms`.
fn assert_chain_offset(simulation: &mut Simulation, offset_ms: i64) -> TestResult {
    run_blocks(simulation, 3)?;
    let timestamp_ms = simulation.get_state().tip.timestamp_ms;
    let actual_ms = timestamp_ms as i64 - get_true_time_ms(simulation) as i64;
    assert!(actual_ms.abs_diff(offset_ms) < 5000, "offset is {actual_ms} ms; expected {offset_ms}");
    Ok(())
}

/// Returns the time from `close_time_ms` to the closing of the draw, which must not be early.
pub fn measure_closing_delay_ms(
    simulation: &mut Simulation,
    close_time_ms: u64,
) -> TestResult<u64> {
    let is_closed = |state: &Simulation| get_draw(state).status != DrawStatus::Open;
    simulation.run_until(10 * TIMEOUT, "the closing of the draw", is_closed)?;
    Ok(get_true_time_ms(simulation).checked_sub(close_time_ms).expect("the draw closed early"))
}

/// To the quorum this is a reboot after an outage of two hours.
#[test]
fn quorum_that_starts_with_clocks_ahead_finalizes_a_future_timestamp() -> TestResult {
    let mut simulation = start_chain(7, 4)?;
    let close_time_ms = create_draw(&mut simulation, 600_000)?;
    set_clock_offsets(&mut simulation, 1..4, 2 * HOUR_MS);
    restart_nodes(&mut simulation, 1..4);
    simulation.run_for(TIMEOUT)?;
    assert_chain_offset(&mut simulation, 2 * HOUR_MS)?;
    assert_eq!(get_draw(&simulation).status, DrawStatus::Open);

    set_clock_offsets(&mut simulation, 1..4, 0);
    assert_chain_offset(&mut simulation, 0)?;
    let purchase = build_purchase(&simulation);
    execute_operation(&mut simulation, purchase)?;
    assert_eq!(get_draw(&simulation).ticket_count, 1);
    assert!(measure_closing_delay_ms(&mut simulation, close_time_ms)? < 10_000);
    Ok(())
}

#[test]
fn clocks_that_are_ahead_at_the_launch_halt_nothing() -> TestResult {
    let mut simulation = Simulation::new(&SimulationConfig::new(7, 4));
    set_clock_offsets(&mut simulation, 0..4, 2 * HOUR_MS);
    run_blocks(&mut simulation, 1)?;
    assert!(simulation.get_state().tip.timestamp_ms > GENESIS_TIMESTAMP_MS + HOUR_MS as u64);
    simulation.run_until_recovered(TIMEOUT)?;
    assert_chain_offset(&mut simulation, 2 * HOUR_MS)?;

    set_clock_offsets(&mut simulation, 0..4, 0);
    assert_chain_offset(&mut simulation, 0)?;
    let close_time_ms = create_draw(&mut simulation, 60_000)?;
    assert!(measure_closing_delay_ms(&mut simulation, close_time_ms)? < 10_000);
    Ok(())
}

#[test]
fn long_pause_of_all_machines_leaves_the_chain_current() -> TestResult {
    let mut simulation = start_chain(1, 4)?;
    create_draw(&mut simulation, 600_000)?;
    set_clock_offsets(&mut simulation, 0..4, HOUR_MS);
    assert_chain_offset(&mut simulation, HOUR_MS)?;
    run_blocks(&mut simulation, HOLD_LENGTH + 1)?;
    let state = simulation.get_state();
    assert_eq!(state.get_confirmed_time_ms(), state.tip.timestamp_ms);
    assert!(get_draw(&simulation).is_finished());
    Ok(())
}

/// Three of seven machines are paused for 40 s, and two are down. The paused wall clocks step later.
#[test]
fn pause_of_a_minority_resumes_a_chain_with_stopped_validators() -> TestResult {
    let (mut simulation, pause) = (start_chain(2, 7)?, Duration::from_secs(40));
    (5..7).for_each(|index| simulation.apply_fault(Fault::Crash(index)));
    (0..3).for_each(|index| simulation.apply_fault(Fault::Pause(index, pause)));
    set_clock_offsets(&mut simulation, 0..3, -40_000);
    simulation.run_for(pause + Duration::from_secs(10))?;
    set_clock_offsets(&mut simulation, 0..3, 0);
    assert_chain_offset(&mut simulation, 0)
}

/// Three of four machines boot with the time of their shutdown, and are then corrected.
#[test]
fn slow_boot_of_a_quorum_leaves_the_chain_current() -> TestResult {
    let mut simulation = start_chain(3, 4)?;
    (0..4).for_each(|index| simulation.apply_fault(Fault::Crash(index)));
    simulation.run_for(Duration::from_secs(3600))?;
    set_clock_offsets(&mut simulation, 1..4, -HOUR_MS);
    restart_nodes(&mut simulation, 0..4);
    assert_chain_offset(&mut simulation, -HOUR_MS)?;
    set_clock_offsets(&mut simulation, 1..4, 0);
    assert_chain_offset(&mut simulation, 0)
}

#[test]
fn backward_step_of_a_quorum_in_a_pause_leaves_the_chain_current() -> TestResult {
    let mut simulation = start_chain(4, 4)?;
    (0..4).for_each(|index| simulation.apply_fault(Fault::Crash(index)));
    simulation.run_for(Duration::from_secs(600))?;
    restart_nodes(&mut simulation, 0..4);
    set_clock_offsets(&mut simulation, 1..4, -60_000);
    assert_chain_offset(&mut simulation, -60_000)?;
    set_clock_offsets(&mut simulation, 1..4, 0);
    assert_chain_offset(&mut simulation, 0)
}

#[test]
fn node_drops_the_time_of_a_quorum_that_was_ahead() -> TestResult {
    for offset_ms in [6000, 30_000, 31_000, 36_000, HOUR_MS] {
        let mut simulation = start_chain(5, 4)?;
        set_clock_offsets(&mut simulation, 0..4, offset_ms);
        assert_chain_offset(&mut simulation, offset_ms)?;
        set_clock_offsets(&mut simulation, 0..4, 0);
        assert_chain_offset(&mut simulation, 0)?;
    }
    Ok(())
}

/// The chain needs node 1, whose error returns after its correction and is then corrected again.
#[test]
fn wrong_clock_of_a_start_returns_before_the_next_block() -> TestResult {
    let mut simulation = start_chain(6, 4)?;
    simulation.apply_fault(Fault::Crash(0));
    set_clock_offsets(&mut simulation, 1..2, HOUR_MS);
    restart_nodes(&mut simulation, [1]);
    for (offset_ms, seconds) in [(0, 1), (HOUR_MS, 60)] {
        set_clock_offsets(&mut simulation, 1..2, offset_ms);
        simulation.run_for(Duration::from_secs(seconds))?;
    }
    assert!(simulation.get_state().tip.timestamp_ms < get_true_time_ms(&simulation));
    set_clock_offsets(&mut simulation, 1..2, 0);
    assert_chain_offset(&mut simulation, 0)
}

#[test]
fn chain_pauses_only_while_no_quorum_of_clocks_agrees() -> TestResult {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let mut simulation = start_chain(8, 10)?;
        set_clock_offsets(&mut simulation, 0..3, offset_ms);
        assert_chain_offset(&mut simulation, 0)?;
        set_clock_offsets(&mut simulation, 3..6, offset_ms);
        simulation.run_for(Duration::from_secs(10))?;
        let height = simulation.get_final_height();
        simulation.run_for(TIMEOUT)?;
        // Six clocks that are ahead form a group's threshold, but no quorum.
        assert_eq!(simulation.get_final_height(), height);
        set_clock_offsets(&mut simulation, 3..6, 0);
        assert_chain_offset(&mut simulation, 0)?;
    }
    Ok(())
}

/// Without a skip certificate, the later views can only repeat the prepared block.
#[test]
fn prepared_future_block_becomes_final_after_the_correction() -> TestResult {
    let mut simulation = start_chain(9, 4)?;
    let height = simulation.get_final_height().get_next();
    set_clock_offsets(&mut simulation, 0..4, HOUR_MS);
    drop_messages(&mut simulation, &[MessageClass::Commit]);
    run_until_logged(&mut simulation, 0..4, |record| is_commit_vote(record, height))?;
    set_clock_offsets(&mut simulation, 0..4, 0);
    simulation.run_for(TIMEOUT)?;
    simulation.apply_fault(Fault::HealNetwork);
    assert_chain_offset(&mut simulation, 0)?;
    let header = &simulation.get_final_block(height).unwrap().block.header;
    assert!(header.timestamp_ms > get_true_time_ms(&simulation));
    Ok(())
}

#[test]
fn backdating_proposers_cancel_no_held_jump() -> TestResult {
    let mut simulation = start_chain(10, 10)?;
    (7..10).for_each(|index| simulation.corrupt_node(index, [Behaviour::BackdatedProposal].into()));
    run_blocks(&mut simulation, 3)?;
    set_clock_offsets(&mut simulation, 0..10, HOUR_MS);
    run_blocks(&mut simulation, 3)?;
    for _ in 0..HOLD_LENGTH {
        run_blocks(&mut simulation, 1)?;
        let min_timestamp_ms = get_true_time_ms(&simulation) + HOUR_MS as u64 - 30_000;
        assert!(simulation.get_state().tip.timestamp_ms > min_timestamp_ms);
    }
    Ok(())
}

#[test]
fn purchase_from_before_the_close_counts_unless_the_stall_exceeds_a_minute() -> TestResult {
    for (seconds, expected_count) in [(10, 1), (20, 1), (40, 1), (70, 0)] {
        for seed in 0..4 {
            let mut simulation = start_chain(seed, 7)?;
            let close_time_ms = create_draw(&mut simulation, 30_000)?;
            let wait_ms = close_time_ms - 100 - get_true_time_ms(&simulation);
            simulation.run_for(Duration::from_millis(wait_ms))?;
            (2..7).for_each(|index| simulation.apply_fault(Fault::Crash(index)));
            simulation.submit_operation(1, build_purchase(&simulation)).unwrap();
            simulation.run_for(Duration::from_secs(seconds))?;
            restart_nodes(&mut simulation, 2..7);
            measure_closing_delay_ms(&mut simulation, close_time_ms)?;
            let ticket_count = get_draw(&simulation).ticket_count;
            assert_eq!(ticket_count, expected_count, "stall of {seconds} s, seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn random_steps_of_random_nodes_close_no_draw_early() -> TestResult {
    for seed in 0..20 {
        let (mut simulation, mut random) = (start_chain(seed, 7)?, ChaCha8Rng::seed_from_u64(seed));
        let close_time_ms = create_draw(&mut simulation, 400_000)?;
        for _ in 0..12 {
            let offset_ms =
                [0, 0, -HOUR_MS, 45_000, HOUR_MS, 48 * HOUR_MS][random.random_range(0..6)];
            let nodes = random.random_range(0..3)..random.random_range(4..8);
            set_clock_offsets(&mut simulation, nodes, offset_ms);
            simulation.run_for(Duration::from_millis(random.random_range(100..20_000)))?;
        }
        set_clock_offsets(&mut simulation, 0..7, 0);
        assert_chain_offset(&mut simulation, 0)?;
        measure_closing_delay_ms(&mut simulation, close_time_ms)?;
    }
    Ok(())
}

#[test]
fn diagnosis_states_the_age_of_a_block_whose_timestamp_is_ahead_of_the_clock() -> TestResult {
    let mut simulation = start_chain(0, 4)?;
    (2..4).for_each(|index| simulation.apply_fault(Fault::Crash(index)));
    set_clock_offsets(&mut simulation, 0..2, -4 * HOUR_MS);
    simulation.run_for(Duration::from_secs(30))?;
    let diagnosis = simulation.get_diagnosis(0).unwrap();
    assert!(diagnosis.block_age_ms >= 25_000, "{diagnosis:?}");
    Ok(())
}
