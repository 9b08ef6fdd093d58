//! A node's process: starts its state machines, and delivers their events.

mod data_path;
mod links;
mod local_chain;
mod replica;
mod services;

use std::rc::Rc;
use std::time::Duration;

use dervanta_adversary::{Control, DataPathAdversary, ReplicaAdversary};
use dervanta_consensus::{Input, Replica, ReplicaConfig};
use dervanta_crypto::Hash;
use dervanta_lanes::{self as lanes, DataPath};
use dervanta_types::{FinalBlock, TransactionId, ValidatorId};
use rand::RngExt;

pub(crate) use self::services::Services;
use crate::keys::StateInputs;
use crate::network::sample_delay;
use crate::node::{Machine, Node, Process};
use crate::{Corruption, NodeIndex, Payload, Simulation, Violation};

pub(crate) struct Event {
    index: NodeIndex,
    /// The process that the event is for.
    start_count: u32,
    kind: EventKind,
}

enum EventKind {
    Message(ValidatorId, Rc<Payload>),
    Answer(Box<Input>),
    LaneAnswer(Box<lanes::Input>),
    Execute(Box<FinalBlock>),
    DetectLinkChanges,
    Poll(Machine),
}

impl Simulation {
    /// Starts a node from its disks, unless it is running.
    pub(crate) fn start_node(&mut self, index: NodeIndex) {
        if self.nodes[index].process.is_some() {
            return;
        }
        let (time, config) = (self.get_time(), self.create_config(index));
        let (node, chain_id) = (&mut self.nodes[index], config.chain_id);
        node.block_store.reload_state();
        let mut input_builder = self.keys.create_input_builder(node.id);
        let StateInputs { context, tip, .. } = input_builder.build_inputs(&node.block_store);
        let replica =
            Replica::new(config, node.safety_log.load_state(), context, node.read_clocks(time));
        let data_path = DataPath::new(chain_id, tip, Hash(self.random.random()));
        let services = Services::start(node, &input_builder, &mut self.random);
        node.process =
            Some(Box::new(Process::new(replica, data_path, services, input_builder, time)));
        node.start_count += 1;
        self.start_adversaries(index);
        self.schedule_poll(index, Machine::DataPath);
        self.schedule_poll(index, Machine::Services);
        self.schedule_link_detection();
    }

    /// Attaches the node's behaviours, if it has any, and then reports the overlay.
    pub(crate) fn start_adversaries(&mut self, index: NodeIndex) {
        let config = self.create_config(index);
        let (node, chain_id) = (&mut self.nodes[index], config.chain_id);
        let Some(process) = &mut node.process else { return };
        let StateInputs { context, tip, overlay } =
            process.input_builder.build_inputs(&node.block_store);
        if let Some(Corruption::Adversary(settings)) = &node.corruption {
            let control = process.control.insert(Control::new(self.random.random()));
            control.set_settings(settings.clone());
            process.adversaries = Some((
                ReplicaAdversary::new(control.clone(), config, &context),
                DataPathAdversary::new(control.clone(), chain_id, tip),
            ));
        }
        process.overlay = Some(overlay.clone());
        self.deliver_input(index, Input::OverlayChanged(overlay));
    }

    /// Checks the node's new state, which is from a block or a snapshot, and passes it on.
    fn report_progress(
        &mut self,
        index: NodeIndex,
        included_ids: Vec<TransactionId>,
    ) -> Result<(), Violation> {
        let now = self.nodes[index].read_clocks(self.get_time());
        let Node { id, block_store, process: Some(process), .. } = &mut self.nodes[index] else {
            unreachable!("only a running node advances");
        };
        self.checker.check_state(*id, &block_store.state.get_statement())?;
        process.services.iter_mut().for_each(|services| services.set_store(now, block_store));
        let StateInputs { context, tip, overlay } = process.input_builder.build_inputs(block_store);
        if process.overlay.replace(overlay.clone()).as_ref() != Some(&overlay) {
            self.deliver_input(index, Input::OverlayChanged(overlay));
        }
        self.deliver_lane_input(index, lanes::Input::Executed { tip: Box::new(tip), included_ids });
        self.push_answer(index, Input::Executed(Box::new(context)));
        Ok(())
    }

