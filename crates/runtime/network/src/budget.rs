//! Memory limits that links share. Guests have their own, so they cannot exhaust those of others.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    MAX_BULK_MESSAGE_BYTES, PeerId,
    priority::{PerPriority, Priority},
};

const MAX_REASSEMBLY_BYTES: PerPriority<usize> = [64 << 20, 128 << 20, 32 << 20];
const MAX_GUEST_REASSEMBLY_BYTES: PerPriority<usize> = [1 << 20, 16 << 20, 0];
/// Number of most recently asked peers that have a `Bulk` reassembly buffer of their own.
const MAX_BULK_GRANT_COUNT: usize = 48;

/// Bytes that return to their pool on drop.
pub(crate) type Reservation = OwnedSemaphorePermit;

/// Returns `None` if fewer than `byte_count` bytes of `pool` are available.
pub(crate) fn reserve_from_pool(pool: &Arc<Semaphore>, byte_count: usize) -> Option<Reservation> {
    Arc::clone(pool).try_acquire_many_owned(u32::try_from(byte_count).ok()?).ok()
}

/// A byte limit for each priority, so that `Bulk` traffic cannot exhaust the memory of `Control`.
#[derive(Clone)]
pub(crate) struct MemoryBudget(PerPriority<Arc<Semaphore>>);

impl MemoryBudget {
    pub fn new(max_bytes: PerPriority<usize>) -> Self {
        Self(max_bytes.map(|byte_count| Arc::new(Semaphore::new(byte_count))))
    }

    /// Returns `None` if fewer than `byte_count` bytes are available.
    pub fn reserve_bytes(&self, priority: Priority, byte_count: usize) -> Option<Reservation> {
        reserve_from_pool(&self.0[priority as usize], byte_count)
    }
}

/// The memory for incomplete messages. A few peers that never complete their `Bulk` messages can
/// hold all of a shared pool, so a peer that was asked for one gets a private pool: a grant.
pub(crate) struct ReassemblyBudget {
    registered: MemoryBudget,
    guests: MemoryBudget,
    /// The least recently asked peer is first.
    bulk_grants: Mutex<VecDeque<(PeerId, Arc<Semaphore>)>>,
}

impl ReassemblyBudget {
    pub fn new() -> Self {
        Self {
            registered: MemoryBudget::new(MAX_REASSEMBLY_BYTES),
            guests: MemoryBudget::new(MAX_GUEST_REASSEMBLY_BYTES),
            bulk_grants: Mutex::default(),
        }
    }

    /// Returns an empty reservation in the pool that holds a new message from `peer`.
    ///
    /// Persistent peers are few, so their messages other than `Bulk` each get a private pool.
    pub fn start_reservation(
        &self,
        peer: PeerId,
        is_persistent: bool,
        priority: Priority,
    ) -> Option<Reservation> {
        if is_persistent && priority != Priority::Bulk {
            return reserve_from_pool(
                &Arc::new(Semaphore::new(priority.get_max_message_bytes())),
                0,
            );
        }
        if priority == Priority::Bulk
            && let Some((_, pool)) = self.bulk_grants.lock().iter().find(|grant| grant.0 == peer)
        {
            return reserve_from_pool(pool, 0);
        }
        let budget = if peer.is_guest() { &self.guests } else { &self.registered };
        budget.reserve_bytes(priority, 0)
    }

    /// Gives `peer` a grant. Returns the peer, if any, whose pool was closed to stay within
    /// `MAX_BULK_GRANT_COUNT`; its link frees the buffer at its next poll.
    pub fn grant_bulk_pool(&self, peer: PeerId) -> Option<PeerId> {
        let mut grants = self.bulk_grants.lock();
        let index = grants.iter().position(|grant| grant.0 == peer);
        let grant = index.and_then(|index| grants.remove(index));
        let create_grant = || (peer, Arc::new(Semaphore::new(MAX_BULK_MESSAGE_BYTES)));
        grants.push_back(grant.unwrap_or_else(create_grant));
        if grants.len() <= MAX_BULK_GRANT_COUNT {
            return None;
        }
        let (evicted_peer, pool) = grants.pop_front()?;
        pool.close();
        Some(evicted_peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reserve_message(budget: &ReassemblyBudget, peer: PeerId) -> Option<Reservation> {
        let reservation = budget.start_reservation(peer, false, Priority::Bulk)?;
        reserve_from_pool(reservation.semaphore(), MAX_BULK_MESSAGE_BYTES)
    }

    #[test]
    fn serves_persistent_peer_while_others_hold_the_shared_pool() {
        let (budget, priority) = (ReassemblyBudget::new(), Priority::Normal);
        let reserve_buffer = |peer, is_persistent| {
            let reservation = budget.start_reservation(PeerId(peer), is_persistent, priority)?;
            reserve_from_pool(reservation.semaphore(), priority.get_max_message_bytes())
        };
        let reservations: Vec<_> = (0..).map_while(|peer| reserve_buffer(peer, false)).collect();
        assert_eq!(reservations.len(), 256);
        assert!(reserve_buffer(1000, true).is_some());
    }

    #[test]
    fn serves_asked_peer_while_others_hold_every_pool() {
        let budget = ReassemblyBudget::new();
        assert!(reserve_message(&budget, PeerId::FIRST_GUEST).is_none());
        let stalled_peers = (0..MAX_BULK_GRANT_COUNT as u32).map(PeerId);
        let mut reservations = Vec::new();
        for peer in stalled_peers {
            reservations.extend(reserve_message(&budget, peer));
            assert_eq!(budget.grant_bulk_pool(peer), None);
            reservations.extend(reserve_message(&budget, peer));
        }
        let asked_peer = PeerId(1000);
        assert!(reserve_message(&budget, asked_peer).is_none());
        assert_eq!(budget.grant_bulk_pool(asked_peer), Some(PeerId(0)));
        assert!(reserve_message(&budget, asked_peer).is_some());
        assert_eq!(reservations.iter().filter(|held| held.semaphore().is_closed()).count(), 1);
    }
}
