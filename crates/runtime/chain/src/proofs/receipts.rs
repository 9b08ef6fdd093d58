//! Finds and proves the outcomes of transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dervanta_api::{Access, ReadError, ReadResult, TransactionService};
use dervanta_types::api::*;
use dervanta_types::*;
use quick_cache::sync::Cache;

use super::ProofService;
use crate::head::check_finality;
use crate::recent::{IndexedResults, RECENT_BLOCK_COUNT, RecentBlocks, RetiredNeighbors};
use crate::stored_chain::{PublishedReader, RecordCondition, StoredChain};

/// Maximum number of reads of expiry blocks, and of blocks that are known to hold a receipt.
const MAX_DISK_READ_COUNT: usize = 64;
/// The same for reads from history stores, each of which takes several round trips.
const MAX_REMOTE_READ_COUNT: usize = 8;
/// A search stops asking the history stores once their failures have taken this long.
const MAX_FAILURE_DURATION: Duration = Duration::from_secs(5);
const MAX_SCAN_CURSOR_COUNT: usize = 1 << 16;

/// For each ID and expiry, the highest height that the scan of its validity window has yet to read.
pub(super) struct ScanCursors(Cache<(TransactionId, Height), u64>);

impl Default for ScanCursors {
    fn default() -> Self {
        Self(Cache::new(MAX_SCAN_CURSOR_COUNT))
    }
}

/// The blocks that can hold a receipt.
#[derive(Clone, Copy)]
enum Location {
    /// This node has executed the transaction at this height.
    Known(Height),
    /// An untrusted source states this height.
    Claimed(Height),
    /// At most [`MAX_EXPIRY_DISTANCE`] below the expiry, or in a recent block without an expiry.
    Near,
    /// Anywhere in the validity window. This request scans it downward from this height.
    Window(u64),
}

/// What a search knows about one transaction.
enum Finding {
    /// Not included, and in the pending set.
    Pending,
    /// Not included, and it can still be.
    NotIncluded,
    /// Possibly included, but no receipt has been found.
    Unresolved(Location),
    /// Possibly included, but the search could not read a block that it needs.
    Incomplete(UnknownCause),
    /// Its expiry is height 0, at which nothing executes and which has no history entry to prove.
    NeverValid,
    Included(Height, LeafProof<Receipt>),
    Expired(Height, RetiredNeighbors),
}

impl Finding {
    /// Returns the height whose history entry proves the outcome.
    fn get_height(&self) -> Option<Height> {
        match self {
            Self::Included(height, _) | Self::Expired(height, _) => Some(*height),
            _ => None,
        }
    }

    fn get_status(&self) -> TransactionStatus {
        match self {
            Self::Pending => TransactionStatus::Pending,
            Self::NotIncluded | Self::Unresolved(_) | Self::Incomplete(_) => {
                TransactionStatus::Unknown
            }
            Self::NeverValid | Self::Expired(..) => TransactionStatus::Expired,
            Self::Included(_, proof) => match proof.leaf.outcome {
                Outcome::Applied(_) => TransactionStatus::Applied,
                Outcome::Failed(_) => TransactionStatus::Failed,
            },
        }
    }
}

impl TransactionService for ProofService {
    fn read_receipts(
        &self,
        queries: &[ReceiptQuery],
        access: Access,
    ) -> ReadResult<ReceiptsResponse> {
        // It is read first, so that the search covers its height.
        let certified_state = self.head.get_newest_certified_state();
        let root_height = certified_state.map_or(Height(0), |state| state.get_height());
        let results = self.prove_outcomes(queries, root_height, access)?;
        let has_proof = (results.iter())
            .any(|result| result.receipt_proof.is_some() || result.expiry_proof.is_some());
        let certified_state = certified_state.filter(|_| has_proof);
        Ok(ReceiptsResponse { height: root_height, state: certified_state, results })
    }

