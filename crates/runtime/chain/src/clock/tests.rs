use std::time::Duration;

use dervanta_consensus::Now;
use dervanta_crypto::Hash;
use dervanta_types::ValidatorId;
use dervanta_types::clock::{CLOCK_OFFSET_FILE_NAME, ClockReading, StepPolicy};

use super::filter::StepFilter;
use super::offset_file::OffsetFile;
use super::poll::TimePoll;

const START_TIME_MS: i64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;
const ROUND_MS: i64 = 5000;
const FINALITY_MS: i64 = 900;
const TOLERANCE_MS: i64 = 1000;

/// A machine whose wall clock is `wall_error_ms` ahead of the true time.
struct Machine {
    filter: StepFilter,
    uptime_ms: i64,
    wall_error_ms: i64,
}

impl Machine {
    fn start_node(wall_error_ms: i64, tip_age_ms: i64) -> Self {
        let mut machine = Self::start_empty_node(wall_error_ms);
        machine.receive_block(tip_age_ms);
        machine
    }

    fn start_empty_node(wall_error_ms: i64) -> Self {
        Self { filter: create_filter(0, wall_error_ms), uptime_ms: 0, wall_error_ms }
    }

    fn start_synced_node() -> Self {
        let mut machine = Self::start_node(0, FINALITY_MS);
        machine.run_rounds(4, FINALITY_MS);
        machine
    }

    fn restart_node(&mut self, wall_error_ms: i64, tip_age_ms: i64) {
        let offset_ns = self.filter.get_offset_ns();
        self.wall_error_ms = wall_error_ms;
        self.filter = create_filter(self.uptime_ms, wall_error_ms);
        self.filter.restore_offset(offset_ns);
        self.receive_block(tip_age_ms);
    }

    fn receive_block(&mut self, age_ms: i64) {
        let timestamp_ms = (START_TIME_MS + self.uptime_ms - age_ms) as u64;
        let now = create_now(self.uptime_ms, self.wall_error_ms);
        self.filter.record_final_block(now, timestamp_ms);
    }

    fn run_rounds(&mut self, round_count: usize, block_age_ms: i64) {
        for _ in 0..round_count {
            self.uptime_ms += ROUND_MS;
            self.receive_block(block_age_ms);
            self.read_clock();
        }
    }

    fn report_time_ms(&mut self) -> u64 {
        self.filter.read_reported_time_ms(create_now(self.uptime_ms, self.wall_error_ms))
    }

    /// Runs a poll of `validator_count` validators, of which the first answer with `times_ms`.
    fn poll_validators(&mut self, validator_count: u32, times_ms: &[u64]) {
        let system = create_now(self.uptime_ms, self.wall_error_ms);
        let validators: Vec<_> = (0..validator_count).map(ValidatorId).collect();
        let mut poll = TimePoll::new(Hash([1; 32]));
        let now = Now { unix_ms: self.read_clock().unix_ms, ..system };
        let reports: Vec<_> = (0..).zip(times_ms.iter().copied()).collect();
        (0..2).for_each(|_| run_pass(&mut poll, now, &validators, &reports));
        if let Some(unix_ms) = poll.compute_lower_bound_ms(now.monotonic, &validators) {
            self.filter.record_validator_time(system, unix_ms);
        }
    }

    /// Two of four validators report a time that is `error_ms` ahead, after a delay of 100 ms.
    fn receive_reports(&mut self, error_ms: i64) {
        self.poll_validators(4, &[create_now(self.uptime_ms, error_ms - 100).unix_ms; 2]);
    }

    /// Six of ten validators have the same state as this one, and three report its wall clock.
    fn poll_equal_validators_and_liars(&mut self) {
        let wall_time_ms = create_now(self.uptime_ms, self.wall_error_ms).unix_ms;
        let times_ms = [&[self.report_time_ms(); 7][..], &[wall_time_ms; 3]].concat();
        self.poll_validators(10, &times_ms);
    }

    fn read_clock(&mut self) -> ClockReading {
        self.filter.read_clock(create_now(self.uptime_ms, self.wall_error_ms))
    }

    fn measure_error_ms(&mut self) -> i64 {
        self.read_clock().unix_ms as i64 - START_TIME_MS - self.uptime_ms
    }
}

