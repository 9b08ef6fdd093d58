//! The messages with which a stalled node asks collectors for their counts.

use dervanta_consensus::{HeldSignatures, RoundProgress};
use dervanta_types::api::{Participation, PauseReason};
use dervanta_types::{Bitmap, Height, View};
use serde::{Deserialize, Serialize};

/// The bit of [`CollectorReport::view`] that marks a node that cannot vote. A new field would be
/// malformed for a release of version 2, which only skips the votes of a report with this bit.
const NON_VOTING_FLAG: u32 = 1 << 31;
/// Like [`NON_VOTING_FLAG`], for a node that lacks the height's beacon.
const NO_BEACON_FLAG: u32 = 1 << 30;
/// Like [`NON_VOTING_FLAG`], for a node that needs a checkpoint.
const SUSPENDED_FLAG: u32 = 1 << 29;
/// The bit of a query's height that asks for [`DiagnosisMessage::Links`]. A release of version 2
/// ignores such a query, and would ban the sender of a new variant.
pub(crate) const LINK_QUERY_FLAG: u64 = 1 << 63;

/// A message about a height that does not become final. It never reaches the replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiagnosisMessage {
    /// Asks a collector whose signatures it holds for a height.
    Query(Height),
    /// Answers [`DiagnosisMessage::Query`]. A node that cannot vote also sends it to its neighbours.
    Report(CollectorReport),
    /// Answers [`DiagnosisMessage::create_link_query`]. A node that has lost half of its row or
    /// column also sends it to its neighbours.
    Links(LinkReport),
}

impl DiagnosisMessage {
    /// Returns the query for a validator's links at `height`.
    pub fn create_link_query(height: Height) -> Self {
        Self::Query(Height(height.0 | LINK_QUERY_FLAG))
    }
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
    /// Its view, with flags in the highest bits. Read it with [`Self::get_view`].
    pub view: View,
    /// The signers that it has heard from.
    pub signatures: HeldSignatures,
}

impl CollectorReport {
    /// Returns the report of a node with `progress` that holds `signatures`.
    pub(crate) fn from_progress(progress: &RoundProgress, signatures: HeldSignatures) -> Self {
        let has_lost_log = progress.participation == Participation::IncompleteLog;
        let flags = if has_lost_log { NON_VOTING_FLAG } else { 0 }
            | if progress.step == PauseReason::Beacon { NO_BEACON_FLAG } else { 0 };
        let view = View(progress.view.0 | flags);
        Self { height: progress.height, view, signatures }
    }

    /// Sets the flags of a node that needs a checkpoint, if `is_suspended` is `true`.
    pub(crate) fn mark_suspension(self, is_suspended: bool) -> Self {
        let flags = if is_suspended { NON_VOTING_FLAG | SUSPENDED_FLAG } else { 0 };
        Self { view: View(self.view.0 | flags), ..self }
    }

    /// Returns the view of the node.
    pub fn get_view(&self) -> View {
        View(self.view.0 & !(NON_VOTING_FLAG | NO_BEACON_FLAG | SUSPENDED_FLAG))
    }

    /// Returns `true` if the node waits for the beacon, and so collects nothing for later steps.
    pub(crate) fn lacks_beacon(&self) -> bool {
        self.view.0 & NO_BEACON_FLAG != 0
    }

    /// Returns `true` if the node neither sends nor collects votes and shares.
    pub(crate) fn is_suspended(&self) -> bool {
        self.view.0 & SUSPENDED_FLAG != 0
    }

    /// Returns `false` if the node needs a checkpoint, or the recovery of its safety log.
    pub(crate) fn can_vote(&self) -> bool {
        self.view.0 & NON_VOTING_FLAG == 0
    }
}
