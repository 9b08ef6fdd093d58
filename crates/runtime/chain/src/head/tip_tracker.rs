//! What the node knows about its tip besides the state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_api::Progress;
use dervanta_crypto::BlsSignature;
use dervanta_sync::PendingCheckpoints;
use dervanta_types::api::{ProtocolStatus, StatusResponse};
use dervanta_types::clock::ClockReading;
use dervanta_types::{
    CertifiedState, ChainParticipation, EventId, Height, StateCertificate, StateStatement,
    ValidatorId, ValidatorParticipation,
};
use tokio::sync::watch;

use super::visible_state::{VisibleState, is_initial_state};
use crate::ChainState;
use crate::certified_states::CertifiedStates;
use crate::clock::NodeClock;
use crate::genesis::Genesis;

/// Beacons may arrive this many heights before the writer applies their block.
const MAX_LOOKAHEAD_HEIGHTS: u64 = 4;
// No stored beacon may replace that of the height after the tip.
const _: () = assert!(MAX_LOOKAHEAD_HEIGHTS < super::beacon_file::SLOT_COUNT);
/// Number of certificates above the tip that await their blocks. The highest ones stay.
const MAX_EARLY_CERTIFICATE_COUNT: usize = 8;
/// Lower bound of `TipTracker::clock_tolerance_ms`, for chains with a short network delay.
const MIN_CLOCK_TOLERANCE_MS: u64 = 1000;

pub(super) struct TipTracker {
    tip_state: Arc<ChainState>,
    certified_states: CertifiedStates,
    /// `None` from a snapshot's installation until the next certificate.
    visible_state: Option<VisibleState>,
    /// The statement of `visible_state`, or else of the last state that was certified.
    visible_statement: StateStatement,
    /// Freeing a state is too slow to happen under the lock.
    unused_states: Vec<Arc<ChainState>>,
    is_voting: bool,
    local_id: Option<ValidatorId>,
    /// The Unix time until which a trusted statement of a pause keeps an expired tip's bonds locked.
    pause_expiry_ms: Option<u64>,
    pub pending_checkpoints: PendingCheckpoints,
    max_key_age_ms: u64,
    clock: Arc<dyn NodeClock>,
    /// How far a block's timestamp can be ahead of the clock of a synced node.
    clock_tolerance_ms: u64,
    start_time: Duration,
    /// How far after `start_time` a timestamp must be, so that the node cannot have served a later
    /// block before it started. Such a block would be one round newer, and within the tolerance.
    start_margin_ms: u64,
    max_tip_age_ms: u64,
    /// Monotonic time at which the tip was applied or loaded.
    tip_arrival_time: Duration,
    /// The height from which the timestamps are `start_margin_ms` after `start_time`.
    caught_up_height: Option<Height>,
    beacons: BTreeMap<Height, BlsSignature>,
    early_certificates: BTreeMap<Height, StateCertificate>,
    progress: watch::Sender<Progress>,
    newest_event: watch::Sender<EventId>,
}

impl TipTracker {
    pub fn new(genesis: &Genesis, state: &Arc<ChainState>, clock: Arc<dyn NodeClock>) -> Self {
        let parameters = &genesis.header.parameters;
        let clock_tolerance_ms = MIN_CLOCK_TOLERANCE_MS.max(2 * parameters.network_delay_ms);
        let start_time = clock.get_monotonic_time();
        let mut head = Self {
            tip_state: state.clone(),
            certified_states: CertifiedStates::default(),
            visible_state: None,
            visible_statement: genesis.create_statement(),
            unused_states: Vec::new(),
            is_voting: false,
            local_id: None,
            pause_expiry_ms: None,
            pending_checkpoints: PendingCheckpoints::default(),
            max_key_age_ms: genesis.header.get_max_key_age_ms(),
            clock,
            clock_tolerance_ms,
            start_time,
            start_margin_ms: clock_tolerance_ms.saturating_sub(parameters.round_interval_ms),
            max_tip_age_ms: parameters.get_max_tip_age_ms(),
            tip_arrival_time: start_time,
            caught_up_height: None,
            beacons: BTreeMap::new(),
            early_certificates: BTreeMap::new(),
            progress: watch::Sender::default(),
            newest_event: watch::Sender::default(),
        };
        head.set_state(state);
        head
    }

    /// Records that a block has arrived and produced `state`.
    pub fn advance_tip(&mut self, state: &Arc<ChainState>) {
        self.set_state(state);
        // Durations are compared, because the clock may have been corrected since the start.
        let now_ms = self.clock.get_unix_time_ms();
        let age_ms =
            now_ms.saturating_add(self.start_margin_ms).saturating_sub(state.tip.timestamp_ms);
        let is_caught_up = Duration::from_millis(age_ms) <= self.tip_arrival_time - self.start_time;
        self.caught_up_height =
            is_caught_up.then(|| self.caught_up_height.unwrap_or(state.tip.height));
    }

