//! The local node's position in the overlay.

use dervanta_consensus::{Overlay, UNREGISTERED_ID};
use dervanta_membership::{Identity, Membership};
use dervanta_types::{Height, ValidatorId};

/// Returns the ID of `identity`, or [`UNREGISTERED_ID`].
pub fn find_local_id(membership: &Membership, identity: &Identity) -> ValidatorId {
    membership.find_validator(&identity.signing_key.get_public_key()).unwrap_or(UNREGISTERED_ID)
}

/// Returns a height of the epoch after the tip's. At the first height of an epoch that is the same
/// epoch, so the overlay never omits the neighbours that the height is about to use.
pub(crate) fn get_next_epoch_height(membership: &Membership) -> Height {
    Height(membership.get_height().0 + membership.get_parameters().epoch_length)
}

/// Returns the overlay of `identity` at the height after `membership`.
pub fn build_overlay(
    membership: &Membership,
    identity: &Identity,
    seeds: Vec<ValidatorId>,
) -> Overlay {
    let local_id = find_local_id(membership, identity);
    let height = membership.get_height().get_next();
    let status = membership.get_validator_status(local_id);
    Overlay {
        local_id,
        needs_fence: status.is_some_and(|status| status.exit_height.is_none_or(|end| height < end)),
        seeds,
        next_validators: membership.get_validator_set(get_next_epoch_height(membership)).clone(),
    }
}
