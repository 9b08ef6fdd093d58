//! The chain as the source of the marketplace index.

use std::iter;
use std::ops::RangeInclusive;
use std::sync::Arc;

use dervanta_index::{BlockAbsence, ChainSource, Replay, ReplayedBlock, StateDescription};
use dervanta_ledger::Ledger;
use dervanta_state::{State, Tip};
use dervanta_types::{BlockId, ChainId, Height, TransactionId};

use super::execution_records::{ExecutionRecord, ExecutionRecords};
use super::recovery::{is_connected, load_snapshot};
use super::{AppliedBlock, Chain, ChainError, ChainState, StoredChain};

impl ChainSource for Chain {
    fn get_chain_id(&self) -> ChainId {
        self.stored.genesis.chain_id
    }

    fn get_height(&self) -> Height {
        self.head.get_visible_height()
    }

    fn get_max_expiry_distance(&self) -> u64 {
        self.head.read_state().get_parameters().get_max_expiry_distance()
    }

    fn is_pending(&self, id: &TransactionId) -> bool {
        let is_in_mempool = self.mempool.is_pending(id);
        let visible_height = self.head.get_visible_height();
        is_in_mempool || self.head.read_state().recent.has_receipt_above(visible_height, id)
    }

    fn read_timed_ledger(&self) -> (Arc<Ledger>, u64) {
        // Without a visible state the API answers no query, and the index prepares for the next one.
        let state = self.head.read_visible_state().map(|visible| visible.state);
        let state = state.unwrap_or_else(|_| self.head.read_state());
        (state.ledger.load_shared().clone(), state.tip.timestamp_ms)
    }

    fn find_replay_height(&self, height: Height) -> Option<Height> {
        self.stored.list_replay_heights(height).first().copied()
    }

    fn has_blocks(&self, heights: RangeInclusive<Height>) -> bool {
        self.stored.store.logs.blocks.find_lost_records();
        !self.stored.get_missing_block_heights().overlaps(&(heights.start().0..=heights.end().0))
    }

    fn find_block_id(&self, height: Height) -> Option<BlockId> {
        (height <= self.head.get_height()).then(|| self.stored.find_block_id(height))?
    }

    fn start_replay(self: Arc<Self>, height: Height) -> Option<Box<dyn Replay>> {
        self.execution_records.start_recording();
        let visible_state = self.head.read_visible_state().ok().map(|visible| visible.state);
        let state = iter::once(self.head.read_state())
            .chain(visible_state)
            .find(|state| state.tip.height <= height)
            .map(|state| state.replicated.clone())
            .or_else(|| self.stored.load_nearest_state(height))?;
        Some(Box::new(StateReplay {
            chain: self.stored.clone(),
            records: self.execution_records.clone(),
            state,
        }))
    }

    fn retain_blocks_after(&self, height: Height) {
        self.stored.holds.lock().indexed_height = Some(height);
    }

    fn retain_proofs_from(&self, height: Height) {
        self.stored.holds.lock().min_provable_height = Some(height);
    }
}

impl StoredChain {
    /// Returns the ascending heights of the stored states whose later blocks are retained.
    pub(super) fn list_stored_heights(&self) -> Vec<Height> {
        let heights = iter::once(Height(0)).chain(self.list_snapshot_heights());
        heights
            .filter(|&height| height >= self.get_unavailable_height())
            .filter(|&height| {
                height == self.head.get_height() || is_connected(&self.store.logs.blocks, height)
            })
            .collect()
    }

    /// Returns the stored heights at or below `target_height` descending, and then those above it.
    fn list_replay_heights(&self, target_height: Height) -> Vec<Height> {
        let mut heights = self.list_stored_heights();
        heights.sort_by_key(|&height| (height > target_height, height.0.abs_diff(target_height.0)));
        heights
    }

    fn load_nearest_state(&self, target_height: Height) -> Option<State> {
        let mut has_failed_read = false;
        for height in self.list_replay_heights(target_height) {
            // A later state leaves a gap in the index's history, which a retry can still avoid.
            if has_failed_read && height > target_height {
                break;
            }
            match self.load_stored_state(height) {
                Ok(state) => return Some(state),
                Err(error) => {
                    tracing::warn!(height = height.0, %error, "cannot load a state");
                    has_failed_read |= !matches!(
                        error.downcast_ref(),
                        Some(ChainError::Storage(cause)) if cause.is_corruption()
                    );
                }
            }
        }
        None
    }

    fn load_stored_state(&self, height: Height) -> anyhow::Result<State> {
        Ok(match height {
            Height(0) => self.genesis.load_state()?,
            _ => load_snapshot(&self.genesis, &self.store.snapshots, height)?,
        })
    }
}

struct StateReplay {
    chain: Arc<StoredChain>,
    records: Arc<ExecutionRecords>,
    state: State,
}

impl Replay for StateReplay {
    fn get_state(&self) -> StateDescription {
        let Tip { height, timestamp_ms, .. } = self.state.tip;
        StateDescription { height, timestamp_ms, summary: self.state.summary }
    }

    fn load_ledger(&self) -> Arc<Ledger> {
        self.state.ledger.load_shared().clone()
    }

    fn execute_block(&mut self) -> Result<ReplayedBlock, BlockAbsence> {
        let record = self.records.take_child_record(self.state.tip.block_id);
        let ExecutionRecord { block, state, results, trace } =
            record.map_or_else(|| self.repeat_execution(), Ok)?;
        let (description, _) = state
            .recent
            .get_description(state.tip.height)
            .expect("an execution describes its block")
            .clone();
        // The node's state replaces a private copy, so an index that keeps up holds no second ledger.
        self.state.clone_from(&state.replicated);
        let transactions = block.iter_identified_transactions(&state.chain_id).collect();
        Ok(ReplayedBlock { description, transactions, results, trace })
    }
}

impl StateReplay {
    /// Executes the next stored block on a copy of the replay's state.
    fn repeat_execution(&self) -> Result<ExecutionRecord, BlockAbsence> {
        let Self { chain, state, .. } = self;
        let height = state.tip.height.get_next();
        let Some(block) = chain.load_final_block(height).map(|block| block.block) else {
            // An archive also fetches the blocks below its oldest one.
            let is_retained = (chain.is_archive() || height >= chain.get_first_block_height())
                && height > chain.get_unavailable_height();
            return Err(if is_retained {
                BlockAbsence::AwaitingRepair
            } else {
                BlockAbsence::Lost
            });
        };
        if let Err(error) = state.check_header(&block.header) {
            tracing::warn!(%error, "cannot execute a block for the index");
            return Err(BlockAbsence::AwaitingRepair);
        }
        let mut state = ChainState::from(state.clone());
        let AppliedBlock { mut results, trace, .. } =
            state.trace_block(&chain.options.rules, &block, true);
        crate::version1::complete_finished_draws(&state, &mut results);
        let tip = chain.head.read_state();
        if tip.get_statement() == state.get_statement() {
            state.replicated.clone_from(&tip.replicated);
        }
        Ok(ExecutionRecord { block, state: Arc::new(state), results, trace })
    }
}
