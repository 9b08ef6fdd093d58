//! Signs every share and vote for every block and view that the node hears of.
//!
//! It does not depend on the replica's height or view, because each side of a partition has its
//! own. A peer on one side gets signatures only for the blocks that its side has shown.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_consensus::{Artifact, GroupRoles, Message, Status, Subject};
use dervanta_crypto::Hash;
use dervanta_types::{
    BlockId, Height, ValidatorId, View, Vote, VoteKind, compute_beacon_message,
    compute_notarization_message,
};
use tracing::info;

use super::environment::{Environment, Round, Selection};
use crate::behaviour::Behaviour;

const MAX_VIEW_COUNT: usize = 64;
const MAX_BLOCK_COUNT_PER_VIEW: usize = 32;
/// Network delays between two sends of a view's signatures.
const RETRY_DELAY_COUNT: u32 = 3;
/// Network delays for which a view is kept after the last message about it.
const RETENTION_DELAY_COUNT: u32 = 8;

#[derive(Default)]
struct ObservedView {
    /// The indices of the sides that have shown each block.
    blocks: BTreeMap<BlockId, BTreeSet<usize>>,
    /// The first notarized block that each side has shown.
    notarized_blocks: BTreeMap<usize, BlockId>,
    last_message_time: Duration,
    next_send_time: Duration,
}

#[derive(Default)]
pub struct UnconditionalSigner {
    views: BTreeMap<(Height, View), ObservedView>,
}

impl UnconditionalSigner {
    pub fn observe_incoming_message(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        message: &Message,
    ) {
        if !env.control.is_enabled(Behaviour::SignEverything) {
            return;
        }
        let side_index = env.control.get_partition().get_side_index(peer);
        if let Message::Status(status) = message {
            self.observe_view(env, status.height, status.view);
            if side_index.is_some() && status.proposal_counts.iter().any(|&count| count > 0) {
                // The peer answers a status that lacks artifacts with all those of its side.
                let request = Status {
                    proposal_counts: Default::default(),
                    notarization_count: 0,
                    ..status.clone()
                };
                env.send_message(&[peer], Message::Status(request));
            }
        }
        self.observe_block(env, side_index, message);
    }

    pub fn observe_outgoing_message(&mut self, env: &Environment, message: &Message) {
        if env.is_own_proposal(message) && env.control.is_enabled(Behaviour::SignEverything) {
            self.observe_block(env, None, message);
        }
    }

    pub fn poll_timers(&mut self, env: &mut Environment, view: View) {
        if !env.control.is_enabled(Behaviour::SignEverything) {
            return self.views.clear();
        }
        self.observe_view(env, env.get_round().context.get_height(), view);
        let (now, delay) = (env.clock.get_time(), env.network_delay);
        self.views
            .retain(|_, observed| now < observed.last_message_time + RETENTION_DELAY_COUNT * delay);
        for (&(height, view), observed) in &mut self.views {
            if observed.next_send_time <= now
                && let Some(round) = env.rounds.get(&height).cloned()
                && let Some(selection) = &round.selection
            {
                observed.next_send_time = now + RETRY_DELAY_COUNT * delay;
                send_beacon_shares(env, &round, selection);
                send_view_signatures(env, selection, height, view, observed);
                env.control.record_action(Behaviour::SignEverything);
            }
        }
    }

    fn observe_view(
        &mut self,
        env: &Environment,
        height: Height,
        view: View,
    ) -> Option<&mut ObservedView> {
        let has_capacity =
            self.views.len() < MAX_VIEW_COUNT || self.views.contains_key(&(height, view));
        let observed = has_capacity.then(|| self.views.entry((height, view)).or_default())?;
        observed.last_message_time = env.clock.get_time();
        Some(observed)
    }

    fn observe_block(&mut self, env: &Environment, side_index: Option<usize>, message: &Message) {
        let (height, view, block_id) = match message {
            Message::Artifact(_, Artifact::Proposal(proposal)) => {
                (proposal.header.height, proposal.view, proposal.header.compute_id())
            }
            Message::Artifact(_, Artifact::Notarization(notarization)) => {
                (notarization.height, notarization.view, notarization.block_id)
            }
            _ => return,
        };
        let Some(observed) = self.observe_view(env, height, view) else { return };
        if let (Some(index), Message::Artifact(_, Artifact::Notarization(_))) =
            (side_index, message)
            && !observed.notarized_blocks.contains_key(&index)
        {
            if observed.notarized_blocks.values().any(|&other_id| other_id != block_id) {
                info!(event = "notarization_split", %height, %view, "two sides notarized different blocks");
            }
            observed.notarized_blocks.insert(index, block_id);
        }
        let is_new = !observed.blocks.contains_key(&block_id);
        if is_new && observed.blocks.len() == MAX_BLOCK_COUNT_PER_VIEW {
            return;
        }
        let side_indices = observed.blocks.entry(block_id).or_default();
        if side_index.is_some_and(|index| side_indices.insert(index)) || is_new {
            observed.next_send_time = Duration::ZERO;
        }
    }
}

/// Signs the beacon of the round's height, and that of the next before the round is final.
fn send_beacon_shares(env: &mut Environment, round: &Round, selection: &Selection) {
    let height = round.context.get_height();
    for (roles, height, previous_beacon) in [
        (&round.parent_roles, height, round.context.parent.beacon.as_ref()),
        (&selection.group_roles, height.get_next(), Some(&selection.beacon)),
    ] {
        let message = compute_beacon_message(&env.chain_id, height, previous_beacon);
        send_share(env, roles, Subject::Beacon(height), &message);
    }
}

fn send_view_signatures(
    env: &mut Environment,
    selection: &Selection,
    height: Height,
    view: View,
    observed: &ObservedView,
) {
    let partition = env.control.get_partition();
    let aggregators = selection.vote_roles.aggregators.get_all_ids();
    send_vote(env, aggregators, Vote { height, view, kind: VoteKind::Skip });
    for (&block_id, side_indices) in &observed.blocks {
        let message = compute_notarization_message(&env.chain_id, height, view, &block_id);
        let subject = Subject::Notarization(height, view, block_id);
        send_share(env, &selection.group_roles, subject, &message);
        let mut recipients = aggregators.to_vec();
        recipients.retain(|&peer| {
            partition.get_side_index(peer).is_none_or(|index| side_indices.contains(&index))
        });
        for kind in [VoteKind::Prepare(block_id), VoteKind::Commit(block_id)] {
            send_vote(env, &recipients, Vote { height, view, kind });
        }
    }
}

fn send_share(env: &mut Environment, roles: &GroupRoles, subject: Subject, message: &Hash) {
    if let Some(share) = roles.group.keys.sign_share(message) {
        let collectors = roles.collectors.get_all_ids();
        env.send_message(collectors, Message::Share(subject, share));
    }
}

fn send_vote(env: &mut Environment, recipients: &[ValidatorId], vote: Vote) {
    let signature = env.sign_vote(&vote.compute_message(&env.chain_id));
    env.send_message(recipients, Message::Vote(vote, signature));
}
