//! Decides, without I/O, which steps of the wall clock the node follows.
//!
//! Each clock is represented by its offset from the monotonic clock, which only a step changes.
//!
//! Invariant: a node that starts with a correct clock never gets ahead of the true time by more than
//! a slewed step. Its time is therefore a lower bound, which can confirm the step of another node.

use std::time::Duration;

use dervanta_consensus::Now;
use dervanta_types::clock::{ClockReading, StepPolicy};

const NANOSECONDS_PER_MS: i128 = 1_000_000;
/// The time to finality hides an error up to this size, so the chain cannot confirm its correction.
const MAX_SLEWED_STEP_NS: i128 = 5000 * NANOSECONDS_PER_MS;
/// Such a step is followed at 1% of the elapsed time.
const SLEW_DIVISOR: i128 = 100;
/// The chain's time is extrapolated 0.1% slower than the monotonic clock, so that it remains a
/// lower bound when that clock drifts.
const DRIFT_DIVISOR: i128 = 1000;
/// A validator signs no block while its wall clock at the start is further ahead of its stored time.
const MAX_START_STEP_NS: i128 = 120_000 * NANOSECONDS_PER_MS;

/// What the node knows about the wall clock with which it has started.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StartState {
    /// Every final block since the start, if any, has been far ahead of the node.
    Unchecked,
    /// The wall clock has been ahead of the previous run's time ever since the start.
    Disputed,
    /// Neither holds, so each forward step needs a confirmation.
    Accepted,
}

pub(super) struct StepFilter {
    /// How far a final block's timestamp can be ahead of a correct clock.
    tolerance_ns: i128,
    update_time: Duration,
    node_offset_ns: i128,
    /// The maximum of `node_offset_ns`. A node that lags underestimates the chain's time, so it can
    /// follow a backward step that is wrong.
    highest_offset_ns: i128,
    /// `node_offset_ns` before the backward steps that no later final block has confirmed.
    reversal_offset_ns: Option<i128>,
    /// The node's least Unix time after those steps.
    step_time_ns: i128,
    /// The highest lower bound on the true time, from a final block or a poll of the validators.
    chain_offset_ns: Option<i128>,
    /// The offset that the newest final block has implied at its arrival.
    tip_offset_ns: Option<i128>,
    start_state: StartState,
}

impl StepFilter {
    /// Starts at the wall clock, since nothing tells how long the node was down.
    pub fn new(system: Now, tolerance: Duration) -> Self {
        let offset_ns = compute_offset_ns(system.unix_ms, system.monotonic);
        Self {
            tolerance_ns: tolerance.as_nanos() as i128,
            update_time: system.monotonic,
            node_offset_ns: offset_ns,
            highest_offset_ns: offset_ns,
            reversal_offset_ns: None,
            step_time_ns: i128::MAX,
            chain_offset_ns: None,
            tip_offset_ns: None,
            start_state: StartState::Unchecked,
        }
    }

    /// Continues with `offset_ns` of a previous run in this boot, if the wall clock has stepped
    /// forward since. A backward step needs no check, because it cannot move the chain's time.
    pub fn restore_offset(&mut self, offset_ns: i128) {
        if self.node_offset_ns - offset_ns > MAX_SLEWED_STEP_NS {
            (self.node_offset_ns, self.highest_offset_ns) = (offset_ns, offset_ns);
            self.start_state = StartState::Disputed;
        }
    }

    pub fn get_offset_ns(&self) -> i128 {
        self.node_offset_ns
    }

    pub fn record_final_block(&mut self, system: Now, timestamp_ms: u64) {
        self.advance_time(system);
        let offset_ns = compute_offset_ns(timestamp_ms, system.monotonic);
        self.tip_offset_ns = Some(offset_ns);
        self.chain_offset_ns = self.chain_offset_ns.max(self.tip_offset_ns);
        // A block from after the step confirms it, however long its finality has taken.
        let is_after_step = i128::from(timestamp_ms) * NANOSECONDS_PER_MS >= self.step_time_ns
            && offset_ns <= self.node_offset_ns;
        if is_after_step || self.agrees_with_chain() {
            (self.reversal_offset_ns, self.step_time_ns) = (None, i128::MAX);
        }
        if self.start_state == StartState::Unchecked && !self.is_start_disproved() {
            self.start_state = StartState::Accepted;
        }
    }

    /// Records that a correct validator's time has reached `unix_ms`.
    pub fn record_validator_time(&mut self, system: Now, unix_ms: u64) {
        self.advance_time(system);
        // A bound above the wall clock would confirm later steps too.
        let offset_ns = compute_offset_ns(unix_ms.min(system.unix_ms), system.monotonic);
        self.chain_offset_ns = self.chain_offset_ns.max(Some(offset_ns));
    }

    /// Returns the time that the node reports to a poll. It includes the reversal of a backward
    /// step, so that validators that have all followed that step can confirm it to each other.
    pub fn read_reported_time_ms(&mut self, system: Now) -> u64 {
        let unix_ms = self.read_clock(system).unix_ms;
        self.find_reversal(compute_offset_ns(system.unix_ms, system.monotonic))
            .map_or(unix_ms, |offset_ns| compute_unix_ms(offset_ns, system.monotonic))
    }

