//! The task of one peer: it dials, chooses between connections and drives them.

use std::{
    mem::take,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep_until};
use tracing::debug;

use crate::{
    PeerId,
    connection::{Connection, PollState},
    error::ConnectionError,
    handshake::{dial_back, dial_peer},
    rate_limit::{Rate, RateLimiter},
    session::{Incarnation, Remote, Session},
    shared::{Inbox, Shared},
};

const MIN_DIAL_BACKOFF: Duration = Duration::from_millis(100);
/// The limit for a dial that a message waits for. The probe factor multiplies it for any other.
const MAX_DIAL_BACKOFF: Duration = Duration::from_secs(2);
/// An unneeded link lives this long, so that its backoff and rate limit span reconnections.
const LINGER_DURATION: Duration = Duration::from_secs(5);
/// Time for which a link has extended timeouts after it has lost a connection to a running peer.
const TIMEOUT_EXTENSION_DURATION: Duration = Duration::from_mins(2);
/// That needs over 64 persistent peers. In a smaller set, the links show a node that it is cut off.
const MIN_EXTENSION_PROBE_FACTOR: u32 = 3;
const MAX_CLOSING_CONNECTIONS: usize = 4;

type Dial<T> = Pin<Box<dyn Future<Output = Result<T, ConnectionError>> + Send>>;

pub(crate) struct Link {
    shared: Arc<Shared>,
    peer: PeerId,
    inbox: Arc<Mutex<Inbox>>,
    /// The only connection that takes messages from the queue. It excludes `dial`.
    active: Option<Connection>,
    /// The peer's incarnation on the last connection that failed, until the next is established.
    lost_incarnation: Option<Incarnation>,
    /// Until then, new connections have extended timeouts.
    extension_expiry: Option<Instant>,
    closing: Vec<Connection>,
    dial: Option<Dial<Session>>,
    /// The dial that the peer has requested.
    requested_dial: Option<Dial<()>>,
    dial_backoff: Duration,
    dial_failure_count: usize,
    next_dial_at: Instant,
    /// The same for a dial that a message or a request waits for.
    next_urgent_dial_at: Instant,
    /// When the link was first seen with nothing to do.
    unneeded_since: Option<Instant>,
    rate_limiter: RateLimiter,
    timer: Pin<Box<Sleep>>,
}

impl Link {
    pub fn spawn_task(shared: Arc<Shared>, peer: PeerId, inbox: Arc<Mutex<Inbox>>) {
        tokio::spawn(Self::new(shared, peer, inbox));
    }

    fn new(shared: Arc<Shared>, peer: PeerId, inbox: Arc<Mutex<Inbox>>) -> Self {
        let now = Instant::now();
        let rate = if peer.is_guest() { Rate::GUEST_INBOUND } else { Rate::INBOUND };
        Self {
            shared,
            peer,
            inbox,
            active: None,
            lost_incarnation: None,
            extension_expiry: None,
            closing: Vec::new(),
            dial: None,
            requested_dial: None,
            dial_backoff: MIN_DIAL_BACKOFF,
            dial_failure_count: 0,
            next_dial_at: now,
            next_urgent_dial_at: now,
            unneeded_since: None,
            rate_limiter: RateLimiter::new(rate, now),
            timer: Box::pin(sleep_until(now)),
        }
    }

