//! The thread that stores and executes final blocks, so that neither delays a vote.

use std::sync::Arc;
use std::sync::mpsc::Receiver;

use anyhow::Result;
use dervanta_chain::{Chain, ChainWriter, VerifiedSnapshot};
use dervanta_consensus::{HeightContext, Input};
use dervanta_context::{ContextBuilder, TipBuilder};
use dervanta_lanes::GroupUsage;
use dervanta_sync::{PinnedBlock, RequiredCheckpoints};
use dervanta_types::{Block, FinalBlock, TransactionId};
use parking_lot::Mutex;
use tracing::info;

use crate::duties::ValidatorDuties;
use crate::key_setup::KeySetupHandle;
use crate::mailbox::{LaneMailbox, Mailbox};
use crate::registry::RegistryFollower;

/// Older blocks appear only as sync progress, so that a long catch-up does not flood the log.
const MAX_LOGGED_AGE_MS: u64 = 15 * 60 * 1000;

/// What the replica hands to the executor.
pub(crate) enum ExecutorJob {
    Prepare(Block),
    Execute(FinalBlock),
}

pub(crate) struct Executor {
    pub chain: Arc<Chain>,
    pub writer: ChainWriter,
    pub contexts: ContextBuilder,
    pub tips: TipBuilder,
    pub registry: RegistryFollower,
    pub duties: Arc<ValidatorDuties>,
    pub key_setup: Arc<KeySetupHandle>,
    pub mailbox: Arc<Mailbox>,
    pub pinned_block: Option<PinnedBlock>,
    pub required_checkpoints: Arc<RequiredCheckpoints>,
    pub lanes: Arc<LaneMailbox>,
}

impl Executor {
    /// Runs `jobs` until the sender is dropped or a write fails. The replica hands over one
    /// block at a time. Between blocks, the synchronization thread may take the lock.
    pub fn execute_blocks(executor: &Mutex<Self>, jobs: &Receiver<ExecutorJob>) -> Result<()> {
        for job in jobs {
            match job {
                ExecutorJob::Prepare(block) => executor.lock().writer.prepare_block(block),
                ExecutorJob::Execute(block) => executor.lock().execute_block(&block)?,
            }
        }
        Ok(())
    }

    /// Moves the chain and the replica to `snapshot`, unless blocks have overtaken it.
    pub fn install_snapshot(&mut self, snapshot: VerifiedSnapshot) -> Result<()> {
        if self.writer.install_snapshot(snapshot)? {
            self.report_progress(Vec::new())?;
            info!(
                event = "snapshot_installed",
                height = self.chain.head.get_height().0,
                "installed a snapshot"
            );
        }
        self.execute_stored_blocks()
    }

    pub fn execute_block(&mut self, block: &FinalBlock) -> Result<()> {
        // The replica hands over blocks until it learns of an installed snapshot.
        if block.get_height() <= self.chain.head.get_height() {
            return Ok(());
        }
        self.execute_next_block(block)?;
        self.execute_stored_blocks()
    }

    /// Continues with the blocks that recovery kept above a damaged one, which no peer may hold.
    fn execute_stored_blocks(&mut self) -> Result<()> {
        while let Some(block) = self.chain.stored.load_unexecuted_block() {
            self.execute_next_block(&block)?;
        }
        Ok(())
    }

    fn execute_next_block(&mut self, block: &FinalBlock) -> Result<()> {
        self.required_checkpoints.check_header(&block.block.header)?;
        if let Some(pinned_block) = &self.pinned_block {
            pinned_block.check_header(&block.block.header)?;
        }
        self.lanes.post_input(dervanta_lanes::Input::ExecutionStarted(block.get_height()));
        let group_budget =
            GroupUsage::compute_budget(self.chain.head.read_state().get_parameters());
        let results = self.writer.apply_block(block)?.results;
        self.required_checkpoints.check_chain(&*self.chain)?;
        let mut included_ids = self.chain.verifier.list_validator_transaction_ids(&block.block);
        included_ids.extend(results.receipts.iter().map(|receipt| receipt.transaction_id));
        let chain_id = self.chain.head.get_genesis().chain_id;
        let transactions = block.block.iter_identified_transactions(&chain_id);
        if let Some(usage) =
            GroupUsage::measure_block(group_budget, transactions, &results.receipts)
        {
            self.lanes.post_input(dervanta_lanes::Input::GroupBudgetSpent(usage));
        }
        self.report_progress(included_ids)?;
        let now_ms = self.chain.head.get_clock().get_unix_time_ms();
        if now_ms.saturating_sub(block.block.header.timestamp_ms) <= MAX_LOGGED_AGE_MS {
            info!(
                event = "block_executed",
                height = block.get_height().0,
                view = block.certificate.vote.view.0,
                proposer = block.block.header.proposer.0,
                receipt_count = results.receipts.len(),
                "executed a final block",
            );
        }
        Ok(self.writer.run_maintenance()?)
    }

    fn report_progress(&mut self, included_ids: Vec<TransactionId>) -> Result<()> {
        // The replica must not vote at a height whose rules the node lacks.
        self.chain.head.check_protocol_support()?;
        let context = Box::new(build_context(&mut self.contexts, &self.chain)?);
        self.registry.follow_state(&self.chain);
        let tip = Box::new(self.tips.build_tip(&self.chain.head.read_state()));
        self.lanes.post_input(dervanta_lanes::Input::Executed { tip, included_ids });
        self.mailbox.post_input(Input::Executed(context));
        if self.duties.needs_heartbeat(&self.chain) {
            self.mailbox.post_input(Input::HeartbeatRequested);
        }
        self.duties.submit_transactions(&self.chain, &self.lanes);
        self.key_setup.publish_state(self.chain.head.read_state().membership.clone());
        self.contexts.prepare_next_epoch(&self.chain.head.read_state().membership);
        Ok(())
    }
}

/// Returns the context of the height after the tip of `chain`.
pub(crate) fn build_context(builder: &mut ContextBuilder, chain: &Chain) -> Result<HeightContext> {
    let load_polynomial = |group_id| chain.head.get_genesis().load_polynomial(group_id);
    Ok(builder.build_context(
        &chain.head.read_state(),
        chain.stored.get_oldest_height(),
        load_polynomial,
    )?)
}
