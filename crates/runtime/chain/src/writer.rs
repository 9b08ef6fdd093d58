//! Applies final blocks, writes snapshots and prunes the logs.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};

use dervanta_state::check_field;
use dervanta_types::{Block, FinalBlock, Height};

use super::execution_records::{ExecutionRecord, MAX_RECORD_COUNT};
use super::execution_thread::{Execution, ExecutionThread};
use super::{AppliedBlock, Chain, ChainError, ChainState, StoredChain, VerifiedSnapshot};
use crate::membership_log::log_membership_event;
use crate::priority::{SNAPSHOT_NICE_INCREMENT, lower_thread_priority};

/// The older snapshot is the fallback if the newer one is damaged.
const RETAINED_SNAPSHOT_COUNT: usize = 2;

/// The only handle that changes the chain. After an error the node must stop.
pub struct ChainWriter {
    chain: Arc<Chain>,
    /// The tip's results, until they are in the results log. Readers have them in memory.
    unwritten_results: Option<AppliedBlock>,
    execution_thread: ExecutionThread,
    /// The execution of a block that is not final yet.
    speculation: Option<Execution>,
    /// The tip's parent, which is freed after the tip is published.
    parent_state: Option<Arc<ChainState>>,
    snapshot_thread: Option<JoinHandle<Result<(), ChainError>>>,
}

impl ChainWriter {
    pub(super) fn new(chain: Arc<Chain>, execution_thread: ExecutionThread) -> Self {
        Self {
            chain,
            unwritten_results: None,
            execution_thread,
            speculation: None,
            parent_state: None,
            snapshot_thread: None,
        }
    }

    /// Starts to execute a verified candidate for the next block, whose result
    /// [`Self::apply_block`] reuses. It changes nothing that a reader or a restart can see.
    pub fn prepare_block(&mut self, block: Block) {
        _ = self.speculation.take().map(Execution::wait_for_result);
        self.speculation = self.start_execution(block).ok();
    }

    /// Starts to execute `block`, if it extends the tip.
    fn start_execution(&self, block: Block) -> Result<Execution, ChainError> {
        let (state, rules) =
            (ChainState::clone(&self.chain.head.read_state()), self.chain.stored.options.rules);
        rules.check_next_block(&state)?;
        state.check_header(&block.header)?;
        Ok(self.execution_thread.start_execution(
            rules,
            state,
            block,
            self.chain.execution_records.is_recording(),
        ))
    }

    /// Makes the next block durable, executes it and publishes the new state.
    ///
    /// The caller has verified the certificate and the body. A block whose header does not extend
    /// the local state is an error, and is not stored.
    pub fn apply_block(&mut self, block: &FinalBlock) -> Result<AppliedBlock, ChainError> {
        self.write_results()?;
        let (chain, header) = (&*self.chain, &block.block.header);
        let execution = match self.speculation.take() {
            Some(execution) if execution.block_id == header.compute_id() => execution,
            _ => self.start_execution(block.block.clone())?,
        };
        // A restart finds the visible state only in the last header and in the certificate file.
        if header.parent_state_signature.is_none() {
            chain.head.store_certified_states()?;
        }
        // Nobody sees the result before the block is durable, so the two steps overlap.
        chain.stored.store.write_block(block)?;
        chain.stored.store.blocks.sync()?;
        let (mut state, mut applied_block) = execution.wait_for_result();
        state.replicated.tip.certificate = Some(block.certificate.clone());
        let (state, results) = (Arc::new(state), &applied_block.results);
        if let Some(trace) = applied_block.trace.take() {
            let (block, state, results) = (block.block.clone(), state.clone(), results.clone());
            chain.execution_records.insert_record(ExecutionRecord {
                block,
                state,
                results,
                trace: Some(trace),
            });
        }
        self.parent_state =
            Some(chain.publish_state(state, |pending| pending.remove_decided(results)));

        for event in &applied_block.events {
            log_membership_event(header.height, event);
        }
        self.unwritten_results = Some(applied_block.clone());
        Ok(applied_block)
    }

