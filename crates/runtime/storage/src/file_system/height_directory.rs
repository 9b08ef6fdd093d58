//! A directory whose files are named by height.

use std::collections::BTreeSet;
use std::path::Path;

use super::create_directory;
use super::data_file::TEMPORARY_EXTENSION;
use super::path::StoragePath;
use crate::error::Result;

/// A directory whose files are named `<height>.<extension>`.
#[derive(Debug)]
pub(crate) struct HeightDirectory {
    path: StoragePath,
    extension: &'static str,
    other_paths: Vec<StoragePath>,
}

impl HeightDirectory {
    /// Creates the directory if necessary, removes temporary files and lists the heights.
    pub fn open(path: StoragePath, extension: &'static str) -> Result<(Self, BTreeSet<u64>)> {
        create_directory(&path)?;
        for file_path in path.list_directory()? {
            if file_path.get_path().extension() == Some(TEMPORARY_EXTENSION.as_ref()) {
                file_path.remove_file()?;
            }
        }
        // The previous process may have stopped between a rename and the directory fsync.
        path.sync_directory()?;
        Self::open_read_only(path, extension)
    }

    /// Lists the heights, of which a missing directory has none.
    pub fn open_read_only(
        path: StoragePath,
        extension: &'static str,
    ) -> Result<(Self, BTreeSet<u64>)> {
        let file_paths = path.list_directory()?;
        let mut directory = Self { path, extension, other_paths: Vec::new() };
        let mut heights = BTreeSet::new();
        for path in file_paths {
            match directory.parse_height(path.get_path()) {
                Some(height) => _ = heights.insert(height),
                None => directory.other_paths.push(path),
            }
        }
        Ok((directory, heights))
    }

    /// Returns the files with other names that the directory had when it was opened.
    pub fn get_other_paths(&self) -> &[StoragePath] {
        &self.other_paths
    }

    pub fn get_path(&self) -> &Path {
        self.path.get_path()
    }

    pub fn get_file_path(&self, height: u64) -> StoragePath {
        self.path.join(format!("{height:020}.{}", self.extension))
    }

    /// Durably removes the file of `height`.
    pub fn remove_file(&self, height: u64) -> Result<()> {
        self.get_file_path(height).remove_file()?;
        self.path.sync_directory()
    }

    fn parse_height(&self, file_path: &Path) -> Option<u64> {
        let height = file_path.file_stem()?.to_str()?.parse().ok()?;
        (self.get_file_path(height).get_path() == file_path).then_some(height)
    }
}
