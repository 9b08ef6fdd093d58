//! Runs the components of each node's core at simulated times. It decides nothing for them.

mod lifecycle;
mod links;
mod outputs;

use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use dervanta_chain::TaskThread;
use dervanta_node_core::{ConsensusInput, JobResult, PeerMessage, SafetyLogCommand};
use dervanta_types::{Checkpoint, ValidatorId};
use rand::RngExt;

use crate::network::sample_delay;
use crate::node::{Component, Node, Process};
use crate::{NodeIndex, Simulation, Violation};

pub(crate) struct Event {
    index: NodeIndex,
    /// The process that the event is for.
    start_count: u32,
    kind: EventKind,
}

enum EventKind {
    Message(ValidatorId, Rc<PeerMessage>),
    JobResult(Box<JobResult>),
    Poll(Component),
    DetectLinkChanges,
    AnswerCheckpointRequest,
    /// Runs the tasks of the thread with this index.
    RunTasks(usize),
    // Each of these takes the oldest input of its channel.
    ConsensusInput,
    ExecutorInput,
    SafetyLogCommand,
    Publication,
}

/// A simulated disk is never full.
const FREE_BYTES: u64 = u64::MAX;
const CHANNEL_HAS_INPUT: &str = "each input of a channel has one event";

impl Simulation {
    pub(crate) fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
        use EventKind::{ExecutorInput, Publication, SafetyLogCommand};

