//! The state that the [`Network`](crate::Network) handles and the tasks share.
//!
//! The lock order is `links`, then one inbox, then one of the other fields, then
//! `name_lookups`. No lock is held while the handler runs.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32},
    },
    task::Waker,
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use tokio::{
    net::TcpListener,
    runtime::Handle,
    sync::{oneshot, watch},
    time::Instant,
};

use crate::{
    Config, Handler, Peer, PeerId, PeerKey, Priority, Timeouts,
    address::PrivateChainCheck,
    address_book::AddressBook,
    budget::ReassemblyBudget,
    conditions::Emulator,
    error::ConnectionError,
    frame::Ping,
    guests::GuestSlot,
    lookup::{NameLookups, query_system_resolver},
    queue::{QueueBudget, SendQueue},
    rate_limit::{Rate, RateLimiter},
    session::{NoiseIdentity, Session},
    statistics::Counters,
    uplink::UplinkEstimator,
};

/// Inbound sessions of one peer that wait for its link task.
const MAX_QUEUED_SESSIONS: usize = 4;

/// A ping whose round trip a measurement waits for.
pub(crate) struct PingRequest {
    pub ping: Ping,
    pub sender: oneshot::Sender<Duration>,
}

/// The inputs of one link task.
#[derive(Default)]
pub(crate) struct Inbox {
    /// The key for which the messages are queued and the ban holds.
    key: Option<PeerKey>,
    pub queue: SendQueue,
    pub sessions: Vec<Session>,
    pub ping_requests: Vec<PingRequest>,
    /// The estimate of the active connection, which the task sets.
    pub round_trip: Option<Duration>,
    pub banned_until: Option<Instant>,
    /// Until then, no connection of the link reads.
    pub paused_until: Option<Instant>,
    pub is_persistent: bool,
    pub is_blocked: bool,
    /// Set by `prepare_links`, and cleared by the task.
    pub is_requested: bool,
    /// Tells the task to drop its connections at once. The task clears it.
    pub is_reset: bool,
    pub is_shut_down: bool,
    pub waker: Option<Waker>,
}

impl Inbox {
    pub fn add_session(&mut self, session: Session) {
        if self.sessions.len() == MAX_QUEUED_SESSIONS {
            self.sessions.remove(0);
        }
        self.sessions.push(session);
    }

    pub fn is_banned(&self) -> bool {
        self.banned_until.is_some_and(|time| time > Instant::now())
    }

    pub fn needs_connection(&self) -> bool {
        self.expects_messages() || !self.ping_requests.is_empty()
    }

    pub fn expects_messages(&self) -> bool {
        self.is_persistent || self.is_requested || self.queue.get_message_count() > 0
    }

    pub fn drop_messages(&mut self, counters: &Counters) {
        self.ping_requests.clear();
        counters.dropped_messages.add(std::mem::take(&mut self.queue).get_message_count());
    }

    pub fn reset_link(&mut self, counters: &Counters) {
        self.drop_messages(counters);
        self.is_reset = true;
    }
}

/// Applies `update` and wakes the link task.
fn update_inbox<T>(inbox: &Mutex<Inbox>, update: impl FnOnce(&mut Inbox) -> T) -> T {
    let mut inbox = inbox.lock();
    let result = update(&mut inbox);
    let waker = inbox.waker.take();
    drop(inbox);
    if let Some(waker) = waker {
        waker.wake();
    }
    result
}

/// Starts the task of a peer's link on the current runtime.
type LinkSpawner = fn(Arc<Shared>, PeerId, Arc<Mutex<Inbox>>);

type Links = HashMap<PeerId, Arc<Mutex<Inbox>>>;

pub(crate) struct Shared {
    pub identity: NoiseIdentity,
    pub timeouts: Timeouts,
    pub start_time: Instant,
    /// See [`compute_probe_factor`](crate::liveness::compute_probe_factor).
    pub probe_factor: AtomicU32,
    pub handler: Arc<dyn Handler>,
    pub emulator: Option<Emulator>,
    pub counters: Counters,
    pub uplink: Mutex<UplinkEstimator>,
    /// Whether a registered peer has started a handshake since the last check.
    pub was_dialed: AtomicBool,
    pub is_dialable: Mutex<Option<bool>>,
    pub queue_budget: QueueBudget,
    pub persistent_queue_budget: QueueBudget,
    pub guest_queue_budget: QueueBudget,
    pub guest_pacer: Mutex<RateLimiter>,
    pub reassembly_budget: ReassemblyBudget,
    pub address_book: RwLock<AddressBook>,
    pub name_lookups: Arc<NameLookups>,
    pub private_chain_check: PrivateChainCheck,
    pub blocked_peers: watch::Sender<HashSet<PeerId>>,
    /// `None` after shutdown. It is outside the accept task so that shutdown frees the port at once.
    pub listener: Mutex<Option<TcpListener>>,
    /// An entry exists exactly while its task runs, and is updated only under this lock, so no
    /// update is lost when a task exits.
    links: RwLock<Links>,
    runtime: Handle,
    spawn_link: LinkSpawner,
}

