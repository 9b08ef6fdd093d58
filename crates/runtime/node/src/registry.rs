//! Keeps the transport and the replica in step with the validator registry.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_chain::Chain;
use dervanta_consensus::{FIRST_GUEST_ID, Input, Overlay};
use dervanta_context::build_overlay;
use dervanta_crypto::Hash;
use dervanta_membership::{Identity, Membership, Validator, ValidatorStage};
use dervanta_network::{Peer, PeerId, PeerKey};
use dervanta_types::ValidatorId;
use tracing::info;

use crate::mailbox::Mailbox;
use crate::peers::Peers;

const _: () = assert!(FIRST_GUEST_ID.0 == PeerId::FIRST_GUEST.0);

/// Returns how the transport reaches `validator`. It displays as the value of `--seed`.
pub fn describe_peer(validator: &Validator) -> Peer {
    Peer { key: PeerKey(validator.network_key.0), address: validator.address.clone() }
}

/// Returns the validators that have a bond to lose. Any other connects as a guest.
fn iter_bonded_validators(
    membership: &Membership,
) -> impl Iterator<Item = (ValidatorId, &Validator)> {
    membership.iter_validators().filter(|&(id, _)| {
        let stage = membership.get_validator_status(id).map(|status| status.stage);
        !matches!(stage, None | Some(ValidatorStage::Withdrawn | ValidatorStage::Slashed))
    })
}

/// Returns the transport's address book, in which a peer's ID is its validator ID.
pub fn list_peers(membership: &Membership) -> BTreeMap<PeerId, Peer> {
    let validators = iter_bonded_validators(membership);
    validators.map(|(id, validator)| (PeerId(id.0), describe_peer(validator))).collect()
}

pub(crate) struct RegistryFollower {
    identity: Arc<Identity>,
    peers: Peers,
    mailbox: Arc<Mailbox>,
    /// The registry hash and the size of the address book. The loss of a bond alters only the size.
    book_version: Option<(Hash, usize)>,
    overlay: Option<Overlay>,
}

impl RegistryFollower {
    pub fn new(identity: Arc<Identity>, peers: Peers, mailbox: Arc<Mailbox>) -> Self {
        Self { identity, peers, mailbox, book_version: None, overlay: None }
    }

    /// Applies the chain's current state. It precedes the replica's start of the next height.
    pub fn follow_state(&mut self, chain: &Chain) {
        let membership = &chain.read_state().membership;
        let peer_count = iter_bonded_validators(membership).count();
        let book_version = Some((membership.get_registry_hash(), peer_count));
        if std::mem::replace(&mut self.book_version, book_version) != book_version {
            self.peers.network.set_peers(list_peers(membership));
        }
        let overlay = build_overlay(membership, &self.identity, self.peers.list_seeds());
        if self.overlay.as_ref().is_some_and(|previous| previous.local_id != overlay.local_id) {
            info!(validator = overlay.local_id.0, "the local identity is registered");
        }
        if self.overlay.as_ref() != Some(&overlay) {
            self.mailbox.post_input(Input::OverlayChanged(overlay.clone()));
            self.overlay = Some(overlay);
        }
    }
}
