//! The errors of reading and of publishing.

use dervanta_http_client::RequestError;
use dervanta_storage::StorageError;
use dervanta_types::Height;

pub(crate) type Result<T> = std::result::Result<T, HistoryStoreError>;

/// Reason that an object of a history store cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum HistoryStoreError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot read the history object {name}: {cause}")]
    Request { name: String, cause: RequestError },
    #[error(
        "an object of height {height} seems absent, but a cache keeps the server's errors and ignores \
         revalidation; use the origin's URL, or repeat this once the cache has expired"
    )]
    CachedAbsence { height: Height },
    #[error("the history object {name} is invalid: {cause}")]
    InvalidObject { name: String, cause: String },
    #[error("the node's genesis is not published, because its files do not verify: {cause}")]
    InvalidGenesis { cause: String },
    #[error("a history URL must start with http://, https:// or file:///")]
    InvalidUrl,
}

impl HistoryStoreError {
    /// Returns whether a read failed, which shows nothing about the object.
    pub fn is_unavailable(&self) -> bool {
        matches!(self, Self::Storage(_) | Self::Request { .. } | Self::CachedAbsence { .. })
    }

    pub(crate) fn reject_object(name: &str, cause: impl ToString) -> Self {
        Self::InvalidObject { name: name.to_owned(), cause: cause.to_string() }
    }
}
