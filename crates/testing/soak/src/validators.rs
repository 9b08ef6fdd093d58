//! Acts for every validator with its real keys: votes, threshold signatures, DKGs and churn.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::bls::{SecretKey, aggregate_signatures};
use dervanta_crypto::threshold::recover_signature;
use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash};
use dervanta_membership::participant::{MemoryStore, Participant, StepResult};
use dervanta_membership::{Group, Identity, Membership, ValidatorStatus};
use dervanta_state::State;
use dervanta_types::*;
use rayon::prelude::*;

use super::GENESIS_VALIDATOR_COUNT;

/// Bonds the validators that join after genesis.
const OWNER: AccountId = AccountId(0);

/// The secret keys. Unlike [`Validators`], threads can share them.
pub(super) struct Keys {
    identities: BTreeMap<ValidatorId, Arc<Identity>>,
    /// A threshold of each group's shares, in order of member index.
    shares: BTreeMap<GroupId, Vec<SecretKey>>,
}

impl Keys {
    /// Returns the signature of `group`, which is active or the tip's, on `message`.
    pub fn sign_as_group(&self, group: &Group, message: &Hash) -> BlsSignature {
        let shares = (self.shares[&group.id].par_iter().enumerate())
            .map(|(index, key)| (index as u16, key.sign(&message.0)));
        recover_signature(&shares.collect::<Vec<_>>(), group.get_threshold())
            .expect("the shares are a valid threshold")
    }

    /// Returns the commit certificate of `header`, which extends `state`. The signers rotate.
    pub fn sign_commit(&self, state: &State, header: &Header) -> Certificate {
        let (height, membership) = (header.height, &state.membership);
        let vote = Vote { height, view: View(0), kind: VoteKind::Commit(header.compute_id()) };
        let (ids, scheme) =
            (membership.get_validator_set(height), membership.get_vote_scheme(height));
        let message = vote.compute_message(&state.chain_id);
        let (positions, signatures): (Vec<_>, Vec<_>) = (0..compute_quorum(ids.len()))
            .into_par_iter()
            .map(|offset| (height.to_index() + offset) % ids.len())
            .map(|position| {
                (position, self.identities[&ids[position]].vote_key.sign_vote(scheme, &message.0))
            })
            .unzip();
        let signature = aggregate_signatures(&signatures).expect("the signatures are valid");
        Certificate { vote, signers: positions.into_iter().collect(), signature }
    }

    fn update_shares(&mut self, state: &State) {
        let mut old_shares = std::mem::take(&mut self.shares);
        for group in state.membership.get_active_groups().iter().chain([&state.tip.group]) {
            let recover_shares = || {
                let members = (0..).zip(&group.members[..group.get_threshold()]);
                members
                    .map(|(index, id)| group.recover_share(index, &self.identities[id]))
                    .collect()
            };
            let load_shares = || old_shares.remove(&group.id).unwrap_or_else(recover_shares);
            self.shares.entry(group.id).or_insert_with(load_shares);
        }
    }
}

pub(super) struct Validators {
    pub keys: Keys,
    participants: BTreeMap<ValidatorId, Participant<MemoryStore>>,
    next_id: ValidatorId,
    /// The address of each validator that joins.
    address: String,
    /// Heights between two joins, which is also the time from a join to the request to exit.
    churn_interval: u64,
}

impl Validators {
    pub fn new(identities: Vec<Arc<Identity>>, address: String, churn_interval: u64) -> Self {
        let next_id = ValidatorId(identities.len() as u32);
        let identities = (0..).map(ValidatorId).zip(identities).collect();
        let keys = Keys { identities, shares: BTreeMap::new() };
        Self { keys, participants: BTreeMap::new(), next_id, address, churn_interval }
    }

    /// Moves to `state`, and returns the dealings, reports and heartbeats of the next block.
    pub fn advance_key_setup(&mut self, state: &State) -> Vec<ValidatorTransaction> {
        let membership = &state.membership;
        self.keys.identities.retain(|&id, _| {
            membership
                .get_validator_status(id)
                .is_some_and(|status| has_duties(membership, &status))
        });
        self.keys.update_shares(state);
        self.participants.retain(|id, _| self.keys.identities.contains_key(id));
        let mut transactions = Vec::new();
        for (&id, identity) in &self.keys.identities {
            let participant = self.participants.entry(id).or_insert_with(|| {
                let store = MemoryStore::default();
                Participant::new(state.chain_id, identity.clone(), store, membership.clone())
            });
            participant.set_state(membership.clone());
            while !matches!(participant.run_step(), StepResult::Idle) {}
            transactions.extend_from_slice(participant.list_due_transactions());
            if membership.needs_heartbeat(id) {
                let body = ValidatorTransactionBody {
                    validator: id,
                    signed_height: state.tip.height.get_next(),
                    operation: ValidatorOperation::Heartbeat { nonce: [0; 16] },
                };
                // No node verifies the transaction signatures of a final block.
                let signature = Ed25519Signature([0; 64]);
                transactions.push(ValidatorTransaction { body, signature });
            }
        }
        transactions
    }

    /// Returns the exits and withdrawals of the block after `state`, and with `may_bond` its bond.
    pub fn generate_churn(&mut self, state: &State, may_bond: bool) -> Vec<(AccountId, Operation)> {
        let height = state.tip.height;
        let is_due =
            |start: Option<Height>, delay| start.is_some_and(|start| start.0 + delay <= height.0);
        let mut operations = Vec::new();
        for (validator, status) in iter_added_validators(&state.membership) {
            match status.stage {
                ValidatorStage::Active if is_due(status.join_height, self.churn_interval) => {
                    operations.push((OWNER, Operation::Exit { validator }));
                }
                ValidatorStage::Exited if is_due(status.unlock_height, 0) => {
                    operations.push((OWNER, Operation::Withdraw { validator }));
                }
                _ => {}
            }
        }
        if may_bond && height.0.is_multiple_of(self.churn_interval) {
            let identity = Identity::from_seed(&rand::random());
            let request =
                identity.create_bond_request(&state.chain_id, OWNER, self.address.clone());
            operations.push((OWNER, Operation::Bond(Box::new(request))));
            self.keys.identities.insert(self.next_id, Arc::new(identity));
            self.next_id.0 += 1;
        }
        operations
    }
}

/// Returns whether a validator that joined after genesis still votes or belongs to a group.
pub(super) fn has_added_validators(membership: &Membership) -> bool {
    iter_added_validators(membership).any(|(_, status)| has_duties(membership, &status))
}

fn has_duties(membership: &Membership, status: &ValidatorStatus) -> bool {
    status.group_count > 0 || status.exit_height.is_none_or(|end| membership.get_height() < end)
}

fn iter_added_validators(
    membership: &Membership,
) -> impl Iterator<Item = (ValidatorId, ValidatorStatus)> {
    (membership.iter_validators().skip(GENESIS_VALIDATOR_COUNT))
        .filter_map(|(id, _)| Some((id, membership.get_validator_status(id)?)))
}
