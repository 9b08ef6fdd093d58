//! Appends a block to the history.

use std::ops::Range;
use std::sync::Arc;

use dervanta_ledger::TraceEvent;
use dervanta_types::encoding::{append_encoding, decode, encode};
use dervanta_types::marketplace::TransactionEntry;
use dervanta_types::*;
use fjall::{Database, Keyspace, OwnedWriteBatch};
use serde::{Deserialize, Serialize};

use super::HistoryStore;
use super::database::{flush_memtables, limit_memtables};
use super::error::HistoryResult;
use super::keys::{COMPLETE_HEIGHT_KEY, List, ListKey, Position, RETURN_HEIGHT_KEY};
use super::store::{Tip, TipState};
use crate::block::{describe_transactions, split_trace};
use crate::{ReplayedBlock, StateDescription};

/// A batch ends at this many entries, each of which takes about 250 bytes until it is flushed.
const MAX_BATCH_ENTRY_COUNT: usize = 1 << 17;
const MAX_BATCH_VALUE_BYTES: usize = 8 << 20;

/// The value of [`List::Blocks`] for a block with a trace.
#[derive(Serialize, Deserialize)]
pub(super) struct BlockValue {
    /// The state before the block, so that the first block describes the history's base too.
    pub parent: StateDescription,
    /// Cost of reverting the blocks since the last entry of [`List::BalanceTables`].
    pub revert_cost: u64,
}

/// The entries of one block. Each module of the history adds its own.
pub(super) struct BlockWriter {
    database: Database,
    pub keyspace: Keyspace,
    pub height: Height,
    pub row_count: u32,
    pub asset_row_count: u32,
    pub purchase_count: u32,
    pub trade_count: u32,
    /// Each key, with the range of its value in `values`.
    entries: Vec<(ListKey, Range<usize>)>,
    values: Vec<u8>,
    /// The result of the batches so far, if the block has more than one.
    partial_result: Option<fjall::Result<()>>,
}

impl BlockWriter {
    fn new(database: Database, keyspace: Keyspace, height: Height) -> Self {
        let (row_count, purchase_count, trade_count, entries, values) = Default::default();
        Self {
            database,
            keyspace,
            height,
            row_count,
            asset_row_count: 0,
            purchase_count,
            trade_count,
            entries,
            values,
            partial_result: None,
        }
    }

    pub fn insert_value(&mut self, list: List, slot: u32, value: &impl Serialize) {
        if self.entries.len() >= MAX_BATCH_ENTRY_COUNT || self.values.len() >= MAX_BATCH_VALUE_BYTES
        {
            let batch = self.drain_entries(self.database.batch());
            let result = self.partial_result.take().unwrap_or(Ok(()));
            self.partial_result = Some(result.and_then(|()| self.commit_batch(batch)));
        }
        let start = self.values.len();
        append_encoding(value, &mut self.values);
        self.entries.push((
            list.encode_key(Position { height: self.height, slot }),
            start..self.values.len(),
        ));
    }

    /// Inserts the only value that `list` has for this block.
    pub fn insert_at_end(&mut self, list: List, value: &impl Serialize) {
        self.insert_value(list, Position::for_block_end(self.height).slot, value);
    }

    fn drain_entries(&mut self, mut batch: OwnedWriteBatch) -> OwnedWriteBatch {
        // Consecutive insertions of ascending keys visit the same nodes of the memtable.
        self.entries.sort_unstable_by_key(|(key, _)| key.get_prefix());
        for (key, range) in self.entries.drain(..) {
            batch.insert(&self.keyspace, key.as_ref(), &self.values[range]);
        }
        self.values.clear();
        batch
    }

    fn commit_batch(&self, batch: OwnedWriteBatch) -> fjall::Result<()> {
        batch.commit()?;
        limit_memtables(&self.database, &self.keyspace)
    }

    /// Commits the remaining entries, which end with that of [`List::Blocks`], together with `batch`.
    fn finish_block(mut self, batch: OwnedWriteBatch) -> fjall::Result<()> {
        if let Some(result) = self.partial_result.take() {
            result?;
            // Otherwise the truncation of a journal could lose an earlier batch and keep the last.
            flush_memtables(&self.database, &self.keyspace)?;
        }
        let batch = self.drain_entries(batch);
        self.commit_batch(batch)
    }

    fn add_trace(&mut self, trace: &[TraceEvent], transactions: &[TransactionEntry]) {
        for (transaction_index, events) in split_trace(trace) {
            self.add_statement_rows(transaction_index, events);
            if let Some(index) = transaction_index {
                self.add_participants(index, &transactions[index as usize], events);
                self.add_purchases(index, events);
                self.add_trades(index, events);
            } else {
                self.add_play_prizes(events);
            }
        }
    }
}

impl HistoryStore {
    /// Commits `block`, which leads from the store's `parent` state to `state`.
    pub(super) fn append_block(
        &self,
        parent: StateDescription,
        ReplayedBlock { description, transactions, results, trace }: ReplayedBlock,
        state: Option<Arc<TipState>>,
    ) -> HistoryResult<()> {
        let Tip { mut untraced_height, state: parent_state, .. } = self.tip.lock().clone();
        let height = results.height;
        let (keyspace, mut batch) =
            (self.get_partition(height).keyspace.clone(), self.database.batch());
        let transactions = describe_transactions(transactions, &results);
        let mut writer = BlockWriter::new(self.database.clone(), keyspace, height);
        writer.add_transactions(&transactions);
        writer.insert_at_end(List::Headers, &description);
        if let (Some(trace), Some(state)) = (trace, &state) {
            writer.add_draws(&results, &state.ledger);
            writer.add_plays(&state.ledger);
            writer.add_returns(&results, &trace);
            writer.add_trace(&trace, &transactions);
            let parent_ledger = parent_state.as_ref().map(|state| &*state.ledger);
            let revert_cost = writer.add_past_accounts(
                parent_ledger,
                &state.ledger,
                self.load_revert_cost(parent.height)?,
            );
            writer.insert_at_end(List::Blocks, &BlockValue { parent, revert_cost });
        } else {
            writer.add_prizes(results.finished_draws.iter());
            writer.add_version1_participants(&transactions, &mut batch)?;
            writer.insert_at_end(List::Blocks, &());
            untraced_height = height;
        }
        batch.insert(&writer.keyspace, COMPLETE_HEIGHT_KEY, encode(&height));
        if self.get_partition(height).load_return_height()? >= parent.height {
            batch.insert(&writer.keyspace, RETURN_HEIGHT_KEY, encode(&height));
        }
        writer.finish_block(batch)?;
        // `parent_state` keeps the old ledger alive until the lock is released.
        *self.tip.lock() = Tip { height, untraced_height, state };
        Ok(())
    }

    /// Adds the returned prizes of `block`, which is already in the store.
    pub(super) fn insert_returns(
        &self,
        ReplayedBlock { results, trace, .. }: &ReplayedBlock,
    ) -> HistoryResult<()> {
        let keyspace = self.get_partition(results.height).keyspace.clone();
        let mut writer = BlockWriter::new(self.database.clone(), keyspace, results.height);
        writer.add_returns(results, trace.as_deref().unwrap_or_default());
        Ok(writer.finish_block(self.database.batch())?)
    }

    fn load_revert_cost(&self, height: Height) -> HistoryResult<u64> {
        match self.find_value(List::Blocks, Position::for_block_end(height))? {
            Some(value) if !value.is_empty() => Ok(decode::<BlockValue>(&value)?.revert_cost),
            _ => Ok(0),
        }
    }
}
