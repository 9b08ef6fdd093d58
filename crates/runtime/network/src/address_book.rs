//! The mapping between keys and IDs: registered peers, seeds and guests.

use std::collections::{BTreeMap, HashMap};

use crate::{Peer, PeerId, PeerKey, guests::Guests};

/// A key has one ID at a time: its highest registered one, or else that of a seed, or of a guest.
pub(crate) struct AddressBook {
    peers: BTreeMap<PeerId, Peer>,
    ids_by_key: HashMap<PeerKey, PeerId>,
    seeds: Vec<Peer>,
    pub guests: Guests,
}

impl AddressBook {
    pub fn new(seeds: Vec<Peer>) -> Self {
        Self { peers: BTreeMap::new(), ids_by_key: HashMap::new(), seeds, guests: Guests::new() }
    }

    pub fn set_peers(&mut self, peers: BTreeMap<PeerId, Peer>) {
        self.ids_by_key = peers.iter().map(|(&id, peer)| (peer.key, id)).collect();
        self.peers = peers;
    }

    pub fn iter_registered_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values()
    }

    /// Returns whether the operator configured `peer`, with that address.
    pub fn is_seed(&self, peer: &Peer) -> bool {
        self.seeds.contains(peer)
    }

    pub fn find_id(&self, key: &PeerKey) -> Option<PeerId> {
        let find_seed_id = || {
            let index = self.seeds.iter().position(|seed| seed.key == *key)?;
            Some(PeerId(PeerId::FIRST_SEED.0 + index as u32))
        };
        (self.ids_by_key.get(key).copied())
            .or_else(find_seed_id)
            .or_else(|| self.guests.find_id(key))
    }

    /// Returns the key that `id` names now.
    pub fn get_key(&self, id: PeerId) -> Option<PeerKey> {
        let key = if id.is_guest() { self.guests.get_key(id)? } else { self.get_peer(id)?.key };
        (self.find_id(&key) == Some(id)).then_some(key)
    }

    /// Returns what to dial after `failure_count` failed dials. A registered seed has two
    /// addresses, either of which can be obsolete, so they alternate.
    pub fn get_dial_target(&self, id: PeerId, failure_count: usize) -> Option<&Peer> {
        let key = self.get_key(id)?;
        let seed = self.seeds.iter().find(|seed| seed.key == key);
        seed.filter(|_| failure_count.is_multiple_of(2)).or(self.get_peer(id))
    }

    pub fn list_seed_ids(&self) -> Vec<PeerId> {
        self.seeds.iter().filter_map(|seed| self.find_id(&seed.key)).collect()
    }

    fn get_peer(&self, id: PeerId) -> Option<&Peer> {
        match id.0.checked_sub(PeerId::FIRST_SEED.0) {
            Some(seed_index) => self.seeds.get(seed_index as usize),
            None => self.peers.get(&id),
        }
    }
}
