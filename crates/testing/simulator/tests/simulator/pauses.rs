//! Pauses and clock steps with the default parameters, which hold a jump for 720 blocks.

use std::time::Duration;

use dervanta_simulator::{Behaviour, Fault, Simulation, SimulationConfig};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clocks::{measure_closing_delay_ms, run_blocks, set_clock_offsets};
use crate::draw_support::*;
use crate::support::*;

const VALIDATOR_COUNT: usize = 7;
const DAY_MS: i64 = 86_400_000;
const PAUSE: Duration = Duration::from_secs(3600);

fn start_chain(seed: u64) -> TestResult<Simulation> {
    Ok(start_network(&SimulationConfig::new(seed, VALIDATOR_COUNT))?.0)
}

/// Stops all validators but `running_count` for `duration`.
fn pause_chain(
    simulation: &mut Simulation,
    running_count: usize,
    duration: Duration,
) -> TestResult {
    (running_count..VALIDATOR_COUNT).for_each(|index| simulation.apply_fault(Fault::Crash(index)));
    simulation.run_for(duration)?;
    restart_nodes(simulation, running_count..VALIDATOR_COUNT);
    Ok(())
}

/// Returns how late a draw closes that is due two minutes after a pause of an hour.
fn measure_delay_after_a_pause_ms(running_count: usize) -> TestResult<u64> {
    let mut simulation = start_chain(0)?;
    let close_time_ms = create_draw(&mut simulation, PAUSE.as_millis() as u64 + 120_000)?;
    pause_chain(&mut simulation, running_count, PAUSE)?;
    measure_closing_delay_ms(&mut simulation, close_time_ms)
}

#[test]
fn pause_that_over_a_third_has_measured_delays_no_later_draw_by_a_minute() -> TestResult {
    for running_count in [3, 4] {
        let delay_ms = measure_delay_after_a_pause_ms(running_count)?;
        assert!(delay_ms < 60_000, "running_count={running_count}: {delay_ms} ms");
    }
    Ok(())
}

/// The two that have run could be faulty, and to the others the pause equals a start with wrong clocks.
#[test]
#[should_panic(expected = "the closing of the draw")]
fn known_issue_pause_of_over_two_thirds_delays_draws() {
    measure_delay_after_a_pause_ms(2).unwrap();
}

/// A step of the wall clocks alone equals a pause of all virtual machines.
#[test]
fn pauses_of_four_days_in_a_row_need_no_operator() -> TestResult {
    let mut simulation = start_chain(1)?;
    for pause_count in 1..=4 {
        (3..VALIDATOR_COUNT).for_each(|index| simulation.apply_fault(Fault::Crash(index)));
        set_clock_offsets(&mut simulation, 0..VALIDATOR_COUNT, pause_count * 4 * DAY_MS);
        restart_nodes(&mut simulation, 3..VALIDATOR_COUNT);
        run_blocks(&mut simulation, 15)?;
    }
    Ok(())
}

#[test]
fn block_follows_the_late_correction_of_a_held_step_within_three_rounds() -> TestResult {
    const MAX_DURATION: Duration = Duration::from_secs(15);
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for seed in 0..4 {
        let mut simulation = start_chain(seed)?;
        for offset_ms in [31_000, 32_000, 36_000, 40_000, 50_000, 70_000] {
            simulation.run_for(Duration::from_millis(random.random_range(0..5000)))?;
            set_clock_offsets(&mut simulation, 0..VALIDATOR_COUNT, offset_ms);
            run_blocks(&mut simulation, 2)?;
            // The height is slow, since no quorum's clocks agree during the correction.
            set_clock_offsets(&mut simulation, 0..3, 0);
            simulation.run_for(Duration::from_millis(random.random_range(0..20_000)))?;
            set_clock_offsets(&mut simulation, 3..VALIDATOR_COUNT, 0);
            let height = simulation.get_final_height().get_next();
            let duration = run_to_height(&mut simulation, height)?;
            assert!(duration <= MAX_DURATION, "seed {seed}, offset_ms={offset_ms}: {duration:?}");
            run_blocks(&mut simulation, 3)?;
        }
    }
    Ok(())
}

