//! A block that the operator declares to be on the chain.

use std::str::FromStr;

use dervanta_types::{BlockId, Header, Height};
use serde::{Deserialize, Serialize};

use crate::CheckpointError;

/// The form `HEIGHT:BLOCK_ID` of `--checkpoint`. It has no group keys, so it proves no later block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedBlock {
    /// Height of the block.
    pub height: Height,
    /// ID of the block.
    pub block_id: BlockId,
}

impl FromStr for PinnedBlock {
    type Err = CheckpointError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = |(height, block_id): (&str, &str)| {
            let height = height.parse().ok().filter(|&height| height > Height(0))?;
            Some(Self { height, block_id: block_id.parse().ok()? })
        };
        let checkpoint = text.split_once(':').and_then(parse_fields);
        checkpoint.ok_or_else(|| CheckpointError::Malformed(text.into()))
    }
}

impl PinnedBlock {
    /// Returns whether a final block confirms the checkpoint, and fails if it contradicts it.
    pub fn check_block(&self, height: Height, block_id: BlockId) -> Result<bool, CheckpointError> {
        if height == self.height && block_id != self.block_id {
            let expected = self.block_id;
            return Err(CheckpointError::Contradicted { height, actual: block_id, expected });
        }
        Ok(height == self.height)
    }

    /// Applies [`Self::check_block`] to the block of a final `header` and to its parent.
    pub fn check_header(&self, header: &Header) -> Result<bool, CheckpointError> {
        let parent_height = header.height.get_previous().unwrap_or_default();
        Ok(self.check_block(parent_height, header.parent_id)?
            || self.check_block(header.height, header.compute_id())?)
    }
}
