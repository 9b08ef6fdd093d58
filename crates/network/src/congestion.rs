//! A congestion window that starts open, stays open on an idle link, and tolerates random loss.

use std::{any::Any, sync::Arc, time::Instant};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

/// Carries 900 kB/s over a round trip of 280 ms.
const MAX_WINDOW_BYTES: u64 = 256 << 10;
const MIN_WINDOW_BYTES: u64 = 8 << 10;
/// The loss rate is measured over one window, and at least this many bytes.
const MIN_SAMPLE_BYTES: u64 = 64 << 10;
const TOLERATED_LOSS_PERCENT: u64 = 5;

/// Shrinks by 30% after a sample with excessive loss, and grows by 25% after any other.
#[derive(Clone)]
pub(crate) struct LossTolerantWindow {
    window_bytes: u64,
    acknowledged_bytes: u64,
    lost_bytes: u64,
    /// Losses of packets that were sent before this time are already accounted for.
    reduced_at: Option<Instant>,
}

impl LossTolerantWindow {
    pub fn new() -> Self {
        Self {
            window_bytes: MAX_WINDOW_BYTES,
            acknowledged_bytes: 0,
            lost_bytes: 0,
            reduced_at: None,
        }
    }

    fn get_sample_bytes(&self) -> u64 {
        self.window_bytes.max(MIN_SAMPLE_BYTES)
    }

    fn start_sample(&mut self, window_bytes: u64) {
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        (self.acknowledged_bytes, self.lost_bytes) = (0, 0);
    }

    fn record_acknowledgement(&mut self, byte_count: u64) {
        self.acknowledged_bytes += byte_count;
        if self.acknowledged_bytes + self.lost_bytes >= self.get_sample_bytes() {
            self.start_sample(self.window_bytes * 5 / 4);
        }
    }
}

impl Controller for LossTolerantWindow {
    fn on_ack(
        &mut self,
        _now: Instant,
        _sent_at: Instant,
        byte_count: u64,
        _is_app_limited: bool,
        _round_trip: &RttEstimator,
    ) {
        self.record_acknowledgement(byte_count);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent_at: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        if Some(sent_at) <= self.reduced_at {
            return;
        }
        self.lost_bytes += lost_bytes;
        let is_ecn_mark = lost_bytes == 0;
        let is_excessive = self.lost_bytes * 100 > self.get_sample_bytes() * TOLERATED_LOSS_PERCENT;
        if is_persistent || is_ecn_mark || is_excessive {
            self.start_sample(self.window_bytes * 7 / 10);
            self.reduced_at = Some(now);
        }
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        self.window_bytes
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        MAX_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for LossTolerantWindow {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn shrinks_only_while_loss_is_excessive() {
        let (mut controller, mut now) = (LossTolerantWindow::new(), Instant::now());
        let windows = [25, 10, 50].map(|packets_per_loss| {
            for packet_index in 0..2000 {
                now += Duration::from_millis(1);
                match packet_index % packets_per_loss {
                    0 => controller.on_congestion_event(now, now, false, 1400),
                    _ => controller.record_acknowledgement(1400),
                }
            }
            controller.window()
        });
        assert_eq!(windows, [MAX_WINDOW_BYTES, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES]);
    }
}
