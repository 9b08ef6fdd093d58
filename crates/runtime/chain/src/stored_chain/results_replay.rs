//! Recomputes an archive's missing results and history records from its blocks.
//!
//! Execution is the only way to verify all fields of results that the node has never held.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use dervanta_state::{BlockOutput, State};
use dervanta_storage::{HeightLog, HeightSet};
use dervanta_types::{Height, HistoryRecord};

use crate::recovery::load_snapshot;
use crate::{BlockArchive, ChainError, StoredChain};

/// The recomputed records that await their write, since each write copies a segment.
#[derive(Default)]
struct RecordBatch {
    history_records: BTreeMap<Height, HistoryRecord>,
    /// The encoded results, ascending by height.
    results: Vec<(u64, Vec<u8>)>,
}

impl StoredChain {
    /// Executes the lowest run of stored blocks that yields missing records, and returns whether
    /// there is one. It holds a second state in memory meanwhile.
    ///
    /// Only a failed write is an error. `excluded_heights` collects the heights of the states that
    /// cannot be loaded or that the stored blocks do not extend.
    pub fn recompute_records(
        &self,
        excluded_heights: &mut Vec<Height>,
    ) -> Result<bool, ChainError> {
        let Some(heights) = self.list_replays(excluded_heights).into_iter().next() else {
            return Ok(false);
        };
        let base_height = Height(heights.start() - 1);
        tracing::info!(
            event = "replay_started",
            base_height = base_height.0,
            height = heights.end(),
            "executing stored blocks to recompute missing results"
        );
        let state = match base_height {
            Height(0) => self.genesis.load_state().map_err(ChainError::from),
            _ => load_snapshot(&self.genesis, &self.store.snapshots, base_height),
        };
        let cause = match state {
            Ok(state) => {
                let mut batch = RecordBatch::default();
                let cause = self.replay_from(state, excluded_heights, &mut batch)?;
                self.write_record_batch(batch)?;
                cause
            }
            Err(error) => Some(error.to_string()),
        };
        if let Some(cause) = cause {
            tracing::warn!(base_height = base_height.0, cause, "cannot recompute missing results");
            excluded_heights.push(base_height);
        }
        Ok(true)
    }

    /// Returns the heights of the snapshots from which missing records can be recomputed, once
    /// their blocks have arrived, and from which the index continues if those never arrive.
    pub(super) fn list_replay_bases(&self) -> Vec<Height> {
        let snapshot_heights = self.list_snapshot_heights();
        let find_bases = |gap: RangeInclusive<u64>| {
            let upper_height = snapshot_heights.iter().find(|height| height.0 >= *gap.end());
            [self.find_base_height(*gap.start(), &[]), upper_height.copied()]
        };
        self.get_incomplete_heights().into_iter().flat_map(find_bases).flatten().collect()
    }

    /// Executes blocks while that leads to missing records. Returns the cause of a failure to.
    fn replay_from(
        &self,
        mut state: State,
        excluded_heights: &[Height],
        batch: &mut RecordBatch,
    ) -> Result<Option<String>, ChainError> {
        let store = &self.store;
        loop {
            let height = state.tip.height.get_next();
            let replays = self.list_replays(excluded_heights);
            // A nearer snapshot makes the rest of this replay unnecessary.
            let is_useful = |heights: &RangeInclusive<u64>| heights.contains(&height.0);
            if !replays.iter().any(is_useful) && !self.get_incomplete_heights().contains(&height.0)
            {
                return Ok(None);
            }
            let Some(block) = store.logs.read_block(height).map(|block| block.block) else {
                let is_gap = self.get_missing_block_heights().contains(&height.0);
                return Ok((!is_gap).then(|| format!("cannot read block {height}")));
            };
            if let Err(error) = state.check_header(&block.header) {
                return Ok(Some(error.to_string()));
            }
            let BlockOutput { executed_block, mut history_records, .. } =
                state.execute_block_with(&self.options.rules, &block);
            history_records.extend(self.compute_deferred_records(&state));
            let missing_heights = self.get_missing_heights(&store.logs.history);
            let records = history_records
                .into_iter()
                .filter(|record| missing_heights.contains(&record.get_height().0));
            batch
                .history_records
                .extend(records.map(|record| (record.get_height(), HistoryRecord::clone(&record))));
            if self.get_missing_heights(&store.logs.results).contains(&height.0) {
                batch.results.push((height.0, store.prepare_old_results(&executed_block.results)?));
            }
            if HeightLog::is_batch_end(
                height.0,
                batch.results.iter().map(|(_, record)| record.len()).sum(),
            ) {
                self.write_record_batch(std::mem::take(batch))?;
            }
        }
    }

    fn write_record_batch(
        &self,
        RecordBatch { history_records, results }: RecordBatch,
    ) -> Result<(), ChainError> {
        self.store.write_history_records(&Vec::from_iter(history_records.into_values()))?;
        let records = Vec::from_iter(results.iter().map(|(height, record)| (*height, &record[..])));
        Ok(self.store.logs.results.write_batch(&records)?)
    }

    /// Returns, for each gap that can be filled now, the blocks from its base up to its first height.
    fn list_replays(&self, excluded_heights: &[Height]) -> Vec<RangeInclusive<u64>> {
        let missing_blocks = self.get_missing_block_heights();
        let replays = self.get_incomplete_heights().into_iter().filter_map(|gap| {
            Some(self.find_base_height(*gap.start(), excluded_heights)?.get_next().0..=*gap.start())
        });
        replays.filter(|heights| !missing_blocks.overlaps(heights)).collect()
    }

    /// Returns the height of the newest stored state below `height`.
    pub(super) fn find_base_height(
        &self,
        height: u64,
        excluded_heights: &[Height],
    ) -> Option<Height> {
        let mut heights = std::iter::once(Height(0)).chain(self.list_snapshot_heights());
        heights.rfind(|base| base.0 < height && !excluded_heights.contains(base))
    }

    /// Returns the heights whose execution yields a record that this archive lacks.
    fn get_incomplete_heights(&self) -> HeightSet {
        if !self.is_archive() {
            return HeightSet::new();
        }
        let find_source = self.map_record_sources();
        let mut heights = self.get_missing_heights(&self.store.logs.results);
        for gap in self.get_missing_heights(&self.store.logs.history) {
            heights.insert(find_source(*gap.start())..=find_source(*gap.end()));
        }
        heights
    }
}
