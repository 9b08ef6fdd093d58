//! The errors of a verification.

use dervanta_history_store::HistoryStoreError;
use dervanta_state::UnsupportedVersion;
use dervanta_types::Height;

pub(crate) type Result<T> = std::result::Result<T, HistoryError>;

/// Reason that a history is not verified.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum HistoryError {
    #[error("the first bad height is {height}: {cause}")]
    BadHeight { height: Height, cause: String },
    /// A verification returns it only above [`StoreExtent::required_height`](crate::StoreExtent).
    #[error("height {height} is not completely published: {cause}")]
    MissingRecord { height: Height, cause: String },
    #[error(
        "the verification needs a trusted checkpoint of a height from {first_height} to \
         {last_height}, because it starts at a snapshot or at a genesis that is older than \
         evidence_period; pass one, or an --endpoint that links a newer checkpoint to the store"
    )]
    CheckpointRequired { first_height: Height, last_height: Height },
    #[error("from_height {from_height} exceeds the last verifiable height {last_height}")]
    EmptyRange { from_height: Height, last_height: Height },
    #[error(transparent)]
    UnsupportedVersion(#[from] UnsupportedVersion),
    #[error(transparent)]
    Unavailable(HistoryStoreError),
    #[error("cannot write the genesis to a temporary directory: {0}")]
    TemporaryFile(#[from] std::io::Error),
}

impl HistoryError {
    pub(crate) fn reject_height(height: Height, cause: impl ToString) -> Self {
        Self::BadHeight { height, cause: cause.to_string() }
    }

    pub(crate) fn report_absence(height: Height, cause: impl ToString) -> Self {
        Self::MissingRecord { height, cause: cause.to_string() }
    }

    /// A failed request is no evidence against the records of `height`.
    pub(crate) fn from_store_error(height: Height, error: HistoryStoreError) -> Self {
        match error {
            HistoryStoreError::InvalidObject { .. } => Self::reject_height(height, error),
            error => Self::Unavailable(error),
        }
    }
}

/// Rejects `height` with `cause` unless `is_valid`.
pub(crate) fn check_condition(is_valid: bool, height: Height, cause: &str) -> Result<()> {
    if is_valid { Ok(()) } else { Err(HistoryError::reject_height(height, cause)) }
}
