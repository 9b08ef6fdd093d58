//! The ways in which a history can be wrong.

use serde::{Deserialize, Serialize};

/// The rule that a history breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// One height has two beacons.
    ConflictingBeacon,
    /// One height has two block IDs or timestamps, or a block does not link to its parent.
    ConflictingBlock,
    /// One height has two state roots.
    ConflictingState,
    /// A beacon is not the selected group's signature.
    InvalidBeacon,
    /// A node returned a block that does not match its hash or its certificate.
    InvalidBlock,
    /// The beacon of a height was public before the previous block was sealed.
    EarlyBeacon,
    /// A height was reported as final, or its successor's beacon was, but it has no final block.
    MissingBlock,
    /// An answer is below `min_height`, or below an earlier answer of the same source.
    HeightRegression,
    /// A node served an old state as current.
    StaleAnswer,
    /// A receipt or a block's receipt root differs from the replay.
    ReceiptMismatch,
    /// A transaction that was reported as expired or refused is in a final block.
    UnexpectedInclusion,
    /// A record or the root of a table differs from the replay.
    RecordMismatch,
    /// The total number of coins differs from that of genesis, or an asset's from its supply.
    CoinsNotConserved,
}

/// One breach of a rule.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{kind:?}: {description}")]
pub struct Violation {
    /// The rule.
    pub kind: ViolationKind,
    /// The sources, heights and values involved.
    pub description: String,
}
