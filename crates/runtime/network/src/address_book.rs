//! The mapping between keys and IDs: registered peers, seeds and guests.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::{Peer, PeerId, PeerKey, guests::Guests};

/// A key has one ID at a time: its highest registered one, or else that of a seed, or of a guest.
pub(crate) struct AddressBook {
    peers: BTreeMap<PeerId, Peer>,
    ids_by_key: HashMap<PeerKey, PeerId>,
    seeds: Vec<Peer>,
    /// The current validator set, once the caller has named it.
    pub validator_ids: Option<HashSet<PeerId>>,
    pub guests: Guests,
}

impl AddressBook {
    pub fn new(seeds: Vec<Peer>) -> Self {
        let (peers, ids_by_key) = Default::default();
        Self { peers, ids_by_key, seeds, validator_ids: None, guests: Guests::new() }
    }

    pub fn set_peers(&mut self, peers: BTreeMap<PeerId, Peer>) {
        self.ids_by_key = peers.iter().map(|(&id, peer)| (peer.key, id)).collect();
        self.peers = peers;
    }

    /// Returns the registered peers in `validator_ids`, or all of them while it is `None`.
    pub fn iter_validators(&self) -> impl Iterator<Item = &Peer> {
        let is_validator = |id| self.validator_ids.as_ref().is_none_or(|ids| ids.contains(id));
        self.peers.iter().filter(move |&(id, _)| is_validator(id)).map(|(_, peer)| peer)
    }

    /// Returns the address of each registered peer and seed.
    pub fn list_addresses(&self) -> HashSet<&str> {
        self.peers.values().chain(&self.seeds).map(|peer| peer.address.as_str()).collect()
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

    /// Returns what to dial after `failure_count` failed dials. A key can have an address in the
    /// registry and in several seeds, any of which can be obsolete, so they alternate.
    pub fn get_dial_target(&self, id: PeerId, failure_count: usize) -> Option<&Peer> {
        let key = self.get_key(id)?;
        let seeds = self.seeds.iter().filter(|seed| seed.key == key);
        let targets = Vec::from_iter(seeds.chain(self.peers.get(&id)));
        targets.get(failure_count.checked_rem(targets.len())?).copied()
    }

    pub fn list_seed_ids(&self) -> Vec<PeerId> {
        self.seeds.iter().filter_map(|seed| self.find_id(&seed.key)).collect()
    }

    pub fn get_peer(&self, id: PeerId) -> Option<&Peer> {
        match id.0.checked_sub(PeerId::FIRST_SEED.0) {
            Some(seed_index) => self.seeds.get(seed_index as usize),
            None => self.peers.get(&id),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dials_every_address_of_a_key_in_turn() {
        let create_peer = |address: &str| Peer { key: PeerKey([1; 32]), address: address.into() };
        let list_addresses = |book: &AddressBook, id| {
            [0, 1, 2].map(|count| book.get_dial_target(id, count).unwrap().address.clone())
        };
        let mut book = AddressBook::new(["old:1", "new:1"].map(create_peer).into());
        assert_eq!(list_addresses(&book, PeerId::FIRST_SEED), ["old:1", "new:1", "old:1"]);
        book.set_peers([(PeerId(3), create_peer("registered:1"))].into());
        assert_eq!(list_addresses(&book, PeerId(3)), ["old:1", "new:1", "registered:1"]);
    }
}
