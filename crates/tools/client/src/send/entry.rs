//! What is known about one transaction, and the outcomes that follow from it.

use dervanta_types::api::*;
use dervanta_types::*;
use tokio::time::Instant;

use super::SendOutcome;
use super::admission::Admission;
use crate::VerificationError::{self, MissingField};
use crate::pacing::FULL_WIDTH;
use crate::{VerifiedState, Verifier};

pub(super) struct Entry<'a> {
    /// Index of the transaction in the caller's slice.
    pub index: usize,
    pub id: TransactionId,
    pub transaction: &'a Transaction,
    /// Time at which its outcome is [`SendOutcome::Unknown`].
    pub deadline: Instant,
    pub is_resolved: bool,
    /// Whether a node has claimed to hold the transaction.
    pub is_accepted: bool,
    /// Number of nodes that accepted the transaction from an attempt that then ended without a poll.
    pub unpolled_count: usize,
    /// Number of answers that reported an overload, at most [`FULL_WIDTH`].
    pub overload_count: usize,
    /// Distinct endpoints that refused the transaction.
    pub refusing_endpoints: Vec<usize>,
    pub last_refusal: Option<ApiError>,
}

impl<'a> Entry<'a> {
    pub fn new(
        index: usize,
        transaction: &'a Transaction,
        chain_id: &ChainId,
        deadline: Instant,
    ) -> Self {
        Self {
            index,
            id: transaction.body.compute_id(chain_id),
            transaction,
            deadline,
            is_resolved: false,
            is_accepted: false,
            unpolled_count: 0,
            overload_count: 0,
            refusing_endpoints: Vec::new(),
            last_refusal: None,
        }
    }

    pub fn create_query(&self) -> ReceiptQuery {
        ReceiptQuery { id: self.id, expiry: Some(self.transaction.body.expiry) }
    }

    /// Records the answer to a submission.
    pub fn record_admission(&mut self, endpoint_index: usize, admission: &Admission) {
        self.is_accepted |= matches!(admission, Admission::Accepted);
        if let Admission::Refused(error) = admission {
            self.last_refusal = Some(error.clone());
            if !self.refusing_endpoints.contains(&endpoint_index) {
                self.refusing_endpoints.push(endpoint_index);
            }
        }
    }

    pub fn record_overload(&mut self) {
        self.overload_count = FULL_WIDTH.min(self.overload_count + 1);
    }

    /// Returns whether more answers have reported an overload than faulty nodes are likely to give.
    pub fn is_throttled(&self) -> bool {
        self.overload_count == FULL_WIDTH
    }

    /// Restores one attempt that an overload has removed, and returns whether there was one.
    pub fn restore_attempt(&mut self) -> bool {
        let removed_count = self.overload_count.min(FULL_WIDTH - 1);
        self.overload_count = removed_count.saturating_sub(1);
        removed_count > 0
    }

    /// Returns whether `confirmation_count` nodes refused the transaction.
    pub fn has_enough_refusals(&self, confirmation_count: usize) -> bool {
        self.refusing_endpoints.len() >= confirmation_count
    }

    /// Returns the outcome that `result` proves, or `None` if it claims none.
    pub fn verify_result(
        &self,
        verifier: &Verifier,
        state: Option<&VerifiedState>,
        result: &ReceiptResult,
    ) -> Result<Option<SendOutcome>, VerificationError> {
        use TransactionStatus::*;
        let state = state.ok_or(MissingField("state"));
        match result.status {
            Applied | Failed => {
                let proof = result.receipt_proof.as_ref().ok_or(MissingField("receipt_proof"))?;
                let (height, outcome) = verifier.verify_receipt(state?, &self.id, proof)?;
                let Receipt { fee, group, .. } = proof.receipt.leaf.clone();
                Ok(Some(SendOutcome::Final { height, outcome, fee, group }))
            }
            Expired => {
                let proof = result.expiry_proof.as_ref().ok_or(MissingField("expiry_proof"))?;
                verifier.verify_expiry(state?, &self.id, self.transaction.body.expiry, proof)?;
                Ok(Some(SendOutcome::Expired))
            }
            Pending | Unknown | Refused => Ok(None),
        }
    }
}
