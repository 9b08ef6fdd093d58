//! Keeps the transport and the replica in step with the validator registry.

use std::sync::Arc;

use dervanta_consensus::{FIRST_GUEST_ID, Input, Overlay, UNREGISTERED_ID};
use dervanta_membership::{Identity, Membership, Validator};
use dervanta_network::{Peer, PeerId, PeerKey};
use dervanta_types::{Height, ValidatorId};
use tracing::info;

use crate::chain::{Chain, ChainState};
use crate::mailbox::Mailbox;
use crate::peers::Peers;

const _: () = assert!(FIRST_GUEST_ID.0 == PeerId::FIRST_GUEST.0);

/// Returns the ID of `identity`, or [`UNREGISTERED_ID`].
pub(crate) fn find_local_id(membership: &Membership, identity: &Identity) -> ValidatorId {
    membership.find_validator(&identity.signing_key.get_public_key()).unwrap_or(UNREGISTERED_ID)
}

/// Returns a height of the epoch after the tip's.
pub(crate) fn get_next_epoch_height(state: &ChainState, epoch_length: u64) -> Height {
    Height(state.tip.height.0 + epoch_length)
}

/// Returns how the transport reaches `validator`. It displays as the value of `--seed`.
pub fn describe_peer(validator: &Validator) -> Peer {
    Peer { key: PeerKey(validator.network_key.0), address: validator.address.clone() }
}

/// Returns the transport's address book, in which a peer's index is its validator ID.
pub(crate) fn list_peers(membership: &Membership) -> Vec<Option<Peer>> {
    (membership.get_validators().iter()).map(|validator| Some(describe_peer(validator))).collect()
}

pub(crate) struct RegistryFollower {
    identity: Arc<Identity>,
    peers: Peers,
    mailbox: Arc<Mailbox>,
    epoch_length: u64,
    overlay: Option<Overlay>,
}

impl RegistryFollower {
    pub fn new(
        identity: Arc<Identity>,
        peers: Peers,
        mailbox: Arc<Mailbox>,
        epoch_length: u64,
    ) -> Self {
        Self { identity, peers, mailbox, epoch_length, overlay: None }
    }

    /// Applies the chain's current state. It precedes the replica's start of the next height.
    pub fn follow_state(&mut self, chain: &Chain) {
        let state = chain.read_state();
        let membership = &state.membership;
        let local_id = find_local_id(membership, &self.identity);
        let next_epoch_height = get_next_epoch_height(&state, self.epoch_length);
        let overlay = Overlay {
            local_id,
            needs_fence: local_id != UNREGISTERED_ID,
            seeds: self.peers.list_seeds(),
            next_validators: membership.get_validator_set(next_epoch_height).clone(),
        };
        if self.overlay.as_ref().is_some_and(|previous| previous.local_id != local_id) {
            info!(validator = %local_id, "the local identity is registered");
        }
        if self.overlay.as_ref() != Some(&overlay) {
            self.mailbox.post_input(Input::OverlayChanged(overlay.clone()));
            self.overlay = Some(overlay);
        }
    }
}
