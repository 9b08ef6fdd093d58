//! Exclusive use of a directory by one process.

use std::fmt::Debug;
use std::io::ErrorKind;

use crate::error::{IoContext, Result, StorageError};
use crate::file_system::{StoragePath, create_directory};

/// An advisory lock on a directory, released on drop or when the process exits.
///
/// The lock is on the directory itself, so there is no lock file that could be deleted or copied.
#[derive(Debug)]
pub struct DirectoryLock {
    _guard: Box<dyn Debug + Send + Sync>,
}

impl DirectoryLock {
    /// Creates `directory` if necessary and locks it without waiting.
    pub fn acquire(directory: impl Into<StoragePath>) -> Result<Self> {
        let directory = directory.into();
        create_directory(&directory)?;
        let path = directory.get_path();
        match directory.get_file_system().lock_directory(path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Err(StorageError::Locked { path: path.into() })
            }
            result => Ok(Self { _guard: result.add_context("lock", path)? }),
        }
    }
}
