//! Checks every output of every node against what the whole network has done.
//!
//! The rules are restated here and not imported, so that a defect in the production code cannot
//! also disable its check.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_consensus::{
    Artifact, HeightContext, Input, Message, Proposal, Replica, SafetyRecord, SigningGroup, Subject,
};
use dervanta_context::describe_tip;
use dervanta_crypto::BlsSignature;
use dervanta_lanes::{self as lanes, LaneEvent, LaneRequest};
use dervanta_membership::Event;
use dervanta_node_core::{
    ConsensusInput, ExecutorInput, Output, PeerMessage, Publication, SafetyLogCommand, StateInputs,
};
use dervanta_overlay::BanCause;
use dervanta_state::State;
use dervanta_types::{
    BlockId, Certificate, Entry, FinalBlock, Height, LaneBatch, LaneBatchId, ProtocolVersion,
    StateStatement, TermId, TransactionId, ValidatorId, ValidatorOperation, View, Vote, VoteKind,
    compute_beacon_message, compute_notarization_message, compute_randomness, select_group_index,
};

use crate::Violation;
use crate::keys::Keys;
use crate::node::Node;
use crate::reference_chain::ReferenceChain;
use crate::workload::Workload;

type Slot = (ValidatorId, Height, View);

pub(crate) struct Checker {
    /// The final chain, executed once more as the reference.
    pub chain: ReferenceChain,
    pub receipt_heights: BTreeMap<TransactionId, Height>,
    pub settled_draw_count: u64,
    /// The highest height whose beacon some node has published.
    pub beacon_height: Height,
    /// Validators that have, or have had, a faulty behaviour.
    pub faulty_ids: BTreeSet<ValidatorId>,
    /// Validators whose log has ever lacked a record without being marked incomplete.
    pub stale_log_ids: BTreeSet<ValidatorId>,
    pub activated_group_count: u64,
    pub slashing_count: u64,
    /// The terms for which a fraud proof has held at a correct node.
    pub fraudulent_terms: BTreeSet<TermId>,
    keys: Keys,
    inputs: Box<dyn StateInputs>,
    /// The context after each block of `chain`, by the height of that block.
    contexts: Vec<HeightContext>,
    beacons: BTreeMap<Height, BlsSignature>,
    committed_ids: BTreeMap<Height, BlockId>,
    certified_votes: BTreeSet<Vote>,
    /// By validator and process.
    unsynced_certificates: BTreeMap<(ValidatorId, u32), Vec<Certificate>>,
    votes: BTreeMap<Slot, Vec<Vote>>,
    proposals: BTreeMap<Slot, Vec<BlockId>>,
    batch_ids: BTreeMap<(TermId, u32), LaneBatchId>,
}

impl Checker {
    pub fn new(keys: &Keys, mut inputs: Box<dyn StateInputs>, genesis_state: State) -> Self {
        Self {
            activated_group_count: 0,
            slashing_count: 0,
            fraudulent_terms: BTreeSet::new(),
            keys: keys.clone(),
            contexts: vec![build_context(&mut *inputs, &genesis_state)],
            inputs,
            beacons: BTreeMap::new(),
            chain: ReferenceChain::new(genesis_state),
            receipt_heights: BTreeMap::new(),
            settled_draw_count: 0,
            beacon_height: Height(0),
            faulty_ids: BTreeSet::new(),
            stale_log_ids: BTreeSet::new(),
            committed_ids: BTreeMap::new(),
            certified_votes: BTreeSet::new(),
            unsynced_certificates: BTreeMap::new(),
            votes: BTreeMap::new(),
            proposals: BTreeMap::new(),
            batch_ids: BTreeMap::new(),
        }
    }

