//! Decoded validator sets. An epoch changes few validators, so a new set reuses the keys of the last.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use dervanta_consensus::ValidatorSet;
use dervanta_crypto::bls::VerifyingKey;
use dervanta_membership::Membership;
use dervanta_types::{Height, ValidatorId};

use crate::keyring::{BlsValidatorKeys, KEYS_ARE_VALID};

/// The sets of the tip's height, of the next height and of the next epoch.
const MAX_CACHED_SET_COUNT: usize = 3;

#[derive(Default)]
pub(crate) struct ValidatorSetCache {
    /// The most recently built set is last.
    sets: VecDeque<Arc<ValidatorSet>>,
    /// The keys of that set.
    vote_keys: HashMap<ValidatorId, VerifyingKey>,
}

impl ValidatorSetCache {
    /// Returns the set of `height`. Equal sets are the same allocation.
    pub fn load_set(&mut self, membership: &Membership, height: Height) -> Arc<ValidatorSet> {
        let ids = membership.get_validator_set(height);
        if let Some(set) = self.sets.iter().find(|set| set.get_ids() == &ids[..]) {
            return set.clone();
        }
        let registry = membership.get_validators();
        let load_key = |id: &ValidatorId| {
            self.vote_keys.remove(id).unwrap_or_else(|| {
                VerifyingKey::decode_trusted(&registry[id.to_index()].vote_key)
                    .expect(KEYS_ARE_VALID)
            })
        };
        let vote_keys: Vec<_> = ids.iter().map(load_key).collect();
        let identity_keys = ids.iter().map(|id| registry[id.to_index()].identity_key).collect();
        let keys = Box::new(BlsValidatorKeys::new(identity_keys, &vote_keys));
        let set = Arc::new(ValidatorSet::new(ids.clone(), keys));
        self.vote_keys = ids.iter().copied().zip(vote_keys).collect();
        if self.sets.len() == MAX_CACHED_SET_COUNT {
            self.sets.pop_front();
        }
        self.sets.push_back(set.clone());
        set
    }
}