    /// Applies the requests in the inbox. Returns `None` after shutdown.
    fn read_inbox<'a>(
        &mut self,
        context: &Context<'_>,
        inbox: &'a Mutex<Inbox>,
    ) -> Option<PollState<'a>> {
        let now = Instant::now();
        let mut guard = inbox.lock();
        if guard.is_shut_down {
            return None;
        }
        guard.waker.get_or_insert_with(|| context.waker().clone());
        guard.ping_requests.retain(|request| !request.sender.is_closed());
        guard.banned_until.take_if(|time| *time <= now);
        guard.paused_until.take_if(|time| *time <= now);
        if let Some(active) = &mut self.active {
            if take(&mut guard.is_requested) {
                active.keep_open(now);
            } else if guard.queue.get_message_count() > 0 {
                (active.last_used_at, active.is_measurement_only) = (now, false);
            }
        }
        let Inbox { is_persistent, is_blocked, banned_until, paused_until, .. } = *guard;
        let (is_reset, sessions) = (take(&mut guard.is_reset), take(&mut guard.sessions));
        drop(guard);

        if is_reset {
            self.dial = None;
            self.take_active();
            self.closing.clear();
        }
        for session in sessions {
            self.add_connection(session, now);
        }
        Some(PollState {
            inbox,
            now,
            is_persistent,
            is_blocked,
            paused_until,
            deadline: banned_until,
        })
    }

    fn add_connection(&mut self, session: Session, now: Instant) {
        let remote = session.remote;
        // A ban or a new address book can arrive during the handshake.
        let expected_key = self.shared.address_book.read().get_key(self.peer);
        if expected_key != Some(remote.key) || self.inbox.lock().is_banned() {
            return;
        }
        // The peer has not received the confirmation of an incomplete dial, so it has not used it.
        self.dial = None;
        self.dial_backoff = MIN_DIAL_BACKOFF;
        self.schedule_dial(now, MIN_DIAL_BACKOFF);

        let mut connection = Connection::new(Arc::clone(&self.shared), session, now);
        connection.is_measurement_only =
            !remote.is_initiator && !self.inbox.lock().expects_messages();
        if self.active.as_ref().is_some_and(|active| self.is_preferred(active, remote, now)) {
            return self.close_connection(connection, now);
        }
        // The peer has been running, so congestion may have ended the last connection, and would
        // end this one too. Redials add to the congestion only if a node has many links.
        let replaced = self.active.as_ref().filter(|old| !self.is_simultaneous(old, remote, now));
        let lost_incarnation = replaced.map(|old| old.remote.incarnation);
        if take(&mut self.lost_incarnation).or(lost_incarnation) == Some(remote.incarnation)
            && self.shared.probe_factor.load(Relaxed) >= MIN_EXTENSION_PROBE_FACTOR
        {
            self.extension_expiry = Some(now + TIMEOUT_EXTENSION_DURATION);
        }
        if let Some(expiry) = self.extension_expiry {
            connection.extend_timeouts(expiry);
        }
        // The connection to a previous incarnation is dead, and the caller must learn of that.
        if self.active.as_ref().is_some_and(|old| old.remote.incarnation != remote.incarnation) {
            self.take_active();
        }
        self.inbox.lock().queue.restart_partial_messages();
        match self.active.replace(connection) {
            Some(previous) => self.close_connection(previous, now),
            None => self.shared.handler.handle_link_change(self.peer, true),
        }
    }

    /// Returns whether `active` is kept in favor of a newer connection. After simultaneous dials,
    /// both ends keep the one that the lower key initiated. In every other case the peer dialed
    /// because it no longer has `active`.
    fn is_preferred(&self, active: &Connection, newer: Remote, now: Instant) -> bool {
        self.is_simultaneous(active, newer, now)
            && active.remote.is_initiator == (newer.key < self.shared.identity.key)
    }

    fn is_simultaneous(&self, active: &Connection, newer: Remote, now: Instant) -> bool {
        active.remote.incarnation == newer.incarnation
            && active.remote.is_initiator != newer.is_initiator
            && now < active.established_at + self.shared.timeouts.handshake
    }

    fn take_active(&mut self) -> Option<Connection> {
        self.active.take().inspect(|_| self.shared.handler.handle_link_change(self.peer, false))
    }

    fn close_connection(&mut self, mut connection: Connection, now: Instant) {
        if self.closing.len() == MAX_CLOSING_CONNECTIONS {
            self.closing.remove(0);
        }
        connection.start_closing(now);
        self.closing.push(connection);
    }

    fn poll_connections(&mut self, context: &mut Context<'_>, state: &mut PollState<'_>) {
        let mut poll_is_open = |connection: &mut Connection| {
            let result = connection.poll_io(context, state, &mut self.rate_limiter);
            if let Poll::Ready(Err(error)) = &result {
                debug!(peer = self.peer.0, %error, "connection failed");
            }
            result.is_pending()
        };
        self.closing.retain_mut(&mut poll_is_open);
        if self.closing.is_empty() {
            self.closing.shrink_to_fit();
        }
        let Some(active) = &mut self.active else { return };
        if !poll_is_open(active) {
            self.lost_incarnation = (!active.is_closing()).then_some(active.remote.incarnation);
            self.take_active();
        } else if active.is_closing()
            && let Some(connection) = self.take_active()
        {
            self.close_connection(connection, state.now);
            // It is polled again to schedule its close timeout.
            context.waker().wake_by_ref();
        }
    }

    fn schedule_dial(&mut self, now: Instant, backoff: Duration) {
        self.next_dial_at = now + backoff;
        self.next_urgent_dial_at = now + backoff.min(MAX_DIAL_BACKOFF);
    }

    fn poll_dial(&mut self, context: &mut Context<'_>, state: &mut PollState<'_>) {
        if self.active.is_none() && self.dial.is_none() {
            let inbox = self.inbox.lock();
            let is_urgent = inbox.is_requested || inbox.queue.get_message_count() > 0;
            let dial_time = if is_urgent { self.next_urgent_dial_at } else { self.next_dial_at };
            if inbox.needs_connection()
                && inbox.banned_until.is_none()
                && state.check_deadline(dial_time)
            {
                // The backoff runs during the dial, so that after a timeout the next starts at once.
                // Jitter separates the dials of the many peers that lose a node at the same time.
                let backoff = self.dial_backoff.mul_f64(rand::random_range(0.75..1.0));
                drop(inbox);
                self.schedule_dial(state.now, backoff);
                let (shared, peer) = (Arc::clone(&self.shared), self.peer);
                let failure_count = self.dial_failure_count;
                self.dial =
                    Some(Box::pin(async move { dial_peer(&shared, peer, failure_count).await }));
            }
        }
        let Some(dial) = &mut self.dial else { return };
        let Poll::Ready(result) = dial.as_mut().poll(context) else { return };
        self.dial = None;
        let max_backoff = MAX_DIAL_BACKOFF * self.shared.probe_factor.load(Relaxed);
        self.dial_backoff = max_backoff.min(self.dial_backoff * 2);
        match result {
            Ok(session) => self.add_connection(session, state.now),
            Err(error) => {
                debug!(peer = self.peer.0, %error, "dial failed");
                self.dial_failure_count += 1;
                let mut inbox = self.inbox.lock();
                inbox.is_requested = false;
                inbox.drop_messages(&self.shared.counters);
            }
        }
        context.waker().wake_by_ref();
    }

    fn poll_requested_dial(&mut self, context: &mut Context<'_>) {
        if self.requested_dial.is_none()
            && self.active.as_mut().is_some_and(|active| take(&mut active.is_dial_requested))
        {
            let (shared, peer) = (Arc::clone(&self.shared), self.peer);
            self.requested_dial = Some(Box::pin(async move { dial_back(&shared, peer).await }));
        }
        self.requested_dial.take_if(|dial| dial.as_mut().poll(context).is_ready());
    }

    /// Removes the link from the network if it has had nothing to do for `LINGER_DURATION`.
    fn remove_if_unneeded(&mut self, state: &mut PollState<'_>) -> bool {
        let is_unneeded = |inbox: &Inbox| {
            !inbox.needs_connection() && inbox.sessions.is_empty() && inbox.banned_until.is_none()
        };
        let has_socket = self.active.is_some() || !self.closing.is_empty() || self.dial.is_some();
        if has_socket || !is_unneeded(&self.inbox.lock()) {
            self.unneeded_since = None;
            return false;
        }
        state.check_deadline(*self.unneeded_since.get_or_insert(state.now) + LINGER_DURATION)
            && self.shared.remove_link_if(self.peer, is_unneeded)
    }

    /// Most deadlines move later with each message. The timer keeps the earlier time, because one
    /// spurious poll costs less than a timer update for each message.
    fn schedule_poll(&mut self, context: &mut Context<'_>, deadline: Instant, now: Instant) {
        if deadline < self.timer.deadline() || self.timer.deadline() <= now {
            self.timer.as_mut().reset(deadline);
        }
        if self.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}

impl Future for Link {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let link = self.get_mut();
        let inbox = Arc::clone(&link.inbox);
        let Some(mut state) = link.read_inbox(context, &inbox) else {
            link.shared.remove_link_if(link.peer, |_| true);
            return Poll::Ready(());
        };
        link.poll_connections(context, &mut state);
        link.poll_dial(context, &mut state);
        link.poll_requested_dial(context);
        inbox.lock().round_trip =
            link.active.as_ref().map(|active| active.round_trip.get_estimate());
        if link.remove_if_unneeded(&mut state) {
            return Poll::Ready(());
        }
        if let Some(deadline) = state.deadline {
            link.schedule_poll(context, deadline, state.now);
        }
        Poll::Pending
    }
}
