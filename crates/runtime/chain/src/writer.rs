//! Applies final blocks, writes snapshots and prunes the logs.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use dervanta_state::check_field;
use dervanta_sync::CheckpointError;
use dervanta_types::{Block, BlockId, FinalBlock, Header};

use super::execution_records::{ExecutionRecord, MAX_RECORD_COUNT};
use super::{AppliedBlock, Chain, ChainError, ChainState, VerifiedSnapshot};
use crate::membership_log::log_membership_event;
use crate::runtime::{ChainRuntime, TaskHandle};

/// The execution of one block on a clone of the state. Nothing else sees its result.
struct Execution {
    block_id: BlockId,
    task: TaskHandle<(ChainState, AppliedBlock)>,
}

/// The only handle that changes the chain. After an error the node must stop.
pub struct ChainWriter {
    chain: Arc<Chain>,
    /// The tip's results, until they are in the results log. Readers have them in memory.
    unwritten_results: Option<AppliedBlock>,
    runtime: ChainRuntime,
    /// The execution of a block that is not final yet.
    speculation: Option<Execution>,
    /// The tip's parent, which is freed after the tip is published.
    parent_state: Option<Arc<ChainState>>,
    snapshot: Option<TaskHandle<Result<(), ChainError>>>,
}

impl ChainWriter {
    pub(super) fn new(chain: Arc<Chain>, runtime: ChainRuntime) -> Self {
        Self {
            chain,
            unwritten_results: None,
            runtime,
            speculation: None,
            parent_state: None,
            snapshot: None,
        }
    }

    /// Starts to execute a verified candidate for the next block, whose result
    /// [`Self::apply_block`] reuses. It changes nothing that a reader or a restart can see.
    pub fn prepare_block(&mut self, block: Block) {
        _ = self.speculation.take().map(|execution| execution.task.wait_for_result());
        self.speculation = self.start_execution(block).ok();
    }

    /// Starts to execute `block`, if it extends the tip.
    fn start_execution(&self, block: Block) -> Result<Execution, ChainError> {
        let (mut state, rules) =
            (ChainState::clone(&self.chain.head.read_state()), self.chain.stored.options.rules);
        rules.check_next_block(&state)?;
        state.check_header(&block.header)?;
        let (block_id, has_trace) =
            (block.header.compute_id(), self.chain.execution_records.is_recording());
        let execute_block = move || {
            let applied_block = state.trace_block(&rules, &block, has_trace);
            (state, applied_block)
        };
        Ok(Execution {
            block_id,
            task: TaskHandle::queue_task(&self.runtime.ledger_thread, execute_block),
        })
    }

    /// Fails if the pending checkpoints do not admit `header` as the next block. After
    /// [`ChainError::UnlinkedBlock`], the caller repeats the block once its ID is proven.
    pub fn check_checkpoints(&self, header: &Header) -> Result<(), ChainError> {
        let (Chain { head, stored, .. }, height) = (&*self.chain, header.height);
        let checkpoints = head.get_pending_checkpoints();
        if let Some(pinned_block) = checkpoints.pinned_block {
            pinned_block.check_header(header)?;
        }
        if !checkpoints.requires_link(height, head.read_state().tip.version) {
            return Ok(());
        }
        let actual = header.compute_id();
        // Recovery executes the stored blocks too, and no peer may hold them.
        let is_stored = || {
            stored.has_unexecuted_block()
                && stored
                    .load_unexecuted_block()
                    .is_some_and(|block| *block.block.header == *header)
        };
        match head.get_proven_block_id(height) {
            Some(expected) if expected != actual => {
                Err(CheckpointError::Forked { height, actual, expected }.into())
            }
            None if !is_stored() => Err(ChainError::UnlinkedBlock { height }),
            _ => Ok(()),
        }
    }

