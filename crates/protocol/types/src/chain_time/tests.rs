use super::*;
use crate::ParameterExtension;
use crate::ProtocolVersion::{V4, V5};

const START_MS: u64 = 1_800_000_000_000;
const ROUND_MS: u64 = 5000;
const HOUR_MS: u64 = 3_600_000;
const HOLD_LENGTH: u64 = 3;

#[derive(Clone)]
struct TestChain {
    parameters: Parameters,
    version: ProtocolVersion,
    height: Height,
    time: ChainTime,
    attested_time_ms: u64,
    /// Those of the next block.
    segments: Vec<LaneSegment>,
    batches: Vec<Arc<LaneBatch>>,
}

impl TestChain {
    /// Returns a chain without deferrals whose tip has the timestamp `START_MS`.
    fn new() -> Self {
        let extension = ParameterExtension::default()
            .with_value(&ExtensionParameter::JUMP_HOLD_LENGTH, HOLD_LENGTH);
        let parameters = Parameters { extension, ..Parameters::default() };
        let time = ChainTime::from_deferrals(START_MS, TimeDeferrals::default());
        let (version, height) = (ProtocolVersion::LATEST, Height(1));
        Self {
            parameters,
            version,
            height,
            time,
            attested_time_ms: 0,
            segments: Vec::new(),
            batches: Vec::new(),
        }
    }

    /// Appends a block at `clock_ms`, and returns its timestamp, confirmed time and closing time.
    /// All are relative to `START_MS`.
    fn append_block(&mut self, clock_ms: u64) -> [u64; 3] {
        let Self { parameters, version, height, time, attested_time_ms, segments, batches } = self;
        let timestamp_ms = time.select_next_timestamp_ms(parameters, *version, START_MS + clock_ms);
        assert!(time.permits_next_timestamp(parameters, *version, timestamp_ms));
        *height = height.get_next();
        let next = time.compute_next_time(
            parameters,
            *version,
            *height,
            timestamp_ms,
            is_block_congested(parameters, &std::mem::take(segments), &std::mem::take(batches)),
            *attested_time_ms,
        );
        assert!(next.get_confirmed_time_ms() >= time.get_confirmed_time_ms() + ROUND_MS);
        assert!(next.get_closing_time_ms() >= time.get_closing_time_ms());
        *time = next;
        [timestamp_ms, time.get_confirmed_time_ms(), time.get_closing_time_ms()]
            .map(|time_ms| time_ms - START_MS)
    }
}

#[test]
fn holds_a_jump_above_the_threshold_for_the_hold_length() {
    assert_eq!(TestChain::new().append_block(35_000)[1], 35_000);
    let mut chain = TestChain::new();
    let confirmed_times_ms =
        [35_001, 40_001, 45_001, 50_001].map(|clock_ms| chain.append_block(clock_ms)[1]);
    assert_eq!(confirmed_times_ms, [5000, 10_000, 15_000, 50_001]);
    assert_eq!(chain.time.get_deferrals().unwrap().compute_root().leaf_count, 0);
}

#[test]
fn permits_a_fall_only_beyond_the_threshold_and_above_the_confirmed_time() {
    for (version, threshold_ms) in [(V4, 30_000), (V5, 9000)] {
        let mut chain = TestChain { version, ..TestChain::new() };
        chain.append_block(100_000);
        for (offset_ms, expected) in [
            (9999, false),
            (10_000, true),
            (104_999 - threshold_ms, true),
            (105_000 - threshold_ms, false),
            (104_999, false),
            (105_000, true),
        ] {
            let actual =
                chain.time.permits_next_timestamp(&chain.parameters, version, START_MS + offset_ms);
            assert_eq!(actual, expected, "{version:?} offset_ms={offset_ms}");
        }
    }
}

#[test]
fn fall_cancels_the_newest_jump_first() {
    let mut chain = TestChain::new();
    let confirmed_times_ms =
        [100_000, HOUR_MS, 110_000, 115_000].map(|clock_ms| chain.append_block(clock_ms)[1]);
    assert_eq!(confirmed_times_ms, [5000, 10_000, 15_000, 115_000]);
}

/// The chain pauses for an hour, and its clocks then step by another.
#[test]
fn attested_time_confirms_the_oldest_jumps_and_keeps_the_grace_period() {
    let mut chain = TestChain::new();
    chain.append_block(HOUR_MS);
    chain.attested_time_ms = START_MS + HOUR_MS;
    assert_eq!(chain.append_block(2 * HOUR_MS), [2 * HOUR_MS, HOUR_MS, HOUR_MS]);
    assert_eq!(chain.append_block(HOUR_MS + 10_000)[..2], [HOUR_MS + 10_000, HOUR_MS + 5000]);

    let mut chain = TestChain::new();
    chain.append_block(40_000);
    chain.attested_time_ms = START_MS + 40_000;
    assert_eq!(chain.append_block(45_000), [45_000, 40_000, 0]);
    assert_eq!(chain.append_block(50_000), [50_000, 45_000, 45_000]);
}