        let (index, time) = (event.index, self.get_time());
        let node = &self.nodes[index];
        let is_current = node.start_count == event.start_count;
        let Some(process) = node.process.as_ref().filter(|_| is_current) else { return Ok(()) };
        let resume_time = match event.kind {
            ExecutorInput | SafetyLogCommand | Publication => {
                process.resume_time.max(process.disk_resume_time)
            }
            EventKind::ConsensusInput => process.resume_time.max(process.input_resume_time),
            _ => process.resume_time,
        };
        if resume_time == Duration::MAX {
            self.suspended_events.entry(index).or_default().push(event);
            return Ok(());
        }
        if time < resume_time {
            self.queue.push_event(resume_time - time, event);
            return Ok(());
        }
        if matches!(event.kind, SafetyLogCommand)
            && process.crash_probability.is_some_and(|chance| self.random.random_bool(chance / 2.0))
        {
            return self.restart_during_write(index);
        }
        let _span = tracing::info_span!("node", index).entered();
        let result = self.run_component(index, event.kind);
        self.finish_step(index, result)
    }

    /// An error is that of the node.
    fn run_component(&mut self, index: NodeIndex, kind: EventKind) -> anyhow::Result<()> {
        let Process { core, chain, channels, threads, .. } = self.get_process(index);
        match kind {
            EventKind::Message(peer, message) => self.receive_message(index, peer, message)?,
            EventKind::JobResult(result) => match *result {
                JobResult::Replica(input) => {
                    self.deliver_input(index, ConsensusInput::Replica(input))
                }
                JobResult::Lanes(input) => self.deliver_lane_input(index, input),
            },
            EventKind::Poll(component) => self.poll_component(index, component)?,
            EventKind::DetectLinkChanges => self.detect_link_changes(index),
            EventKind::AnswerCheckpointRequest => {
                let checkpoint = self
                    .find_served_checkpoint()
                    .filter(|_| !self.nodes[index].is_forger())
                    .context("no node serves a checkpoint");
                self.get_process(index).core.sync.handle_checkpoint(checkpoint)?;
                self.schedule_poll(index, Component::Sync);
            }
            EventKind::RunTasks(thread_index) => {
                let (thread, has_event) = &mut threads[thread_index];
                *has_event = false;
                thread.expedite_tasks();
            }
            EventKind::ConsensusInput => {
                let input = channels.consensus.pop_front().expect(CHANNEL_HAS_INPUT);
                self.deliver_input(index, input);
            }
            EventKind::ExecutorInput => {
                let input = channels.executor.pop_front().expect(CHANNEL_HAS_INPUT);
                core.executor.lock().handle_input(input)?;
            }
            EventKind::SafetyLogCommand => self.write_safety_log(index)?,
            EventKind::Publication => {
                let publication = channels.publisher.pop_front().expect(CHANNEL_HAS_INPUT);
                publication.store_and_serve(&chain.head)?;
                self.deliver_input(index, ConsensusInput::Published);
            }
        }
        Ok(())
    }

    fn poll_component(&mut self, index: NodeIndex, component: Component) -> anyhow::Result<()> {
        let (time, Self { nodes, recorder, .. }) = (self.get_time(), &mut *self);
        let process = nodes[index].process.as_mut().expect("only a running node has events");
        if process.poll_times[component as usize].poll_time.is_none_or(|due| due > time) {
            return Ok(());
        }
        let (now, Process { core, chain, history_publisher, history_downloader, .. }) =
            (time - process.start_time, &mut **process);
        let deadline = match component {
            Component::Consensus => core.consensus.poll_replica(|_, _, actions| {
                if let Some(recorder) = recorder {
                    actions.iter().for_each(|action| recorder.record_action(time, index, action));
                }
            }),
            Component::Lanes => core.lanes.poll_data_path(),
            Component::KeySetup => Some(now + core.key_setup.run_step(drop)),
            Component::Sync => Some(core.sync.poll_service()?),
            Component::Scrub => Some(now + core.scrubber.run_step(&chain.stored)?),
            Component::Gaps => Some(now + core.gap_filler.run_step(&chain.stored, now)?),
            Component::HistoryWriter => {
                history_publisher.as_mut().map(|publisher| now + publisher.run_step(chain, now))
            }
            Component::HistoryReader => {
                let Some(downloader) = history_downloader else { return Ok(()) };
                let (update, delay) =
                    downloader.run_step(now, core.sync.find_target(), FREE_BYTES)?;
                update.map_or(Ok(()), |update| update.apply_to(&mut core.executor.lock()))?;
                Some(now + delay)
            }
        };
        self.set_deadline(index, component, deadline);
        Ok(())
    }

    fn write_safety_log(&mut self, index: NodeIndex) -> anyhow::Result<()> {
        let Node { key_disk, safety_log, process: Some(process), .. } = &mut self.nodes[index]
        else {
            unreachable!("only a running node has events");
        };
        let command = process.channels.safety_log.pop_front().expect(CHANNEL_HAS_INPUT);
        let sync_count = key_disk.get_sync_count();
        let report = process.log_writer.run_command(&command)?;
        safety_log.apply_command(command, key_disk.get_sync_count() > sync_count);
        if let Some(report) = report {
            self.deliver_input(index, ConsensusInput::Persisted(report));
        }
        Ok(())
    }

    /// Cuts the power within the next command, or among the messages that it releases.
    fn restart_during_write(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let command = self.get_process(index).channels.safety_log.front();
        let max_write_count =
            if matches!(command, Some(SafetyLogCommand::Compact(..))) { 12 } else { 3 };
        self.nodes[index].key_disk.stop_at_write(self.random.random_range(0..=max_write_count));
        if self.write_safety_log(index).is_ok() {
            let host = self.get_process(index).host.clone();
            let output_count = self.random.random_range(0..=host.outputs.lock().len());
            host.outputs.lock().truncate(output_count);
            self.route_outputs(index)?;
        }
        self.trace_event(format_args!("node {index} crashes at a write of its safety log"));
        self.stop_node(index, true)?;
        self.start_node(index)
    }

    fn receive_message(
        &mut self,
        index: NodeIndex,
        peer: ValidatorId,
        message: Rc<PeerMessage>,
    ) -> anyhow::Result<()> {
        self.trace_event(format_args!("node {index} receives from {peer}: {message:?}"));
        self.cpu_model.charge_message(index, self.queue.get_time());
        if let Some(recorder) = &mut self.recorder {
            recorder.record_message(self.queue.get_time(), index, &message);
        }
        if self.get_process(index).core.consensus.concerns_sync(&message) {
            self.deliver_sync_message(index, peer, PeerMessage::clone(&message))?;
        }
        match Rc::unwrap_or_clone(message) {
            PeerMessage::Lane(message) => {
                self.deliver_lane_input(index, dervanta_lanes::Input::Message(peer, message))
            }
            message => {
                self.get_process(index).core.consensus.handle_message(peer, message);
                self.schedule_poll(index, Component::Consensus);
            }
        }
        Ok(())
    }

    fn deliver_input(&mut self, index: NodeIndex, input: ConsensusInput) {
        self.get_process(index).core.consensus.handle_input(input);
        self.schedule_poll(index, Component::Consensus);
    }

    fn deliver_lane_input(&mut self, index: NodeIndex, input: dervanta_lanes::Input) {
        self.get_process(index).core.lanes.handle_input(input);
        self.schedule_poll(index, Component::Lanes);
    }

    fn deliver_sync_message(
        &mut self,
        index: NodeIndex,
        peer: ValidatorId,
        message: PeerMessage,
    ) -> anyhow::Result<()> {
        self.schedule_poll(index, Component::Sync);
        self.get_process(index).core.sync.handle_message(peer, message)
    }

    /// Returns the newest checkpoint of the running correct nodes, whose URLs every operator trusts.
    pub(crate) fn find_served_checkpoint(&self) -> Option<Checkpoint> {
        let chains = self.iter_correct_nodes().filter_map(|index| self.nodes[index].get_chain());
        let responses =
            chains.filter_map(|chain| chain.create_backend().keys.read_checkpoint().ok());
        responses.map(|response| response.checkpoint).max_by_key(|checkpoint| checkpoint.height)
    }

    pub(crate) fn get_process(&mut self, index: NodeIndex) -> &mut Process {
        self.nodes[index].process.as_mut().expect("only a running node has events and outputs")
    }

    fn push_event(&mut self, index: NodeIndex, delay: Duration, kind: EventKind) {
        let start_count = self.nodes[index].start_count;
        self.queue.push_event(delay, Event { index, start_count, kind });
    }

    fn push_event_within(&mut self, index: NodeIndex, max_delay: Duration, kind: EventKind) {
        let delay = sample_delay(max_delay, &mut self.random);
        self.push_event(index, delay, kind);
    }

    /// Polls shortly, so that one poll may follow several inputs.
    fn schedule_poll(&mut self, index: NodeIndex, component: Component) {
        let (time, max_delay) = (self.get_time(), self.max_poll_delay);
        let poll_time = self.get_process(index).poll_times[component as usize].poll_time;
        if poll_time.is_none_or(|poll_time| poll_time > time + max_delay) {
            let delay = sample_delay(max_delay, &mut self.random);
            self.get_process(index).poll_times[component as usize].poll_time = Some(time + delay);
            self.push_event(index, delay, EventKind::Poll(component));
        }
    }

    /// Schedules the next poll at `deadline`, which is on the process's monotonic clock.
    fn set_deadline(&mut self, index: NodeIndex, component: Component, deadline: Option<Duration>) {
        let (time, process) = (self.get_time(), self.get_process(index));
        let deadline = deadline.map(|due| time.max(process.start_time + due));
        let times = &mut process.poll_times[component as usize];
        times.poll_time = deadline;
        let is_queued = std::mem::replace(&mut times.timer_time, deadline) == deadline;
        if let Some(deadline) = deadline.filter(|&deadline| !is_queued || deadline == time) {
            self.push_event(index, deadline - time, EventKind::Poll(component));
        }
    }
}
