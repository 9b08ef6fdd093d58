//! The lane component: feeds the data path and carries out its actions.

use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::{Chain, SubmitCallback};
use dervanta_crypto::Hash;
use dervanta_lanes::{Action, ChainTip, DataPath, Input, LaneEvent, LaneRequest};
use dervanta_types::Entry;
use tracing::info;

use crate::interface::{ExecutorInput, Host, LinkOwner, Output};
use crate::jobs::Job;
use crate::wire::PeerMessage;

/// The data path. The host calls [`Self::poll_data_path`] after any number of inputs, and again at
/// the deadline that it returns.
pub struct LaneDriver {
    chain: Arc<Chain>,
    host: Arc<dyn Host>,
    data_path: DataPath,
    batch_delays: Vec<Duration>,
}

impl LaneDriver {
    pub(crate) fn new(chain: Arc<Chain>, host: Arc<dyn Host>, tip: ChainTip, seed: Hash) -> Self {
        let chain_id = chain.head.get_genesis().chain_id;
        host.get_extension().start_data_path(chain_id, &tip);
        Self {
            chain,
            host,
            data_path: DataPath::new(chain_id, tip, seed),
            batch_delays: Vec::new(),
        }
    }

    /// Handles a message, or an event from another component or from the transport.
    pub fn handle_input(&mut self, input: Input) {
        let input = self.host.get_extension().filter_lane_input(input);
        self.data_path.handle_input(self.chain.head.get_clock().read_now(), input);
    }

    /// Carries out the actions that are due, and returns the monotonic time of the next poll.
    pub fn poll_data_path(&mut self) -> Option<Duration> {
        let now = self.chain.head.get_clock().read_now();
        self.data_path.set_uplink_rate(self.host.get_uplink_bytes_per_second());
        let (actions, deadline) =
            self.host.get_extension().poll_data_path(&mut self.data_path, now);
        self.batch_delays.clear();
        actions.into_iter().for_each(|action| self.perform_action(action));
        deadline
    }

    /// Returns the time from admission to a verified batch of each entry that the last poll found.
    pub fn get_batch_delays(&self) -> &[Duration] {
        &self.batch_delays
    }

    fn perform_action(&mut self, action: Action) {
        let output = match action {
            Action::Send { recipients, message } => {
                Output::Send { recipients, message: PeerMessage::Lane(message) }
            }
            Action::SetLinks(peers) => Output::SetLinks(LinkOwner::DataPath, peers),
            Action::BanPeer { peer, cause } => Output::BanPeer(peer, cause),
            Action::VerifyBatches(batches, slices) => {
                Output::Job(Job::VerifyLaneBatches(batches, slices))
            }
            Action::VerifyEntries(entries) => Output::Job(Job::VerifyEntries(entries)),
            Action::CheckEntries(entries) => {
                Output::Job(Job::CheckEntries(entries, self.data_path.get_tip().height))
            }
            Action::VerifyCandidate(entry) => Output::Job(Job::VerifyCandidate(entry)),
            Action::Notify(event) => {
                self.log_term_start(&event);
                if let LaneEvent::FraudProven(term, Some(sequence)) = event {
                    info!(event = "fraud_proven", %term, sequence, "a lane batch holds an invalid entry");
                }
                return self.host.post_replica_input(dervanta_consensus::Input::Lane(event));
            }
            Action::ReportEvidence(evidence) => Output::Executor(ExecutorInput::Evidence(evidence)),
            Action::ReportStandbyTerm(term) => {
                let producer = self.data_path.get_tip().local_id.0;
                return info!(event = "standby_term_opened", %term, producer, "this validator opened a standby term");
            }
            Action::ReportBatchDelays(delays) => return self.batch_delays.extend(delays),
            Action::SetAdmissionLimit(limit) => {
                if self.chain.mempool.take_retry_refusal() {
                    self.data_path.record_refused_retry();
                }
                return self.chain.mempool.set_admission_limit(limit);
            }
        };
        self.host.post_output(output);
    }

    fn log_term_start(&self, event: &LaneEvent) {
        if let LaneEvent::BatchVerified(id, batch, _) = event
            && batch.header.sequence == 0
            && !batch.header.term.is_standby()
            && let state = self.chain.head.read_state()
            && let Some(term) = state.membership.get_lane_schedule().get_term(batch.header.term)
        {
            let (producer, end_height) = (term.producer.0, term.end_height.0);
            info!(event = "term_started", term = %term.id, producer, end_height, batch = %id, "a lane term started");
        }
    }
}

/// Returns the callback that hands clients' transactions to `post_input`, for a [`LaneDriver`].
pub fn create_submit_callback(
    post_input: impl Fn(Input) + Send + Sync + 'static,
) -> SubmitCallback {
    Box::new(move |transactions| {
        let entries =
            transactions.into_iter().map(|(id, transaction)| (id, Entry::Account(transaction)));
        post_input(Input::Request(LaneRequest::Submit(entries.collect())));
    })
}