#[test]
fn error_at_a_launch_or_an_upgrade_is_reversible() {
    for height in [Height(0), Height(500)] {
        let mut chain = TestChain { height, time: ChainTime::new(START_MS), ..TestChain::new() };
        assert_eq!(chain.append_block(3 * HOUR_MS)[1], ROUND_MS);
        assert_eq!(chain.append_block(HOUR_MS)[..2], [HOUR_MS, 2 * ROUND_MS]);
        chain.append_block(HOUR_MS + ROUND_MS);
        assert_eq!(chain.append_block(HOUR_MS + 2 * ROUND_MS), [HOUR_MS + 2 * ROUND_MS; 3]);
    }
}

#[test]
fn error_after_an_expired_tip_is_reversible_up_to_half_the_age_of_keys() {
    let max_age_ms = Parameters::default().get_max_key_age_ms();
    assert_eq!(TestChain::new().append_block(max_age_ms)[1], ROUND_MS);
    let true_time_ms = max_age_ms + 1;
    for error_ms in [0, HOUR_MS, max_age_ms / 2] {
        let mut chain = TestChain { version: V4, ..TestChain::new() };
        let [timestamp_ms, confirmed_time_ms, _] = chain.append_block(true_time_ms + error_ms);
        assert_eq!(timestamp_ms - confirmed_time_ms, max_age_ms / 2);
        for clock_ms in (1..=HOLD_LENGTH).map(|index| true_time_ms + index * ROUND_MS) {
            assert_eq!(chain.append_block(clock_ms)[0], clock_ms, "error_ms={error_ms}");
        }
        let expected_time_ms = START_MS + true_time_ms + HOLD_LENGTH * ROUND_MS;
        assert_eq!(chain.time.get_confirmed_time_ms(), expected_time_ms);
    }
}

#[test]
fn error_of_any_length_after_an_expired_tip_is_reversible() {
    let true_time_ms = Parameters::default().get_max_key_age_ms() + 1;
    for error_ms in [0, HOUR_MS, true_time_ms, 400 * 24 * HOUR_MS] {
        let mut chain = TestChain::new();
        assert_eq!(chain.append_block(true_time_ms + error_ms)[1], ROUND_MS);
        for clock_ms in (1..=HOLD_LENGTH).map(|index| true_time_ms + index * ROUND_MS) {
            assert_eq!(chain.append_block(clock_ms)[0], clock_ms, "error_ms={error_ms}");
        }
        let expected_time_ms = START_MS + true_time_ms + HOLD_LENGTH * ROUND_MS;
        assert_eq!(chain.time.get_confirmed_time_ms(), expected_time_ms);
    }
}

#[test]
fn confirms_the_first_block_of_an_expired_genesis() {
    let (height, time) = (Height(0), ChainTime::new(START_MS));
    let mut chain = TestChain { height, time, ..TestChain::new() };
    let clock_ms = chain.parameters.get_max_key_age_ms() + 1;
    assert_eq!(chain.append_block(clock_ms)[1], clock_ms);
}

#[test]
fn error_at_the_launch_of_an_expired_relaunch_is_reversible() {
    for version in [V4, V5] {
        let time = ChainTime { is_relaunch: true, ..ChainTime::new(START_MS) };
        let mut chain = TestChain { version, height: Height(0), time, ..TestChain::new() };
        let true_time_ms = chain.parameters.get_max_key_age_ms() + 1;
        let confirmed_time_ms = chain.append_block(true_time_ms + HOUR_MS)[1];
        assert_eq!(confirmed_time_ms <= true_time_ms, version == V5, "{version:?}");
    }
}

#[test]
fn closing_time_waits_for_10_seconds_after_a_gap() {
    let mut chain = TestChain::new();
    let closing_times_ms =
        [8000, 16_001, 21_001, 26_001].map(|clock_ms| chain.append_block(clock_ms)[2]);
    assert_eq!(closing_times_ms, [8000, 8000, 8000, 26_001]);
}

#[test]
fn repeated_gaps_delay_closing_only_until_sales_end() {
    let mut chain = TestChain::new();
    for clock_ms in (20_000..200_000).step_by(20_000) {
        assert_eq!(chain.append_block(clock_ms)[2], clock_ms.saturating_sub(57_001));
    }
}

