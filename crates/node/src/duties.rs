//! The validator transactions that a node sends on its own, other than those of key setup.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_consensus::Input;
use dervanta_membership::Identity;
use dervanta_types::{
    ChainId, Entry, Evidence, ValidatorId, ValidatorOperation, ValidatorTransactionBody,
};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tracing::warn;

use crate::chain::Chain;
use crate::registry::find_local_id;

const MAX_HELD_EVIDENCE_COUNT: usize = 64;
/// Mean number of validators that submit evidence at one height, if all hold some. A block executes
/// only a few, and every aggregator of a row sees the same offences.
const EVIDENCE_SUBMITTER_COUNT: usize = 64;

pub(crate) struct ValidatorDuties {
    pub chain_id: ChainId,
    pub identity: Arc<Identity>,
    /// The value of `--advertise`.
    pub advertised_address: Option<String>,
    /// One proof against each offender, until the chain has no use for it.
    pub evidence: Mutex<BTreeMap<ValidatorId, Box<Evidence>>>,
}

impl ValidatorDuties {
    /// Returns what the state calls for at its next height: a heartbeat, an address change, and
    /// evidence.
    pub fn list_due_inputs(&self, chain: &Chain) -> impl Iterator<Item = Input> {
        let needs_heartbeat = {
            let membership = &chain.read_state().membership;
            membership.needs_heartbeat(find_local_id(membership, &self.identity))
        };
        let address_change = (self.advertised_address.clone()).and_then(|address| {
            self.sign_if_useful(chain, ValidatorOperation::SetAddress { address })
        });
        let heartbeat = needs_heartbeat.then_some(Input::HeartbeatRequested);
        [heartbeat, address_change, self.select_evidence(chain)].into_iter().flatten()
    }

    pub fn hold_evidence(&self, evidence: Box<Evidence>) {
        let mut proofs = self.evidence.lock();
        if proofs.len() < MAX_HELD_EVIDENCE_COUNT && !proofs.contains_key(&evidence.offender) {
            let json = serde_json::json!(evidence);
            warn!(validator = evidence.offender.0, evidence = %json, "a validator equivocated");
            proofs.insert(evidence.offender, evidence);
        }
    }

    /// Returns the submission of one random proof, if this node is among the height's submitters.
    fn select_evidence(&self, chain: &Chain) -> Option<Input> {
        let height = chain.get_height();
        let validator_count = chain.read_state().membership.get_validator_set(height).len();
        if rand::random_range(0..validator_count) >= EVIDENCE_SUBMITTER_COUNT {
            return None;
        }
        loop {
            let evidence = self.evidence.lock().values().choose(&mut rand::rng())?.clone();
            let offender = evidence.offender;
            match self.sign_if_useful(chain, ValidatorOperation::SubmitEvidence(evidence)) {
                Some(submission) => return Some(submission),
                None => _ = self.evidence.lock().remove(&offender),
            }
        }
    }

    /// Returns the submission of `operation`, unless the next block would ignore it.
    fn sign_if_useful(&self, chain: &Chain, operation: ValidatorOperation) -> Option<Input> {
        let state = chain.read_state();
        let validator =
            state.membership.find_validator(&self.identity.signing_key.get_public_key())?;
        let signed_height = state.tip.height.get_next();
        let body = ValidatorTransactionBody { validator, signed_height, operation };
        let id = body.compute_id(&self.chain_id);
        let transaction = Box::new(self.identity.sign_transaction(&self.chain_id, body));
        let is_useful = state.membership.is_useful(&transaction);
        is_useful.then(|| Input::Submitted(vec![(id, Entry::Validator(transaction))]))
    }
}