    fn read_receipt_at(
        &self,
        query: ReceiptQuery,
        root_height: Height,
        access: Access,
    ) -> ReadResult<ReceiptsResponse> {
        let state = self.head.read_state();
        check_finality(root_height, state.tip.height)?;
        let mut results = self.prove_outcomes(&[query], root_height, access)?;
        // The tree takes a sort of all unexpired IDs, which a node must not repeat for each block.
        let is_stopped_archive =
            root_height == state.tip.height && self.stored.is_archive() && !self.head.is_synced();
        if is_stopped_archive
            && query.expiry > Some(root_height)
            && results[0].cause == Some(UnknownCause::NotIncluded)
        {
            access.require_disk()?;
            let neighbors = state.recent.prove_absence(&state.ledger, &query.id);
            results[0].absence_proof =
                neighbors.map(|[predecessor, successor]| AbsenceProof { predecessor, successor });
        }
        Ok(ReceiptsResponse { height: root_height, state: None, results })
    }

    fn submit_transactions(
        &self,
        transactions: &[EncodedTransaction],
        is_retry: bool,
        access: Access,
    ) -> ReadResult<SubmitResponse> {
        let height = self.head.get_visible_height();
        let get_status = |finding: &Finding| match finding.get_height() > Some(height) {
            true => TransactionStatus::Pending,
            false => finding.get_status(),
        };
        let results = self.mempool.admit_transactions(transactions, is_retry, |queries| {
            Ok(self.find_outcomes(queries, access, None)?.iter().map(get_status).collect())
        })?;
        Ok(SubmitResponse { height, results })
    }

    fn flag_urgent_purchases(&self, transactions: &[EncodedTransaction]) -> Vec<bool> {
        self.mempool.flag_urgent_purchases(transactions)
    }
}

impl ProofService {
    /// Proves the outcomes of `queries` under the history root of `root_height`.
    fn prove_outcomes(
        &self,
        queries: &[ReceiptQuery],
        root_height: Height,
        access: Access,
    ) -> ReadResult<Vec<ReceiptResult>> {
        let findings = self.find_outcomes(queries, access, self.stored.open_published())?;
        let heights: BTreeSet<_> = findings.iter().filter_map(Finding::get_height).collect();
        let (reader, mut proofs) = (self.stored.open_history(access), BTreeMap::new());
        for &height in heights.range(..=root_height) {
            let proof = match reader.prove_entry(height, root_height) {
                Ok(proof) => Ok(proof),
                Err(ReadError::Api(ApiError { code: ErrorCode::Pruned, .. })) => {
                    Err(UnknownCause::Pruned)
                }
                Err(ReadError::Api(_)) => Err(UnknownCause::Unavailable),
                Err(error) => return Err(error),
            };
            proofs.insert(height, proof);
        }
        Ok((queries.iter().zip(findings))
            .map(|(query, finding)| build_result(query, finding, &proofs))
            .collect())
    }

    /// Searches the blocks up to the executed tip, and returns one finding for each query.
    fn find_outcomes(
        &self,
        queries: &[ReceiptQuery],
        access: Access,
        published: Option<PublishedReader>,
    ) -> ReadResult<Vec<Finding>> {
        let (state, pending) = self.mempool.lock_pending();
        let tip_height = state.tip.height;
        let findings = queries.iter().map(|ReceiptQuery { id, expiry }| match *expiry {
            _ if pending.contains_id(id) => Finding::Pending,
            Some(Height(0)) => Finding::NeverValid,
            Some(expiry) if expiry > tip_height && !state.ledger.is_included(id, expiry) => {
                Finding::NotIncluded
            }
            _ => Finding::Unresolved(
                (expiry.and_then(|expiry| state.ledger.find_inclusion_height(id, expiry)))
                    .map_or(Location::Near, Location::Known),
            ),
        });
        let (findings, recent) = (findings.collect(), state.recent.clone());
        let parameters = state.get_parameters();
        let (scan_distance, max_expiry_distance) =
            (parameters.get_free_expiry_distance(), parameters.get_max_expiry_distance());
        drop((pending, state));

        let mut search = Search {
            stored: &self.stored,
            published,
            failure_duration: Duration::ZERO,
            fetched_heights: BTreeSet::new(),
            cursors: &self.scan_cursors,
            recent,
            tip_height,
            scan_distance,
            max_expiry_distance,
            access,
            queries,
            findings,
            causes: vec![None; queries.len()],
        };
        search.find_cached_receipts();
        search.find_expired_transactions()?;
        search.find_stored_receipts()?;
        search.advance_cursors();
        search.record_unindexed_blocks()?;
        Ok(search.into_findings())
    }
}

