//! Limits on bytes and frames for each second.

use std::time::Duration;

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

/// Two token buckets, each stored as the time at which it is full again. Tokens are taken after
/// a transfer, so a bucket can be in debt by one transfer.
pub(crate) struct RateLimiter {
    rate: Rate,
    bytes_full_at: Instant,
    frames_full_at: Instant,
}

impl RateLimiter {
    pub fn new(rate: Rate, now: Instant) -> Self {
        Self { rate, bytes_full_at: now, frames_full_at: now }
    }

    pub fn record_transfer(&mut self, byte_count: u32, frame_count: u32, now: Instant) {
        self.bytes_full_at = self.bytes_full_at.max(now)
            + Duration::from_secs(byte_count.into()) / self.rate.bytes_per_second;
        self.frames_full_at = self.frames_full_at.max(now)
            + Duration::from_secs(frame_count.into()) / self.rate.frames_per_second;
    }

    /// Returns the time at which transfers resume, or `None` if both buckets hold tokens.
    pub fn get_resume_time(&self, now: Instant) -> Option<Instant> {
        let full_at = self.bytes_full_at.max(self.frames_full_at);
        (full_at > now + BURST_DURATION).then(|| full_at - BURST_DURATION)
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
