//! Selects the resolved addresses of a peer that may be dialed.
//!
//! Any validator can register any address. It must not direct the dials of every other node at that
//! node's own machine or internal network, unless the whole chain runs on such addresses.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Peer;
use crate::address::{SampleResult, is_internal, is_unicast};
use crate::error::ConnectionError;
use crate::lookup::NameLookups;
use crate::shared::Shared;

/// With 30% faulty peers, they make up half of a sample of this size with probability 0.05%.
const SAMPLED_PEER_COUNT: usize = 63;
/// Time for which the first sample's result holds. It doubles, since only a new chain's names are
/// likely to start resolving.
const MIN_SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_SAMPLE_LIFETIME: Duration = Duration::from_secs(300);

/// Returns the addresses at which `peer` may be dialed. A seed's are the operator's own choice.
pub(crate) async fn resolve_peer(
    shared: &Arc<Shared>,
    peer: &Peer,
    may_use_cache: bool,
) -> Result<Vec<SocketAddr>, ConnectionError> {
    let mut addresses = match may_use_cache {
        true => shared.name_lookups.resolve_cached_name(&peer.address).await,
        false => shared.name_lookups.resolve_name(&peer.address).await,
    };
    if addresses.is_empty() {
        return Err(ConnectionError::UnresolvedName(peer.address.clone()));
    }
    addresses.retain(|address| is_unicast(address.ip()));
    if addresses.iter().any(|address| is_internal(address.ip()))
        && !shared.address_book.read().is_seed(peer)
        // As a task, the check outlives a dial that times out.
        && !tokio::spawn(is_private_chain(Arc::clone(shared))).await.unwrap_or(false)
    {
        addresses.retain(|address| !is_internal(address.ip()));
    }
    if addresses.is_empty() {
        return Err(ConnectionError::NoPublicAddress(peer.address.clone()));
    }
    Ok(addresses)
}

async fn is_private_chain(shared: Arc<Shared>) -> bool {
    let check = &shared.private_chain_check;
    let mut result = check.result.lock().await;
    let lifetime = match *result {
        Some(held) if held.sampled_at.elapsed() < held.lifetime => return held.is_private,
        Some(held) => MAX_SAMPLE_LIFETIME.min(held.lifetime * 2),
        None => MIN_SAMPLE_LIFETIME,
    };
    let sample: Vec<_> = {
        let address_book = shared.address_book.read();
        let mut peers: Vec<_> = address_book.iter_validators().collect();
        peers.sort_by_cached_key(|peer| check.hasher.hash_one(peer.key));
        peers.iter().take(SAMPLED_PEER_COUNT).map(|peer| peer.address.clone()).collect()
    };
    let is_private = is_half_internal(&shared.name_lookups, sample).await;
    *result = Some(SampleResult { is_private, sampled_at: Instant::now(), lifetime });
    is_private
}

/// Returns whether at least half of `names` resolve to an internal address. It returns as soon as
/// that is decided, so a minority of names that time out does not delay it.
async fn is_half_internal(lookups: &Arc<NameLookups>, names: Vec<String>) -> bool {
    let mut missing_count = names.len().div_ceil(2);
    let mut checks = JoinSet::new();
    for name in names {
        let lookups = Arc::clone(lookups);
        checks.spawn(async move {
            lookups.resolve_name(&name).await.iter().any(|address| is_internal(address.ip()))
        });
    }
    while (1..=checks.len()).contains(&missing_count) {
        missing_count -= usize::from(matches!(checks.join_next().await, Some(Ok(true))));
    }
    missing_count == 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lookup::tests::{TEST_TIMEOUT, query_mock_resolver};

    #[tokio::test]
    async fn classifies_a_chain_while_a_minority_of_lookups_block() {
        let lookups = Arc::new(NameLookups::new(query_mock_resolver));
        for (name, is_private) in [("internal:1", true), ("192.0.2.1:1", false)] {
            let names = ["timeout1:1", "timeout2:1", name, name, name, name, name];
            let check = is_half_internal(&lookups, names.map(String::from).into());
            assert_eq!(tokio::time::timeout(TEST_TIMEOUT, check).await, Ok(is_private));
        }
    }
}
