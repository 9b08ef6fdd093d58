//! Runs the [`KeySetupDriver`] on a low-priority thread.

mod inbox;
mod store;

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use dervanta_chain::Chain;
use dervanta_chain::priority::{KEY_SETUP_NICE_INCREMENT, lower_thread_priority};
use dervanta_consensus::SigningGroup;
use dervanta_context::MemberKeyCache;
use dervanta_crypto::Hash;
use dervanta_crypto::dkg::Dealing;
use dervanta_key_setup::{KeySetupDriver, POLL_INTERVAL};
use dervanta_membership::participant::Participant;
use dervanta_membership::{Identity, Membership};
use dervanta_sync::{SyncMessage, SyncRequest};
use dervanta_types::{ChainId, ValidatorId};
use rustix::time::{ClockId, clock_gettime};

use self::inbox::Inbox;
pub(crate) use self::store::FileStore;
use crate::mailbox::LaneMailbox;
use crate::peers::Peers;
use crate::wire::PeerMessage;

/// What the key-setup thread shares with the other threads.
pub(crate) struct KeySetupHandle {
    pub member_keys: Arc<MemberKeyCache>,
    pub store: FileStore,
    chain_id: ChainId,
    identity: Arc<Identity>,
    inbox: Inbox,
}

impl KeySetupHandle {
    pub fn new(chain_id: ChainId, identity: Arc<Identity>, data_directory: &Path) -> Self {
        let member_keys = Arc::new(MemberKeyCache::new(identity.clone()));
        let store = FileStore::new(data_directory);
        Self { member_keys, store, chain_id, identity, inbox: Inbox::default() }
    }

    /// Starts the thread at the current state of `chain`.
    pub fn start_thread(
        self: &Arc<Self>,
        chain: Arc<Chain>,
        peers: Peers,
        mailbox: Arc<LaneMailbox>,
    ) -> std::io::Result<()> {
        let (shared, membership) = (self.clone(), chain.head.read_state().membership.clone());
        let run = move || shared.run_driver(membership, &chain, &peers, &mailbox);
        thread::Builder::new().name("key-setup".into()).spawn(run).map(drop)
    }

    /// Hands over the newest state, so that the thread never takes the state lock.
    pub fn publish_state(&self, membership: Membership) {
        self.inbox.post_state(membership);
    }

    /// Has the thread derive the share keys of `group` before its shares arrive.
    pub fn prepare_share_checks(&self, group: Arc<SigningGroup>) {
        self.inbox.post_collected_group(group);
    }

    /// Hands over the answer of `peer` to a request for a dealing.
    pub fn handle_response(&self, peer: ValidatorId, dealing: Option<Arc<Dealing>>) {
        self.inbox.post_response(peer, dealing);
    }

    fn run_driver(
        &self,
        membership: Membership,
        chain: &Chain,
        peers: &Peers,
        mailbox: &LaneMailbox,
    ) {
        lower_thread_priority(KEY_SETUP_NICE_INCREMENT);
        let participant =
            Participant::new(self.chain_id, self.identity.clone(), self.store.clone(), membership);
        let (member_keys, seed) = (self.member_keys.clone(), Hash(rand::random()));
        let mut driver = KeySetupDriver::new(self.chain_id, participant, member_keys, seed);
        let (origin, mut is_busy) = (Instant::now(), false);
        loop {
            let timeout = if std::mem::take(&mut is_busy) { Duration::ZERO } else { POLL_INTERVAL };
            let updates = self.inbox.wait_for_updates(timeout);
            if let Some(group) = updates.collected_group {
                group.keys.prepare_share_checks();
            }
            if let Some(membership) = updates.membership {
                driver.set_state(origin.elapsed(), membership);
            }
            for (peer, dealing) in updates.dealings {
                driver.handle_dealing(peer, &dealing);
            }
            if !driver.is_catching_up(origin.elapsed(), chain.head.is_synced()) {
                let (start_time, start_count) = (read_thread_cpu_time(), driver.get_dkg_count());
                is_busy = driver.run_step();
                let cpu_time = read_thread_cpu_time() - start_time;
                peers.metrics.dkg_cpu_seconds.inc_by(cpu_time.as_secs_f64());
                peers.metrics.dkgs.inc_by(driver.get_dkg_count() - start_count);
                self.send_requests(&mut driver, origin.elapsed(), peers, mailbox);
            }
        }
    }

    fn send_requests(
        &self,
        driver: &mut KeySetupDriver<FileStore>,
        now: Duration,
        peers: &Peers,
        mailbox: &LaneMailbox,
    ) {
        let lane_requests = driver.poll_lane_requests(|membership, transactions| {
            peers.extension.filter_key_setup(membership, transactions)
        });
        lane_requests.into_iter().for_each(|request| mailbox.post_request(request));
        let dealing_requests = driver.poll_dealing_requests(now);
        self.inbox.set_awaited_peers(driver.list_awaited_peers());
        for (peer, id) in dealing_requests {
            let message = PeerMessage::Sync(SyncMessage::Request(SyncRequest::Dealing(id)));
            peers.send_message(&[peer], &message);
        }
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
