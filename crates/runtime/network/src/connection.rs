//! One authenticated connection: reading, writing and the graceful close.
//!
//! A closing connection takes no more messages, writes what it has taken, closes its outbound
//! direction, and reads until the peer has done the same. So closing loses no message.

use std::{
    mem::take,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    Priority, Timeouts,
    conditions::DelayLine,
    error::ConnectionError,
    frame::{Frame, Ping},
    liveness::Liveness,
    rate_limit::RateLimiter,
    reassembly::{Progress, Reassembler},
    record::RecordStream,
    round_trip::RoundTrip,
    session::{Remote, Session},
    shared::{Inbox, Shared},
    uplink::LinkMeter,
};

/// Bounds how long inbound traffic delays the writes of a connection.
const MAX_READS_PER_POLL: usize = 4;
/// The idle timeout of a connection that only carries a measurement. Thousands of nodes can measure
/// the same peer.
const MEASUREMENT_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// See [`Connection::extend_timeouts`].
const TIMEOUT_EXTENSION_FACTOR: u32 = 4;

/// The inputs of one poll of a link, and the earliest deadline that the poll has found.
pub(crate) struct PollState<'a> {
    pub inbox: &'a Mutex<Inbox>,
    pub now: Instant,
    pub is_persistent: bool,
    pub is_blocked: bool,
    pub paused_until: Option<Instant>,
    pub deadline: Option<Instant>,
}

impl PollState<'_> {
    pub fn add_deadline(&mut self, deadline: Option<Instant>) {
        self.deadline = self.deadline.into_iter().chain(deadline).min();
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a poll for it.
    pub fn check_deadline(&mut self, deadline: Instant) -> bool {
        let has_passed = deadline <= self.now;
        self.add_deadline((!has_passed).then_some(deadline));
        has_passed
    }
}

pub(crate) struct Connection {
    shared: Arc<Shared>,
    stream: RecordStream,
    reassembler: Reassembler,
    delay_line: DelayLine,
    liveness: Liveness,
    meter: LinkMeter,
    is_pong_due: bool,
    /// When the node last sent a frame that restarts the peer's idle timeout.
    last_sent_at: Instant,
    /// Receives the round trip of the ping in flight.
    pong_sender: Option<oneshot::Sender<Duration>>,
    closing_since: Option<Instant>,
    /// See [`Self::extend_timeouts`].
    extension_expiry: Option<Instant>,
    is_read_closed: bool,
    is_write_closed: bool,
    pub remote: Remote,
    pub round_trip: RoundTrip,
    pub established_at: Instant,
    /// Whether the node dialed it for pings, and it has carried no message.
    pub is_measurement_only: bool,
    /// Set by a ping of the peer, and cleared by the link.
    pub is_dial_requested: bool,
    /// The start of the idle timeout. A ping from the peer counts, because the peer may be the
    /// only end for which the link is persistent.
    pub last_used_at: Instant,
}

impl Connection {
    pub fn new(shared: Arc<Shared>, session: Session, now: Instant) -> Self {
        shared.counters.connection_count.add(1);
        let emulated_delay =
            shared.emulator.as_ref().map(|emulator| emulator.sample_round_trip(session.remote.id));
        let round_trip = session.round_trip + emulated_delay.unwrap_or_default();
        session.stream.set_acknowledgement_timeout(round_trip, 1);
        let liveness = Liveness::new(shared.start_time, now);
        Self {
            shared,
            stream: session.stream,
            reassembler: Reassembler::default(),
            delay_line: DelayLine::default(),
            liveness,
            meter: LinkMeter::new(now),
            is_pong_due: false,
            last_sent_at: now,
            pong_sender: None,
            closing_since: None,
            extension_expiry: None,
            is_read_closed: false,
            is_write_closed: false,
            remote: session.remote,
            round_trip: RoundTrip::new(round_trip, now),
            established_at: now,
            is_measurement_only: false,
            is_dial_requested: false,
            last_used_at: now,
        }
    }

    /// Restarts the idle timeout, and sends a ping if half of the peer's may have passed.
    pub fn keep_open(&mut self, now: Instant) {
        (self.last_used_at, self.is_measurement_only) = (now, false);
        self.liveness.is_ping_due |= now >= self.last_sent_at + self.shared.timeouts.idle / 2;
    }

    /// Multiplies the timeouts that detect a dead peer, until `expiry`.
    pub fn extend_timeouts(&mut self, expiry: Instant) {
        self.extension_expiry = Some(expiry);
        self.update_acknowledgement_timeout();
    }

