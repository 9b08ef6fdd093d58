//! The IDs of peers outside the registry.

use dervanta_types::ValidatorId;

/// The local ID of a node whose identity key is not in the state. No peer has it.
pub const UNREGISTERED_ID: ValidatorId = ValidatorId((1 << 31) - 1);
/// The lowest ID of a guest: a peer that dialed this node with an unregistered key. The host gives
/// each new guest a new ID.
pub const FIRST_GUEST_ID: ValidatorId = ValidatorId(1 << 31);

/// Returns whether `peer` is a guest. Guests cost nothing to create, so they may only consume.
pub fn is_guest(peer: ValidatorId) -> bool {
    peer >= FIRST_GUEST_ID
}
