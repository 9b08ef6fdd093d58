//! Runs the DKG participant on a low-priority thread; `docs/key-setup.md` describes it.

mod fetcher;
mod inbox;
mod seats;
mod store;
mod worker;

use std::path::Path;
use std::sync::Arc;
use std::thread;

use dervanta_chain::Chain;
use dervanta_consensus::Group;
use dervanta_crypto::dkg::Dealing;
use dervanta_membership::{Identity, Membership};
use dervanta_types::{ChainId, ValidatorId};

pub(crate) use self::fetcher::DealingId;
use self::inbox::Inbox;
pub(crate) use self::seats::{Seat, Seats};
pub(crate) use self::store::FileStore;
use crate::mailbox::LaneMailbox;
use crate::peers::Peers;

/// What the key-setup thread shares with the other threads.
pub(crate) struct KeySetup {
    pub seats: Seats,
    pub store: FileStore,
    chain_id: ChainId,
    identity: Arc<Identity>,
    inbox: Inbox,
}

impl KeySetup {
    pub fn new(chain_id: ChainId, identity: Arc<Identity>, data_directory: &Path) -> Self {
        let (seats, store) = (Seats::new(identity.clone()), FileStore::new(data_directory));
        Self { seats, store, chain_id, identity, inbox: Inbox::default() }
    }

    /// Starts the thread at the current state of `chain`.
    pub fn start_thread(
        self: &Arc<Self>,
        chain: Arc<Chain>,
        peers: Peers,
        mailbox: Arc<LaneMailbox>,
    ) -> std::io::Result<()> {
        let (shared, membership) = (self.clone(), chain.read_state().membership.clone());
        let run = move || worker::run_worker(&shared, membership, &chain, &peers, &mailbox);
        thread::Builder::new().name("key-setup".into()).spawn(run).map(drop)
    }

    /// Hands over the newest state, so that the thread never takes the state lock.
    pub fn publish_state(&self, membership: Membership) {
        self.inbox.post_state(membership);
    }

    /// Has the thread derive the share keys of `group` before its shares arrive.
    pub fn prepare_share_checks(&self, group: Arc<Group>) {
        self.inbox.post_collected_group(group);
    }

    /// Hands over the answer of `peer` to a request for a dealing.
    pub fn handle_response(&self, peer: ValidatorId, dealing: Option<Arc<Dealing>>) {
        self.inbox.post_response(peer, dealing);
    }
}
