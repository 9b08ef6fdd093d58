//! The thread that stores and executes final blocks, so that neither delays a vote.

use std::sync::Arc;
use std::sync::mpsc::Receiver;

use anyhow::Result;
use dervanta_consensus::Input;
use dervanta_types::FinalBlock;
use tracing::info;

use crate::chain::{Chain, ChainWriter};
use crate::context::ContextBuilder;
use crate::mailbox::Mailbox;

pub(crate) struct Executor {
    pub chain: Arc<Chain>,
    pub writer: ChainWriter,
    pub contexts: ContextBuilder,
    pub mailbox: Arc<Mailbox>,
}

impl Executor {
    /// Executes `blocks` until the sender is dropped or a write fails. The replica hands over one
    /// block at a time.
    pub fn execute_blocks(mut self, blocks: &Receiver<FinalBlock>) -> Result<()> {
        for block in blocks {
            let results = self.writer.apply_block(&block)?;
            let context = Box::new(self.contexts.build_context(&self.chain)?);
            let included_ids = results.receipts.iter().map(|held| held.transaction_id).collect();
            self.mailbox.post_input(Input::Executed { context, included_ids });
            info!(
                height = %block.get_height(),
                view = %block.certificate.vote.view,
                proposer = %block.block.header.proposer,
                receipt_count = results.receipts.len(),
                "executed a final block",
            );
            self.writer.run_maintenance()?;
        }
        Ok(())
    }
}
