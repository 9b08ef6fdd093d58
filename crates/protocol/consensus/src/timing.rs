//! Every delay of the protocol, as a multiple of the chain's network delay.

use std::time::Duration;

use dervanta_types::{Parameters, View};

use crate::caution::CAUTION_DELAY_COUNT;
use crate::ranks::{PUBLIC_RANK_COUNT, RANK_COUNT};

const RECOVERY_VIEW_PERIOD: u32 = 4;
/// The rank delay grows only after this view, since faulty proposers can split the first few.
const LAST_FAST_VIEW: u32 = 3;
/// A snapshot's anchor is proven by a survey, whose timeouts do not shrink with the round.
const MIN_CLAIM_TIMEOUT: Duration = Duration::from_secs(15);
/// An observer may have a single source, which reads only 1,000 frames a second from a guest.
const MIN_STATUS_INTERVAL: Duration = Duration::from_millis(5);

/// Returns whether `view` has no inclusion rule, and only its rank 0 names lanes. A height therefore
/// ends even if no batch can travel between correct nodes.
pub(crate) fn is_recovery_view(view: View) -> bool {
    view.get_next().0.is_multiple_of(RECOVERY_VIEW_PERIOD)
}

/// Delays that are the same in every view.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    pub round_interval: Duration,
    /// Time within which a broadcast normally reaches every node.
    pub network_delay: Duration,
    /// How far a timestamp may be ahead of the local clock.
    pub clock_tolerance: Duration,
    /// Time without a final block after which an unfenced node falls back on its safety log.
    pub stall_timeout: Duration,
    /// The same, once neighbours confirm an older stall. They have sent their certificates by then.
    pub confirmed_stall_timeout: Duration,
    /// Time for which an unfenced node waits for proof after a peer has claimed to be ahead.
    pub claim_timeout: Duration,
    /// Time between two sends of a vote, an aggregate or a share.
    pub retry_interval: Duration,
    /// Time for which a share or vote is unanswered before a node volunteers, and between its draws.
    pub volunteer_period: Duration,
    /// Time for which a volunteer is a recipient.
    pub offer_lifetime: Duration,
    /// Time after an overdue share or vote for which a node keeps volunteering.
    pub suspicion_duration: Duration,
    /// Time between two status messages.
    pub status_interval: Duration,
    /// Time for which an aggregator gathers votes into one pairing check.
    pub aggregation_interval: Duration,
    /// Time after a row's first vote for which an aggregator waits for half of the row.
    pub first_report_timeout: Duration,
}

impl Timing {
    pub fn new(parameters: &Parameters) -> Self {
        let round_interval = Duration::from_millis(parameters.round_interval_ms);
        let network_delay = Duration::from_millis(parameters.network_delay_ms);
        let stall_timeout = 2 * round_interval + 10 * network_delay;
        Self {
            round_interval,
            network_delay,
            clock_tolerance: 2 * network_delay,
            stall_timeout,
            confirmed_stall_timeout: 4 * network_delay,
            claim_timeout: stall_timeout.max(MIN_CLAIM_TIMEOUT),
            retry_interval: 3 * network_delay,
            volunteer_period: 2 * network_delay,
            offer_lifetime: 4 * network_delay,
            suspicion_duration: 4 * round_interval + 40 * network_delay,
            status_interval: (network_delay / 2).max(MIN_STATUS_INTERVAL),
            aggregation_interval: network_delay / 12,
            first_report_timeout: network_delay / 2,
        }
    }
}

/// What the proposers of a view wait for, besides the round's end.
#[derive(Debug, Clone, Copy)]
pub(crate) enum ViewDelay {
    None,
    /// The commit certificate of the previous view.
    Commit,
    /// The notarization of the block that is carried over from view 0.
    CarriedBlock,
    /// The restart fences, which no lane carries after a mass restart.
    Fences,
}

