//! Chooses which member to ask for which missing dealing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_crypto::{Hash, Sampler};
use dervanta_membership::participant::DealingId;
use dervanta_types::{GroupId, ValidatorId};

/// Maximum number of peers with an open request. Each has one.
const MAX_SOURCE_COUNT: usize = 8;
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The dealings that one group lacks.
pub(super) struct MissingDealings<'a> {
    pub group_id: GroupId,
    pub members: &'a [ValidatorId],
    pub missing_hashes: &'a [Hash],
}

/// A peer stays a source for as long as it delivers, so a download needs few connections.
pub(super) struct DealingFetcher {
    sampler: Sampler,
    /// Each open request with its deadline.
    requests: BTreeMap<ValidatorId, (DealingId, Duration)>,
    /// Peers that have delivered since the last poll.
    idle_sources: Vec<ValidatorId>,
}

impl DealingFetcher {
    pub fn new(seed: Hash) -> Self {
        Self { sampler: Sampler::new(seed), requests: BTreeMap::new(), idle_sources: Vec::new() }
    }

    pub fn list_awaited_peers(&self) -> BTreeSet<ValidatorId> {
        self.requests.keys().copied().collect()
    }

    /// Returns the group of the open request to `peer`.
    pub fn find_requested_group(&self, peer: ValidatorId) -> Option<GroupId> {
        Some(self.requests.get(&peer)?.0.group_id)
    }

    /// Records that `peer` has delivered a missing dealing.
    pub fn record_delivery(&mut self, peer: ValidatorId) {
        self.requests.remove(&peer);
        self.idle_sources.push(peer);
    }

    /// Returns the requests to send.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        local_id: ValidatorId,
        downloads: &[MissingDealings<'_>],
    ) -> Vec<(ValidatorId, DealingId)> {
        self.requests.retain(|_, (_, deadline)| now < *deadline);
        let mut peers = std::mem::take(&mut self.idle_sources);
        if downloads.is_empty() {
            return Vec::new();
        }
        for _ in self.requests.len() + peers.len()..MAX_SOURCE_COUNT {
            let members = self.sample_item(downloads).members;
            peers.push(*self.sample_item(members));
        }
        let mut requests = Vec::new();
        for peer in peers {
            if peer != local_id
                && !self.requests.contains_key(&peer)
                && let Some(id) = self.choose_dealing(peer, downloads)
            {
                self.requests.insert(peer, (id, now + REQUEST_TIMEOUT));
                requests.push((peer, id));
            }
        }
        requests
    }

    /// The choice is random, so that a dealing that no member has cannot block the others.
    fn choose_dealing(
        &mut self,
        peer: ValidatorId,
        downloads: &[MissingDealings<'_>],
    ) -> Option<DealingId> {
        let candidates: Vec<_> = (downloads.iter())
            .filter(|download| download.members.binary_search(&peer).is_ok())
            .flat_map(|&MissingDealings { group_id, missing_hashes, .. }| {
                missing_hashes.iter().map(move |&dealing_hash| DealingId { group_id, dealing_hash })
            })
            .filter(|id| self.requests.values().all(|(requested_id, _)| requested_id != id))
            .collect();
        (!candidates.is_empty()).then(|| *self.sample_item(&candidates))
    }

    fn sample_item<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.sampler.sample_below(items.len() as u64) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only every fourth member answers.
    #[test]
    fn completes_download_within_source_limit_despite_silent_members() {
        let members: Vec<_> = (0..40).map(ValidatorId).collect();
        let mut missing_hashes: Vec<_> = (0..128).map(|index| Hash([index; 32])).collect();
        let mut fetcher = DealingFetcher::new(Hash([1; 32]));
        for poll_index in 0..400 {
            let download = MissingDealings {
                group_id: GroupId(7),
                members: &members,
                missing_hashes: &missing_hashes,
            };
            let now = REQUEST_TIMEOUT * poll_index / 8;
            let requests = fetcher.poll_requests(now, ValidatorId(0), &[download]);
            assert!(fetcher.list_awaited_peers().len() <= MAX_SOURCE_COUNT);
            for (peer, id) in requests {
                assert_ne!(peer, ValidatorId(0));
                if peer.0 % 4 == 1 {
                    missing_hashes.retain(|hash| *hash != id.dealing_hash);
                    fetcher.record_delivery(peer);
                }
            }
        }
        assert_eq!(missing_hashes, []);
    }
}
