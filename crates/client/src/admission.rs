//! Submission to one node, and the classification of its answer.

use dervanta_types::api::*;
use futures::future::join_all;

use crate::VerificationError::MissingField;
use crate::read::check_entry_count;
use crate::{NodeClient, NodeError};

/// One node's answer to the submission of one transaction.
#[derive(Clone)]
pub(crate) enum Admission {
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

/// Returns the admission of each of `transactions`, in order.
pub(crate) async fn submit_batch(
    node: &NodeClient,
    transactions: Vec<EncodedTransaction>,
) -> Vec<Admission> {
    let request = SubmitRequest { transactions };
    match send_submission(node, &request).await {
        Ok(admissions) => admissions,
        // A node that refuses a whole batch names only the first transaction's cause.
        Err(refusal @ Admission::Refused(_)) => {
            let others = request.transactions.into_iter().skip(1).map(|transaction| async move {
                let request = SubmitRequest { transactions: vec![transaction] };
                send_submission(node, &request).await.unwrap_or_else(|admission| vec![admission])
            });
            std::iter::once(refusal).chain(join_all(others).await.into_iter().flatten()).collect()
        }
        Err(admission) => vec![admission; request.transactions.len()],
    }
}

/// Returns one admission for each transaction, or one for the request as a whole.
async fn send_submission(
    node: &NodeClient,
    request: &SubmitRequest,
) -> Result<Vec<Admission>, Admission> {
    let results = node.submit_transactions(request).await.map_err(Admission::from_error)?.results;
    check_entry_count(request.transactions.len(), results.len())
        .map_err(|error| Admission::Failed(error.into()))?;
    Ok(results.into_iter().map(Admission::from_result).collect())
}
