//! Faults that concern the samples of commit votes.

use dervanta_consensus::{Grid, Message};
use dervanta_types::{Bitmap, ValidatorId, VoteKind};

use super::environment::Environment;
use crate::behaviour::Behaviour;

/// `stay-live` sends a commit vote at one in this many heights.
const VOTE_PERIOD: u64 = 8;

/// Returns whether the replica must not see `message`.
pub fn intercept_message(env: &Environment, peer: ValidatorId, message: &Message) -> bool {
    let rival = env.control.get_hidden_validator();
    // A sum without `stated_row` is of its sender's row.
    let is_in_sum = |height, stated_row: Option<u32>, columns: &Bitmap| {
        env.rounds.get(&height).is_some_and(|round| {
            let validators = &round.context.validators;
            let grid = Grid::new(validators.get_ids().len());
            let positions = validators.get_position(peer).zip(validators.get_position(rival));
            positions.is_some_and(|(sender_position, position)| {
                let row = stated_row.map_or(grid.get_row(sender_position), |row| row as usize);
                row == grid.get_row(position) && columns.contains(grid.get_column(position))
            })
        })
    };
    let has_rival = match message {
        Message::Vote(..) | Message::SampleVote(..) => peer == rival,
        Message::RowAggregate { vote, columns, .. } => is_in_sum(vote.height, None, columns),
        // The round of a sampled height is gone, but few positions change with an epoch.
        Message::SampleSum { row, columns, .. } => {
            is_in_sum(env.get_round().context.get_height(), Some(*row), columns)
        }
        _ => return false,
    };
    // A free rider that aggregated votes would add its own to its certificates.
    env.control.trigger_action(Behaviour::FreeRide)
        || (has_rival && env.control.trigger_action(Behaviour::HideVotes))
}

/// Returns whether `message` is a vote that bypasses the other behaviours.
pub fn is_liveness_vote(env: &Environment, message: &Message) -> bool {
    let is_due = match message {
        Message::Vote(vote, _) => {
            matches!(vote.kind, VoteKind::Commit(_))
                && (vote.height.0 + u64::from(env.local_id.0)).is_multiple_of(VOTE_PERIOD)
        }
        // Its primary aggregators have banned it, so only the backups accept its votes.
        Message::SampleVote(..) => env.control.is_enabled(Behaviour::InvalidVotes),
        _ => false,
    };
    is_due && env.control.trigger_action(Behaviour::StayLive)
}

/// Returns whether a free rider saves itself `message`.
pub fn trigger_omission(env: &Environment, message: &Message) -> bool {
    let is_work = match message {
        Message::Artifact(..) => !env.is_own_proposal(message),
        _ => is_signature(message),
    };
    is_work && env.control.trigger_action(Behaviour::FreeRide)
}

/// Returns whether `message` is a share, a vote or a sum of votes.
pub fn is_signature(message: &Message) -> bool {
    use Message::{RowAggregate, SampleSum, SampleVote, Share, Vote};
    matches!(
        message,
        Share(..) | Vote(..) | SampleVote(..) | RowAggregate { .. } | SampleSum { .. }
    )
}
