//! Limits the refused handshakes of each source.
//!
//! A request shows its key only after two Diffie-Hellman operations. A source that keeps sending
//! banned keys or invalid requests is therefore recognized by its address, before any of those.
//! A source from which a validator without a ban has connected is exempt, because the limit would
//! exclude that validator too.

use std::{
    collections::{BTreeSet, HashMap},
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use dervanta_overlay::TokenBucket;

use crate::{PeerId, guests::get_source};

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
    /// The source of each validator's last inbound connection.
    sources: HashMap<PeerId, IpAddr>,
    /// The entries of `sources`, by source.
    validators: BTreeSet<(IpAddr, PeerId)>,
}

impl RefusalBudget {
    /// Returns whether a connection from `address` may start a handshake.
    pub fn is_admitted(&self, address: IpAddr, now: Duration) -> bool {
        let bucket = self.buckets.get(&get_source(address));
        bucket.is_none_or(|bucket| bucket.has_tokens(BURST_DURATION, now))
    }

    /// Records that `validator` has completed a handshake from `address`.
    pub fn record_validator(&mut self, address: IpAddr, validator: PeerId) {
        let source = get_source(address);
        if let Some(old_source) = self.sources.insert(validator, source) {
            self.validators.remove(&(old_source, validator));
        }
        self.validators.insert((source, validator));
    }

    /// Charges the source of `address`, unless it is exempt or has no tokens. Handshakes that end
    /// together therefore close a source for no longer than a single one does.
    pub fn record_refusal(
        &mut self,
        address: IpAddr,
        now: Duration,
        is_banned: impl Fn(PeerId) -> bool,
    ) {
        if now >= self.next_pruning_time {
            self.next_pruning_time = now + BURST_DURATION;
            self.buckets.retain(|_, bucket| !bucket.has_tokens(Duration::ZERO, now));
        }
        let source = get_source(address);
        let mut validators =
            self.validators.range((source, PeerId(0))..(source, PeerId::FIRST_SEED));
        if self.is_admitted(address, now)
            && !EXEMPT_ADDRESSES.contains(&address.to_canonical())
            && (self.buckets.len() < MAX_SOURCE_COUNT || self.buckets.contains_key(&source))
            && validators.all(|&(_, validator)| is_banned(validator))
        {
            let cost = Duration::from_secs(1) / REFUSALS_PER_SECOND;
            self.buckets.entry(source).or_default().charge_cost(cost, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BANNED_PEER: PeerId = PeerId(1);

    /// Returns the number of handshakes for a minute of refused dials from `address`.
    fn count_handshakes(budget: &mut RefusalBudget, address: IpAddr, dials_per_second: u32) -> u32 {
        let mut handshake_count = 0;
        for index in 0..60 * dials_per_second {
            let now = Duration::from_secs(index.into()) / dials_per_second;
            if budget.is_admitted(address, now) {
                budget.record_refusal(address, now, |peer| peer == BANNED_PEER);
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

    #[test]
    fn exempts_a_source_only_while_it_has_a_validator_without_a_ban() {
        let (mut budget, address) = (RefusalBudget::default(), [192, 0, 2, 1].into());
        budget.record_validator(address, PeerId(2));
        budget.record_validator(address, BANNED_PEER);
        assert_eq!(count_handshakes(&mut budget, address, 1000), 60_000);
        budget.record_validator([192, 0, 2, 2].into(), PeerId(2));
        assert_eq!(count_handshakes(&mut budget, address, 1000), 68 * 32);
    }

    #[test]
    fn reopens_a_source_soon_after_many_simultaneous_refusals() {
        let (mut budget, address) = (RefusalBudget::default(), [192, 0, 2, 1].into());
        (0..4096).for_each(|_| budget.record_refusal(address, Duration::ZERO, |_| true));
        assert!(!budget.is_admitted(address, Duration::ZERO));
        assert!(budget.is_admitted(address, Duration::from_millis(32)));
    }
}
