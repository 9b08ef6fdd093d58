//! What the node knows about its tip besides the state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dervanta_api::Progress;
use dervanta_crypto::BlsSignature;
use dervanta_types::api::{ProtocolStatus, StatusResponse};
use dervanta_types::{
    CertifiedState, EventId, Height, StateCertificate, StateStatement, StateSummary,
};
use tokio::sync::watch;

use super::ChainState;
use crate::clock::NodeClock;
use crate::genesis::Genesis;

/// Beacons and certificates may arrive this many heights before the writer applies their block.
const MAX_LOOKAHEAD_HEIGHTS: u64 = 4;

pub(super) struct Head {
    statement: StateStatement,
    summary: Option<StateSummary>,
    /// The newest certified state below the tip.
    certified_ancestor: Option<CertifiedState>,
    validator_count: u32,
    active_group_count: u32,
    is_voting: bool,
    clock: Arc<NodeClock>,
    start_time: Instant,
    max_tip_age_ms: u64,
    /// When the tip was applied; `None` until a block is at least as new as `start_time`.
    caught_up_tip_arrival: Option<Instant>,
    beacons: BTreeMap<Height, BlsSignature>,
    certificates: BTreeMap<Height, StateCertificate>,
    progress: watch::Sender<Progress>,
    newest_event: watch::Sender<EventId>,
}

impl Head {
    pub fn new(genesis: &Genesis, state: &ChainState, clock: Arc<NodeClock>) -> Self {
        let mut head = Self {
            statement: state.get_statement(),
            summary: None,
            certified_ancestor: None,
            validator_count: 0,
            active_group_count: 0,
            is_voting: false,
            clock,
            start_time: Instant::now(),
            max_tip_age_ms: genesis.header.parameters.get_max_tip_age_ms(),
            caught_up_tip_arrival: None,
            beacons: BTreeMap::new(),
            certificates: BTreeMap::new(),
            progress: watch::Sender::default(),
            newest_event: watch::Sender::default(),
        };
        head.set_state(state);
        head
    }

    /// Records that a block has arrived and produced `state`.
    pub fn advance_tip(&mut self, state: &ChainState) {
        self.set_state(state);
        // Durations are compared, because the clock may have been corrected since the start.
        let age_ms = self.clock.get_unix_time_ms().saturating_sub(self.statement.timestamp_ms);
        let is_caught_up = u128::from(age_ms) <= self.start_time.elapsed().as_millis();
        self.caught_up_tip_arrival = is_caught_up.then(Instant::now);
    }

    pub fn set_voting(&mut self, is_voting: bool) {
        self.is_voting = is_voting;
    }

    pub fn insert_beacon(&mut self, height: Height, beacon: BlsSignature) {
        if self.is_within_lookahead(height) {
            self.beacons.insert(height, beacon);
            self.publish_newest_event();
        }
    }

    pub fn insert_certificate(&mut self, certificate: StateCertificate) {
        if self.is_within_lookahead(certificate.statement.height) {
            self.certificates.insert(certificate.statement.height, certificate);
            self.publish_progress();
        }
    }

    pub fn get_height(&self) -> Height {
        self.statement.height
    }

    pub fn get_beacon_after(&self, height: Height) -> Option<BlsSignature> {
        self.beacons.get(&height.get_next()).copied()
    }

    /// Returns the certificate of exactly `statement`, if that is the tip's or its parent's.
    pub fn get_certificate(&self, statement: &StateStatement) -> Option<StateCertificate> {
        let certificate = self.certificates.get(&statement.height)?;
        (certificate.statement == *statement).then_some(*certificate)
    }

    pub fn get_newest_certified_state(&self) -> Option<CertifiedState> {
        let tip = self.get_certificate(&self.statement).zip(self.summary);
        tip.map(|(certificate, summary)| CertifiedState { certificate, summary })
            .or(self.certified_ancestor)
    }

    pub fn subscribe_progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    pub fn subscribe_newest_event(&self) -> watch::Receiver<EventId> {
        self.newest_event.subscribe()
    }

    /// The timestamp exposes an old block that has just arrived, unless the clock is behind. The
    /// arrival time exposes a stall.
    pub fn is_synced(&self) -> bool {
        let max_age = Duration::from_millis(self.max_tip_age_ms);
        let clock = self.clock.read_clock();
        self.caught_up_tip_arrival.is_some_and(|arrival| arrival.elapsed() <= max_age)
            && !clock.is_behind
            && clock.unix_ms.saturating_sub(self.statement.timestamp_ms) <= self.max_tip_age_ms
    }

    pub fn get_status(
        &self,
        genesis: &Genesis,
        oldest_height: Height,
        protocol: ProtocolStatus,
    ) -> StatusResponse {
        let StateStatement { height, block_id, timestamp_ms, state_root } = self.statement;
        StatusResponse {
            chain_id: genesis.chain_id,
            height,
            block_id,
            timestamp_ms,
            state_root,
            clock_ms: self.clock.get_unix_time_ms(),
            synced: self.is_synced(),
            voting: self.is_voting,
            validator_count: self.validator_count,
            active_group_count: self.active_group_count,
            genesis_dealer_count: genesis.header.genesis_dealer_count,
            oldest_height,
            indexed: false,
            indexed_height: None,
            protocol,
        }
    }

    fn set_state(&mut self, state: &ChainState) {
        let height = state.tip.height;
        let ancestors =
            self.get_newest_certified_state().into_iter().chain(state.certified_ancestor);
        self.certified_ancestor = ancestors.max_by_key(CertifiedState::get_height);
        (self.statement, self.summary) = (state.get_statement(), state.summary);
        // No validator's clock has confirmed the genesis timestamp.
        if height > Height(0) {
            self.clock.record_final_block(self.statement.timestamp_ms);
        }
        self.validator_count = state.membership.get_validator_set(height.get_next()).len() as u32;
        self.active_group_count = state.membership.get_active_groups().len() as u32;
        self.beacons = self.beacons.split_off(&height);
        // A reader may still hold the parent state.
        self.certificates = self.certificates.split_off(&height.get_previous().unwrap_or_default());
        self.publish_progress();
        self.publish_newest_event();
    }

    fn is_within_lookahead(&self, height: Height) -> bool {
        height.0.checked_sub(self.get_height().0).is_some_and(|gap| gap <= MAX_LOOKAHEAD_HEIGHTS)
    }

    fn publish_newest_event(&self) {
        let tip_end = EventId::create_end(self.get_height());
        let id = if self.get_beacon_after(self.get_height()).is_some() {
            tip_end.get_next()
        } else {
            tip_end
        };
        self.newest_event.send_if_modified(|current| std::mem::replace(current, id) != id);
    }

    fn publish_progress(&self) {
        let progress = Progress {
            height: self.get_height(),
            is_certified: self.get_certificate(&self.statement).is_some(),
        };
        self.progress.send_if_modified(|current| std::mem::replace(current, progress) != progress);
    }
}