    /// Checks an output of `node` before it takes effect.
    pub fn check_output(
        &mut self,
        workload: &Workload,
        node: &Node,
        output: &Output,
    ) -> Result<(), Violation> {
        let validator = node.id;
        let certificates = self.unsynced_certificates.remove(&(validator, node.start_count));
        (certificates.iter().flatten())
            .try_for_each(|held| self.record_logged_certificate(node, held))?;
        match output {
            _ if node.is_forger() => Ok(()),
            Output::SafetyLog(SafetyLogCommand::Append(
                SafetyRecord::Certificate(certificate)
                | SafetyRecord::NotarizedCertificate(certificate, _),
            )) => self.record_logged_certificate(node, certificate),
            Output::Send {
                message:
                    PeerMessage::Consensus(Message::Artifact(
                        _,
                        Artifact::Certificate(certificate)
                        | Artifact::NotarizedCertificate(certificate, _),
                    )),
                ..
            } => {
                self.check_own_vote(node, certificate)?;
                self.record_certificate(certificate)
            }
            Output::Executor(ExecutorInput::Execute(block)) => {
                self.check_final_block(workload, block)?;
                self.check_own_vote(node, &block.certificate)
            }
            Output::Publication(Publication::Beacon(height, beacon)) => {
                if !self.record_beacon(*height, beacon) {
                    return Err(Violation::ConflictingBeacon { validator, height: *height });
                }
                self.beacon_height = self.beacon_height.max(*height);
                self.check_beacon_release(validator, *height)
            }
            Output::Publication(Publication::StateCertificate(certificate)) => {
                self.check_state(validator, &certificate.statement)
            }
            Output::Consensus(ConsensusInput::Replica(Input::Executed(context))) => {
                self.check_state(validator, &context.parent.statement)
            }
            Output::Consensus(ConsensusInput::Replica(Input::Lane(LaneEvent::BatchVerified(
                id,
                batch,
                _,
            )))) => self.check_lane_batch(*id, batch),
            Output::Executor(ExecutorInput::Evidence(evidence)) => {
                let offender = evidence.offender;
                ensure(self.may_be_slashed(offender), || Violation::CorrectPeerAccused {
                    validator,
                    offender,
                })
            }
            _ if self.faulty_ids.contains(&validator) => Ok(()),
            Output::Send { recipients, message: PeerMessage::Consensus(message) } => {
                self.check_message(node, recipients, message)
            }
            Output::Consensus(ConsensusInput::Replica(Input::Lane(LaneEvent::FraudProven(
                term,
                Some(_),
            )))) => {
                self.fraudulent_terms.insert(*term);
                Ok(())
            }
            Output::Lanes(lanes::Input::Request(LaneRequest::Submit(entries))) => {
                entries.iter().try_for_each(|(_, entry)| check_heartbeat(node, entry))
            }
            Output::BanPeer(peer, cause) => self.check_ban(validator, *peer, cause),
            Output::SafetyLog(SafetyLogCommand::Append(SafetyRecord::MarkedIncomplete))
                if !self.stale_log_ids.contains(&validator) =>
            {
                Err(Violation::FalseRollbackEvidence { validator })
            }
            _ => Ok(()),
        }
    }

    /// A certificate with the node's own vote exists for the network only once that vote is durable.
    fn record_logged_certificate(
        &mut self,
        node: &Node,
        certificate: &Certificate,
    ) -> Result<(), Violation> {
        if self.check_own_vote(node, certificate).is_ok() {
            return self.record_certificate(certificate);
        }
        self.unsynced_certificates
            .entry((node.id, node.start_count))
            .or_default()
            .push(certificate.clone());
        Ok(())
    }

    /// Records the certificates that a start has found in the log of `node`, synced or not.
    pub fn record_recovered_certificates(&mut self, node: &Node) -> Result<(), Violation> {
        node.safety_log.get_synced_records().iter().try_for_each(|record| match record {
            SafetyRecord::Certificate(certificate)
            | SafetyRecord::NotarizedCertificate(certificate, _) => {
                self.record_certificate(certificate)
            }
            _ => Ok(()),
        })
    }

    /// Checks that a `certificate` which leaves `node` holds no vote that its crash could undo.
    fn check_own_vote(&self, node: &Node, certificate: &Certificate) -> Result<(), Violation> {
        let (validator, height) = (node.id, certificate.vote.height);
        let is_unsynced = node.is_vote_unsynced(&certificate.vote)
            && self.is_signer(validator, certificate)
            && !self.may_be_slashed(validator);
        let record = "its vote in a certificate";
        ensure(!is_unsynced, || Violation::UnsyncedRecord { validator, height, record })
    }

    fn is_signer(&self, id: ValidatorId, certificate: &Certificate) -> bool {
        let position = self.get_context(certificate.vote.height).validators.get_position(id);
        position.is_some_and(|position| certificate.signers.contains(position))
    }

    fn may_be_slashed(&self, id: ValidatorId) -> bool {
        self.faulty_ids.contains(&id) || self.stale_log_ids.contains(&id)
    }

