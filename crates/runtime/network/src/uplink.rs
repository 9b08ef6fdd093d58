//! The estimate of the uplink's rate. It does no I/O.
//!
//! A queue at the uplink does not show its rate, since any burst causes one. The delivered rate is
//! the uplink's only while the demand is continuous, so both must hold for the estimate to fall.
//! The sockets of clients are not sampled, so their demand counts as continuous if the queue stands.

use std::{mem::take, time::Duration};

use dervanta_overlay::DEFAULT_UPLINK_BYTES_PER_SECOND;
use tokio::time::Instant;

/// Least duration of a [`LinkSample`], and of the window that joins those of all links.
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// A link that sends less in a window gives no sample, because its acknowledgements are delayed.
const MIN_SAMPLE_BYTES: u64 = 4 << 10;
/// Fewer links cannot distinguish the uplink from the peers.
const MIN_LINK_COUNT: usize = 3;
const CONGESTED_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// A queue is *standing* once most links have had it in this many consecutive windows.
const STANDING_WINDOW_COUNT: u32 = 4;
/// While it stands, the uplink is measured again after this many windows.
const RECHECK_WINDOW_COUNT: u32 = 20;
/// The estimate rises only while most links have a lower queue delay.
const IDLE_QUEUE_DELAY: Duration = Duration::from_millis(15);
/// 2 Mbit/s.
const MIN_BYTES_PER_SECOND: u64 = 250_000;
/// A burst cannot resolve a higher rate: 50 Mbit/s.
const MAX_BURST_BYTES_PER_SECOND: u64 = 6_250_000;
/// A lower rate counts after this many bursts, if the three fastest agree within a quarter.
const MIN_BURST_COUNT: usize = 5;
const MAX_BURST_COUNT: usize = 8;
const MIN_LONG_ROUND_TRIP: Duration = Duration::from_millis(64);
/// Clients are limited for this time after a fast uplink has had a queue.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(30);
/// An estimate below the default lasts this long after the last sign of congestion. Without roles,
/// the node sends too little to raise it. The time doubles with each expiry that proves wrong.
const MIN_ESTIMATE_LIFETIME: Duration = Duration::from_secs(30);
const MAX_ESTIMATE_LIFETIME: Duration = Duration::from_secs(480);
/// Exceeds two of the longest intervals between bursts, so a node that can send them relies on those.
const BURST_LIFETIME: Duration = Duration::from_secs(600);
/// The part of the uplink for peers and clients together. The rest is for packet headers.
const PAYLOAD_PERCENT: u64 = 86;
/// The part that clients keep, so that admitted transactions get their receipts.
const MIN_CLIENT_PERCENT: u64 = 10;

/// What the kernel reports about one connection.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TcpStatus {
    /// The smoothed round trip minus the lowest one.
    pub queue_delay: Duration,
    /// Total since the start of the connection.
    pub retransmission_count: u32,
}

/// The traffic of one connection in one window.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkSample {
    sent_bytes: u64,
    /// Whether data waited for the socket all the time.
    is_backlogged: bool,
    has_retransmitted: bool,
    queue_delay: Duration,
}

/// Produces the samples of one connection.
pub(crate) struct LinkMeter {
    start_time: Instant,
    retransmission_count: u32,
    pub sent_bytes: u64,
    /// Whether the socket has taken everything at some time since `start_time`.
    was_drained: bool,
}

impl LinkMeter {
    pub fn new(now: Instant) -> Self {
        Self { start_time: now, retransmission_count: 0, sent_bytes: 0, was_drained: true }
    }

