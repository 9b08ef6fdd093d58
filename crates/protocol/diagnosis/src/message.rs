//! The messages with which a stalled node asks collectors for their counts.

use dervanta_consensus::HeldSignatures;
use dervanta_types::{Height, View};
use serde::{Deserialize, Serialize};

/// A message about a height that does not become final. It never reaches the replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiagnosisMessage {
    /// Asks a collector whose signatures it holds for a height.
    Query(Height),
    /// Answers [`DiagnosisMessage::Query`].
    Report(CollectorReport),
}

/// One collector's unverifiable claim.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectorReport {
    /// The collector's height in progress.
    pub height: Height,
    /// Its view.
    pub view: View,
    /// The signers that it has heard from.
    pub signatures: HeldSignatures,
}
