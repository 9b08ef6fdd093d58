//! The host of a replica: delivers its inputs, polls it, and carries out its actions.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use dervanta_consensus::{Action, Candidates, Input, Message, Replica, ReplicaConfig};
use dervanta_crypto::Hash;
use dervanta_types::{Entry, FinalBlock, ValidatorId, is_within_validity_window};
use rand::RngExt;

use super::adversary::AdversaryContext;
use super::network::sample_delay;
use super::node::Process;
use super::safety_log::SafetyLog;
use super::{Envelope, NodeIndex, Simulation, Violation};

/// Probability that a poll which writes to a store is followed by a compaction of the safety log.
const COMPACTION_PROBABILITY: f64 = 0.03;

pub(super) struct Event {
    index: NodeIndex,
    /// The process that the event is for.
    start_count: u32,
    kind: EventKind,
}

enum EventKind {
    Message(ValidatorId, Rc<Message>),
    Answer(Box<Input>),
    Execute(Box<FinalBlock>),
    DetectLinkChanges,
    Poll,
}

impl Simulation {
    /// Starts a node from its disks, unless it is running.
    pub(super) fn start_node(&mut self, index: NodeIndex) {
        let time = self.get_time();
        let node = &mut self.nodes[index];
        if node.process.is_some() {
            return;
        }
        let config = ReplicaConfig {
            chain_id: self.membership.chain_id,
            parameters: self.membership.parameters.clone(),
            local_id: node.id,
            signer: Box::new(self.membership.get_secret(node.id)),
            seed: Hash(self.random.random()),
        };
        node.block_store.reload_ledger();
        let parent = node.block_store.newest_block.clone();
        let overlay = self.membership.create_overlay(node.id, parent.statement.height);
        let context = self.membership.create_context(parent, &node.groups);
        let now = node.read_clocks(time);
        let mut replica = Replica::new(config, node.safety_log.load_state(), context, now);
        replica.handle_input(now, Input::OverlayChanged(overlay));
        node.process = Some(Box::new(Process::new(replica, time)));
        node.start_count += 1;
        self.schedule_poll(index);
        self.schedule_link_detection();
    }

    pub(super) fn crash_node(&mut self, index: NodeIndex) {
        let node = &mut self.nodes[index];
        node.process = None;
        node.safety_log.truncate_unsynced_records(&mut self.random);
        self.schedule_link_detection();
    }

