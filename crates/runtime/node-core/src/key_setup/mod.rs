//! The key-setup component: feeds the [`KeySetupDriver`] and sends its requests.

mod share_keys;
mod store;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::Chain;
use dervanta_context::MemberKeyCache;
use dervanta_crypto::Hash;
use dervanta_key_setup::{KeySetupDriver, POLL_INTERVAL};
use dervanta_membership::Identity;
use dervanta_membership::participant::Participant;
use dervanta_sync::{SyncMessage, SyncRequest};
use dervanta_types::ValidatorId;

use self::share_keys::ShareKeyLoader;
pub(crate) use self::store::FileStore;
use self::store::ShareKeyStore;
use crate::interface::{Host, KeySetupInput};
use crate::wire::PeerMessage;

/// The node's part in DKGs. Its steps are long, and no vote waits for them.
pub struct KeySetupWorker {
    chain: Arc<Chain>,
    host: Arc<dyn Host>,
    driver: KeySetupDriver<FileStore>,
    member_keys: Arc<MemberKeyCache>,
    share_key_loader: ShareKeyLoader,
    start_time: Duration,
}

impl KeySetupWorker {
    pub(crate) fn new(
        chain: Arc<Chain>,
        host: Arc<dyn Host>,
        identity: Arc<Identity>,
        member_keys: Arc<MemberKeyCache>,
        store: FileStore,
        seed: Hash,
    ) -> Self {
        let state = chain.head.read_state();
        let participant =
            Participant::new(state.chain_id, identity, store, state.membership.clone());
        let driver = KeySetupDriver::new(state.chain_id, participant, member_keys.clone(), seed);
        let share_key_loader =
            ShareKeyLoader::new(ShareKeyStore::new(chain.stored.get_directory()));
        let start_time = chain.head.get_clock().get_monotonic_time();
        Self { chain, host, driver, member_keys, share_key_loader, start_time }
    }

    /// Applies `input`.
    pub fn handle_input(&mut self, input: KeySetupInput) {
        match input {
            KeySetupInput::State(membership) => {
                self.driver.set_state(self.get_uptime(), *membership)
            }
            KeySetupInput::Dealing(peer, Some(dealing)) => {
                self.driver.handle_dealing(peer, &dealing)
            }
            // A peer that lacks the dealing is replaced when its request times out.
            KeySetupInput::Dealing(_, None) => {}
        }
    }

    /// Performs one step, and returns the longest time until the next, which any input also calls for.
    ///
    /// Before a request leaves, `set_awaited_peers` receives the peers whose dealings are of use.
    pub fn run_step(&mut self, set_awaited_peers: impl FnOnce(BTreeSet<ValidatorId>)) -> Duration {
        if self.driver.is_catching_up(self.get_uptime(), self.chain.head.is_synced()) {
            return POLL_INTERVAL;
        }
        let is_busy = self.driver.run_step();
        let lane_requests = self.driver.poll_lane_requests(|membership, transactions| {
            self.host.get_extension().filter_key_setup(membership, transactions)
        });
        lane_requests.into_iter().for_each(|request| self.host.post_lane_request(request));
        let dealing_requests = self.driver.poll_dealing_requests(self.get_uptime());
        set_awaited_peers(self.driver.list_awaited_peers());
        for (peer, id) in dealing_requests {
            let message = PeerMessage::Sync(SyncMessage::Request(SyncRequest::Dealing(id)));
            self.host.send_message(vec![peer], message);
        }
        if is_busy {
            return Duration::ZERO;
        }
        self.share_key_loader.load_missing_keys(self.get_uptime(), &self.member_keys);
        POLL_INTERVAL
    }

    /// Returns the number of DKGs whose dealings the node has checked in full.
    pub fn get_dkg_count(&self) -> u64 {
        self.driver.get_dkg_count()
    }

    fn get_uptime(&self) -> Duration {
        self.chain.head.get_clock().get_monotonic_time() - self.start_time
    }
}
