//! Faults of a proposer, a voter, a group member and a relay of consensus messages.

mod environment;
mod participation;
mod proposals;
mod relay;
mod segments;
mod shards;
mod sign_everything;
mod signatures;
mod splits;
mod tickets;

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Action, HeightContext, Input, Message, Now, Replica, ReplicaConfig};
use dervanta_lanes::LaneEvent;

use self::environment::{Envelope, Environment};
use self::proposals::Proposer;
use self::sign_everything::UnconditionalSigner;
use self::signatures::ShareFlood;
use self::splits::ViewSplitter;
use crate::{Control, sync};

/// Passes the inputs and actions of one [`Replica`] through each behaviour.
pub struct ReplicaAdversary {
    env: Environment,
    proposer: Proposer,
    signer: UnconditionalSigner,
    flood: ShareFlood,
    splitter: ViewSplitter,
}

impl ReplicaAdversary {
    /// Takes a copy of the arguments with which the replica starts.
    pub fn new(control: Arc<Control>, config: ReplicaConfig, context: &HeightContext) -> Self {
        let mut env = Environment::new(control, config);
        env.start_height(context);
        let (proposer, signer, flood, splitter) = Default::default();
        Self { env, proposer, signer, flood, splitter }
    }

    /// Returns `input` unless the replica must not see it.
    pub fn filter_input(&mut self, now: Now, mut input: Input) -> Option<Input> {
        let Self { env, proposer, signer, splitter, .. } = self;
        env.clock.set_time(now);
        shards::filter_input(env, &mut input);
        match &input {
            Input::Executed(context) => {
                env.start_height(context);
                proposer.history.prune_batches(&context.lane_schedule);
            }
            Input::Lane(LaneEvent::BatchVerified(id, batch, _)) => {
                proposer.history.add_batch(env, *id, batch)
            }
            // The sum of both sides' votes would be a certificate that neither side can form.
            Input::Message(_, Message::Vote(..)) if env.is_spanning_partition() => return None,
            Input::Message(peer, message)
                if sync::intercept_message(&env.control, *peer, message)
                    || participation::intercept_message(env, *peer, message) =>
            {
                return None;
            }
            Input::Message(peer, message) => {
                signer.observe_incoming_message(env, *peer, message);
                splitter.observe_message(env, *peer, message);
                if proposer.intercept_message(env, *peer, message) {
                    return None;
                }
            }
            _ => {}
        }
        Some(input)
    }

    /// Returns what the host carries out instead of `actions`, after each poll of `replica`.
    pub fn filter_actions(
        &mut self,
        replica: &Replica,
        now: Now,
        actions: Vec<Action>,
    ) -> Vec<Action> {
        let create_action = |Envelope { recipients, message }| Action::Send { recipients, message };
        self.env.clock.set_time(now);
        self.env.clock.clear_deadlines();
        self.env.schedule = replica.get_view_schedule();
        self.splitter.enter_view(replica.get_height(), replica.get_view());
        let mut result = Vec::new();
        for action in actions {
            match &action {
                Action::PublishBeacon(height, beacon) => self.env.record_beacon(*height, *beacon),
                Action::SetNeighbours(peers) => self.env.neighbours.clone_from(peers),
                Action::ServeBlock { .. } if relay::trigger_drop(&self.env) => continue,
                _ => {}
            }
            if let Action::Send { recipients, message } = action {
                let envelopes = self.filter_envelope(Envelope { recipients, message });
                result.extend(envelopes.into_iter().map(create_action));
            } else {
                result.push(action);
            }
        }
        let Self { env, proposer, signer, flood, splitter } = self;
        proposer.propose_early(env, replica.get_view());
        signer.poll_timers(env, replica.get_view());
        flood.poll_timers(env, replica.get_view());
        splitter.poll_timers(env);
        result.extend(env.take_due_messages().map(create_action));
        result
    }

    /// Returns the monotonic time at which a behaviour needs the next poll.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.env.get_next_deadline()
    }

    fn filter_envelope(&mut self, envelope: Envelope) -> Vec<Envelope> {
        let env = &mut self.env;
        if participation::is_liveness_vote(env, &envelope.message) {
            return vec![envelope];
        }
        if participation::trigger_omission(env, &envelope.message) {
            return Vec::new();
        }
        let envelopes = self.proposer.filter_envelope(env, envelope).into_iter();
        envelopes
            .filter_map(|envelope| {
                self.signer.observe_outgoing_message(env, &envelope.message);
                let mut envelope = self.splitter.filter_envelope(env, envelope)?;
                shards::filter_envelope(env, &mut envelope);
                let envelope = signatures::filter_envelope(env, envelope)?;
                relay::filter_envelope(env, &self.proposer, envelope)
            })
            .collect()
    }
}
