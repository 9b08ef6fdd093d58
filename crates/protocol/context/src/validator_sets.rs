//! Validator sets with their decoded keys.

use std::collections::VecDeque;
use std::sync::Arc;

use dervanta_consensus::ValidatorSet;
use dervanta_crypto::bls::{KeySet, VoteScheme};
use dervanta_membership::Membership;
use dervanta_types::{Height, ValidatorId};

use crate::keys::BlsValidatorKeys;

/// The sets of the tip's height, of the next height and of the next epoch.
const MAX_CACHED_SET_COUNT: usize = 3;
/// About 3 ms of work, which completes the tables of 10,000 keys in 20 steps.
const TABLE_COUNT_PER_STEP: usize = 128;

/// The most recently decoded validator sets.
#[derive(Default)]
pub struct ValidatorSetCache {
    /// Each set with its vote keys and their ciphersuite. The most recently built set is last.
    sets: VecDeque<(Arc<ValidatorSet>, Arc<KeySet>, VoteScheme)>,
}

impl ValidatorSetCache {
    /// Returns the set of `height`. Equal sets are the same allocation.
    pub fn load_set(&mut self, membership: &Membership, height: Height) -> Arc<ValidatorSet> {
        self.load_set_with_scheme(membership, height, membership.get_vote_scheme(height))
    }

    /// Performs [`Self::load_set`] for a `height` whose `scheme` is not known to `membership`.
    pub fn load_set_with_scheme(
        &mut self,
        membership: &Membership,
        height: Height,
        scheme: VoteScheme,
    ) -> Arc<ValidatorSet> {
        let ids = membership.get_validator_set(height);
        let mut sets = self.sets.iter().filter(|(.., cached_scheme)| *cached_scheme == scheme);
        let is_equal = |held: &[ValidatorId]| std::ptr::eq(held, &**ids) || held == &**ids;
        if let Some((set, ..)) = sets.find(|(set, ..)| is_equal(set.get_ids())) {
            return set.clone();
        }
        let get_record = |id: &ValidatorId| membership.get_validator(*id).expect("id is in a set");
        let load_key = |id: &ValidatorId| *membership.load_vote_key(*id).expect("id is in a set");
        let vote_keys: Vec<_> = ids.iter().map(load_key).collect();
        let vote_keys = Arc::new(KeySet::from_trusted_keys(&vote_keys, self.get_newest_keys()));
        let identity_keys = ids.iter().map(|id| get_record(id).identity_key).collect();
        let keys = Box::new(BlsValidatorKeys::new(identity_keys, vote_keys.clone(), scheme));
        let set = Arc::new(ValidatorSet::new(ids.clone(), keys));
        if self.sets.len() == MAX_CACHED_SET_COUNT {
            self.sets.pop_front();
        }
        self.sets.push_back((set.clone(), vote_keys, scheme));
        set
    }

    /// Does a bounded part of the work that makes the certificates of the newest set cheaper to
    /// verify. The sets after it inherit the result.
    pub fn extend_key_tables(&self) {
        self.get_newest_keys().inspect(|keys| keys.build_tables(TABLE_COUNT_PER_STEP));
    }

    fn get_newest_keys(&self) -> Option<&KeySet> {
        self.sets.back().map(|(_, keys, _)| &**keys)
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Hash;
    use dervanta_membership::Identity;
    use dervanta_membership::ceremony::Ceremony;
    use dervanta_membership::local_ceremony::run_local_ceremony;
    use dervanta_types::{AccountId, Parameters};

    use super::*;

    fn create_membership(identities: &[Identity]) -> Membership {
        let registrations = (identities.iter())
            .map(|identity| identity.create_registration("127.0.0.1:1".into(), AccountId(0)));
        let parameters = Parameters { group_count: 1, ..Parameters::default() };
        let ceremony = Ceremony::new(parameters, registrations.collect(), 1).unwrap();
        run_local_ceremony(ceremony, identities, drop).unwrap().membership
    }

    #[test]
    fn has_the_key_of_each_position_after_the_set_changes() {
        let identities: Vec<_> = (0..8).map(|index| Identity::from_seed(&[index; 32])).collect();
        let mut cache = ValidatorSetCache::default();
        let [old_set, new_set] =
            [5, 8].map(|count| cache.load_set(&create_membership(&identities[..count]), Height(1)));
        assert!(!new_set.get_ids().starts_with(old_set.get_ids()), "no position has changed");

        let message = Hash([1; 32]);
        for (position, id) in new_set.get_ids().iter().enumerate() {
            let signature = identities[id.to_index()]
                .vote_key
                .sign_vote(VoteScheme::ProofOfPossession, &message.0);
            assert!(new_set.get_keys().verify_votes(&[position], &message, &signature), "{id}");
        }
    }
}
