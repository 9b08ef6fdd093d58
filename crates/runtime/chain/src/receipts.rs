//! Finds and proves the outcomes of transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dervanta_api::{Access, ReadError, ReadResult};
use dervanta_types::api::*;
use dervanta_types::*;

use super::Chain;
use super::recent::{IndexedResults, RECENT_BLOCK_COUNT, RecentBlocks, RetiredNeighbors};

/// Maximum number of disk reads in each of a search's two passes. It exceeds a validity window, so
/// a client that repeats the queries that stay `unknown` makes progress.
const MAX_DISK_READ_COUNT: usize = MAX_EXPIRY_DISTANCE as usize + 4;

/// What a search knows about one transaction.
pub(super) enum Finding {
    /// Not included, and in the pending set.
    Pending,
    /// Not included, and it can still be.
    NotIncluded,
    /// Possibly included, but no receipt has been found. Holds the height of its block, if known.
    Unresolved(Option<Height>),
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

    pub fn get_status(&self) -> TransactionStatus {
        match self {
            Self::Pending => TransactionStatus::Pending,
            Self::NotIncluded | Self::Unresolved(_) => TransactionStatus::Unknown,
            Self::NeverValid | Self::Expired(..) => TransactionStatus::Expired,
            Self::Included(_, proof) => match proof.leaf.outcome {
                Outcome::Applied(_) => TransactionStatus::Applied,
                Outcome::Failed(_) => TransactionStatus::Failed,
            },
        }
    }
}

impl Chain {
    pub(super) fn prove_outcomes(
        &self,
        queries: &[ReceiptQuery],
        access: Access,
    ) -> ReadResult<ReceiptsResponse> {
        let findings = self.find_outcomes(queries, access)?;
        let certified_state = self.get_newest_certified_state();
        let root_height = certified_state.map_or(Height(0), |state| state.get_height());
        let heights: BTreeSet<_> = findings.iter().filter_map(Finding::get_height).collect();
        let (reader, mut proofs) = (self.open_history(access), BTreeMap::new());
        for &height in heights.range(..=root_height) {
            match reader.prove_entry(height, root_height) {
                Ok(proof) => _ = proofs.insert(height, proof),
                Err(ReadError::Api(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let results: Vec<_> = (queries.iter().zip(findings))
            .map(|(query, finding)| build_result(query.id, finding, root_height, &proofs))
            .collect();
        let has_proof = (results.iter())
            .any(|result| result.receipt_proof.is_some() || result.expiry_proof.is_some());
        let certified_state = certified_state.filter(|_| has_proof);
        Ok(ReceiptsResponse { height: self.get_height(), state: certified_state, results })
    }

    /// Returns one finding for each query.
    pub(super) fn find_outcomes(
        &self,
        queries: &[ReceiptQuery],
        access: Access,
    ) -> ReadResult<Vec<Finding>> {
        let (state, pending) = self.lock_pending();
        let tip_height = state.tip.height;
        let findings = queries.iter().map(|ReceiptQuery { id, expiry }| match *expiry {
            _ if pending.contains_id(id) => Finding::Pending,
            Some(Height(0)) => Finding::NeverValid,
            Some(expiry) if expiry > tip_height && !state.ledger.is_included(id, expiry) => {
                Finding::NotIncluded
            }
            _ => Finding::Unresolved(
                expiry.and_then(|expiry| state.ledger.find_inclusion_height(id, expiry)),
            ),
        });
        let (findings, recent) = (findings.collect(), state.recent.clone());
        drop((pending, state));

        let mut search = Search { chain: self, recent, tip_height, access, queries, findings };
        search.find_cached_receipts();
        search.find_expired_transactions()?;
        search.find_stored_receipts()?;
        Ok(search.findings)
    }
}

fn build_result(
    id: TransactionId,
    finding: Finding,
    root_height: Height,
    proofs: &BTreeMap<Height, LeafProof<HistoryEntry>>,
) -> ReceiptResult {
    let prove_history = |height| proofs.get(&height).cloned();
    let awaits_certificate = finding.get_height() > Some(root_height);
    let status = finding.get_status();
    let mut result = ReceiptResult { id, status, receipt_proof: None, expiry_proof: None };
    match finding {
        Finding::Included(height, receipt) => {
            result.receipt_proof =
                prove_history(height).map(|history| ReceiptProof { receipt, history });
        }
        Finding::Expired(height, [predecessor, successor]) => {
            result.expiry_proof = prove_history(height).map(|history| ExpiryProof {
                predecessor,
                successor,
                history,
            });
        }
        Finding::NeverValid => {
            return ReceiptResult { status: TransactionStatus::Unknown, ..result };
        }
        Finding::Pending | Finding::NotIncluded | Finding::Unresolved(_) => return result,
    }
    if result.receipt_proof.is_none() && result.expiry_proof.is_none() {
        result.status = if awaits_certificate {
            TransactionStatus::Pending
        } else {
            TransactionStatus::Unknown
        };
    }
    result
}

/// A search of the blocks up to `tip_height`. It holds no lock.
struct Search<'a> {
    chain: &'a Chain,
    recent: Arc<RecentBlocks>,
    tip_height: Height,
    access: Access,
    queries: &'a [ReceiptQuery],
    findings: Vec<Finding>,
}

impl Search<'_> {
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
        self.scan_results(indices_by_height, |results, id| {
            Some(match results.search_retired_ids(id)? {
                Ok(index) => Finding::Unresolved(results.results.get_inclusion_height(index)),
                Err(index) => {
                    Finding::Expired(results.results.height, results.prove_neighbors(index)?)
                }
            })
        })
    }

    fn find_stored_receipts(&mut self) -> ReadResult<()> {
        let indices_by_height =
            self.group_unresolved_queries(|index| self.iter_candidate_heights(index));
        self.scan_results(indices_by_height, find_receipt)
    }

    /// Returns the heights that may hold the receipt of the query at `index`, newest first.
    fn iter_candidate_heights(&self, index: usize) -> impl Iterator<Item = Height> + use<'_> {
        let ReceiptQuery { id, expiry } = self.queries[index];
        let first_height = match expiry {
            Some(expiry) => expiry.0.saturating_sub(MAX_EXPIRY_DISTANCE),
            None => self.tip_height.get_next().0.saturating_sub(RECENT_BLOCK_COUNT as u64),
        };
        let last_height = expiry.unwrap_or(self.tip_height).min(self.tip_height);
        let heights = match self.findings[index] {
            Finding::Unresolved(Some(height)) => height.0..=height.0,
            _ => first_height.max(1)..=last_height.0,
        };
        heights.rev().map(Height).filter(move |&height| {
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
        find: impl Fn(&IndexedResults, &TransactionId) -> Option<Finding>,
    ) -> ReadResult<()> {
        let mut disk_read_count = 0;
        for (height, mut indices) in indices_by_height.into_iter().rev() {
            indices.retain(|&index| self.is_unresolved(index));
            let is_cached = self.recent.get_results(height).is_some();
            if indices.is_empty() || (!is_cached && disk_read_count == MAX_DISK_READ_COUNT) {
                continue;
            }
            disk_read_count += usize::from(!is_cached);
            let Some(results) = self.chain.load_results(&self.recent, height, self.access)? else {
                continue;
            };
            for index in indices {
                let finding = find(&results, &self.queries[index].id);
                if let Some(finding) = finding {
                    self.findings[index] = finding;
                }
            }
        }
        Ok(())
    }
}

fn find_receipt(results: &IndexedResults, id: &TransactionId) -> Option<Finding> {
    Some(Finding::Included(results.results.height, results.prove_receipt(id)?))
}