    pub fn get_local_id(&self) -> Option<ValidatorId> {
        self.local_id
    }

    pub fn set_local_id(&mut self, local_id: ValidatorId) {
        self.local_id = Some(local_id);
    }

    pub fn set_voting(&mut self, is_voting: bool) {
        self.is_voting = is_voting;
    }

    pub fn set_pause_expiry(&mut self, expiry_ms: Option<u64>) {
        self.pause_expiry_ms = expiry_ms;
    }

    pub fn may_follow_chain(&self) -> bool {
        let now_ms = self.clock.get_unix_time_ms();
        now_ms.saturating_sub(self.tip_state.get_lock_time_ms()) <= self.max_key_age_ms
            || Some(now_ms) <= self.pause_expiry_ms
    }

    pub fn insert_beacon(&mut self, height: Height, beacon: BlsSignature) {
        if self.is_within_lookahead(height) {
            self.beacons.insert(height, beacon);
            self.publish_newest_event();
        }
    }

    /// Adds the `stored` certificates, and a `replayed_state` that may be the newest certified one.
    pub fn restore_certified_states(
        &mut self,
        stored: &CertifiedStates,
        replayed_state: Option<Arc<ChainState>>,
    ) {
        self.certified_states.merge_states(stored, &self.tip_state.membership);
        if let Some(state) = self.certified_states.newest {
            self.visible_statement = state.certificate.statement;
        }
        replayed_state.inspect(|state| self.retain_if_certified(state));
        stored.iter_states().for_each(|state| self.insert_certificate(state.certificate));
        self.publish_progress();
    }

    /// Returns the certified states that inserting `certificate` would give.
    pub fn preview_certificate(&self, &certificate: &StateCertificate) -> CertifiedStates {
        let (mut states, tip_state) = (self.certified_states, &self.tip_state);
        if let Some(summary) = tip_state.summary
            && certificate.statement == tip_state.get_statement()
        {
            states.insert_state(CertifiedState { certificate, summary }, &tip_state.membership);
        }
        states
    }

    /// Keeps a `certificate` above the tip until its block has been applied.
    pub fn defer_certificate(&mut self, certificate: StateCertificate) {
        self.early_certificates.insert(certificate.statement.height, certificate);
        if self.early_certificates.len() > MAX_EARLY_CERTIFICATE_COUNT {
            self.early_certificates.pop_first();
        }
    }

    pub fn take_deferred_certificate(&mut self) -> Option<StateCertificate> {
        self.early_certificates.remove(&self.get_height())
    }

    pub fn insert_certificate(&mut self, certificate: StateCertificate) {
        self.certified_states = self.preview_certificate(&certificate);
        self.retain_if_certified(&self.tip_state.clone());
        self.publish_progress();
    }

    pub fn get_height(&self) -> Height {
        self.tip_state.tip.height
    }

    pub fn get_beacon_after(&self, height: Height) -> Option<BlsSignature> {
        let description = self.tip_state.recent.get_description(height.get_next());
        let executed_beacon = description.map(|(_, beacon)| beacon.signature);
        executed_beacon.or_else(|| self.beacons.get(&height.get_next()).copied())
    }

    pub fn get_certified_states(&self) -> CertifiedStates {
        self.certified_states
    }

    pub fn get_visible_state(&self) -> Option<VisibleState> {
        self.visible_state.clone()
    }

    pub fn get_visible_height(&self) -> Height {
        self.visible_statement.height
    }

    pub fn take_unused_states(&mut self) -> Vec<Arc<ChainState>> {
        std::mem::take(&mut self.unused_states)
    }

    pub fn subscribe_progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    pub fn subscribe_newest_event(&self) -> watch::Receiver<EventId> {
        self.newest_event.subscribe()
    }

    /// Compares the wall clock with the tip's timestamp. A step since the tip's arrival counts.
    pub fn read_clock(&self) -> ClockReading {
        // No validator's clock has confirmed the genesis timestamp.
        if self.get_height() == Height(0) {
            return ClockReading::default();
        }
        let age_ms = self.clock.get_unix_time_ms() as i64 - self.tip_state.tip.timestamp_ms as i64;
        let arrival_age_ms = age_ms - self.get_time_since_arrival().as_millis() as i64;
        ClockReading { arrival_age_ms, is_behind: -arrival_age_ms > self.clock_tolerance_ms as i64 }
    }

    /// Returns whether the tip is current. Its timestamp exposes an old block
    /// that has just arrived, and a pause of the machine. Its arrival time exposes a stall.
    pub fn is_synced(&self) -> bool {
        let age_ms = self.clock.get_unix_time_ms().saturating_sub(self.tip_state.tip.timestamp_ms);
        self.caught_up_height.is_some()
            && self.pending_checkpoints.is_empty()
            && !self.read_clock().is_behind
            && age_ms <= self.max_tip_age_ms
            && self.get_time_since_arrival() <= Duration::from_millis(self.max_tip_age_ms)
    }

