//! Keeps the share keys of a group ready at its primary collectors, so that they do not derive them
//! while a height waits.

use std::time::Duration;

use dervanta_context::MemberKeyCache;

use super::store::ShareKeyStore;

/// A derivation takes half a second for 400 members. A collector without stored keys thus spends
/// 5% of a core on them, and nothing in its first seconds.
const DERIVATION_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct ShareKeyLoader {
    store: ShareKeyStore,
    next_derivation_time: Duration,
}

impl ShareKeyLoader {
    pub fn new(store: ShareKeyStore) -> Self {
        Self { store, next_derivation_time: DERIVATION_INTERVAL }
    }

    /// Reads the stored keys of each group that lacks them, and derives those of at most one other.
    pub fn load_missing_keys(&mut self, uptime: Duration, cache: &MemberKeyCache) {
        for keys in cache.list_without_share_keys() {
            let group = keys.get_group();
            if let Some(share_keys) = self.store.read_keys(group) {
                keys.set_share_keys(share_keys);
            } else if uptime >= self.next_derivation_time
                && let Some(share_keys) = keys.load_share_keys()
            {
                self.next_derivation_time = uptime + DERIVATION_INTERVAL;
                self.store.retain_groups(|group_id| cache.contains_group(group_id));
                self.store.write_keys(group, share_keys);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dervanta_membership::Identity;
    use dervanta_membership::ceremony::Ceremony;
    use dervanta_membership::local_ceremony::run_local_ceremony;
    use dervanta_types::{AccountId, Parameters, ValidatorId};

    use super::*;

    #[test]
    fn paces_derivations_and_repeats_only_that_of_a_damaged_file_after_a_restart() {
        let identity = Arc::new(Identity::from_seed(&[1; 32]));
        let registration = identity.create_registration("127.0.0.1:1".into(), AccountId(0));
        let parameters = Parameters { group_count: 2, ..Parameters::default() };
        let ceremony = Ceremony::new(parameters, vec![registration], 1).unwrap();
        let membership = run_local_ceremony(ceremony, std::slice::from_ref(&*identity), drop)
            .unwrap()
            .membership;
        let (directory, groups) = (tempfile::tempdir().unwrap(), membership.get_active_groups());
        // Returns the number of groups without share keys at each of four uptimes.
        let run_node = || {
            let cache = MemberKeyCache::new(identity.clone());
            let load_keys = |group| cache.load_keys(&membership, group, ValidatorId(0)).unwrap();
            // The polynomial of a group of one is its key, which is also the only share key.
            groups
                .iter()
                .for_each(|group| load_keys(group).set_polynomial(vec![group.public_key], true));
            let mut loader = ShareKeyLoader::new(ShareKeyStore::new(directory.path()));
            assert!(cache.list_without_share_keys().is_empty(), "only a collector needs the keys");
            groups.iter().for_each(|group| load_keys(group).request_share_keys());
            let missing_counts = [0, 10, 19, 20].map(|seconds| {
                loader.load_missing_keys(Duration::from_secs(seconds), &cache);
                cache.list_without_share_keys().len()
            });
            for group in groups.iter() {
                assert_eq!(
                    load_keys(group).load_share_keys().unwrap()[0].encode(),
                    group.public_key
                );
            }
            missing_counts
        };
        assert_eq!(run_node(), [2, 1, 1, 0]);
        assert_eq!(run_node(), [0, 0, 0, 0]);

        let path = directory.path().join(format!("share-keys/{}/keys", groups[0].id));
        let mut bytes = std::fs::read(&path).unwrap();
        // This bit negates the key, which therefore still decodes.
        *bytes.iter_mut().nth_back(95).unwrap() ^= 0x20;
        std::fs::write(path, bytes).unwrap();
        assert_eq!(run_node(), [1, 0, 0, 0]);
    }
}
