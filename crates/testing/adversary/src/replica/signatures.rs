//! Withheld, invalid and excessive shares and votes.

use std::time::Duration;

use dervanta_consensus::{Grid, Message, Subject};
use dervanta_types::{BlockId, Height, View};

use super::environment::{Envelope, Environment};
use super::participation::is_signature;
use crate::behaviour::Behaviour;

const FLOOD_INTERVAL: Duration = Duration::from_millis(20);
const FLOOD_BURST_LENGTH: usize = 40;

pub fn filter_envelope(env: &mut Environment, mut envelope: Envelope) -> Option<Envelope> {
    let control = env.control.clone();
    if is_signature(&envelope.message) && control.trigger_action(Behaviour::Withhold) {
        return None;
    }
    let stated_row = match envelope.message {
        Message::SampleSum { row, .. } => Some(row as usize),
        _ => None,
    };
    match &mut envelope.message {
        Message::Share(_, share) if control.trigger_action(Behaviour::InvalidShares) => {
            *share = env.sample_invalid_signature();
        }
        Message::Vote(_, signature) | Message::SampleVote(_, signature)
            if control.trigger_action(Behaviour::InvalidVotes) =>
        {
            *signature = env.sample_invalid_signature();
        }
        Message::RowAggregate { columns, signature, .. }
        | Message::SampleSum { columns, signature, .. }
            if control.trigger_action(Behaviour::InvalidVotes) =>
        {
            // A collector prefers the largest aggregate of a row, so this one claims the whole row.
            let validators = &env.get_round().context.validators;
            let grid = Grid::new(validators.get_ids().len());
            let row = stated_row.unwrap_or(grid.get_row(validators.get_position(env.local_id)?));
            *columns = (0..grid.iter_row(row).len()).collect();
            *signature = env.sample_invalid_signature();
        }
        _ => return Some(envelope),
    }
    // The other peers do not ban the node, and so take its correct votes.
    if control.is_enabled(Behaviour::StayLive) {
        envelope.recipients.retain(|peer| !peer.0.is_multiple_of(3));
    }
    Some(envelope)
}

/// Sends each collector 2,000 shares a second, for invented blocks of this and later views. No
/// such block reaches a threshold, so no collector verifies a share.
#[derive(Default)]
pub struct ShareFlood {
    next_burst_time: Duration,
    last_burst_view: Option<(Height, View)>,
}

impl ShareFlood {
    pub fn poll_timers(&mut self, env: &mut Environment, view: View) {
        let round = env.get_round();
        let Some(selection) = &round.selection else { return };
        if !env.control.is_enabled(Behaviour::ShareFlood)
            || !env.clock.has_reached(self.next_burst_time)
        {
            return;
        }
        let current_view = Some((round.context.get_height(), view));
        let is_repeat = std::mem::replace(&mut self.last_burst_view, current_view) == current_view;
        if is_repeat && !env.control.is_flooding() {
            return;
        }
        env.control.record_action(Behaviour::ShareFlood);
        self.next_burst_time = env.clock.schedule_after(FLOOD_INTERVAL);
        let (height, share) = (round.context.get_height(), env.sample_invalid_signature());
        let collectors = selection.group_roles.collectors.get_primary_ids();
        for index in 0..FLOOD_BURST_LENGTH {
            let block_id = BlockId(env.sample_hash().0);
            let subject = match index % 4 {
                0 => Subject::Notarization(height, view, block_id),
                1 => Subject::Notarization(height, view.get_next(), block_id),
                2 => Subject::Notarization(height.get_next(), View(0), block_id),
                _ => Subject::Notarization(height.get_next().get_next(), View(0), block_id),
            };
            env.send_message(collectors, Message::Share(subject, share));
        }
    }
}
