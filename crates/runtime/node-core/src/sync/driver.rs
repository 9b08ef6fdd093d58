//! The synchronization component: feeds the service and carries out its outputs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dervanta_chain::Chain;
use dervanta_consensus::Input;
use dervanta_types::{Checkpoint, ValidatorId};
use parking_lot::Mutex;

use super::service::{SyncOutput, SyncService};
use crate::executor::Executor;
use crate::interface::{Host, KeySetupInput, Output};
use crate::wire::PeerMessage;

/// Downloads, serves and repairs blocks and snapshots. The host calls [`Self::poll_service`] after
/// any number of inputs, and again at the deadline that it returns. After an error the node must stop.
pub struct SyncDriver {
    service: SyncService,
    chain: Arc<Chain>,
    host: Arc<dyn Host>,
    executor: Arc<Mutex<Executor>>,
    start_time: Duration,
}

impl SyncDriver {
    pub(crate) fn new(
        service: SyncService,
        chain: Arc<Chain>,
        host: Arc<dyn Host>,
        executor: Arc<Mutex<Executor>>,
    ) -> Self {
        Self {
            start_time: chain.head.get_clock().get_monotonic_time(),
            service,
            chain,
            host,
            executor,
        }
    }

    /// Handles the request of an [`Output::ServeBlock`], or a message that
    /// [concerns synchronization](crate::ConsensusDriver::concerns_sync).
    pub fn handle_message(&mut self, peer: ValidatorId, message: PeerMessage) -> Result<()> {
        self.service.handle_message(self.get_uptime(), peer, message)
    }

    /// Handles the result of [`Output::DownloadCheckpoint`].
    pub fn handle_checkpoint(&mut self, result: Result<Checkpoint>) -> Result<()> {
        self.service.handle_checkpoint(result)
    }

    /// Does what is due, and returns the monotonic time of the next poll.
    pub fn poll_service(&mut self) -> Result<Duration> {
        let (now, seeds) = (self.get_uptime(), self.host.list_seeds());
        let outputs =
            self.service.poll_outputs(now, seeds, |peer| self.host.get_unsent_bulk_bytes(peer))?;
        outputs.into_iter().try_for_each(|output| self.perform_output(output))?;
        // A busy executor leaves its block to the next poll.
        if let Some(mut executor) = self.executor.try_lock() {
            executor.retry_unlinked_block()?;
        }
        Ok(self.start_time + self.service.get_next_deadline())
    }

    /// Returns a trusted checkpoint above the tip, for a [`HistoryDownloader`](crate::HistoryDownloader).
    pub fn find_target(&self) -> Option<Checkpoint> {
        self.service.find_target()
    }

    fn get_uptime(&self) -> Duration {
        self.chain.head.get_clock().get_monotonic_time() - self.start_time
    }

    fn perform_output(&self, output: SyncOutput) -> Result<()> {
        let host = &*self.host;
        match output {
            SyncOutput::Send(peer, message) => host.send_message(vec![peer], message),
            SyncOutput::BanPeer(peer, cause) => host.post_output(Output::BanPeer(peer, cause)),
            SyncOutput::ReportFinalHeight(height) => {
                host.post_replica_input(Input::HeightProven(height))
            }
            SyncOutput::DeliverDealing(peer, dealing) => {
                host.post_output(Output::KeySetup(KeySetupInput::Dealing(peer, dealing)))
            }
            SyncOutput::DownloadCheckpoint => host.post_output(Output::DownloadCheckpoint),
            SyncOutput::InstallSnapshot(snapshot) => {
                self.executor.lock().install_snapshot(*snapshot)?
            }
            SyncOutput::ExecuteBlock(block) => self.executor.lock().execute_block(&block)?,
            SyncOutput::RepairBlock(block) => self.executor.lock().writer.repair_block(&block)?,
        }
        Ok(())
    }
}