/// Asks all `validators` once, and records `reports`, which are pairs of an ID and a Unix time.
fn run_pass(poll: &mut TimePoll, now: Now, validators: &[ValidatorId], reports: &[(u32, u64)]) {
    let mut query_count = 0;
    while query_count < validators.len() {
        query_count += poll.choose_recipients(validators).len();
    }
    for &(id, unix_ms) in reports {
        poll.record_report(now, ValidatorId(id), unix_ms);
    }
}

fn create_filter(uptime_ms: i64, wall_error_ms: i64) -> StepFilter {
    StepFilter::new(
        create_now(uptime_ms, wall_error_ms),
        Duration::from_millis(TOLERANCE_MS as u64),
    )
}

fn create_now(uptime_ms: i64, wall_error_ms: i64) -> Now {
    let unix_ms = (START_TIME_MS + uptime_ms + wall_error_ms) as u64;
    Now { monotonic: Duration::from_millis(uptime_ms as u64), unix_ms }
}

#[test]
fn ignores_a_step_away_from_the_chain_with_and_without_blocks() {
    for step_ms in [4 * HOUR_MS, -4 * HOUR_MS, 30_000, -30_000] {
        let mut machine = Machine::start_node(0, FINALITY_MS);
        machine.wall_error_ms = step_ms;
        machine.run_rounds(1000, FINALITY_MS);
        assert_eq!(machine.measure_error_ms(), 0);
        machine.uptime_ms += HOUR_MS;
        assert_eq!(machine.measure_error_ms(), 0);
        assert_eq!(machine.read_clock().ignored_step_ms, step_ms);
    }
}

#[test]
fn follows_the_correction_of_a_wrong_clock_even_during_a_pause() {
    for error_ms in [4 * HOUR_MS, -4 * HOUR_MS, 30_000, -30_000] {
        for pause_ms in [0, HOUR_MS] {
            let mut machine = Machine::start_node(error_ms, FINALITY_MS);
            machine.uptime_ms += pause_ms;
            assert_eq!(machine.measure_error_ms(), error_ms);
            assert_eq!(machine.read_clock().is_behind, error_ms < 0);
            machine.wall_error_ms = 0;
            assert_eq!(machine.measure_error_ms(), 0);
            assert!(!machine.read_clock().is_behind);
        }
    }
}

#[test]
fn slews_to_a_correction_that_the_time_to_finality_hides() {
    let mut machine = Machine::start_node(-1500, FINALITY_MS);
    machine.wall_error_ms = 0;
    machine.run_rounds(10, FINALITY_MS);
    assert_eq!(machine.measure_error_ms(), -1000);
    machine.run_rounds(30, FINALITY_MS);
    assert_eq!(machine.measure_error_ms(), 0);
}

#[test]
fn postdated_blocks_justify_no_forward_step() {
    let mut machine = Machine::start_node(0, -1000);
    machine.wall_error_ms = 1500;
    assert_eq!(machine.measure_error_ms(), 0);
}

#[test]
fn reverts_a_backward_step_that_newer_blocks_contradict() {
    let mut machine = Machine::start_node(0, 10 * HOUR_MS);
    machine.wall_error_ms = -4 * HOUR_MS;
    machine.run_rounds(1, 9 * HOUR_MS);
    machine.run_rounds(1, FINALITY_MS);
    assert_eq!(machine.measure_error_ms(), 0);
}

/// No block can disprove the step. A quorum that kept it would resume the chain in the past.
#[test]
fn reverts_a_backward_step_with_the_wall_clock_after_a_start_in_a_pause() {
    let mut machine = Machine::start_node(0, 10 * HOUR_MS);
    machine.wall_error_ms = -4 * HOUR_MS;
    machine.read_clock();
    (machine.uptime_ms, machine.wall_error_ms) = (10_000, 0);
    assert_eq!(machine.measure_error_ms(), 0);
}

#[test]
fn keeps_a_correction_that_the_chain_confirms() {
    let mut machine = Machine::start_node(4 * HOUR_MS, FINALITY_MS);
    for wall_error_ms in [0, 4 * HOUR_MS, 0] {
        machine.wall_error_ms = wall_error_ms;
        assert_eq!(machine.measure_error_ms(), 0);
    }
    machine.run_rounds(1, FINALITY_MS);
    machine.wall_error_ms = 4 * HOUR_MS;
    for pause_ms in [0, 10 * HOUR_MS] {
        machine.uptime_ms += pause_ms;
        machine.poll_equal_validators_and_liars();
        assert_eq!(machine.measure_error_ms(), 0, "pause_ms={pause_ms}");
    }
}

