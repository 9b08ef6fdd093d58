//! The times of a block. `docs/spec/time.md` specifies the rules.
//!
//! A pause of the chain and a wrong step of its clocks look the same, so the ledger does not judge
//! a jump of the timestamp. It delays the irreversible effects, and lets a later block undo the jump,
//! unless validators attest that their monotonic clocks have measured it.

use std::sync::Arc;

use dervanta_crypto::merkle::MerkleRoot;
use serde::{Deserialize, Serialize};

use crate::{
    ExtensionParameter, GenesisHeader, Height, LANE_COUNT, LaneBatch, LaneSegment,
    MAX_SALE_DELAY_MS, Parameters, ProtocolVersion, RootKind, StateStatement, StateSummary,
    compute_list_root,
};

/// Time that delayed purchases get to reach their draws, after a gap or a congested block.
pub const CLOSING_GRACE_MS: u64 = 10_000;
const DEFAULT_JUMP_HOLD_MS: u64 = 3_600_000;
const MIN_JUMP_THRESHOLD_MS: u64 = 30_000;

impl RootKind {
    /// The [`TimeDeferrals`] as one leaf, unless there are none.
    pub const TIME_DEFERRALS: Self = Self(2);
}

impl Parameters {
    /// Returns [`ExtensionParameter::JUMP_HOLD_LENGTH`], by default an hour of rounds.
    pub fn get_jump_hold_length(&self) -> u64 {
        let parameter = ExtensionParameter::JUMP_HOLD_LENGTH;
        let default_length = self.count_rounds(DEFAULT_JUMP_HOLD_MS).min(*parameter.range.end());
        self.extension.get_value(&parameter).unwrap_or(default_length)
    }

    /// Returns the distance from the end of a round beyond which a timestamp is a jump.
    ///
    /// It exceeds the backdating that validators tolerate: 58 network delays in the slowest view,
    /// and 24 at the start of a round. A faulty proposer therefore cannot cause so long a fall.
    pub fn get_jump_threshold_ms(&self) -> u64 {
        let delay_ms = self.network_delay_ms;
        MIN_JUMP_THRESHOLD_MS.max(60 * delay_ms).max(self.round_interval_ms + 30 * delay_ms)
    }

    /// Returns the distance below the end of a round beyond which a timestamp is a fall.
    fn get_fall_threshold_ms(&self, version: ProtocolVersion) -> u64 {
        if version.permits_short_falls() {
            self.round_interval_ms + 8 * self.network_delay_ms
        } else {
            self.get_jump_threshold_ms()
        }
    }
}

impl StateSummary {
    /// Returns the confirmed time of this state, which `statement` certifies.
    pub fn get_confirmed_time_ms(&self, statement: &StateStatement) -> u64 {
        let extension = self.extension.as_ref().filter(|_| statement.height > Height(0));
        extension.map_or(statement.timestamp_ms, |extension| extension.confirmed_time_ms)
    }

    /// Returns [`ChainTime::get_lock_time_ms`] of this state, which `statement` certifies.
    pub fn get_lock_time_ms(&self, statement: &StateStatement) -> u64 {
        let roots = self.extension.as_ref().map_or(&[][..], |extension| &extension.roots);
        if ProtocolVersion::from_roots(roots).locks_bonds_by_timestamp() {
            statement.timestamp_ms
        } else {
            self.get_confirmed_time_ms(statement)
        }
    }
}

/// The part of a rise of the timestamp that is not confirmed yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct HeldJump {
    /// The first block that confirms it.
    release_height: Height,
    duration_ms: u64,
}

/// A period in which the closing time is below the confirmed time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct GracePeriod {
    /// Below this timestamp, no draw closes that can still sell tickets.
    gap_end_ms: u64,
    /// Below this timestamp, draws close [`CLOSING_GRACE_MS`] late.
    congestion_end_ms: u64,
    closing_time_ms: u64,
}

/// The state that keeps the confirmed time and the closing time below the timestamp.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeDeferrals {
    /// The oldest is first.
    held_jumps: Vec<HeldJump>,
    grace_period: Option<GracePeriod>,
}

impl TimeDeferrals {
    /// Returns the root of [`RootKind::TIME_DEFERRALS`].
    pub fn compute_root(&self) -> MerkleRoot {
        compute_list_root((*self != Self::default()).then_some(self).as_slice())
    }

    fn sum_jumps_ms(&self) -> u64 {
        self.held_jumps.iter().fold(0, |sum_ms, jump| sum_ms.saturating_add(jump.duration_ms))
    }

    /// Subtracts `shortfall_ms` from the jumps, the newest first.
    fn cancel_jumps(&mut self, shortfall_ms: u64) {
        shorten_jumps(self.held_jumps.iter_mut().rev(), shortfall_ms);
        self.held_jumps.retain(|jump| jump.duration_ms > 0);
    }

