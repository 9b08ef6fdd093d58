//! Decoding of unverified entries with an operation or another name that a later release has added.

use dervanta_types::marketplace::{OtherEntry, TransactionEntry};
use serde::de::DeserializeOwned;

use crate::NodeError;
use crate::node::parse_json;

/// A node's description of an executed transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ExecutedTransaction {
    /// This release knows all its names.
    Known(Box<TransactionEntry>),
    /// It has an operation or another name that a later release has added.
    Other(OtherEntry),
}

impl ExecutedTransaction {
    /// Returns the whole description, unless this release cannot read it.
    pub fn into_known(self) -> Option<TransactionEntry> {
        match self {
            Self::Known(entry) => Some(*entry),
            Self::Other(_) => None,
        }
    }

    pub(crate) fn parse_json(json: &[u8]) -> Result<Self, NodeError> {
        parse_entry(json, Self::Known, Self::Other)
    }
}

/// Parses `json` as a `T`, or passes it to `create_other` if it has a variant that `T` lacks.
pub(crate) fn parse_entry<T: DeserializeOwned, U>(
    json: &[u8],
    create_known: impl FnOnce(T) -> U,
    create_other: impl FnOnce(OtherEntry) -> U,
) -> Result<U, NodeError> {
    match serde_json::from_slice(json) {
        Ok(entry) => Ok(create_known(entry)),
        // The library has no error kind for this cause.
        Err(error) if error.to_string().starts_with("unknown variant") => {
            parse_json(json).map(create_other)
        }
        Err(error) => Err(NodeError::InvalidResponse(error.to_string())),
    }
}
