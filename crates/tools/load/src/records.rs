//! The records of sent transactions, which other tasks read while the load runs.

use std::time::Duration;

use dervanta_client::SendOutcome;
use dervanta_history::{OutcomeKind, Summarize, TransactionRecord, TransactionSummary};
use dervanta_types::api::ErrorCode;
use parking_lot::Mutex;

use super::OutcomeCounts;

/// Number of records that a reader copies under the lock, which every receipt needs too.
const READ_CHUNK_LENGTH: usize = 4096;

#[derive(Default)]
struct State {
    records: Vec<TransactionRecord>,
    counts: OutcomeCounts,
}

/// Records in order of scheduled send time.
#[derive(Default)]
pub struct RecordLog(Mutex<State>);

impl RecordLog {
    /// Appends `records`, which have no outcome, and returns the index of the first.
    pub fn append_records(&self, records: Vec<TransactionRecord>) -> usize {
        let mut state = self.0.lock();
        let first_index = state.records.len();
        state.counts.offered += records.len() as u64;
        state.counts.unknown += records.len() as u64;
        state.records.extend(records);
        first_index
    }

    /// Sets the send lag of each record from `first_index`.
    pub fn set_send_lags(&self, first_index: usize, lags: impl Iterator<Item = Duration>) {
        for (record, lag) in self.0.lock().records[first_index..].iter_mut().zip(lags) {
            record.send_lag = lag;
        }
    }

    /// Sets the outcome of the record at `index`, which has none, `elapsed` after its send time.
    pub fn set_outcome(&self, index: usize, outcome: SendOutcome, elapsed: Duration) {
        let mut state = self.0.lock();
        state.counts.unknown -= 1;
        *state.counts.get_count_mut(OutcomeKind::from(&outcome)) += 1;
        let record = &mut state.records[index];
        record.latency = matches!(outcome, SendOutcome::Final { .. }).then_some(elapsed);
        record.outcome = outcome;
    }

    /// Records that a node rejected the transaction at `index` with `code`.
    pub fn record_rejection(&self, index: usize, code: ErrorCode) {
        let rejections = &mut self.0.lock().records[index].rejections;
        // A node that is not synced answers a late purchase with `not_synced`, which names no new cause.
        if (rejections.last_code, code) != (Some(ErrorCode::DrawClosed), ErrorCode::NotSynced) {
            rejections.last_code = Some(code);
        }
        rejections.has_overload |= code == ErrorCode::Overloaded;
    }

    /// Counts an `overloaded` response to the batch that starts at `first_index`.
    pub fn count_overload_response(&self, first_index: usize) {
        let count = &mut self.0.lock().records[first_index].rejections.overload_response_count;
        *count = count.saturating_add(1);
    }

    /// Returns the number of records with each outcome.
    pub fn get_counts(&self) -> OutcomeCounts {
        self.0.lock().counts
    }

    /// Returns the summaries of the records that exist at the time of the call.
    pub fn copy_summaries(&self) -> Vec<TransactionSummary> {
        let length = self.0.lock().records.len();
        let mut summaries = Vec::with_capacity(length);
        for start in (0..length).step_by(READ_CHUNK_LENGTH) {
            let state = self.0.lock();
            let chunk = &state.records[start..length.min(start + READ_CHUNK_LENGTH)];
            summaries.extend(chunk.iter().map(Summarize::summarize_transaction));
            parking_lot::MutexGuard::unlock_fair(state);
        }
        summaries
    }

    /// Calls `read` with all records. It blocks every other use of the log.
    pub fn read_records<T>(&self, read: impl FnOnce(&[TransactionRecord]) -> T) -> T {
        read(&self.0.lock().records)
    }

    /// Returns the records and empties the log, of which no other task may be a user.
    pub fn take_records(&self) -> Vec<TransactionRecord> {
        std::mem::take(&mut *self.0.lock()).records
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn not_synced_replaces_every_cause_except_draw_closed() {
        use ErrorCode::{DrawClosed, NotSynced, Overloaded};
        let log = RecordLog::default();
        log.append_records(vec![TransactionRecord {
            id: dervanta_types::TransactionId([0; 32]),
            scheduled_ms: 0,
            send_lag: Duration::ZERO,
            close_time_ms: None,
            outcome: SendOutcome::Unknown,
            latency: None,
            tags: Default::default(),
            rejections: Default::default(),
        }]);
        let causes = [Overloaded, NotSynced, DrawClosed, NotSynced, Overloaded].map(|code| {
            log.record_rejection(0, code);
            log.read_records(|records| records[0].rejections.last_code.unwrap())
        });
        assert_eq!(causes, [Overloaded, NotSynced, DrawClosed, DrawClosed, Overloaded]);
    }
}
