//! A path together with its file system.

use std::ffi::OsStr;
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use super::interface::{EntryKind, FileSystem, OpenMode};
use super::operating_system::{OsFileSystem, check_file_size};
use crate::error::{IoContext, Result, discard_missing_file};

/// A path on a [`FileSystem`]. Any [`Path`] converts to one on the operating system's.
///
/// It does not implement `AsRef<Path>`, so that no call of [`std::fs`] bypasses its file system.
#[derive(Debug, Clone)]
pub struct StoragePath {
    file_system: Arc<dyn FileSystem>,
    path: Arc<Path>,
}

impl<P: AsRef<Path>> From<P> for StoragePath {
    fn from(path: P) -> Self {
        Self::new(Arc::new(OsFileSystem), path)
    }
}

impl From<&StoragePath> for StoragePath {
    fn from(path: &StoragePath) -> Self {
        path.clone()
    }
}

impl fmt::Display for StoragePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.display().fmt(formatter)
    }
}

impl StoragePath {
    /// Returns `path` on `file_system`.
    pub fn new(file_system: Arc<dyn FileSystem>, path: impl AsRef<Path>) -> Self {
        Self { file_system, path: path.as_ref().into() }
    }

    /// Returns the path without its file system, for messages and for parsing file names.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn get_file_system(&self) -> &dyn FileSystem {
        &*self.file_system
    }

    fn replace_path(&self, path: impl AsRef<Path>) -> Self {
        Self::new(self.file_system.clone(), path)
    }

    /// Performs [`Path::join`].
    pub fn join(&self, name: impl AsRef<Path>) -> Self {
        self.replace_path(self.path.join(name))
    }

    /// Performs [`Path::with_added_extension`].
    pub fn with_added_extension(&self, extension: impl AsRef<OsStr>) -> Self {
        self.replace_path(self.path.with_added_extension(extension))
    }

    /// Returns the directory that contains this path.
    pub fn get_parent(&self) -> Self {
        let parent = self.path.parent().filter(|parent| !parent.as_os_str().is_empty());
        self.replace_path(parent.unwrap_or(Path::new(".")))
    }

    /// Returns what the path refers to, or `None` if it does not exist.
    pub fn read_entry_kind(&self) -> Result<Option<EntryKind>> {
        let kind = self.file_system.read_entry_kind(&self.path);
        discard_missing_file(kind.add_context("stat", &self.path))
    }

    /// Returns whether the path is known to exist, like [`Path::exists`].
    pub fn exists(&self) -> bool {
        matches!(self.read_entry_kind(), Ok(Some(_)))
    }

    /// Returns the size of the file, or `None` if there is no file.
    pub fn read_size_bytes(&self) -> Result<Option<u64>> {
        Ok(match self.read_entry_kind()? {
            Some(EntryKind::File(size_bytes)) => Some(size_bytes),
            Some(EntryKind::Directory) | None => None,
        })
    }

    /// Returns the content of the file, or `None` if it does not exist.
    pub fn read_file(&self) -> Result<Option<Vec<u8>>> {
        discard_missing_file(self.read_file_within(u64::MAX).add_context("read", &self.path))
    }

    /// Returns the content of the file, and fails if it exceeds `max_bytes`.
    pub fn read_file_within(&self, max_bytes: u64) -> std::io::Result<Vec<u8>> {
        let file = self.file_system.open_file(&self.path, OpenMode::ReadOnly)?;
        let mut bytes = vec![0; check_file_size(file.read_size_bytes()?, max_bytes)?];
        file.read_at(0, &mut bytes).map(|()| bytes)
    }

    /// Removes the file if it exists. The removal is durable after a sync of its directory.
    pub fn remove_file(&self) -> Result<()> {
        let result = self.file_system.remove_file(&self.path);
        discard_missing_file(result.add_context("remove", &self.path)).map(drop)
    }

    /// Moves the file or directory to `new_path` on the same file system. The move is durable
    /// after a sync of both parent directories.
    pub fn rename_to(&self, new_path: &Self) -> Result<()> {
        let result = self.file_system.rename_entry(&self.path, &new_path.path);
        result.add_context("rename a file to", &new_path.path)
    }

    /// Adds the hard link `link_path`, which is durable after a sync of its directory.
    pub fn link_to(&self, link_path: &Self) -> Result<()> {
        self.file_system.link_file(&self.path, &link_path.path).add_context("link", &link_path.path)
    }

    /// Sets the permission bits `mode`, and clears none.
    pub fn add_permissions(&self, mode: u32) -> Result<()> {
        self.file_system.add_permissions(&self.path, mode).add_context("chmod", &self.path)
    }

    /// Durably creates the directory and its missing ancestors with `mode`, less the umask.
    pub(super) fn create_directories(&self, mode: u32) -> Result<()> {
        let missing_directories: Vec<Self> = (self.path.ancestors())
            .take_while(|ancestor| !ancestor.as_os_str().is_empty())
            .map(|ancestor| self.replace_path(ancestor))
            .take_while(|ancestor| !ancestor.exists())
            .collect();
        let result = self.file_system.create_directories(&self.path, mode);
        result.add_context("create directory", &self.path)?;
        missing_directories.iter().try_for_each(|directory| directory.get_parent().sync_directory())
    }

    /// Removes the directory with its content, if it exists. The removal is not yet durable.
    pub fn remove_directory(&self) -> Result<()> {
        let result = self.file_system.remove_directory(&self.path);
        discard_missing_file(result.add_context("remove", &self.path)).map(drop)
    }

    /// Returns the entries of the directory in ascending order, or none if it does not exist.
    pub fn list_directory(&self) -> Result<Vec<Self>> {
        let paths = self.file_system.list_directory(&self.path).add_context("list", &self.path);
        let mut paths = discard_missing_file(paths)?.unwrap_or_default();
        paths.sort_unstable_by(|left, right| left.as_os_str().cmp(right.as_os_str()));
        Ok(paths.into_iter().map(|path| self.replace_path(path)).collect())
    }

    /// Makes the entries of the directory durable.
    pub fn sync_directory(&self) -> Result<()> {
        self.file_system.sync_directory(&self.path).add_context("fsync", &self.path)
    }
}
