//! The newest states of the chain, with their certificates and the next beacon.

mod answer_basis;
mod beacon_file;
mod certificate_file;
mod certification;
mod key_paths;
mod recent_plays;
mod shards;
mod tip_tracker;
mod versions;
mod visible_state;

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_api::Progress;
use dervanta_context::ShardCache;
use dervanta_crypto::BlsSignature;
use dervanta_state::Rules;
use dervanta_storage::StoragePath;
use dervanta_sync::{PendingCheckpoints, PinnedBlock};
use dervanta_types::api::{ApiError, ErrorCode, StatusResponse};
use dervanta_types::clock::ClockReading;
use dervanta_types::{
    BlockId, Certificate, ChainParticipation, EventId, Height, ValidatorId, ValidatorParticipation,
};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio::sync::watch;

pub(crate) use self::answer_basis::AnswerBasis;
use self::beacon_file::BeaconFile;
pub use self::beacon_file::load_next_beacon;
use self::certificate_file::CertificateFile;
pub(crate) use self::certification::CertificateRecovery;
pub(crate) use self::recent_plays::RecentPlays;
use self::tip_tracker::TipTracker;
pub(crate) use self::visible_state::VisibleState;
use crate::clock::NodeClock;
use crate::genesis::Genesis;
use crate::task_thread::TaskThread;
use crate::{ChainError, ChainOptions, ChainState};

/// The state after the newest final block, and what the node knows about it.
pub struct ChainHead {
    genesis: Arc<Genesis>,
    rules: Rules,
    state: RwLock<Arc<ChainState>>,
    /// It is locked before `state`.
    tracker: Mutex<TipTracker>,
    /// It is locked before `tracker`.
    certificate_file: Mutex<CertificateFile>,
    /// The IDs that the pending checkpoints require above the tip.
    proven_block_ids: Mutex<BTreeMap<Height, BlockId>>,
    beacon_file: BeaconFile,
    shard_cache: Mutex<ShardCache>,
    pub(crate) recent_plays: RecentPlays,
    clock: Arc<dyn NodeClock>,
    /// Frees replaced states.
    deallocation_thread: Arc<dyn TaskThread>,
}

impl ChainHead {
    /// Starts at the recovered `state`.
    pub(crate) fn open(
        genesis: Arc<Genesis>,
        options: &ChainOptions,
        directory: &StoragePath,
        state: Arc<ChainState>,
        certificates: CertificateRecovery,
        recent_plays: RecentPlays,
        deallocation_thread: Arc<dyn TaskThread>,
    ) -> Result<Self, ChainError> {
        let clock = options.clock.clone();
        let mut tracker = TipTracker::new(&genesis, &state, clock.clone());
        // An unreadable file does not stop the start, because the next block holds the beacon too.
        if let Ok(Some(beacon)) = load_next_beacon(directory, &state) {
            tracker.insert_beacon(state.tip.height.get_next(), beacon);
        }
        recent_plays.insert_state(&state);
        Ok(Self {
            genesis,
            recent_plays,
            rules: options.rules,
            state: RwLock::new(state),
            certificate_file: Mutex::new(certificates.restore_head(&mut tracker)),
            tracker: Mutex::new(tracker),
            proven_block_ids: Mutex::default(),
            beacon_file: BeaconFile::open(directory)?,
            shard_cache: Mutex::default(),
            clock,
            deallocation_thread,
        })
    }

    /// Returns the state after the newest final block.
    pub fn read_state(&self) -> Arc<ChainState> {
        self.state.read().clone()
    }

    /// Returns the height of the tip.
    pub fn get_height(&self) -> Height {
        self.tracker.lock().get_height()
    }

    /// Returns the genesis of the chain.
    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Returns the node's only source of time.
    pub fn get_clock(&self) -> &dyn NodeClock {
        &*self.clock
    }

    /// Compares the wall clock with the tip's timestamp.
    pub fn read_clock(&self) -> ClockReading {
        self.tracker.lock().read_clock()
    }

    /// Makes `state` current, and returns its predecessor so that the caller chooses when to free it.
    pub(crate) fn advance_tip(&self, state: &Arc<ChainState>) -> Arc<ChainState> {
        self.recent_plays.insert_state(state);
        let mut tracker = self.tracker.lock();
        let previous_state = std::mem::replace(&mut *self.state.write(), state.clone());
        tracker.advance_tip(state);
        previous_state
    }

    /// Sets the commit certificate of a tip whose block was damaged.
    pub(crate) fn restore_tip_certificate(&self, certificate: &Certificate) {
        let mut state = self.state.write();
        let tip = &mut Arc::make_mut(&mut state).replicated.tip;
        tip.certificate.get_or_insert_with(|| certificate.clone());
    }

