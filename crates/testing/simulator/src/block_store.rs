//! A node's data directory: its final blocks, and the state that results from them.

use dervanta_consensus::ParentBlock;
use dervanta_state::{HeaderError, State};
use dervanta_types::{BlockResults, FinalBlock, Height};

#[derive(Clone)]
pub(crate) struct BlockStore {
    blocks: Vec<FinalBlock>,
    pub state: State,
}

impl BlockStore {
    pub fn new(state: State) -> Self {
        Self { blocks: Vec::new(), state }
    }

    pub fn get_height(&self) -> Height {
        self.state.tip.height
    }

    pub fn get_block(&self, height: Height) -> Option<&FinalBlock> {
        self.blocks.get(height.get_previous()?.to_index())
    }

    pub fn describe_newest_block(&self) -> ParentBlock {
        let tip = &self.state.tip;
        ParentBlock {
            version: tip.version,
            statement: self.state.get_statement(),
            beacon: tip.beacon,
            certificate: tip.certificate.clone(),
            receipt_root: tip.receipt_root,
        }
    }

    /// Stores and executes the next block.
    pub fn append_block(&mut self, block: FinalBlock) -> Result<BlockResults, HeaderError> {
        self.state.check_header(&block.block.header)?;
        let output = self.state.execute_block(&block);
        self.blocks.push(block);
        Ok(output.executed_block.results)
    }

    /// Replaces the store with a backup that was taken at `height`.
    pub fn restore_backup(&mut self, genesis: &Self, height: Height) {
        let blocks = std::mem::replace(self, genesis.clone()).blocks;
        for block in blocks.into_iter().take(height.to_index()) {
            self.append_block(block).expect("the block has executed before");
        }
    }

    /// Passes the state through a snapshot, as a restart does.
    pub fn reload_state(&mut self) {
        let Some(newest_block) = self.blocks.last() else { return };
        let mut snapshot = Vec::new();
        self.state.write_snapshot(&mut snapshot).expect("a write to memory succeeds");
        self.state = State::read_snapshot(self.state.chain_id, &snapshot[..])
            .expect("an intact snapshot loads");
        self.state.tip.certificate = Some(newest_block.certificate.clone());
    }
}
