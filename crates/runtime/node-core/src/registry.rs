//! Keeps the transport and the replica in step with the validator registry.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_chain::ChainState;
use dervanta_consensus::{FIRST_GUEST_ID, Input, Overlay};
use dervanta_crypto::Hash;
use dervanta_membership::{Membership, Validator, ValidatorStage, ValidatorStatus};
use dervanta_network::{Peer, PeerId, PeerKey};
use dervanta_overlay::FIRST_SEED_ID;
use dervanta_types::{Height, ValidatorId};
use tracing::info;

use crate::interface::{Host, Output};
use crate::state_inputs::StateInputs;

const _: () = assert!(FIRST_SEED_ID.0 == PeerId::FIRST_SEED.0);
const _: () = assert!(FIRST_GUEST_ID.0 == PeerId::FIRST_GUEST.0);

/// Returns how the transport reaches `validator`. It displays as the value of `--seed`.
pub fn describe_peer(validator: &Validator) -> Peer {
    Peer { key: PeerKey(validator.network_key.0), address: validator.address.clone() }
}

/// Returns whether a validator with `status` has a bond to lose, or a duty at `height`.
fn is_registered_peer(status: &ValidatorStatus, height: Height) -> bool {
    match status.stage {
        ValidatorStage::Withdrawn => false,
        ValidatorStage::Slashed => {
            status.group_count > 0
                || status.exit_height.is_none_or(|exit_height| height < exit_height)
        }
        _ => true,
    }
}

/// Returns whether `id` is in the address book. Any other validator connects as a guest.
fn is_in_address_book(membership: &Membership, id: ValidatorId) -> bool {
    let status = membership.get_validator_status(id);
    status.is_some_and(|status| is_registered_peer(&status, membership.get_height()))
        // The group of the newest block signs its state and the next beacon, even if it has retired.
        || membership.get_tip_group().is_some_and(|group| group.find_member_index(id).is_some())
}

/// Returns the validators without a bond. No other can be missing from the address book.
fn list_unbonded_validators(membership: &Membership) -> Vec<ValidatorId> {
    let is_unbonded = |status: ValidatorStatus| {
        matches!(status.stage, ValidatorStage::Withdrawn | ValidatorStage::Slashed)
    };
    let ids = membership.iter_validators().map(|(id, _)| id);
    ids.filter(|&id| membership.get_validator_status(id).is_some_and(is_unbonded)).collect()
}

/// Returns the transport's address book, in which a peer's ID is its validator ID.
pub fn list_peers(membership: &Membership) -> BTreeMap<PeerId, Peer> {
    let validators =
        membership.iter_validators().filter(|&(id, _)| is_in_address_book(membership, id));
    validators.map(|(id, validator)| (PeerId(id.0), describe_peer(validator))).collect()
}

#[derive(Default)]
pub(crate) struct RegistryFollower {
    /// The registry hash and the number of its validators that the address book omits.
    book_version: Option<(Hash, usize)>,
    /// The [`Membership::compute_lifecycles_hash`] from which `unbonded_ids` follow.
    lifecycles_hash: Option<Hash>,
    unbonded_ids: Vec<ValidatorId>,
    validators: Arc<[ValidatorId]>,
    overlay: Option<Overlay>,
}

impl RegistryFollower {
    /// Applies the chain's current state. It precedes the replica's start of the next height.
    pub fn follow_state(&mut self, state: &ChainState, inputs: &dyn StateInputs, host: &dyn Host) {
        let membership = &state.membership;
        let lifecycles_hash = membership.compute_lifecycles_hash();
        if self.lifecycles_hash.replace(lifecycles_hash) != Some(lifecycles_hash) {
            self.unbonded_ids = list_unbonded_validators(membership);
        }
        let guests = self.unbonded_ids.iter().filter(|&&id| !is_in_address_book(membership, id));
        let book_version = Some((membership.get_registry_hash(), guests.count()));
        if std::mem::replace(&mut self.book_version, book_version) != book_version {
            host.post_output(Output::SetAddressBook(list_peers(membership)));
        }
        let validators = membership.get_validator_set(membership.get_height().get_next());
        if !Arc::ptr_eq(&self.validators, validators) && self.validators != *validators {
            host.post_output(Output::SetValidators(validators.clone()));
            self.validators = validators.clone();
        }
        let overlay = inputs.build_overlay(state, host.list_seeds());
        if self.overlay.as_ref().is_some_and(|previous| previous.local_id != overlay.local_id) {
            info!(validator = overlay.local_id.0, "the local identity is registered");
        }
        if self.overlay.as_ref() != Some(&overlay) {
            host.post_replica_input(Input::OverlayChanged(overlay.clone()));
            self.overlay = Some(overlay);
        }
    }
}

#[cfg(test)]
mod tests {
    use dervanta_types::Amount;

    use super::*;

    #[test]
    fn slashed_validator_is_registered_until_it_has_left_the_set_and_its_groups() {
        for (exit_height, group_count, is_expected) in
            [(None, 0, true), (Some(11), 0, true), (Some(10), 1, true), (Some(10), 0, false)]
        {
            let status = ValidatorStatus {
                stage: ValidatorStage::Slashed,
                bond: Amount(0),
                join_height: Some(Height(1)),
                exit_height: exit_height.map(Height),
                unlock_height: None,
                unlock_timestamp_ms: None,
                group_count,
                last_seen_height: Height(1),
            };
            assert_eq!(is_registered_peer(&status, Height(10)), is_expected, "{status:?}");
        }
    }
}
