//! The computations that a host may run in parallel.

use std::sync::Arc;

use dervanta_chain::EntryVerifier;
use dervanta_consensus::{CombineJob, Input, SearchJob, SliceRequest};
use dervanta_lanes::{self as lanes, BatchVerdict, EntryVerdict};
use dervanta_types::{Batch, BatchReference, Entry, Height, LaneBatch, SliceSet, TransactionId};

/// The checks of [`EntryVerifier`], which a simulation with fake signatures replaces.
pub trait EntryChecks {
    /// Performs [`EntryVerifier::verify_batch`].
    fn verify_batch(&self, batch: &Batch, check_height: Height) -> bool;

    /// Performs [`EntryVerifier::verify_lane_batches`].
    fn verify_lane_batches(
        &self,
        batches: &[Arc<LaneBatch>],
        slices: SliceSet,
    ) -> Vec<BatchVerdict>;

    /// Performs [`EntryVerifier::verify_entry`].
    fn verify_entry(&self, batch: &LaneBatch, entry_index: u32) -> bool;

    /// Performs [`EntryVerifier::check_entries`].
    fn check_entries(
        &self,
        entries: &[(TransactionId, Entry)],
        check_height: Height,
    ) -> Vec<EntryVerdict>;

    /// Returns whether [`EntryVerifier::verify_candidate`] accepts `entry`.
    fn is_valid_candidate(&self, entry: &Entry) -> bool;
}

impl EntryChecks for EntryVerifier {
    fn verify_batch(&self, batch: &Batch, check_height: Height) -> bool {
        self.verify_batch(batch, check_height)
    }

    fn verify_lane_batches(
        &self,
        batches: &[Arc<LaneBatch>],
        slices: SliceSet,
    ) -> Vec<BatchVerdict> {
        self.verify_lane_batches(batches, slices)
    }

    fn verify_entry(&self, batch: &LaneBatch, entry_index: u32) -> bool {
        self.verify_entry(batch, entry_index)
    }

    fn check_entries(
        &self,
        entries: &[(TransactionId, Entry)],
        check_height: Height,
    ) -> Vec<EntryVerdict> {
        self.check_entries(entries, check_height)
    }

    fn is_valid_candidate(&self, entry: &Entry) -> bool {
        self.verify_candidate(entry).is_ok()
    }
}

/// A computation that depends on no component.
pub enum Job {
    /// Checks a proposer's batch for the height in progress. A vote may wait for it.
    VerifyProposerBatch(Height, BatchReference, Arc<Batch>),
    /// Combines the shares of a group signature. A vote may wait for it.
    CombineShares(CombineJob),
    /// Finds the valid ones among a vote collector's row aggregates. A certificate may wait for it.
    SearchAggregates(SearchJob),
    /// Checks the slices of lane batches for the data path.
    VerifyLaneBatches(Vec<Arc<LaneBatch>>, SliceSet),
    /// Checks further slices for the replica.
    VerifySlices(SliceRequest),
    /// Checks the entries that fraud proofs name.
    VerifyEntries(Vec<(Arc<LaneBatch>, u32)>),
    /// Checks forwarded entries for a data path whose tip has this height.
    CheckEntries(Arc<Vec<(TransactionId, Entry)>>, Height),
    /// Checks a bond request, evidence or a complaint, for which its sender has not paid yet.
    VerifyCandidate(Box<Entry>),
}

/// The input that answers a [`Job`].
pub enum JobResult {
    /// For the replica.
    Replica(Input),
    /// For the data path.
    Lanes(lanes::Input),
}

impl Job {
    /// Performs the computation.
    pub fn run_job(self, checks: &dyn EntryChecks) -> JobResult {
        match self {
            Self::VerifyProposerBatch(height, reference, batch) => {
                let is_valid =
                    checks.verify_batch(&batch, height.get_previous().unwrap_or_default());
                JobResult::Replica(Input::BatchVerified { height, reference, is_valid })
            }
            Self::CombineShares(job) => {
                JobResult::Replica(Input::SharesCombined(job.combine_shares()))
            }
            Self::SearchAggregates(job) => {
                JobResult::Replica(Input::AggregatesSearched(job.search_aggregates()))
            }
            Self::VerifyLaneBatches(batches, slices) => JobResult::Lanes(
                lanes::Input::BatchesVerified(checks.verify_lane_batches(&batches, slices)),
            ),
            Self::VerifySlices(request) => {
                let verdicts = checks.verify_lane_batches(&request.batches, request.slices);
                JobResult::Replica(Input::SlicesVerified(request, verdicts))
            }
            Self::VerifyEntries(entries) => {
                let verdicts =
                    entries.iter().map(|(batch, index)| checks.verify_entry(batch, *index));
                JobResult::Lanes(lanes::Input::EntriesVerified(verdicts.collect()))
            }
            Self::CheckEntries(entries, height) => JobResult::Lanes(lanes::Input::EntriesChecked(
                checks.check_entries(&entries, height),
            )),
            Self::VerifyCandidate(entry) => {
                let is_valid = checks.is_valid_candidate(&entry);
                JobResult::Lanes(lanes::Input::CandidateVerified { is_valid })
            }
        }
    }
}
