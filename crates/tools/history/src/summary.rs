//! The part of a transaction's record that statistics need.

use std::time::Duration;

use dervanta_client::SendOutcome;
use dervanta_types::{Failure, Height, Outcome};
use serde::{Deserialize, Serialize};

use super::{Rejections, TransactionRecord, TransactionTags};

/// A [`SendOutcome`] without its details.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutcomeKind {
    /// Final, and took effect.
    Applied,
    /// Final, with a failure receipt.
    Failed,
    /// Not accepted by the nodes.
    Refused,
    /// Proven never to be included.
    Expired,
    /// Without an outcome.
    Unknown,
}

impl From<&SendOutcome> for OutcomeKind {
    fn from(outcome: &SendOutcome) -> Self {
        match outcome {
            SendOutcome::Final { outcome: Outcome::Applied(_), .. } => Self::Applied,
            SendOutcome::Final { outcome: Outcome::Failed(_), .. } => Self::Failed,
            SendOutcome::Refused(_) => Self::Refused,
            SendOutcome::Expired => Self::Expired,
            SendOutcome::Unknown => Self::Unknown,
        }
    }
}

/// The block and the arrival of a verified receipt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReceiptTiming {
    /// Height of the including block.
    pub height: Height,
    /// Time from the scheduled send time, rounded up.
    pub latency_ms: u32,
}

/// The times and the outcome of one transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TransactionSummary {
    /// Scheduled send time.
    pub scheduled_ms: u64,
    /// [`TransactionRecord::send_lag`], rounded up.
    pub send_lag_ms: u32,
    /// What the client learned.
    pub outcome: OutcomeKind,
    /// `None` without a receipt.
    pub receipt: Option<ReceiptTiming>,
    /// Its subsets.
    pub tags: TransactionTags,
    /// The cause in a failure receipt.
    pub failure: Option<Failure>,
    /// Its rejections.
    pub rejections: Rejections,
}

impl TransactionSummary {
    /// Returns the time at which the receipt was verified.
    pub fn get_receipt_time_ms(&self) -> Option<u64> {
        Some(self.scheduled_ms.saturating_add(self.receipt?.latency_ms.into()))
    }
}

/// A full or a summarized record, so that each statistic is defined once for both.
pub trait Summarize {
    /// Returns the summary.
    fn summarize_transaction(&self) -> TransactionSummary;
}

impl Summarize for TransactionSummary {
    fn summarize_transaction(&self) -> TransactionSummary {
        *self
    }
}

impl Summarize for TransactionRecord {
    fn summarize_transaction(&self) -> TransactionSummary {
        let receipt = match (&self.outcome, self.latency) {
            (&SendOutcome::Final { height, .. }, Some(latency)) => {
                Some(ReceiptTiming { height, latency_ms: round_up_to_ms(latency) })
            }
            _ => None,
        };
        let failure = match self.outcome {
            SendOutcome::Final { outcome: Outcome::Failed(failure), .. } => Some(failure),
            _ => None,
        };
        let is_closing_purchase =
            self.tags.is_closing_purchase && failure != Some(Failure::SoldOut);
        TransactionSummary {
            scheduled_ms: self.scheduled_ms,
            send_lag_ms: round_up_to_ms(self.send_lag),
            outcome: OutcomeKind::from(&self.outcome),
            receipt,
            failure,
            rejections: self.rejections,
            tags: TransactionTags { is_closing_purchase, ..self.tags },
        }
    }
}

fn round_up_to_ms(duration: Duration) -> u32 {
    duration.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX)
}
