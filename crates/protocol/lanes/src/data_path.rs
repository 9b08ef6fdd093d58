//! Dispatches inputs to the mempool and to dissemination, and connects the two.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_crypto::Hash;
use dervanta_overlay::{Now, is_guest};
use dervanta_types::{ChainId, ValidatorId};

use crate::capacity::Usage;
use crate::dissemination::{Dissemination, Report};
use crate::environment::{Environment, UploadClass};
use crate::isolation::Isolation;
use crate::mempool::Mempool;
use crate::standby::{LaneFailure, LocalTicket};
use crate::{Action, ChainTip, Content, Input, LaneEvent, LaneRequest, Message};

/// One node's mempool and dissemination.
///
/// The host calls [`handle_input`](Self::handle_input) for each event, and then
/// [`poll_actions`](Self::poll_actions). It also polls at
/// [`get_next_deadline`](Self::get_next_deadline).
pub struct DataPath {
    env: Environment,
    mempool: Mempool,
    dissemination: Dissemination,
    local_ticket: LocalTicket,
    isolation: Isolation,
    links: BTreeSet<ValidatorId>,
    /// Until when a poll omits the mempool's rules, which have had nothing to do.
    mempool_idle_end: Duration,
}

impl DataPath {
    /// Starts at `tip`. `seed` is the source of random choices.
    pub fn new(chain_id: ChainId, tip: ChainTip, seed: Hash) -> Self {
        let env = Environment::new(chain_id, tip, seed);
        let (mempool, dissemination) = (Mempool::new(&env, &seed), Dissemination::new(&env));
        let (local_ticket, isolation, links, mempool_idle_end) = Default::default();
        let mut data_path =
            Self { env, mempool, dissemination, local_ticket, isolation, links, mempool_idle_end };
        data_path.publish_links();
        data_path
    }

    /// Returns the newest state that the host has reported.
    pub fn get_tip(&self) -> &ChainTip {
        &self.env.tip
    }

    /// Applies an event. Its effects come from the next poll.
    pub fn handle_input(&mut self, now: Now, input: Input) {
        let Self { env, mempool, dissemination, .. } = self;
        env.clock.set_time(now);
        let concerns_mempool = match &input {
            Input::Message(_, message) => matches!(message.content, Content::Forward { .. }),
            Input::BatchesVerified(_) | Input::EntriesVerified(_) => false,
            _ => true,
        };
        if concerns_mempool {
            self.mempool_idle_end = Duration::ZERO;
        }
        match input {
            // A message can follow its sender's disconnection, and no later event would remove
            // the state that it creates.
            Input::Message(peer, message)
                if (is_guest(peer) || matches!(message.content, Content::Subscription(_)))
                    && !env.connected_peers.contains(&peer) => {}
            Input::Message(
                peer,
                Message {
                    content: Content::Forward { target, relay_count, check_height, entries },
                    ..
                },
            ) => mempool.handle_forward(env, peer, target, relay_count, check_height, entries),
            Input::Message(peer, message) => {
                self.isolation.record_message(env);
                dissemination.handle_message(env, peer, message);
            }
            Input::LinkChanged { peer, is_connected: true } => _ = env.connected_peers.insert(peer),
            Input::LinkChanged { peer, is_connected: false } => {
                env.connected_peers.remove(&peer);
                dissemination.remove_peer(peer);
                mempool.remove_peer(peer);
            }
            Input::Request(request) => self.handle_request(request),
            Input::BatchesVerified(verdicts) => dissemination.finish_verification(env, &verdicts),
            Input::EntriesVerified(verdicts) => dissemination.finish_proof_checks(env, &verdicts),
            Input::EntriesChecked(verdicts) => mempool.finish_check(env, verdicts),
            Input::CandidateVerified { is_valid } => mempool.finish_verification(is_valid),
            Input::ExecutionStarted(height) => {
                mempool.set_execution_height(height);
            }
            Input::Executed { tip, included_ids } => {
                env.set_tip(*tip);
                env.fallback_relays.remove_expired_peers(env.clock.get_time());
                dissemination.follow_tip(env);
                mempool.follow_tip(env, &included_ids);
                self.publish_links();
            }
        }
    }