/// `proofs` has an entry for each certified height of a finding.
fn build_result(
    &ReceiptQuery { id, expiry }: &ReceiptQuery,
    finding: Finding,
    proofs: &BTreeMap<Height, Result<LeafProof<HistoryEntry>, UnknownCause>>,
) -> ReceiptResult {
    let status = finding.get_status();
    let result = ReceiptResult {
        id,
        status,
        receipt_proof: None,
        expiry_proof: None,
        absence_proof: None,
        cause: None,
    };
    let history = finding.get_height().and_then(|height| proofs.get(&height).cloned());
    let cause = match (finding, history) {
        (Finding::Included(_, receipt), Some(Ok(history))) => {
            return ReceiptResult {
                receipt_proof: Some(ReceiptProof { receipt, history }),
                ..result
            };
        }
        (Finding::Expired(_, [predecessor, successor]), Some(Ok(history))) => {
            let expiry_proof = Some(ExpiryProof { predecessor, successor, history });
            return ReceiptResult { expiry_proof, ..result };
        }
        (Finding::Incomplete(cause), _) | (_, Some(Err(cause))) => cause,
        // An outcome above the certified height is pending, so that its sender keeps waiting.
        (Finding::Pending | Finding::Included(..) | Finding::Expired(..), _) => {
            let cause = Some(UnknownCause::NotIncluded);
            return ReceiptResult { status: TransactionStatus::Pending, cause, ..result };
        }
        (Finding::NotIncluded | Finding::NeverValid, _) => UnknownCause::NotIncluded,
        (Finding::Unresolved(_), _) if expiry.is_none() => UnknownCause::NoExpiry,
        (Finding::Unresolved(_), _) => UnknownCause::Unavailable,
    };
    ReceiptResult { status: TransactionStatus::Unknown, cause: Some(cause), ..result }
}

/// A search of the blocks up to `tip_height`. It holds no lock.
struct Search<'a> {
    stored: &'a StoredChain,
    published: Option<PublishedReader<'a>>,
    /// The time that reads of `published` have taken without a result.
    failure_duration: Duration,
    /// The heights whose results `published` has supplied.
    fetched_heights: BTreeSet<u64>,
    cursors: &'a ScanCursors,
    recent: Arc<RecentBlocks>,
    tip_height: Height,
    /// Distance between the ends of the part of a validity window that one request scans.
    scan_distance: u64,
    max_expiry_distance: u64,
    access: Access,
    queries: &'a [ReceiptQuery],
    findings: Vec<Finding>,
    /// For each query, why the first of its blocks that could not be read was not.
    causes: Vec<Option<UnknownCause>>,
}

/// The disk reads of one pass. Damaged records count separately, so that they starve no intact one.
struct ReadCounts {
    limit: usize,
    intact: usize,
    damaged: usize,
    remaining_remote: usize,
}

impl Default for ReadCounts {
    fn default() -> Self {
        Self {
            limit: MAX_DISK_READ_COUNT,
            intact: 0,
            damaged: 0,
            remaining_remote: MAX_REMOTE_READ_COUNT,
        }
    }
}