    fn get_timeout_factor(&self) -> u32 {
        self.extension_expiry.map_or(1, |_| TIMEOUT_EXTENSION_FACTOR)
    }

    fn update_acknowledgement_timeout(&self) {
        let round_trip = self.round_trip.get_estimate();
        self.stream.set_acknowledgement_timeout(round_trip, self.get_timeout_factor());
    }

    pub fn start_closing(&mut self, now: Instant) {
        self.closing_since.get_or_insert(now);
    }

    pub fn is_closing(&self) -> bool {
        self.closing_since.is_some()
    }

    /// Does all work that is possible now. Completes when both directions are closed.
    pub fn poll_io(
        &mut self,
        context: &mut Context<'_>,
        state: &mut PollState<'_>,
        rate_limiter: &mut RateLimiter,
    ) -> Poll<Result<(), ConnectionError>> {
        if self.extension_expiry.take_if(|expiry| *expiry <= state.now).is_some() {
            self.update_acknowledgement_timeout();
        }
        // Reading precedes the timeouts, so that a local stall is not attributed to the peer.
        if !state.is_blocked {
            self.read_frames(context, state, rate_limiter)?;
        }
        self.check_timeouts(state)?;
        let is_drained = self.write_frames(context, state)?;
        let read_status = || self.stream.read_tcp_status();
        if let Some(sample) = self.meter.poll_sample(state.now, is_drained, read_status)
            && state.is_persistent
            && self.shared.emulator.is_none()
        {
            self.shared.uplink.lock().add_sample(state.now, sample);
        }
        if self.stream.has_output() {
            self.liveness.record_send(state.now);
        }
        // Writing can start the keepalive timer.
        self.check_timeouts(state)?;
        state.add_deadline(self.reassembler.expire_buffers(state.now));
        if self.is_read_closed && self.is_write_closed {
            Poll::Ready(Ok(()))
        } else {
            Poll::Pending
        }
    }

    fn check_timeouts(&mut self, state: &mut PollState<'_>) -> Result<(), ConnectionError> {
        let timeouts = &self.shared.timeouts;
        if let Some(closing_since) = self.closing_since {
            if state.check_deadline(closing_since + timeouts.ping) {
                return Err(ConnectionError::Timeout {
                    operation: "close",
                    timeout: timeouts.ping,
                });
            }
            return Ok(());
        }
        let is_initiator = !self.remote.is_initiator;
        let probe_factor = state.is_persistent.then(|| self.shared.probe_factor.load(Relaxed));
        let timeouts = Timeouts { ping: timeouts.ping * self.get_timeout_factor(), ..*timeouts };
        let deadline =
            self.liveness.handle_time(&timeouts, probe_factor, is_initiator, state.now)?;
        state.add_deadline(deadline);
        let idle_timeout =
            if self.is_measurement_only { MEASUREMENT_IDLE_TIMEOUT } else { timeouts.idle };
        if !state.is_persistent && state.check_deadline(self.last_used_at + idle_timeout) {
            self.start_closing(state.now);
        }
        Ok(())
    }

    fn read_frames(
        &mut self,
        context: &mut Context<'_>,
        state: &mut PollState<'_>,
        rate_limiter: &mut RateLimiter,
    ) -> Result<(), ConnectionError> {
        let now = state.now;
        for read_count in 0.. {
            if self.is_read_closed {
                break;
            }
            if read_count == MAX_READS_PER_POLL {
                context.waker().wake_by_ref();
                break;
            }
            if let Some(resume_time) = rate_limiter.get_resume_time(now).max(state.paused_until) {
                state.add_deadline(Some(resume_time));
                break;
            }
            let Shared { counters, handler, reassembly_budget, .. } = &*self.shared;
            let (mut frame_count, old_round_trip) = (0, self.round_trip.get_estimate());
            let result = self.stream.poll_read(context, |frame| {
                frame_count += 1;
                match frame {
                    Frame::Pong => {
                        if let Some(sample) = self.round_trip.record_pong(now)
                            && let Some(sender) = self.pong_sender.take()
                        {
                            _ = sender.send(sample);
                        }
                        return Ok(());
                    }
                    Frame::Ping(ping) => {
                        self.is_pong_due = true;
                        self.is_dial_requested |= ping.requests_dial;
                    }
                    Frame::Fragment(fragment) => {
                        self.is_measurement_only = false;
                        let start_reservation = || {
                            let (peer, priority) = (self.remote.id, fragment.priority);
                            reassembly_budget.start_reservation(peer, state.is_persistent, priority)
                        };
                        match self.reassembler.add_fragment(&fragment, start_reservation, now)? {
                            Progress::Incomplete => {}
                            Progress::Discarded => counters.dropped_messages.add(1),
                            Progress::Complete(message) => {
                                counters.messages_received.add(1);
                                handler.handle_message(self.remote.id, fragment.priority, message);
                            }
                        }
                    }
                }
                self.last_used_at = now;
                Ok(())
            });
            let Poll::Ready(byte_count) = result? else { break };
            counters.bytes_received.add(byte_count);
            rate_limiter.record_transfer(byte_count as u32, frame_count, now);
            self.liveness.record_receive(now);
            if self.round_trip.get_estimate() != old_round_trip && !self.is_closing() {
                self.update_acknowledgement_timeout();
            }
            if byte_count == 0 {
                self.is_read_closed = true;
                self.start_closing(now);
            }
        }
        Ok(())
    }

