//! The values of `--checkpoint` and `--checkpoint-file`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use dervanta_http_client::{
    MAX_CHECKPOINT_BYTES, check_checkpoint_chain, find_checkpoint_chain, parse_checkpoint,
};
use dervanta_node_core::store_confirmation;
use dervanta_sync::{CheckpointError, PinnedBlock};
use dervanta_types::{ChainId, Checkpoint};

use crate::json_file::read_text_file;
use crate::keys::{KeyDirectory, KeyError};

/// The value of `--checkpoint`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CheckpointOption {
    /// A root of trust, as clients also take it.
    Root(Checkpoint),
    /// A block that the chain must contain.
    Block(PinnedBlock),
}

impl FromStr for CheckpointOption {
    type Err = CheckpointError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self::Root).or_else(|_| text.parse().map(Self::Block))
    }
}

impl fmt::Display for CheckpointOption {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Root(checkpoint) => checkpoint.fmt(formatter),
            Self::Block(PinnedBlock { height, block_id }) => {
                write!(formatter, "{height}:{block_id}")
            }
        }
    }
}

/// The content of `--checkpoint-file`, which may be a pipe that can be read only once.
pub struct CheckpointFile {
    path: PathBuf,
    text: String,
}

impl CheckpointFile {
    /// Reads the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        Ok(Self { path: path.into(), text: read_text_file(path, MAX_CHECKPOINT_BYTES as u64)? })
    }

    /// Returns the chain that the file names.
    pub fn find_chain_id(&self) -> Option<ChainId> {
        find_checkpoint_chain(&self.text)
    }

    /// Fails if the file names another chain than `chain_id`.
    pub fn check_chain(&self, chain_id: ChainId) -> Result<()> {
        check_checkpoint_chain(&self.text, chain_id)
            .with_context(|| format!("cannot use {:?}", self.path))
    }

    /// Parses the text or the JSON object of a checkpoint.
    pub fn parse_checkpoint(&self) -> Result<Checkpoint> {
        parse_checkpoint(&self.text).with_context(|| format!("cannot parse {:?}", self.path))
    }
}

/// Lets the node of `key_directory` trust the old `checkpoint` as if it dated from `now_ms`.
///
/// It fails if that directory is bound to another chain than `chain_id`.
pub fn confirm_checkpoint(
    key_directory: &Path,
    checkpoint: Checkpoint,
    chain_id: Option<ChainId>,
    now_ms: u64,
) -> Result<()> {
    ensure!(KeyDirectory::has_identity(key_directory), "{key_directory:?} is not a key directory");
    if let Some(chain_id) = chain_id {
        match KeyDirectory::open(key_directory)?.check_chain(chain_id) {
            Err(KeyError::OtherChain { actual, .. }) => bail!(
                "the checkpoint has chain_id {chain_id}, but {key_directory:?} belongs to chain {actual}"
            ),
            result => _ = result?,
        }
    }
    store_confirmation(&key_directory.into(), checkpoint, chain_id, now_ms)
}

#[cfg(test)]
mod tests {
    use dervanta_types::api::CheckpointResponse;
    use dervanta_types::{Height, compute_list_root};

    use super::*;

    #[test]
    fn refuses_the_checkpoint_file_of_another_chain() {
        let (directory, own_chain_id) = (tempfile::tempdir().unwrap(), ChainId([1; 32]));
        let [path, key_directory] =
            ["checkpoint.json", "keys"].map(|name| directory.path().join(name));
        let checkpoint =
            Checkpoint::new(&own_chain_id, Height(0), 1, None, &compute_list_root(&[0]));
        KeyDirectory::create(&key_directory).unwrap().bind_chain(own_chain_id).unwrap();
        for (chain_id, is_valid) in [(ChainId([2; 32]), false), (own_chain_id, true)] {
            let response = CheckpointResponse::new(chain_id, checkpoint);
            std::fs::write(&path, serde_json::to_vec(&response).unwrap()).unwrap();
            let file = CheckpointFile::read_file(&path).unwrap();
            assert_eq!(file.check_chain(own_chain_id).is_ok(), is_valid);
            let result = confirm_checkpoint(&key_directory, checkpoint, Some(chain_id), 1);
            assert_eq!(result.is_ok(), is_valid);
            assert_eq!(key_directory.join("confirmed-checkpoint.json").exists(), is_valid);
        }
    }
}
