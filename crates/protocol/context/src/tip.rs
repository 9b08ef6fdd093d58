//! Derives the data path's view of the chain from the state.

use std::sync::Arc;

use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash, ed25519};
use dervanta_lanes::{ChainTip, LaneKeys, Topology};
use dervanta_ledger::KeyRecords;
use dervanta_membership::{Identity, Membership};
use dervanta_state::State;
use dervanta_types::{Entry, Height, ProtocolVersion, ValidatorId};

use crate::overlay::find_local_id;
use crate::shard_cache::ShardCache;

struct IdentityKeys {
    identity: Arc<Identity>,
    membership: Membership,
    account_keys: KeyRecords,
}

impl LaneKeys for IdentityKeys {
    fn sign_payload(&self, namespace: &[u8], payload: &Hash) -> Ed25519Signature {
        self.identity.signing_key.sign(namespace, &payload.0)
    }

    fn verify_payload(
        &self,
        producer: ValidatorId,
        namespace: &[u8],
        payload: &Hash,
        signature: &Ed25519Signature,
    ) -> bool {
        self.membership.get_validator(producer).is_some_and(|validator| {
            ed25519::verify_signature(&validator.identity_key, namespace, &payload.0, signature)
        })
    }

    fn sign_ticket(&self, message: &Hash) -> BlsSignature {
        self.identity.vote_key.sign(&message.0)
    }

    fn verify_ticket(&self, producer: ValidatorId, message: &Hash, ticket: &BlsSignature) -> bool {
        self.membership.load_vote_key(producer).is_some_and(|key| key.verify(&message.0, ticket))
    }

    fn get_max_key_change_height(&self) -> Height {
        self.account_keys.get_max_change_height()
    }

    fn has_stale_signer(&self, entry: &Entry, check_height: Height) -> bool {
        let Entry::Account(transaction) = entry else { return false };
        self.account_keys.has_stale_signer(&transaction.body, check_height)
    }
}

/// Builds tips, which share their topology while the validators and their regions are unchanged.
pub struct TipBuilder {
    identity: Arc<Identity>,
    topology: Arc<Topology>,
    /// The [`Membership::compute_routing_hash`] of the state that `topology` was last compared with.
    routing_hash: Option<Hash>,
    shards: ShardCache,
}

impl TipBuilder {
    /// Returns a builder for the node of `identity`.
    pub fn new(identity: Arc<Identity>) -> Self {
        let topology = Arc::new(Topology::new(Vec::new()));
        Self { identity, topology, routing_hash: None, shards: ShardCache::default() }
    }

    fn update_topology(&mut self, membership: &Membership) {
        let (routing_hash, candidates) =
            (membership.compute_routing_hash(), membership.get_role_candidates());
        if self.routing_hash.replace(routing_hash) != Some(routing_hash)
            && !membership.iter_routing_regions().eq(self.topology.get_members().iter().copied())
        {
            let members = membership.iter_routing_regions().collect();
            self.topology = Arc::new(Topology::with_candidates(members, candidates));
        } else if candidates != *self.topology.get_candidates() {
            self.topology = Arc::new(self.topology.replace_candidates(candidates));
        }
    }

    /// Returns the tip of `state`.
    pub fn build_tip(&mut self, state: &State) -> ChainTip {
        let State { tip, membership, .. } = state;
        self.update_topology(membership);
        let schedule = membership.get_lane_schedule().clone();
        let local_id = find_local_id(membership, &self.identity);
        let mut ids = membership.get_validator_set(tip.height.get_next()).iter();
        // No vote rests on what a node outside the set verifies, so any shard serves it.
        let position = ids.position(|&id| id == local_id).unwrap_or(0);
        ChainTip {
            epoch_randomness: membership.get_epoch_randomness(),
            height: tip.height,
            timestamp_ms: tip.timestamp_ms,
            segments: tip.header.as_ref().map(|header| header.lanes.clone()).unwrap_or_default(),
            parameters: state.get_parameters().clone(),
            has_weights: ProtocolVersion::from_number(tip.version).has_weights(),
            local_id,
            slices: self.shards.load_shards(membership).get_slices(position),
            schedule,
            topology: self.topology.clone(),
            keys: Arc::new(IdentityKeys {
                identity: self.identity.clone(),
                membership: membership.clone(),
                account_keys: state.ledger.get_key_records().clone(),
            }),
        }
    }
}