    /// Does the writes that can wait until the tip is published, and reports the failure of an
    /// earlier snapshot. Call it after each block.
    pub fn run_maintenance(&mut self) -> Result<(), ChainError> {
        self.write_results()?;
        self.chain.head.publish_deferred_certificate()?;
        self.chain.head.release_unused_states();
        self.chain.execution_records.retain_newest_records(MAX_RECORD_COUNT);
        if self.snapshot_thread.as_ref().is_some_and(JoinHandle::is_finished) {
            self.wait_for_snapshot()?;
        }
        let Some(parent_state) = self.parent_state.take() else { return Ok(()) };
        let state = self.chain.head.read_state();
        // The snapshot after a migration spares a restart from repeating it.
        let is_due = state.tip.version != parent_state.tip.version
            || state.tip.height.0.is_multiple_of(self.chain.stored.options.snapshot_interval);
        if is_due && state.tip.version > 1 { self.start_snapshot(state) } else { Ok(()) }
    }

    /// Waits until the snapshot in progress, if any, is durable and the logs are pruned.
    pub fn wait_for_snapshot(&mut self) -> Result<(), ChainError> {
        let Some(thread) = self.snapshot_thread.take() else { return Ok(()) };
        thread.join().unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Replaces the chain with `snapshot` if that is above the tip, and returns whether it is.
    pub fn install_snapshot(&mut self, snapshot: VerifiedSnapshot) -> Result<bool, ChainError> {
        if snapshot.get_height() <= self.chain.head.get_height() {
            return Ok(false);
        }
        self.wait_for_snapshot()?;
        self.write_results()?;
        (self.speculation, self.parent_state) = (None, None);
        self.chain.execution_records.retain_newest_records(0);
        replace_state(&self.chain, snapshot)?;
        self.chain.head.publish_deferred_certificate()?;
        self.chain.head.release_unused_states();
        Ok(true)
    }

    /// Restores a block within [`StoredChain::list_block_gaps`], and ignores any other.
    ///
    /// The caller has verified the certificate and the body, as for [`Self::apply_block`].
    pub fn repair_block(&mut self, block: &FinalBlock) -> Result<(), ChainError> {
        let (chain, height) = (&*self.chain, block.get_height());
        let _guard = chain.stored.store.pruning_lock.lock();
        if !chain.stored.get_missing_heights(&chain.stored.store.blocks).contains(&height.0) {
            return Ok(());
        }
        let tip = chain.head.read_state().tip.clone();
        if height == tip.height {
            check_field(height, "block_id", block.block.header.compute_id(), tip.block_id)?;
            chain.head.restore_tip_certificate(&block.certificate);
        }
        chain.stored.store.write_block(block)?;
        tracing::info!(event = "block_repaired", height = height.0, "repaired a damaged block");
        Ok(())
    }

    fn write_results(&mut self) -> Result<(), ChainError> {
        let results = self.unwritten_results.take();
        results.map_or(Ok(()), |results| self.chain.stored.store.append_results(&results))
    }

    /// Writes the snapshot of `state` on its own thread, unless the previous one is still in progress.
    fn start_snapshot(&mut self, state: Arc<ChainState>) -> Result<(), ChainError> {
        let (chain, height) = (self.chain.clone(), state.tip.height);
        if self.snapshot_thread.is_some() {
            tracing::warn!(height = height.0, "skipping a snapshot, since the last is unfinished");
            return Ok(());
        }
        let thread = thread::Builder::new().name("snapshot".into()).spawn(move || {
            lower_thread_priority(SNAPSHOT_NICE_INCREMENT);
            write_snapshot(&chain, state)
        });
        self.snapshot_thread =
            Some(thread.map_err(|cause| ChainError::SnapshotWrite { height, cause })?);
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

/// Replaces the state with `snapshot`, which is above the tip. An archive keeps its logs, with
/// a gap, and so does a node whose stored blocks reach beyond `snapshot`. The caller has checked
/// [`crate::StoredChain::may_install_snapshot`].
///
/// Recovery starts from the newest snapshot, so a crash at any step recovers either the old tip
/// or `snapshot`.
fn replace_state(chain: &Chain, snapshot: VerifiedSnapshot) -> Result<(), ChainError> {
    let (store, height) = (&chain.stored.store, snapshot.get_height());
    store.results.sync()?;
    store.history.sync_files()?;
    // No certificate of the old tip can arrive while this lock is held.
    let mut certificate_file = chain.head.lock_certificate_file();
    if let Some(expired_height) = chain.stored.get_expired_height()
        && expired_height < chain.stored.get_stored_height()
    {
        chain.stored.record_unlinked_ranges(expired_height, height)?;
        chain.proofs.validator_owners.clear_owners()?;
        certificate_file.clear_states().map_err(ChainError::Certificates)?;
        chain.head.clear_signatures();
    }
    store.record_installation(height)?;
    snapshot.download.finish()?;
    store.unlinked.set_base_height(height);
    if chain.stored.is_archive()
        || store.blocks.get_range().is_some_and(|range| *range.end() > height.0)
    {
        store.extend_logs(height, &snapshot.state.history)?;
    } else {
        store.remove_replaced_chain()?;
        store.history.write_window(&snapshot.state.history)?;
    }

    let state = Arc::new(snapshot.state);
    chain.publish_state(state.clone(), |pending| pending.remove_skipped(&state.ledger));
    Ok(())
}

fn write_snapshot(chain: &Chain, state: Arc<ChainState>) -> Result<(), ChainError> {
    let (StoredChain { store, options, .. }, height) = (&*chain.stored, state.tip.height);
    let mut snapshot = store.snapshots.begin_snapshot(height.0)?;
    state
        .write_snapshot(&mut snapshot)
        .map_err(|cause| ChainError::SnapshotWrite { height, cause })?;
    drop(state);
    // Recovery from this snapshot does not recompute the results at or below its height.
    store.results.sync()?;
    store.history.sync_files()?;
    // Nor does it read the certificates in the headers up to that height.
    chain.head.store_certified_states()?;
    snapshot.finish()?;
    chain.stored.snapshot_count.fetch_add(1, Ordering::Relaxed);
    let index_base = chain.stored.find_index_base(height).unwrap_or(u64::MAX);
    // A peer can verify a snapshot only if a certified state covers the block after it.
    let certified_height =
        chain.head.lock_certificate_file().get_states().logged.map(|state| state.get_height().0);
    let provable_height = (store.snapshots.list_heights().into_iter())
        .rfind(|&snapshot_height| Some(snapshot_height) < certified_height);
    // Until such a state exists, only the state signatures in the headers of version 1 prove any.
    let version2_height = chain.head.read_state().membership.get_version_2_height();
    let replay_bases = chain.stored.list_replay_bases();
    let is_needed = |height| {
        height == index_base
            || Some(height) == provable_height
            || (provable_height.is_none() && height < version2_height.0)
            || replay_bases.contains(&Height(height))
    };
    let old_heights =
        store.snapshots.list_heights().into_iter().rev().skip(RETAINED_SNAPSHOT_COUNT);
    for old_height in old_heights.filter(|&old_height| !is_needed(old_height)) {
        store.snapshots.remove_snapshot(old_height)?;
    }
    // With a single snapshot the fallback is genesis, which needs the whole log.
    if let [older_height, _, ..] = store.snapshots.list_heights()[..]
        && !store.is_archive()
    {
        let retained_height = height.get_next().0.saturating_sub(options.retained_block_count);
        let needed_height = index_base.min(chain.stored.take_leased_height(height));
        let first_height = Height(retained_height.min(older_height).min(needed_height));
        chain.stored.store_pruned_roots(first_height).map_err(ChainError::PrunedRoots)?;
        store.prune_before(first_height, chain.stored.genesis.header.parameters.evidence_period)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests;
