//! The validator transactions that a node sends on its own, other than those of key setup.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_chain::Chain;
use dervanta_context::find_local_id;
use dervanta_crypto::Hash;
use dervanta_lanes::LaneRequest;
use dervanta_membership::{Identity, Membership};
use dervanta_types::{
    ChainId, Entry, Evidence, Height, Region, ValidatorId, ValidatorOperation,
    ValidatorTransaction, ValidatorTransactionBody,
};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tracing::warn;

use crate::interface::Host;

const MAX_HELD_EVIDENCE_COUNT: usize = 64;
/// Mean number of validators that submit evidence at one height, if all hold some. A block executes
/// only a few, and every aggregator of a row sees the same offences.
const EVIDENCE_SUBMITTER_COUNT: usize = 64;

/// What a validator declares on the chain.
#[derive(Debug, Clone, Default)]
pub struct DutyOptions {
    /// The value of `--advertise`.
    pub advertised_address: Option<String>,
    /// The value of `--region`.
    pub region: Option<Region>,
    /// The value of `--signal-version`.
    pub signal_version: Option<u32>,
}

pub(crate) struct ValidatorDuties {
    chain_id: ChainId,
    identity: Arc<Identity>,
    options: DutyOptions,
    /// What the data path holds: at most one transaction of each kind.
    submissions: Vec<ValidatorTransaction>,
    /// One proof against each offender, until the chain has no use for it.
    evidence: BTreeMap<ValidatorId, Box<Evidence>>,
    rng: ChaCha8Rng,
}

impl ValidatorDuties {
    pub fn new(
        chain_id: ChainId,
        identity: Arc<Identity>,
        options: DutyOptions,
        seed: Hash,
    ) -> Self {
        let ((submissions, evidence), rng) = (Default::default(), ChaCha8Rng::from_seed(seed.0));
        Self { chain_id, identity, options, submissions, evidence, rng }
    }

    pub fn needs_heartbeat(&self, membership: &Membership) -> bool {
        membership.needs_heartbeat(find_local_id(membership, &self.identity))
    }

    /// Warns a validator whose chain lacks the next version of its release until it consents.
    pub fn check_signal(&self, chain: &Chain) {
        let membership = &chain.head.read_state().membership;
        let version = membership.get_upgrade().get_proposed_version(Height(u64::MAX)) + 1;
        if version <= chain.head.get_protocol_status().supported_version
            && self.options.signal_version < Some(version)
            && membership.get_validator(find_local_id(membership, &self.identity)).is_some()
        {
            warn!(
                event = "signal_missing",
                version,
                "protocol version {version} is not scheduled at height {}; set signal_version = \
                 {version} once the other operators have installed this release",
                membership.get_height()
            );
        }
    }

    /// Makes the data path hold the address, `declarations`, readiness signal and evidence that the
    /// state calls for, and withdraws those that it has no use for any more.
    pub fn submit_transactions(
        &mut self,
        membership: &Membership,
        declarations: [Option<ValidatorOperation>; 2],
        host: &dyn Host,
    ) {
        let evidence = self.select_evidence(membership);
        let compute_id = |held: &ValidatorTransaction| held.body.compute_id(&self.chain_id);
        for transaction in self.submissions.extract_if(.., |held| !membership.is_useful(held)) {
            host.post_lane_request(LaneRequest::Withdraw(vec![compute_id(&transaction)]));
        }
        let version = membership.get_upgrade().get_proposed_version(membership.get_height()) + 1;
        let operations = [
            self.options
                .advertised_address
                .clone()
                .map(|address| ValidatorOperation::SetAddress { address }),
            (Some(version) <= self.options.signal_version)
                .then_some(ValidatorOperation::SignalReadiness { version }),
            evidence,
        ];
        for operation in operations.into_iter().chain(declarations).flatten() {
            if self
                .submissions
                .iter()
                .all(|held| held.body.operation.get_kind() != operation.get_kind())
            {
                self.submissions.extend(self.sign_if_useful(membership, operation));
            }
        }
        // The data path drops what a block includes, even if that block did not execute it.
        for transaction in &self.submissions {
            let entry = Entry::Validator(Box::new(transaction.clone()));
            host.post_lane_request(LaneRequest::Submit(vec![(compute_id(transaction), entry)]));
        }
    }

    pub fn hold_evidence(&mut self, evidence: Box<Evidence>) {
        let proofs = &mut self.evidence;
        if proofs.len() < MAX_HELD_EVIDENCE_COUNT && !proofs.contains_key(&evidence.offender) {
            let json = serde_json::json!(evidence);
            warn!(validator = evidence.offender.0, evidence = %json, "a validator equivocated");
            proofs.insert(evidence.offender, evidence);
        }
    }

    /// Returns the submission of one random proof, if this node is among the height's submitters.
    fn select_evidence(&mut self, membership: &Membership) -> Option<ValidatorOperation> {
        let validator_count = membership.get_validator_set(membership.get_height()).len();
        if self.rng.random_range(0..validator_count) >= EVIDENCE_SUBMITTER_COUNT {
            return None;
        }
        loop {
            let evidence = self.evidence.values().choose(&mut self.rng)?.clone();
            let offender = evidence.offender;
            let operation = ValidatorOperation::SubmitEvidence(evidence);
            match self.sign_if_useful(membership, operation) {
                Some(transaction) => return Some(transaction.body.operation),
                None => _ = self.evidence.remove(&offender),
            }
        }
    }

    /// Signs `operation`, unless the next block would ignore it.
    fn sign_if_useful(
        &self,
        membership: &Membership,
        operation: ValidatorOperation,
    ) -> Option<ValidatorTransaction> {
        let validator = membership.find_validator(&self.identity.signing_key.get_public_key())?;
        let signed_height = membership.get_height().get_next();
        let body = ValidatorTransactionBody { validator, signed_height, operation };
        // Most heights repeat declarations that the chain holds, which are not worth a signature.
        if !membership.is_body_useful(&body) {
            return None;
        }
        let transaction = self.identity.sign_transaction(&self.chain_id, body);
        let entry = Entry::Validator(Box::new(transaction.clone()));
        membership.verify_entry(&self.chain_id, &entry).is_ok().then_some(transaction)
    }
}