    /// Shortens the jumps, the oldest first, until their sum is at most `max_sum_ms`.
    fn confirm_jumps(&mut self, max_sum_ms: u64) {
        let excess_ms = self.sum_jumps_ms().saturating_sub(max_sum_ms);
        shorten_jumps(self.held_jumps.iter_mut(), excess_ms);
        self.held_jumps.retain(|jump| jump.duration_ms > 0);
    }
}

fn shorten_jumps<'a>(jumps: impl Iterator<Item = &'a mut HeldJump>, mut total_ms: u64) {
    for jump in jumps {
        let part_ms = jump.duration_ms.min(total_ms);
        jump.duration_ms -= part_ms;
        total_ms -= part_ms;
    }
}

/// Returns whether a block's `segments` and their `batches` show that entries are late: scheduled
/// lanes have failed them, a lane is full, or a producer has not drained its backlog.
pub fn is_block_congested(
    parameters: &Parameters,
    segments: &[LaneSegment],
    batches: &[Arc<LaneBatch>],
) -> bool {
    let max_weight = u64::from(parameters.max_block_bytes) * 3 / (4 * LANE_COUNT as u64);
    (segments.iter())
        .any(|segment| segment.term.is_standby() || u64::from(segment.weight) > max_weight)
        || (batches.chunk_by(|left, right| left.header.term == right.header.term))
            .any(|chain| chain.last().is_some_and(|batch| batch.header.has_backlog()))
}

/// The timestamp, the confirmed time and the closing time of one block.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ChainTime {
    timestamp_ms: u64,
    /// `None` at genesis and before protocol version 4.
    deferrals: Option<TimeDeferrals>,
    /// Whether this is the genesis of a relaunch, which has draws and expiring records.
    is_relaunch: bool,
}

impl ChainTime {
    /// Returns the time of a block before protocol version 4.
    pub fn new(timestamp_ms: u64) -> Self {
        Self { timestamp_ms, ..Self::default() }
    }

    /// Returns the time of height 0.
    pub fn from_genesis(genesis: &GenesisHeader) -> Self {
        Self { is_relaunch: !genesis.previous_chains.is_empty(), ..Self::new(genesis.timestamp_ms) }
    }

    /// Returns the time of a block whose state holds `deferrals`.
    pub fn from_deferrals(timestamp_ms: u64, deferrals: TimeDeferrals) -> Self {
        Self { deferrals: Some(deferrals), ..Self::new(timestamp_ms) }
    }

    /// Returns what the state stores besides the timestamp.
    pub fn get_deferrals(&self) -> Option<&TimeDeferrals> {
        self.deferrals.as_ref()
    }

    /// Returns the timestamp less all held jumps. It rises by at least a round in each block.
    pub fn get_confirmed_time_ms(&self) -> u64 {
        self.timestamp_ms.saturating_sub(self.sum_held_jumps_ms())
    }

    /// Returns the distance from the confirmed time to the timestamp.
    pub fn sum_held_jumps_ms(&self) -> u64 {
        self.deferrals.as_ref().map_or(0, TimeDeferrals::sum_jumps_ms)
    }

    /// Returns the time by which draws close: the confirmed time, except in a grace period.
    pub fn get_closing_time_ms(&self) -> u64 {
        let period = self.deferrals.as_ref().and_then(|deferrals| deferrals.grace_period);
        period.map_or_else(|| self.get_confirmed_time_ms(), |period| period.closing_time_ms)
    }

    /// Returns the time from which the keys and the checkpoint of this block of `version` age. The
    /// bonds of its validators and groups stay locked for an evidence period from then.
    pub fn get_lock_time_ms(&self, version: ProtocolVersion) -> u64 {
        if version.locks_bonds_by_timestamp() {
            self.timestamp_ms
        } else {
            self.get_confirmed_time_ms()
        }
    }

    /// Returns the lowest timestamp from `clock_ms` on that is valid for a next block of `version`.
    pub fn select_next_timestamp_ms(
        &self,
        parameters: &Parameters,
        version: ProtocolVersion,
        clock_ms: u64,
    ) -> u64 {
        let interval_ms = parameters.round_interval_ms;
        let timestamp_ms = clock_ms.max(self.get_confirmed_time_ms().saturating_add(interval_ms));
        let round_end_ms = self.timestamp_ms.saturating_add(interval_ms);
        let is_fall =
            round_end_ms.saturating_sub(timestamp_ms) > parameters.get_fall_threshold_ms(version);
        if is_fall { timestamp_ms } else { timestamp_ms.max(round_end_ms) }
    }

    /// Returns whether `timestamp_ms` exceeds the end of the next round by more than the threshold.
    pub fn is_jump(&self, parameters: &Parameters, timestamp_ms: u64) -> bool {
        let round_end_ms = self.timestamp_ms.saturating_add(parameters.round_interval_ms);
        timestamp_ms.saturating_sub(round_end_ms) > parameters.get_jump_threshold_ms()
    }

    /// Returns whether a next block of `version` may have `timestamp_ms`.
    pub fn permits_next_timestamp(
        &self,
        parameters: &Parameters,
        version: ProtocolVersion,
        timestamp_ms: u64,
    ) -> bool {
        self.select_next_timestamp_ms(parameters, version, timestamp_ms) == timestamp_ms
    }

