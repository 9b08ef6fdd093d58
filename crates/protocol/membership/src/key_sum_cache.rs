//! The sum of the vote keys of a sample's signers, from that of the sample before.

use std::sync::Arc;

use dervanta_crypto::bls::VerifyingKey;
use dervanta_types::ValidatorId;

use crate::registry::Registry;

/// The newest sum of the keys of more than half of the registry, with their ascending IDs.
///
/// Each clone of the state has its own, since an ID names one key only within one chain.
#[derive(Debug, Clone, Default)]
pub(crate) struct KeySumCache(Option<Arc<(Vec<ValidatorId>, VerifyingKey)>>);

/// No result depends on the content, so it never distinguishes two states.
impl PartialEq for KeySumCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for KeySumCache {}

impl KeySumCache {
    /// Returns the sum of the vote keys of the distinct `ids`, unless one is not in `registry`.
    pub fn sum_keys(
        &mut self,
        registry: &Registry,
        mut ids: Vec<ValidatorId>,
    ) -> Option<VerifyingKey> {
        let add_keys = |sum: VerifyingKey, added: &[ValidatorId], subtracted: &[ValidatorId]| {
            let [added, subtracted] = [added, subtracted].map(|ids| {
                ids.iter().map(|&id| registry.load_vote_key(id)).collect::<Option<Vec<_>>>()
            });
            Some(sum.add_and_subtract(&added?, &subtracted?))
        };
        let empty_sum = VerifyingKey::create_empty_sum();
        if 2 * ids.len() <= registry.iter_validators().len() {
            return add_keys(empty_sum, &ids, &[]);
        }
        // The cached sum can hold the key of a validator that has been removed since.
        ids.iter().try_for_each(|&id| registry.find_row_index(id).map(drop))?;
        ids.sort_unstable();
        let updated_sum = self.0.as_deref().and_then(|(base_ids, base_sum)| {
            add_keys(*base_sum, &subtract_ids(&ids, base_ids), &subtract_ids(base_ids, &ids))
        });
        let sum = updated_sum.or_else(|| add_keys(empty_sum, &ids, &[]))?;
        self.0 = Some(Arc::new((ids, sum)));
        Some(sum)
    }
}

/// Returns those of `ids` that are not among `excluded_ids`. Both lists ascend.
fn subtract_ids(ids: &[ValidatorId], excluded_ids: &[ValidatorId]) -> Vec<ValidatorId> {
    let mut excluded_ids = excluded_ids.iter().peekable();
    let is_kept = |id: &ValidatorId| {
        while excluded_ids.next_if(|&excluded| excluded < id).is_some() {}
        excluded_ids.peek() != Some(&id)
    };
    ids.iter().copied().filter(is_kept).collect()
}

#[cfg(test)]
mod tests {
    use dervanta_types::{AccountId, Amount};

    use super::*;
    use crate::Identity;

    #[test]
    fn equals_the_plain_sum_and_rejects_a_removed_validator() {
        let validators = (0..7).map(|index| {
            let identity = Identity::from_seed(&[index; 32]);
            identity.create_registration("node.test:7000".into(), AccountId(0)).validator
        });
        let mut registry = Registry::create_initial(validators.collect(), Amount(0));
        registry.rebuild_key_index().unwrap();
        let mut cache = KeySumCache::default();
        // Each pass ends with the sum of all, so the removed validator is in the cache.
        for removed_ids in [vec![], vec![ValidatorId(2)], vec![ValidatorId(6)]] {
            registry.remove_validators(&removed_ids);
            let all_ids = Vec::from_iter(registry.iter_validators().map(|(id, _)| id));
            let select_ids = |subset: u32| (0..7).rev().filter(move |id| subset >> id & 1 == 1);
            let subsets =
                (0..128).map(|index| select_ids(127 - index * 37 % 128).map(ValidatorId).collect());
            for ids in subsets.chain([all_ids]) {
                let keys: Option<Vec<_>> =
                    ids.iter().map(|&id| registry.load_vote_key(id)).collect();
                let expected =
                    keys.map(|keys| VerifyingKey::create_empty_sum().add_and_subtract(&keys, &[]));
                assert_eq!(cache.sum_keys(&registry, ids.clone()), expected, "ids {ids:?}");
            }
        }
    }
}