    pub fn read_clock(&mut self, system: Now) -> ClockReading {
        self.advance_time(system);
        let wall_offset_ns = compute_offset_ns(system.unix_ms, system.monotonic);
        let previous_offset_ns = self.node_offset_ns;
        if self.is_behind() && self.is_nearer_to_chain(self.highest_offset_ns) {
            self.node_offset_ns = self.highest_offset_ns;
        }
        let offset_ns = self.choose_offset_ns(wall_offset_ns);
        if offset_ns < previous_offset_ns {
            self.reversal_offset_ns = self.reversal_offset_ns.max(Some(previous_offset_ns));
            self.step_time_ns =
                self.step_time_ns.min(offset_ns + system.monotonic.as_nanos() as i128);
        }
        self.node_offset_ns = offset_ns;
        self.highest_offset_ns = self.highest_offset_ns.max(self.node_offset_ns);
        let step_ns = wall_offset_ns - self.node_offset_ns;
        if self.start_state == StartState::Disputed && step_ns <= MAX_SLEWED_STEP_NS {
            self.start_state = StartState::Accepted;
        }
        let is_step = step_ns.abs() > self.tolerance_ns;
        let must_abstain = self.start_state == StartState::Disputed && step_ns > MAX_START_STEP_NS;
        let arrival_age_ns = self.tip_offset_ns.map_or(0, |offset| self.node_offset_ns - offset);
        ClockReading {
            unix_ms: compute_unix_ms(self.node_offset_ns, system.monotonic),
            arrival_age_ms: round_to_ms(arrival_age_ns),
            is_behind: arrival_age_ns < -self.tolerance_ns,
            ignored_step_ms: if is_step { round_to_ms(step_ns) } else { 0 },
            step_policy: if must_abstain { StepPolicy::Abstain } else { StepPolicy::Ignore },
        }
    }

    /// Returns the next `node_offset_ns`, which lies between the current one and `wall_offset_ns`.
    fn choose_offset_ns(&self, wall_offset_ns: i128) -> i128 {
        let is_nearer = self.is_nearer_to_chain(wall_offset_ns);
        if wall_offset_ns <= self.node_offset_ns {
            return if is_nearer { wall_offset_ns } else { self.node_offset_ns };
        }
        if let Some(offset_ns) = self.find_reversal(wall_offset_ns)
            && !self.agrees_with_chain()
        {
            return offset_ns;
        }
        // A proposer can add the tolerance to a timestamp, which must not move the node's time.
        let Some(chain_offset_ns) = self.chain_offset_ns.filter(|_| self.is_behind()) else {
            return self.node_offset_ns;
        };
        let is_confirmed = is_nearer && wall_offset_ns <= chain_offset_ns + MAX_SLEWED_STEP_NS;
        if is_confirmed || self.is_start_disproved() {
            wall_offset_ns
        } else {
            chain_offset_ns - self.tolerance_ns
        }
    }

    /// Returns the offset to return to, if the wall clock has undone an unconfirmed backward step.
    fn find_reversal(&self, wall_offset_ns: i128) -> Option<i128> {
        let reversal_offset_ns = self.reversal_offset_ns?;
        let offset_ns = wall_offset_ns.min(reversal_offset_ns);
        let is_reversal = offset_ns > self.node_offset_ns + MAX_SLEWED_STEP_NS
            && (wall_offset_ns - reversal_offset_ns).abs() <= MAX_SLEWED_STEP_NS;
        is_reversal.then_some(offset_ns)
    }

    /// Returns whether the node has started with a clock that is behind a final block. Its time is
    /// then only an earlier reading of the wall clock, and certainly wrong.
    fn is_start_disproved(&self) -> bool {
        let max_offset_ns = self.node_offset_ns + self.tolerance_ns + MAX_SLEWED_STEP_NS;
        self.start_state == StartState::Unchecked && self.tip_offset_ns > Some(max_offset_ns)
    }

    /// Applies the slew and the drift allowance for the time since the last call.
    fn advance_time(&mut self, system: Now) {
        let elapsed_ns = system.monotonic.saturating_sub(self.update_time).as_nanos() as i128;
        self.update_time = system.monotonic;
        if let Some(offset_ns) = &mut self.chain_offset_ns {
            *offset_ns -= elapsed_ns / DRIFT_DIVISOR;
        }
        let step_ns = compute_offset_ns(system.unix_ms, system.monotonic) - self.node_offset_ns;
        let max_slew_ns = elapsed_ns / SLEW_DIVISOR;
        if step_ns.abs() <= MAX_SLEWED_STEP_NS {
            let was_behind = self.is_behind();
            self.node_offset_ns += step_ns.clamp(-max_slew_ns, max_slew_ns);
            // The quorum may slew too, so only a later block can show that the node is behind.
            if !was_behind && self.is_behind() {
                self.chain_offset_ns = Some(self.node_offset_ns + self.tolerance_ns);
            }
        }
    }

    fn is_behind(&self) -> bool {
        self.chain_offset_ns > Some(self.node_offset_ns + self.tolerance_ns)
    }

    fn agrees_with_chain(&self) -> bool {
        (self.chain_offset_ns)
            .is_some_and(|offset_ns| (offset_ns - self.node_offset_ns).abs() <= MAX_SLEWED_STEP_NS)
    }

    /// Returns `true` for every `offset_ns` if the node has no lower bound.
    fn is_nearer_to_chain(&self, offset_ns: i128) -> bool {
        self.chain_offset_ns.is_none_or(|chain_offset_ns| {
            offset_ns.abs_diff(chain_offset_ns) < self.node_offset_ns.abs_diff(chain_offset_ns)
        })
    }
}

fn compute_offset_ns(unix_ms: u64, monotonic: Duration) -> i128 {
    i128::from(unix_ms) * NANOSECONDS_PER_MS - monotonic.as_nanos() as i128
}

fn compute_unix_ms(offset_ns: i128, monotonic: Duration) -> u64 {
    round_to_ms(monotonic.as_nanos() as i128 + offset_ns).max(0) as u64
}

fn round_to_ms(duration_ns: i128) -> i64 {
    let duration_ms = (duration_ns + NANOSECONDS_PER_MS / 2).div_euclid(NANOSECONDS_PER_MS);
    duration_ms.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