    /// Evaluates every rule, and returns the effects since the last poll.
    #[must_use]
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        self.env.clock.set_time(now);
        self.env.clock.clear_deadlines();
        let is_mempool_idle = now.monotonic < self.mempool_idle_end;
        let Self { env, mempool, dissemination, .. } = self;
        if !is_mempool_idle {
            for batch in mempool.produce_batches(env) {
                dissemination.publish_batch(env, batch);
            }
        }
        for report in dissemination.poll_reports(env) {
            let event = match report {
                Report::Verified { id, batch, slices } => {
                    mempool.record_batch(env, &batch);
                    LaneEvent::BatchVerified(id, batch, slices)
                }
                Report::Announced(batch) => {
                    mempool.record_announcement(env, &batch);
                    continue;
                }
                Report::Invalid(term, sequence) => {
                    mempool.record_invalid_batch(term, sequence);
                    continue;
                }
                Report::FraudProven(term, sequence) => {
                    sequence.inspect(|&sequence| mempool.record_invalid_batch(term, sequence));
                    LaneEvent::FraudProven(term, sequence)
                }
                Report::BranchEnded(term) => {
                    mempool.record_equivocation(term);
                    continue;
                }
                Report::Equivocated(term) => LaneEvent::Equivocated(term),
            };
            env.actions.push(Action::Notify(event));
        }
        let awaits_every_batch = mempool.awaits_every_batch(env);
        let is_awaited =
            |env: &_, batch: &_| awaits_every_batch || mempool.has_waiting_entry(env, batch);
        let is_blocking = dissemination.poll_verification(env, is_awaited, awaits_every_batch);
        if !is_mempool_idle {
            self.poll_mempool(!is_blocking);
        }
        self.isolation.report_change(&mut self.env);
        let usage = Usage {
            is_verifying: self.dissemination.verifier.is_active(),
            is_executing: self.mempool.is_executing(&self.env),
            is_uploading: !self.env.may_upload(UploadClass::MeshResponse),
        };
        self.env.capacity.record_usage(now.monotonic, usage);
        std::mem::take(&mut self.env.actions)
    }

    /// Moves entries and opens a standby term. Most nodes of a large set have no part in either, and
    /// then check the lanes' state only a few times in each network delay.
    fn poll_mempool(&mut self, may_route: bool) {
        let other_deadline = self.env.clock.get_next_deadline();
        self.env.clock.clear_deadlines();
        let previous_relays = self.env.fallback_relays.peers.clone();
        self.mempool.move_entries(&mut self.env, may_route);
        if self.env.fallback_relays.peers != previous_relays {
            self.publish_links();
        }
        let env = &self.env;
        if let Some(failure) = self.mempool.find_standby_cause(env) {
            self.open_standby_term(failure);
        } else if env.is_large_set()
            && env.clock.get_next_deadline().is_none()
            && !self.mempool.has_entries_or_term(env)
        {
            self.mempool_idle_end = env.get_time() + env.limits.delay / 5;
        }
        if let Some(deadline) = other_deadline {
            self.env.clock.schedule_after(deadline - self.env.get_time());
        }
    }

    /// Sets the rate of the node's uplink, from which the upload budget follows.
    pub fn set_uplink_rate(&mut self, bytes_per_second: u64) {
        self.env.uplink_bytes_per_second = bytes_per_second.max(1);
    }

    /// Records that the last admission limit has refused a client's retry.
    pub fn record_refused_retry(&mut self) {
        self.mempool.record_refused_retry(&self.env);
    }

    /// Returns the monotonic time of the next poll.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.env.clock.get_next_deadline()
    }

    fn open_standby_term(&mut self, failure: LaneFailure) {
        if let Some((id, ticket)) = self.local_ticket.poll_ticket(&mut self.env, |env| {
            // Congestion makes blocks omit lanes too, and standby terms would add to it.
            (failure == LaneFailure::Final && !self.dissemination.is_congested(env))
                || self.dissemination.poll_probe(env)
        }) {
            self.dissemination.spread_ticket(&mut self.env, None, id, ticket);
            self.env.actions.push(Action::ReportStandbyTerm(id));
            self.publish_links();
        }
    }

    fn handle_request(&mut self, request: LaneRequest) {
        let Self { env, mempool, dissemination, .. } = self;
        match request {
            LaneRequest::Submit(entries) => mempool.submit_entries(env, entries),
            LaneRequest::Withdraw(ids) => mempool.withdraw_entries(env, &ids),
            LaneRequest::FetchSegments { segments, holders, is_chosen } => {
                dissemination.verifier.start_assembly();
                for segment in segments {
                    dissemination.fetch_segment(env, segment, &holders, is_chosen);
                }
            }
            LaneRequest::WaiveVerification(segments) => {
                segments.into_iter().for_each(|held| dissemination.waive_verification(env, held));
            }
            LaneRequest::ReportFraud(proof) => dissemination.add_fraud_claim(env, None, proof),
            LaneRequest::RelayFraudProof(term) => dissemination.relay_fraud_proof(env, term),
            LaneRequest::DeferVerification(height) => {
                if height > env.tip.height {
                    dissemination.verifier.start_votes();
                }
            }
            LaneRequest::RestoreBatches(batches) => dissemination.restore_batches(env, batches),
            LaneRequest::SetProposers { height, proposers } => {
                dissemination.verifier.start_view(proposers.contains(&env.tip.local_id));
                mempool.set_proposers(env, height, proposers);
            }
            LaneRequest::SetFenceHeight(height) => mempool.set_fence_height(env, height),
            LaneRequest::SetStandbyHeight(height) => mempool.set_standby_height(height),
            LaneRequest::SetSources(sources) => env.sources = sources,
        }
    }

    /// Keeps open the mesh, the fallback relays, the links between a region's gateways, and a
    /// producer's links to its gateways. A successor thus dials before its term.
    fn publish_links(&mut self) {
        let ChainTip { height, local_id, ref schedule, ref topology, .. } = self.env.tip;
        let mut links = self.env.mesh_peers.clone();
        links.extend(&self.env.fallback_relays.peers);
        for term in schedule.get_terms().iter().filter(|term| height < term.end_height) {
            let gateway_lists = topology.get_gateways(term.id.get_tree_index()).values();
            let is_needed = |ids: &&Vec<_>| term.producer == local_id || ids.contains(&local_id);
            links.extend(gateway_lists.filter(is_needed).flatten());
        }
        links.remove(&local_id);
        if links != self.links {
            self.env.actions.push(Action::SetLinks(links.iter().copied().collect()));
            self.links = links;
        }
    }
}