    /// Makes the verified beacon of `height` durable, and serves it as soon as the block before it
    /// is applied.
    pub fn publish_beacon(&self, height: Height, beacon: BlsSignature) -> Result<(), ChainError> {
        if !self.tracker.lock().is_within_lookahead(height) {
            return Ok(());
        }
        self.beacon_file.write_beacon(height, &beacon)?;
        self.tracker.lock().insert_beacon(height, beacon);
        Ok(())
    }

    pub(crate) fn get_beacon_after(&self, height: Height) -> Option<BlsSignature> {
        self.tracker.lock().get_beacon_after(height)
    }

    /// Returns the height up to which clients see the chain.
    pub fn get_visible_height(&self) -> Height {
        self.tracker.lock().get_visible_height()
    }

    /// Returns the state that clients read.
    pub(crate) fn read_visible_state(&self) -> Result<VisibleState, ApiError> {
        self.read_visible_state_with_basis().map(|(state, _)| state)
    }

    /// Keeps any state certificate from arriving until the guard is dropped.
    pub(crate) fn lock_certificate_file(&self) -> MutexGuard<'_, CertificateFile> {
        self.certificate_file.lock()
    }

    /// Names the validator whose participation the status shows.
    pub fn set_local_id(&self, local_id: ValidatorId) {
        self.tracker.lock().set_local_id(local_id);
    }

    /// Returns the participation of all validators, and that of the local one if it is registered.
    pub fn read_participation(&self) -> (ChainParticipation, Option<ValidatorParticipation>) {
        self.tracker.lock().get_participation()
    }

    /// Sets the `voting` field of the status.
    pub fn set_voting(&self, is_voting: bool) {
        self.tracker.lock().set_voting(is_voting);
    }

    /// Lets the node extend an expired tip until the Unix time `expiry_ms`, since the chain is paused.
    pub fn set_pause_expiry(&self, expiry_ms: Option<u64>) {
        self.tracker.lock().set_pause_expiry(expiry_ms);
    }

    /// Replaces the checkpoints that the chain is not yet known to contain.
    pub fn set_pending_checkpoints(&self, checkpoints: PendingCheckpoints) {
        self.tracker.lock().pending_checkpoints = checkpoints;
        let next_height = self.get_height().get_next();
        let mut block_ids = self.proven_block_ids.lock();
        *block_ids = block_ids.split_off(&next_height);
    }

    /// Records that hashes link `block` to a pending checkpoint above it.
    pub fn record_proven_block(&self, block: PinnedBlock) {
        self.proven_block_ids.lock().insert(block.height, block.block_id);
    }

    /// Returns the ID that [`Self::record_proven_block`] has recorded for `height`.
    pub fn get_proven_block_id(&self, height: Height) -> Option<BlockId> {
        self.proven_block_ids.lock().get(&height).copied()
    }

    /// Returns the last argument of [`Self::set_pending_checkpoints`].
    pub fn get_pending_checkpoints(&self) -> PendingCheckpoints {
        self.tracker.lock().pending_checkpoints.clone()
    }

    /// Returns whether the node may vote and accept blocks. Validators whose bonds have unlocked can
    /// extend an expired tip, so that needs a checkpoint.
    pub fn may_follow_chain(&self) -> bool {
        self.tracker.lock().may_follow_chain()
    }

    /// Returns whether the node has caught up since it started, and its newest block is recent.
    pub fn is_synced(&self) -> bool {
        self.tracker.lock().is_synced()
    }

    pub(crate) fn get_status(&self, oldest_height: Height) -> StatusResponse {
        let (protocol, shards) = (self.get_protocol_status(), self.get_shard_status());
        let status = self.tracker.lock().get_status(&self.genesis, oldest_height, protocol);
        StatusResponse { shards, ..status }
    }

    /// Returns a receiver of every change of [`Progress`].
    pub fn subscribe_progress(&self) -> watch::Receiver<Progress> {
        self.tracker.lock().subscribe_progress()
    }

    pub(crate) fn subscribe_newest_event(&self) -> watch::Receiver<EventId> {
        self.tracker.lock().subscribe_newest_event()
    }

    /// Creates an error that does not depend on a state which the caller has read.
    pub(crate) fn create_error(&self, code: ErrorCode, message: String) -> ApiError {
        ApiError::new(code, message, self.get_visible_height())
    }
}

/// Fails if `height` is above `tip_height`.
pub(crate) fn check_finality(height: Height, tip_height: Height) -> Result<(), ApiError> {
    if height <= tip_height {
        return Ok(());
    }
    let message = format!("height {height} is not final at this node");
    Err(ApiError::new(ErrorCode::NotFinal, message, tip_height))
}
