//! The effects of the newest blocks, from their execution until the index takes them.
//!
//! They are not stored, because the stored blocks determine them. An index that falls further behind
//! executes those blocks again.

use std::collections::VecDeque;
use std::sync::Arc;

use dervanta_ledger::TraceEvent;
use dervanta_types::{Block, BlockId, BlockResults};
use parking_lot::Mutex;

use crate::ChainState;

/// Each record keeps a trace, and the parts of a ledger that later blocks have replaced.
pub(crate) const MAX_RECORD_COUNT: usize = 4;

/// A final block with everything that its execution produced.
pub(crate) struct ExecutionRecord {
    pub block: Block,
    pub state: Arc<ChainState>,
    pub results: Arc<BlockResults>,
    /// `None` under protocol version 1.
    pub trace: Option<Vec<TraceEvent>>,
}

/// `None` until an index starts, so that other nodes record no trace.
#[derive(Default)]
pub(crate) struct ExecutionRecords(Mutex<Option<VecDeque<ExecutionRecord>>>);

impl ExecutionRecords {
    pub fn start_recording(&self) {
        self.0.lock().get_or_insert_default();
    }

    pub fn is_recording(&self) -> bool {
        self.0.lock().is_some()
    }

    pub fn insert_record(&self, record: ExecutionRecord) {
        self.0.lock().get_or_insert_default().push_back(record);
    }

    /// Returns the record of the child of `parent_id`, and removes it with all earlier ones.
    pub fn take_child_record(&self, parent_id: BlockId) -> Option<ExecutionRecord> {
        let mut guard = self.0.lock();
        let records = guard.as_mut()?;
        let index = records.iter().position(|record| record.block.header.parent_id == parent_id)?;
        let mut removed_records = Vec::from_iter(records.drain(..=index));
        drop(guard);
        removed_records.pop()
    }

    /// Frees all records but the newest `count`, outside the lock.
    pub fn retain_newest_records(&self, count: usize) {
        let _removed_records =
            self.0.lock().as_mut().map(|records| {
                Vec::from_iter(records.drain(..records.len().saturating_sub(count)))
            });
    }
}
