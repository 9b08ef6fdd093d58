//! Every delay of the protocol, as a multiple of the chain's network delay.

use std::time::Duration;

use dervanta_types::{Parameters, View};

use crate::roles::RANK_COUNT;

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
    /// Time between two sends of a vote, an aggregate, a share or a transaction.
    pub retry_interval: Duration,
    /// Time between two updates of a stream.
    pub stream_interval: Duration,
    /// Time for which a node that hears of a batch waits for the push before it pulls.
    pub push_timeout: Duration,
    /// Time between two status messages.
    pub status_interval: Duration,
    /// Time for which an entry node gathers transactions into one message.
    pub forward_interval: Duration,
    /// Time for which an aggregator gathers votes into one pairing check.
    pub aggregation_interval: Duration,
    /// Time after a row's first vote for which an aggregator waits for half of the row.
    pub first_report_timeout: Duration,
}

impl Timing {
    pub fn new(parameters: &Parameters) -> Self {
        let round_interval = Duration::from_millis(parameters.round_interval_ms);
        let network_delay = Duration::from_millis(parameters.network_delay_ms);
        Self {
            round_interval,
            network_delay,
            clock_tolerance: 2 * network_delay,
            stall_timeout: 2 * round_interval + 10 * network_delay,
            confirmed_stall_timeout: 4 * network_delay,
            retry_interval: 3 * network_delay,
            stream_interval: 4 * network_delay / 5,
            push_timeout: network_delay / 2,
            status_interval: network_delay / 2,
            forward_interval: network_delay / 12,
            aggregation_interval: network_delay / 12,
            first_report_timeout: network_delay / 2,
        }
    }

    /// Returns the time to a stream's next update. It shrinks towards the seal, because every vote
    /// waits for the transfer and the verification of what the last interval gathers.
    pub fn get_update_interval(&self, time_to_seal: Duration) -> Duration {
        if time_to_seal > self.stream_interval / 2 {
            self.stream_interval.min(time_to_seal * 2 / 3)
        } else {
            self.stream_interval
        }
    }
}

/// The deadlines of one view, on the monotonic clock.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ViewSchedule {
    /// Time between consecutive ranks. It grows with the view, up to three network delays.
    pub rank_delay: Duration,
    /// A stream that is silent for this long no longer holds back worse ranks.
    pub silence_timeout: Duration,
    /// Turn of rank 0.
    pub start: Duration,
    /// The round's end, when a proposer seals its block.
    pub seal_time: Duration,
    /// No stream holds back worse ranks beyond this.
    pub hold_deadline: Duration,
    /// Expiry of the view timer. It leaves the worst rank time to reach finality.
    pub skip_deadline: Duration,
}

impl ViewSchedule {
    /// `awaits_commit` delays the proposers, for a commit certificate from the previous view.
    pub fn new(
        timing: &Timing,
        view: View,
        entry_time: Duration,
        round_end: Duration,
        awaits_commit: bool,
    ) -> Self {
        let rank_delay = timing.network_delay * (2 + view.0.min(4)) / 2;
        let start = entry_time + if awaits_commit { 4 * rank_delay } else { Duration::ZERO };
        // A late view still leaves time to forward and stream transactions. With too little, an
        // overloaded network would finalize nearly empty blocks and never drain its backlog.
        let seal_time = round_end.max(start + (2 * rank_delay).max(timing.round_interval / 2));
        let hold_deadline = seal_time + 3 * rank_delay;
        let skip_deadline = hold_deadline + (RANK_COUNT as u32 + 6) * rank_delay;
        let silence_timeout = 3 * rank_delay;
        Self { rank_delay, silence_timeout, start, seal_time, hold_deadline, skip_deadline }
    }

    /// Shortens the view timer, because two notarizations may have split the prepare votes.
    pub fn shorten_timer(&mut self, now: Duration) {
        self.skip_deadline = self.skip_deadline.min(now + 4 * self.rank_delay);
    }
}
