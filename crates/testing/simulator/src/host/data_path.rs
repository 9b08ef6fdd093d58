//! The host of a data path: polls it, and carries out its actions.

use dervanta_context::find_admission;
use dervanta_crypto::Hash;
use dervanta_lanes::{Action, Admission, EntryVerdict, Input, Payer};
use dervanta_types::{Entry, is_within_validity_window};

use super::EventKind;
use crate::keys::Keys;
use crate::node::{Machine, Process};
use crate::{NodeIndex, Payload, Simulation, Violation};

impl Simulation {
    pub(crate) fn deliver_lane_input(&mut self, index: NodeIndex, mut input: Input) {
        let now = self.nodes[index].read_clocks(self.get_time());
        let process = self.get_process(index);
        if let Some((_, adversary)) = &mut process.adversaries {
            input = adversary.filter_input(input);
        }
        process.data_path.handle_input(now, input);
        self.schedule_poll(index, Machine::DataPath);
    }

    pub(super) fn poll_data_path(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let now = self.nodes[index].read_clocks(self.get_time());
        let Process { data_path, adversaries, .. } = self.get_process(index);
        let (actions, deadline) = match adversaries {
            Some((_, adversary)) => adversary.poll_data_path(data_path, now),
            None => (data_path.poll_actions(now), data_path.get_next_deadline()),
        };
        self.set_deadline(index, Machine::DataPath, deadline);
        for action in actions {
            self.checker.check_lane_action(&self.nodes[index], &action)?;
            self.perform_lane_action(index, action);
        }
        Ok(())
    }

    fn perform_lane_action(&mut self, index: NodeIndex, action: Action) {
        match action {
            Action::Send { recipients, message } => {
                self.send_message(index, &recipients, Payload::Lane(message))
            }
            Action::SetLinks(peers) => self.set_persistent_peers(index, Machine::DataPath, peers),
            Action::VerifyBatches(batches) => {
                let verdicts = batches
                    .iter()
                    .map(|batch| self.workload.verify_batch(&self.keys, &batch.payload));
                self.push_lane_answer(index, Input::BatchesVerified(verdicts.collect()));
            }
            Action::CheckEntries(entries) => {
                let verdicts = entries.iter().map(|(_, entry)| self.check_entry(index, entry));
                self.push_lane_answer(index, Input::EntriesChecked(verdicts.collect()));
            }
            Action::VerifyCandidate(entry) => {
                let state = &self.nodes[index].block_store.state;
                let is_valid = state.membership.verify_entry(&state.chain_id, &entry).is_ok();
                self.push_lane_answer(index, Input::CandidateVerified { is_valid });
            }
            Action::Notify(event) => {
                self.deliver_input(index, dervanta_consensus::Input::Lane(event))
            }
            // Only a faulty peer is banned, and it is more harmful while it stays connected.
            Action::BanPeer { .. } | Action::ReportEvidence(_) | Action::SetAdmissionLimit(_) => {}
        }
    }

    /// Without real keys, accounts have no allowance, so that the ledger also gets transactions that
    /// cannot pay.
    fn check_entry(&self, index: NodeIndex, entry: &Entry) -> EntryVerdict {
        let Some(id) = self.workload.verify_entry(&self.keys, entry) else {
            return EntryVerdict::Forged;
        };
        let (state, expiry) = (&self.nodes[index].block_store.state, entry.get_expiry());
        if matches!(self.keys, Keys::Real(_)) {
            let admission = find_admission(state, &id, entry, &Hash([index as u8; 32]));
            return admission.map_or(EntryVerdict::Unusable, EntryVerdict::Valid);
        }
        if !is_within_validity_window(expiry, state.tip.height.get_next())
            || state.ledger.is_included(&id, expiry)
        {
            return EntryVerdict::Unusable;
        }
        let (class, index, allowance) = match entry {
            Entry::Account(transaction) => (0, transaction.body.sender.0, u64::MAX),
            Entry::Validator(transaction) => (1, transaction.body.validator.0, 1),
        };
        let payer = Payer { class, index, group_id: None };
        EntryVerdict::Valid(Admission {
            payer,
            cost: 1,
            allowance,
            priority: 0,
            needs_verification: false,
        })
    }

    fn push_lane_answer(&mut self, index: NodeIndex, input: Input) {
        self.push_host_event(index, EventKind::LaneAnswer(Box::new(input)));
    }
}
