//! The IDs of peers outside the registry.

use dervanta_types::ValidatorId;

/// The lowest ID of a seed whose key is not registered.
pub const FIRST_SEED_ID: ValidatorId = ValidatorId(1 << 30);
/// The local ID of a node whose identity key is not in the state. No peer has it.
pub const UNREGISTERED_ID: ValidatorId = ValidatorId((1 << 31) - 1);
/// The lowest ID of a guest: a peer that dialed this node with an unregistered key. The host gives
/// each new guest a new ID.
pub const FIRST_GUEST_ID: ValidatorId = ValidatorId(1 << 31);

/// Returns whether `peer` is a guest. Guests cost nothing to create, so they may only consume.
pub fn is_guest(peer: ValidatorId) -> bool {
    peer >= FIRST_GUEST_ID
}

/// Returns whether `peer` is a validator ID. A validator has the ID of a seed or a guest at a node
/// whose address book lacks it.
pub fn is_registered(peer: ValidatorId) -> bool {
    peer < FIRST_SEED_ID
}