#[test]
fn keeps_a_correction_that_a_slowly_finalized_block_confirms() {
    let mut machine = Machine::start_node(HOUR_MS, 8000);
    machine.wall_error_ms = 0;
    assert_eq!(machine.measure_error_ms(), 0);
    machine.run_rounds(2, 8000);
    machine.wall_error_ms = HOUR_MS;
    machine.poll_equal_validators_and_liars();
    assert_eq!(machine.measure_error_ms(), 0);
}

/// The inputs equal those of `reverts_a_backward_step_to_the_timestamp_of_a_paused_tip`.
#[test]
#[should_panic(expected = "known issue: the node returns to the wrong clock of its start")]
fn known_issue_wrong_clock_of_a_start_returns_before_the_next_block() {
    let mut machine = Machine::start_node(HOUR_MS, 0);
    machine.wall_error_ms = 0;
    assert_eq!(machine.measure_error_ms(), 0);
    (machine.uptime_ms, machine.wall_error_ms) = (3000, HOUR_MS);
    machine.poll_equal_validators_and_liars();
    assert!(
        machine.measure_error_ms() == 0,
        "known issue: the node returns to the wrong clock of its start"
    );
}

/// The machine boots with the time of its shutdown, and the chain needs its vote.
#[test]
fn follows_the_correction_of_a_slow_clock_without_a_block_ahead() {
    for outage_ms in [60_000, HOUR_MS] {
        let mut machine = Machine::start_node(-outage_ms, outage_ms + FINALITY_MS);
        (machine.uptime_ms, machine.wall_error_ms) = (3000, 0);
        machine.receive_reports(0);
        assert_eq!(machine.measure_error_ms(), 0);
    }
}

#[test]
fn missed_blocks_do_not_confirm_a_slow_clock() {
    for missed_block_count in 1..10 {
        let mut machine = Machine::start_node(-HOUR_MS, HOUR_MS + FINALITY_MS);
        machine.uptime_ms = 4 * ROUND_MS;
        for index in 1..=missed_block_count {
            machine.receive_block(HOUR_MS + (4 - index) * ROUND_MS);
        }
        (machine.uptime_ms, machine.wall_error_ms) = (8 * ROUND_MS, 0);
        machine.receive_reports(0);
        assert_eq!(machine.measure_error_ms(), 0, "missed_block_count={missed_block_count}");
    }
}

#[test]
fn reverts_a_backward_step_to_the_timestamp_of_a_paused_tip() {
    let mut machine = Machine::start_node(0, HOUR_MS);
    machine.wall_error_ms = -HOUR_MS;
    machine.read_clock();
    (machine.uptime_ms, machine.wall_error_ms) = (3000, 0);
    machine.poll_equal_validators_and_liars();
    assert_eq!(machine.measure_error_ms(), 0);
}

#[test]
fn follows_a_forward_step_only_up_to_the_time_of_the_validators() {
    for (start_error_ms, wall_error_ms, expected_error_ms) in
        [(-HOUR_MS, 0, 0), (-HOUR_MS, HOUR_MS, -1100), (-HOUR_MS, 60_000, -1100), (0, HOUR_MS, 0)]
    {
        let mut machine = Machine::start_synced_node();
        machine.uptime_ms += HOUR_MS;
        machine.restart_node(start_error_ms, HOUR_MS + FINALITY_MS);
        machine.wall_error_ms = wall_error_ms;
        machine.receive_reports(0);
        assert_eq!(machine.measure_error_ms(), expected_error_ms);
    }
}

#[test]
fn liars_confirm_no_wrong_step_of_all_validators_in_a_pause() {
    for step_ms in [6000, 30_000, 120_000, HOUR_MS] {
        for mut machine in [
            Machine::start_synced_node(),
            Machine::start_node(0, HOUR_MS),
            Machine::start_node(0, -TOLERANCE_MS),
            Machine::start_empty_node(0),
        ] {
            machine.wall_error_ms = step_ms;
            for pause_ms in [0, 20_000, 10 * HOUR_MS] {
                machine.uptime_ms += pause_ms;
                machine.poll_equal_validators_and_liars();
                assert_eq!(machine.measure_error_ms(), 0, "step_ms={step_ms}");
            }
        }
    }
}

