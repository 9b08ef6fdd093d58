//! Verifies and stores the records that the logs find in damaged and in kept files.

use dervanta_storage::HeightLog;
use dervanta_types::Height;
use dervanta_types::encoding::decode_versioned;

use crate::{ChainError, StoredChain};

impl StoredChain {
    /// Returns whether [`Self::salvage_records`] has a file to read.
    pub fn needs_salvage(&self) -> bool {
        self.iter_logs().any(HeightLog::needs_salvage)
    }

    /// Performs [`HeightLog::salvage_records`] for every log. A record that only a search finds is
    /// verified like a peer's, and each log supplies the hashes for the next.
    pub fn salvage_records(&self) -> Result<(), ChainError> {
        let (store, logs) = (&self.store, &self.store.logs);
        store.leaves.pages.salvage_records(|_, bytes| {
            decode_versioned(bytes).map_or(Ok(()), |run| self.repair_leaves(run).map(drop))
        })?;
        logs.history.salvage_records(|_, bytes| {
            let record = decode_versioned(bytes);
            record.map_or(Ok(()), |record| self.repair_history_record(&record).map(drop))
        })?;
        logs.blocks.salvage_records(|_, bytes| {
            decode_versioned(bytes).map_or(Ok(()), |block| self.backfill_block(block).map(drop))
        })?;
        for log in [&logs.results].into_iter().chain(&store.imported_results) {
            log.salvage_records(|height, bytes| self.repair_results(Height(height), bytes))?;
        }
        Ok(())
    }
}
