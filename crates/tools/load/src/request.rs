//! What a workload or a trace asks the generator to send.

use dervanta_types::{AccountId, Operation};
use serde::{Deserialize, Serialize};

/// An operation with its sender.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Account that signs.
    pub sender: AccountId,
    /// Requested effect.
    pub operation: Operation,
}
