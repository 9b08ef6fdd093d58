//! The failures of the history store.

use std::error::Error;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::{io, iter};

use dervanta_types::encoding::DecodeError;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HistoryError {
    #[error("the store failed: {0}")]
    Store(#[from] fjall::Error),
    #[error("cannot access the store's directory: {0}")]
    Directory(#[from] io::Error),
    #[error("cannot decode a stored value: {0}")]
    Decode(#[from] DecodeError),
    #[error("the store is inconsistent: {0}")]
    Inconsistent(String),
    /// Confirmed damage of a partition's directory, or of the whole store's.
    #[error("{directory:?} is damaged: {cause}")]
    Damaged { directory: PathBuf, cause: String },
    /// An intact partition that this node cannot use, and could not recompute.
    #[error("{directory:?} is incompatible: {cause}")]
    Incompatible { directory: PathBuf, cause: String },
}

pub(crate) type HistoryResult<T> = Result<T, HistoryError>;

impl HistoryError {
    /// Returns whether the stored bytes can have caused the error, unlike a failed system call.
    pub fn suggests_damage(&self) -> bool {
        match self {
            Self::Store(fjall::Error::Poisoned | fjall::Error::Locked) => false,
            Self::Store(error) => {
                iter::successors(Some(error as &dyn Error), |&cause| cause.source())
                    .filter_map(|cause| cause.downcast_ref::<io::Error>())
                    .all(is_content_error)
            }
            Self::Directory(_) | Self::Decode(_) | Self::Inconsistent(_) => false,
            Self::Damaged { .. } | Self::Incompatible { .. } => true,
        }
    }

    /// Converts an error that suggests damage into confirmed damage of `directory`.
    pub(super) fn attribute_to(self, directory: &Path) -> Self {
        match self {
            Self::Store(ref error) if self.suggests_damage() => {
                Self::create_damage(directory, error.to_string())
            }
            error => error,
        }
    }

    pub(super) fn create_damage(directory: &Path, cause: String) -> Self {
        Self::Damaged { directory: directory.to_owned(), cause }
    }
}

/// A missing or truncated file, a seek to a damaged offset, or bytes that a parser rejects.
fn is_content_error(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::NotFound
            | ErrorKind::UnexpectedEof
            | ErrorKind::InvalidInput
            | ErrorKind::InvalidData
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_system_call_suggests_no_damage() {
        const EIO: i32 = 5;
        const EMFILE: i32 = 24;
        const ENOSPC: i32 = 28;
        for code in [EIO, EMFILE, ENOSPC] {
            let cause = || io::Error::from_raw_os_error(code);
            // `tempfile` wraps an error in this way, which hides `raw_os_error`.
            let wrapped_cause = io::Error::new(cause().kind(), "at path .tmp");
            for error in [cause().into(), fjall::LsmError::Io(wrapped_cause).into()] {
                assert!(!HistoryError::Store(error).suggests_damage(), "errno {code}");
            }
        }
        let truncation = io::Error::from(ErrorKind::UnexpectedEof);
        assert!(HistoryError::Store(truncation.into()).suggests_damage());
        assert!(HistoryError::Store(fjall::Error::InvalidTrailer).suggests_damage());
    }
}
