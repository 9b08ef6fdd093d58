//! The host of a replica: polls it, and carries out its actions.

use dervanta_consensus::{Action, Input, Message};
use dervanta_lanes as lanes;
use dervanta_transfer::answer_from_block;
use dervanta_types::{Entry, FinalBlock};
use rand::RngExt;

use super::EventKind;
use crate::keys::Keys;
use crate::node::Machine;
use crate::safety_log::SafetyLog;
use crate::{NodeIndex, Payload, Simulation, Violation};

/// Probability that a poll which writes to a store is followed by a compaction of the safety log.
const COMPACTION_PROBABILITY: f64 = 0.03;

impl Simulation {
    pub(super) fn deliver_input(&mut self, index: NodeIndex, input: Input) {
        if let Some(recorder) = &mut self.recorder {
            recorder.record_input(index, &input);
        }
        let now = self.nodes[index].read_clocks(self.get_time());
        let process = self.get_process(index);
        let input = match &mut process.adversaries {
            Some((adversary, _)) => adversary.filter_input(now, input),
            None => Some(input),
        };
        input.into_iter().for_each(|input| process.replica.handle_input(now, input));
        self.schedule_poll(index, Machine::Replica);
    }

    pub(super) fn poll_replica(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let time = self.get_time();
        let now = self.nodes[index].read_clocks(time);
        let process = self.get_process(index);
        let mut actions = process.replica.poll_actions(now);
        let mut deadline = process.replica.get_next_deadline();
        if let Some((adversary, _)) = &mut process.adversaries {
            actions = adversary.filter_actions(&process.replica, now, actions);
            deadline = deadline.into_iter().chain(adversary.get_next_deadline()).min();
        }
        let crash_probability = process.crash_probability;
        self.set_deadline(index, Machine::Replica, deadline);

        let has_write =
            actions.iter().any(|action| matches!(action, Action::AppendSafetyRecord(_)));
        let is_crashing =
            has_write && crash_probability.is_some_and(|chance| self.random.random_bool(chance));
        if is_crashing {
            actions.truncate(self.random.random_range(0..=actions.len()));
        }
        for action in actions {
            self.checker.check_action(&self.workload, &self.nodes[index], &action)?;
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
        Ok(())
    }

    fn perform_action(&mut self, index: NodeIndex, action: Action) {
        match action {
            Action::Send { recipients, message } => {
                self.send_message(index, &recipients, Payload::Consensus(message))
            }
            Action::ServeBlock { peer, request } => {
                let block = self.nodes[index].block_store.get_block(request.get_height());
                let message = Message::BlockResponse(answer_from_block(block, request));
                self.send_message(index, &[peer], Payload::Consensus(message));
            }
            Action::SetNeighbours(peers) => {
                self.set_persistent_peers(index, Machine::Replica, peers)
            }
            Action::AppendSafetyRecord(record) => {
                self.trace_event(format_args!("node {index} appends {record:?}"));
                self.nodes[index].safety_log.append_record(record);
            }
            Action::SyncSafetyLog => self.nodes[index].safety_log.sync_records(),
            Action::VerifyBatch { height, reference, batch } => {
                let is_valid = self.workload.verify_batch(&self.keys, &batch);
                self.push_answer(index, Input::BatchVerified { height, reference, is_valid });
            }
            Action::Lane(request) => self.deliver_lane_input(index, lanes::Input::Request(request)),
            Action::CombineShares(job) => {
                self.push_answer(index, Input::SharesCombined(job.combine_shares()));
            }
            Action::Execute(block) => {
                self.push_host_event(index, EventKind::Execute(Box::new(block)))
            }
            Action::PublishStateCertificate(certificate) => {
                self.store_certificate(index, &certificate)
            }
            // Sends dial on demand, and the replica itself ignores a banned peer.
            Action::PrepareLinks(_)
            | Action::PrepareShareChecks(_)
            | Action::PrepareExecution(_)
            | Action::BanPeer { .. }
            | Action::PublishBeacon(..)
            | Action::ReportEvidence(_) => {}
        }
    }

    pub(super) fn execute_block(
        &mut self,
        index: NodeIndex,
        block: FinalBlock,
    ) -> Result<(), Violation> {
        let height = block.get_height();
        // A snapshot may have overtaken the block.
        if height <= self.nodes[index].block_store.get_height() {
            return Ok(());
        }
        self.trace_event(format_args!("node {index} stores block {height}"));
        let mut included_ids: Vec<_> = (block.block.iter_entries())
            .filter(|entry| {
                matches!(entry, Entry::Validator(_)) || self.workload.item_name_bytes.is_some()
            })
            .map(|entry| entry.compute_id(&self.keys.get_chain_id()))
            .collect();
        let store = &mut self.nodes[index].block_store;
        let results = store.append_block(block)?.executed_block.results;
        included_ids.extend(results.receipts.iter().map(|receipt| receipt.transaction_id));
        if matches!(self.keys, Keys::Real(_)) {
            store.run_maintenance();
        }
        self.report_progress(index, included_ids)
    }

    pub(super) fn push_answer(&mut self, index: NodeIndex, input: Input) {
        self.push_host_event(index, EventKind::Answer(Box::new(input)));
    }
}