    /// No loss of a disk excuses a producer.
    fn check_lane_batch(&mut self, id: LaneBatchId, batch: &LaneBatch) -> Result<(), Violation> {
        let position @ (term, sequence) = (batch.header.term, batch.header.sequence);
        let schedule = self.chain.state.membership.get_lane_schedule();
        let producer = schedule.get_term(term).map(|held| held.producer);
        let Some(producer) = producer.or(term.get_standby_producer()) else {
            return Ok(());
        };
        ensure(
            self.faulty_ids.contains(&producer)
                || *self.batch_ids.entry(position).or_insert(id) == id,
            || Violation::ConflictingBatches { producer, term, sequence },
        )
    }

    /// Checks that `validator` may ban `peer`.
    fn check_ban(
        &self,
        validator: ValidatorId,
        peer: ValidatorId,
        cause: &BanCause,
    ) -> Result<(), Violation> {
        let is_faulty = self.faulty_ids.contains(&validator) || self.faulty_ids.contains(&peer);
        ensure(is_faulty, || Violation::CorrectPeerBanned { validator, peer, cause: cause.clone() })
    }

    /// Checks a state that `validator` has computed.
    pub fn check_state(
        &self,
        validator: ValidatorId,
        statement: &StateStatement,
    ) -> Result<(), Violation> {
        let height = statement.height;
        ensure(
            self.contexts.get(height.to_index()).map(|held| &held.parent.statement)
                == Some(statement),
            || Violation::StateMismatch { validator, height },
        )
    }

    /// Returns whether `node` falls back on a stale log, which the protocol cannot prevent.
    fn may_equivocate(&self, node: &Node) -> bool {
        self.stale_log_ids.contains(&node.id) && !node.get_replica().is_some_and(Replica::is_voting)
    }

    fn check_message(
        &mut self,
        node: &Node,
        recipients: &[ValidatorId],
        message: &Message,
    ) -> Result<(), Violation> {
        match message {
            Message::Vote(vote, _) => self.check_vote(node, *vote, false),
            Message::SampleVote(vote, _) => self.check_vote(node, *vote, true),
            Message::Artifact(_, Artifact::Proposal(proposal)) if proposal.signer == node.id => {
                self.check_proposal(node, proposal)
            }
            Message::Share(subject, _) => self.check_share(node.id, recipients, *subject),
            _ => Ok(()),
        }
    }

    /// A commit vote that `may_be_late` can rest on its own certificate.
    fn check_vote(&mut self, node: &Node, vote: Vote, may_be_late: bool) -> Result<(), Violation> {
        let (validator, Vote { height, view, kind }) = (node.id, vote);
        let may_equivocate = self.may_equivocate(node);
        let earlier_votes = self.votes.entry((validator, height, view)).or_default();
        if earlier_votes.contains(&vote) {
            return Ok(());
        }
        if let Some(&first) = earlier_votes.iter().find(|earlier| is_conflict(earlier.kind, kind))
            && !may_equivocate
        {
            let (first, second) = (Box::new(first), Box::new(vote));
            return Err(Violation::ConflictingVotes { validator, first, second });
        }
        earlier_votes.push(vote);
        check_synced(node, height, "the vote", |record| *record == SafetyRecord::Vote(vote))?;
        match kind {
            VoteKind::Prepare(block_id) => {
                check_synced(node, height, "the prepared block", |record| {
                    matches!(record, SafetyRecord::Block(_, block)
                        if block.header.compute_id() == block_id)
                })?;
                ensure(self.is_justified(height, view, block_id), || Violation::UnjustifiedVote {
                    validator,
                    vote,
                })
            }
            VoteKind::Commit(block_id) => {
                let message = compute_notarization_message(
                    &self.chain.state.chain_id,
                    height,
                    view,
                    &block_id,
                );
                let prepare = Vote { kind: VoteKind::Prepare(block_id), ..vote };
                check_synced(node, height, "the prepare certificate", |record| match record {
                    SafetyRecord::Certificate(certificate) => {
                        (certificate.vote == prepare && view > View(0))
                            || (certificate.vote == vote && may_be_late)
                    }
                    SafetyRecord::NotarizedCertificate(certificate, signature) => {
                        certificate.vote == prepare
                            && self.get_group(height).keys.verify_signature(&message, signature)
                    }
                    _ => false,
                })
            }
            VoteKind::Skip => Ok(()),
        }
    }

    fn is_justified(&self, height: Height, view: View, block_id: BlockId) -> bool {
        for view in (0..view.0).rev().map(View) {
            let is_certified = |kind| self.certified_votes.contains(&Vote { height, view, kind });
            if is_certified(VoteKind::Prepare(block_id)) {
                return true;
            }
            if !is_certified(VoteKind::Skip) {
                return false;
            }
        }
        true
    }

