//! The durable, executed chain.
//!
//! [`open_chain`] returns two handles: the one [`ChainWriter`] that applies final blocks, and the
//! shared [`Chain`] that consensus and the HTTP API read. A block is fsynced before its state is
//! published, so everything that a reader sees is final and durable.
//!
//! The writer executes each block on a clone of the state and then publishes that clone, so no reader
//! delays a block or waits for one. The [`Mempool`] is locked before the [`ChainHead`]. No signature
//! check and no disk read happens under either lock.

mod archive_verifier;
mod backend;
mod certified_states;
pub mod clock;
mod error;
mod execution_records;
pub mod genesis;
mod head;
mod index_source;
mod membership_log;
mod mempool;
pub mod priority;
mod proofs;
mod recent;
mod recovery;
mod runtime;
mod shared_diagnosis;
mod state;
mod store;
mod stored_chain;
mod stored_ids;
mod sync_source;
mod task_thread;
mod upgrade;
mod verification;
mod version1;
mod writer;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

pub use dervanta_state::{Rules, Tip};
use dervanta_storage::StoragePath;

pub use self::archive_verifier::ArchiveVerificationCounts;
use self::archive_verifier::ArchiveVerifier;
use self::clock::NodeClock;
pub use self::error::{ChainError, UpgradeError};
use self::execution_records::ExecutionRecords;
use self::genesis::Genesis;
use self::head::CertificateRecovery;
pub use self::head::{ChainHead, load_next_beacon};
use self::mempool::PendingSet;
pub use self::mempool::{MAX_PENDING_BYTES, MAX_PENDING_COUNT, Mempool, SubmitCallback};
use self::proofs::{DroppedDraws, ProofService};
pub use self::runtime::ChainRuntime;
pub use self::shared_diagnosis::SharedDiagnosis;
pub use self::state::{AppliedBlock, ChainState};
use self::store::Store;
pub use self::store::{BlockArchive, Manifest, ManifestFile};
pub use self::stored_chain::{
    HistoryReader, PublishedArchive, SnapshotLeases, StoredChain, VerifiedSnapshot, is_disk_full,
    prune_full_disk,
};
pub use self::task_thread::{Task, TaskThread, start_task_threads};
pub use self::upgrade::{
    PreparedUpgrade, UpgradeReport, UpgradeTrust, check_upgrade, has_node_data, needs_upgrade,
    prepare_upgrade,
};
pub use self::verification::{EntryVerifier, find_block_forgery, verify_block_entries};
pub use self::version1::complete_finished_draws;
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
    /// Pruning keeps the newest blocks, results and history records up to this total size.
    pub retained_bytes: u64,
    /// The protocol versions that the node can execute.
    pub rules: Rules,
    /// The source of time.
    pub clock: Arc<dyn NodeClock>,
    /// Threads that verify the signatures of submitted transactions.
    pub verification_pool: Arc<rayon::ThreadPool>,
}

/// The shared parts of the chain. It adapts them to the traits of the API, the index and the sync.
pub struct Chain {
    /// The newest states and their certificates.
    pub head: Arc<ChainHead>,
    /// The transactions that clients have submitted.
    pub mempool: Arc<Mempool>,
    /// The blocks, results and snapshots on the disk.
    pub stored: Arc<StoredChain>,
    /// The checks of peers' entries.
    pub verifier: EntryVerifier,
    /// The diagnosis that the API serves.
    pub diagnosis: SharedDiagnosis,
    proofs: Arc<ProofService>,
    execution_records: Arc<ExecutionRecords>,
    archive_verifier: OnceLock<Arc<ArchiveVerifier>>,
}

/// Locks the data directory, loads the newest usable snapshot or genesis, and replays the block log.
pub fn open_chain(
    genesis: Arc<Genesis>,
    options: ChainOptions,
    submit: SubmitCallback,
) -> Result<(Arc<Chain>, ChainWriter), ChainError> {
    open_chain_with(
        genesis,
        options,
        ChainRuntime::start_threads().map_err(ChainError::ThreadStart)?,
        submit,
    )
}

/// Performs [`open_chain`] on `runtime`.
pub fn open_chain_with(
    genesis: Arc<Genesis>,
    options: ChainOptions,
    runtime: ChainRuntime,
    submit: SubmitCallback,
) -> Result<(Arc<Chain>, ChainWriter), ChainError> {
    let directory = StoragePath::new(runtime.file_system.clone(), &options.data_directory);
    check_upgrade(&genesis, &directory)?;
    let store = Store::open(&directory, &genesis.chain_id, options.is_archive)?;
    // The genesis ledger is released before recovery loads another one.
    let dropped_draws = match store.is_archive() {
        true => runtime.run_ledger_task(|| DroppedDraws::load(&genesis)),
        false => DroppedDraws::default(),
    };
    let mut certificates = CertificateRecovery::open(&directory, genesis.chain_id)?;
    let plays = head::RecentPlays::load(&directory);
    let state = Arc::new(runtime.run_ledger_task(|| {
        recovery::recover_state(&genesis, &options.rules, &store, &mut certificates, &plays)
    })?);
    let head = Arc::new(ChainHead::open(
        genesis.clone(),
        &options,
        &directory,
        state,
        certificates,
        plays,
        runtime.deallocation_thread.clone(),
    )?);
    let mempool = Arc::new(Mempool::new(head.clone(), options.verification_pool.clone(), submit));
    let stored = Arc::new(StoredChain::new(genesis, options, head.clone(), store));
    let chain = Arc::new(Chain {
        proofs: Arc::new(ProofService::new(stored.clone(), mempool.clone(), dropped_draws)),
        verifier: EntryVerifier::new(head.clone(), runtime.order_secret),
        execution_records: Arc::default(),
        archive_verifier: OnceLock::new(),
        diagnosis: SharedDiagnosis::default(),
        head,
        mempool,
        stored,
    });
    Ok((chain.clone(), ChainWriter::new(chain, runtime)))
}

/// Returns the state after the newest block in the data directory of a stopped node, and changes no
/// file. Fails if damage prevents reaching that block.
pub fn load_final_state(
    genesis: &Genesis,
    data_directory: &Path,
) -> Result<ChainState, ChainError> {
    check_upgrade(genesis, data_directory)?;
    let store = Store::open_read_only(data_directory, &genesis.chain_id)?;
    recovery::read_final_state(genesis, &Rules::default(), &store)
}

impl Chain {
    /// Verifies every signature of each later final block on the single `thread`, if the block's
    /// height has several shards. Call it on an archive, before the first block.
    pub fn start_archive_verification(&self, thread: Arc<dyn TaskThread>) {
        self.archive_verifier.get_or_init(|| {
            ArchiveVerifier::start(&self.stored.store.directory, &self.head.read_state(), thread)
        });
    }

    /// Returns the results of [`Self::start_archive_verification`], if that was called.
    pub fn get_archive_verification_counts(&self) -> Option<ArchiveVerificationCounts> {
        self.archive_verifier.get().map(|verifier| verifier.get_counts())
    }

    /// Makes `state` current, and returns its predecessor so that the caller chooses when to free it.
    fn publish_state(
        &self,
        state: Arc<ChainState>,
        update_pending: impl FnOnce(&mut PendingSet),
    ) -> Arc<ChainState> {
        self.proofs.validator_owners.record_new_validators(&state.membership);
        let (_, mut pending) = self.mempool.lock_pending();
        let previous_state = self.head.advance_tip(&state);
        update_pending(&mut pending);
        pending.remove_outdated(&state);
        drop(pending);
        self.stored.update_index_lag();
        previous_state
    }
}