#[test]
fn random_pauses_and_steps_confirm_no_future_time() -> TestResult {
    for seed in 0..4 {
        let (mut simulation, mut random) = (start_chain(seed)?, ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..10 {
            let offset_ms =
                [0, 0, 0, 31_000, 40_000, 3_600_000, 3 * DAY_MS][random.random_range(0..7)];
            set_clock_offsets(&mut simulation, 0..VALIDATOR_COUNT, offset_ms);
            simulation.run_for(Duration::from_millis(random.random_range(100..20_000)))?;
            if random.random_bool(0.4) {
                let duration = Duration::from_secs(random.random_range(10..200));
                pause_chain(&mut simulation, random.random_range(0..5), duration)?;
            }
            for _ in 0..random.random_range(0..5) {
                run_blocks(&mut simulation, 1)?;
                let time_ms = simulation.get_state().get_confirmed_time_ms();
                let lead_ms = time_ms.saturating_sub(get_true_time_ms(&simulation));
                assert!(lead_ms <= 1000, "seed {seed}: the confirmed time is {lead_ms} ms ahead");
            }
            set_clock_offsets(&mut simulation, 0..VALIDATOR_COUNT, 0);
            run_blocks(&mut simulation, 3)?;
        }
    }
    Ok(())
}

/// Gives each clock `offset_ms`, at random times within `spread_ms`.
fn step_clocks(
    simulation: &mut Simulation,
    random: &mut ChaCha8Rng,
    offset_ms: i64,
    spread_ms: u64,
) -> TestResult {
    for index in 0..VALIDATOR_COUNT {
        simulation.apply_fault(Fault::SetClockOffset(index, offset_ms));
        let delay_ms = random.random_range(0..=spread_ms / VALIDATOR_COUNT as u64);
        simulation.run_for(Duration::from_millis(delay_ms))?;
    }
    Ok(())
}

/// Runs steps, corrections and pauses in a row, at the least and the greatest length of a jump that
/// needs no operator. Two validators propose with `behaviour`.
fn check_steps_and_pauses(seed: u64, behaviour: Option<Behaviour>) -> TestResult {
    let (mut simulation, mut random) = (start_chain(seed)?, ChaCha8Rng::seed_from_u64(seed));
    if let Some(behaviour) = behaviour {
        (0..2).for_each(|index| simulation.corrupt_node(index, [behaviour].into()));
    }
    let max_jump_ms = 7 * DAY_MS / 32 * 31 - 300_000;
    // To a node, the pause of its virtual machine is a step. Its length is part of the true time.
    let (mut paused_ms, mut error_ms) = (0, 0);
    for event_index in 0..16 {
        let jumps_ms = [30_001, 31_000, 35_001, 41_000, 3_600_000, 4 * DAY_MS, max_jump_ms];
        let jump_ms = jumps_ms[random.random_range(0..jumps_ms.len())];
        let kind = random.random_range(0..6);
        match kind {
            0..=1 => error_ms += jump_ms,
            2..=3 => error_ms = 0,
            4 => paused_ms += jump_ms,
            _ => {}
        }
        simulation.run_for(Duration::from_millis(random.random_range(0..5000)))?;
        let spread_ms = [0, 0, 2000, 20_000][random.random_range(0..4)];
        step_clocks(&mut simulation, &mut random, paused_ms + error_ms, spread_ms)?;
        if kind == 5 || random.random_bool(0.2) {
            let duration = Duration::from_secs(random.random_range(1..100));
            pause_chain(&mut simulation, random.random_range(0..5), duration)?;
        }
        let context = format!("seed {seed}, {behaviour:?}, event {event_index}");
        for block_index in 0..random.random_range(3..6) {
            run_blocks(&mut simulation, 1)?;
            let true_time_ms = get_true_time_ms(&simulation) as i64 + paused_ms;
            let state = simulation.get_state();
            let lead_ms = state.get_confirmed_time_ms() as i64 - true_time_ms;
            assert!(lead_ms <= 1000, "{context}: the confirmed time is {lead_ms} ms ahead");
            let offset_ms = state.tip.timestamp_ms as i64 - true_time_ms - error_ms;
            assert!(
                block_index < 2 || offset_ms.abs() < 30_000,
                "{context}: offset_ms={offset_ms}"
            );
        }
    }
    Ok(())
}

#[test]
fn steps_and_pauses_in_a_row_at_their_limits_confirm_no_future_time() -> TestResult {
    for seed in 0..2 {
        for behaviour in [None, Some(Behaviour::BackdatedProposal), Some(Behaviour::FutureProposal)]
        {
            check_steps_and_pauses(seed, behaviour)?;
        }
    }
    Ok(())
}