/// Covers every schedule of 7 blocks with pauses and one clock error that ends within the hold.
#[test]
fn corrected_error_closes_nothing_early_and_halts_nothing() {
    const BLOCK_COUNT: u32 = 7;
    const DURATIONS_MS: [u64; 3] = [ROUND_MS, 2 * ROUND_MS, 200_000];
    for schedule in 0..3_usize.pow(BLOCK_COUNT) {
        for wrong_blocks in
            (0..4).flat_map(|start| (1..=HOLD_LENGTH as u32).map(move |count| start..start + count))
        {
            let (mut chain, mut true_time_ms) = (TestChain::new(), 0);
            for index in 0..BLOCK_COUNT + HOLD_LENGTH as u32 + 1 {
                true_time_ms += DURATIONS_MS[schedule / 3_usize.pow(index) % 3];
                let clock_ms = true_time_ms + HOUR_MS * u64::from(wrong_blocks.contains(&index));
                let [timestamp_ms, confirmed_time_ms, _] = chain.append_block(clock_ms);
                assert_eq!(timestamp_ms, clock_ms, "schedule={schedule}");
                assert!(confirmed_time_ms <= true_time_ms, "schedule={schedule} {wrong_blocks:?}");
            }
            assert_eq!(chain.time.get_confirmed_time_ms(), START_MS + true_time_ms);
        }
    }
}

/// The inputs equal those of a pause of an hour, after which draws must close eventually.
#[test]
fn error_that_outlasts_the_hold_is_irreversible() {
    let mut chain = TestChain::new();
    (0..=HOLD_LENGTH).for_each(|index| _ = chain.append_block(HOUR_MS + index * ROUND_MS));
    assert_eq!(chain.append_block(25_000)[0], HOUR_MS + 20_000);
}

/// Returns the closing times in seconds of blocks 5 s apart from `start_s`. Each block has one
/// segment, with a lane and a weight from `segments`.
fn list_closing_times_s(start_s: u64, segments: &[(u32, u32)]) -> Vec<u64> {
    let mut chain = TestChain::new();
    let append_block = |(&(lane, weight), time_s)| {
        let term = crate::TermId { lane, start_height: Height(1) };
        let tip_id = crate::LaneBatchId::ZERO;
        chain.segments =
            vec![LaneSegment { term, first_sequence: 0, batch_count: 1, weight, tip_id }];
        chain.append_block(1000 * time_s)[2] / 1000
    };
    segments.iter().zip((start_s..).step_by(5)).map(append_block).collect()
}

#[test]
fn closes_10_s_late_while_blocks_name_a_standby_term_or_a_full_lane() {
    let max_weight = Parameters::default().max_block_bytes / 32 * 3;
    for congested in [(8, 200), (0, max_weight + 1)] {
        let segments = [&[(7, max_weight)][..], &[congested; 4], &[(7, max_weight); 2]].concat();
        assert_eq!(list_closing_times_s(5, &segments), [5, 5, 5, 10, 15, 20, 35]);
    }
}

#[test]
fn extends_the_grace_period_of_a_gap_while_its_backlog_drains() {
    let segments = [[(8, 200); 3], [(0, 200); 3]].concat();
    assert_eq!(list_closing_times_s(30, &segments), [0, 0, 0, 0, 50, 55]);
}

/// Returns the closing time of a block in which each lane has a light batch for each of `flags`.
fn compute_closing_time_ms(flags: &[bool]) -> u64 {
    let mut chain = TestChain::new();
    for lane in 0..LANE_COUNT as u32 {
        let mut previous_id = crate::LaneBatchId::ZERO;
        let batches = Vec::from_iter(flags.iter().zip(0..).map(|(&has_backlog, sequence)| {
            let payload = crate::Batch::from_entries(&[]);
            let mut header = crate::LaneBatchHeader {
                term: crate::TermId { lane, start_height: Height(1) },
                sequence,
                previous_id,
                check_height: Height(1),
                payload: payload.compute_reference(),
            };
            if has_backlog {
                header.set_backlog_flag();
            }
            previous_id = header.compute_id();
            let signature = dervanta_crypto::Ed25519Signature([0; 64]);
            Arc::new(LaneBatch { header, signature, payload })
        }));
        chain.segments.push(LaneSegment::from_batches(&batches).unwrap());
        chain.batches.extend(batches);
    }
    chain.append_block(ROUND_MS)[2]
}

#[test]
fn backlog_of_slow_producers_delays_a_close_unless_it_drains_within_the_block() {
    let flags: [&[bool]; 4] = [&[true], &[false, true], &[true, false], &[false]];
    assert_eq!(flags.map(compute_closing_time_ms), [0, 0, ROUND_MS, ROUND_MS]);
}

/// The clocks step 40 s ahead before the first block, and are corrected 20 s later.
#[test]
fn late_correction_of_a_held_step_delays_no_block() {
    for (version, expected) in [(V4, [50_000, 10_000]), (V5, [25_000, 10_000])] {
        let mut chain = TestChain { version, ..TestChain::new() };
        assert_eq!(chain.append_block(45_000)[..2], [45_000, 5000]);
        assert_eq!(chain.append_block(25_000)[..2], expected, "{version:?}");
    }
}