impl Search<'_> {
    fn into_findings(self) -> Vec<Finding> {
        Vec::from_iter(self.findings.into_iter().zip(self.causes).map(|entry| match entry {
            (Finding::Unresolved(_), Some(cause)) => Finding::Incomplete(cause),
            (finding, _) => finding,
        }))
    }

    /// The common case: a long poll for a transaction in the newest block.
    fn find_cached_receipts(&mut self) {
        for index in self.list_unresolved_indices() {
            let query = &self.queries[index];
            let finding = (self.iter_candidate_heights(index))
                .filter_map(|height| self.recent.get_results(height))
                .find_map(|results| find_receipt(results, &query.id));
            if let Some(finding) = finding {
                self.findings[index] = finding;
            }
        }
    }

    fn find_expired_transactions(&mut self) -> ReadResult<()> {
        let indices_by_height = self.group_unresolved_queries(|index| {
            self.queries[index].expiry.filter(|&expiry| expiry <= self.tip_height)
        });
        self.scan_results(indices_by_height, &mut ReadCounts::default(), |results, id| {
            Some(match results.search_retired_ids(id)? {
                Ok(index) => {
                    Finding::Unresolved(match results.results.get_inclusion_height(index) {
                        height if results.is_imported => {
                            Location::Claimed(height.unwrap_or(results.results.height))
                        }
                        height => height.map_or(Location::Near, Location::Known),
                    })
                }
                Err(index) => {
                    Finding::Expired(results.results.height, results.prove_neighbors(index)?)
                }
            })
        })
    }

    /// Reads first the blocks that are stated to hold a receipt, then the candidates of included
    /// transactions, and last those of transactions whose expiry block is lost.
    fn find_stored_receipts(&mut self) -> ReadResult<()> {
        let has_expiry_block = Vec::from_iter(self.causes.iter().map(Option::is_none));
        let mut read_counts = ReadCounts::default();
        let indices_by_height = self.group_unresolved_queries(|index| match self.findings[index] {
            Finding::Unresolved(Location::Known(height) | Location::Claimed(height)) => {
                Some(height)
            }
            _ => None,
        });
        self.scan_results(indices_by_height, &mut read_counts, find_receipt)?;

        let is_deferred =
            Vec::from_iter(self.causes.iter().map(|&cause| cause == Some(UnknownCause::ReadLimit)));
        for (index, &ReceiptQuery { id, expiry }) in self.queries.iter().enumerate() {
            let needs_window = match self.findings[index] {
                Finding::Unresolved(Location::Claimed(_)) => true,
                Finding::Unresolved(Location::Near) => !has_expiry_block[index],
                _ => false,
            };
            if let Some(expiry) = expiry.filter(|_| needs_window) {
                let last_height = self.cursors.0.get(&(id, expiry)).unwrap_or(expiry.0);
                self.findings[index] = Finding::Unresolved(Location::Window(last_height));
            }
        }
        // The limit exceeds the candidates of one query, so that each repetition makes progress.
        read_counts.limit = self.scan_distance as usize + 4;
        read_counts.remaining_remote = read_counts.limit;
        for is_included in [true, false] {
            let indices_by_height = self.group_unresolved_queries(|index| {
                let is_selected = has_expiry_block[index] == is_included
                    && !is_deferred[index]
                    && !matches!(self.findings[index], Finding::Unresolved(Location::Known(_)));
                is_selected.then(|| self.iter_candidate_heights(index)).into_iter().flatten()
            });
            self.scan_results(indices_by_height, &mut read_counts, find_receipt)?;
        }
        Ok(())
    }

    /// Makes the next request continue each unfinished scan, and restart each finished one.
    fn advance_cursors(&mut self) {
        for (index, &ReceiptQuery { id, expiry }) in self.queries.iter().enumerate() {
            if let (Finding::Unresolved(Location::Window(_)), Some(expiry)) =
                (&self.findings[index], expiry)
                && self.causes[index] != Some(UnknownCause::ReadLimit)
            {
                let heights = self.get_candidate_range(index);
                let first_height = *heights.start();
                let has_stores = self.fetched_heights.range(heights).next().is_some()
                    && !self.have_stores_failed();
                if first_height <= self.get_first_valid_height(expiry)
                    || (self.stored.are_results_pruned(Height(first_height)) && !has_stores)
                {
                    self.cursors.0.remove(&(id, expiry));
                } else {
                    self.cursors.0.insert((id, expiry), first_height - 1);
                    self.causes[index] = Some(UnknownCause::ReadLimit);
                }
            }
        }
    }

    /// A query without an expiry searches only `recent`, so it is incomplete if that lacks a block.
    fn record_unindexed_blocks(&mut self) -> ReadResult<()> {
        for index in self.list_unresolved_indices() {
            let ReceiptQuery { id, expiry: None } = self.queries[index] else { continue };
            let unindexed_height = (self.get_first_recent_height()..=self.tip_height.0)
                .map(Height)
                .find(|&height| self.recent.may_contain_receipt(height, &id).is_none());
            if let Some(height) = unindexed_height {
                self.access.require_disk()?;
                self.causes[index] = self.causes[index].or(Some(self.explain_absence(height)));
            }
        }
        Ok(())
    }

    fn get_first_recent_height(&self) -> u64 {
        self.tip_height.0.saturating_sub(RECENT_BLOCK_COUNT as u64) + 1
    }

    fn get_first_valid_height(&self, expiry: Height) -> u64 {
        expiry.0.saturating_sub(self.max_expiry_distance).max(1)
    }

    /// Returns the heights that this request searches for the query at `index`.
    fn get_candidate_range(&self, index: usize) -> RangeInclusive<u64> {
        let Some(expiry) = self.queries[index].expiry else {
            return self.get_first_recent_height()..=self.tip_height.0;
        };
        match self.findings[index] {
            Finding::Unresolved(Location::Known(height) | Location::Claimed(height)) => {
                height.0..=height.0
            }
            Finding::Unresolved(Location::Window(last_height)) => {
                let first_height = last_height.saturating_sub(self.scan_distance);
                first_height.max(self.get_first_valid_height(expiry))..=last_height
            }
            _ => {
                expiry.0.saturating_sub(MAX_EXPIRY_DISTANCE).max(1)..=expiry.min(self.tip_height).0
            }
        }
    }

    /// Returns the heights that may hold the receipt of the query at `index`, newest first.
    fn iter_candidate_heights(&self, index: usize) -> impl Iterator<Item = Height> + use<'_> {
        let ReceiptQuery { id, expiry } = self.queries[index];
        self.get_candidate_range(index).rev().map(Height).filter(move |&height| {
            self.recent.may_contain_receipt(height, &id).unwrap_or(expiry.is_some())
        })
    }

    fn list_unresolved_indices(&self) -> Vec<usize> {
        (0..self.queries.len()).filter(|&index| self.is_unresolved(index)).collect()
    }

    fn is_unresolved(&self, index: usize) -> bool {
        matches!(self.findings[index], Finding::Unresolved(_))
    }

    fn group_unresolved_queries<Heights: IntoIterator<Item = Height>>(
        &self,
        get_heights: impl Fn(usize) -> Heights,
    ) -> BTreeMap<Height, Vec<usize>> {
        let mut indices_by_height = BTreeMap::<_, Vec<_>>::new();
        for index in self.list_unresolved_indices() {
            for height in get_heights(index) {
                indices_by_height.entry(height).or_default().push(index);
            }
        }
        indices_by_height
    }

    /// Loads the results of each height once, and applies `find` to its unresolved queries.
    fn scan_results(
        &mut self,
        indices_by_height: BTreeMap<Height, Vec<usize>>,
        read_counts: &mut ReadCounts,
        find: impl Fn(&IndexedResults, &TransactionId) -> Option<Finding>,
    ) -> ReadResult<()> {
        for (height, mut indices) in indices_by_height.into_iter().rev() {
            indices.retain(|&index| self.is_unresolved(index));
            if indices.is_empty() {
                continue;
            }
            let results = match self.load_results(height, read_counts)? {
                Err(cause) if cause != UnknownCause::ReadLimit => {
                    self.fetch_results(height, cause, read_counts)?
                }
                results => results,
            };
            for index in indices {
                match &results {
                    Ok(results) => {
                        if let Some(finding) = find(results, &self.queries[index].id) {
                            self.findings[index] = finding;
                        }
                    }
                    // A repetition can still find the receipt, whatever else was unreadable.
                    Err(UnknownCause::ReadLimit) => {
                        self.causes[index] = Some(UnknownCause::ReadLimit)
                    }
                    Err(cause) => _ = self.causes[index].get_or_insert(*cause),
                }
            }
        }
        Ok(())
    }

    /// Returns the results of `height` if `read_counts` allow it, or else why they are missing.
    fn load_results(
        &self,
        height: Height,
        read_counts: &mut ReadCounts,
    ) -> ReadResult<Result<Arc<IndexedResults>, UnknownCause>> {
        if self.recent.get_results(height).is_none() {
            self.access.require_disk()?;
            let (read_count, cause) = match self.stored.get_results_condition(height) {
                RecordCondition::Absent => return Ok(Err(self.explain_absence(height))),
                RecordCondition::Damaged => (&mut read_counts.damaged, UnknownCause::Unavailable),
                RecordCondition::Intact => (&mut read_counts.intact, UnknownCause::ReadLimit),
            };
            if *read_count >= read_counts.limit {
                return Ok(Err(cause));
            }
            *read_count += 1;
        }
        let results = match self.stored.load_results(&self.recent, height, self.access) {
            Err(ReadError::Api(_)) => None,
            results => results?,
        };
        Ok(results.ok_or_else(|| self.explain_absence(height)))
    }

    /// Performs [`Self::load_results`] on the history stores, for results that are missing by `cause`.
    fn fetch_results(
        &mut self,
        height: Height,
        cause: UnknownCause,
        read_counts: &mut ReadCounts,
    ) -> ReadResult<Result<Arc<IndexedResults>, UnknownCause>> {
        let Some(published) = &self.published else { return Ok(Err(cause)) };
        if self.have_stores_failed() {
            return Ok(Err(UnknownCause::Unavailable));
        }
        if self.access != Access::Remote {
            return Err(ReadError::RequiresRemote(
                self.stored.create_results_error("receipt", height),
            ));
        }
        if read_counts.remaining_remote == 0 {
            return Ok(Err(UnknownCause::ReadLimit));
        }
        let clock = self.stored.head.get_clock();
        let start_time = clock.get_monotonic_time();
        let results = published.read_results(height);
        match results {
            Some(_) => read_counts.remaining_remote -= 1,
            None => self.failure_duration += clock.get_monotonic_time() - start_time,
        }
        self.fetched_heights.extend(results.is_some().then_some(height.0));
        Ok(results.ok_or(if published.is_inconclusive() {
            UnknownCause::Unavailable
        } else {
            cause
        }))
    }

    fn have_stores_failed(&self) -> bool {
        self.failure_duration >= MAX_FAILURE_DURATION
    }

    fn explain_absence(&self, height: Height) -> UnknownCause {
        match self.stored.are_results_pruned(height) {
            true => UnknownCause::Pruned,
            false => UnknownCause::Unavailable,
        }
    }
}

fn find_receipt(results: &IndexedResults, id: &TransactionId) -> Option<Finding> {
    Some(Finding::Included(results.results.height, results.prove_receipt(id)?))
}