#[test]
fn follows_a_correction_without_any_final_block() {
    let mut machine = Machine::start_empty_node(200 * HOUR_MS);
    machine.wall_error_ms = 0;
    assert_eq!(machine.measure_error_ms(), 0);

    let mut machine = Machine::start_empty_node(-200 * HOUR_MS);
    machine.wall_error_ms = 0;
    assert_eq!(machine.read_clock().get_latest_time_ms(), START_TIME_MS as u64);
    machine.receive_reports(0);
    assert_eq!(machine.measure_error_ms(), 0);
}

#[test]
fn reverts_several_backward_steps_with_the_wall_clock() {
    let mut machine = Machine::start_node(0, 10 * HOUR_MS);
    for wall_error_ms in [-4 * HOUR_MS, -12 * HOUR_MS, 0] {
        machine.wall_error_ms = wall_error_ms;
        assert_eq!(machine.measure_error_ms(), wall_error_ms);
    }
}

#[test]
fn slews_to_a_small_backward_step_of_all_clocks() {
    for finality_ms in [50, FINALITY_MS, 1400] {
        let mut machine = Machine::start_node(0, finality_ms);
        machine.wall_error_ms = -3000;
        for _ in 0..60 {
            let error_ms = machine.measure_error_ms();
            machine.run_rounds(1, finality_ms - error_ms);
        }
        assert_eq!(machine.measure_error_ms(), -3000, "finality_ms={finality_ms}");
    }
}

/// The monotonic clock has omitted the pause, so the true time is `pause_ms` ahead.
#[test]
fn validators_confirm_the_pause_of_a_needed_machine() {
    for pause_ms in [3000, 10_000, 121_000, HOUR_MS] {
        for is_restarted in [false, true] {
            let mut machine = Machine::start_synced_node();
            machine.wall_error_ms = pause_ms;
            if is_restarted {
                machine.restart_node(pause_ms, FINALITY_MS);
            }
            machine.receive_reports(pause_ms);
            assert_eq!(machine.measure_error_ms(), pause_ms);
            assert_eq!(machine.read_clock().step_policy, StepPolicy::Ignore);
        }
    }
}

/// Otherwise validators with a wrong step would advance each other's time without limit.
#[test]
fn postdated_blocks_move_no_node_beyond_the_fastest_correct_clock() {
    let mut machine = Machine::start_synced_node();
    machine.wall_error_ms = HOUR_MS;
    machine.run_rounds(100, -TOLERANCE_MS - 300);
    assert_eq!(machine.measure_error_ms(), 300);
}

/// Both local clocks gain 1 ms in each round, so blocks look older and older.
#[test]
fn follows_the_correction_of_a_long_drift() {
    let mut machine = Machine::start_node(0, FINALITY_MS);
    (0..20_000).for_each(|drift_ms| machine.run_rounds(1, FINALITY_MS + drift_ms));
    machine.wall_error_ms = -20_000;
    assert_eq!(machine.read_clock().ignored_step_ms, 0);
}

#[test]
fn accepts_no_forward_step_while_the_chain_advances() {
    let mut machine = Machine::start_synced_node();
    machine.wall_error_ms = 50_000;
    for _ in 0..10 {
        machine.run_rounds(1, FINALITY_MS);
        machine.poll_equal_validators_and_liars();
        assert_eq!(machine.measure_error_ms(), 0);
    }
}

/// A quorum that followed the backward step would be behind its own tip, and halt the chain.
#[test]
fn keeps_a_confirmed_step_through_a_backward_step_and_a_restart() {
    let mut machine = Machine::start_synced_node();
    machine.wall_error_ms = 30_000;
    machine.run_rounds(2, FINALITY_MS - 30_000);
    for wall_error_ms in [0, 10_000, 30_000] {
        machine.wall_error_ms = wall_error_ms;
        assert_eq!(machine.measure_error_ms(), 30_000);
        machine.restart_node(30_000, FINALITY_MS - 30_000);
    }
}

