//! Views of the height in progress, from which a host explains a pause and detects a flood.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_types::api::{Participation, PauseReason};
use dervanta_types::{
    Bitmap, GroupId, Height, Shards, ValidatorId, View, VoteKind, compute_threshold,
};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::{GroupRoles, Subject};

/// A stalled sender has widened its recipients at least this often.
const COLLECTOR_ATTEMPT: usize = 1;

/// What a replica knows about its own progress.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RoundProgress {
    /// The local validator.
    pub local_id: ValidatorId,
    /// Height in progress.
    pub height: Height,
    /// Current view.
    pub view: View,
    /// The step that would bring the height closest to its end.
    pub step: PauseReason,
    /// Whether the view is too new for the absence of a proposal to mean anything.
    pub is_view_new: bool,
    /// Whether the view timer expired so long ago that a quorum would have ended the view.
    pub is_skip_overdue: bool,
    /// Whether the previous height was decided here as it happened, and not fetched or loaded.
    pub is_live: bool,
    /// Whether no block has been final for the stall timeout.
    pub is_stalled: bool,
    /// Age of the newest final block by the wall clock, and at least `height_duration`.
    pub block_age: Duration,
    /// Monotonic time since the node started the height.
    pub height_duration: Duration,
    /// Time without a final block after which the chain counts as paused.
    pub stall_timeout: Duration,
    /// The newest height whose block named a batch, even one without entries.
    pub nonempty_height: Height,
    /// Whether the node votes.
    pub participation: Participation,
}

/// Who signs for a step, and who sees their signatures.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StepRoles {
    /// The signing group, or `None` for the validator set.
    pub group_id: Option<GroupId>,
    /// In the order of the positions in [`HeldSignatures`].
    pub signers: Vec<ValidatorId>,
    /// The threshold or the quorum.
    pub required_count: usize,
    /// Collectors to which every running signer sends during a stall.
    pub collectors: Vec<ValidatorId>,
}

/// The positions of the signers whose shares and votes a collector holds. It contains no signature,
/// so it cannot help anybody to compute a beacon.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldSignatures {
    /// Shares of the height's beacon.
    pub beacon: Bitmap,
    /// Shares of the block that has the most in the current view.
    pub notarization: Bitmap,
    /// Prepare votes for the block that has the most in the current view.
    pub prepare: Bitmap,
    /// Commit votes in the previous view.
    pub commit: Bitmap,
    /// Skip votes in the current view.
    pub skip: Bitmap,
}

impl Replica {
    /// Describes the height in progress at the time of the last poll.
    pub fn get_progress(&self) -> RoundProgress {
        let (round, timing, now) = (&self.round, &self.env.timing, self.env.clock.get_time());
        let schedule = round.get_slots().map(|slots| slots.schedule);
        let height_duration = now - round.start_time;
        RoundProgress {
            local_id: self.env.local_id,
            height: round.height,
            view: self.get_view(),
            step: self.find_open_step(),
            is_view_new: schedule.is_some_and(|held| now < held.get_hold_deadline(0)),
            is_skip_overdue: !self.is_decided()
                && schedule
                    .is_some_and(|held| now > held.skip_deadline + 2 * timing.retry_interval),
            is_live: round.is_live,
            is_stalled: self.is_stalled(),
            block_age: round.get_parent_age(&self.env).max(height_duration),
            height_duration,
            stall_timeout: timing.stall_timeout,
            nonempty_height: round.nonempty_height,
            participation: self.get_participation(),
        }
    }

    /// Returns the bytes of each peer's messages that were discarded since the last call.
    pub fn take_discarded_bytes(&mut self) -> BTreeMap<ValidatorId, usize> {
        self.deferred.take_discarded_bytes()
    }

    pub(super) fn is_stalled(&self) -> bool {
        let (round, timing) = (&self.round, &self.env.timing);
        let block_age = round.get_parent_age(&self.env);
        // A node that starts during a pause need not wait for a whole stall timeout. The genesis
        // timestamp can precede the launch by any time, so its age shows no pause.
        let is_stall_older =
            !round.is_live && round.height > Height(1) && block_age >= timing.stall_timeout;
        let timeout =
            if is_stall_older { timing.confirmed_stall_timeout } else { timing.stall_timeout };
        self.env.clock.get_time() >= round.start_time + timeout
    }