    /// Returns a sample at the end of a window. `is_drained` is the socket's current state.
    pub fn poll_sample(
        &mut self,
        now: Instant,
        is_drained: bool,
        read_status: impl FnOnce() -> TcpStatus,
    ) -> Option<LinkSample> {
        self.was_drained |= is_drained;
        if now < self.start_time + WINDOW_DURATION {
            return None;
        }
        self.start_time = now;
        let is_backlogged = !std::mem::replace(&mut self.was_drained, is_drained);
        let sent_bytes =
            Some(take(&mut self.sent_bytes)).filter(|&size| size >= MIN_SAMPLE_BYTES)?;
        let TcpStatus { queue_delay, retransmission_count } = read_status();
        let has_retransmitted = retransmission_count != self.retransmission_count;
        self.retransmission_count = retransmission_count;
        Some(LinkSample { sent_bytes, is_backlogged, has_retransmitted, queue_delay })
    }
}

pub(crate) struct UplinkEstimator {
    bytes_per_second: u64,
    /// The configured limit.
    pub max_bytes_per_second: u64,
    window_start: Instant,
    samples: Vec<LinkSample>,
    /// The delivered rates of the last windows, newest first.
    delivered_rates: [u64; 4],
    was_saturated: bool,
    /// Number of consecutive windows in which most links had a queue, and clients most bytes.
    queued_window_count: u32,
    /// The rates of the bursts since the last saturation or fast burst, oldest first.
    burst_rates: Vec<u64>,
    /// Number of bursts since the start or the last saturation.
    burst_count: u32,
    /// Whether a burst has shown a high rate, and no saturation has followed.
    is_fast: bool,
    /// When the default replaces a lower estimate, and the lifetime from which that follows.
    expiry: (Instant, Duration),
    /// When the estimate last expired. The default then counts as measured.
    last_expiry_time: Option<Instant>,
    /// What clients have been sent in the current window.
    pub client_bytes: u64,
    /// The end and the delivered rate of the last window in which the uplink had a queue.
    last_congestion: Option<(Instant, u64)>,
    /// The time and the value of the last reading of the bytes sent to peers.
    peer_reading: (Instant, u64),
    peer_bytes_per_second: u64,
}