#[test]
fn reverts_a_backward_step_that_only_a_slow_block_confirms() {
    let mut machine = Machine::start_node(0, FINALITY_MS);
    machine.wall_error_ms = -30_000;
    machine.run_rounds(1, 30_000);
    machine.run_rounds(1, FINALITY_MS);
    assert_eq!(machine.measure_error_ms(), 0);
}

/// The inputs equal those of a wrong step of one hour, which must not close a draw.
#[test]
#[should_panic(expected = "known issue: the chain's time omits a long pause of all machines")]
fn known_issue_long_pause_of_all_machines_leaves_the_chain_behind() {
    let mut machine = Machine::start_synced_node();
    machine.wall_error_ms = HOUR_MS;
    machine.poll_equal_validators_and_liars();
    assert!(
        machine.measure_error_ms() == HOUR_MS,
        "known issue: the chain's time omits a long pause of all machines"
    );
}

/// Three of seven machines are paused for 40 s, two are down, and two report the true time.
#[test]
#[should_panic(expected = "known issue: the running quorum has no common time")]
fn known_issue_pause_of_a_minority_halts_a_chain_with_stopped_validators() {
    let mut machine = Machine::start_synced_node();
    machine.wall_error_ms = 40_000;
    let true_time_ms = create_now(machine.uptime_ms, 40_000).unix_ms;
    let times_ms = [&[machine.report_time_ms(); 3][..], &[true_time_ms; 2]].concat();
    machine.poll_validators(7, &times_ms);
    assert!(
        machine.read_clock().unix_ms == true_time_ms,
        "known issue: the running quorum has no common time"
    );
}

/// Three of four machines boot with the time of their shutdown, and are then corrected.
#[test]
#[should_panic(expected = "known issue: the chain's time omits the outage")]
fn known_issue_slow_boot_of_a_quorum_leaves_the_chain_behind() {
    let mut machine = Machine::start_node(-HOUR_MS, HOUR_MS + FINALITY_MS);
    (machine.uptime_ms, machine.wall_error_ms) = (3000, 0);
    let times_ms = [&[machine.report_time_ms(); 3][..], &[create_now(3000, 0).unix_ms]].concat();
    machine.poll_validators(4, &times_ms);
    assert!(machine.measure_error_ms() == 0, "known issue: the chain's time omits the outage");
}

/// The inputs equal those of a start with a clock ahead, its correction, and a wrong step.
#[test]
#[should_panic(expected = "known issue: the node keeps a backward step after its correction")]
fn known_issue_backward_step_of_a_quorum_in_a_pause_leaves_the_chain_behind() {
    let mut machine = Machine::start_node(0, 600_000);
    machine.wall_error_ms = -60_000;
    assert_eq!(machine.measure_error_ms(), -60_000);
    machine.run_rounds(1, 60_000 + FINALITY_MS);
    machine.wall_error_ms = 0;
    machine.poll_equal_validators_and_liars();
    assert!(
        machine.measure_error_ms() == 0,
        "known issue: the node keeps a backward step after its correction"
    );
}

#[test]
#[should_panic(expected = "known issue: the node ignores the correction")]
fn known_issue_node_keeps_the_time_of_a_quorum_that_was_ahead() {
    let mut machine = Machine::start_node(30_000, FINALITY_MS - 30_000);
    machine.wall_error_ms = 0;
    machine.run_rounds(1, FINALITY_MS);
    assert!(machine.measure_error_ms() == 0, "known issue: the node ignores the correction");
}

#[test]
fn abstains_after_a_restart_with_a_clock_ahead_until_its_correction() {
    let mut machine = Machine::start_node(0, FINALITY_MS);
    machine.restart_node(2 * HOUR_MS, FINALITY_MS);
    assert_eq!(machine.measure_error_ms(), 0);
    assert_eq!(machine.read_clock().step_policy, StepPolicy::Abstain);
    for wall_error_ms in [0, 2 * HOUR_MS] {
        machine.wall_error_ms = wall_error_ms;
        assert_eq!(machine.read_clock().step_policy, StepPolicy::Ignore);
    }
}

#[test]
fn adopts_the_clock_of_a_restart_once_the_chain_confirms_it() {
    let mut machine = Machine::start_node(-2 * HOUR_MS, 2 * HOUR_MS);
    machine.restart_node(0, FINALITY_MS);
    assert_eq!(machine.measure_error_ms(), 0);
    assert_eq!(machine.read_clock().step_policy, StepPolicy::Ignore);
}

