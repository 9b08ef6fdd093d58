//! Who the local node is, and which peers it connects to.

use std::sync::Arc;

use dervanta_types::ValidatorId;

/// What the registry and the host's configuration determine about the node's connections.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Overlay {
    /// The local validator, or [`UNREGISTERED_ID`](crate::UNREGISTERED_ID).
    pub local_id: ValidatorId,
    /// Whether the local validator votes now or will later, and so needs a restart fence.
    pub needs_fence: bool,
    /// Peers that the operator has named. They need not be validators.
    pub seeds: Vec<ValidatorId>,
    /// The validators of the next epoch, in position order.
    pub next_validators: Arc<[ValidatorId]>,
}
