//! Limits the refused handshakes of each source.
//!
//! A request shows its key only after two Diffie-Hellman operations. A source that keeps sending
//! banned keys or invalid requests is therefore recognized by its address, before any of those.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use dervanta_overlay::TokenBucket;

use crate::guests::get_source;

/// An unmodified node redials a peer that has banned it every 2 s. This rate admits 64 of those on
/// one machine, so they do not exclude the correct nodes there.
const REFUSALS_PER_SECOND: u32 = 32;
const BURST_DURATION: Duration = Duration::from_secs(8);
/// Further sources are not limited.
const MAX_SOURCE_COUNT: usize = 1 << 16;
/// All nodes of a devnet dial from these addresses.
const EXEMPT_ADDRESSES: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

#[derive(Default)]
pub(crate) struct RefusalBudget {
    buckets: HashMap<IpAddr, TokenBucket>,
    next_pruning_time: Duration,
}

impl RefusalBudget {
    /// Returns whether a connection from `address` may start a handshake.
    pub fn is_admitted(&self, address: IpAddr, now: Duration) -> bool {
        let bucket = self.buckets.get(&get_source(address));
        bucket.is_none_or(|bucket| bucket.has_tokens(BURST_DURATION, now))
    }

    pub fn record_refusal(&mut self, address: IpAddr, now: Duration) {
        if now >= self.next_pruning_time {
            self.next_pruning_time = now + BURST_DURATION;
            self.buckets.retain(|_, bucket| !bucket.has_tokens(Duration::ZERO, now));
        }
        let source = get_source(address);
        if !EXEMPT_ADDRESSES.contains(&address.to_canonical())
            && (self.buckets.len() < MAX_SOURCE_COUNT || self.buckets.contains_key(&source))
        {
            let cost = Duration::from_secs(1) / REFUSALS_PER_SECOND;
            self.buckets.entry(source).or_default().charge_cost(cost, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of handshakes for a minute of refused dials from `address`.
    fn count_handshakes(budget: &mut RefusalBudget, address: IpAddr, dials_per_second: u32) -> u32 {
        let mut handshake_count = 0;
        for index in 0..60 * dials_per_second {
            let now = Duration::from_secs(index.into()) / dials_per_second;
            if budget.is_admitted(address, now) {
                budget.record_refusal(address, now);
                handshake_count += 1;
            }
        }
        handshake_count
    }

    #[test]
    fn limits_only_a_source_that_exceeds_its_rate_of_refusals() {
        let mut budget = RefusalBudget::default();
        assert_eq!(count_handshakes(&mut budget, [192, 0, 2, 1].into(), 1000), 68 * 32);
        assert_eq!(count_handshakes(&mut budget, [192, 0, 2, 2].into(), 32), 60 * 32);
        assert_eq!(count_handshakes(&mut budget, [127, 0, 0, 1].into(), 1000), 60_000);
    }
}
