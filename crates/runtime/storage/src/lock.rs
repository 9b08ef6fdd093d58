//! Exclusive use of a directory by one process.

use std::fs::{File, TryLockError};
use std::path::Path;

use crate::error::{IoContext, Result, StorageError};
use crate::file_system::create_directory;

/// An advisory lock on a directory, released on drop or when the process exits.
///
/// The lock is on the directory itself, so there is no lock file that could be deleted or copied.
#[derive(Debug)]
pub struct DirectoryLock {
    directory_file: File,
}

impl DirectoryLock {
    /// Creates `directory` if necessary and locks it without waiting.
    pub fn acquire(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        create_directory(directory)?;
        let directory_file = File::open(directory).add_context("open", directory)?;
        match directory_file.try_lock() {
            Ok(()) => Ok(Self { directory_file }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: directory.into() }),
            Err(TryLockError::Error(error)) => Err(error).add_context("lock", directory),
        }
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing alone would keep the lock while a forked child still holds the descriptor.
        let _ = self.directory_file.unlock();
    }
}