    fn check_proposal(&mut self, node: &Node, proposal: &Proposal) -> Result<(), Violation> {
        let (validator, height, view) = (node.id, proposal.header.height, proposal.view);
        let block_id = proposal.header.compute_id();
        let may_equivocate = self.may_equivocate(node);
        let earlier_ids = self.proposals.entry((validator, height, view)).or_default();
        if earlier_ids.contains(&block_id) {
            return Ok(());
        }
        ensure(earlier_ids.is_empty() || may_equivocate, || Violation::ConflictingProposals {
            validator,
            height,
            view,
        })?;
        earlier_ids.push(block_id);
        let expected_record = SafetyRecord::Proposal(height, view);
        check_synced(node, height, "the proposal", |record| *record == expected_record)
    }

    fn check_share(
        &self,
        validator: ValidatorId,
        recipients: &[ValidatorId],
        subject: Subject,
    ) -> Result<(), Violation> {
        let group_height = match subject {
            Subject::Beacon(height) => {
                self.check_beacon_release(validator, height)?;
                Height(height.0 - 1)
            }
            Subject::State(height) | Subject::Notarization(height, ..) => height,
        };
        let members = &self.get_group(group_height).members;
        match recipients.iter().find(|recipient| !members.contains(recipient)) {
            Some(&recipient) => Err(Violation::ShareLeftGroup { validator, subject, recipient }),
            None => Ok(()),
        }
    }

    /// Returns whether `beacon` is valid, and equals every earlier one of `height`.
    fn record_beacon(&mut self, height: Height, beacon: &BlsSignature) -> bool {
        if let Some(first_beacon) = self.beacons.insert(height, *beacon) {
            return first_beacon == *beacon;
        }
        let HeightContext { parent, parent_group, .. } = self.get_context(height);
        let message =
            compute_beacon_message(&self.chain.state.chain_id, height, parent.beacon.as_ref());
        parent_group.keys.verify_signature(&message, beacon)
    }

    /// The parent of `height` must be final.
    fn get_context(&self, height: Height) -> &HeightContext {
        &self.contexts[height.to_index() - 1]
    }

    /// Returns the group of a height that is final, or whose beacon is published.
    fn get_group(&self, height: Height) -> &SigningGroup {
        if let Some(context) = self.contexts.get(height.to_index()) {
            return &context.parent_group;
        }
        let groups = &self.get_context(height).active_groups;
        let randomness =
            compute_randomness(&self.chain.state.chain_id, Some(&self.beacons[&height]));
        &groups[select_group_index(&randomness, groups.len())]
    }

    fn check_membership_event(&mut self, event: &Event) -> Result<(), Violation> {
        match *event {
            Event::Activated { .. } => self.activated_group_count += 1,
            Event::Slashed { validator, .. } if !self.may_be_slashed(validator) => {
                return Err(Violation::CorrectValidatorSlashed(validator));
            }
            Event::Slashed { .. } => self.slashing_count += 1,
            _ => {}
        }
        Ok(())
    }

    fn check_beacon_release(
        &self,
        validator: ValidatorId,
        height: Height,
    ) -> Result<(), Violation> {
        ensure(
            height == Height(1) || self.committed_ids.contains_key(&Height(height.0 - 1)),
            || Violation::EarlyBeacon { validator, height },
        )
    }

    fn record_certificate(&mut self, certificate: &Certificate) -> Result<(), Violation> {
        self.certified_votes.insert(certificate.vote);
        let Vote { height, kind: VoteKind::Commit(second_id), .. } = certificate.vote else {
            return Ok(());
        };
        let first_id = *self.committed_ids.entry(height).or_insert(second_id);
        ensure(first_id == second_id, || Violation::Fork { height, first_id, second_id })
    }