impl UplinkEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: DEFAULT_UPLINK_BYTES_PER_SECOND,
            max_bytes_per_second: u64::MAX,
            window_start: now,
            samples: Vec::new(),
            delivered_rates: [0; _],
            was_saturated: false,
            queued_window_count: 0,
            burst_rates: Vec::new(),
            burst_count: 0,
            is_fast: false,
            expiry: (now + MIN_ESTIMATE_LIFETIME, MIN_ESTIMATE_LIFETIME),
            last_expiry_time: None,
            client_bytes: 0,
            last_congestion: None,
            peer_reading: (now, 0),
            peer_bytes_per_second: 0,
        }
    }

    pub fn get_bytes_per_second(&self) -> u64 {
        self.bytes_per_second.max(MIN_BYTES_PER_SECOND).min(self.max_bytes_per_second)
    }

    pub fn is_measured(&self) -> bool {
        self.is_fast
            || self.last_expiry_time.is_some()
            || self.get_bytes_per_second() != DEFAULT_UPLINK_BYTES_PER_SECOND
    }

    /// Restores the default estimate if nothing has confirmed a lower one for its lifetime. A node
    /// without peers has no chance to observe its uplink.
    pub fn poll_expiry(&mut self, now: Instant, has_peers: bool) {
        if !has_peers {
            return self.postpone_expiry(now, Duration::ZERO);
        }
        let (expiry_time, lifetime) = &mut self.expiry;
        if now < *expiry_time {
            return;
        }
        if self.bytes_per_second < DEFAULT_UPLINK_BYTES_PER_SECOND {
            self.bytes_per_second = DEFAULT_UPLINK_BYTES_PER_SECOND;
            *lifetime = MAX_ESTIMATE_LIFETIME.min(2 * *lifetime);
            self.last_expiry_time = Some(now);
        } else if now > *self.last_expiry_time.get_or_insert(now) + MAX_ESTIMATE_LIFETIME {
            *lifetime = MIN_ESTIMATE_LIFETIME;
        }
    }

    fn postpone_expiry(&mut self, now: Instant, min_lifetime: Duration) {
        let (expiry_time, lifetime) = &mut self.expiry;
        *expiry_time = (now + min_lifetime.max(*lifetime)).max(*expiry_time);
    }

    /// Returns the rate that peers, which have been sent `peer_bytes` in total, leave to clients.
    ///
    /// It is `None` while the estimate is only a lower bound. Clients can need far more than peers, whose
    /// traffic would then never raise the estimate.
    pub fn compute_spare_rate(&mut self, now: Instant, peer_bytes: u64) -> Option<u64> {
        let duration = now.saturating_duration_since(self.peer_reading.0);
        if duration >= WINDOW_DURATION / 2 {
            let new_bytes = peer_bytes.saturating_sub(self.peer_reading.1);
            self.peer_bytes_per_second = (new_bytes as f64 / duration.as_secs_f64()) as u64;
            self.peer_reading = (now, peer_bytes);
        }
        let rate = self.get_bytes_per_second();
        let rate = match self.last_congestion {
            _ if rate < DEFAULT_UPLINK_BYTES_PER_SECOND => rate,
            Some((time, delivered_rate)) if now < time + CONGESTION_TIMEOUT => {
                rate.max(delivered_rate).min(self.max_bytes_per_second)
            }
            _ => Some(self.max_bytes_per_second).filter(|&limit| limit != u64::MAX)?,
        };
        let spare_rate = (rate / 100 * PAYLOAD_PERCENT).saturating_sub(self.peer_bytes_per_second);
        Some(spare_rate.max(rate / 100 * MIN_CLIENT_PERCENT))
    }

    pub fn add_sample(&mut self, now: Instant, sample: LinkSample) {
        let duration = now.saturating_duration_since(self.window_start);
        if duration >= WINDOW_DURATION {
            self.window_start = now;
            self.finish_window(duration);
        }
        self.samples.push(sample);
    }

    fn finish_window(&mut self, duration: Duration) {
        let samples = take(&mut self.samples);
        let holds_for_most = |predicate: fn(&&LinkSample) -> bool| {
            samples.len() >= MIN_LINK_COUNT
                && 2 * samples.iter().filter(predicate).count() > samples.len()
        };
        let sent_bytes: u64 = samples.iter().map(|link| link.sent_bytes).sum();
        let backlogged_bytes: u64 =
            samples.iter().filter(|link| link.is_backlogged).map(|link| link.sent_bytes).sum();
        let total_bytes = sent_bytes + take(&mut self.client_bytes);
        let delivered_rate = (total_bytes as f64 / duration.as_secs_f64()) as u64;
        self.delivered_rates.rotate_right(1);
        self.delivered_rates[0] = delivered_rate;

        // Peers that read slowly can hold most bytes, but not most links.
        let is_congested = holds_for_most(|link| {
            link.has_retransmitted || link.queue_delay >= CONGESTED_QUEUE_DELAY
        });
        let is_saturated = is_congested && 2 * backlogged_bytes > sent_bytes;
        let rate = self.get_bytes_per_second();
        if is_congested && delivered_rate > rate / 4 {
            self.last_congestion = Some((self.window_start, delivered_rate));
        }
        if is_saturated || (is_congested && delivered_rate > rate / 4) {
            self.postpone_expiry(self.window_start, Duration::ZERO);
        }
        let used_rate =
            if rate < DEFAULT_UPLINK_BYTES_PER_SECOND { rate / 3 } else { rate * 2 / 3 };
        let has_client_queue = total_bytes > 2 * sent_bytes
            && holds_for_most(|link| link.queue_delay >= CONGESTED_QUEUE_DELAY);
        self.queued_window_count = if has_client_queue { self.queued_window_count + 1 } else { 0 };
        if is_saturated && self.was_saturated {
            self.bytes_per_second = delivered_rate.midpoint(self.delivered_rates[1]);
            self.restart_bursts();
        } else if self.queued_window_count % RECHECK_WINDOW_COUNT == STANDING_WINDOW_COUNT {
            // No burst is sent at such a load, and losses show that the queue overflows.
            if delivered_rate > rate / 2 && holds_for_most(|link| link.has_retransmitted) {
                self.bytes_per_second =
                    rate.min(self.delivered_rates.into_iter().fold(0, u64::max));
            }
            self.restart_bursts();
        } else if !is_saturated
            && delivered_rate >= used_rate
            && holds_for_most(|link| link.queue_delay < IDLE_QUEUE_DELAY)
        {
            self.bytes_per_second = rate + rate / 8;
        }
        self.was_saturated = is_saturated;
    }

    fn restart_bursts(&mut self) {
        (self.burst_rates, self.burst_count, self.is_fast) = (Vec::new(), 0, false);
    }

    /// Returns the least time between two bursts, or `None` while none is useful.
    pub fn get_burst_interval(&self, now: Instant) -> Option<Duration> {
        let is_busy = now < self.window_start + 2 * WINDOW_DURATION
            && self.delivered_rates[0] > self.get_bytes_per_second() / 2;
        let exponent = self.burst_count.saturating_sub(MAX_BURST_COUNT as u32).min(8);
        (!self.is_fast && !is_busy).then(|| Duration::from_secs(1 << exponent))
    }

    /// Records the result of [`compute_burst_rate`].
    ///
    /// A busy processor or a slow peer also lowers a result, but not to the same value each time.
    pub fn add_burst(&mut self, now: Instant, burst_rate: u64) {
        self.burst_count += 1;
        self.postpone_expiry(now, BURST_LIFETIME);
        if burst_rate >= MAX_BURST_BYTES_PER_SECOND {
            self.bytes_per_second = self.bytes_per_second.max(DEFAULT_UPLINK_BYTES_PER_SECOND);
            (self.burst_rates, self.is_fast) = (Vec::new(), true);
            return;
        }
        if self.burst_rates.len() == MAX_BURST_COUNT {
            self.burst_rates.remove(0);
        }
        self.burst_rates.push(burst_rate);
        let mut rates = self.burst_rates.clone();
        rates.sort_unstable_by(|left, right| right.cmp(left));
        if rates.len() >= MIN_BURST_COUNT && 4 * rates[2] >= 3 * rates[0] {
            self.bytes_per_second = self.delivered_rates.into_iter().fold(rates[0], u64::max);
        }
    }
}

