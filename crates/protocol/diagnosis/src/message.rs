//! The messages with which a stalled node asks collectors for their counts.

use dervanta_consensus::{HeldSignatures, RoundProgress};
use dervanta_types::api::{Participation, PauseReason};
use dervanta_types::{Bitmap, Height, View};
use serde::{Deserialize, Serialize};

/// A message about a height that does not become final. It never reaches the replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiagnosisMessage {
    /// Asks a collector whose signatures it holds for a height.
    Query(Height),
    /// Answers [`DiagnosisMessage::Query`]. A node that cannot vote also sends it to its neighbours.
    Report(CollectorReport),
    /// Answers [`DiagnosisMessage::LinkQuery`]. A node that has lost half of its row or
    /// column also sends it to its neighbours.
    Links(LinkReport),
    /// Asks a validator for its links at a height.
    LinkQuery(Height),
}

/// One validator's unverifiable claim about its grid neighbours.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    /// The validator's height in progress.
    pub height: Height,
    /// Those that are connected and can vote, by position in its row and then its column.
    pub available_neighbours: Bitmap,
}

/// One collector's unverifiable claim.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectorReport {
    /// The collector's height in progress.
    pub height: Height,
    /// Its view.
    pub view: View,
    /// Whether it needs the recovery of its safety log before it votes.
    pub has_lost_log: bool,
    /// Whether it waits for the beacon, and so collects nothing for later steps.
    pub lacks_beacon: bool,
    /// Whether it needs a checkpoint, and so neither sends nor collects votes and shares.
    pub is_suspended: bool,
    /// The signers that it has heard from.
    pub signatures: HeldSignatures,
}

impl CollectorReport {
    /// Returns the report of a node with `progress` that holds `signatures`.
    pub(crate) fn from_progress(progress: &RoundProgress, signatures: HeldSignatures) -> Self {
        Self {
            height: progress.height,
            view: progress.view,
            has_lost_log: progress.participation == Participation::IncompleteLog,
            lacks_beacon: progress.step == PauseReason::Beacon,
            is_suspended: false,
            signatures,
        }
    }

    /// Returns `false` if the node needs a checkpoint, or the recovery of its safety log.
    pub(crate) fn can_vote(&self) -> bool {
        !self.has_lost_log && !self.is_suspended
    }
}
