//! Disables the writes of a store after its first failure.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use crate::error::{Result, StorageError};

/// After a failed fsync the kernel may drop the dirty pages and report success for the next fsync,
/// so a retry could acknowledge data that is not on disk.
#[derive(Debug)]
pub(crate) struct WriteGuard {
    store_path: PathBuf,
    first_failure: OnceLock<String>,
}

impl WriteGuard {
    pub fn new(store_path: &Path) -> Self {
        Self { store_path: store_path.to_owned(), first_failure: OnceLock::new() }
    }

    /// Runs `write` unless an earlier write failed. Rejected input does not count as a failure.
    pub fn run_write<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        if let Some(first_failure) = self.first_failure.get() {
            return Err(StorageError::WritesDisabled {
                path: self.store_path.clone(),
                first_failure: first_failure.clone(),
            });
        }
        write().inspect_err(|error| {
            if !matches!(error, StorageError::InvalidInput { .. }) {
                self.first_failure.get_or_init(|| error.to_string());
            }
        })
    }
}
