//! Submission to one node, and the classification of its answer.

use dervanta_types::Height;
use dervanta_types::api::*;

use crate::VerificationError::MissingField;
use crate::read::check_entry_count;
use crate::{NodeClient, NodeError};

/// Number of blocks by which a node may trail the verified height and still forward transactions.
const MAX_LAG_BLOCK_COUNT: u64 = 1;
/// Maximum number of characters of a message that is repeated for other transactions.
const MAX_QUOTED_LENGTH: usize = 300;

/// One node's answer to a batch.
pub(super) struct Submission {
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
    /// A node below `verified_height` may lack the sender, its key or its coins, so its refusal is
    /// no verdict.
    fn from_error(error: NodeError, verified_height: Height) -> Self {
        use ErrorCode::*;
        match error {
            NodeError::Api { error, .. }
                if error.height >= verified_height
                    && matches!(
                        error.code,
                        MalformedTransaction
                            | InvalidSignature
                            | UnknownSender
                            | ExpiryTooFar
                            | InsufficientFee
                            | FeeTooLow
                            | DrawClosed
                    ) =>
            {
                Self::Refused(error)
            }
            error => Self::Failed(error),
        }
    }

    fn from_result(result: SubmitResult, verified_height: Height) -> Self {
        match (result.status, result.error) {
            (TransactionStatus::Refused, Some(error)) => Self::from_error(
                NodeError::Api { status: 200, error, retry_after: None },
                verified_height,
            ),
            (TransactionStatus::Refused, None) => Self::Failed(MissingField("error").into()),
            _ => Self::Accepted,
        }
    }

    pub fn get_error_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Accepted => None,
            Self::Refused(error) => Some(error.code),
            Self::Failed(error) => error.get_code(),
        }
    }
}

/// Returns whether a node, or its proxy, asks for fewer requests with `error`.
pub(super) fn is_overload(error: &NodeError) -> bool {
    error.get_code() == Some(ErrorCode::Overloaded)
        || matches!(error, NodeError::Http { retry_after: Some(_), .. })
}

/// Fails if a node at `height` is too far below `verified_height` to forward or prove transactions.
pub(super) fn check_lag(height: Height, verified_height: Height) -> Result<(), NodeError> {
    if height.0.saturating_add(MAX_LAG_BLOCK_COUNT) < verified_height.0 {
        return Err(NodeError::Lagging { height, verified_height });
    }
    Ok(())
}

/// Submits `transactions` to `node`, which fails if it is far below `verified_height`.
pub(super) async fn submit_batch(
    node: &NodeClient,
    transactions: Vec<EncodedTransaction>,
    is_retry: bool,
    verified_height: Height,
) -> Submission {
    let transaction_count = transactions.len();
    let request = SubmitRequest { transactions };
    let response = match is_retry {
        true => node.retry_transactions(&request).await,
        false => node.submit_transactions(&request).await,
    };
    let response = response.and_then(|response| {
        check_entry_count(transaction_count, response.results.len())?;
        check_lag(response.height, verified_height).map(|()| response)
    });
    match response {
        Ok(SubmitResponse { results, .. }) => {
            let is_decided =
                results.iter().all(|result| result.status != TransactionStatus::Pending);
            let admissions = results
                .into_iter()
                .map(|result| Admission::from_result(result, verified_height))
                .collect();
            Submission { admissions, is_decided }
        }
        Err(error) => {
            let mut admissions =
                vec![Admission::from_error(error, verified_height); transaction_count];
            // The code applies to each transaction, but the message names only the first one's values.
            for admission in &mut admissions[1..] {
                if let Admission::Refused(error) = admission {
                    error.message = format!(
                        "as for an earlier transaction of the batch: {:.MAX_QUOTED_LENGTH$}",
                        error.message
                    );
                }
            }
            Submission { admissions, is_decided: false }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_invalid_signature_from_a_node_that_lacks_the_key_change() {
        let is_refusal = |height| {
            let error = ApiError::new(ErrorCode::InvalidSignature, String::new(), height);
            let error = NodeError::Api { status: 400, error, retry_after: None };
            matches!(Admission::from_error(error, Height(7)), Admission::Refused(_))
        };
        assert_eq!([Height(6), Height(7)].map(is_refusal), [false, true]);
    }
}
