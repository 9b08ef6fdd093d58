//! Faults of an entry node, a producer, and a relay of entries or batches.

mod entries;
mod producer;
mod verdicts;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_lanes::{Action, ChainTip, Content, DataPath, Input, LaneEvent, LaneRequest, Message};
use dervanta_overlay::{Clock, Now, Retry};
use dervanta_types::{ChainId, Entry, TermId, ValidatorId};

use self::entries::EntryFaults;
use self::producer::Producer;
use crate::delay_queue::DelayQueue;
use crate::{Behaviour, Control};

/// `delay-batches` holds a message for this many network delays.
const RELAY_DELAY_COUNT: u32 = 3;

/// What the behaviours of one data path share.
struct Environment {
    control: Arc<Control>,
    chain_id: ChainId,
    tip: ChainTip,
    clock: Clock,
    /// Messages that bypass the filters.
    queue: DelayQueue<Action>,
}

impl Environment {
    fn get_network_delay(&self) -> Duration {
        Duration::from_millis(self.tip.parameters.network_delay_ms)
    }

    fn is_own_term(&self, id: TermId) -> bool {
        self.tip.schedule.get_term(id).is_some_and(|term| term.producer == self.tip.local_id)
    }

    fn send_content(&mut self, mut recipients: Vec<ValidatorId>, content: Content) {
        recipients.retain(|&peer| peer != self.tip.local_id);
        let message = Message { tips: Vec::new(), content };
        self.queue.push_value(Duration::ZERO, Action::Send { recipients, message });
    }
}

/// Passes the inputs and actions of one [`DataPath`] through each behaviour.
pub struct DataPathAdversary {
    env: Environment,
    entries: EntryFaults,
    producer: Producer,
    connected_peers: BTreeSet<ValidatorId>,
    subscription_retry: Retry,
    refused_entries: Vec<Entry>,
}

impl DataPathAdversary {
    /// Takes a copy of the arguments with which the data path starts.
    pub fn new(control: Arc<Control>, chain_id: ChainId, tip: ChainTip) -> Self {
        let (clock, entries, producer, connected_peers, subscription_retry) = Default::default();
        let env = Environment { control, chain_id, tip, clock, queue: DelayQueue::new() };
        Self {
            env,
            entries,
            producer,
            connected_peers,
            subscription_retry,
            refused_entries: Vec::new(),
        }
    }

    /// Passes an entry that admission has refused to the local producer at the next poll.
    pub fn add_refused_entry(&mut self, entry: Entry) {
        self.entries.add_refused_id(entry.compute_id(&self.env.chain_id));
        self.refused_entries.push(entry);
    }

    /// Returns what the data path receives instead of `input`.
    pub fn filter_input(&mut self, mut input: Input) -> Input {
        self.entries.filter_input(&self.env, &mut input);
        verdicts::filter_input(&self.env, &mut input);
        match &input {
            Input::Executed { tip, .. } => self.env.tip = ChainTip::clone(tip),
            Input::LinkChanged { peer, is_connected: true } => {
                _ = self.connected_peers.insert(*peer)
            }
            Input::LinkChanged { peer, .. } => _ = self.connected_peers.remove(peer),
            Input::Request(LaneRequest::SetProposers { proposers, .. }) => {
                self.producer.first_proposer = proposers.first().copied();
            }
            _ => {}
        }
        input
    }

    /// Polls `data_path`, and returns what the host carries out, with the time of the next poll.
    pub fn poll_data_path(
        &mut self,
        data_path: &mut DataPath,
        now: Now,
    ) -> (Vec<Action>, Option<Duration>) {
        if !self.refused_entries.is_empty() {
            let refused_entries = std::mem::take(&mut self.refused_entries);
            data_path.handle_input(now, entries::create_local_forward(&self.env, refused_entries));
        }
        let mut actions = data_path.poll_actions(now);
        // Only the data path knows the standby terms that no block has named.
        self.env.tip.schedule.clone_from(&data_path.get_tip().schedule);
        self.env.clock.set_time(now);
        self.env.clock.clear_deadlines();
        for action in &actions {
            match action {
                Action::Notify(LaneEvent::BatchVerified(id, batch, _)) => {
                    self.producer.add_batch(&self.env, batch);
                    verdicts::send_false_proof(&mut self.env, *id, batch);
                }
                Action::CheckEntries(entries) => self.entries.start_check(entries),
                _ => {}
            }
        }
        actions.retain_mut(|action| match action {
            Action::Send { recipients, message } => self.filter_message(recipients, message),
            Action::ReportEvidence(evidence) => evidence.offender != self.env.tip.local_id,
            _ => true,
        });
        if let Some(input) = self.entries.poll_injection(&mut self.env) {
            data_path.handle_input(now, input);
        }
        self.producer.release_batches(&mut self.env);
        self.subscribe_everywhere();
        actions.extend(self.env.queue.take_due_values(now.monotonic));
        let Environment { queue, clock, .. } = &self.env;
        let deadlines =
            [data_path.get_next_deadline(), queue.get_next_deadline(), clock.get_next_deadline()];
        (actions, deadlines.into_iter().flatten().min())
    }

    /// Changes an outgoing message, and returns whether it leaves now.
    fn filter_message(&mut self, recipients: &mut Vec<ValidatorId>, message: &mut Message) -> bool {
        let env = &mut self.env;
        message.tips.retain(|tip| !self.producer.is_withheld((tip.term, tip.sequence)));
        let (position, payload) = match &mut message.content {
            Content::Push(batch) | Content::Response(batch) => {
                ((batch.header.term, batch.header.sequence), Some(&batch.payload))
            }
            Content::Stripe(stripe) | Content::RelayedStripe(stripe) => {
                ((stripe.term, stripe.sequence), None)
            }
            Content::Equivocation(batches) => return !env.is_own_term(batches[0].0.term),
            Content::Forward { entries, .. } => {
                entries::append_forgeries(env, entries);
                return true;
            }
            _ => return true,
        };
        if env.is_own_term(position.0) {
            self.producer.filter_recipients(env, position, recipients);
            return !recipients.is_empty();
        }
        // A gateway cannot read a stripe, so a censor drops them all.
        let may_be_censored = payload
            .is_none_or(|batch| env.control.is_any_censored(&Vec::from_iter(batch.iter_entries())));
        if (may_be_censored && env.control.trigger_action(Behaviour::Censor))
            || env.control.trigger_action(Behaviour::WithholdBatches)
            || env.control.trigger_action(Behaviour::DropRelay)
        {
            return false;
        }
        let is_delayed = env.control.trigger_action(Behaviour::DelayBatches);
        if is_delayed {
            let due_time = env.clock.get_time() + RELAY_DELAY_COUNT * env.get_network_delay();
            let action = Action::Send { recipients: recipients.clone(), message: message.clone() };
            env.queue.push_value(due_time, action);
        }
        !is_delayed
    }

    fn subscribe_everywhere(&mut self) {
        let (interval, env) = (self.env.get_network_delay(), &mut self.env);
        if env.control.is_enabled(Behaviour::SubscribeAll)
            && self.subscription_retry.poll_attempt(&mut env.clock, interval).is_some()
        {
            env.control.record_action(Behaviour::SubscribeAll);
            env.send_content(
                self.connected_peers.iter().copied().collect(),
                Content::Subscription(u8::MAX),
            );
        }
    }
}
