//! Heartbeats, and the permission to sign after a start. The rules are in the `fence` module.

use std::time::Duration;

use dervanta_lanes::LaneRequest;
use dervanta_types::{
    Entry, Header, Height, ProtocolVersion, TransactionId, VALIDATOR_TRANSACTION_NAMESPACE,
    ValidatorOperation, ValidatorTransaction, ValidatorTransactionBody,
};

use super::Replica;
use crate::SafetyRecord;

impl Replica {
    /// Returns whether the node may sign votes and proposals now.
    pub(super) fn poll_signing_permission(&mut self) -> bool {
        let stall_timeout = self.get_stall_timeout();
        let proven_height = self.catch_up.take_proven_height();
        self.record_proven_height(proven_height);
        self.is_member()
            && !self.is_checkpoint_pending
            && self.fence.poll_permission(
                self.round.height,
                &self.safety,
                &mut self.env.clock,
                stall_timeout,
                self.env.timing.claim_timeout,
            )
    }

    /// Returns how long the node itself must see no progress before it falls back on its log.
    ///
    /// Most of that wait is for peers that may be ahead. If most neighbours are at this height, and
    /// its parent is older than the stall timeout, the stall was under way before the node started.
    fn get_stall_timeout(&self) -> Duration {
        let timing = &self.env.timing;
        let is_confirmed = self.round.get_parent_age(&self.env) >= timing.stall_timeout
            && 2 * self.round.neighbours_at_height.len() > self.env.count_neighbours();
        if is_confirmed { timing.confirmed_stall_timeout } else { timing.stall_timeout }
    }

    /// Marks the log if the state holds a signature above it. The state may come from the disk or
    /// from a snapshot, so the block with that signature need never pass through the replica.
    pub(super) fn check_log_against_state(&mut self) {
        let context = &self.round.context;
        let position = context.parent_validators.get_position(self.env.local_id);
        let certificate = context.parent.certificate.as_ref();
        let signed_height = match certificate.zip(position) {
            Some((held, position)) if held.signers.contains(position) => held.vote.height,
            _ => context.last_signed_height,
        };
        if !self.fence.is_final() && signed_height > self.safety.get_signed_height() {
            self.handle_missing_record(SafetyRecord::Signed(signed_height));
        }
    }

    /// Lets the node open standby terms from the final `header` on, if that holds a vote of this run.
    /// They then carry the fences while the scheduled producers and the public proposers are silent.
    pub(super) fn permit_standby_terms(&mut self, header: &Header) {
        let Some(certificate) = &header.parent_certificate else { return };
        let (validators, local_id) = (&self.round.context.parent_validators, self.env.local_id);
        if self.fence.is_vote_after_start(certificate.vote.height)
            && !self.safety.is_incomplete()
            && !self.safety.is_recovered()
            && validators
                .get_position(local_id)
                .is_some_and(|position| certificate.signers.contains(position))
        {
            self.env.send_lane_request(LaneRequest::SetStandbyHeight(header.height));
        }
    }

    /// Submits the restart fence until it is final. The first leaves as soon as a peer is ahead, so
    /// that it becomes final while the node catches up.
    pub(super) fn renew_fence(&mut self) {
        let is_due = self.round.selection.is_some()
            || (self.heartbeat.is_none() && self.catch_up.has_claims());
        if is_due && self.overlay.needs_fence && !self.fence.is_final() {
            self.submit_heartbeat();
        }
    }

    /// Attests the time, if the ledger holds a pause that this node has measured.
    pub(super) fn attest_time(&mut self) {
        let (context, now) = (&self.round.context, self.env.clock.get_time());
        // The timestamp of a genesis can be in the future, so it is no lower bound.
        if context.parent.statement.height == Height(0) {
            return;
        }
        let time_ms =
            self.time_witness.record_block(&context.parameters, &context.parent.time, now);
        if let Some(time_ms) = time_ms
            && ProtocolVersion::from_number(context.version).has_time_attestations()
            && self.is_voting()
            && self.replace_heartbeat(ValidatorOperation::create_time_attestation(time_ms))
        {
            self.time_witness.record_attestation(now);
        }
    }

    /// Submits a heartbeat with the nonce of the restart fence.
    pub(super) fn submit_heartbeat(&mut self) {
        self.replace_heartbeat(self.fence.get_heartbeat());
    }

    /// Signs a heartbeat, at most once for each height. It replaces the previous one, once the data
    /// path has had time to try all its routes for that. Returns whether it has signed.
    fn replace_heartbeat(&mut self, operation: ValidatorOperation) -> bool {
        let now = self.env.clock.get_time();
        let is_recent = |(_, renewal_time)| now < renewal_time;
        // The chain admits a joiner on its heartbeat, so one that could not vote sends none.
        let is_withheld = self.is_checkpoint_pending && !self.is_member();
        if is_withheld || self.round.has_heartbeat || self.heartbeat.is_some_and(is_recent) {
            return false;
        }
        self.withdraw_heartbeat();
        self.round.has_heartbeat = true;
        self.persist_record(SafetyRecord::Signed(self.round.height));
        let id = self.submit_operation(operation);
        // One that is signed during catch-up may have expired, so it must not delay the next.
        let is_early = !self.fence.is_final() && self.round.selection.is_none();
        let delay = 2 * self.env.timing.retry_interval * u32::from(!is_early);
        self.heartbeat = Some((id, now + delay));
        true
    }

    /// Signs a validator transaction, and passes it to the data path.
    pub(super) fn submit_operation(&mut self, operation: ValidatorOperation) -> TransactionId {
        let (validator, signed_height) = (self.env.local_id, self.round.height);
        let body = ValidatorTransactionBody { validator, signed_height, operation };
        let id = body.compute_id(&self.env.chain_id);
        let signature = self.env.signer.sign_identity(VALIDATOR_TRANSACTION_NAMESPACE, &id.0);
        let transaction = Box::new(ValidatorTransaction { body, signature });
        self.env.send_lane_request(LaneRequest::Submit(vec![(id, Entry::Validator(transaction))]));
        id
    }

    pub(super) fn withdraw_heartbeat(&mut self) {
        if let Some((id, _)) = self.heartbeat.take() {
            self.env.send_lane_request(LaneRequest::Withdraw(vec![id]));
        }
    }

    /// Handles proof that the log lacks `record`. After an operator's recovery the node votes all the
    /// same, and adopts the record so as not to contradict it.
    pub(super) fn handle_missing_record(&mut self, record: SafetyRecord) {
        if self.safety.is_recovered() {
            self.append_record(record);
        } else if !self.safety.is_incomplete() {
            self.persist_record(SafetyRecord::MarkedIncomplete);
        }
    }
}
