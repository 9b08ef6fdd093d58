//! Delays the replica's actions until what they rest on is durable.

use std::collections::VecDeque;

use dervanta_consensus::{Action, Artifact, Message, Subject};
use dervanta_lanes::LaneRequest;
use dervanta_types::ValidatorId;

/// A further message is dropped, as the network may do. Other actions do not accumulate, because
/// the height cannot end meanwhile.
const MAX_HELD_ACTION_COUNT: usize = 4096;

/// Actions that wait for a sync of the safety log, in the order in which the replica took them.
#[derive(Default)]
pub(super) struct HeldActions {
    /// Sequence number of the newest requested sync.
    requested_sequence: u64,
    /// Sequence number of the newest completed sync.
    persisted_sequence: u64,
    /// Each action has the sequence number of the sync before it.
    actions: VecDeque<(u64, Action)>,
}

impl HeldActions {
    /// Starts to hold actions, and returns the sequence number of the sync that releases them.
    pub fn request_sync(&mut self) -> u64 {
        self.requested_sequence += 1;
        self.requested_sequence
    }

    /// Returns the sequence number that [`Self::request_sync`] returns next.
    pub fn get_next_sequence(&self) -> u64 {
        self.requested_sequence + 1
    }

    pub fn is_sync_pending(&self) -> bool {
        self.persisted_sequence < self.requested_sequence
    }

    /// Returns `action` of the validator `local_id` if it may take effect now, and else holds it.
    pub fn admit_action(&mut self, action: Action, local_id: ValidatorId) -> Option<Action> {
        if !self.is_sync_pending() || !needs_durable_log(&action, local_id) {
            return Some(action);
        }
        if self.actions.len() < MAX_HELD_ACTION_COUNT || !matches!(action, Action::Send { .. }) {
            self.actions.push_back((self.requested_sequence, action));
        }
        None
    }

    /// Returns the actions that waited for the syncs up to `sequence`.
    pub fn release_actions(&mut self, sequence: u64) -> Vec<Action> {
        self.persisted_sequence = sequence;
        let count =
            self.actions.partition_point(|(needed_sequence, _)| *needed_sequence <= sequence);
        self.actions.drain(..count).map(|(_, action)| action).collect()
    }
}

/// Returns whether `action` can reveal a logged signature, or rest on one.
///
/// The replica counts its own vote at once. A commit certificate can thus hold a vote that a crash
/// would undo, so neither its block nor a share of the next beacon may leave before the sync.
fn needs_durable_log(action: &Action, local_id: ValidatorId) -> bool {
    match action {
        Action::Send { message, .. } => !is_independent_of_log(message, local_id),
        Action::Lane(
            LaneRequest::Submit(_)
            | LaneRequest::Withdraw(_)
            | LaneRequest::SetFenceHeight(_)
            | LaneRequest::SetStandbyHeight(_),
        )
        | Action::Execute(_) => true,
        Action::Lane(
            LaneRequest::FetchSegments { .. }
            | LaneRequest::WaiveVerification(_)
            | LaneRequest::ReportFraud(_)
            | LaneRequest::RelayFraudProof(_)
            | LaneRequest::DeferVerification(_)
            | LaneRequest::RestoreBatches(_)
            | LaneRequest::SetProposers { .. }
            | LaneRequest::SetSources(_),
        )
        | Action::PublishBeacon(..)
        | Action::ServeBlock { .. }
        | Action::SetNeighbours(_)
        | Action::PrepareLinks(_)
        | Action::BanPeer { .. }
        | Action::AppendSafetyRecord(_)
        | Action::SyncSafetyLog
        | Action::VerifyBatch { .. }
        | Action::VerifySlices(_)
        | Action::CombineShares(_)
        | Action::SearchAggregates(_)
        | Action::PrepareExecution(_)
        | Action::ReportEvidence(_)
        | Action::PublishStateCertificate(_) => false,
    }
}

/// Lists the messages on the critical path that are known to be safe. Any other waits.
fn is_independent_of_log(message: &Message, local_id: ValidatorId) -> bool {
    match message {
        Message::Artifact(_, Artifact::Proposal(proposal)) => proposal.signer != local_id,
        Message::Artifact(
            _,
            Artifact::Notarization(_) | Artifact::State(..) | Artifact::CollectorOffer(_),
        )
        | Message::Share(Subject::State(_), _)
        | Message::HeaderRequest(_)
        | Message::BatchRequest(_) => true,
        _ => false,
    }
}
