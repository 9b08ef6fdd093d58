//! Read access to named objects.

use dervanta_storage::{DataFile, StoragePath};

use crate::error::Result;

/// A directory or a server that holds objects. Its calls block.
pub trait ObjectSource: Send + Sync {
    /// Returns `size_bytes` of the object `name` from `offset`, or fewer at its end. Returns `None`
    /// if the object does not exist.
    fn read_range(&self, name: &str, offset: u64, size_bytes: usize) -> Result<Option<Vec<u8>>>;

    /// Returns whether a cache has answered a revalidation, so that no absence is certain.
    fn has_cached_absences(&self) -> bool {
        false
    }
}

impl ObjectSource for StoragePath {
    fn read_range(&self, name: &str, offset: u64, size_bytes: usize) -> Result<Option<Vec<u8>>> {
        let path = self.join(name);
        let Some(file_bytes) = path.read_size_bytes()? else { return Ok(None) };
        let offset = offset.min(file_bytes);
        let size_bytes = (file_bytes - offset).min(size_bytes as u64) as usize;
        Ok(Some(DataFile::open_read_only(&path)?.read_at(offset, size_bytes)?))
    }
}
