//! Decides, without I/O, which steps of the wall clock the node follows.
//!
//! Each clock is represented by its offset from the monotonic clock, which only a step changes.

use std::time::Duration;

use dervanta_consensus::Now;
use dervanta_types::clock::{ClockReading, StepPolicy};

use super::confirmation::TimeConfirmation;

const NANOSECONDS_PER_MS: i128 = 1_000_000;
/// The time to finality hides an error up to this size, so the chain cannot confirm its correction.
const MAX_SLEWED_STEP_NS: i128 = 5000 * NANOSECONDS_PER_MS;
/// Such a step is followed at 1% of the elapsed time.
const SLEW_DIVISOR: i128 = 100;
/// The chain's time is extrapolated 0.1% slower than the monotonic clock, so that it remains a
/// lower bound when that clock drifts.
const DRIFT_DIVISOR: i128 = 1000;
/// Limit on the sum of the forward steps that a quorum confirms. It is renewed at the slew rate.
const MAX_CONFIRMED_STEP_NS: i128 = 120_000 * NANOSECONDS_PER_MS;

pub(super) struct StepFilter {
    /// How far a final block's timestamp can be ahead of a correct clock.
    tolerance_ns: i128,
    update_time: Duration,
    node_offset_ns: i128,
    /// `node_offset_ns` before the last step. A node that lags underestimates the chain's time, so
    /// newer blocks can show that a backward step was wrong.
    previous_offset_ns: i128,
    /// The highest offset that a final block has implied at its arrival.
    chain_offset_ns: Option<i128>,
    /// The offset that the newest one has implied.
    tip_offset_ns: Option<i128>,
    /// When the newest final block arrived, or else the node started.
    tip_arrival_time: Duration,
    /// The chain counts as paused after this time without a final block.
    max_tip_age: Duration,
    /// The unused part of [`MAX_CONFIRMED_STEP_NS`].
    step_budget_ns: i128,
    /// `node_offset_ns` before the steps that last used that budget.
    offset_before_steps_ns: Option<i128>,
    /// Whether the wall clock has been ahead of the previous run's time ever since the start.
    is_start_disputed: bool,
    /// The last `node_offset_ns` that final blocks have confirmed in this boot.
    confirmed_offset_ns: Option<i128>,
    confirmation: TimeConfirmation,
}

impl StepFilter {
    /// Starts at the wall clock, since nothing tells how long the node was down.
    pub fn new(system: Now, tolerance: Duration, max_tip_age: Duration) -> Self {
        let offset_ns = compute_offset_ns(system.unix_ms, system.monotonic);
        Self {
            tolerance_ns: tolerance.as_nanos() as i128,
            update_time: system.monotonic,
            node_offset_ns: offset_ns,
            previous_offset_ns: offset_ns,
            chain_offset_ns: None,
            tip_offset_ns: None,
            tip_arrival_time: system.monotonic,
            max_tip_age,
            step_budget_ns: MAX_CONFIRMED_STEP_NS,
            offset_before_steps_ns: None,
            is_start_disputed: false,
            confirmed_offset_ns: None,
            confirmation: TimeConfirmation::new(system.monotonic, max_tip_age),
        }
    }

    /// Continues with `offset_ns` of a previous run in this boot, if the wall clock has stepped
    /// forward since. A backward step needs no check, because it cannot move the chain's time.
    pub fn restore_offset(&mut self, offset_ns: i128) {
        self.confirmed_offset_ns = Some(offset_ns);
        if self.node_offset_ns - offset_ns > MAX_SLEWED_STEP_NS {
            (self.node_offset_ns, self.previous_offset_ns) = (offset_ns, offset_ns);
            self.is_start_disputed = true;
        }
    }

    pub fn get_offset_ns(&self) -> i128 {
        self.node_offset_ns
    }

    pub fn record_final_block(&mut self, system: Now, timestamp_ms: u64) {
        self.advance_time(system);
        let tip_offset_ns = compute_offset_ns(timestamp_ms, system.monotonic);
        let wall_offset_ns = compute_offset_ns(system.unix_ms, system.monotonic);
        let backward_step_ns = self.node_offset_ns - wall_offset_ns;
        // The quorum has undone a step from before this node's start, so older blocks are no bound.
        if (MAX_SLEWED_STEP_NS..=MAX_CONFIRMED_STEP_NS).contains(&backward_step_ns)
            && (-self.tolerance_ns..=MAX_SLEWED_STEP_NS).contains(&(wall_offset_ns - tip_offset_ns))
        {
            self.chain_offset_ns = None;
        }
        (self.tip_offset_ns, self.tip_arrival_time) = (Some(tip_offset_ns), system.monotonic);
        self.chain_offset_ns = self.chain_offset_ns.max(self.tip_offset_ns);
        let age_ns = self.node_offset_ns - tip_offset_ns;
        let age_ns = (age_ns >= -self.tolerance_ns).then_some(age_ns);
        self.confirmation.record_block(system.monotonic, age_ns);
        if self.confirmation.is_complete() {
            self.confirmed_offset_ns = Some(self.node_offset_ns);
        }
    }

