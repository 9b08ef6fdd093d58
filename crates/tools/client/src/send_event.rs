//! The outcomes and the steps that a send reports.

use dervanta_types::api::{ApiError, ErrorCode};
use dervanta_types::{Amount, GroupOutcome, Height, Outcome};

/// What became of a transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SendOutcome {
    /// Proven: a final block includes the transaction.
    Final {
        /// Height of that block.
        height: Height,
        /// Outcome in the receipt.
        outcome: Outcome,
        /// The fee that was paid; `None` in a block of protocol version 1.
        fee: Option<Amount>,
        /// The result of each operation, or the index of the failed one, if there are several.
        group: Option<Box<GroupOutcome>>,
    },
    /// Proven: the transaction was never included and no longer can be. It is safe to sign again.
    Expired,
    /// No block can include the transaction: it is malformed, or [`execute_operation`](crate::Client::execute_operation) has
    /// signed it and sent nothing. No answer of a node causes this outcome.
    Refused(ApiError),
    /// The timeout elapsed. The transaction may still execute: send it again, and do not sign again.
    /// So has one that a replaced chain may have executed; see
    /// [`send_with_chain_id`](crate::Client::send_with_chain_id).
    Unknown,
}

/// One step of a send. An `index` is that of a transaction in the caller's slice.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SendEvent {
    /// The last event of a transaction.
    Resolved {
        /// The transaction.
        index: usize,
        /// Its outcome.
        outcome: SendOutcome,
        /// The unverified cause of [`SendOutcome::Expired`] or [`SendOutcome::Unknown`], if a node
        /// refused the transaction.
        last_refusal: Option<ApiError>,
    },
    /// One node did not accept a transaction. The answer is unverified, and the send continues.
    Rejected {
        /// The transaction.
        index: usize,
        /// The node's reason.
        code: ErrorCode,
    },
    /// One response rejected one or more transactions with [`ErrorCode::Overloaded`].
    Overloaded,
}
