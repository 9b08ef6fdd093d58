//! Passes the node's inputs and actions through each behaviour.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use dervanta_api::Backend;
use dervanta_consensus::{Action, HeightContext, Input, Now, Replica, ReplicaConfig};
use dervanta_membership::{Identity, Membership};
use dervanta_node::{Extension, PeerMessage};
use dervanta_types::ValidatorTransaction;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::api::FaultyBackend;
use crate::control::Control;
use crate::dkg::FaultyMember;
use crate::environment::{Envelope, Environment};
use crate::proposals::Proposer;
use crate::sign_everything::UnconditionalSigner;
use crate::signatures::ShareFlood;
use crate::{relay, signatures, sync};

/// The resolution of every behaviour's timers.
const TICK_INTERVAL: Duration = Duration::from_millis(20);

struct State {
    env: Environment,
    proposer: Proposer,
    signer: UnconditionalSigner,
    flood: ShareFlood,
}

impl State {
    fn filter_envelope(&mut self, envelope: Envelope) -> Vec<Envelope> {
        let env = &mut self.env;
        let envelopes = self.proposer.filter_envelope(env, envelope).into_iter();
        envelopes
            .filter_map(|envelope| {
                self.signer.observe_outgoing_message(env, &envelope.message);
                let envelope = signatures::filter_envelope(env, envelope)?;
                relay::filter_envelope(env, &self.proposer, envelope)
            })
            .collect()
    }
}

pub struct FaultyExtension {
    control: Arc<Control>,
    identity: Arc<Identity>,
    state: Mutex<Option<State>>,
}

impl FaultyExtension {
    pub fn new(control: Arc<Control>, identity: Identity) -> Self {
        Self { control, identity: Arc::new(identity), state: Mutex::new(None) }
    }

    fn lock_state(&self) -> MappedMutexGuard<'_, State> {
        MutexGuard::map(self.state.lock(), |state| state.as_mut().expect("the replica has started"))
    }
}

impl Extension for FaultyExtension {
    fn start_replica(&self, config: &ReplicaConfig, context: &HeightContext) {
        let mut env = Environment::new(self.control.clone(), self.identity.clone(), config);
        env.start_height(context);
        let (proposer, signer, flood) = Default::default();
        *self.state.lock() = Some(State { env, proposer, signer, flood });
    }

    fn filter_input(&self, now: Now, input: Input) -> Option<Input> {
        let State { env, proposer, signer, .. } = &mut *self.lock_state();
        env.now = now;
        match &input {
            Input::Executed { context, .. } => env.start_height(context),
            Input::Message(peer, message) => {
                signer.observe_incoming_message(env, *peer, message);
                if proposer.intercept_message(env, *peer, message)
                    || sync::intercept_message(env, *peer, message)
                {
                    return None;
                }
            }
            _ => {}
        }
        relay::filter_input(env, input)
    }

    fn filter_actions(&self, replica: &Replica, now: Now, actions: Vec<Action>) -> Vec<Action> {
        let state = &mut *self.lock_state();
        let create_action = |Envelope { recipients, message }| Action::Send { recipients, message };
        state.env.now = now;
        let mut result = Vec::new();
        for action in actions {
            match &action {
                Action::PublishBeacon(height, beacon) => state.env.record_beacon(*height, *beacon),
                Action::SetNeighbours(peers) => state.env.neighbours.clone_from(peers),
                Action::SendFinalBlock { .. } if relay::trigger_drop(&state.env) => continue,
                _ => {}
            }
            if let Action::Send { recipients, message } = action {
                let envelopes = state.filter_envelope(Envelope { recipients, message });
                result.extend(envelopes.into_iter().map(create_action));
            } else {
                result.push(action);
            }
        }
        let State { env, proposer, signer, flood } = state;
        proposer.poll_timers(env, replica.get_view());
        signer.poll_timers(env, replica.get_view());
        flood.poll_timers(env, replica.get_view());
        result.extend(env.take_due_messages().map(create_action));
        result
    }

    fn filter_deadline(&self, deadline: Option<Duration>) -> Option<Duration> {
        let tick_time = self.lock_state().env.now.monotonic + TICK_INTERVAL;
        Some(deadline.map_or(tick_time, |time| time.min(tick_time)))
    }

    fn filter_message<'a>(&self, message: &'a PeerMessage) -> Option<Cow<'a, PeerMessage>> {
        Some(
            sync::falsify_message(&self.control, message)
                .map_or(Cow::Borrowed(message), Cow::Owned),
        )
    }

    fn filter_key_setup(
        &self,
        membership: &Membership,
        transactions: Vec<ValidatorTransaction>,
    ) -> Vec<ValidatorTransaction> {
        let Some(chain_id) = self.state.lock().as_ref().map(|state| state.env.chain_id) else {
            return Vec::new();
        };
        FaultyMember { chain_id, identity: &self.identity, membership }
            .filter_transactions(transactions, |behaviour| self.control.trigger_action(behaviour))
    }

    fn wrap_backend(&self, backend: Arc<dyn Backend>) -> Arc<dyn Backend> {
        Arc::new(FaultyBackend::new(backend, self.control.clone()))
    }
}
