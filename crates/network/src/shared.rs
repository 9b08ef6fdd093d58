//! The state that the [`Network`](crate::Network) handles and the tasks share.
//!
//! The lock order is `links`, then one inbox, then one of the other fields. No lock is held while
//! the handler runs.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    task::Waker,
};

use parking_lot::{Mutex, RwLock};
use tokio::{net::TcpListener, runtime::Handle, sync::watch, time::Instant};

use crate::{
    Config, Handler, PeerId, PeerKey, Timeouts,
    budget::MemoryBudget,
    conditions::Emulator,
    handshake::{Identity, Session},
    link::Link,
    peer::AddressBook,
    queue::{MAX_TOTAL_QUEUE_BYTES, SendQueue},
    reassembly::MAX_TOTAL_REASSEMBLY_BYTES,
    statistics::Counters,
};

/// Inbound sessions of one peer that wait for its link task.
const MAX_QUEUED_SESSIONS: usize = 4;

/// The inputs of one link task.
#[derive(Default)]
pub(crate) struct Inbox {
    pub queue: SendQueue,
    pub sessions: Vec<Session>,
    pub banned_until: Option<Instant>,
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
        self.is_persistent || self.is_requested || self.queue.get_message_count() > 0
    }

    pub fn drop_messages(&mut self, counters: &Counters) {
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

pub(crate) struct Shared {
    pub local_id: PeerId,
    pub identity: Identity,
    pub timeouts: Timeouts,
    pub handler: Arc<dyn Handler>,
    pub emulator: Option<Emulator>,
    pub counters: Counters,
    pub queue_budget: MemoryBudget,
    pub reassembly_budget: MemoryBudget,
    pub address_book: RwLock<AddressBook>,
    pub blocked_peers: watch::Sender<HashSet<PeerId>>,
    /// `None` after shutdown. It is outside the accept task so that shutdown frees the port at once.
    pub listener: Mutex<Option<TcpListener>>,
    /// An entry exists exactly while its task runs, and is updated only under this lock, so no
    /// update is lost when a task exits.
    links: RwLock<HashMap<PeerId, Arc<Mutex<Inbox>>>>,
    runtime: Handle,
}

impl Shared {
    pub fn new(
        config: Config,
        timeouts: Timeouts,
        handler: Arc<dyn Handler>,
        listener: TcpListener,
    ) -> Self {
        Self {
            local_id: config.local_id,
            identity: Identity::new(config.secret_key, config.network_id),
            timeouts,
            handler,
            emulator: Emulator::new(config.conditions, config.local_id),
            counters: Counters::default(),
            queue_budget: MemoryBudget::new(MAX_TOTAL_QUEUE_BYTES),
            reassembly_budget: MemoryBudget::new(MAX_TOTAL_REASSEMBLY_BYTES),
            address_book: RwLock::new(AddressBook::new(config.peers)),
            blocked_peers: watch::Sender::default(),
            listener: Mutex::new(Some(listener)),
            links: RwLock::default(),
            runtime: Handle::current(),
        }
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
        let mut links = self.links.write();
        if peer == self.local_id
            || self.address_book.read().get_peer(peer).is_none()
            || self.listener.lock().is_none()
        {
            return None;
        }
        let inbox = links.entry(peer).or_insert_with(|| {
            let is_blocked = self.blocked_peers.borrow().contains(&peer);
            let inbox = Arc::new(Mutex::new(Inbox { is_blocked, ..Inbox::default() }));
            let _runtime_guard = self.runtime.enter();
            tokio::spawn(Link::new(Arc::clone(self), peer, Arc::clone(&inbox)));
            inbox
        });
        Some(update_inbox(inbox, update))
    }

    pub fn update_all_links(&self, mut update: impl FnMut(PeerId, &mut Inbox)) {
        for (&peer, inbox) in self.links.read().iter() {
            update_inbox(inbox, |inbox| update(peer, inbox));
        }
    }

    /// Removes the link of `peer` if `predicate` holds for it. Its task must then exit.
    pub fn remove_link_if(&self, peer: PeerId, predicate: impl FnOnce(&Inbox) -> bool) -> bool {
        let mut links = self.links.write();
        links.get(&peer).is_some_and(|inbox| predicate(&inbox.lock()))
            && links.remove(&peer).is_some()
    }

    /// The admission policy: returns the ID under which `key` may connect. Nothing else maps a key
    /// to an ID, so admitting keys outside the address book starts here.
    pub fn authorize_key(&self, key: &PeerKey) -> Option<PeerId> {
        let peer = self.address_book.read().find_id(key)?;
        let is_banned = self.links.read().get(&peer).is_some_and(|inbox| inbox.lock().is_banned());
        (peer != self.local_id && !is_banned).then_some(peer)
    }

    pub async fn wait_until_unblocked(&self, peer: PeerId) {
        // `self` holds the sender, so the channel cannot close.
        let _ = self.blocked_peers.subscribe().wait_for(|peers| !peers.contains(&peer)).await;
    }
}