    /// Returns whether `timestamp_ms` is a fall that backdating could explain, because `clock_ms`
    /// shows no correction since this block.
    ///
    /// The rise after such a fall would be confirmed, so it would release a part of a held jump.
    pub fn is_unfounded_fall(
        &self,
        parameters: &Parameters,
        timestamp_ms: u64,
        clock_ms: u64,
    ) -> bool {
        let round_end_ms = self.timestamp_ms.saturating_add(parameters.round_interval_ms);
        // This block was at most 2 delays ahead of a clock that is within 2 delays of `clock_ms`.
        let is_corrected =
            clock_ms.saturating_add(4 * parameters.network_delay_ms) < self.timestamp_ms;
        (1..=parameters.get_jump_threshold_ms())
            .contains(&round_end_ms.saturating_sub(timestamp_ms))
            && !is_corrected
    }

    /// Returns the time of the next block, which has `version`, `height` and `timestamp_ms`.
    /// `is_congested` is its result of [`is_block_congested`]. `attested_time_ms` is a time that
    /// earlier blocks prove to have passed, and 0 before protocol version 5.
    #[must_use]
    pub fn compute_next_time(
        &self,
        parameters: &Parameters,
        version: ProtocolVersion,
        height: Height,
        timestamp_ms: u64,
        is_congested: bool,
        attested_time_ms: u64,
    ) -> Self {
        if !version.has_confirmed_time() {
            return Self::new(timestamp_ms);
        }
        let round_end_ms = self.timestamp_ms.saturating_add(parameters.round_interval_ms);
        let excess_ms = timestamp_ms.saturating_sub(round_end_ms);
        let shortfall_ms = round_end_ms.saturating_sub(timestamp_ms);
        let threshold_ms = parameters.get_jump_threshold_ms();

        let mut deferrals = self.deferrals.clone().unwrap_or_default();
        deferrals.cancel_jumps(shortfall_ms);
        deferrals.held_jumps.retain(|jump| jump.release_height > height);
        let mut duration_ms = excess_ms;
        let age_ms = timestamp_ms.saturating_sub(self.get_confirmed_time_ms());
        let max_key_age_ms = parameters.get_max_key_age_ms();
        let holds_any_jump = version.locks_bonds_by_timestamp();
        if age_ms > max_key_age_ms && height == Height(1) && !(holds_any_jump && self.is_relaunch) {
            // A testnet's genesis has a fixed date, and its draws must close on time from the start.
            duration_ms = 0;
        } else if age_ms > max_key_age_ms && !holds_any_jump {
            // Keys age from the confirmed time, so holding everything would expire new ones.
            deferrals.held_jumps.clear();
            duration_ms =
                age_ms.saturating_sub(parameters.round_interval_ms).min(max_key_age_ms / 2);
        }
        if duration_ms > threshold_ms {
            let release_height = Height(height.0 + parameters.get_jump_hold_length());
            deferrals.held_jumps.push(HeldJump { release_height, duration_ms });
        }
        deferrals.confirm_jumps(timestamp_ms.saturating_sub(attested_time_ms));

        let is_gap = excess_ms > parameters.get_close_tolerance_ms()
            || shortfall_ms > parameters.get_fall_threshold_ms(version);
        let parent_period = deferrals.grace_period.take().unwrap_or_default();
        let max_end_ms = timestamp_ms.saturating_add(CLOSING_GRACE_MS);
        // The backlog of a pause can take longer than one grace period to drain.
        let is_draining = is_congested && timestamp_ms < parent_period.gap_end_ms;
        let [gap_end_ms, congestion_end_ms] = [
            (is_gap || is_draining, parent_period.gap_end_ms),
            (is_congested, parent_period.congestion_end_ms),
        ]
        .map(|(is_renewed, end_ms)| if is_renewed { max_end_ms } else { end_ms.min(max_end_ms) })
        .map(|end_ms| if timestamp_ms < end_ms { end_ms } else { 0 });
        let mut next = Self::from_deferrals(timestamp_ms, deferrals);
        let closing_time_ms = if gap_end_ms > 0 {
            // A draw that can sell nothing more still closes, or repeated gaps would keep it open.
            let sale_duration_ms = MAX_SALE_DELAY_MS + 1 - parameters.get_close_tolerance_ms();
            timestamp_ms.saturating_sub(sale_duration_ms).min(next.get_confirmed_time_ms())
        } else if congestion_end_ms > 0 {
            timestamp_ms.saturating_sub(CLOSING_GRACE_MS).min(next.get_confirmed_time_ms())
        } else {
            return next;
        };
        let closing_time_ms = closing_time_ms.max(self.get_closing_time_ms());
        next.deferrals.get_or_insert_default().grace_period =
            Some(GracePeriod { gap_end_ms, congestion_end_ms, closing_time_ms });
        next
    }
}

#[cfg(test)]
mod tests;
