//! A validator's part in the DKGs on the chain, with no I/O; see `docs/spec/key-setup.md`.
//!
//! What is due is a function of the state and the identity. Everything that a [`Participant`] holds
//! or stores is a cache, so losing it costs only time. A dealing is deterministic and a complaint
//! follows a failed check of a final dealing, so no restart can lead to an offence.

mod recovery;
mod session;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::dkg::Dealing;
use dervanta_crypto::{BlsPublicKey, Hash};
use dervanta_types::{
    ChainId, GroupId, ValidatorId, ValidatorOperation, ValidatorTransaction,
    ValidatorTransactionBody,
};

use self::session::Session;
pub use self::store::{DealingId, GroupStore, MemoryStore};
use crate::{Group, Identity, Membership};

/// What a member has derived from the dealings of a qualified group.
#[derive(Debug, Clone)]
pub struct CheckedShare {
    /// The group.
    pub group: Arc<Group>,
    /// The sum of the dealings' commitments, constant term first.
    pub polynomial: Vec<BlsPublicKey>,
    /// Whether the member's share matches `polynomial`.
    pub is_share_valid: bool,
}

/// The result of [`Participant::run_step`].
#[derive(Debug, Clone)]
pub enum StepResult {
    /// Nothing is left to do until the state changes or a missing dealing arrives.
    Idle,
    /// One step is done.
    Busy,
    /// One step is done, and it was the last for a group.
    ShareChecked(CheckedShare),
}

/// Creates and checks one validator's dealings, in steps of well under a second.
pub struct Participant<S> {
    chain_id: ChainId,
    identity: Arc<Identity>,
    store: S,
    membership: Membership,
    /// One for each on-chain DKG or group that the validator is a member of.
    sessions: BTreeMap<GroupId, Session>,
    /// The transactions of the last call of [`Self::list_due_transactions`].
    transactions: Vec<ValidatorTransaction>,
    /// Number of removed sessions that checked all their dealings.
    past_dkg_count: u64,
}

impl<S: GroupStore> Participant<S> {
    /// Starts at `membership`, and deletes from `store` the groups that have ended in that state.
    pub fn new(
        chain_id: ChainId,
        identity: Arc<Identity>,
        store: S,
        membership: Membership,
    ) -> Self {
        let (sessions, transactions) = Default::default();
        let mut participant = Self {
            chain_id,
            identity,
            store,
            membership,
            sessions,
            transactions,
            past_dkg_count: 0,
        };
        participant.update_sessions();
        participant.delete_ended_groups();
        participant
    }

    /// Moves to a later final state. Any number of heights may be skipped.
    pub fn set_state(&mut self, membership: Membership) {
        self.membership = membership;
        let previous_ids = self.list_group_ids();
        self.update_sessions();
        if previous_ids.iter().any(|group_id| !self.sessions.contains_key(group_id)) {
            self.delete_ended_groups();
        }
    }

    /// Returns the current state.
    pub fn get_state(&self) -> &Membership {
        &self.membership
    }

    /// Returns the ID of the local validator, if it is registered.
    pub fn find_local_id(&self) -> Option<ValidatorId> {
        self.membership.find_validator(&self.identity.signing_key.get_public_key())
    }

    /// Returns the number of DKGs whose dealings this participant has checked in full.
    pub fn get_dkg_count(&self) -> u64 {
        let sessions = self.sessions.values().filter(|session| session.has_checked_all);
        self.past_dkg_count + sessions.count() as u64
    }

    /// Creates one dealing, checks one dealing, or sums one group's dealings. DKGs in progress
    /// have deadlines, so they precede qualified groups.
    pub fn run_step(&mut self) -> StepResult {
        let Self { identity, store, membership, sessions, .. } = self;
        let height = membership.get_height().get_next();
        let phase_length = membership.get_parameters().dkg_phase_length;
        for setup in membership.get_key_setups() {
            if let Some(session) = sessions.get_mut(&setup.get_group_id())
                && (session.create_dealing(setup, identity, height, phase_length)
                    || session.check_next_dealing(setup, identity, store))
            {
                return StepResult::Busy;
            }
        }
        let mut steps = iter_groups(membership).filter_map(|group| {
            Some(sessions.get_mut(&group.id)?.advance_recovery(group, identity, store))
        });
        steps.find(|progress| !matches!(progress, StepResult::Idle)).unwrap_or(StepResult::Idle)
    }

