//! The commitment to a batch, in block headers and in lanes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::BatchId;

/// Names a batch. The size lets a node enforce the block limit before it fetches anything.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct BatchReference {
    /// Hash of the encoded batch.
    pub id: BatchId,
    /// Length of the encoded batch.
    pub size_bytes: u32,
}