    pub fn read_clock(&mut self, system: Now) -> ClockReading {
        self.advance_time(system);
        let wall_offset_ns = compute_offset_ns(system.unix_ms, system.monotonic);
        let initial_offset_ns = self.node_offset_ns;
        if self.is_behind() && self.is_nearer_to_chain(self.previous_offset_ns) {
            self.node_offset_ns = self.previous_offset_ns;
        }
        self.correct_unconfirmed_time(system.monotonic, wall_offset_ns);
        if self.reverts_confirmed_step(wall_offset_ns) {
            (self.node_offset_ns, self.previous_offset_ns) = (wall_offset_ns, wall_offset_ns);
            self.chain_offset_ns = self.chain_offset_ns.min(Some(wall_offset_ns));
        }
        // A proposer can add the tolerance to a timestamp, which must not justify a forward step.
        let is_allowed = wall_offset_ns < self.node_offset_ns || self.is_behind();
        if is_allowed && self.is_nearer_to_chain(wall_offset_ns) {
            if (wall_offset_ns - self.node_offset_ns).abs() > self.tolerance_ns {
                self.previous_offset_ns = self.node_offset_ns;
            }
            self.charge_step_budget(wall_offset_ns - self.node_offset_ns);
            self.node_offset_ns = wall_offset_ns;
        }
        if (self.node_offset_ns - initial_offset_ns).abs() > MAX_SLEWED_STEP_NS {
            self.confirmation.record_step(system.monotonic);
        }
        let unix_ns = system.monotonic.as_nanos() as i128 + self.node_offset_ns;
        let step_ns = wall_offset_ns - self.node_offset_ns;
        let is_step = step_ns.abs() > self.tolerance_ns;
        let arrival_age_ns = self.tip_offset_ns.map_or(0, |offset| self.node_offset_ns - offset);
        self.is_start_disputed &= step_ns > MAX_SLEWED_STEP_NS;
        ClockReading {
            unix_ms: round_to_ms(unix_ns).max(0) as u64,
            arrival_age_ms: round_to_ms(arrival_age_ns),
            is_behind: arrival_age_ns < -self.tolerance_ns,
            ignored_step_ms: if is_step { round_to_ms(step_ns) } else { 0 },
            step_policy: self.choose_step_policy(step_ns),
        }
    }

    fn choose_step_policy(&self, step_ns: i128) -> StepPolicy {
        let is_within_budget = self.is_within_step_budget(step_ns);
        if is_within_budget && self.update_time > self.tip_arrival_time + self.max_tip_age {
            StepPolicy::Accept { step_ms: round_to_ms(step_ns) as u64 }
        } else if self.is_start_disputed && !is_within_budget {
            StepPolicy::Abstain
        } else {
            StepPolicy::Ignore
        }
    }

    fn is_within_step_budget(&self, step_ns: i128) -> bool {
        MAX_SLEWED_STEP_NS < step_ns && step_ns <= self.step_budget_ns
    }

    fn charge_step_budget(&mut self, step_ns: i128) {
        if self.is_within_step_budget(step_ns) {
            if self.step_budget_ns == MAX_CONFIRMED_STEP_NS {
                self.offset_before_steps_ns = Some(self.node_offset_ns);
            }
            self.step_budget_ns -= step_ns;
        }
    }

    /// Returns whether the wall clock has undone a forward step. A quorum that kept the step would
    /// leave the chain's time ahead permanently.
    fn reverts_confirmed_step(&self, wall_offset_ns: i128) -> bool {
        wall_offset_ns < self.node_offset_ns - MAX_SLEWED_STEP_NS
            && (self.offset_before_steps_ns)
                .is_some_and(|offset_ns| wall_offset_ns >= offset_ns - self.tolerance_ns)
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
        self.step_budget_ns = (self.step_budget_ns + max_slew_ns).min(MAX_CONFIRMED_STEP_NS);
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

    /// Follows a forward step without a block that is ahead, which a chain that needs this node's
    /// vote cannot finalize. The limit is `confirmed_offset_ns`. Without one, the node's time is
    /// only an earlier reading of the same wall clock.
    fn correct_unconfirmed_time(&mut self, now: Duration, wall_offset_ns: i128) {
        let offset_ns = match self.confirmed_offset_ns {
            Some(confirmed_offset_ns) => confirmed_offset_ns.min(wall_offset_ns),
            None if self.confirmation.has_recent_match(now) => return,
            None => wall_offset_ns,
        };
        let step_ns = offset_ns - self.node_offset_ns;
        if step_ns > MAX_SLEWED_STEP_NS {
            if self.confirmed_offset_ns.is_none() {
                self.charge_step_budget(step_ns);
            }
            (self.node_offset_ns, self.previous_offset_ns) = (offset_ns, offset_ns);
        }
    }

    /// Returns `true` for every `offset_ns` if the node has no final block.
    fn is_nearer_to_chain(&self, offset_ns: i128) -> bool {
        self.chain_offset_ns.is_none_or(|chain_offset_ns| {
            offset_ns.abs_diff(chain_offset_ns) < self.node_offset_ns.abs_diff(chain_offset_ns)
        })
    }
}

fn compute_offset_ns(unix_ms: u64, monotonic: Duration) -> i128 {
    i128::from(unix_ms) * NANOSECONDS_PER_MS - monotonic.as_nanos() as i128
}

fn round_to_ms(duration_ns: i128) -> i64 {
    let duration_ms = (duration_ns + NANOSECONDS_PER_MS / 2).div_euclid(NANOSECONDS_PER_MS);
    duration_ms.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