    /// Performs [`Self::is_synced`] for the visible state.
    pub fn is_visible_state_current(&self) -> bool {
        let StateStatement { height, timestamp_ms, .. } = self.visible_statement;
        self.is_synced()
            && self.visible_state.is_some()
            && Some(height) >= self.caught_up_height
            && self.clock.get_unix_time_ms().saturating_sub(timestamp_ms) <= self.max_tip_age_ms
    }

    fn get_time_since_arrival(&self) -> Duration {
        self.clock.get_monotonic_time() - self.tip_arrival_time
    }

    pub fn get_participation(&self) -> (ChainParticipation, Option<ValidatorParticipation>) {
        let membership = &self.visible_state.as_deref().unwrap_or(&self.tip_state).membership;
        let own_participation =
            self.local_id.and_then(|id| membership.get_validator_participation(id));
        (membership.get_participation(), own_participation)
    }

    pub fn get_status(
        &self,
        genesis: &Genesis,
        oldest_height: Height,
        protocol: ProtocolStatus,
    ) -> StatusResponse {
        let StateStatement { height, block_id, timestamp_ms, state_root } = self.visible_statement;
        let state = self.visible_state.as_deref().unwrap_or(&self.tip_state);
        let validators = state.membership.get_validator_set(state.tip.height.get_next());
        let (chain_participation, own_participation) = self.get_participation();
        StatusResponse {
            chain_id: genesis.chain_id,
            height,
            block_id,
            timestamp_ms,
            state_root,
            executed_tip: self.tip_state.get_statement(),
            clock_ms: self.clock.get_unix_time_ms(),
            synced: self.is_visible_state_current(),
            voting: self.is_voting
                && self.may_follow_chain()
                && self.pending_checkpoints.is_empty(),
            validator_count: validators.len() as u32,
            active_group_count: state.membership.get_active_groups().len() as u32,
            genesis_dealer_count: genesis.header.genesis_dealer_count,
            oldest_height,
            indexed: false,
            indexed_height: None,
            access: Default::default(),
            shards: Default::default(),
            protocol,
            chain_participation,
            own_participation,
        }
    }

    fn set_state(&mut self, state: &Arc<ChainState>) {
        let height = state.tip.height;
        let parent = std::mem::replace(&mut self.tip_state, state.clone());
        self.certified_states.merge_states(&state.certified_ancestors, &state.membership);
        if parent.tip.height.get_next() == height {
            self.retain_if_certified(&parent);
        } else {
            // An installed snapshot shares no memory with the old ledger.
            self.replace_visible_state(None);
        }
        self.tip_arrival_time = self.clock.get_monotonic_time();
        if is_initial_state(state) {
            self.set_visible_state(state, None);
        }
        self.beacons = self.beacons.split_off(&height);
        self.early_certificates = self.early_certificates.split_off(&height);
        self.publish_progress();
    }

    /// Makes `state` visible, if it is the newest certified one.
    fn retain_if_certified(&mut self, state: &Arc<ChainState>) {
        if let Some(certified_state) = self.certified_states.newest
            && certified_state.certificate.statement == state.get_statement()
        {
            self.set_visible_state(state, Some(certified_state));
        }
    }

    fn set_visible_state(&mut self, state: &Arc<ChainState>, certificate: Option<CertifiedState>) {
        self.visible_statement = state.get_statement();
        self.replace_visible_state(Some(VisibleState { state: state.clone(), certificate }));
    }

    fn replace_visible_state(&mut self, state: Option<VisibleState>) {
        let previous_state = std::mem::replace(&mut self.visible_state, state);
        self.unused_states.extend(previous_state.map(|visible| visible.state));
    }

    pub fn is_within_lookahead(&self, height: Height) -> bool {
        height.0.checked_sub(self.get_height().0).is_some_and(|gap| gap <= MAX_LOOKAHEAD_HEIGHTS)
    }

    fn publish_newest_event(&self) {
        let height = self.get_visible_height();
        let end = EventId::create_end(height);
        let id = if self.get_beacon_after(height).is_some() { end.get_next() } else { end };
        self.newest_event
            .send_if_modified(|current| std::mem::replace(current, id.max(*current)) < id);
    }

    fn publish_progress(&self) {
        let progress = Progress {
            height: self.get_visible_height(),
            executed_height: self.get_height(),
            has_state: self.visible_state.is_some(),
            has_certificate: self.certified_states.newest.is_some(),
        };
        self.progress.send_if_modified(|current| std::mem::replace(current, progress) != progress);
        self.publish_newest_event();
    }
}
