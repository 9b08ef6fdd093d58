//! A node's data directory: its final blocks, and the ledger that results from them.

use dervanta_consensus::ParentBlock;
use dervanta_ledger::{BlockContext, Ledger};
use dervanta_types::encoding::hash_value;
use dervanta_types::{
    AccountId, BlockResults, EmptyRegistry, FinalBlock, Height, StateStatement, compute_randomness,
};

use super::Membership;

/// The wall clock of a correct node at virtual time zero.
pub(super) const GENESIS_TIMESTAMP_MS: u64 = 1_800_000_000_000;

#[derive(Clone)]
pub(super) struct BlockStore {
    blocks: Vec<FinalBlock>,
    pub ledger: Ledger,
    pub newest_block: ParentBlock,
}

impl BlockStore {
    pub fn new(membership: &Membership, ledger: Ledger) -> Self {
        let state_root = hash_value("state", &ledger.get_summary());
        let newest_block =
            ParentBlock::from_genesis(membership.chain_id, GENESIS_TIMESTAMP_MS, state_root);
        Self { blocks: Vec::new(), ledger, newest_block }
    }

    pub fn get_height(&self) -> Height {
        self.newest_block.statement.height
    }

    pub fn get_block(&self, height: Height) -> Option<&FinalBlock> {
        self.blocks.get(height.get_previous()?.to_index())
    }

    /// Stores and executes the next block.
    pub fn append_block(&mut self, membership: &Membership, block: FinalBlock) -> BlockResults {
        let header = &block.block.header;
        let context = BlockContext {
            chain_id: membership.chain_id,
            height: header.height,
            timestamp_ms: header.timestamp_ms,
            parent_timestamp_ms: self.newest_block.statement.timestamp_ms,
            randomness: compute_randomness(&membership.chain_id, Some(&header.beacon)),
            fee_recipient: AccountId(header.proposer.0 % super::workload::ACCOUNT_COUNT),
            transaction_fee: membership.parameters.transaction_fee,
        };
        let executed = self.ledger.execute_block(
            &context,
            block.block.iter_transactions(),
            &mut EmptyRegistry,
        );
        self.newest_block = ParentBlock {
            statement: StateStatement {
                height: header.height,
                block_id: header.compute_id(),
                timestamp_ms: header.timestamp_ms,
                state_root: hash_value("state", &self.ledger.get_summary()),
            },
            beacon: Some(header.beacon),
            certificate: Some(block.certificate.clone()),
            receipt_root: executed.receipt_tree.get_root(),
        };
        self.blocks.push(block);
        executed.results
    }

    /// Replaces the store with a backup that was taken at `height`.
    pub fn restore_backup(&mut self, membership: &Membership, genesis: &Self, height: Height) {
        let blocks = std::mem::replace(self, genesis.clone()).blocks;
        for block in blocks.into_iter().take(height.to_index()) {
            self.append_block(membership, block);
        }
    }

    /// Passes the ledger through a snapshot, as a restart does.
    pub fn reload_ledger(&mut self) {
        let mut snapshot = Vec::new();
        self.ledger.write_snapshot(&mut snapshot).expect("a write to memory succeeds");
        self.ledger = Ledger::read_snapshot(&snapshot[..]).expect("an intact snapshot loads");
    }
}