    /// Returns whether the socket has taken everything, and would take more.
    fn write_frames(
        &mut self,
        context: &mut Context<'_>,
        state: &mut PollState<'_>,
    ) -> Result<bool, ConnectionError> {
        let mut is_congested = false;
        loop {
            if !self.stream.has_output() {
                is_congested = self.stream.poll_drained(context)?.is_pending();
                self.fill_batch(state, is_congested)?;
            }
            if !self.stream.has_output() {
                break;
            }
            if state.is_blocked {
                return Ok(false);
            }
            let Poll::Ready(byte_count) = self.stream.poll_write(context)? else {
                return Ok(false);
            };
            self.shared.counters.bytes_sent.add(byte_count);
            self.meter.sent_bytes += byte_count as u64;
        }
        let delay_deadline = self.delay_line.get_next_deadline();
        state.add_deadline(delay_deadline);
        let is_flushed = delay_deadline.is_none();
        if self.is_closing() && is_flushed && !self.is_write_closed && !state.is_blocked {
            self.is_write_closed = self.stream.poll_shutdown(context)?.is_ready();
        }
        Ok(!is_congested)
    }

    /// Moves frames from the send queue to the stream, through the delay line under emulation.
    /// While the socket `is_congested`, only `Control` frames join the bytes that it holds.
    fn fill_batch(
        &mut self,
        state: &mut PollState<'_>,
        is_congested: bool,
    ) -> Result<(), ConnectionError> {
        let now = state.now;
        let is_closing = self.is_closing();
        let mut pop_frame = |priority| {
            if is_closing || (is_congested && priority != Priority::Control) {
                return None;
            }
            if priority == Priority::Control && take(&mut self.liveness.is_ping_due) {
                self.round_trip.record_ping(now);
                self.last_sent_at = now;
                return Some(Frame::Ping(Ping::default()));
            }
            if priority == Priority::Control && take(&mut self.is_pong_due) {
                return Some(Frame::Pong);
            }
            // A pong does not name its ping, so a measurement waits for the one in flight.
            if priority == Priority::Control
                && !self.round_trip.awaits_pong()
                && let Some(request) = state.inbox.lock().ping_requests.pop()
            {
                self.round_trip.record_ping(now);
                (self.pong_sender, self.last_used_at) = (Some(request.sender), now);
                return Some(Frame::Ping(request.ping));
            }
            let is_paced = self.remote.id.is_guest() && priority != Priority::Control;
            let pacer = is_paced.then_some(&self.shared.guest_pacer);
            if let Some(resume_time) = pacer.and_then(|pacer| pacer.lock().get_resume_time(now)) {
                state.add_deadline(Some(resume_time));
                return None;
            }
            let fragment = {
                let queue = &mut state.inbox.lock().queue;
                self.shared
                    .counters
                    .dropped_messages
                    .add(queue.remove_expired_messages(priority, now));
                queue.pop_fragment(priority)?
            };
            self.liveness.is_ping_due |= self.round_trip.needs_sample(now);
            if let Some(pacer) = pacer {
                pacer.lock().record_transfer(fragment.payload.len() as u32, 1, now);
            }
            self.shared.counters.messages_sent.add(fragment.is_last().into());
            self.liveness.record_send(now);
            (self.last_used_at, self.last_sent_at) = (now, now);
            Some(Frame::Fragment(fragment))
        };
        let Some(emulator) = &self.shared.emulator else {
            return self.stream.fill_batch(|| Priority::ALL.into_iter().find_map(&mut pop_frame));
        };
        self.delay_line.admit_frames(emulator, self.remote.id, now, pop_frame);
        let mut pop_due_frame = |priority| self.delay_line.pop_due_frame(priority, now);
        self.stream.fill_batch(|| Priority::ALL.into_iter().find_map(&mut pop_due_frame))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.shared.counters.connection_count.subtract(1);
    }
}