/// Returns the part of a padded ping's `duration` that it has waited for the uplink.
///
/// After a loss, the congestion window can add whole round trips. A long one is omitted, because it
/// exceeds the queue of a burst.
pub(crate) fn compute_extra_delay(duration: Duration, round_trip: Duration) -> Duration {
    let delay = duration.saturating_sub(round_trip);
    let is_window_limited = round_trip >= MIN_LONG_ROUND_TRIP;
    if is_window_limited {
        delay.saturating_sub(round_trip * delay.div_duration_f64(round_trip) as u32)
    } else {
        delay
    }
}

/// Returns a lower bound on the rate, from the `extra_delays` of simultaneous pings of `ping_bytes`.
///
/// Within the `k`-th lowest delay, the uplink has sent `k` pings. Only the slower half counts, so a
/// minority of peers can neither lower the result nor more than double it.
pub(crate) fn compute_burst_rate(mut extra_delays: Vec<Duration>, ping_bytes: usize) -> u64 {
    extra_delays.sort_unstable();
    let rates = (extra_delays.iter().zip(1..).skip(extra_delays.len() / 2))
        .map(|(delay, count)| ((count * ping_bytes) as f64 / delay.as_secs_f64()) as u64);
    rates.max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MBIT: u64 = dervanta_overlay::BYTES_PER_MBIT;

    /// Twelve links that offer 84% of the estimate, up to `demand`, to an uplink of `capacity`.
    fn run_windows(estimator: &mut UplinkEstimator, count: u32, demand: u64, capacity: u64) {
        for _ in 0..count {
            let offered_rate = demand.min(estimator.get_bytes_per_second() * 84 / 100);
            let is_backlogged = offered_rate > capacity;
            let sample = LinkSample {
                sent_bytes: offered_rate.min(capacity) / 24,
                is_backlogged,
                has_retransmitted: false,
                queue_delay: Duration::from_millis(if is_backlogged { 90 } else { 3 }),
            };
            add_window(estimator, [sample; 12]);
        }
    }

    fn add_window(estimator: &mut UplinkEstimator, samples: impl IntoIterator<Item = LinkSample>) {
        let now = estimator.window_start + WINDOW_DURATION;
        samples.into_iter().for_each(|sample| estimator.add_sample(now, sample));
    }

    #[test]
    fn follows_the_delivered_rate_in_both_directions() {
        let mut estimator = UplinkEstimator::new(Instant::now());
        run_windows(&mut estimator, 20, 10 * MBIT, 25 * MBIT);
        assert_eq!(estimator.get_bytes_per_second(), 100 * MBIT);
        for capacity in [25, 5, 400] {
            run_windows(&mut estimator, 60, u64::MAX, capacity * MBIT);
            let estimate = estimator.get_bytes_per_second() as f64 / (capacity * MBIT) as f64;
            assert!((0.95..1.35).contains(&estimate), "{estimate} of {capacity} Mbit/s");
        }
        estimator.max_bytes_per_second = 150 * MBIT;
        run_windows(&mut estimator, 20, u64::MAX, 400 * MBIT);
        assert_eq!(estimator.get_bytes_per_second(), 150 * MBIT);
    }

    /// Returns the seconds without traffic after which the estimate is the default.
    fn count_seconds_to_expiry(estimator: &mut UplinkEstimator) -> u32 {
        let mut poll_second = |_: &u32| {
            estimator.window_start += Duration::from_secs(1);
            estimator.poll_expiry(estimator.window_start, true);
            estimator.is_measured() && estimator.get_bytes_per_second() == 100 * MBIT
        };
        (1..10_000).find(&mut poll_second).expect("the estimate expires")
    }

    #[test]
    fn low_estimate_expires_without_congestion_and_lasts_longer_each_time() {
        let mut estimator = UplinkEstimator::new(Instant::now());
        for expected_seconds in [30, 60, 120, 240, 480, 480] {
            run_windows(&mut estimator, 4, u64::MAX, 5 * MBIT);
            assert!(estimator.get_bytes_per_second() < 10 * MBIT);
            let seconds = count_seconds_to_expiry(&mut estimator);
            assert!(seconds.abs_diff(expected_seconds) <= 1, "{seconds} s");
        }
        estimator.window_start += Duration::from_hours(1);
        estimator.poll_expiry(estimator.window_start, true);
        assert_eq!(estimator.expiry.1, MIN_ESTIMATE_LIFETIME);
    }

    #[test]
    fn default_counts_as_measured_only_after_a_time_with_peers_and_without_bursts() {
        let mut estimator = UplinkEstimator::new(Instant::now());
        estimator.window_start += Duration::from_secs(100);
        estimator.poll_expiry(estimator.window_start, false);
        assert_eq!(count_seconds_to_expiry(&mut estimator), 30);
        (0..MIN_BURST_COUNT).for_each(|_| estimator.add_burst(estimator.window_start, 5 * MBIT));
        assert_eq!(count_seconds_to_expiry(&mut estimator), 600);
    }

    #[test]
    fn ignores_slow_readers_and_the_queue_of_a_burst() {
        let mut estimator = UplinkEstimator::new(Instant::now());
        let idle_link = LinkSample {
            sent_bytes: 5_000,
            is_backlogged: false,
            has_retransmitted: false,
            queue_delay: Duration::ZERO,
        };
        let bursty_link = LinkSample { queue_delay: Duration::from_millis(80), ..idle_link };
        let slow_link = LinkSample { sent_bytes: 50_000, is_backlogged: true, ..bursty_link };
        (0..9).for_each(|_| add_window(&mut estimator, [bursty_link; 12]));
        for _ in 0..9 {
            add_window(&mut estimator, [idle_link; 7].into_iter().chain([slow_link; 5]));
        }
        assert_eq!(estimator.get_bytes_per_second(), 100 * MBIT);
    }

    #[test]
    fn clients_get_what_peers_leave_of_a_limited_uplink() {
        let start_time = Instant::now();
        let mut estimator = UplinkEstimator::new(start_time);
        assert_eq!(estimator.compute_spare_rate(start_time, 0), None);
        (0..MIN_BURST_COUNT).for_each(|_| estimator.add_burst(estimator.window_start, 40 * MBIT));
        let rates = [(1, 0), (2, 20), (3, 60)].map(|(seconds, peer_mbit)| {
            let now = start_time + Duration::from_secs(seconds);
            estimator.compute_spare_rate(now, peer_mbit * MBIT).unwrap() / MBIT
        });
        assert_eq!(rates, [34, 14, 4]);
    }

    /// Returns the spare rate of a fast uplink after 30 s in which it has `capacity` and delivers
    /// `client_rate` to clients. Every link has a queue, but its socket takes what peers are sent.
    fn run_client_load(client_rate: u64, capacity: u64, has_retransmitted: bool) -> Option<u64> {
        let mut estimator = UplinkEstimator::new(Instant::now());
        estimator.add_burst(estimator.window_start, 100 * MBIT);
        let sample = LinkSample {
            sent_bytes: 6 * MBIT / 24,
            is_backlogged: false,
            has_retransmitted,
            queue_delay: Duration::from_millis(90),
        };
        for _ in 0..60 {
            estimator.client_bytes = client_rate / 2;
            add_window(&mut estimator, [sample; 12]);
            if estimator.get_burst_interval(estimator.window_start).is_some() {
                estimator.add_burst(estimator.window_start, capacity);
            }
        }
        estimator.compute_spare_rate(estimator.window_start, 0)
    }

    #[test]
    fn slowed_uplink_is_noticed_if_only_responses_fill_it() {
        for capacity in [15, 30, 70].map(|rate| rate * MBIT) {
            let spare_rate = run_client_load(capacity - 6 * MBIT, capacity, true);
            assert!(
                spare_rate.is_some_and(|rate| rate <= capacity),
                "{spare_rate:?} of {capacity}"
            );
        }
    }

    #[test]
    fn bursts_of_responses_do_not_lower_the_estimate() {
        assert_eq!(run_client_load(24 * MBIT, 100 * MBIT, true), Some(86 * MBIT));
        assert_eq!(run_client_load(54 * MBIT, 100 * MBIT, false), Some(86 * MBIT));
    }

    #[test]
    fn accepts_a_low_burst_rate_only_if_it_repeats() {
        let now = Instant::now();
        let mut estimator = UplinkEstimator::new(now);
        let mut add_bursts = |rates: &[u64]| {
            rates.iter().for_each(|rate| estimator.add_burst(estimator.window_start, rate * MBIT));
            (estimator.get_bytes_per_second() / MBIT, estimator.get_burst_interval(now).is_some())
        };
        assert_eq!(add_bursts(&[4, 24, 9, 15, 2]), (100, true));
        assert_eq!(add_bursts(&[22, 23]), (24, true));
        assert_eq!(add_bursts(&[70]), (100, false));
    }

    #[test]
    fn extra_delay_omits_further_round_trips_only_on_a_long_link() {
        for values_ms in [[430, 200, 30], [70, 20, 50], [190, 200, 0]] {
            let [duration, round_trip, expected] = values_ms.map(Duration::from_millis);
            assert_eq!(compute_extra_delay(duration, round_trip), expected);
        }
    }

    #[test]
    fn burst_rate_ignores_a_minority_of_late_pongs() {
        // 12,500 bytes take 4 ms at 25 Mbit/s.
        let delays = (1..=16).map(|count| if count > 11 { 900 } else { 4 * count });
        let rate = compute_burst_rate(delays.map(Duration::from_millis).collect(), 12_500);
        assert_eq!(rate / MBIT, 25);
    }
}
