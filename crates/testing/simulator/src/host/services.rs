//! The host of key setup and of snapshot synchronization.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dervanta_adversary::FaultyMember;
use dervanta_consensus::{Message, Now};
use dervanta_crypto::Hash;
use dervanta_key_setup::KeySetupDriver;
use dervanta_membership::Identity;
use dervanta_membership::participant::{GroupStore, MemoryStore, Participant};
use dervanta_state::State;
use dervanta_sync::*;
use dervanta_types::{SNAPSHOT_CHUNK_BYTES, StateCertificate, ValidatorId};
use rand::RngExt;

use super::local_chain::StoreView;
use crate::block_store::BlockStore;
use crate::keys::InputBuilder;
use crate::node::{Machine, Node};
use crate::{NodeIndex, Payload, Random, Simulation, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A node counts as synced while its tip is at most this many rounds old.
const MAX_TIP_AGE_ROUND_COUNT: u64 = 4;

pub(crate) struct Services {
    identity: Arc<Identity>,
    key_setup: KeySetupDriver<MemoryStore>,
    group_store: MemoryStore,
    chain: Arc<StoreView>,
    fetcher: Fetcher,
    trust_root: TrustRoot<StoreView>,
    /// The chunks of the staged snapshot, by index.
    chunks: BTreeMap<usize, Bytes>,
    requests: RequestQueue<SyncRequest>,
    offers: OfferCache,
}

impl Services {
    /// Returns the services of a starting `node`, if it has real keys.
    pub fn start(node: &Node, input_builder: &InputBuilder, random: &mut Random) -> Option<Self> {
        let InputBuilder::Real { keys, identity, member_keys, .. } = input_builder else {
            return None;
        };
        let (store, group_store) = (node.block_store.clone(), node.group_store.clone());
        let membership = store.state.membership.clone();
        let participant =
            Participant::new(keys.chain_id, identity.clone(), group_store.clone(), membership);
        let fetcher = Fetcher::new(FetcherConfig {
            height: store.get_height(),
            identity_key: identity.signing_key.get_public_key(),
            is_archive: false,
            has_index: false,
            round_interval: Duration::from_millis(store.state.get_parameters().round_interval_ms),
            pinned_block: None,
            is_pinned_block_confirmed: false,
            seed: Hash(random.random()),
        });
        let chain = Arc::from(StoreView { store: store.into(), unix_ms: 0.into() });
        Some(Self {
            identity: identity.clone(),
            key_setup: KeySetupDriver::new(
                keys.chain_id,
                participant,
                member_keys.clone(),
                Hash(random.random()),
            ),
            group_store,
            trust_root: TrustRoot::new(Arc::clone(&chain), keys.genesis_header.clone()),
            chain,
            fetcher,
            chunks: BTreeMap::new(),
            requests: RequestQueue::default(),
            offers: OfferCache::default(),
        })
    }

    pub fn set_store(&mut self, now: Now, store: &BlockStore) {
        self.chain.store.replace(store.clone());
        self.key_setup.set_state(now.monotonic, store.state.membership.clone());
    }

    /// Returns the response to the next request that is due, with its recipient.
    fn poll_response(&mut self, now: Duration) -> Option<(ValidatorId, SyncMessage)> {
        let (peer, request) = self.requests.pop_request(now)?;
        let response = match request {
            SyncRequest::Offers { tip_height, trusted_height, pinned_height } => {
                SyncMessage::Offers(self.offers.list_offers(
                    &*self.chain,
                    tip_height,
                    trusted_height,
                    pinned_height,
                ))
            }
            SyncRequest::Chunk(id) => {
                let store = self.chain.store.borrow();
                let read_chunk = |snapshot: &Bytes| {
                    Some(snapshot.slice_ref(snapshot.chunks(SNAPSHOT_CHUNK_BYTES).nth(id.index)?))
                };
                SyncMessage::Chunk(id, store.snapshots.get(&id.height).and_then(read_chunk))
            }
            SyncRequest::Dealing(id) => {
                SyncMessage::Dealing(self.group_store.read_dealing(id.group_id, &id.dealing_hash))
            }
            SyncRequest::HistoryRecord(_)
            | SyncRequest::HistoryLeaves(_)
            | SyncRequest::BlockProofs { .. }
            | SyncRequest::LastBlock(_)
            | SyncRequest::ResultsChunk(_) => {
                unreachable!("no record is damaged")
            }
        };
        self.requests.charge_response(
            now,
            peer,
            dervanta_types::encoding::get_encoded_size(&response),
        );
        Some((peer, response))
    }
}

impl Simulation {
    pub(super) fn poll_services(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let node = &self.nodes[index];
        let (now, State { tip, membership, .. }) =
            (node.read_clocks(self.get_time()), &node.block_store.state);
        let max_age_ms = MAX_TIP_AGE_ROUND_COUNT * membership.get_parameters().round_interval_ms;
        let is_synced = now.unix_ms <= tip.timestamp_ms + max_age_ms;
        let local_state = LocalState {
            local_id: node.id,
            height: tip.height,
            is_synced,
            damaged_heights: Vec::new(),
            validators: membership.get_validator_set(tip.height.get_next()).clone(),
            seeds: Vec::new(),
        };
        let Some(services) = self.get_services(index) else { return Ok(()) };
        services.chain.unix_ms.set(now.unix_ms);
        let now = now.monotonic;
        services.requests.update_neighbours(&local_state.validators, local_state.local_id);
        let effects = services.fetcher.poll_effects(now, &mut services.trust_root, local_state);
        let responses: Vec<_> = std::iter::from_fn(|| services.poll_response(now)).collect();
        if !services.key_setup.is_catching_up(now, is_synced) {
            self.poll_key_setup(index, now);
        }
        for (peer, response) in responses {
            self.send_message(index, &[peer], Payload::Sync(response));
        }
        self.set_deadline(index, Machine::Services, Some(now + POLL_INTERVAL));
        let mut effects = effects.expect("no block is pinned").into_iter();
        effects.try_for_each(|effect| self.perform_effect(index, effect))
    }

    /// Tells the fetcher of a status that is far enough ahead for a snapshot.
    pub(super) fn observe_claim(&mut self, index: NodeIndex, message: &Message) {
        let next_height = self.get_process(index).replica.get_height().get_next();
        if let (Message::Status(status), Some(services)) = (message, self.get_services(index))
            && status.height > next_height
        {
            services.fetcher.record_claim();
        }
    }

    pub(super) fn receive_sync_message(
        &mut self,
        index: NodeIndex,
        peer: ValidatorId,
        message: SyncMessage,
    ) {
        let now = self.nodes[index].read_clocks(self.get_time()).monotonic;
        let sender = self.nodes[index].block_store.state.membership.get_validator(peer);
        let key = sender.map(|validator| validator.identity_key);
        let Some(Services { requests, key_setup, fetcher, trust_root, .. }) =
            self.get_services(index)
        else {
            return;
        };
        match message {
            SyncMessage::Request(request) => requests.push_request(now, peer, key, request),
            SyncMessage::Dealing(Some(dealing)) => key_setup.handle_dealing(peer, &dealing),
            response => fetcher.handle_response(now, trust_root, peer, response),
        }
        self.schedule_poll(index, Machine::Services);
    }

    pub(super) fn store_certificate(&mut self, index: NodeIndex, certificate: &StateCertificate) {
        let Some(services) = self.get_services(index) else { return };
        let mut store = services.chain.store.borrow_mut();
        if store.get_height() == certificate.statement.height {
            store.certify_state(certificate.signature);
        }
    }

    fn get_services(&mut self, index: NodeIndex) -> Option<&mut Services> {
        self.get_process(index).services.as_mut()
    }

    fn poll_key_setup(&mut self, index: NodeIndex, now: Duration) {
        let (chain_id, control) =
            (self.keys.get_chain_id(), self.get_process(index).control.clone());
        let Some(Services { key_setup, identity, .. }) = self.get_services(index) else { return };
        while key_setup.run_step() {}
        let lane_requests =
            key_setup.poll_lane_requests(|membership, transactions| match control {
                Some(control) => FaultyMember { chain_id, identity, membership }
                    .filter_transactions(transactions, |behaviour| {
                        control.trigger_action(behaviour)
                    }),
                None => transactions,
            });
        for (peer, id) in key_setup.poll_dealing_requests(now) {
            self.send_request(index, peer, SyncRequest::Dealing(id));
        }
        for request in lane_requests {
            self.deliver_lane_input(index, dervanta_lanes::Input::Request(request));
        }
    }

    fn send_request(&mut self, index: NodeIndex, peer: ValidatorId, request: SyncRequest) {
        self.send_message(index, &[peer], Payload::Sync(SyncMessage::Request(request)));
    }

    fn perform_effect(&mut self, index: NodeIndex, effect: Effect) -> Result<(), Violation> {
        let chain_id = self.keys.get_chain_id();
        let Some(services) = self.get_services(index) else { return Ok(()) };
        match effect {
            Effect::SendRequest(peer, request) => self.send_request(index, peer, request),
            Effect::BanPeer(peer, cause) => {
                self.checker.check_ban(self.nodes[index].id, peer, &cause)?
            }
            Effect::ReportFinalHeight(height) => {
                self.deliver_input(index, dervanta_consensus::Input::HeightProven(height));
            }
            Effect::StartDownload(_) | Effect::DiscardDownload => services.chunks.clear(),
            Effect::WriteChunk(chunk_index, chunk) => {
                _ = services.chunks.insert(chunk_index, chunk)
            }
            Effect::InstallSnapshot { offer, supporters } => {
                let snapshot: Bytes =
                    std::mem::take(&mut services.chunks).into_values().flatten().collect();
                let state = State::read_peer_snapshot(chain_id, &offer.anchor, &snapshot[..]).ok();
                match state.and_then(|state| attach_anchor(state, &offer)) {
                    Some(state) => self.install_snapshot(index, state, snapshot)?,
                    None => services.fetcher.reject_snapshot(offer.height, &supporters),
                }
            }
            Effect::RequestBlock(..)
            | Effect::ExecuteBlock(_)
            | Effect::RepairBlock(_)
            | Effect::RepairResults(..) => {
                unreachable!("no record is damaged")
            }
        }
        Ok(())
    }

    fn install_snapshot(
        &mut self,
        index: NodeIndex,
        state: State,
        snapshot: Bytes,
    ) -> Result<(), Violation> {
        let (height, node) = (state.tip.height, &mut self.nodes[index]);
        node.block_store = BlockStore::new(state);
        node.block_store.snapshots.insert(height, snapshot);
        node.installed_snapshot_count += 1;
        self.trace_event(format_args!("node {index} installs snapshot {height}"));
        self.report_progress(index, Vec::new())
    }
}

/// Returns `state` with its commit certificate, if the anchor of `offer` extends it.
fn attach_anchor(mut state: State, offer: &SnapshotOffer) -> Option<State> {
    state.check_header(&offer.anchor).ok()?;
    state.tip.certificate = offer.anchor.parent_certificate.clone();
    verify_tip_certificate(&state, &state.chain_id).then_some(state)
}
