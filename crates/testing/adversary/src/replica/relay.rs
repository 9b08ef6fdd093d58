//! Faults in what the node passes on for others.

use dervanta_consensus::{Artifact, Message, Route};

use super::environment::{Envelope, Environment};
use super::proposals::Proposer;
use crate::behaviour::Behaviour;

/// `selective-reveal` sends at once to the peers whose ID is a multiple of this.
const REVEAL_ID_STRIDE: u32 = 4;
/// The other peers get the artifact after this many network delays.
const REVEAL_DELAY_COUNT: u32 = 6;

/// Returns whether the node drops a message that it would pass on for others.
pub fn trigger_drop(env: &Environment) -> bool {
    env.is_spanning_partition() || env.control.trigger_action(Behaviour::DropRelay)
}

pub fn filter_envelope(
    env: &mut Environment,
    proposer: &Proposer,
    envelope: Envelope,
) -> Option<Envelope> {
    let is_dropped = match &envelope.message {
        // A beacon or state signature is the same on both sides of a partition.
        Message::Artifact(_, Artifact::Beacon(..) | Artifact::State(..)) | Message::Header(_) => {
            env.control.trigger_action(Behaviour::DropRelay)
        }
        Message::Artifact(..) => !env.is_own_proposal(&envelope.message) && trigger_drop(env),
        Message::RowAggregate { .. } => trigger_drop(env),
        // An aggregator takes one prepare from a voter, and it must be for its own side's block.
        Message::Vote(..) => env.is_spanning_partition(),
        Message::Batch(batch) => {
            env.control.is_enabled(Behaviour::DropRelay)
                && !proposer.is_own_batch(batch)
                && trigger_drop(env)
        }
        _ => false,
    };
    (!is_dropped).then(|| reveal_selectively(env, envelope))
}

/// Reveals a group signature or certificate to a few peers, and tells them not to relay it.
fn reveal_selectively(env: &mut Environment, envelope: Envelope) -> Envelope {
    match &envelope.message {
        Message::Artifact(_, Artifact::Proposal(_)) => envelope,
        Message::Artifact(_, artifact)
            if env.control.trigger_action(Behaviour::SelectiveReveal) =>
        {
            let message = Message::Artifact(Route::Leaf, artifact.clone());
            let (recipients, late_recipients) =
                envelope.recipients.iter().partition(|peer| peer.0 % REVEAL_ID_STRIDE == 0);
            let delay = REVEAL_DELAY_COUNT * env.network_delay;
            env.delay_message(delay, Envelope { recipients: late_recipients, ..envelope });
            Envelope { recipients, message }
        }
        _ => envelope,
    }
}
