//! Submission to one node, and the classification of its answer.

use dervanta_types::Height;
use dervanta_types::api::*;
use futures::future::join_all;

use crate::VerificationError::MissingField;
use crate::read::check_entry_count;
use crate::{NodeClient, NodeError};

/// Number of blocks by which a node may trail the verified height and still forward transactions.
const MAX_LAG_BLOCK_COUNT: u64 = 1;

/// One node's answer to a batch.
pub(super) struct Submission {
    /// The height that the node stated, if it gave a result for each transaction.
    pub height: Option<Height>,
    /// One admission for each transaction, in order.
    pub admissions: Vec<Admission>,
    /// Whether the node says that it has every outcome, so that a poll would not wait.
    pub is_decided: bool,
}

/// One node's answer to the submission of one transaction.
#[derive(Clone)]
pub(super) enum Admission {
    /// The node took the transaction or knows of it.
    Accepted,
    /// The node calls the transaction invalid.
    Refused(ApiError),
    /// The node gave no verdict on the transaction.
    Failed(NodeError),
}

impl Admission {
    fn from_error(error: NodeError) -> Self {
        use ErrorCode::*;
        match error {
            NodeError::Api { error, .. }
                if matches!(
                    error.code,
                    MalformedTransaction
                        | InvalidSignature
                        | UnknownSender
                        | ExpiryTooFar
                        | InsufficientFee
                ) =>
            {
                Self::Refused(error)
            }
            error => Self::Failed(error),
        }
    }

    fn from_result(result: SubmitResult) -> Self {
        match (result.status, result.error) {
            (TransactionStatus::Refused, Some(error)) => {
                Self::from_error(NodeError::Api { status: 200, error, retry_after: None })
            }
            (TransactionStatus::Refused, None) => Self::Failed(MissingField("error").into()),
            _ => Self::Accepted,
        }
    }

    /// Returns whether the node may hold the transaction.
    pub fn is_possibly_accepted(&self) -> bool {
        !matches!(
            self,
            Self::Refused(_) | Self::Failed(NodeError::Connect(_) | NodeError::Api { .. })
        )
    }
}

/// Submits `transactions` to `node`, which fails if it is far below `verified_height`.
pub(super) async fn submit_batch(
    node: &NodeClient,
    transactions: Vec<EncodedTransaction>,
    verified_height: Height,
) -> Submission {
    let request = SubmitRequest { transactions };
    match send_submission(node, &request, verified_height).await {
        // A node that refuses a whole batch names only the first transaction's cause.
        Submission { height: None, mut admissions, .. }
            if matches!(admissions[0], Admission::Refused(_)) =>
        {
            let others = request.transactions.into_iter().skip(1).map(|transaction| async move {
                let request = SubmitRequest { transactions: vec![transaction] };
                send_submission(node, &request, verified_height).await
            });
            let others = join_all(others).await;
            let height = others.iter().filter_map(|other| other.height).max();
            admissions.truncate(1);
            admissions.extend(others.into_iter().flat_map(|other| other.admissions));
            Submission { height, admissions, is_decided: false }
        }
        submission => submission,
    }
}

/// Sends one request. An error of the request as a whole is the admission of every transaction.
async fn send_submission(
    node: &NodeClient,
    request: &SubmitRequest,
    verified_height: Height,
) -> Submission {
    let transaction_count = request.transactions.len();
    let response = node.submit_transactions(request).await.and_then(|response| {
        check_entry_count(transaction_count, response.results.len())?;
        match response.height {
            height if height.0.saturating_add(MAX_LAG_BLOCK_COUNT) < verified_height.0 => {
                Err(NodeError::Lagging { height, verified_height })
            }
            _ => Ok(response),
        }
    });
    match response {
        Ok(SubmitResponse { height, results }) => {
            let is_decided =
                results.iter().all(|result| result.status != TransactionStatus::Pending);
            let admissions = results.into_iter().map(Admission::from_result).collect();
            Submission { height: Some(height), admissions, is_decided }
        }
        Err(error) => {
            let admissions = vec![Admission::from_error(error); transaction_count];
            Submission { height: None, admissions, is_decided: false }
        }
    }
}