    pub(crate) fn crash_node(&mut self, index: NodeIndex) {
        let node = &mut self.nodes[index];
        node.process = None;
        node.safety_log.truncate_unsynced_records(&mut self.random);
        self.schedule_link_detection();
    }

    pub(crate) fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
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
            EventKind::LaneAnswer(input) => self.deliver_lane_input(index, *input),
            EventKind::Poll(machine)
                if process.machines[machine as usize].poll_time.is_none_or(|due| due > time) => {}
            EventKind::Poll(Machine::Replica) => self.poll_replica(index)?,
            EventKind::Poll(Machine::DataPath) => self.poll_data_path(index)?,
            EventKind::Poll(Machine::Services) => self.poll_services(index)?,
        }
        Ok(())
    }

    fn create_config(&mut self, index: NodeIndex) -> ReplicaConfig {
        let (chain_id, local_id) = (self.keys.get_chain_id(), self.nodes[index].id);
        let signer = self.keys.create_signer(local_id);
        ReplicaConfig { chain_id, local_id, signer, seed: Hash(self.random.random()) }
    }

    fn receive_message(&mut self, index: NodeIndex, peer: ValidatorId, payload: Rc<Payload>) {
        self.trace_event(format_args!("node {index} receives from {peer}: {payload:?}"));
        if let Some(recorder) = &mut self.recorder {
            recorder.record_payload(index, &payload);
        }
        match Rc::unwrap_or_clone(payload) {
            Payload::Consensus(message) => {
                self.observe_claim(index, &message);
                self.deliver_input(index, Input::Message(peer, message))
            }
            Payload::Sync(message) => self.receive_sync_message(index, peer, message),
            Payload::Lane(message) => {
                self.deliver_lane_input(index, lanes::Input::Message(peer, message))
            }
        }
    }

    fn get_process(&mut self, index: NodeIndex) -> &mut Process {
        self.nodes[index].process.as_mut().expect("only a running node has events and actions")
    }

    fn push_event(&mut self, index: NodeIndex, delay: Duration, kind: EventKind) {
        let start_count = self.nodes[index].start_count;
        self.queue.push_event(delay, Event { index, start_count, kind });
    }

    /// Queues the completion of some work of the host.
    fn push_host_event(&mut self, index: NodeIndex, kind: EventKind) {
        let delay = sample_delay(self.max_host_delay, &mut self.random);
        self.push_event(index, delay, kind);
    }

    /// Polls shortly, so that one poll may follow several inputs.
    fn schedule_poll(&mut self, index: NodeIndex, machine: Machine) {
        let (time, max_delay) = (self.get_time(), self.max_poll_delay);
        let poll_time = self.get_process(index).machines[machine as usize].poll_time;
        if poll_time.is_none_or(|poll_time| poll_time > time + max_delay) {
            let delay = sample_delay(max_delay, &mut self.random);
            self.get_process(index).machines[machine as usize].poll_time = Some(time + delay);
            self.push_event(index, delay, EventKind::Poll(machine));
        }
    }

    /// Schedules the next poll at `deadline`, which is on the process's monotonic clock.
    fn set_deadline(&mut self, index: NodeIndex, machine: Machine, deadline: Option<Duration>) {
        let process = self.get_process(index);
        let deadline = deadline.map(|due| process.start_time + due);
        let state = &mut process.machines[machine as usize];
        state.poll_time = deadline;
        if std::mem::replace(&mut state.timer_time, deadline) != deadline
            && let Some(deadline) = deadline
        {
            self.push_event(index, deadline - self.get_time(), EventKind::Poll(machine));
        }
    }
}