    fn check_final_block(
        &mut self,
        workload: &Workload,
        final_block: &FinalBlock,
    ) -> Result<(), Violation> {
        let FinalBlock { block, certificate } = final_block;
        let (header, parameters) = (&block.header, self.chain.state.get_parameters().clone());
        let height = header.height;
        let check_field =
            |field, is_valid| ensure(is_valid, || Violation::InvalidFinalBlock { height, field });
        check_field("height", height <= self.chain.get_height().get_next())?;
        let is_certified = certificate.vote.height == height
            && certificate.vote.kind == VoteKind::Commit(header.compute_id())
            && self
                .get_context(height)
                .validators
                .verify_certificate(&self.chain.state.chain_id, certificate);
        check_field("certificate", is_certified)?;
        check_field("body", block.is_body_consistent())?;
        self.record_certificate(certificate)?;
        if height <= self.chain.get_height() {
            return Ok(());
        }
        let parent = describe_tip(&self.chain.state);
        let is_timestamp_valid = parent.time.permits_next_timestamp(
            &parameters,
            ProtocolVersion::from_number(header.version),
            header.timestamp_ms,
        );
        check_field("parent_id", header.parent_id == parent.statement.block_id)?;
        check_field("timestamp_ms", is_timestamp_valid)?;
        check_field("beacon", self.record_beacon(height, &header.beacon))?;
        check_field("parent_state_root", header.parent_state_root == parent.statement.state_root)?;
        check_field("parent_receipt_root", header.parent_receipt_root == parent.receipt_root)?;
        check_field("size", header.sum_body_bytes() <= parameters.max_block_bytes.into())?;
        let schedule = self.chain.state.membership.get_lane_schedule();
        let is_continuous = block.iter_segments().map(|batches| &batches[0].header).all(|first| {
            schedule.find_nameable_term(&parameters, height, first.term).is_some_and(|term| {
                (term.final_batch_count, term.final_tip_id) == (first.sequence, first.previous_id)
            })
        });
        check_field("lanes", is_continuous)?;
        let is_forged = |entry: &Entry| workload.verify_entry(&self.keys, entry).is_none();
        let mut forgeries = Vec::from_iter(block.iter_entries().filter(is_forged));
        // Only `corrupt-copies` forges for an account that changes its key, which voids the entry.
        if self.keys.are_real() && !forgeries.is_empty() {
            let keys = self.chain.state.ledger.get_key_records();
            for LaneBatch { header, payload, .. } in block.lane_batches.iter().map(|batch| &**batch)
            {
                let is_void = |entry: &Entry| matches!(entry, Entry::Account(held) if keys.has_stale_signer(&held.body, header.check_height));
                for entry in payload.iter_entries().filter(is_void) {
                    if let Some(index) = forgeries.iter().position(|held| *held == entry) {
                        forgeries.swap_remove(index);
                    }
                }
            }
        }
        check_field("entry signature", forgeries.is_empty())?;

        let total_coins = self.chain.state.compute_total_coins();
        let output = self.chain.append_block(final_block.clone())?;
        output.events.iter().try_for_each(|event| self.check_membership_event(event))?;
        let results = output.executed_block.results;
        check_field("coin total", self.chain.state.compute_total_coins() == total_coins)?;
        self.contexts.push(build_context(&mut *self.inputs, &self.chain.state));
        self.settled_draw_count += results.settled_draws.len() as u64;
        results.receipts.iter().map(|receipt| receipt.transaction_id).try_for_each(|id| {
            let is_first = self.receipt_heights.insert(id, height).is_none();
            ensure(is_first, || Violation::TransactionReplayed { id, height })
        })
    }
}

fn build_context(inputs: &mut dyn StateInputs, state: &State) -> HeightContext {
    inputs.build_context(state, Height(1)).expect("the genesis is intact")
}

/// Returns whether two different votes of one view are slashable together.
fn is_conflict(first: VoteKind, second: VoteKind) -> bool {
    matches!(first, VoteKind::Prepare(_)) == matches!(second, VoteKind::Prepare(_))
}

fn check_heartbeat(node: &Node, entry: &Entry) -> Result<(), Violation> {
    let Entry::Validator(transaction) = entry else { return Ok(()) };
    if !matches!(transaction.body.operation, ValidatorOperation::Heartbeat { .. }) {
        return Ok(());
    }
    let height = transaction.body.signed_height;
    let is_match = |record: &_| matches!(*record, SafetyRecord::Signed(signed) if signed >= height);
    check_synced(node, height, "the heartbeat", is_match)
}

fn check_synced(
    node: &Node,
    height: Height,
    record: &'static str,
    is_match: impl Fn(&SafetyRecord) -> bool,
) -> Result<(), Violation> {
    ensure(node.safety_log.has_synced_record(is_match), || Violation::UnsyncedRecord {
        validator: node.id,
        height,
        record,
    })
}

fn ensure(condition: bool, create_violation: impl FnOnce() -> Violation) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(create_violation()) }
}
