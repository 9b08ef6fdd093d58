//! Who the local node is, and which IDs name peers outside the registry.

use std::sync::Arc;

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

/// What the registry and the host's configuration determine about the node's connections.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Overlay {
    /// The local validator, or [`UNREGISTERED_ID`].
    pub local_id: ValidatorId,
    /// Whether the local validator votes now or will later, and so needs a restart fence.
    pub needs_fence: bool,
    /// Peers that the operator has named. They need not be validators.
    pub seeds: Vec<ValidatorId>,
    /// The validators of the next epoch, in position order.
    pub next_validators: Arc<[ValidatorId]>,
}
