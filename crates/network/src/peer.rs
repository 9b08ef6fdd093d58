//! Peer identities and the address book.

use std::collections::HashMap;

/// The X25519 public key that authenticates a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerKey(pub [u8; 32]);

/// The index of a peer in the address book. It is never sent on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u32);

/// An entry of the address book.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The key that the peer must prove in the handshake.
    pub key: PeerKey,
    /// The `host:port` to dial. A host name is resolved at each dial.
    pub address: String,
}

/// Peers by ID and by key. A repeated key authenticates as its highest ID.
pub(crate) struct AddressBook {
    peers: Vec<Peer>,
    ids_by_key: HashMap<PeerKey, PeerId>,
}

impl AddressBook {
    pub fn new(peers: Vec<Peer>) -> Self {
        let ids_by_key = peers.iter().zip(0..).map(|(peer, id)| (peer.key, PeerId(id))).collect();
        Self { peers, ids_by_key }
    }

    pub fn get_peer(&self, id: PeerId) -> Option<&Peer> {
        self.peers.get(id.0 as usize)
    }

    pub fn get_key(&self, id: PeerId) -> Option<PeerKey> {
        self.get_peer(id).map(|peer| peer.key)
    }

    pub fn find_id(&self, key: &PeerKey) -> Option<PeerId> {
        self.ids_by_key.get(key).copied()
    }
}
