//! The final chain, executed once more without any node's code for storage.

use std::sync::Arc;

use dervanta_state::{BlockOutput, HeaderError, Rules, State};
use dervanta_types::{BlockResults, FinalBlock, Height, HistoryRecord};

/// This release's versions, and one more that doubles the transaction fee.
pub(crate) const NEXT_RELEASE_RULES: Rules = Rules { migrations: &[double_transaction_fee] };

fn double_transaction_fee(state: &mut State) {
    let mut parameters = state.get_parameters().clone();
    parameters.transaction_fee.0 *= 2;
    state.membership.start_version(parameters);
}

/// What a correct node stores for one height.
pub(crate) struct FinalRecords {
    pub block: FinalBlock,
    pub results: BlockResults,
    pub history_record: Arc<HistoryRecord>,
}

pub(crate) struct ReferenceChain {
    pub state: State,
    /// From height 1.
    records: Vec<FinalRecords>,
}

impl ReferenceChain {
    pub fn new(genesis_state: State) -> Self {
        Self { state: genesis_state, records: Vec::new() }
    }

    pub fn get_height(&self) -> Height {
        self.state.tip.height
    }

    pub fn get_records(&self, height: Height) -> Option<&FinalRecords> {
        self.records.get(height.get_previous()?.to_index())
    }

    pub fn get_block(&self, height: Height) -> Option<&FinalBlock> {
        Some(&self.get_records(height)?.block)
    }

    /// Executes the next block.
    pub fn append_block(&mut self, block: FinalBlock) -> Result<BlockOutput, HeaderError> {
        self.state.check_header(&block.block.header)?;
        let output = self.state.execute_block_with(&NEXT_RELEASE_RULES, &block.block);
        self.state.tip.certificate = Some(block.certificate.clone());
        let history_record = output.history_records.last().expect("a block has a record").clone();
        let results = output.executed_block.results.clone();
        self.records.push(FinalRecords { block, results, history_record });
        Ok(output)
    }
}