impl Shared {
    pub fn new(
        config: Config,
        timeouts: Timeouts,
        handler: Arc<dyn Handler>,
        listener: TcpListener,
        spawn_link: LinkSpawner,
    ) -> Self {
        let queue_budget = QueueBudget::for_registered_peers();
        let shared = Self {
            identity: NoiseIdentity::new(config.secret_key, config.network_id, config.wire_version),
            timeouts,
            start_time: Instant::now(),
            probe_factor: AtomicU32::new(1),
            handler,
            emulator: Emulator::new(config.conditions),
            counters: Counters::default(),
            uplink: Mutex::new(UplinkEstimator::new(Instant::now())),
            was_dialed: AtomicBool::new(false),
            is_dialable: Mutex::default(),
            persistent_queue_budget: queue_budget.share_with_persistent_peers(),
            queue_budget,
            guest_queue_budget: QueueBudget::for_guests(),
            guest_pacer: Mutex::new(RateLimiter::new(Rate::GUEST_OUTBOUND, Instant::now())),
            reassembly_budget: ReassemblyBudget::new(),
            address_book: RwLock::new(AddressBook::new(config.seeds)),
            name_lookups: Arc::new(NameLookups::new(query_system_resolver)),
            private_chain_check: PrivateChainCheck::default(),
            blocked_peers: watch::Sender::default(),
            listener: Mutex::new(Some(listener)),
            links: RwLock::default(),
            runtime: Handle::current(),
            spawn_link,
        };
        shared.set_peers(config.peers);
        shared
    }

    /// Replaces the registered peers, and resets each link whose ID now names another key or none.
    pub fn set_peers(&self, peers: BTreeMap<PeerId, Peer>) {
        self.address_book.write().set_peers(peers);
        self.name_lookups.retain_names(&self.address_book.read().list_addresses());
        let local_id = self.address_book.read().find_id(&self.identity.key);
        if let Some((emulator, local_id)) = self.emulator.as_ref().zip(local_id) {
            *emulator.local_id.lock() = local_id;
        }
        self.update_all_links(|peer, inbox| {
            let key = self.address_book.read().get_key(peer);
            if std::mem::replace(&mut inbox.key, key) != key {
                inbox.reset_link(&self.counters);
                inbox.banned_until = None;
            }
        });
    }

    /// Applies `update` to the link of `peer`, and starts its task if there is none. Returns
    /// `None` if `peer` is this node, or has no link and is not in the address book, or if the
    /// network is shut down.
    pub fn update_link<T>(
        self: &Arc<Self>,
        peer: PeerId,
        update: impl FnOnce(&mut Inbox) -> T,
    ) -> Option<T> {
        if let Some(inbox) = self.links.read().get(&peer) {
            return Some(update_inbox(inbox, update));
        }
        self.start_link(&mut self.links.write(), peer, update)
    }

    /// Wakes the tasks of the links whose updates took `wakers`. From another thread, each would
    /// cost a system call, and the runtime's thread could go to sleep between two.
    pub fn wake_links(&self, wakers: Vec<Waker>) {
        let is_in_runtime =
            || Handle::try_current().is_ok_and(|held| held.id() == self.runtime.id());
        if wakers.len() <= 1 || is_in_runtime() {
            wakers.into_iter().for_each(Waker::wake);
        } else {
            self.runtime.spawn(async move { wakers.into_iter().for_each(Waker::wake) });
        }
    }

    /// Passes a confirmed inbound session to the link of `key`. A new guest and its link are
    /// created under one lock, so no guest exists without a task that removes it.
    pub fn add_inbound_session(
        self: &Arc<Self>,
        key: PeerKey,
        address: IpAddr,
        create_session: impl FnOnce(PeerId) -> Session,
    ) -> Result<PeerId, ConnectionError> {
        let mut links = self.links.write();
        let peer = self.admit_key(&links, key, address);
        let peer = peer.ok_or(ConnectionError::RefusedKey(key))?;
        let result =
            self.start_link(&mut links, peer, |inbox| inbox.add_session(create_session(peer)));
        if !links.contains_key(&peer) {
            self.address_book.write().guests.remove_guest(peer);
        }
        result.map(|()| peer).ok_or(ConnectionError::RefusedKey(key))
    }