    /// Makes every node notice, after a delay, which of its links have changed.
    pub(super) fn schedule_link_detection(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.schedule_link_event(index));
    }

    pub(super) fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
        let (index, time) = (event.index, self.get_time());
        let node = &mut self.nodes[index];
        let is_current = node.start_count == event.start_count;
        let Some(process) = node.process.as_mut().filter(|_| is_current) else { return Ok(()) };
        if time < process.resume_time {
            self.queue.push_event(process.resume_time - time, event);
            return Ok(());
        }
        match event.kind {
            EventKind::Message(peer, message) => self.receive_message(index, peer, message),
            EventKind::Answer(input) => self.deliver_input(index, *input),
            EventKind::Execute(block) => self.execute_block(index, *block)?,
            EventKind::DetectLinkChanges => self.detect_link_changes(index),
            EventKind::Poll if process.poll_time.is_some_and(|poll_time| poll_time <= time) => {
                self.poll_node(index)?;
            }
            EventKind::Poll => {}
        }
        Ok(())
    }

    pub(super) fn deliver_input(&mut self, index: NodeIndex, input: Input) {
        if let Some(recorder) = &mut self.recorder {
            recorder.record_input(self.queue.get_time(), index, &input);
        }
        let now = self.nodes[index].read_clocks(self.get_time());
        self.get_process(index).replica.handle_input(now, input);
        self.schedule_poll(index);
    }

    fn get_process(&mut self, index: NodeIndex) -> &mut Process {
        self.nodes[index].process.as_mut().expect("only a running node has events and actions")
    }

    fn push_event(&mut self, index: NodeIndex, delay: Duration, kind: EventKind) {
        let start_count = self.nodes[index].start_count;
        self.queue.push_event(delay, Event { index, start_count, kind });
    }

    fn push_answer(&mut self, index: NodeIndex, input: Input) {
        let delay = sample_delay(self.max_host_delay, &mut self.random);
        self.push_event(index, delay, EventKind::Answer(Box::new(input)));
    }

    /// Polls shortly, so that one poll may follow several inputs.
    fn schedule_poll(&mut self, index: NodeIndex) {
        let (time, max_delay) = (self.get_time(), self.max_poll_delay);
        if self.get_process(index).poll_time.is_none_or(|poll_time| poll_time > time + max_delay) {
            let delay = sample_delay(max_delay, &mut self.random);
            self.get_process(index).poll_time = Some(time + delay);
            self.push_event(index, delay, EventKind::Poll);
        }
    }

    fn poll_node(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let time = self.get_time();
        let now = self.nodes[index].read_clocks(time);
        let process = self.get_process(index);
        let mut actions = process.replica.poll_actions(now);
        let deadline = process.replica.get_next_deadline().map(|due| process.start_time + due);
        process.poll_time = deadline;
        let crash_probability = process.crash_probability;
        if std::mem::replace(&mut process.timer_time, deadline) != deadline
            && let Some(deadline) = deadline
        {
            self.push_event(index, deadline - time, EventKind::Poll);
        }

        let has_write =
            actions.iter().any(|action| matches!(action, Action::AppendSafetyRecord(_)));
        let is_crashing =
            has_write && crash_probability.is_some_and(|chance| self.random.random_bool(chance));
        if is_crashing {
            actions.truncate(self.random.random_range(0..=actions.len()));
        }
        for action in actions {
            self.checker.check_action(
                &self.membership,
                &self.workload,
                &self.nodes[index],
                &action,
            )?;
            if let Some(recorder) = &mut self.recorder {
                recorder.record_action(time, index, &action);
            }
            self.perform_action(index, action);
        }
        if is_crashing {
            self.trace_event(format_args!("node {index} crashes during a poll"));
            self.crash_node(index);
            self.start_node(index);
        } else if has_write && self.random.random_bool(COMPACTION_PROBABILITY) {
            let records = self.get_process(index).replica.get_safety_state().to_records();
            self.nodes[index].safety_log = SafetyLog::from_records(records);
        }
        self.run_adversary(index, None);
        Ok(())
    }

    fn perform_action(&mut self, index: NodeIndex, action: Action) {
        match action {
            Action::Send { recipients, message } => self.send_message(index, &recipients, message),
            Action::SendFinalBlock { recipient, height } => {
                if let Some(block) = self.nodes[index].block_store.get_block(height).cloned() {
                    self.send_message(index, &[recipient], Message::FinalBlock(block));
                }
            }
            Action::SetNeighbours(neighbours) => {
                self.get_process(index).neighbours = neighbours;
                self.schedule_link_event(index);
            }
            Action::AppendSafetyRecord(record) => {
                self.trace_event(format_args!("node {index} appends {record:?}"));
                self.nodes[index].safety_log.append_record(record);
            }
            Action::SyncSafetyLog => self.nodes[index].safety_log.sync_records(),
            Action::VerifyBatch { height, reference, batch } => {
                let verify_entry = |entry| self.workload.verify_entry(&self.membership, entry);
                let ids = batch.entries.iter().map(verify_entry).collect();
                self.push_answer(index, Input::BatchVerified { height, reference, ids });
            }
            Action::FilterCandidates { origin, entries } => {
                let candidates = self.filter_candidates(index, entries);
                self.push_answer(index, Input::CandidatesFiltered(origin, candidates));
            }
            Action::CombineShares(job) => {
                self.push_answer(index, Input::SharesCombined(job.combine_shares()));
            }
            Action::Execute(block) => {
                let delay = sample_delay(self.max_host_delay, &mut self.random);
                self.push_event(index, delay, EventKind::Execute(Box::new(block)));
            }
            // Sends dial on demand, and the replica itself ignores a banned peer.
            Action::PrepareLinks(_)
            | Action::PrepareShareChecks(_)
            | Action::BanPeer { .. }
            | Action::PublishBeacon(..)
            | Action::PublishStateCertificate(_)
            | Action::ReportEvidence(_) => {}
        }
    }

    /// A faulty node keeps transactions that are already final, so that blocks hold replays.
    fn filter_candidates(&self, index: NodeIndex, entries: Vec<Entry>) -> Candidates {
        let node = &self.nodes[index];
        let height = node.block_store.get_height().get_next();
        let mut has_forgery = false;
        let filter_entry = |entry: Entry| {
            let id = self.workload.verify_entry(&self.membership, &entry);
            has_forgery |= id.is_none();
            let (id, expiry) = (id?, entry.get_expiry());
            let is_new = is_within_validity_window(expiry, height)
                && !node.block_store.ledger.is_included(&id, expiry);
            (is_new || node.adversary.is_some()).then_some((id, entry))
        };
        let entries = entries.into_iter().filter_map(filter_entry).collect();
        Candidates { entries, has_forgery }
    }

    fn execute_block(&mut self, index: NodeIndex, block: FinalBlock) -> Result<(), Violation> {
        self.trace_event(format_args!("node {index} stores block {}", block.get_height()));
        let padded_ids: Vec<_> = (block.block.iter_transactions())
            .filter(|_| self.workload.item_name_bytes.is_some())
            .map(|transaction| transaction.body.compute_id(&self.membership.chain_id))
            .collect();
        let node = &mut self.nodes[index];
        let results = node.block_store.append_block(&self.membership, block);
        let parent = node.block_store.newest_block.clone();
        self.checker.check_state(node.id, &parent.statement)?;
        let height = parent.statement.height;
        let context = Box::new(self.membership.create_context(parent, &node.groups));
        let receipt_ids = results.receipts.iter().map(|receipt| receipt.transaction_id);
        let included_ids = receipt_ids.chain(padded_ids).collect();
        if height.0.is_multiple_of(self.membership.parameters.epoch_length) {
            let overlay = self.membership.create_overlay(node.id, height);
            self.deliver_input(index, Input::OverlayChanged(overlay));
        }
        self.push_answer(index, Input::Executed { context, included_ids });
        Ok(())
    }

    fn receive_message(&mut self, index: NodeIndex, peer: ValidatorId, message: Rc<Message>) {
        self.trace_event(format_args!("node {index} receives from {peer}: {message:?}"));
        self.run_adversary(index, Some(&message));
        self.deliver_input(index, Input::Message(peer, Rc::unwrap_or_clone(message)));
    }

    /// Sends what a faulty node adds after receiving `message`, or after a poll.
    fn run_adversary(&mut self, index: NodeIndex, message: Option<&Message>) {
        let node = &mut self.nodes[index];
        let (Some(adversary), Some(process)) = (&mut node.adversary, &node.process) else { return };
        let (id, membership) = (node.id, &self.membership);
        let context = AdversaryContext {
            id,
            membership,
            groups: &node.groups,
            block_store: &node.block_store,
        };
        let messages = match (message, process.replica.get_status()) {
            (Some(message), _) => adversary.answer_message(&context, message),
            (None, status) if status.has_beacon => {
                Vec::from_iter(adversary.enter_view(&context, status.height, status.view))
            }
            (None, _) => return,
        };
        for message in messages.into_iter().map(Rc::new) {
            for recipient in (0..self.nodes.len()).filter(|&recipient| recipient != index) {
                self.transmit_message(index, recipient, &message);
            }
        }
    }

    fn send_message(&mut self, sender: NodeIndex, recipients: &[ValidatorId], message: Message) {
        let original = Rc::new(message);
        for &recipient in recipients {
            let node = &self.nodes[sender];
            let message = node.adversary.as_ref().map_or(Some(original.clone()), |adversary| {
                let (id, membership) = (node.id, &self.membership);
                let (groups, block_store) = (&node.groups, &node.block_store);
                let context = AdversaryContext { id, membership, groups, block_store };
                adversary
                    .alter_message(&context, recipient, &original, &mut self.random)
                    .map(Rc::new)
            });
            let Some(message) = message else { continue };
            for recipient in self.iter_instances(recipient) {
                self.transmit_message(sender, recipient, &message);
            }
        }
    }

    fn transmit_message(&mut self, sender: NodeIndex, recipient: NodeIndex, message: &Rc<Message>) {
        let envelope = Envelope { sender, recipient, message };
        for _ in 0..self.network.sample_copy_count(&envelope, &mut self.random) {
            let delay = sample_delay(self.network.quality.max_delay, &mut self.random)
                + self.link_model.reserve_link(&envelope, self.queue.get_time(), &mut self.random);
            let kind = EventKind::Message(self.nodes[sender].id, message.clone());
            self.push_event(recipient, delay, kind);
        }
    }

    /// Returns the nodes that run the validator `id`.
    fn iter_instances(&self, id: ValidatorId) -> impl Iterator<Item = NodeIndex> + use<> {
        std::iter::once(id.to_index()).chain(self.twins.get(&id).copied())
    }

    fn schedule_link_event(&mut self, index: NodeIndex) {
        if let Some(process) = &mut self.nodes[index].process
            && !std::mem::replace(&mut process.has_link_event, true)
        {
            let delay = sample_delay(2 * self.network.quality.max_delay, &mut self.random);
            self.push_event(index, delay, EventKind::DetectLinkChanges);
        }
    }

    /// A link is up at the node that receives on it, so a one-way partition is asymmetric.
    fn detect_link_changes(&mut self, index: NodeIndex) {
        self.get_process(index).has_link_event = false;
        let is_heard = |peer: NodeIndex| {
            self.nodes[peer].process.is_some() && self.network.is_reachable(peer, index)
        };
        let neighbours = self.nodes[index].process.iter().flat_map(|process| &process.neighbours);
        let new_peers: BTreeSet<_> =
            neighbours.copied().filter(|&peer| self.iter_instances(peer).any(is_heard)).collect();
        let old_peers =
            std::mem::replace(&mut self.get_process(index).connected_peers, new_peers.clone());
        for &peer in old_peers.symmetric_difference(&new_peers) {
            let is_connected = new_peers.contains(&peer);
            self.deliver_input(index, Input::LinkChanged { peer, is_connected });
        }
    }
}
