//! The admission of guests: inbound peers whose keys cost nothing.

use std::{
    collections::VecDeque,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use tokio::time::Instant;

use crate::{PeerId, PeerKey};

/// Maximum number of guests. A guest counts until its link ends, or it is banned or evicted.
pub const MAX_GUEST_COUNT: usize = 64;
/// Maximum number of guests and bans for one source, except loopback.
const MAX_GUESTS_PER_SOURCE: usize = 4;
/// Above this number, a new ban ends the oldest.
const MAX_BAN_COUNT: usize = 1024;
/// The IPv4 and IPv6 prefix lengths of a source.
const SOURCE_PREFIX_BITS: [u32; 2] = [32, 64];
/// The same of a network: what one customer of a provider can rarely vary.
const NETWORK_PREFIX_BITS: [u32; 2] = [16, 32];

#[derive(Clone, Copy)]
struct Guest {
    id: PeerId,
    key: PeerKey,
    source: IpAddr,
}

/// What it takes to admit another guest.
#[derive(Debug, PartialEq)]
pub(crate) enum GuestSlot {
    Free,
    Evict(PeerId),
}

pub(crate) struct Guests {
    /// Oldest first.
    admitted: Vec<Guest>,
    /// Oldest first, each with its end.
    bans: VecDeque<(Guest, Instant)>,
    next_id: PeerId,
}

impl Guests {
    pub fn new() -> Self {
        Self { admitted: Vec::new(), bans: VecDeque::new(), next_id: PeerId::FIRST_GUEST }
    }

    pub fn find_id(&self, key: &PeerKey) -> Option<PeerId> {
        Some(self.admitted.iter().find(|guest| guest.key == *key)?.id)
    }

    pub fn get_key(&self, id: PeerId) -> Option<PeerKey> {
        Some(self.admitted.iter().find(|guest| guest.id == id)?.key)
    }

    /// Returns `None` if the new guest `key` at `address` is refused. When every slot is taken, it
    /// replaces the newest guest of the network with the most, if that evens out their numbers.
    pub fn find_slot(&self, key: &PeerKey, address: IpAddr) -> Option<GuestSlot> {
        let (source, now) = (get_source(address), Instant::now());
        let mut banned = self.bans.iter().filter(|(_, end)| *end > now).map(|(guest, _)| guest);
        let guests = self.admitted.iter().chain(banned.clone());
        let source_count = guests.filter(|guest| guest.source == source).count();
        if banned.any(|guest| guest.key == *key)
            || (source_count >= MAX_GUESTS_PER_SOURCE && !address.to_canonical().is_loopback())
        {
            return None;
        }
        if self.admitted.len() < MAX_GUEST_COUNT {
            return Some(GuestSlot::Free);
        }
        let count_network_guests = |source| {
            let networks =
                self.admitted.iter().map(|guest| get_prefix(guest.source, NETWORK_PREFIX_BITS));
            networks.filter(|&network| network == get_prefix(source, NETWORK_PREFIX_BITS)).count()
        };
        let candidate =
            self.admitted.iter().max_by_key(|guest| count_network_guests(guest.source))?;
        (count_network_guests(candidate.source) > count_network_guests(source) + 1)
            .then_some(GuestSlot::Evict(candidate.id))
    }

    /// Returns the new guest's ID. The caller has made use of a slot.
    pub fn insert_guest(&mut self, key: PeerKey, address: IpAddr) -> PeerId {
        loop {
            let id = self.next_id;
            self.next_id = PeerId(id.0.checked_add(1).unwrap_or(PeerId::FIRST_GUEST.0));
            if self.get_key(id).is_none() {
                self.admitted.push(Guest { id, key, source: get_source(address) });
                return id;
            }
        }
    }

    pub fn remove_guest(&mut self, id: PeerId) {
        self.admitted.retain(|guest| guest.id != id);
    }

    /// Frees the slot of `id`, if it is a guest. Until `end`, it still counts for its source.
    pub fn ban_guest(&mut self, id: PeerId, end: Instant) {
        let guests = self.admitted.extract_if(.., |guest| guest.id == id);
        self.bans.extend(guests.map(|guest| (guest, end)));
        self.bans.drain(..self.bans.len().saturating_sub(MAX_BAN_COUNT));
    }
}

/// Returns the source of `address`: what one machine cannot vary at no cost.
pub(crate) fn get_source(address: IpAddr) -> IpAddr {
    get_prefix(address, SOURCE_PREFIX_BITS)
}

fn get_prefix(address: IpAddr, [ipv4_bits, ipv6_bits]: [u32; 2]) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V4(address) => {
            Ipv4Addr::from_bits(address.to_bits() & (u32::MAX << (Ipv4Addr::BITS - ipv4_bits)))
                .into()
        }
        IpAddr::V6(address) => {
            Ipv6Addr::from_bits(address.to_bits() & (u128::MAX << (Ipv6Addr::BITS - ipv6_bits)))
                .into()
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NEW_KEY: PeerKey = PeerKey([255; 32]);

    #[test]
    fn limits_guests_and_bans_for_each_source_and_does_not_reuse_ids() {
        for addresses in [["192.0.2.1", "::ffff:192.0.2.1"], ["2001:db8::1", "2001:db8::2"]] {
            let [first, second] = addresses.map(|address| address.parse().unwrap());
            let mut guests = Guests::new();
            let ids = [0, 1, 2, 3].map(|byte| guests.insert_guest(PeerKey([byte; 32]), first));
            guests.ban_guest(ids[0], Instant::now() + Duration::from_secs(600));
            assert_eq!(guests.find_slot(&NEW_KEY, second), None);
            assert!(guests.find_slot(&NEW_KEY, "192.0.2.2".parse().unwrap()).is_some());

            guests.remove_guest(ids[1]);
            assert_eq!(guests.find_slot(&PeerKey([0; 32]), second), None);
            assert_eq!(guests.find_slot(&NEW_KEY, second), Some(GuestSlot::Free));
            assert!(!ids.contains(&guests.insert_guest(NEW_KEY, second)));
        }
    }

    #[test]
    fn evicts_the_newest_guest_of_a_network_that_holds_every_slot() {
        let mut guests = Guests::new();
        let ids: Vec<_> = (0..MAX_GUEST_COUNT as u8)
            .map(|byte| guests.insert_guest(PeerKey([byte; 32]), [192, 0, 2, byte].into()))
            .collect();
        assert_eq!(guests.find_slot(&NEW_KEY, [192, 0, 2, 200].into()), None);
        let slot = guests.find_slot(&NEW_KEY, [198, 51, 100, 1].into());
        assert_eq!(slot, ids.last().copied().map(GuestSlot::Evict));
    }
}
