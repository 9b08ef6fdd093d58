//! Validator transactions that only compete for space in lanes and for a block's checks.

use dervanta_crypto::Ed25519Signature;
use dervanta_types::*;

use super::{FaultyMember, PADDING_COMPLAINT};
use crate::Behaviour;

impl FaultyMember<'_> {
    pub(super) fn list_flood_transactions(
        &self,
        mut trigger_action: impl FnMut(Behaviour) -> bool,
    ) -> Vec<ValidatorTransaction> {
        let identity_key = self.identity.signing_key.get_public_key();
        let Some(validator) = self.membership.find_validator(&identity_key) else {
            return Vec::new();
        };
        let signed_height = self.membership.get_height().get_next();
        let floods = [
            (Behaviour::FreeEntryFlood, self.list_free_operations(signed_height)),
            (Behaviour::DkgComplaintFlood, self.list_no_op_complaints()),
        ];
        (floods.into_iter())
            .filter(|(behaviour, operations)| !operations.is_empty() && trigger_action(*behaviour))
            .flat_map(|(_, operations)| operations)
            .map(|operation| ValidatorTransactionBody { validator, signed_height, operation })
            .map(|body| self.identity.sign_transaction(&self.chain_id, body))
            .collect()
    }

    /// Returns two heartbeats and two pieces of invalid evidence.
    fn list_free_operations(&self, height: Height) -> Vec<ValidatorOperation> {
        let offender = self.membership.get_validator_set(height)[0];
        let create_operations = |index| {
            let proposals = [1, 2].map(|byte| (BlockId([byte; 32]), Ed25519Signature([index; 64])));
            let conflict = Conflict::Proposals(proposals);
            let evidence = Box::new(Evidence { offender, height, view: View(0), conflict });
            [
                ValidatorOperation::Heartbeat { nonce: [index; 16] },
                ValidatorOperation::SubmitEvidence(evidence),
            ]
        };
        (0..2).flat_map(create_operations).collect()
    }

    /// Returns a late complaint of the full size for each qualified or active group. It carries a
    /// dealing of another group, so it costs no bond.
    fn list_no_op_complaints(&self) -> Vec<ValidatorOperation> {
        let membership = self.membership;
        let mut dealings = membership.get_key_setups().flat_map(|setup| setup.get_dealings());
        let Some((_, dealing)) = dealings.next() else { return Vec::new() };
        (membership.get_qualified_groups().iter().chain(membership.get_active_entries()))
            .map(|entry| ValidatorOperation::LateComplaint {
                group_id: entry.get_group().id,
                dealing: dealing.clone(),
                complaint: PADDING_COMPLAINT,
            })
            .collect()
    }
}
