//! Shares the results of pairings among the nodes of a simulation, which all verify the same signatures.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use dervanta_consensus::{
    GroupKeys, GroupSignature, HeightContext, Overlay, SigningGroup, ValidatorKeys, ValidatorSet,
    ValidatorSigner, VoteSum,
};
use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::{BlsPublicKey, BlsSignature, Ed25519Signature, Hash};
use dervanta_lanes::ChainTip;
use dervanta_node_core::{IdentityInputs, StateInputs};
use dervanta_state::State;
use dervanta_types::encoding::hash_value;
use dervanta_types::{Height, ValidatorId};
use parking_lot::Mutex;

/// The verdicts by the hash of the keys, the message and the signature.
#[derive(Clone, Default)]
pub(crate) struct VerdictCache(Arc<Mutex<HashMap<Hash, bool>>>);

impl VerdictCache {
    fn load_verdict(&self, input_hash: Hash, verify_signature: impl FnOnce() -> bool) -> bool {
        *self.0.lock().entry(input_hash).or_insert_with(verify_signature)
    }
}

/// Gives each original the same wrapper for as long as consecutive contexts have it, because the
/// replica compares them by address. A wrapper keeps its original, and so that address, alive.
struct Wrappers<T> {
    previous: BTreeMap<usize, Arc<T>>,
    current: BTreeMap<usize, Arc<T>>,
}

impl<T> Wrappers<T> {
    fn new() -> Self {
        Self { previous: BTreeMap::new(), current: BTreeMap::new() }
    }

    fn start_context(&mut self) {
        self.previous = std::mem::take(&mut self.current);
    }

    fn load_wrapper(&mut self, original: &Arc<T>, create_wrapper: impl FnOnce() -> T) -> Arc<T> {
        let address = Arc::as_ptr(original).addr();
        let create =
            || self.previous.remove(&address).unwrap_or_else(|| Arc::new(create_wrapper()));
        self.current.entry(address).or_insert_with(create).clone()
    }
}

/// The real inputs, with cached checks of votes and group signatures.
pub(crate) struct CachedInputs {
    inputs: IdentityInputs,
    cache: VerdictCache,
    sets: Wrappers<ValidatorSet>,
    groups: Wrappers<SigningGroup>,
}

impl CachedInputs {
    pub fn new(inputs: IdentityInputs, cache: VerdictCache) -> Self {
        Self { inputs, cache, sets: Wrappers::new(), groups: Wrappers::new() }
    }

    fn wrap_group(
        &mut self,
        group: &Arc<SigningGroup>,
        public_key: BlsPublicKey,
    ) -> Arc<SigningGroup> {
        self.groups.load_wrapper(group, || {
            let keys =
                CachedGroupKeys { group: group.clone(), public_key, cache: self.cache.clone() };
            SigningGroup { id: group.id, members: group.members.clone(), keys: Box::new(keys) }
        })
    }
}

impl StateInputs for CachedInputs {
    fn create_signer(&self) -> Box<dyn ValidatorSigner> {
        self.inputs.create_signer()
    }

    fn build_context(
        &mut self,
        state: &State,
        oldest_height: Height,
    ) -> anyhow::Result<HeightContext> {
        let mut context = self.inputs.build_context(state, oldest_height)?;
        self.sets.start_context();
        self.groups.start_context();
        for set in [&mut context.parent_validators, &mut context.validators] {
            *set = self.sets.load_wrapper(set, || {
                let keys = CachedSetKeys { set: set.clone(), cache: self.cache.clone() };
                ValidatorSet::new(set.get_ids().into(), Box::new(keys))
            });
        }
        context.parent_group = self.wrap_group(&context.parent_group, state.tip.group.public_key);
        let groups = context.active_groups.iter().zip(state.membership.get_active_groups().iter());
        context.active_groups =
            groups.map(|(group, record)| self.wrap_group(group, record.public_key)).collect();
        Ok(context)
    }

    fn build_tip(&mut self, state: &State) -> ChainTip {
        self.inputs.build_tip(state)
    }

    fn build_overlay(&self, state: &State, seeds: Vec<ValidatorId>) -> Overlay {
        self.inputs.build_overlay(state, seeds)
    }

    fn prepare_next_epoch(&mut self, state: &State) {
        self.inputs.prepare_next_epoch(state);
    }
}

struct CachedSetKeys {
    set: Arc<ValidatorSet>,
    cache: VerdictCache,
}

impl ValidatorKeys for CachedSetKeys {
    fn verify_identity(
        &self,
        position: usize,
        namespace: &[u8],
        payload: &[u8],
        signature: &Ed25519Signature,
    ) -> bool {
        self.set.get_keys().verify_identity(position, namespace, payload, signature)
    }

    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        self.set.get_keys().aggregate_votes(signatures)
    }

    /// In one simulation, an ID determines its key, and all votes have one scheme.
    fn verify_votes(&self, positions: &[usize], message: &Hash, signature: &BlsSignature) -> bool {
        let ids =
            Vec::from_iter(positions.iter().map(|&position| self.set.get_ids().get(position)));
        let input_hash = hash_value("simulator/votes", &(ids, message, signature));
        self.cache.load_verdict(input_hash, || {
            self.set.get_keys().verify_votes(positions, message, signature)
        })
    }

    fn verify_each_sum(&self, sums: &[VoteSum], message: &Hash) -> bool {
        sums.iter().all(|(positions, signature)| self.verify_votes(positions, message, signature))
    }

    fn verify_votes_with(
        &self,
        positions: &[usize],
        message: &Hash,
        signature: &BlsSignature,
        other: &GroupSignature<'_>,
    ) -> bool {
        self.verify_votes(positions, message, signature)
            && other.keys.verify_signature(&other.message, &other.signature)
    }
}

struct CachedGroupKeys {
    group: Arc<SigningGroup>,
    public_key: BlsPublicKey,
    cache: VerdictCache,
}

impl GroupKeys for CachedGroupKeys {
    fn get_verifying_key(&self) -> Option<VerifyingKey> {
        self.group.keys.get_verifying_key()
    }

    fn sign_share(&self, message: &Hash) -> Option<BlsSignature> {
        self.group.keys.sign_share(message)
    }

    fn recover_signature(&self, shares: &[(u16, BlsSignature)]) -> Option<BlsSignature> {
        self.group.keys.recover_signature(shares)
    }

    fn verify_signature(&self, message: &Hash, signature: &BlsSignature) -> bool {
        let input_hash = hash_value("simulator/group", &(self.public_key, message, signature));
        self.cache.load_verdict(input_hash, || self.group.keys.verify_signature(message, signature))
    }

    fn find_invalid_shares(
        &self,
        message: &Hash,
        shares: &[(u16, BlsSignature)],
    ) -> Option<Vec<u16>> {
        self.group.keys.find_invalid_shares(message, shares)
    }
}
