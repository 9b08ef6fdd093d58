//! Open files, and their atomic replacement.

use std::io;
use std::path::Path;
use std::sync::Arc;

use super::interface::{OpenFile, OpenMode};
use super::path::StoragePath;
use crate::error::{IoContext, Result, StorageError};

pub(super) const TEMPORARY_EXTENSION: &str = "tmp";

/// An open file whose errors name its path. All I/O is positional, so clones are independent.
#[derive(Clone, Debug)]
pub struct DataFile {
    file: Arc<dyn OpenFile>,
    path: StoragePath,
}

impl DataFile {
    /// Opens an existing file for reads.
    pub fn open_read_only(path: &StoragePath) -> Result<Self> {
        Self::open_with_mode(path, OpenMode::ReadOnly)
    }

    /// Opens an existing file for reads and writes.
    pub fn open_writable(path: &StoragePath) -> Result<Self> {
        Self::open_with_mode(path, OpenMode::Writable)
    }

    /// Opens a file for reads and writes, and durably creates it if it is missing.
    pub fn open_or_create(path: &StoragePath) -> Result<Self> {
        let file = Self::open_with_mode(path, OpenMode::CreateIfMissing)?;
        path.get_parent().sync_directory().map(|()| file)
    }

    fn open_with_mode(path: &StoragePath, mode: OpenMode) -> Result<Self> {
        let file = path.get_file_system().open_file(path.get_path(), mode);
        Ok(Self { file: file.add_context("open", path.get_path())?, path: path.clone() })
    }

    /// Returns the path for messages.
    pub fn get_path(&self) -> &Path {
        self.path.get_path()
    }

    /// Returns the path with its file system.
    pub fn get_storage_path(&self) -> &StoragePath {
        &self.path
    }

    /// Returns the size of the file.
    pub fn read_size_bytes(&self) -> Result<u64> {
        self.file.read_size_bytes().add_context("stat", self.get_path())
    }

    /// Reads exactly `size_bytes` bytes. A file that ends earlier is corrupt.
    pub fn read_at(&self, offset: u64, size_bytes: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; size_bytes];
        match self.file.read_at(offset, &mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                let cause = format!("file ends within the {size_bytes} bytes at offset {offset}");
                Err(StorageError::new_corrupt(self.get_path(), cause))
            }
            result => result.add_context("read", self.get_path()).map(|()| bytes),
        }
    }

    /// Writes `bytes`, which are durable after the next [`sync_data`](Self::sync_data).
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_at(offset, bytes).add_context("write", self.get_path())
    }

    /// Truncates or extends the file, which is durable after the next [`sync_data`](Self::sync_data).
    pub fn set_size(&self, size_bytes: u64) -> Result<()> {
        self.file.set_size(size_bytes).add_context("truncate", self.get_path())
    }

    /// Makes the content and the size durable.
    pub fn sync_data(&self) -> Result<()> {
        self.file.sync_data().add_context("fdatasync", self.get_path())
    }
}

/// A temporary file that is either published by an atomic rename or removed on drop.
#[derive(Debug)]
pub struct StagedFile {
    /// The temporary file.
    pub file: DataFile,
    is_renamed: bool,
}

impl StagedFile {
    /// Creates `<base_path>.tmp` with the permissions `mode`, replacing a file that a crash left there.
    pub fn create(base_path: &StoragePath, mode: u32) -> Result<Self> {
        let path = base_path.with_added_extension(TEMPORARY_EXTENSION);
        path.remove_file()?;
        let file = DataFile::open_with_mode(&path, OpenMode::CreateNew(mode))?;
        Ok(Self { file, is_renamed: false })
    }

    /// Makes the content durable under `path`, which must be in the same directory.
    pub fn publish(mut self, path: &StoragePath) -> Result<DataFile> {
        self.file.file.sync_all().add_context("fsync", self.file.get_path())?;
        self.file.path.rename_to(path)?;
        self.is_renamed = true;
        path.get_parent().sync_directory()?;
        Ok(DataFile { file: Arc::clone(&self.file.file), path: path.clone() })
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        if !self.is_renamed {
            // A file that cannot be removed now is removed or replaced after the next start.
            let _ = self.file.path.remove_file();
        }
    }
}
