//! The key-setup thread's input: the newest state, and one response from each awaited peer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::dkg::Dealing;
use dervanta_membership::Membership;
use dervanta_types::ValidatorId;
use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub(super) struct Updates {
    pub membership: Option<Membership>,
    pub dealings: Vec<(ValidatorId, Arc<Dealing>)>,
}

#[derive(Default)]
struct Content {
    updates: Updates,
    awaited_peers: BTreeSet<ValidatorId>,
}

#[derive(Default)]
pub(super) struct Inbox {
    content: Mutex<Content>,
    is_not_empty: Condvar,
}

impl Inbox {
    pub fn post_state(&self, membership: Membership) {
        self.content.lock().updates.membership = Some(membership);
        self.is_not_empty.notify_one();
    }

    /// A peer that lacks the dealing is replaced when its request times out.
    pub fn post_response(&self, peer: ValidatorId, dealing: Option<Arc<Dealing>>) {
        let mut content = self.content.lock();
        if content.awaited_peers.remove(&peer) {
            content.updates.dealings.extend(dealing.map(|dealing| (peer, dealing)));
            self.is_not_empty.notify_one();
        }
    }

    pub fn set_awaited_peers(&self, peers: BTreeSet<ValidatorId>) {
        self.content.lock().awaited_peers = peers;
    }

    /// Returns the updates since the last call, after waiting up to `timeout` if there are none.
    pub fn wait_for_updates(&self, timeout: Duration) -> Updates {
        let mut content = self.content.lock();
        if content.updates.membership.is_none() && content.updates.dealings.is_empty() {
            self.is_not_empty.wait_for(&mut content, timeout);
        }
        std::mem::take(&mut content.updates)
    }
}
