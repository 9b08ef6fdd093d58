//! The mapping between keys and IDs: registered peers, seeds and guests.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
};

use crate::{Peer, PeerId, PeerKey};

/// Maximum number of guests. A guest counts until its link ends, which includes a ban.
pub const MAX_GUEST_COUNT: usize = 64;
/// Maximum number of guests from one IPv4 address or IPv6 /64 prefix, except loopback.
const MAX_GUESTS_PER_SOURCE: usize = 4;

struct Guest {
    id: PeerId,
    source: IpAddr,
}

/// A key has one ID at a time: its highest registered one, or else that of a seed, or of a guest.
pub(crate) struct AddressBook {
    peers: Vec<Option<Peer>>,
    ids_by_key: HashMap<PeerKey, PeerId>,
    seeds: Vec<Peer>,
    guests: HashMap<PeerKey, Guest>,
    next_guest_id: PeerId,
}

impl AddressBook {
    pub fn new(seeds: Vec<Peer>) -> Self {
        let (peers, ids_by_key, guests) = Default::default();
        Self { peers, ids_by_key, seeds, guests, next_guest_id: PeerId::FIRST_GUEST }
    }

    pub fn set_peers(&mut self, peers: Vec<Option<Peer>>) {
        let entries = peers.iter().zip(0..);
        self.ids_by_key =
            entries.filter_map(|(peer, id)| Some((peer.as_ref()?.key, PeerId(id)))).collect();
        self.peers = peers;
    }

    pub fn find_id(&self, key: &PeerKey) -> Option<PeerId> {
        let find_seed_id = || {
            let index = self.seeds.iter().position(|seed| seed.key == *key)?;
            Some(PeerId(PeerId::FIRST_SEED.0 + index as u32))
        };
        (self.ids_by_key.get(key).copied())
            .or_else(find_seed_id)
            .or_else(|| Some(self.guests.get(key)?.id))
    }

    /// Returns the key that `id` names now.
    pub fn get_key(&self, id: PeerId) -> Option<PeerKey> {
        let key = if id.is_guest() {
            *self.guests.iter().find(|(_, guest)| guest.id == id)?.0
        } else {
            self.get_peer(id)?.key
        };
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

    pub fn has_guest_capacity(&self, address: IpAddr) -> bool {
        let source = get_source(address);
        let source_count = self.guests.values().filter(|guest| guest.source == source).count();
        self.guests.len() < MAX_GUEST_COUNT
            && (source.is_loopback() || source_count < MAX_GUESTS_PER_SOURCE)
    }

    /// Returns the ID of `key`. An unknown key becomes a guest if there is capacity.
    pub fn admit_key(&mut self, key: PeerKey, address: IpAddr) -> Option<PeerId> {
        let known_id = self.find_id(&key);
        if known_id.is_some() || !self.has_guest_capacity(address) {
            return known_id;
        }
        loop {
            let id = self.next_guest_id;
            self.next_guest_id = PeerId(id.0.checked_add(1).unwrap_or(PeerId::FIRST_GUEST.0));
            if self.guests.values().all(|guest| guest.id != id) {
                self.guests.insert(key, Guest { id, source: get_source(address) });
                return Some(id);
            }
        }
    }

    pub fn remove_guest(&mut self, id: PeerId) {
        self.guests.retain(|_, guest| guest.id != id);
    }

    fn get_peer(&self, id: PeerId) -> Option<&Peer> {
        match id.0.checked_sub(PeerId::FIRST_SEED.0) {
            Some(seed_index) => self.seeds.get(seed_index as usize),
            None => self.peers.get(id.0 as usize)?.as_ref(),
        }
    }
}

/// Returns the part of `address` that a host cannot vary at no cost.
fn get_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) if !address.is_loopback() => {
            Ipv6Addr::from_bits(address.to_bits() & (u128::MAX << 64)).into()
        }
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_guests_for_each_source_and_does_not_reuse_ids() {
        for addresses in [["192.0.2.1", "::ffff:192.0.2.1"], ["2001:db8::1", "2001:db8::2"]] {
            let [first, second] = addresses.map(|address| address.parse().unwrap());
            let mut book = AddressBook::new(Vec::new());
            let ids: Vec<_> =
                (0..9).map_while(|byte| book.admit_key(PeerKey([byte; 32]), first)).collect();
            assert_eq!(ids.len(), MAX_GUESTS_PER_SOURCE);
            assert_eq!(book.admit_key(PeerKey([9; 32]), second), None);
            assert_eq!(book.admit_key(PeerKey([0; 32]), second), Some(ids[0]));
            assert!(book.has_guest_capacity("192.0.2.2".parse().unwrap()));

            book.remove_guest(ids[0]);
            assert!(!ids.contains(&book.admit_key(PeerKey([9; 32]), second).unwrap()));
        }
    }
}
