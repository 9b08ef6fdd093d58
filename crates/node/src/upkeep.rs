//! The validator transactions that a node sends on its own, other than those of key setup.

use std::sync::Arc;

use dervanta_consensus::Input;
use dervanta_membership::Identity;
use dervanta_types::{ChainId, Entry, ValidatorOperation, ValidatorTransactionBody};

use crate::chain::Chain;
use crate::registry::find_local_id;

pub(crate) struct Upkeep {
    pub chain_id: ChainId,
    pub identity: Arc<Identity>,
    /// The value of `--advertise`.
    pub advertised_address: Option<String>,
}

impl Upkeep {
    /// Returns what the state calls for at its next height: a heartbeat, and an address change.
    pub fn list_due_inputs(&self, chain: &Chain) -> impl Iterator<Item = Input> {
        let needs_heartbeat = {
            let membership = &chain.read_state().membership;
            membership.needs_heartbeat(find_local_id(membership, &self.identity))
        };
        let address_change = (self.advertised_address.clone()).and_then(|address| {
            self.sign_if_useful(chain, ValidatorOperation::SetAddress { address })
        });
        needs_heartbeat.then_some(Input::HeartbeatRequested).into_iter().chain(address_change)
    }

    /// Returns the submission of `operation`, unless the next block would ignore it.
    pub fn sign_if_useful(&self, chain: &Chain, operation: ValidatorOperation) -> Option<Input> {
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
