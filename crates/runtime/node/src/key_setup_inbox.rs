//! The key-setup thread's input: the newest state, and one response from each peer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::dkg::Dealing;
use dervanta_membership::Membership;
use dervanta_node_core::KeySetupInput;
use dervanta_types::ValidatorId;
use parking_lot::{Condvar, Mutex};

#[derive(Default)]
struct Updates {
    membership: Option<Box<Membership>>,
    dealings: Vec<(ValidatorId, Arc<Dealing>)>,
}

#[derive(Default)]
struct Content {
    updates: Updates,
    awaited_peers: BTreeSet<ValidatorId>,
}

#[derive(Default)]
pub(crate) struct KeySetupInbox {
    content: Mutex<Content>,
    is_not_empty: Condvar,
}

impl KeySetupInbox {
    pub fn post_input(&self, input: KeySetupInput) {
        let Content { updates, awaited_peers } = &mut *self.content.lock();
        match input {
            KeySetupInput::State(membership) => updates.membership = Some(membership),
            KeySetupInput::Dealing(peer, dealing) if awaited_peers.remove(&peer) => {
                updates.dealings.extend(dealing.map(|dealing| (peer, dealing)));
            }
            KeySetupInput::Dealing(..) => return,
        }
        self.is_not_empty.notify_one();
    }

    pub fn set_awaited_peers(&self, peers: BTreeSet<ValidatorId>) {
        self.content.lock().awaited_peers = peers;
    }

    /// Returns the inputs since the last call, after waiting up to `timeout` if there are none.
    pub fn wait_for_inputs(&self, timeout: Duration) -> impl Iterator<Item = KeySetupInput> {
        let mut content = self.content.lock();
        let Updates { membership, dealings } = &content.updates;
        if membership.is_none() && dealings.is_empty() {
            self.is_not_empty.wait_for(&mut content, timeout);
        }
        let Updates { membership, dealings } = std::mem::take(&mut content.updates);
        membership.map(KeySetupInput::State).into_iter().chain(
            dealings.into_iter().map(|(peer, dealing)| KeySetupInput::Dealing(peer, Some(dealing))),
        )
    }
}
