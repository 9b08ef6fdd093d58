//! A queue in which each party gets an equal share of the bytes: self-clocked fair queueing.

use std::collections::BTreeMap;
use std::hash::Hash;

use foldhash::HashMap;

/// The priority, the virtual finish time in bytes, and the order of arrival.
pub(super) type Ticket = (u64, u64, u64);

pub(super) struct FairQueue<Party, Value> {
    items: BTreeMap<Ticket, (Party, usize, Value)>,
    /// The number of queued values of each party, and the finish time of its last.
    parties: HashMap<Party, (usize, u64)>,
    virtual_time: u64,
    arrival_count: u64,
    weight: usize,
}

impl<Party, Value> Default for FairQueue<Party, Value> {
    fn default() -> Self {
        let (items, parties) = Default::default();
        Self { items, parties, virtual_time: 0, arrival_count: 0, weight: 0 }
    }
}

impl<Party: Copy + Eq + Hash, Value> FairQueue<Party, Value> {
    pub fn get_weight(&self) -> usize {
        self.weight
    }

    /// Returns the values with their sizes, in the order of service.
    pub fn iter_values(&self) -> impl Iterator<Item = (usize, &Value)> {
        self.items.values().map(|(_, weight, value)| (*weight, value))
    }

    /// Queues `value` after everything with a lower `priority` value.
    pub fn push_value(
        &mut self,
        party: Party,
        priority: u64,
        weight: usize,
        value: Value,
    ) -> Ticket {
        let (value_count, finish_time) = self.parties.entry(party).or_default();
        *value_count += 1;
        *finish_time = self.virtual_time.max(*finish_time) + weight as u64;
        self.arrival_count += 1;
        self.weight += weight;
        let ticket = (priority, *finish_time, self.arrival_count);
        self.items.insert(ticket, (party, weight, value));
        ticket
    }

    /// Removes the value whose turn it is, and returns it with its size.
    pub fn pop_value(&mut self) -> Option<(usize, Value)> {
        let ticket = *self.items.keys().next()?;
        self.virtual_time = self.virtual_time.max(ticket.1);
        self.remove_value(ticket)
    }

    /// Removes the value that would be served last, if the queue exceeds `max_bytes`.
    pub fn evict_value(&mut self, max_bytes: usize) -> Option<Value> {
        let ticket = *self.items.keys().next_back().filter(|_| self.weight > max_bytes)?;
        self.remove_value(ticket).map(|(_, value)| value)
    }

    pub fn remove_value(&mut self, ticket: Ticket) -> Option<(usize, Value)> {
        let (party, weight, value) = self.items.remove(&ticket)?;
        self.weight -= weight;
        let (value_count, finish_time) = self.parties.get_mut(&party).expect("it has a value");
        *value_count -= 1;
        if *finish_time == ticket.1 {
            *finish_time -= weight as u64;
        }
        if *value_count == 0 {
            self.parties.remove(&party);
        }
        Some((weight, value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serves_a_small_sender_before_a_flood_and_evicts_the_flood() {
        let mut queue = FairQueue::default();
        for value in 0..10 {
            queue.push_value("flood", 0, 3000, value);
        }
        queue.push_value("player", 0, 80, 100);

        assert_eq!(std::iter::from_fn(|| queue.evict_value(6080)).count(), 8);
        let values: Vec<_> = std::iter::from_fn(|| Some(queue.pop_value()?.1)).collect();
        assert_eq!(values, [100, 0, 1]);
        assert_eq!((queue.get_weight(), queue.parties.len()), (0, 0));
    }
}
