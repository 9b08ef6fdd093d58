//! Faults in what the node passes on for others.

use dervanta_consensus::{Artifact, Input, Message, Route};
use dervanta_types::Entry;

use crate::behaviour::Behaviour;
use crate::environment::{Envelope, Environment};
use crate::proposals::Proposer;

/// `selective-reveal` sends at once to the peers whose ID is a multiple of this.
const REVEAL_ID_STRIDE: u32 = 4;
/// The other peers get the artifact after this many network delays.
const REVEAL_DELAY_COUNT: u32 = 6;
/// `forge-transactions` adds this many entries to each message that it forwards.
const FORGERY_COUNT: u32 = 1000;

/// Returns whether the node drops a message that it would pass on for others.
pub fn trigger_drop(env: &Environment) -> bool {
    env.is_spanning_partition() || env.control.trigger_action(Behaviour::DropRelay)
}

pub fn filter_input(env: &Environment, mut input: Input) -> Option<Input> {
    if let Input::Message(_, Message::Forward { entries, .. }) = &mut input {
        entries.retain(|entry| {
            let Entry::Validator(transaction) = entry else { return true };
            !transaction.body.operation.is_key_setup()
                || !env.control.trigger_action(Behaviour::DkgCensor)
        });
    }
    match &mut input {
        Input::Submitted(entries) if env.control.trigger_action(Behaviour::DropTransactions) => {
            entries.retain(|(_, entry)| matches!(entry, Entry::Validator(_)));
        }
        Input::Message(_, Message::Forward { target, .. })
            if *target != env.local_id && trigger_drop(env) =>
        {
            return None;
        }
        Input::Message(_, Message::Forward { entries, .. })
            if env.control.trigger_action(Behaviour::DropTransactions) =>
        {
            entries.retain(|entry| matches!(entry, Entry::Validator(_)));
        }
        // The sum of both sides' votes would be a certificate that neither side can form.
        Input::Message(_, Message::Vote(..)) if env.is_spanning_partition() => return None,
        _ => {}
    }
    Some(input)
}

pub fn filter_envelope(
    env: &mut Environment,
    proposer: &Proposer,
    mut envelope: Envelope,
) -> Option<Envelope> {
    if let Message::Forward { entries, .. } = &mut envelope.message {
        append_forgeries(env, entries);
    }
    let is_dropped = match &envelope.message {
        // A beacon or state signature is the same on both sides of a partition.
        Message::Artifact(_, Artifact::Beacon(..) | Artifact::State(..)) | Message::Header(_) => {
            env.control.trigger_action(Behaviour::DropRelay)
        }
        Message::Artifact(..) => !env.is_own_offer(&envelope.message) && trigger_drop(env),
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

/// Adds copies of a transaction whose salts differ, so that their signatures are invalid.
fn append_forgeries(env: &Environment, entries: &mut Vec<Entry>) {
    if let Some(Entry::Account(original)) = entries.last().cloned()
        && env.control.trigger_action(Behaviour::ForgeTransactions)
    {
        entries.extend((1..=FORGERY_COUNT).map(|offset| {
            let mut forgery = original.clone();
            forgery.body.salt = forgery.body.salt.wrapping_add(offset);
            Entry::Account(forgery)
        }));
    }
}

/// Reveals a group signature or certificate to a few peers, and tells them not to relay it.
fn reveal_selectively(env: &mut Environment, envelope: Envelope) -> Envelope {
    match &envelope.message {
        Message::Artifact(_, Artifact::Stream(_) | Artifact::Proposal(_)) => envelope,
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
