//! The key-setup thread's input: the newest state and group, and one response from each peer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::SigningGroup;
use dervanta_crypto::dkg::Dealing;
use dervanta_membership::Membership;
use dervanta_types::ValidatorId;
use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub(super) struct Updates {
    pub membership: Option<Membership>,
    pub dealings: Vec<(ValidatorId, Arc<Dealing>)>,
    /// A group whose shares the node is about to collect.
    pub collected_group: Option<Arc<SigningGroup>>,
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

    pub fn post_collected_group(&self, group: Arc<SigningGroup>) {
        self.content.lock().updates.collected_group = Some(group);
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
        let Updates { membership, dealings, collected_group } = &content.updates;
        if membership.is_none() && dealings.is_empty() && collected_group.is_none() {
            self.is_not_empty.wait_for(&mut content, timeout);
        }
        std::mem::take(&mut content.updates)
    }
}
