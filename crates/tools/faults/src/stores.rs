//! Copying, rolling back and deleting what a node keeps on disk.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use dervanta_devnet::NodeManifest;
use dervanta_node::keys::KeyDirectory;

/// A part of a node's disk that can be lost independently.
#[derive(Debug, Clone, Copy)]
pub(super) enum Store {
    Data,
    SafetyLog,
}

impl Store {
    pub fn save_copy(self, node: &NodeManifest) -> Result<()> {
        let (path, copy_path) = self.resolve_paths(node)?;
        copy_tree(&path, &copy_path).with_context(|| format!("cannot copy {}", path.display()))
    }

    pub fn restore_copy(self, node: &NodeManifest) -> Result<()> {
        let (path, copy_path) = self.resolve_paths(node)?;
        if let Self::SafetyLog = self {
            let is_changed = fs::read(&path)? != fs::read(&copy_path)?;
            ensure!(is_changed, "{} has not changed since its copy", path.display());
        }
        self.delete_files(node)?;
        fs::rename(copy_path, &path).with_context(|| format!("cannot restore {}", path.display()))
    }

    pub fn delete_files(self, node: &NodeManifest) -> Result<()> {
        let (path, _) = self.resolve_paths(node)?;
        let result = match self {
            Self::Data => fs::remove_dir_all(&path),
            Self::SafetyLog => fs::remove_file(&path),
        };
        result.with_context(|| format!("cannot delete {}", path.display()))
    }

    /// Returns the path of the store and that of its copy.
    fn resolve_paths(self, node: &NodeManifest) -> Result<(PathBuf, PathBuf)> {
        let path = match self {
            Self::Data => node.data_directory.clone(),
            Self::SafetyLog => KeyDirectory::open(&node.key_directory)?.get_safety_log_path(),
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