    /// Returns the roles of `step`, or `None` if it collects no signatures or has no roles yet.
    pub fn get_step_roles(&self, step: PauseReason) -> Option<StepRoles> {
        let describe_group = |GroupRoles { group, collectors, .. }: &GroupRoles| StepRoles {
            group_id: Some(group.id),
            signers: group.members.clone(),
            required_count: compute_threshold(group.members.len()),
            collectors: collectors.list_for_attempt(COLLECTOR_ATTEMPT),
        };
        let (selection, validators) =
            (self.round.selection.as_ref(), &self.round.context.validators);
        match step {
            PauseReason::Beacon => Some(describe_group(&self.round.parent_roles)),
            PauseReason::Notarization => Some(describe_group(&selection?.group_roles)),
            PauseReason::Prepare | PauseReason::Commit | PauseReason::Skip => Some(StepRoles {
                group_id: None,
                signers: validators.get_ids().to_vec(),
                required_count: validators.get_quorum(),
                collectors: selection?.vote_roles.collectors.list_for_attempt(COLLECTOR_ATTEMPT),
            }),
            PauseReason::Proposal
            | PauseReason::BlockDownload
            | PauseReason::LocalWork
            | PauseReason::Lanes
            | PauseReason::CheckpointRequired
            | PauseReason::Other => None,
        }
    }

    /// Returns the verification shards of the height in progress.
    pub fn get_shards(&self) -> &Arc<Shards> {
        &self.round.context.shards
    }

    /// Returns what this node holds as a collector; nothing, if it is none.
    pub fn list_held_signatures(&self) -> HeldSignatures {
        let (shares, votes) = (&self.round.share_collector, &self.round.collector);
        let (view, is_stalled) = (self.get_view(), self.is_stalled());
        HeldSignatures {
            beacon: shares
                .find_most_signers(|subject| *subject == Subject::Beacon(self.round.height)),
            notarization: shares
                .find_most_signers(|subject| matches!(subject, Subject::Notarization(..))),
            prepare: votes.find_most_signers(is_stalled, |vote| {
                vote.view == view && matches!(vote.kind, VoteKind::Prepare(_))
            }),
            commit: votes.find_most_signers(is_stalled, |vote| {
                vote.view.get_next() == view && matches!(vote.kind, VoteKind::Commit(_))
            }),
            skip: votes.find_most_signers(is_stalled, |vote| {
                vote.view == view && vote.kind == VoteKind::Skip
            }),
        }
    }

    fn find_open_step(&self) -> PauseReason {
        let finality = &self.get_height_safety().finality;
        let awaits_commit = finality.get_view().get_previous().is_some_and(|ended| {
            finality.get_prepared_block(ended).is_some() && !finality.is_skipped(ended)
        });
        match self.round.get_slots() {
            _ if self.round.final_block.is_some() => PauseReason::LocalWork,
            _ if self.is_decided() => PauseReason::BlockDownload,
            None => PauseReason::Beacon,
            Some(_) if awaits_commit => PauseReason::Commit,
            Some(slots) if !slots.notarizations.is_empty() => PauseReason::Prepare,
            Some(slots) if slots.ranks.values().any(|slot| slot.get_proposal().is_some()) => {
                PauseReason::Notarization
            }
            Some(_) => PauseReason::Proposal,
        }
    }

    fn get_participation(&self) -> Participation {
        if !self.is_member() {
            Participation::Observer
        } else if self.safety.is_incomplete() {
            Participation::IncompleteLog
        } else if self.is_checkpoint_pending {
            Participation::PendingCheckpoint
        } else if self.fence.is_final() {
            Participation::Voting
        } else if self.fence.is_falling_back() && self.safety.covers_height(self.round.height) {
            Participation::Fallback
        } else {
            Participation::AwaitingFence
        }
    }
}
