//! What the index needs from the chain.

use std::ops::RangeInclusive;
use std::sync::Arc;

use dervanta_ledger::{Ledger, TraceEvent};
use dervanta_types::api::BlockResponse;
use dervanta_types::{
    BlockId, BlockResults, ChainId, CheckedTransaction, Height, StateSummary, TransactionId,
};
use serde::{Deserialize, Serialize};

/// Reason that a final block cannot be indexed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockAbsence {
    /// The block is damaged, and the node is refetching it.
    AwaitingRepair,
    /// The block is pruned, or skipped by a snapshot.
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

    /// Returns the ledger after the newest final block, and the timestamp of that block.
    fn read_timed_ledger(&self) -> (Arc<Ledger>, u64);

    /// Returns the ledger of [`Self::read_timed_ledger`].
    fn read_ledger(&self) -> Arc<Ledger> {
        self.read_timed_ledger().0
    }

    /// Returns the height of a stored state whose later blocks are retained: the newest at or below
    /// `height`, or else the oldest above it.
    fn find_replay_height(&self, height: Height) -> Option<Height>;

    /// Returns whether the node has stored every block of `heights`. It can open each of its files.
    fn has_blocks(&self, heights: RangeInclusive<Height>) -> bool;

    /// Returns the ID of the final block of `height`, if the node has a record of it.
    fn find_block_id(&self, height: Height) -> Option<BlockId>;

    /// Starts a replay at a state in memory that is at or below `height`, or else at the state of
    /// [`Self::find_replay_height`]. Only damage, and no failed read, makes it choose a later one.
    fn start_replay(self: Arc<Self>, height: Height) -> Option<Box<dyn Replay>>;

    /// Requests that pruning keeps what a replay needs to reach `height`, and all later blocks.
    fn retain_blocks_after(&self, height: Height);

    /// Requests that pruning keeps what proves the states from `height`.
    fn retain_proofs_from(&self, height: Height);
}

/// A cursor over final blocks and their effects. It executes a block again only if the node no
/// longer holds the record of its first execution.
pub trait Replay: Send {
    /// Describes the state after the last executed block.
    fn get_state(&self) -> StateDescription;

    /// Returns the ledger of that state. Under protocol version 1, this converts all of it.
    fn load_ledger(&self) -> Arc<Ledger>;

    /// Advances by the next block, which is final.
    fn execute_block(&mut self) -> Result<ReplayedBlock, BlockAbsence>;
}

/// The state after one block.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct StateDescription {
    /// Height of the block.
    pub height: Height,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// The preimage of the state root; `None` under protocol version 1.
    pub summary: Option<StateSummary>,
}

/// What a [`Replay`] reports about one block.
#[derive(Debug, Clone)]
pub struct ReplayedBlock {
    /// The header, and what else `GET /v1/blocks/{height}` answers.
    pub description: BlockResponse,
    /// The account transactions, in order.
    pub transactions: Vec<CheckedTransaction>,
    /// Their results. Under protocol version 1, `finished_draws` holds the settled draws.
    pub results: Arc<BlockResults>,
    /// The ledger's trace; `None` under protocol version 1.
    pub trace: Option<Vec<TraceEvent>>,
}
