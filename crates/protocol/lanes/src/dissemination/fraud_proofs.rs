//! Checks and relays the proofs with which one shard shows an invalid batch to the others.
//!
//! A node holds at most one proof for a term, that of its earliest batch, and checks it again after
//! each block. It relays the first of a term, and any other at the replica's request, so that a
//! producer can neither hide a proof behind a decoy nor make the nodes relay one for each batch.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dervanta_types::{Height, TermId, ValidatorId};

use super::{Dissemination, Report};
use crate::environment::Environment;
use crate::{Action, Content, FraudProof};

/// A further claim of one sender replaces its oldest.
const MAX_CLAIM_COUNT: usize = 16;
/// A claim waits for its batch for this many blocks.
const CLAIM_HEIGHT_COUNT: u64 = 2;

/// A neighbour, or `None` for the local node.
type Sender = Option<ValidatorId>;

/// The proofs of one sender that the node has not checked.
#[derive(Default)]
struct Claims {
    /// Each has the height of the tip at its arrival.
    proofs: VecDeque<(FraudProof, Height)>,
    /// After a proof that does not hold, the next check waits until then.
    ready_time: Duration,
}

/// A proof with a stored batch.
#[derive(Clone, Copy)]
struct Check {
    proof: FraudProof,
    sender: Sender,
    /// Sequence number of the batch.
    sequence: u32,
    /// Height of the tip at the start of the newest check.
    height: Height,
}

#[derive(Default)]
pub(super) struct FraudProofs {
    claims: BTreeMap<Sender, Claims>,
    /// The proofs that held at their newest check.
    proven: BTreeMap<TermId, Check>,
    /// At most one of each term.
    active_checks: Vec<Check>,
}

impl Dissemination {
    /// Queues `proof` for a check. Its batch, and even its term, may be unknown so far.
    pub fn add_fraud_claim(&mut self, env: &Environment, sender: Sender, proof: FraudProof) {
        let proofs = &mut self.fraud_proofs.claims.entry(sender).or_default().proofs;
        if proofs.len() == MAX_CLAIM_COUNT {
            proofs.pop_front();
        }
        proofs.push_back((proof, env.tip.height));
    }

    /// Sends the proof that holds for `term` to the neighbours, without tips.
    pub fn relay_fraud_proof(&self, env: &mut Environment, term: TermId) {
        if let Some(Check { proof, .. }) = self.fraud_proofs.proven.get(&term) {
            env.send_message(&env.list_neighbours(), Vec::new(), Content::FraudProof(*proof));
        }
    }

    /// Has the host check the held proofs at a new tip, and a claim of each sender. One job takes
    /// them all, so that many held proofs delay no claim for long.
    pub(super) fn start_proof_checks(&mut self, env: &mut Environment) {
        if !self.fraud_proofs.active_checks.is_empty() {
            return;
        }
        let height = env.tip.height;
        let outdated = self.fraud_proofs.proven.values().filter(|check| check.height < height);
        let mut checks =
            Vec::from_iter(outdated.map(|&held| Check { sender: None, height, ..held }));
        self.take_claims(env, &mut checks);
        let entries = Vec::from_iter(checks.iter().map(|Check { proof, .. }| {
            let batch = self.logs[&proof.term].get_batch(&proof.batch_id);
            (batch.expect("a proof ends with its batch").clone(), proof.entry_index)
        }));
        env.actions.extend((!entries.is_empty()).then_some(Action::VerifyEntries(entries)));
        self.fraud_proofs.active_checks = checks;
    }

    /// Moves each sender's first claim that can be checked now to `checks`, and drops the claims
    /// that add nothing.
    fn take_claims(&mut self, env: &mut Environment, checks: &mut Vec<Check>) {
        let FraudProofs { claims, proven, .. } = &mut self.fraud_proofs;
        let height = env.tip.height;
        for (&sender, Claims { proofs, ready_time }) in claims {
            if proofs.is_empty() || !env.clock.has_reached(*ready_time) {
                continue;
            }
            let old_count = checks.len();
            proofs.retain(|&(proof, _)| {
                let Some(log) = self.logs.get(&proof.term) else { return true };
                let batch = log.get_batch(&proof.batch_id);
                let Some(batch) = batch.filter(|batch| batch.header.check_height <= height) else {
                    return true;
                };
                let sequence = batch.header.sequence;
                let end_sequence = proven.get(&proof.term).map_or(u32::MAX, |held| held.sequence);
                let is_useful = (log.term.final_batch_count..end_sequence).contains(&sequence)
                    && (proof.entry_index as usize) < batch.payload.count_entries();
                let is_due = is_useful
                    && checks.len() == old_count
                    && checks.iter().all(|check| check.proof.term != proof.term);
                checks.extend(is_due.then_some(Check { proof, sender, sequence, height }));
                is_useful && !is_due
            });
        }
    }

    /// Applies the `verdicts` on the entries of the checks in progress.
    pub fn finish_proof_checks(&mut self, env: &mut Environment, verdicts: &[bool]) {
        let checks = std::mem::take(&mut self.fraud_proofs.active_checks);
        for (check @ Check { proof, sender, .. }, &is_valid) in checks.into_iter().zip(verdicts) {
            let held_proof = self.fraud_proofs.proven.get(&proof.term).map(|held| held.proof);
            if !is_valid && self.is_batch_pending(&proof) {
                self.set_proof(proof.term, Some(check));
                if held_proof.is_none() {
                    self.relay_fraud_proof(env, proof.term);
                }
            } else if held_proof == Some(proof) {
                self.set_proof(proof.term, None);
            } else if sender.is_some() {
                let claims = self.fraud_proofs.claims.entry(sender).or_default();
                claims.ready_time = env.get_time() + env.limits.delay;
            }
        }
    }

    /// Drops the old claims, and the proofs that no block can need any more.
    pub(super) fn prune_fraud_proofs(&mut self, env: &Environment) {
        self.fraud_proofs.claims.retain(|_, claims| {
            claims.proofs.retain(|(_, height)| env.tip.height.0 < height.0 + CLAIM_HEIGHT_COUNT);
            !claims.proofs.is_empty() || env.get_time() < claims.ready_time
        });
        let proofs = Vec::from_iter(self.fraud_proofs.proven.values().map(|check| check.proof));
        for proof in proofs {
            if !self.is_batch_pending(&proof) {
                self.set_proof(proof.term, None);
            }
        }
    }

    /// Returns whether the batch of `proof` is stored, and not final.
    fn is_batch_pending(&self, proof: &FraudProof) -> bool {
        self.logs.get(&proof.term).is_some_and(|log| {
            let batch = log.get_batch(&proof.batch_id);
            batch.is_some_and(|batch| batch.header.sequence >= log.term.final_batch_count)
        })
    }

    fn set_proof(&mut self, term: TermId, check: Option<Check>) {
        let previous_check = match check {
            Some(check) => self.fraud_proofs.proven.insert(term, check),
            None => self.fraud_proofs.proven.remove(&term),
        };
        let sequence = check.map(|check| check.sequence);
        if sequence != previous_check.map(|check| check.sequence) {
            self.logs.entry(term).and_modify(|log| log.set_fraud_sequence(sequence));
            self.reports.push(Report::FraudProven(term, sequence));
        }
    }
}
