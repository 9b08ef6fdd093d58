//! The durable, executed chain.
//!
//! [`open_chain`] returns two handles: the one [`ChainWriter`] that applies final blocks, and the
//! shared [`Chain`] that consensus and the HTTP API read. A block is fsynced before it is executed,
//! so everything that a reader sees is final and durable.
//!
//! The writer executes each block on a clone of the state and then publishes that clone, so no reader
//! delays a block or waits for one. Locks are taken in the order `pending`, `head`, `state`. No
//! signature check and no disk read happens under any of them.

mod admission;
mod answer_basis;
mod backend;
mod beacon_file;
mod certificate_file;
mod certification;
mod certified_states;
pub mod clock;
mod error;
mod events;
mod execution_thread;
mod finished_draws;
mod gaps;
pub mod genesis;
mod head;
mod history;
mod history_proofs;
mod history_repair;
mod history_store;
mod index_source;
mod key_paths;
mod leases;
mod linking;
mod log_reads;
mod membership_log;
mod overload;
mod pending;
pub mod priority;
mod pruned_roots;
mod receipts;
mod recent;
mod recovery;
mod results_digests;
mod results_repair;
mod results_replay;
mod shared_diagnosis;
mod signed_ranges;
mod state;
mod store;
mod stored_ids;
mod sync_source;
mod tickets;
mod transfer;
mod unlinked_ranges;
mod validator_owners;
mod verification;
mod version1_keys;
mod versions;
mod views;
mod writer;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use dervanta_crypto::BlsSignature;
use dervanta_lanes::AdmissionLimit;
pub use dervanta_state::{Rules, Tip};
use dervanta_types::clock::ClockReading;
use dervanta_types::{Height, Transaction, TransactionId};
use parking_lot::{Mutex, MutexGuard, RwLock};

use self::beacon_file::BeaconFile;
pub use self::beacon_file::load_next_beacon;
use self::certificate_file::CertificateFile;
use self::certification::CertificateRecovery;
use self::clock::NodeClock;
pub use self::error::ChainError;
use self::execution_thread::ExecutionThread;
use self::finished_draws::DroppedDraws;
use self::genesis::Genesis;
use self::head::Head;
pub use self::history_proofs::HistoryReader;
pub use self::leases::SnapshotLeases;
use self::pending::PendingSet;
pub use self::pending::{MAX_PENDING_BYTES, MAX_PENDING_COUNT};
pub use self::shared_diagnosis::SharedDiagnosis;
pub use self::state::{AppliedBlock, ChainState};
use self::store::Store;
pub use self::transfer::VerifiedSnapshot;
use self::validator_owners::ValidatorOwners;
use self::version1_keys::Version1Keys;
pub use self::writer::ChainWriter;

/// Settings of a [`Chain`].
#[derive(Debug, Clone)]
pub struct ChainOptions {
    /// Directory of the logs and snapshots. It is created if necessary, and locked.
    pub data_directory: PathBuf,
    /// Whether to keep every block. An archive's directory does so even without it.
    pub is_archive: bool,
    /// A snapshot is written at each multiple of this height; 0 disables snapshots.
    pub snapshot_interval: u64,
    /// Minimum number of newest blocks that pruning keeps.
    pub retained_block_count: u64,
    /// The protocol versions that the node can execute.
    pub rules: Rules,
    /// The source of time.
    pub clock: Arc<dyn NodeClock>,
    /// Threads that verify the signatures of submitted transactions.
    pub verification_pool: Arc<rayon::ThreadPool>,
}

/// Hands newly admitted transactions to the data path.
///
/// It is called with no lock held, so a transaction may have become final in the meantime.
/// [`Chain::check_entries`] rejects such a transaction, and the data path drops it at its expiry.
pub type SubmitCallback = Box<dyn Fn(Vec<(TransactionId, Transaction)>) + Send + Sync>;

/// The shared view of the chain.
pub struct Chain {
    genesis: Arc<Genesis>,
    options: ChainOptions,
    store: Store,
    state: RwLock<Arc<ChainState>>,
    /// Holds no transaction that `state` has included or passed the expiry of.
    pending: Mutex<PendingSet>,
    head: Mutex<Head>,
    /// It is locked before `head`.
    certificate_file: Mutex<CertificateFile>,
    beacon_file: BeaconFile,
    clock: Arc<dyn NodeClock>,
    validator_owners: ValidatorOwners,
    version1_keys: Version1Keys,
    dropped_draws: DroppedDraws,
    diagnosis: SharedDiagnosis,
    submit: SubmitCallback,
    snapshot_count: AtomicU64,
    admission_limit: Mutex<Option<AdmissionLimit>>,
    overload_refusal_count: AtomicU64,
    /// Pruning keeps the blocks above this height, which the marketplace index has yet to store.
    indexed_height: AtomicU64,
    /// The final height at the start of this process.
    start_height: Height,
}

