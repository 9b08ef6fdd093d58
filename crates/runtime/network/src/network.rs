//! The public handle.

use std::{
    collections::{BTreeMap, HashSet},
    io,
    net::SocketAddr,
    sync::Arc,
    sync::atomic::Ordering::Relaxed,
    task::Waker,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{task::AbortHandle, time::Instant};

use crate::{
    Config, Handler, Peer, PeerId, Priority, Statistics, Timeouts,
    link::Link,
    listener::accept_connections,
    liveness::compute_probe_factor,
    measurement::{measure_round_trip, monitor_dialability, monitor_uplink},
    queue::PushError,
    shared::{Inbox, Shared},
    socket::bind_listener,
};

/// Longer bans are shortened to this, so that their end is a representable time.
const MAX_BAN_DURATION: Duration = Duration::from_hours(365 * 24);

/// A handle to a running transport, which runs until [`shutdown`](Self::shutdown).
///
/// The methods never wait for I/O and can be called from any thread.
#[derive(Clone)]
pub struct Network {
    shared: Arc<Shared>,
    /// The lock also serializes `set_persistent_peers` and `set_peers`.
    persistent_peers: Arc<Mutex<HashSet<PeerId>>>,
    local_address: SocketAddr,
    accept_task: AbortHandle,
}

impl Network {
    /// Listens on `config.listen_address`, and runs the transport on the current Tokio runtime.
    pub async fn start(config: Config, handler: Arc<dyn Handler>) -> io::Result<Self> {
        Self::start_with_timeouts(config, Timeouts::default(), handler).await
    }

    /// Like [`start`](Self::start), with other than the default timeouts.
    pub async fn start_with_timeouts(
        config: Config,
        timeouts: Timeouts,
        handler: Arc<dyn Handler>,
    ) -> io::Result<Self> {
        let listener = bind_listener(config.listen_address)?;
        let local_address = listener.local_addr()?;
        let shared = Arc::new(Shared::new(config, timeouts, handler, listener, Link::spawn_task));
        let accept_task = tokio::spawn(accept_connections(Arc::clone(&shared))).abort_handle();
        Ok(Self { shared, persistent_peers: Arc::default(), local_address, accept_task })
    }

    /// Returns the bound address, which has the assigned port if the configured port was 0.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Queues `message` for `peer`, and dials it if there is no connection.
    ///
    /// The message is dropped and counted if it is oversized, if the queue of `peer` is full, if
    /// the next dial fails, or if `peer` is unknown, banned or this node. If the limit on all queues
    /// is reached, the peers with the oldest messages lose their queues and connections.
    pub fn send(&self, peer: PeerId, priority: Priority, message: Bytes) {
        self.send_within(&[peer], priority, message, Duration::MAX);
    }

    /// Like [`send`](Self::send) for each of `peers`, but also drops `message` if its transmission
    /// has not started within `lifetime`. A slow link then builds no backlog of obsolete data.
    pub fn send_within(
        &self,
        peers: &[PeerId],
        priority: Priority,
        message: Bytes,
        lifetime: Duration,
    ) {
        let (now, mut wakers) = (Instant::now(), Vec::new());
        for &peer in peers {
            self.queue_message(peer, priority, &message, (now, lifetime), &mut wakers);
        }
        self.shared.wake_links(wakers);
    }

    /// Adds the waker of the link's task to `wakers`, unless the task is already woken.
    fn queue_message(
        &self,
        peer: PeerId,
        priority: Priority,
        message: &Bytes,
        (now, lifetime): (Instant, Duration),
        wakers: &mut Vec<Waker>,
    ) {
        let expiry = now.checked_add(lifetime);
        let mut push_message = |inbox: &mut Inbox| {
            wakers.extend(inbox.waker.take());
            let budget = match (peer.is_guest(), inbox.is_persistent) {
                (true, _) => &self.shared.guest_queue_budget,
                (false, true) => &self.shared.persistent_queue_budget,
                (false, false) => &self.shared.queue_budget,
            };
            let expired_count = inbox.queue.remove_expired_messages(priority, now);
            self.shared.counters.dropped_messages.add(expired_count);
            (!inbox.is_banned())
                .then(|| inbox.queue.push_message(priority, message.clone(), expiry, budget))
        };
        loop {
            match self.shared.update_link(peer, &mut push_message).flatten() {
                Some(Ok(())) => return,
                Some(Err(PushError::TotalLimit))
                    if self.shared.reset_slowest_link(peer.is_guest(), priority) => {}
                _ => return self.shared.counters.dropped_messages.add(1),
            }
        }
    }

    /// Returns the size of the messages of `priority` that are queued for `peer`.
    pub fn get_queued_bytes(&self, peer: PeerId, priority: Priority) -> usize {
        self.shared.read_link(peer, |inbox| inbox.queue.get_queued_bytes(priority)).unwrap_or(0)
    }

    /// Reserves reassembly memory for `Bulk` messages from `peer`, until 48 other peers have been
    /// named. Without it, they compete for a small pool that any registered peer can exhaust.
    pub fn expect_bulk_messages(&self, peer: PeerId) {
        if let Some(evicted_peer) = self.shared.reassembly_budget.grant_bulk_pool(peer) {
            self.shared.update_link(evicted_peer, |_| ());
        }
    }

    /// Returns the current ID of each seed.
    pub fn list_seed_ids(&self) -> Vec<PeerId> {
        self.shared.address_book.read().list_seed_ids()
    }

    /// Replaces the set of peers that are kept connected and monitored with keepalives.
    pub fn set_persistent_peers(&self, peers: Vec<PeerId>) {
        let mut persistent_peers = self.persistent_peers.lock();
        let peers = HashSet::from_iter(peers);
        self.shared.probe_factor.store(compute_probe_factor(peers.len()), Relaxed);
        for &peer in persistent_peers.symmetric_difference(&peers) {
            self.shared.update_link(peer, |inbox| inbox.is_persistent = peers.contains(&peer));
        }
        *persistent_peers = peers;
    }

    /// Dials each of `peers` that has no connection, and restarts the idle timer of the others.
    pub fn prepare_links(&self, peers: &[PeerId]) {
        let mut wakers = Vec::new();
        for &peer in peers {
            // A persistent connection has no idle timer, so its task need not wake.
            let is_kept = |inbox: &Inbox| inbox.is_persistent && inbox.round_trip.is_some();
            if self.shared.read_link(peer, is_kept) != Some(true) {
                self.shared.update_link(peer, |inbox| {
                    inbox.is_requested = true;
                    wakers.extend(inbox.waker.take());
                });
            }
        }
        self.shared.wake_links(wakers);
    }

    /// Replaces the registered peers. An ID whose key changed or was removed loses its connections,
    /// queued messages and ban. So does a seed or guest whose key is now registered; it reconnects
    /// under its new ID. A changed address applies to the next dial.
    pub fn set_peers(&self, peers: BTreeMap<PeerId, Peer>) {
        let shared = &self.shared;
        let persistent_peers = self.persistent_peers.lock();
        shared.set_peers(peers);
        // A persistent peer has no link until it is in the address book.
        for &peer in persistent_peers.iter() {
            shared.update_link(peer, |inbox| inbox.is_persistent = true);
        }
    }

    /// Names the registered peers whose addresses decide whether the chain is private, so that its
    /// internal addresses are dialed. Before the first call, all registered peers decide.
    pub fn set_validators(&self, validators: Vec<PeerId>) {
        self.shared.address_book.write().validator_ids = Some(HashSet::from_iter(validators));
    }

    /// Disconnects `peer`, and neither dials nor accepts it for at least `duration`.
    pub fn ban_peer(&self, peer: PeerId, duration: Duration) {
        let end = Instant::now() + duration.min(MAX_BAN_DURATION);
        self.shared.update_link(peer, |inbox| {
            if peer.is_guest() {
                self.shared.address_book.write().guests.ban_guest(peer, end);
            } else {
                inbox.banned_until = inbox.banned_until.max(Some(end));
            }
            inbox.reset_link(&self.shared.counters);
        });
    }

    /// Reads nothing from `peer` for at least `duration`, so that TCP slows it down. A pause that
    /// exceeds the ping timeout ends the connection.
    pub fn pause_peer(&self, peer: PeerId, duration: Duration) {
        let end = Instant::now() + duration.min(MAX_BAN_DURATION);
        self.shared
            .update_link(peer, |inbox| inbox.paused_until = inbox.paused_until.max(Some(end)));
    }

    /// Emulates a partition from `peers`: nothing is read from or written to them, so connections
    /// and dials stall until they time out. An empty list ends the partition.
    pub fn set_blocked_peers(&self, peers: Vec<PeerId>) {
        let shared = &self.shared;
        shared.blocked_peers.send_replace(HashSet::from_iter(peers));
        shared.update_all_links(|peer, inbox| {
            inbox.is_blocked = shared.blocked_peers.borrow().contains(&peer);
        });
    }

    /// Returns the lowest round trip of a few pings to `peer`, or `None` if it does not answer.
    pub async fn measure_round_trip(&self, peer: PeerId) -> Option<Duration> {
        measure_round_trip(Arc::clone(&self.shared), peer).await
    }

    /// Tests the uplink and the registered address with the persistent peers, until it is dropped.
    pub async fn monitor_access(self) -> ! {
        tokio::select! {
            never = monitor_uplink(&self.shared) => never,
            never = monitor_dialability(&self.shared) => never,
        }
    }

    /// Sets an upper bound on [`Self::get_uplink_bytes_per_second`].
    pub fn set_uplink_limit(&self, bytes_per_second: u64) {
        self.shared.uplink.lock().max_bytes_per_second = bytes_per_second;
    }

    /// Returns the rate that peers leave to clients, or `None` if the uplink has shown no limit.
    pub fn get_spare_bytes_per_second(&self) -> Option<u64> {
        let peer_bytes = self.get_statistics().bytes_sent;
        self.shared.uplink.lock().compute_spare_rate(Instant::now(), peer_bytes)
    }

    /// Counts `size_bytes` that clients have been sent toward the uplink's delivered rate.
    pub fn record_client_bytes(&self, size_bytes: usize) {
        self.shared.uplink.lock().client_bytes += size_bytes as u64;
    }

    /// Returns the estimated rate of the uplink.
    pub fn get_uplink_bytes_per_second(&self) -> u64 {
        self.shared.uplink.lock().get_bytes_per_second()
    }

    /// Returns whether that rate is a measurement or the configured limit, and not the default.
    pub fn is_uplink_measured(&self) -> bool {
        self.shared.uplink.lock().is_measured()
    }

    /// Returns whether peers can dial the registered address, once [`Self::monitor_access`] knows.
    pub fn is_dialable(&self) -> Option<bool> {
        *self.shared.is_dialable.lock()
    }

    /// Returns the current counters.
    pub fn get_statistics(&self) -> Statistics {
        self.shared.counters.take_snapshot()
    }

    /// Frees the listen address, and tells every link to drop its connections and messages.
    pub fn shutdown(&self) {
        self.shared.listener.lock().take();
        self.accept_task.abort();
        self.shared.update_all_links(|_, inbox| inbox.is_shut_down = true);
    }
}