    /// Returns the ID of `key`. An unknown key becomes a guest if there is a slot.
    fn admit_key(&self, links: &Links, key: PeerKey, address: IpAddr) -> Option<PeerId> {
        let mut address_book = self.address_book.write();
        if let Some(id) = address_book.find_id(&key) {
            return Some(id);
        }
        let slot = address_book.guests.find_slot(&key, address)?;
        let id = address_book.guests.insert_guest(key, address);
        if let GuestSlot::Evict(evicted_id) = slot {
            address_book.guests.remove_guest(evicted_id);
            drop(address_book);
            if let Some(inbox) = links.get(&evicted_id) {
                update_inbox(inbox, |inbox| inbox.reset_link(&self.counters));
            }
        }
        Some(id)
    }

    fn start_link<T>(
        self: &Arc<Self>,
        links: &mut Links,
        peer: PeerId,
        update: impl FnOnce(&mut Inbox) -> T,
    ) -> Option<T> {
        let key = self.address_book.read().get_key(peer);
        if key.is_none_or(|key| key == self.identity.key) || self.listener.lock().is_none() {
            return None;
        }
        let inbox = links.entry(peer).or_insert_with(|| {
            let is_blocked = self.blocked_peers.borrow().contains(&peer);
            let inbox = Arc::new(Mutex::new(Inbox { key, is_blocked, ..Inbox::default() }));
            let _runtime_guard = self.runtime.enter();
            (self.spawn_link)(Arc::clone(self), peer, Arc::clone(&inbox));
            inbox
        });
        Some(update_inbox(inbox, update))
    }

    /// Applies `read` to the link of `peer`, if there is one. It neither starts nor wakes a task.
    pub fn read_link<T>(&self, peer: PeerId, read: impl FnOnce(&Inbox) -> T) -> Option<T> {
        Some(read(&self.links.read().get(&peer)?.lock()))
    }

    /// Returns the peers whose links satisfy `predicate`, and wakes no task.
    pub fn filter_links(&self, predicate: impl Fn(PeerId, &Inbox) -> bool) -> Vec<PeerId> {
        let links = self.links.read();
        let links = links.iter().filter(|&(&peer, inbox)| predicate(peer, &inbox.lock()));
        links.map(|(&peer, _)| peer).collect()
    }

    pub fn update_all_links(&self, mut update: impl FnMut(PeerId, &mut Inbox)) {
        for (&peer, inbox) in self.links.read().iter() {
            update_inbox(inbox, |inbox| update(peer, inbox));
        }
    }

    /// Resets the link with the oldest queued message of `priority`, among the guests or among the
    /// other peers. Returns `false` if none has such a message.
    pub fn reset_slowest_link(&self, is_guest: bool, priority: Priority) -> bool {
        let links = self.links.read();
        let slowest = (links.iter().filter(|(peer, _)| peer.is_guest() == is_guest))
            .filter_map(|(_, inbox)| Some((inbox.lock().queue.get_oldest_time(priority)?, inbox)))
            .min_by_key(|&(queued_at, _)| queued_at);
        let Some((_, inbox)) = slowest else { return false };
        update_inbox(inbox, |inbox| inbox.reset_link(&self.counters));
        true
    }

    /// Removes the link of `peer` if `predicate` holds for it. Its task must then exit.
    pub fn remove_link_if(&self, peer: PeerId, predicate: impl FnOnce(&Inbox) -> bool) -> bool {
        let mut links = self.links.write();
        let is_removed = links.get(&peer).is_some_and(|inbox| predicate(&inbox.lock()));
        if is_removed {
            links.remove(&peer);
            self.address_book.write().guests.remove_guest(peer);
        }
        is_removed
    }

    /// The admission policy: returns the ID under which `key` may connect from `address`, or `None`
    /// for a new guest.
    pub fn authorize_key(
        &self,
        key: &PeerKey,
        address: IpAddr,
    ) -> Result<Option<PeerId>, ConnectionError> {
        let peer = self.address_book.read().find_id(key);
        let is_allowed = match peer {
            Some(peer) => self.links.read().get(&peer).is_none_or(|held| !held.lock().is_banned()),
            None => self.address_book.read().guests.find_slot(key, address).is_some(),
        };
        let is_local = *key == self.identity.key;
        (is_allowed && !is_local).then_some(peer).ok_or(ConnectionError::RefusedKey(*key))
    }

    pub async fn wait_until_unblocked(&self, peer: PeerId) {
        // `self` holds the sender, so the channel cannot close.
        let _ = self.blocked_peers.subscribe().wait_for(|peers| !peers.contains(&peer)).await;
    }
}