    /// Returns the transactions that the next block should execute, at most one for each group and
    /// kind. Each is returned unchanged for as long as it is useful.
    pub fn list_due_transactions(&mut self) -> &[ValidatorTransaction] {
        let Some(validator) = self.find_local_id() else { return &[] };
        let Self { chain_id, identity, membership, sessions, transactions, .. } = self;
        let setup_operations = membership
            .get_key_setups()
            .filter_map(|setup| Some((setup, sessions.get(&setup.get_group_id())?)))
            .flat_map(|(setup, session)| {
                [session.find_complaint(setup), session.find_setup_operation(setup)]
            })
            .flatten();
        let late_complaints = sessions.values().flat_map(|session| &session.late_complaints);
        let signed_height = membership.get_height().get_next();

        let get_key =
            |operation: &ValidatorOperation| (operation.get_group_id(), operation.get_kind());
        transactions.retain(|transaction| membership.is_useful(transaction));
        for operation in setup_operations.chain(late_complaints.cloned()) {
            if transactions.iter().all(|held| get_key(&held.body.operation) != get_key(&operation))
            {
                let body = ValidatorTransactionBody { validator, signed_height, operation };
                let transaction = identity.sign_transaction(chain_id, body);
                transactions.extend(membership.is_useful(&transaction).then_some(transaction));
            }
        }
        transactions
    }

    /// Returns the groups whose dealings are incomplete, each with the hashes to fetch.
    pub fn list_missing_dealings(&self) -> Vec<(&Arc<Group>, &[Hash])> {
        let get_hashes = |group: &Group| self.sessions.get(&group.id)?.missing_hashes.as_deref();
        (iter_groups(&self.membership))
            .filter_map(|group| Some((group, get_hashes(group)?)))
            .filter(|(_, hashes)| !hashes.is_empty())
            .collect()
    }

    /// Stores a dealing from a peer, and returns whether it was missing from `group_id`.
    pub fn add_dealing(&mut self, group_id: GroupId, dealing: &Arc<Dealing>) -> bool {
        let session = self.sessions.get_mut(&group_id);
        let Some(hashes) = session.and_then(|held| held.missing_hashes.as_mut()) else {
            return false;
        };
        let dealing_hash = dealing.compute_hash();
        let Some(index) = hashes.iter().position(|hash| *hash == dealing_hash) else {
            return false;
        };
        hashes.swap_remove(index);
        self.store.write_dealing(group_id, dealing);
        true
    }

    /// A node that has fallen back to an old state holds the dealings of groups which start later.
    fn delete_ended_groups(&self) {
        let next_group_id = self.membership.get_next_group_id();
        self.store.retain_groups(|id| id >= next_group_id || self.sessions.contains_key(&id));
    }

    fn list_group_ids(&self) -> Vec<GroupId> {
        self.sessions.keys().copied().collect()
    }

    fn update_sessions(&mut self) {
        let Some(local_id) = self.find_local_id() else { return };
        let setups = (self.membership.get_key_setups())
            .map(|setup| (setup.get_group_id(), setup.get_plan().find_member_index(local_id)));
        let groups = iter_groups(&self.membership)
            .map(|group| (group.id, group.find_member_index(local_id)));
        let mut old_sessions = std::mem::take(&mut self.sessions);
        for (group_id, member_index) in setups.chain(groups) {
            if let Some(member_index) = member_index {
                let session = old_sessions.remove(&group_id);
                let session = session.unwrap_or_else(|| Session::new(member_index));
                self.sessions.insert(group_id, session);
            }
        }
        let checked_sessions = old_sessions.values().filter(|session| session.has_checked_all);
        self.past_dkg_count += checked_sessions.count() as u64;
    }
}

/// Returns, once each, the on-chain groups that sign now or will sign, the most urgent first.
fn iter_groups(membership: &Membership) -> impl Iterator<Item = &Arc<Group>> {
    let tip_group = membership.get_tip_group();
    let entries = membership.get_active_entries().iter().chain(membership.get_qualified_groups());
    let other_groups = (entries.map(|entry| entry.get_group()))
        .filter(move |group| tip_group.is_none_or(|tip_group| tip_group.id != group.id));
    tip_group.into_iter().chain(other_groups).filter(|group| group.polynomial_hash.is_none())
}