/// Locks the data directory, loads the newest usable snapshot or genesis, and replays the block log.
pub fn open_chain(
    genesis: Arc<Genesis>,
    options: ChainOptions,
    submit: SubmitCallback,
) -> Result<(Arc<Chain>, ChainWriter), ChainError> {
    let clock = options.clock.clone();
    let store = Store::open(&options.data_directory, &genesis.chain_id, options.is_archive)?;
    let execution_thread = ExecutionThread::start_thread()?;
    // The genesis ledger is released before recovery loads another one.
    let dropped_draws = match store.is_archive() {
        true => execution_thread.run_task(|| DroppedDraws::load(&genesis)),
        false => DroppedDraws::default(),
    };
    let mut certificates = CertificateRecovery::open(&options.data_directory, genesis.chain_id)?;
    let state = Arc::new(execution_thread.run_task(|| {
        recovery::recover_state(&genesis, &options.rules, &store, &mut certificates)
    })?);
    let validator_owners = ValidatorOwners::open(&options.data_directory, genesis.chain_id);
    validator_owners.record_new_validators(&state.membership);
    let mut head = Head::new(&genesis, &state, clock.clone());
    // An unreadable file does not stop the start, because the next block holds the beacon too.
    if let Ok(Some(beacon)) = load_next_beacon(&options.data_directory, &state) {
        head.insert_beacon(state.tip.height.get_next(), beacon);
    }
    let chain = Arc::new(Chain {
        beacon_file: BeaconFile::open(&options.data_directory).map_err(ChainError::NextBeacons)?,
        certificate_file: Mutex::new(certificates.restore_head(&mut head)),
        head: Mutex::new(head),
        clock,
        start_height: state.tip.height,
        state: RwLock::new(state),
        pending: Mutex::default(),
        validator_owners,
        version1_keys: Version1Keys::default(),
        dropped_draws,
        indexed_height: AtomicU64::new(u64::MAX),
        diagnosis: SharedDiagnosis::default(),
        genesis,
        options,
        store,
        submit,
        snapshot_count: AtomicU64::new(0),
        admission_limit: Mutex::default(),
        overload_refusal_count: AtomicU64::new(0),
    });
    Ok((chain.clone(), ChainWriter::new(chain, execution_thread)))
}

/// Returns the state after the newest block in the data directory of a stopped node, and changes no
/// file. Fails if damage prevents reaching that block.
pub fn load_final_state(
    genesis: &Genesis,
    data_directory: &Path,
) -> Result<ChainState, ChainError> {
    let store = Store::open_read_only(data_directory, &genesis.chain_id)?;
    recovery::read_final_state(genesis, &Rules::default(), &store)
}

impl Chain {
    /// Returns the state after the newest final block.
    pub fn read_state(&self) -> Arc<ChainState> {
        self.state.read().clone()
    }

    /// Locks the pending set, and returns the state that stays current until it is unlocked.
    fn lock_pending(&self) -> (Arc<ChainState>, MutexGuard<'_, PendingSet>) {
        let pending = self.pending.lock();
        (self.read_state(), pending)
    }

    /// Makes `state` current, and returns its predecessor so that the caller chooses when to free it.
    fn publish_state(
        &self,
        state: Arc<ChainState>,
        update_pending: impl FnOnce(&mut PendingSet),
    ) -> Arc<ChainState> {
        self.validator_owners.record_new_validators(&state.membership);
        let (mut pending, mut head) = (self.pending.lock(), self.head.lock());
        let previous_state = std::mem::replace(&mut *self.state.write(), state.clone());
        head.advance_tip(&state);
        drop(head);
        update_pending(&mut pending);
        pending.remove_outdated(&state);
        drop(pending);
        previous_state
    }

    /// Makes the verified beacon of `height` durable, and serves it as soon as the block before it
    /// is applied.
    pub fn publish_beacon(&self, height: Height, beacon: BlsSignature) -> Result<(), ChainError> {
        if !self.head.lock().is_within_lookahead(height) {
            return Ok(());
        }
        self.beacon_file.write_beacon(height, &beacon).map_err(ChainError::NextBeacons)?;
        self.head.lock().insert_beacon(height, beacon);
        Ok(())
    }

    /// Returns the number of snapshots that this process has written.
    pub fn get_snapshot_count(&self) -> u64 {
        self.snapshot_count.load(Ordering::Relaxed)
    }

    /// Sets the `voting` field of the status.
    pub fn set_voting(&self, is_voting: bool) {
        self.head.lock().set_voting(is_voting);
    }

    /// Returns the genesis of the chain.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the node's only source of time.
    pub fn get_clock(&self) -> &dyn NodeClock {
        &*self.clock
    }

    /// Compares the wall clock with the tip's timestamp.
    pub fn read_clock(&self) -> ClockReading {
        self.head.lock().read_clock()
    }

    /// Returns the diagnosis that the API serves.
    pub fn get_shared_diagnosis(&self) -> &SharedDiagnosis {
        &self.diagnosis
    }

    /// Returns whether the node has caught up since it started, and its newest block is recent.
    pub fn is_synced(&self) -> bool {
        self.head.lock().is_synced()
    }

    /// Returns the versioned encoding of a [`FinalBlock`](dervanta_types::FinalBlock), or `None` if
    /// it is not final, pruned or damaged.
    pub fn read_final_block(&self, height: Height) -> Option<Vec<u8>> {
        (height <= self.get_height()).then(|| self.store.read_block_bytes(height))?
    }

    /// Returns the lowest height in the block log, or the next height if no block is below that.
    pub fn get_oldest_height(&self) -> Height {
        let first_height = self.store.blocks.get_range().map_or(u64::MAX, |range| *range.start());
        Height(first_height).min(self.get_height().get_next())
    }

    /// Returns the height of the tip.
    pub fn get_height(&self) -> Height {
        self.head.lock().get_height()
    }
}