    /// Makes the next block durable, executes it and publishes the new state.
    ///
    /// The caller has verified the certificate and the body. A block whose header does not extend
    /// the local state, or that fails [`Self::check_checkpoints`], is an error, and is not stored.
    pub fn apply_block(&mut self, block: &FinalBlock) -> Result<AppliedBlock, ChainError> {
        self.write_results()?;
        let (chain, header) = (&*self.chain, &block.block.header);
        self.check_checkpoints(header)?;
        let checkpoints = chain.head.get_pending_checkpoints();
        let execution = match self.speculation.take() {
            Some(execution) if execution.block_id == header.compute_id() => execution,
            _ => self.start_execution(block.block.clone())?,
        };
        // A restart finds the visible state only in the last header and in the certificate file.
        if header.parent_state_signature.is_none() {
            chain.head.store_certified_states()?;
        }
        let store_block = || -> Result<(), ChainError> {
            chain.stored.store.write_block(block)?;
            Ok(chain.stored.store.logs.blocks.sync()?)
        };
        // Nobody sees the result before the block is durable, so the two steps overlap, unless the
        // result must match a checkpoint.
        let has_checkpoint = checkpoints.iter_heights().any(|(height, _)| height == header.height);
        if !has_checkpoint {
            store_block()?;
        }
        let (mut state, mut applied_block) = execution.task.wait_for_result();
        if has_checkpoint {
            checkpoints.check_state(&state)?;
            store_block()?;
        }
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
        let parent_state = chain.publish_state(state, |pending| pending.remove_decided(results));
        if let Some(verifier) = chain.archive_verifier.get() {
            verifier.queue_block(&parent_state, &block.block);
        }
        self.parent_state = Some(parent_state);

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
        self.chain.stored.free_idle_results();
        self.chain.execution_records.retain_newest_records(MAX_RECORD_COUNT);
        if self.snapshot.as_ref().is_some_and(TaskHandle::is_finished) {
            self.wait_for_snapshot()?;
        }
        let Some(parent_state) = self.parent_state.take() else { return Ok(()) };
        let state = self.chain.head.read_state();
        // The snapshot after a migration spares a restart from repeating it.
        let is_due = state.tip.version != parent_state.tip.version
            || state.tip.height.0.is_multiple_of(self.chain.stored.options.snapshot_interval);
        if is_due && state.has_snapshot_format() { self.start_snapshot(state) } else { Ok(()) }
    }

    /// Waits until the snapshot in progress, if any, is durable and the logs are pruned.
    pub fn wait_for_snapshot(&mut self) -> Result<(), ChainError> {
        self.snapshot.take().map_or(Ok(()), TaskHandle::wait_for_result)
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

    /// Restores a block within [`crate::StoredChain::list_block_gaps`], and ignores any other.
    ///
    /// The caller has verified the certificate and the body, as for [`Self::apply_block`].
    pub fn repair_block(&mut self, block: &FinalBlock) -> Result<(), ChainError> {
        let (chain, height) = (&*self.chain, block.get_height());
        if !chain.stored.get_missing_heights(&chain.stored.store.logs.blocks).contains(&height.0) {
            return Ok(());
        }
        let tip = chain.head.read_state().tip.clone();
        if height == tip.height {
            check_field(height, "block_id", block.block.header.compute_id(), tip.block_id)?;
            chain.head.restore_tip_certificate(&block.certificate);
        }
        chain.stored.repair_blocks(vec![block.clone()])
    }

    fn write_results(&mut self) -> Result<(), ChainError> {
        let results = self.unwritten_results.take();
        results.map_or(Ok(()), |results| self.chain.stored.store.append_results(&results))
    }

    /// Writes the snapshot of `state` on its own thread, unless the previous one is still in progress.
    fn start_snapshot(&mut self, state: Arc<ChainState>) -> Result<(), ChainError> {
        let (chain, height) = (self.chain.clone(), state.tip.height);
        if self.snapshot.is_some() {
            tracing::warn!(height = height.0, "skipping a snapshot, since the last is unfinished");
            return Ok(());
        }
        let write = move || write_snapshot(&chain, state);
        self.snapshot = Some(TaskHandle::queue_task(&self.runtime.snapshot_thread, write));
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

/// Replaces the state with `snapshot`, which is above the tip. The logs keep their records, and the
/// skipped heights become a gap.
///
/// Recovery starts from the newest snapshot, so a crash at any step recovers either the old tip
/// or `snapshot`.
fn replace_state(chain: &Chain, snapshot: VerifiedSnapshot) -> Result<(), ChainError> {
    let (store, height) = (&chain.stored.store, snapshot.get_height());
    store.sync_results()?;
    store.begin_installation()?;
    snapshot.download.finish()?;
    store.finish_installation(height)?;
    store.extend_logs(height, &snapshot.state.history)?;

    let state = Arc::new(snapshot.state);
    chain.publish_state(state.clone(), |pending| pending.remove_skipped(&state.ledger));
    if let Some(verifier) = chain.archive_verifier.get() {
        verifier.skip_to_state(&state, "snapshot");
    }
    Ok(())
}

fn write_snapshot(chain: &Chain, state: Arc<ChainState>) -> Result<(), ChainError> {
    let (store, height) = (&chain.stored.store, state.tip.height);
    let mut snapshot = store.snapshots.begin_snapshot(height.0)?;
    state
        .write_snapshot(&mut snapshot)
        .map_err(|cause| ChainError::SnapshotWrite { height, cause })?;
    drop(state);
    // Recovery from this snapshot does not recompute the results at or below its height.
    store.sync_results()?;
    // Nor does it read the certificates in the headers up to that height.
    chain.head.store_certified_states()?;
    chain.head.recent_plays.write_file(&store.directory)?;
    snapshot.finish()?;
    chain.stored.snapshot_count.fetch_add(1, Ordering::Relaxed);
    chain.stored.prune_store(height)
}

#[cfg(test)]
mod tests;
