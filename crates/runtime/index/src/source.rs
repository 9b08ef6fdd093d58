//! What the index needs from the chain.

use std::sync::Arc;

use dervanta_ledger::Ledger;
use dervanta_types::{BlockResults, ChainId, Height, Transaction, TransactionId};

/// Reason that a final block cannot be indexed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockAbsence {
    /// The block is damaged, and the node is refetching it.
    AwaitingRepair,
    /// The block or its results are pruned, skipped by a snapshot, or damaged beyond repair.
    Lost,
}

/// The chain that an index follows.
pub trait ChainSource: Send + Sync + 'static {
    /// Returns the ID of the chain.
    fn get_chain_id(&self) -> ChainId;

    /// Returns the newest final height.
    fn get_height(&self) -> Height;

    /// Returns the greatest distance from a block to the expiry of a transaction in it.
    fn get_max_expiry_distance(&self) -> u64;

    /// Returns whether the node holds the transaction `id` and awaits its inclusion. Once a
    /// block has made this false, [`Self::read_ledger`] includes that block.
    fn is_pending(&self, id: &TransactionId) -> bool;

    /// Returns the ledger after the newest final block.
    fn read_ledger(&self) -> Arc<Ledger>;

    /// Loads the account transactions and the results of a final `height`.
    fn load_block(
        &self,
        height: Height,
    ) -> Result<(Vec<Transaction>, Arc<BlockResults>), BlockAbsence>;

    /// Loads the oldest stored ledger, at or above `min_height`, whose later blocks are retained.
    fn load_base_ledger(&self, min_height: Height) -> Option<Ledger>;

    /// Requests that pruning keeps the blocks above `height`.
    fn retain_blocks_after(&self, height: Height);
}
