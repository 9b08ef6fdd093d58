//! Limits on bytes and frames for each second.

use std::time::Duration;

use dervanta_overlay::TokenBucket;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) struct Rate {
    bytes_per_second: u32,
    frames_per_second: u32,
}

impl Rate {
    /// From one registered peer or seed.
    pub const INBOUND: Self = Self { bytes_per_second: 32 << 20, frames_per_second: 20_000 };
    /// From one guest.
    pub const GUEST_INBOUND: Self = Self { bytes_per_second: 1 << 20, frames_per_second: 1000 };
    /// `Normal` and `Bulk` fragments to all guests together: half of a 100 Mbit/s uplink.
    pub const GUEST_OUTBOUND: Self = Self { bytes_per_second: 6 << 20, frames_per_second: 20_000 };
}

/// Each bucket holds the tokens of this much time.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// Tokens are taken after a transfer, so a bucket can be in debt by one transfer.
pub(crate) struct RateLimiter {
    rate: Rate,
    origin: Instant,
    byte_bucket: TokenBucket,
    frame_bucket: TokenBucket,
}

impl RateLimiter {
    pub fn new(rate: Rate, now: Instant) -> Self {
        let (byte_bucket, frame_bucket) = Default::default();
        Self { rate, origin: now, byte_bucket, frame_bucket }
    }

    pub fn record_transfer(&mut self, byte_count: u32, frame_count: u32, now: Instant) {
        let (time, Rate { bytes_per_second, frames_per_second }) = (now - self.origin, self.rate);
        let compute_cost = |count: u32, rate: u32| Duration::from_secs(count.into()) / rate;
        self.byte_bucket.charge_cost(compute_cost(byte_count, bytes_per_second), time);
        self.frame_bucket.charge_cost(compute_cost(frame_count, frames_per_second), time);
    }

    /// Returns the time at which transfers resume, or `None` if both buckets hold tokens.
    pub fn get_resume_time(&self, now: Instant) -> Option<Instant> {
        let buckets = [self.byte_bucket, self.frame_bucket].into_iter();
        let times = buckets.map(|bucket| self.origin + bucket.get_ready_time(BURST_DURATION));
        times.max().filter(|&time| time > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_after_burst_of_bytes_or_frames() {
        let now = Instant::now();
        let rate = Rate::INBOUND;
        for (bytes, frames) in [(rate.bytes_per_second, 0), (0, rate.frames_per_second)] {
            let mut limiter = RateLimiter::new(rate, now);
            limiter.record_transfer(bytes, frames, now);
            assert_eq!(limiter.get_resume_time(now), None);
            limiter.record_transfer(bytes / 2, frames / 2, now);
            assert_eq!(limiter.get_resume_time(now), Some(now + Duration::from_millis(500)));
        }
    }
}
