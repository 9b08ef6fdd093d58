//! The component that stores and executes final blocks, so that neither delays a vote.

use std::sync::Arc;

use anyhow::Result;
use dervanta_chain::{Chain, ChainError, ChainWriter, VerifiedSnapshot};
use dervanta_consensus::Input;
use dervanta_lanes::LaneRequest;
use dervanta_types::{FinalBlock, TransactionId};
use tracing::info;

use crate::declarations::Declarer;
use crate::duties::ValidatorDuties;
use crate::interface::{ExecutorInput, Host, KeySetupInput, Output};
use crate::registry::RegistryFollower;
use crate::state_inputs::StateInputs;

/// Older blocks appear only as sync progress, so that a long catch-up does not flood the log.
const MAX_LOGGED_AGE_MS: u64 = 15 * 60 * 1000;

/// The only component that changes the chain. After an error the node must stop.
pub struct Executor {
    /// The source of the other components' contexts.
    pub inputs: Box<dyn StateInputs>,
    pub(crate) writer: ChainWriter,
    pub(crate) chain: Arc<Chain>,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) registry: RegistryFollower,
    pub(crate) duties: ValidatorDuties,
    pub(crate) declarer: Declarer,
    /// The block after the tip, while it awaits its link to a pending checkpoint.
    pub(crate) unlinked_block: Option<FinalBlock>,
}

impl Executor {
    /// Carries out `input`. The replica hands over one block at a time.
    pub fn handle_input(&mut self, input: ExecutorInput) -> Result<()> {
        match input {
            ExecutorInput::Prepare(block) => self.writer.prepare_block(block),
            ExecutorInput::Execute(block) => self.execute_block(&block)?,
            ExecutorInput::Evidence(evidence) => self.duties.hold_evidence(evidence),
            ExecutorInput::RoundTrip(peer, round_trip) => {
                self.declarer.handle_round_trip(peer, round_trip);
                self.declarer.poll_finder(&self.chain, &*self.host);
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

    /// Stores and executes the verified `block`, unless the chain has it. A block that awaits its
    /// link to a pending checkpoint is kept for `retry_unlinked_block`.
    pub fn execute_block(&mut self, block: &FinalBlock) -> Result<()> {
        // The replica hands over blocks until it learns of an installed snapshot.
        if block.get_height() <= self.chain.head.get_height() {
            return Ok(());
        }
        // A source that hands over several blocks at once fetches the later ones again.
        let unlinked_height = self.unlinked_block.as_ref().map(FinalBlock::get_height);
        let next_height = self.chain.head.get_height().get_next();
        if unlinked_height == Some(next_height) && block.get_height() > next_height {
            return Ok(());
        }
        match self.execute_next_block(block) {
            Err(error)
                if matches!(error.downcast_ref(), Some(ChainError::UnlinkedBlock { .. })) =>
            {
                self.unlinked_block = Some(block.clone());
                Ok(())
            }
            result => result.and_then(|()| self.execute_stored_blocks()),
        }
    }

    /// Repeats [`Self::execute_block`] for the block that awaits its link, if there is one.
    pub(crate) fn retry_unlinked_block(&mut self) -> Result<()> {
        self.unlinked_block.take().map_or(Ok(()), |block| self.execute_block(&block))
    }

    /// Continues with the blocks that recovery kept above a damaged one, which no peer may hold.
    fn execute_stored_blocks(&mut self) -> Result<()> {
        while let Some(block) = self.chain.stored.load_unexecuted_block() {
            self.execute_next_block(&block)?;
        }
        Ok(())
    }

    fn execute_next_block(&mut self, block: &FinalBlock) -> Result<()> {
        self.writer.check_checkpoints(&block.block.header)?;
        self.post_lane_input(dervanta_lanes::Input::ExecutionStarted(block.get_height()));
        let results = self.writer.apply_block(block)?.results;
        let mut included_ids = self.chain.verifier.list_validator_transaction_ids(&block.block);
        included_ids.extend(results.receipts.iter().map(|receipt| receipt.transaction_id));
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
        let (state, host) = (self.chain.head.read_state(), &*self.host);
        let context =
            Box::new(self.inputs.build_context(&state, self.chain.stored.get_oldest_height())?);
        self.registry.follow_state(&state, &*self.inputs, host);
        let tip = Box::new(self.inputs.build_tip(&state));
        self.post_lane_input(dervanta_lanes::Input::Executed { tip, included_ids });
        host.post_replica_input(Input::Executed(context));
        self.chain.mempool.drop_unusable_transactions(|ids| {
            self.post_lane_input(dervanta_lanes::Input::Request(LaneRequest::Withdraw(ids)));
        });
        if self.duties.needs_heartbeat(&state.membership) {
            host.post_replica_input(Input::HeartbeatRequested);
        }
        self.declarer.poll_finder(&self.chain, host);
        self.declarer.publish_status(&self.chain, host);
        self.duties.submit_transactions(
            &state.membership,
            self.declarer.list_operations(host),
            host,
        );
        host.post_output(Output::KeySetup(KeySetupInput::State(state.membership.clone().into())));
        self.inputs.prepare_next_epoch(&state);
        Ok(())
    }

    fn post_lane_input(&self, input: dervanta_lanes::Input) {
        self.host.post_output(Output::Lanes(input));
    }
}
