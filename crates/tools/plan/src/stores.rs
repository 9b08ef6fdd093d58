//! Copying, rolling back and deleting what a node keeps on disk.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use dervanta_devnet::layout::Layout;
use dervanta_node::keys::KeyDirectory;
use serde::{Deserialize, Serialize};

/// A part of a node's disk that can be lost independently.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Store {
    /// The data directory.
    Data,
    /// The safety log.
    SafetyLog,
}

impl Store {
    pub(crate) fn save_copy(self, layout: &Layout, index: usize) -> Result<()> {
        let (path, copy_path) = self.resolve_paths(layout, index)?;
        copy_tree(&path, &copy_path).with_context(|| format!("cannot copy {}", path.display()))
    }

    pub(crate) fn restore_copy(self, layout: &Layout, index: usize) -> Result<()> {
        let (path, copy_path) = self.resolve_paths(layout, index)?;
        if let Self::SafetyLog = self {
            let is_changed = fs::read(&path)? != fs::read(&copy_path)?;
            ensure!(is_changed, "{} has not changed since its copy", path.display());
        }
        self.delete_files(layout, index)?;
        fs::rename(copy_path, &path).with_context(|| format!("cannot restore {}", path.display()))
    }

    pub(crate) fn delete_files(self, layout: &Layout, index: usize) -> Result<()> {
        let (path, _) = self.resolve_paths(layout, index)?;
        let result = match self {
            Self::Data => fs::remove_dir_all(&path),
            Self::SafetyLog => fs::remove_file(&path),
        };
        result.with_context(|| format!("cannot delete {}", path.display()))
    }

    /// Returns the path of the store and that of its copy.
    fn resolve_paths(self, layout: &Layout, index: usize) -> Result<(PathBuf, PathBuf)> {
        let path = match self {
            Self::Data => layout.get_data_directory(index),
            Self::SafetyLog => {
                KeyDirectory::open(&layout.get_key_directory(index))?.get_safety_log_path()
            }
        };
        Ok((path.clone(), path.with_added_extension("copy")))
    }
}

fn copy_tree(source: &Path, destination: &Path) -> io::Result<()> {
    if !source.is_dir() {
        return fs::copy(source, destination).map(drop);
    }
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let name = entry?.file_name();
        copy_tree(&source.join(&name), &destination.join(&name))?;
    }
    Ok(())
}