/// The deadlines of one view, on the monotonic clock.
#[derive(Debug, Clone, Copy)]
pub struct ViewSchedule {
    /// Time between consecutive turns. It grows with the view, up to three network delays.
    pub rank_delay: Duration,
    /// Time in which every node can fetch the batches that a correct proposer names.
    pub hold_duration: Duration,
    /// Time after a share from which a member also signs a better proposal.
    pub share_interval: Duration,
    /// A fresh proposal whose timestamp is older than this is backdated.
    pub max_proposal_age: Duration,
    /// No validator signs or prepares a fresh proposal that is older than this. It exceeds the time
    /// from rank 0's proposal to the end of the view by twice the clock tolerance.
    pub max_signable_age: Duration,
    /// A complete proposal covers the batches that were verified before this.
    pub inclusion_cutoff: Duration,
    /// Until then, rank 0's notarization goes only to the vote collectors.
    pub(crate) notarization_relay_time: Duration,
    /// Expiry of the view timer. It leaves the worst rank time to reach finality.
    pub skip_deadline: Duration,
    /// When rank 0 proposes.
    seal_time: Duration,
    /// The turn of rank 0.
    first_turn_time: Duration,
}

impl ViewSchedule {
    pub(crate) fn new(
        timing: &Timing,
        view: View,
        entry_time: Duration,
        round_end: Duration,
        delay: ViewDelay,
    ) -> Self {
        let rank_delay =
            timing.network_delay * (2 + view.0.saturating_sub(LAST_FAST_VIEW).min(4)) / 2;
        let is_carried = matches!(delay, ViewDelay::CarriedBlock);
        let delay = match delay {
            ViewDelay::None => Duration::ZERO,
            ViewDelay::Commit => 4 * rank_delay,
            ViewDelay::CarriedBlock => 2 * rank_delay,
            ViewDelay::Fences => (2 * rank_delay).max(timing.round_interval / 2),
        };
        let seal_time = round_end.max(entry_time + delay);
        // What a proposal can lack is at most a lane's window, which grows with the round.
        let hold_duration = timing.round_interval.clamp(rank_delay * 3 / 2, 3 * rank_delay);
        // With short rounds the group is not known in time to give a batch to its members alone.
        let inclusion_age =
            if is_recovery_view(view) { Duration::MAX } else { hold_duration.max(2 * rank_delay) };
        let last_turn_time = seal_time + count_rank_delays(RANK_COUNT - 1) * rank_delay;
        let skip_deadline = last_turn_time + 10 * rank_delay;
        Self {
            rank_delay,
            hold_duration,
            share_interval: rank_delay * 3 / 5,
            max_proposal_age: timing.clock_tolerance + 6 * rank_delay,
            max_signable_age: skip_deadline - seal_time + 2 * timing.clock_tolerance,
            inclusion_cutoff: seal_time.saturating_sub(inclusion_age),
            notarization_relay_time: seal_time + timing.network_delay,
            skip_deadline,
            seal_time,
            first_turn_time: if is_carried { seal_time } else { Duration::ZERO },
        }
    }

    /// Returns the time from which members sign a complete proposal of `rank`.
    pub fn get_turn_time(&self, rank: usize) -> Duration {
        match rank {
            0 => self.first_turn_time,
            _ => self.seal_time + count_rank_delays(rank) * self.rank_delay,
        }
    }

    /// Returns when `rank` proposes, so that its proposal is everywhere at its turn.
    pub fn get_proposal_time(&self, rank: usize) -> Duration {
        self.get_turn_time(rank).saturating_sub(self.rank_delay * 3 / 5).max(self.seal_time)
    }

    /// Returns until when a complete proposal of `rank` holds back worse ones, which is also the
    /// turn of an incomplete or backdated one.
    pub fn get_hold_deadline(&self, rank: usize) -> Duration {
        self.get_proposal_time(rank) + self.hold_duration
    }

    /// Returns the age from which a cautious proposer names a batch that it has not verified.
    pub(crate) fn get_caution_delay(&self) -> Duration {
        CAUTION_DELAY_COUNT * self.rank_delay
    }

    /// Lets the view timer expire by `time`.
    pub(crate) fn expire_timer(&mut self, time: Duration) {
        self.skip_deadline = self.skip_deadline.min(time);
    }

    /// Shortens the view timer, because the prepare votes may be split between two blocks. With
    /// one notarization they are usually not, so they get the time to form a certificate.
    pub(crate) fn shorten_timer(&mut self, now: Duration, notarization_count: usize) {
        let delay = if notarization_count > 1 { Duration::ZERO } else { self.rank_delay };
        self.expire_timer(now + delay);
    }
}

/// Returns the turn of `rank`, which is above 0. The public ranks share the first.
fn count_rank_delays(rank: usize) -> u32 {
    1 + (rank + 1).saturating_sub(PUBLIC_RANK_COUNT) as u32
}