#[test]
fn short_fall_needs_a_clock_that_is_behind_the_parent() {
    let mut chain = TestChain::new();
    chain.append_block(100_000);
    for (timestamp_ms, clock_ms, expected) in [
        (90_000, 98_000, true),
        (90_000, 97_999, false),
        (74_999, 100_000, false),
        (105_000, 105_000, false),
    ] {
        let actual = chain.time.is_unfounded_fall(
            &chain.parameters,
            START_MS + timestamp_ms,
            START_MS + clock_ms,
        );
        assert_eq!(actual, expected, "timestamp_ms={timestamp_ms} clock_ms={clock_ms}");
    }
}

const PAUSE_MS: u64 = 4 * 24 * HOUR_MS;

/// Returns a chain with the default parameters, 15 blocks after a pause of four days.
fn create_resumed_chain(version: ProtocolVersion) -> TestChain {
    let mut chain = TestChain { version, parameters: Parameters::default(), ..TestChain::new() };
    (0..15).for_each(|index| _ = chain.append_block(PAUSE_MS + index * ROUND_MS));
    chain
}

#[test]
fn pauses_of_four_days_in_a_row_expire_no_tip() {
    for version in [V4, V5] {
        let mut chain = create_resumed_chain(version);
        let max_key_age_ms = chain.parameters.get_max_key_age_ms();
        for clock_ms in [2, 3, 4].map(|pause_count| pause_count * PAUSE_MS) {
            let age_ms = START_MS + clock_ms - chain.time.get_lock_time_ms(version);
            assert_eq!(age_ms <= max_key_age_ms, version == V5, "{version:?} clock_ms={clock_ms}");
            // Clients accept the new state.
            chain.append_block(clock_ms);
            let age_ms = START_MS + clock_ms - chain.time.get_lock_time_ms(version);
            assert!(age_ms < max_key_age_ms * 9 / 10);
        }
    }
}

#[test]
fn step_that_suspends_no_validator_is_reversible_after_a_long_pause() {
    let max_key_age_ms = Parameters::default().get_max_key_age_ms();
    for error_ms in [PAUSE_MS, max_key_age_ms - ROUND_MS] {
        let (mut chain, true_time_ms) = (create_resumed_chain(V5), PAUSE_MS + 15 * ROUND_MS);
        assert!(chain.append_block(true_time_ms + error_ms)[1] <= true_time_ms);
        assert_eq!(chain.append_block(true_time_ms + ROUND_MS)[0], true_time_ms + ROUND_MS);
    }
}

#[test]
fn two_clock_steps_of_six_days_confirm_no_future_time() {
    const STEP_MS: u64 = 6 * 24 * HOUR_MS;
    let [former_time_ms, confirmed_time_ms] = [V4, V5].map(|version| {
        let mut chain =
            TestChain { version, parameters: Parameters::default(), ..TestChain::new() };
        for clock_ms in [STEP_MS, 2 * STEP_MS] {
            // Validators with an expired tip are suspended.
            let age_ms = START_MS + clock_ms - chain.time.get_lock_time_ms(version);
            if age_ms <= chain.parameters.get_max_key_age_ms() {
                chain.append_block(clock_ms);
            }
        }
        chain.time.get_confirmed_time_ms() - START_MS
    });
    assert!(former_time_ms <= 2 * ROUND_MS);
    assert!(confirmed_time_ms <= 2 * ROUND_MS, "the second step confirms a future time");
}

/// Covers every sequence of 6 pauses and steps, of which none expires the tip by itself.
#[test]
fn pauses_and_steps_that_add_up_confirm_no_future_time() {
    const EVENT_COUNT: u32 = 6;
    let max_ms = Parameters::default().get_max_key_age_ms() - ROUND_MS;
    let events_ms = [(0, 0), (HOUR_MS, 0), (max_ms, 0), (0, HOUR_MS), (0, PAUSE_MS), (0, max_ms)];
    for schedule in 0..events_ms.len().pow(EVENT_COUNT) {
        let mut chain = TestChain { parameters: Parameters::default(), ..TestChain::new() };
        let (mut true_time_ms, mut error_ms) = (0, 0);
        for index in 0..EVENT_COUNT {
            let (pause_ms, step_ms) = events_ms[schedule / 6_usize.pow(index) % 6];
            (true_time_ms, error_ms) = (true_time_ms + ROUND_MS + pause_ms, error_ms + step_ms);
            let confirmed_time_ms = chain.append_block(true_time_ms + error_ms)[1];
            assert!(confirmed_time_ms <= true_time_ms, "schedule={schedule} index={index}");
        }
        let clock_ms = true_time_ms + ROUND_MS;
        assert_eq!(chain.append_block(clock_ms)[0], clock_ms, "schedule={schedule}");
    }
}
