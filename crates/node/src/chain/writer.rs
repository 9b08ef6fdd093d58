//! Applies final blocks, writes snapshots and prunes the logs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};

use dervanta_state::check_field;
use dervanta_storage::SnapshotWriter;
use dervanta_types::encoding::encode_versioned;
use dervanta_types::{FinalBlock, Header, Height};

use super::{AppliedBlock, Chain, ChainError, VerifiedSnapshot};

/// The older snapshot is the fallback if the newer one is damaged.
const RETAINED_SNAPSHOT_COUNT: usize = 2;
/// Maximum number of blocks kept for a lagging index, so that a stalled one cannot fill the disk.
const MAX_INDEX_LAG_HEIGHTS: u64 = 8192;

/// The only handle that changes the chain. After an error the node must stop.
pub struct ChainWriter {
    chain: Arc<Chain>,
    /// The tip's results, until they are in the results log. Readers have them in memory.
    unwritten_results: Option<AppliedBlock>,
    /// The tip's header, while its snapshot is due.
    snapshot_header: Option<Arc<Header>>,
    snapshot_thread: Option<JoinHandle<Result<(), ChainError>>>,
}

impl ChainWriter {
    pub(super) fn new(chain: Arc<Chain>) -> Self {
        Self { chain, unwritten_results: None, snapshot_header: None, snapshot_thread: None }
    }

    /// Makes the next block durable, executes it and publishes the new state.
    ///
    /// The caller has verified the certificate and the body. A block whose header does not extend
    /// the local state is an error, and is not stored.
    pub fn apply_block(&mut self, block: &FinalBlock) -> Result<AppliedBlock, ChainError> {
        self.write_results()?;
        let (chain, header) = (&*self.chain, &block.block.header);
        chain.read_state().check_header(header)?;
        chain.store.blocks.append(header.height.0, &encode_versioned(block))?;
        chain.store.blocks.sync()?;

        let mut state = chain.state.write();
        let applied_block = state.execute_block(block);
        chain.pending.lock().remove_decided(&applied_block.results);
        chain.head.lock().advance_tip(&state);
        drop(state);

        for event in &applied_block.events {
            tracing::info!(height = header.height.0, "{event}");
        }
        self.unwritten_results = Some(applied_block.clone());
        let is_snapshot_due =
            header.version > 1 && header.height.0.is_multiple_of(chain.options.snapshot_interval);
        self.snapshot_header = is_snapshot_due.then(|| header.clone());
        Ok(applied_block)
    }

    /// Does the writes that can wait until the tip is published, and reports the failure of an
    /// earlier snapshot. Call it after each block.
    pub fn run_maintenance(&mut self) -> Result<(), ChainError> {
        self.write_results()?;
        if self.snapshot_thread.as_ref().is_some_and(JoinHandle::is_finished) {
            self.wait_for_snapshot()?;
        }
        match self.snapshot_header.take() {
            Some(header) => self.start_snapshot(&header),
            None => Ok(()),
        }
    }

    /// Waits until the snapshot in progress, if any, is durable and the logs are pruned.
    pub fn wait_for_snapshot(&mut self) -> Result<(), ChainError> {
        let Some(thread) = self.snapshot_thread.take() else { return Ok(()) };
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// Replaces the chain with `snapshot` if that is above the tip, and returns whether it is.
    pub fn install_snapshot(&mut self, snapshot: VerifiedSnapshot) -> Result<bool, ChainError> {
        if snapshot.get_height() <= self.chain.get_height() {
            return Ok(false);
        }
        self.wait_for_snapshot()?;
        (self.unwritten_results, self.snapshot_header) = (None, None);
        self.chain.replace_state(snapshot)?;
        Ok(true)
    }

    /// Restores a block that [`Chain::get_damaged_heights`] lists, and ignores any other.
    ///
    /// The caller has verified the certificate and the body, as for [`Self::apply_block`].
    pub fn repair_block(&mut self, block: &FinalBlock) -> Result<(), ChainError> {
        let height = block.get_height();
        if !self.chain.get_damaged_heights().contains(&height) {
            return Ok(());
        }
        // Pruning must not remove the height between the range check and the write.
        self.wait_for_snapshot()?;
        let (chain, record) = (&*self.chain, encode_versioned(block));
        let tip = chain.read_state().tip.clone();
        if height == tip.height {
            check_field(height, "block_id", block.block.header.compute_id(), tip.block_id)?;
            chain
                .state
                .write()
                .replicated
                .tip
                .certificate
                .get_or_insert_with(|| block.certificate.clone());
        }
        let blocks = &chain.store.blocks;
        match blocks.get_range() {
            Some(range) if range.contains(&height.0) => blocks.repair(height.0, &record)?,
            None if height == tip.height => {
                blocks.append(height.0, &record)?;
                blocks.sync()?;
            }
            _ => {}
        }
        chain.store.mark_repaired(height);
        tracing::info!(height = height.0, "repaired a damaged block");
        Ok(())
    }

    fn write_results(&mut self) -> Result<(), ChainError> {
        let results = self.unwritten_results.take();
        results.map_or(Ok(()), |results| self.chain.store.append_results(&results))
    }

    /// Streams the state to the page cache. Only the writer takes the write lock, so readers
    /// continue meanwhile.
    fn start_snapshot(&mut self, header: &Header) -> Result<(), ChainError> {
        self.wait_for_snapshot()?;
        let (chain, height) = (self.chain.clone(), header.height);
        let add_context = |cause| ChainError::SnapshotWrite { height, cause };
        let mut snapshot = chain.store.snapshots.begin_snapshot(height.0)?;
        chain.read_state().write_snapshot(&mut snapshot).map_err(add_context)?;
        let thread = (thread::Builder::new().name("snapshot".into()))
            .spawn(move || finish_snapshot(&chain, height, snapshot));
        self.snapshot_thread = Some(thread.map_err(add_context)?);
        Ok(())
    }
}

impl Drop for ChainWriter {
    fn drop(&mut self) {
        if let Err(error) = self.wait_for_snapshot() {
            tracing::error!(%error, "cannot finish the snapshot");
        }
    }
}

fn finish_snapshot(
    chain: &Chain,
    height: Height,
    snapshot: SnapshotWriter,
) -> Result<(), ChainError> {
    let Chain { store, options, .. } = chain;
    // Recovery from this snapshot does not recompute the results at or below its height.
    store.results.sync()?;
    store.history.sync_files()?;
    snapshot.finish()?;
    store.snapshots.retain_newest(RETAINED_SNAPSHOT_COUNT)?;
    // With a single snapshot the fallback is genesis, which needs the whole log.
    if let [older_height, _, ..] = store.snapshots.list_heights()[..]
        && !options.is_archive
    {
        let retained_height = height.get_next().0.saturating_sub(options.retained_block_count);
        let indexed_height = (chain.indexed_height.load(Ordering::Relaxed))
            .max(height.0.saturating_sub(MAX_INDEX_LAG_HEIGHTS));
        store.prune_before(Height(retained_height.min(older_height).min(indexed_height)))?;
    }
    Ok(())
}
