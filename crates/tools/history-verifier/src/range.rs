//! Executes the blocks between two snapshots, and compares their records with the outcome.

use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use dervanta_chain::complete_finished_draws;
use dervanta_context::ValidatorSetCache;
use dervanta_history_store::RecordKind;
use dervanta_state::State;
use dervanta_types::{BlockId, Height, HistoryBlock, HistoryRecord, StateStatement};

use crate::HistoryVerifier;
use crate::block::{has_placeholder_certificate, verify_block};
use crate::error::{HistoryError, Result, check_condition};
use crate::progress::VerifiedRange;
use crate::records::{HeightRecords, read_height_records, read_record};
use crate::snapshot_proofs::UNTRUSTED_HISTORY;
use crate::states::load_snapshot;

/// Number of heights that a range reads concurrently, ahead of its execution.
const READER_COUNT: usize = 16;
const FALSE_HISTORY_RECORD: &str = "its history record is missing or differs from the execution";

impl HistoryVerifier<'_> {
    /// Keeps the valid prefix in `prefix`, also after an error, and stops early once `is_cancelled`.
    /// `confirm_snapshot` gets a snapshot's statement and its next block's ID, before any execution.
    pub(crate) fn verify_range(
        &self,
        (start_height, last_height): (Height, Height),
        prefix: &mut Option<VerifiedRange>,
        is_cancelled: impl Fn() -> bool,
        confirm_snapshot: impl FnOnce(StateStatement, BlockId) -> Result<()>,
    ) -> Result<()> {
        let (mut state, mut anchor_id) = match start_height {
            Height(0) => (self.genesis.load_state()?, None),
            height => load_snapshot(self.store, height).map(|(state, id)| (state, Some(id)))?,
        };
        let start = state.get_statement();
        anchor_id.map_or(Ok(()), |block_id| confirm_snapshot(start, block_id))?;
        let range = prefix.insert(VerifiedRange {
            start,
            end: start,
            is_end_proven: false,
            transaction_count: 0,
            draw_count: 0,
        });
        let heights = start_height.0 + 1..=last_height.0;
        std::thread::scope(|scope| {
            let readers = Vec::from_iter((0..READER_COUNT).map(|index| {
                let (sender, receiver) = sync_channel(0);
                let mut heights = heights.clone().skip(index).step_by(READER_COUNT).map(Height);
                scope.spawn(move || {
                    heights
                        .all(|height| sender.send(read_height_records(self.store, height)).is_ok())
                });
                receiver
            }));
            let mut validator_sets = ValidatorSetCache::default();
            for (_, reader) in heights.zip(readers.iter().cycle()).take_while(|_| !is_cancelled()) {
                let records = reader.recv().expect("a reader sends each of its heights")?;
                verify_block(&state, &records.block, &mut validator_sets)?;
                self.execute_block(&mut state, &records)?;
                let is_described = anchor_id.take().is_none_or(|id| id == state.tip.block_id);
                check_condition(
                    is_described,
                    start_height,
                    "its snapshot names a false next block",
                )?;
                range.is_end_proven =
                    self.check_anchors(&state)? || !has_placeholder_certificate(&state);
                range.end = state.get_statement();
                range.transaction_count += records.block.block.count_transactions() as u64;
                range.draw_count += records.results.settled_draws.len() as u64;
                self.progress.add_heights(1);
            }
            self.check_version1_records(&state)
        })
    }

    fn execute_block(&self, state: &mut State, records: &HeightRecords) -> Result<()> {
        let mut output = state.execute_block(&records.block);
        let (height, mut results) = (state.tip.height, Arc::new(output.executed_block.results));
        let history_record = output.history_records.pop();
        self.compare_history_records(&output.history_records)?;
        // The results that the first release stored have no draw records.
        if !records.results.finished_draws.is_empty() {
            complete_finished_draws(state, &mut results);
        }
        check_condition(
            *results == records.results,
            height,
            "its results differ from the execution",
        )?;
        history_record.map_or(Ok(()), |expected| {
            compare_history_record(records.history_record.as_ref(), &expected)
        })
    }

    /// Returns whether a trust anchor has the height of `state`.
    fn check_anchors(&self, state: &State) -> Result<bool> {
        let height = state.tip.height;
        let mut anchors = self.anchors.iter().filter(|anchor| anchor.get_height() == height);
        let is_trusted = anchors.clone().all(|anchor| anchor.matches_state(state));
        check_condition(is_trusted, height, UNTRUSTED_HISTORY)?;
        Ok(anchors.next().is_some())
    }

    /// The first block after protocol version 1 yields that version's records, and can be unpublished.
    fn check_version1_records(&self, state: &State) -> Result<()> {
        let height = state.tip.height;
        if state.tip.version == 1
            && let Some(HistoryRecord { entry, .. }) =
                read_record(self.store, height, RecordKind::HistoryRecord)?
        {
            let last_height = match entry.block {
                HistoryBlock::AncestorOf(last_height) => last_height,
                HistoryBlock::Recorded(_) => height,
            };
            self.compare_history_records(&state.compute_version1_records(last_height))?;
        }
        Ok(())
    }

    fn compare_history_records(&self, expected_records: &[Arc<HistoryRecord>]) -> Result<()> {
        expected_records.iter().try_for_each(|expected| {
            let record = read_record(self.store, expected.get_height(), RecordKind::HistoryRecord)?;
            compare_history_record(record.as_ref(), expected)
        })
    }
}

fn compare_history_record(record: Option<&HistoryRecord>, expected: &HistoryRecord) -> Result<()> {
    let height = expected.get_height();
    let record =
        record.ok_or_else(|| HistoryError::report_absence(height, FALSE_HISTORY_RECORD))?;
    check_condition(record == expected, height, FALSE_HISTORY_RECORD)
}
