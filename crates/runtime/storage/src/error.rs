//! The error type of every store.

use std::io;
use std::path::{Path, PathBuf};

/// The error number of a failed device, on every Unix. [`io::ErrorKind`] has no variant for it.
const EIO: i32 = 5;
/// `EBADMSG`, and Linux's `EUCLEAN`, with which a file system reports damage to its own metadata.
const METADATA_ERRORS: [i32; 2] = [rustix::io::Errno::BADMSG.raw_os_error(), 117];

/// Result of a storage operation.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// Reason that a storage operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A system call failed.
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operation, such as `write` or `fsync`.
        operation: &'static str,
        /// The error from the operating system.
        cause: io::Error,
    },

    /// Synced data is damaged or lost. The caller may refetch it from peers.
    #[error("{path} is corrupt: {cause}")]
    Corrupt {
        /// The damaged file.
        path: PathBuf,
        /// The check that failed.
        cause: String,
    },

    /// The file is intact, but was written in a format that this release cannot read.
    #[error("{path} has format version {version}, but this release reads {supported_version}")]
    UnsupportedVersion {
        /// The file.
        path: PathBuf,
        /// The version in the file.
        version: u32,
        /// The version that this release reads and writes.
        supported_version: u32,
    },

    /// Another process holds the directory lock.
    #[error("directory {path} is locked by another process")]
    Locked {
        /// The directory.
        path: PathBuf,
    },

    /// An earlier write failed, so the content of the store on disk is unknown until it is reopened.
    #[error("{path} refuses writes after an earlier failure: {first_failure}")]
    WritesDisabled {
        /// The file or directory of the store.
        path: PathBuf,
        /// The message of the write that failed.
        first_failure: String,
    },

    /// The arguments violate the contract of the operation. The store is unchanged.
    #[error("cannot {operation} {path}: {cause}")]
    InvalidInput {
        /// The file or directory of the store.
        path: PathBuf,
        /// The operation.
        operation: &'static str,
        /// The parameter and its value.
        cause: String,
    },

    /// The snapshot was never written, or has been removed.
    #[error("{path} has no snapshot at height {height}")]
    SnapshotMissing {
        /// The snapshot directory.
        path: PathBuf,
        /// The requested height.
        height: u64,
    },
}

impl StorageError {
    /// Returns whether the error reports damage to stored data.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    /// Returns whether the device failed to read the data, which may still be intact.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Io { operation: "open" | "read", cause, .. }
            if cause.raw_os_error() == Some(EIO) || self.is_metadata_damage())
    }

    /// Returns whether the file's inode is damaged, so that its name cannot be replaced either.
    pub(crate) fn is_metadata_damage(&self) -> bool {
        matches!(self, Self::Io { cause, .. }
            if cause.raw_os_error().is_some_and(|code| METADATA_ERRORS.contains(&code)))
    }

    /// Returns whether the file or one of its directories does not exist.
    pub fn is_file_missing(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    pub(crate) fn new_corrupt(path: &Path, cause: impl Into<String>) -> Self {
        Self::Corrupt { path: path.to_owned(), cause: cause.into() }
    }

    pub(crate) fn new_invalid_input(operation: &'static str, path: &Path, cause: String) -> Self {
        Self::InvalidInput { path: path.to_owned(), operation, cause }
    }
}

/// Wraps the error for [`io::Read`] and [`io::Write`]; [`io::Error::downcast`] recovers it.
impl From<StorageError> for io::Error {
    fn from(error: StorageError) -> Self {
        let kind = match &error {
            // `write_all` and `read_exact` would retry an `Interrupted` error.
            StorageError::Io { cause, .. } if cause.kind() != io::ErrorKind::Interrupted => {
                cause.kind()
            }
            StorageError::Corrupt { .. } => io::ErrorKind::InvalidData,
            _ => io::ErrorKind::Other,
        };
        Self::new(kind, error)
    }
}

/// Adds the operation and the path to an [`io::Error`].
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| StorageError::Io { path: path.to_owned(), operation, cause })
    }
}

/// Maps corruption to `None`, for callers that can continue without the damaged data.
pub(crate) fn discard_corruption<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.is_corruption() => Ok(None),
        Err(error) => Err(error),
    }
}

/// Maps a missing file to `None`.
pub(crate) fn discard_missing_file<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_file_missing() => Ok(None),
        result => result.map(Some),
    }
}
