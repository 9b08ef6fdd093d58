//! Remembers the expired tip from which a node catches up, until a checkpoint verifies its chain.
//!
//! Validators without a bond may have signed the blocks above it, and a snapshot removes neither an
//! archive's blocks nor an index's rows.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result};
use dervanta_chain::Chain;
use dervanta_storage::write_file_atomically;
use dervanta_types::Height;

/// Holds the height in decimal.
const FILE_NAME: &str = "expired-height";

pub(super) struct ExpiredHeight {
    path: PathBuf,
    chain: Arc<Chain>,
}

impl ExpiredHeight {
    /// Passes the stored height to `chain`. An unreadable or damaged file leaves every block unverified.
    pub fn load(chain: Arc<Chain>, data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let height = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result.unwrap_or_default().parse().unwrap_or_default()),
        };
        chain.stored.set_expired_height(height);
        Self { path, chain }
    }

    pub fn is_below(&self, tip_height: Height) -> bool {
        self.chain.stored.get_expired_height().is_some_and(|height| height < tip_height)
    }

    /// Makes `tip_height` durable, unless it holds a lower height.
    pub fn record_height(&mut self, tip_height: Height) -> Result<()> {
        if self.chain.stored.get_expired_height().is_none_or(|height| tip_height < height) {
            self.replace_height(tip_height)?;
        }
        Ok(())
    }

    /// Makes `height` durable in one step, so that no crash leaves the blocks above it verified.
    pub fn replace_height(&mut self, height: Height) -> Result<()> {
        write_file_atomically(&self.path, height.to_string().as_bytes(), 0o644)?;
        self.chain.stored.set_expired_height(Some(height));
        Ok(())
    }

    pub fn clear_height(&mut self) -> Result<()> {
        if self.chain.stored.get_expired_height().is_some() {
            fs::remove_file(&self.path)
                .with_context(|| format!("cannot remove {:?}", self.path))?;
            self.chain.stored.set_expired_height(None);
        }
        Ok(())
    }
}
