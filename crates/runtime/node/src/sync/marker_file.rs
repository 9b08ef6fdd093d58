//! An empty file whose existence is one durable flag.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use dervanta_storage::write_file_atomically;

pub(super) struct MarkerFile {
    path: PathBuf,
    is_set: bool,
}

impl MarkerFile {
    /// Unless `is_enabled`, an existing file counts as absent.
    pub fn load(path: PathBuf, is_enabled: bool) -> Self {
        Self { is_set: is_enabled && path.exists(), path }
    }

    pub fn is_set(&self) -> bool {
        self.is_set
    }

    pub fn set_flag(&mut self, is_set: bool) -> Result<()> {
        match (std::mem::replace(&mut self.is_set, is_set), is_set) {
            (false, true) => Ok(write_file_atomically(&self.path, &[], 0o644)?),
            (true, false) => fs::remove_file(&self.path)
                .with_context(|| format!("cannot remove {:?}", self.path)),
            _ => Ok(()),
        }
    }
}
