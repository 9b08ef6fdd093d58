//! Checks the outputs of a step, and delivers each after its delay.

use std::time::Duration;

use dervanta_consensus::{Input, Message};
use dervanta_node_core::{ConsensusInput, Job, Output, PeerMessage, SafetyLogCommand};
use dervanta_types::encoding::{decode, encode};

use super::EventKind;
use crate::network::sample_delay;
use crate::node::Component;
use crate::synthetic_checks::SyntheticChecks;
use crate::{NodeIndex, Simulation, Violation};

/// A snapshot takes up to this many times as long as other work, so that blocks overtake it.
const SNAPSHOT_DELAY_FACTOR: u32 = 64;

impl Simulation {
    /// Ends a step of a node, whose `result` may stop it.
    pub(crate) fn finish_step(
        &mut self,
        index: NodeIndex,
        result: anyhow::Result<()>,
    ) -> Result<(), Violation> {
        let node = &self.nodes[index];
        if node.is_power_loss_armed && node.has_write_failed() {
            self.trace_event(format_args!("node {index} loses power at a write"));
            self.write_fault_count += 1;
            return self.stop_node(index, true);
        }
        if node.process.is_some() {
            self.route_outputs(index)?;
        }
        result.or_else(|error| self.handle_failure(index, &error))
    }

    pub(super) fn route_outputs(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let cpu_delay = self.cpu_model.charge_step(index, self.queue.get_time());
        loop {
            let Some(output) = self.get_process(index).host.outputs.lock().pop_front() else {
                break;
            };
            self.checker.check_output(&self.workload, &self.nodes[index], &output)?;
            self.route_output(index, output, cpu_delay);
        }
        for (thread_index, factor) in [1, SNAPSHOT_DELAY_FACTOR].into_iter().enumerate() {
            let (thread, has_event) = &mut self.get_process(index).threads[thread_index];
            if thread.has_tasks() && !std::mem::replace(has_event, true) {
                let max_delay = factor * self.max_host_delay;
                self.push_event_within(index, max_delay, EventKind::RunTasks(thread_index));
            }
        }
        Ok(())
    }

    /// The padded transactions of a study get no receipt, so their inclusion must end their routing.
    fn add_padded_ids(&self, input: &mut dervanta_lanes::Input) {
        if let dervanta_lanes::Input::Executed { tip, included_ids } = input
            && self.workload.item_name_bytes.is_some()
            && let Some(final_block) = self.get_final_block(tip.height)
        {
            let chain_id = self.keys.get_chain_id();
            included_ids
                .extend(final_block.block.iter_entries().map(|entry| entry.compute_id(&chain_id)));
        }
    }

    fn route_output(&mut self, index: NodeIndex, output: Output, cpu_delay: Duration) {
        let (host_delay, disk_delay) = (self.max_host_delay, self.max_disk_delay);
        if let Output::SafetyLog(SafetyLogCommand::Append(record)) = &output {
            self.trace_event(format_args!("node {index} appends {record:?}"));
        }
        if let Output::Consensus(ConsensusInput::Replica(Input::Executed(context))) = &output {
            let (node, height) = (&mut self.nodes[index], context.parent.statement.height);
            node.installed_snapshot_count += u64::from(height > node.height.get_next());
            node.height = height;
            self.trace_event(format_args!("node {index} reaches height {height}"));
        }
        let (has_real_keys, are_producers_stopped) =
            (self.keys.are_real(), self.are_producers_stopped);
        let process = self.get_process(index);
        match output {
            Output::Send { recipients, message } => {
                self.send_message(index, &recipients, message, cpu_delay)
            }
            Output::SetLinks(owner, peers) => self.set_persistent_peers(index, owner, peers),
            Output::PrepareLinks(peers) => {
                peers.into_iter().for_each(|peer| self.prepare_link(index, peer))
            }
            // Only a faulty peer is banned, and it does more harm connected.
            Output::MeasureRoundTrip(_)
            | Output::SetAddressBook(_)
            | Output::SetValidators(_)
            | Output::BanPeer(..) => {}
            Output::Consensus(
                input @ ConsensusInput::Replica(Input::Lane(_) | Input::OverlayChanged(_)),
            ) => self.deliver_input(index, input),
            Output::Consensus(input) => {
                process.channels.consensus.push_back(input);
                self.push_event_within(index, host_delay, EventKind::ConsensusInput);
            }
            Output::Lanes(mut input) => {
                if let dervanta_lanes::Input::Executed { tip, .. } = &mut input
                    && are_producers_stopped
                {
                    let mut terms = tip.schedule.get_terms().to_vec();
                    terms.retain(|term| term.id.is_standby());
                    tip.schedule = decode(&encode(&terms)).expect("a schedule is a list of terms");
                }
                self.add_padded_ids(&mut input);
                self.deliver_lane_input(index, input)
            }
            Output::Executor(input) => {
                let delay = self.cpu_model.charge_execution(index, self.queue.get_time(), &input)
                    + sample_delay(host_delay, &mut self.random);
                self.get_process(index).channels.executor.push_back(input);
                self.push_event(index, delay, EventKind::ExecutorInput);
            }
            Output::KeySetup(input) if has_real_keys => {
                process.core.key_setup.handle_input(input);
                self.schedule_poll(index, Component::KeySetup);
            }
            Output::KeySetup(_) => {}
            Output::SafetyLog(command) => {
                process.channels.safety_log.push_back(command);
                self.push_event_within(index, disk_delay, EventKind::SafetyLogCommand);
            }
            Output::Publication(publication) => {
                process.channels.publisher.push_back(publication);
                self.push_event_within(index, disk_delay, EventKind::Publication);
            }
            Output::Job(job) => {
                let chain = process.chain.clone();
                let (workload, keys) = (&self.workload, &self.keys);
                let run_job = |job: Job| match has_real_keys {
                    true => job.run_job(&chain.verifier),
                    false => job.run_job(&SyntheticChecks { chain: &chain, workload, keys }),
                };
                let time = self.queue.get_time() + cpu_delay;
                let (result, job_delay) = self.cpu_model.charge_job(index, time, job, run_job);
                let delay = cpu_delay + job_delay + sample_delay(host_delay, &mut self.random);
                self.push_event(index, delay, EventKind::JobResult(Box::new(result)));
            }
            Output::ServeBlock(peer, request) => {
                let message = PeerMessage::Consensus(Message::BlockRequest(request));
                self.deliver_sync_message(index, peer, message).expect("a request is only queued");
            }
            Output::DownloadCheckpoint => self.push_event_within(
                index,
                self.max_checkpoint_delay,
                EventKind::AnswerCheckpointRequest,
            ),
        }
    }
}