#[test]
fn offset_file_is_valid_only_if_intact_and_from_the_same_boot() {
    let directory = tempfile::tempdir().unwrap();
    let open_file = |boot_id: u8| OffsetFile::open(directory.path(), vec![boot_id]);
    open_file(1).store_offset(77);
    assert_eq!([1, 2].map(|boot_id| open_file(boot_id).get_offset_ns()), [Some(77), None]);
    let path = directory.path().join(CLOCK_OFFSET_FILE_NAME);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[40] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert_eq!(open_file(1).get_offset_ns(), None);
}

#[test]
fn poll_needs_recent_reports_from_a_third_of_the_current_validators() {
    let now = create_now(0, 0);
    for (validator_count, required_count) in [(4, 2), (7, 3), (10, 4), (10_000, 3334)] {
        let validators: Vec<_> = (0..validator_count).map(ValidatorId).collect();
        let mut poll = TimePoll::new(Hash([1; 32]));
        let mut reports: Vec<_> =
            (1..required_count).chain([1, validator_count]).map(|id| (id, u64::MAX)).collect();
        (0..2).for_each(|_| run_pass(&mut poll, now, &validators, &reports));
        assert_eq!(poll.compute_lower_bound_ms(now.monotonic, &validators), None);
        reports.push((0, now.unix_ms + 60_000));
        (0..2).for_each(|_| run_pass(&mut poll, now, &validators, &reports));
        for (age_seconds, expected_ms) in [(2, Some(now.unix_ms + 62_000)), (3600, None)] {
            let time = Duration::from_secs(age_seconds);
            assert_eq!(poll.compute_lower_bound_ms(time, &validators), expected_ms);
        }
    }
}

#[test]
fn poll_does_not_add_up_validators_that_are_ahead_at_different_times() {
    let (now, validators) = (create_now(0, 0), [0, 1, 2, 3].map(ValidatorId));
    let (near_ms, far_ms) = (now.unix_ms + 2000, now.unix_ms + 60_000);
    let mut poll = TimePoll::new(Hash([1; 32]));
    for (reports, expected_ms) in [
        (&[(0, far_ms)][..], None),
        (&[(0, far_ms), (1, far_ms)], None),
        (&[(1, far_ms)], None),
        (&[(1, far_ms), (2, near_ms)], None),
        (&[(1, far_ms), (2, far_ms)], Some(near_ms)),
    ] {
        run_pass(&mut poll, now, &validators, reports);
        let bound_ms = poll.compute_lower_bound_ms(now.monotonic, &validators);
        assert_eq!(bound_ms, expected_ms, "reports={reports:?}");
    }
}

#[test]
fn poll_of_10_000_validators_is_fast_only_if_they_are_ahead() {
    let validators: Vec<_> = (0..10_000).map(ValidatorId).collect();
    for (ahead_count, max_query_count) in [(0, 4), (3334, 32)] {
        let mut poll = TimePoll::new(Hash([1; 32]));
        let is_confirmed = (0..2 * 330).any(|second| {
            let now = create_now(1000 * second, 0);
            let recipients = poll.choose_recipients(&validators);
            assert!(recipients.len() <= max_query_count);
            for id in recipients {
                poll.record_report(now, id, now.unix_ms + 60_000 * u64::from(id.0 < ahead_count));
            }
            poll.compute_lower_bound_ms(now.monotonic, &validators).is_some()
        });
        assert_eq!(is_confirmed, ahead_count > 0);
    }
}

/// The first passes over four validators take 1 s, and the links deliver every 3 s.
#[test]
fn time_poll_ends_if_reports_arrive_in_bursts() {
    let validators = [0, 1, 2, 3].map(ValidatorId);
    let mut poll = TimePoll::new(Hash([1; 32]));
    let is_confirmed = (0..180).any(|second| {
        let now = create_now(1000 * second, 0);
        let reports = [1, 2, 3].map(|id| (id, now.unix_ms + 60_000));
        run_pass(&mut poll, now, &validators, if second % 3 == 0 { &reports } else { &[] });
        poll.compute_lower_bound_ms(now.monotonic, &validators).is_some()
    });
    assert!(is_confirmed, "no two consecutive passes have reports");
}
