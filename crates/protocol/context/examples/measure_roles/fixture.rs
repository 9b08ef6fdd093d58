//! Height 1 of a chain with real keys, and what its validators sign.

use std::sync::Arc;

use dervanta_consensus::*;
use dervanta_context::{BlsGroupKeys, IdentitySigner, MemberKeyCache, ValidatorSetCache};
use dervanta_crypto::bls::{SecretKey, aggregate_signatures};
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_membership::Identity;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;
use rayon::prelude::*;

pub const CHAIN_ID: ChainId = ChainId([0; 32]);

pub struct Fixture {
    pub context: HeightContext,
    secret_shares: Vec<SecretKey>,
    identities: Vec<Arc<Identity>>,
}

impl Fixture {
    /// Runs the genesis ceremony, with one group and one dealer.
    pub fn new(validator_count: u32) -> Self {
        let create_validator = |index| {
            let identity = Identity::from_seed(&hash_value("example/identity", &index).0);
            (identity.create_registration("127.0.0.1:1".into(), AccountId(0)), identity)
        };
        let (registrations, identities): (_, Vec<_>) =
            (0..validator_count).into_par_iter().map(create_validator).unzip();
        let parameters = Parameters { group_count: 1, ..Parameters::default() };
        let ceremony = Ceremony::new(parameters.clone(), registrations, 1).unwrap();
        let output = run_local_ceremony(ceremony, &identities, drop).unwrap();
        let identities = Vec::from_iter(identities.into_iter().map(Arc::new));
        let (membership, group) = (&output.membership, &output.membership.get_active_groups()[0]);
        let secret_shares = (group.members.iter().zip(0..))
            .map(|(id, index)| group.recover_share(index, &identities[id.to_index()]))
            .collect();

        // All replicas use one member's share keys, and sign no share themselves.
        let cache = MemberKeyCache::new(identities[group.members[0].to_index()].clone());
        let member_keys = cache.load_keys(membership, group, group.members[0]).unwrap();
        member_keys.set_polynomial(output.polynomials[0].clone(), false);
        member_keys.load_share_keys();
        let keys = Box::new(BlsGroupKeys::new(group, Some(member_keys)));
        let group = SigningGroup { id: group.id, members: group.members.clone(), keys };
        let validators = ValidatorSetCache::default().load_set(membership, Height(1));
        let genesis = ParentBlock::from_genesis(CHAIN_ID, 0, Hash::ZERO);
        let context = HeightContext::from_genesis(
            genesis,
            parameters,
            Arc::into_inner(validators).unwrap(),
            group,
        );
        Self { context, secret_shares, identities }
    }

    pub fn get_ids(&self) -> &[ValidatorId] {
        self.context.validators.get_ids()
    }

    /// Returns each member's share of `message`.
    pub fn sign_shares(&self, message: &Hash) -> Vec<BlsSignature> {
        self.secret_shares.par_iter().map(|share| share.sign(&message.0)).collect()
    }

    pub fn sign_as_group(&self, message: &Hash) -> BlsSignature {
        let shares = Vec::from_iter((0..).zip(self.sign_shares(message)));
        self.context.parent_group.keys.recover_signature(&shares).unwrap()
    }

    /// Returns the signatures of `vote`, by position.
    pub fn sign_votes(&self, vote: Vote) -> Vec<BlsSignature> {
        let message = vote.compute_message(&CHAIN_ID);
        self.get_ids()
            .par_iter()
            .map(|&id| self.get_signer(id).sign_vote(PROTOCOL_VERSION, &message))
            .collect()
    }

    pub fn create_certificate(&self, vote: Vote, signers: Bitmap) -> Certificate {
        let votes = self.sign_votes(vote);
        let signature =
            aggregate_signatures(signers.iter_positions().map(|position| &votes[position]));
        Certificate { vote, signers, signature: signature.unwrap() }
    }

    /// Returns a replica that is connected to its neighbours and has accepted `artifacts`.
    pub fn start_replica(&self, local_id: ValidatorId, artifacts: &[Artifact]) -> Replica {
        let (signer, now) = (Box::new(self.get_signer(local_id)), Now::default());
        let config = ReplicaConfig { chain_id: CHAIN_ID, local_id, signer, seed: Hash::ZERO };
        let mut replica =
            Replica::new(config, SafetyState::from_records([]), self.context.clone(), now);
        for action in replica.poll_actions(now) {
            let Action::SetNeighbours(peers) = action else { continue };
            for peer in peers {
                replica.handle_input(now, Input::LinkChanged { peer, is_connected: true });
            }
        }
        for artifact in artifacts {
            replica.handle_input(
                now,
                Input::Message(local_id, Message::Artifact(Route::Leaf, artifact.clone())),
            );
        }
        _ = replica.poll_actions(now);
        replica
    }

    fn get_signer(&self, id: ValidatorId) -> IdentitySigner {
        IdentitySigner(self.identities[id.to_index()].clone())
    }
}
