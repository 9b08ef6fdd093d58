//! The inbound rate limit of one peer.

use std::time::Duration;

use tokio::time::Instant;

const MAX_INBOUND_BYTES_PER_SECOND: u32 = 32 << 20;
const MAX_INBOUND_FRAMES_PER_SECOND: u32 = 20_000;
/// Each bucket holds the tokens of this much time.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// Two token buckets, each stored as the time at which it is full again. Tokens are taken after
/// a read, so a bucket can be in debt by one read.
pub(crate) struct RateLimiter {
    bytes_full_at: Instant,
    frames_full_at: Instant,
}

impl RateLimiter {
    pub fn new(now: Instant) -> Self {
        Self { bytes_full_at: now, frames_full_at: now }
    }

    pub fn record_read(&mut self, byte_count: u32, frame_count: u32, now: Instant) {
        self.bytes_full_at = self.bytes_full_at.max(now)
            + Duration::from_secs(byte_count.into()) / MAX_INBOUND_BYTES_PER_SECOND;
        self.frames_full_at = self.frames_full_at.max(now)
            + Duration::from_secs(frame_count.into()) / MAX_INBOUND_FRAMES_PER_SECOND;
    }

    /// Returns the time at which reading resumes, or `None` if both buckets hold tokens.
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
        for (bytes, frames) in
            [(MAX_INBOUND_BYTES_PER_SECOND, 0), (0, MAX_INBOUND_FRAMES_PER_SECOND)]
        {
            let mut limiter = RateLimiter::new(now);
            limiter.record_read(bytes, frames, now);
            assert_eq!(limiter.get_resume_time(now), None);
            limiter.record_read(bytes / 2, frames / 2, now);
            assert_eq!(limiter.get_resume_time(now), Some(now + Duration::from_millis(500)));
        }
    }
}
