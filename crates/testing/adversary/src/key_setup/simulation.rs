//! Production participants and the production state machine, on a seeded chain that loses,
//! censors and reorders transactions. The cryptography is real.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dervanta_crypto::threshold::recover_signature;
use dervanta_crypto::{Sampler, bls};
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_membership::participant::{GroupStore, MemoryStore, Participant, StepResult};
use dervanta_membership::{Event, Identity, Membership, MembershipContext};
use dervanta_types::encoding::hash_value;
use dervanta_types::{
    AccountId, Bitmap, ChainId, GroupId, Parameters, ValidatorId, ValidatorTransaction,
};

use super::FaultyMember;
use crate::Behaviour;

const VALIDATOR_COUNT: u8 = 13;
pub const FAULTY_IDS: [ValidatorId; 3] = [ValidatorId(3), ValidatorId(7), ValidatorId(11)];
pub const GENESIS_GROUP_COUNT: u32 = 2;
const CHAIN_ID: ChainId = ChainId([1; 32]);
/// One of this many transactions is lost.
const LOSS_STRIDE: u64 = 10;
/// A member that is online for this many heights has had time to check a group and to complain.
const RECOVERY_LENGTH: u64 = 6;

struct Node {
    identity: Arc<Identity>,
    store: MemoryStore,
    participant: Participant<MemoryStore>,
    /// Whether the share is valid, for each group that this run of the node has checked.
    share_verdicts: BTreeMap<GroupId, bool>,
    /// Number of heights since the node came online; `None` while it is offline.
    uptime: Option<u64>,
}

impl Node {
    fn start(identity: Arc<Identity>, store: MemoryStore, membership: &Membership) -> Self {
        let participant =
            Participant::new(CHAIN_ID, identity.clone(), store.clone(), membership.clone());
        Self { identity, store, participant, share_verdicts: BTreeMap::new(), uptime: Some(0) }
    }

    fn run_steps(&mut self) {
        loop {
            match self.participant.run_step() {
                StepResult::Idle => return,
                StepResult::Busy => {}
                StepResult::ShareChecked(share) => {
                    self.share_verdicts.insert(share.group.id, share.is_share_valid);
                }
            }
        }
    }
}

pub struct Simulation {
    pub membership: Membership,
    pub events: Vec<Event>,
    /// The behaviours that have changed or dropped a transaction.
    pub acted_behaviours: BTreeSet<Behaviour>,
    behaviours: Vec<Behaviour>,
    nodes: Vec<Node>,
    sampler: Sampler,
}

impl Simulation {
    /// [`FAULTY_IDS`] follow `behaviours`. [`Behaviour::Random`] enables each a third of the time.
    pub fn new(seed: u64, behaviours: &[Behaviour]) -> Self {
        let identities: Vec<_> =
            (0..VALIDATOR_COUNT).map(|index| Identity::from_seed(&[index; 32])).collect();
        let registrations = (identities.iter().zip(0..)).map(|(identity, index)| {
            identity.create_registration(format!("node{index}:1"), AccountId(index))
        });
        let parameters = Parameters {
            group_count: GENESIS_GROUP_COUNT,
            group_lifetime: 80,
            dkg_phase_length: 5,
            activation_delay: RECOVERY_LENGTH + 2,
            ..Parameters::default()
        };
        let ceremony = Ceremony::new(parameters, registrations.collect(), 1).unwrap();
        let membership = run_local_ceremony(ceremony, &identities, |_| {}).unwrap().membership;
        let start_node =
            |identity| Node::start(Arc::new(identity), MemoryStore::default(), &membership);
        Self {
            nodes: identities.into_iter().map(start_node).collect(),
            membership,
            events: Vec::new(),
            acted_behaviours: BTreeSet::new(),
            behaviours: behaviours.to_vec(),
            sampler: Sampler::new(hash_value("dervanta/dkg-simulation", &seed)),
        }
    }

    pub fn set_online(&mut self, id: ValidatorId, is_online: bool) {
        self.nodes[id.to_index()].uptime = is_online.then_some(0);
    }

    pub fn restart_node(&mut self, id: ValidatorId, keeps_store: bool) {
        let node = &mut self.nodes[id.to_index()];
        let store = if keeps_store { node.store.clone() } else { MemoryStore::default() };
        *node = Node::start(node.identity.clone(), store, &self.membership);
    }

    /// Runs heights until `is_done`, and checks the invariants after each.
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            assert!(
                self.membership.get_height().0 < 300,
                "no progress: {}",
                self.describe_events()
            );
            self.run_height();
        }
    }

    pub fn run_heights(&mut self, count: u64) {
        (0..count).for_each(|_| self.run_height());
    }

    pub fn describe_events(&self) -> String {
        self.events.iter().map(|event| format!("\n{event}")).collect()
    }

    /// Checks that each correct member holds the polynomials of its groups, and no other files.
    pub fn check_stores(&self) {
        let membership = &self.membership;
        for (id, node) in self.iter_correct_nodes() {
            let groups = membership.get_active_groups().iter();
            for group in groups.filter(|group| group.polynomial_hash.is_none()) {
                let polynomial = node.store.read_polynomial(group);
                assert_eq!(
                    polynomial.map(|commitments| commitments[0]),
                    Some(group.public_key),
                    "validator {id}"
                );
            }
            for group_id in node.store.list_group_ids() {
                let is_needed = membership.get_group_entry(group_id).is_some()
                    || membership.get_tip_group().is_some_and(|group| group.id == group_id)
                    || membership.get_key_setups().any(|setup| setup.get_group_id() == group_id);
                assert!(is_needed, "validator {id} keeps the files of group {group_id}");
            }
        }
    }

    fn iter_correct_nodes(&self) -> impl Iterator<Item = (ValidatorId, &Node)> {
        (0..).map(ValidatorId).zip(&self.nodes).filter(|(id, _)| !FAULTY_IDS.contains(id))
    }

    fn run_height(&mut self) {
        let is_proposer_faulty = self.sample_faulty_role();
        let mut transactions = Vec::new();
        for index in 0..self.nodes.len() {
            for transaction in self.collect_transactions(index) {
                let is_censored = (is_proposer_faulty || self.sample_faulty_role())
                    && self.trigger_action(Behaviour::DkgCensor);
                if !is_censored && self.sampler.sample_below(LOSS_STRIDE) > 0 {
                    let index = self.sampler.sample_below(transactions.len() as u64 + 1);
                    transactions.insert(index as usize, transaction);
                }
            }
        }
        let height = self.membership.get_height();
        let validators = self.membership.get_validator_set(height).iter().enumerate();
        let signers: Bitmap = (validators
            .filter(|(_, id)| self.nodes[id.to_index()].uptime.is_some()))
        .map(|(position, _)| position)
        .collect();
        let context = MembershipContext {
            chain_id: CHAIN_ID,
            height: height.get_next(),
            randomness: hash_value("dervanta/dkg-simulation", &self.sampler.sample_below(u64::MAX)),
            parent_signers: (height.0 > 0).then_some(&signers),
            is_parent_certified: true,
            block: None,
            confirmed_time_ms: 0,
        };
        let events = self.membership.execute_block(&context, transactions.iter());
        self.events.extend(events.iter().cloned());
        for node in &mut self.nodes {
            if let Some(uptime) = &mut node.uptime {
                *uptime += 1;
                node.participant.set_state(self.membership.clone());
                node.run_steps();
            }
        }
        events.iter().for_each(|event| self.check_event(event));
    }

    fn collect_transactions(&mut self, index: usize) -> Vec<ValidatorTransaction> {
        if self.nodes[index].uptime.is_none() {
            return Vec::new();
        }
        self.fetch_dealings(index);
        let node = &mut self.nodes[index];
        node.run_steps();
        let transactions = node.participant.list_due_transactions().to_vec();
        if !FAULTY_IDS.contains(&ValidatorId(index as u32)) {
            return transactions;
        }
        let (identity, membership) = (node.identity.clone(), self.membership.clone());
        let member =
            FaultyMember { chain_id: CHAIN_ID, identity: &identity, membership: &membership };
        member.filter_transactions(transactions, |name| self.trigger_action(name))
    }

    /// Asks up to four members for each missing dealing. A faulty one answers with a changed one.
    fn fetch_dealings(&mut self, index: usize) {
        let mut responses = Vec::new();
        for (group, hashes) in self.nodes[index].participant.list_missing_dealings() {
            for hash in hashes.iter().flat_map(|hash| [hash; 4]) {
                let member_index = self.sampler.sample_below(group.members.len() as u64);
                let peer = group.members[member_index as usize];
                let Node { store, uptime, .. } = &self.nodes[peer.to_index()];
                if let Some(mut dealing) = uptime.and_then(|_| store.read_dealing(group.id, hash)) {
                    let is_false = FAULTY_IDS.contains(&peer);
                    Arc::make_mut(&mut dealing).encrypted_shares[index % 2].0[0] ^=
                        u8::from(is_false);
                    responses.push((group.id, dealing, is_false));
                }
            }
        }
        for (group_id, dealing, is_false) in responses {
            let is_accepted = self.nodes[index].participant.add_dealing(group_id, &dealing);
            assert!(!(is_accepted && is_false), "a changed dealing was accepted");
        }
    }

    fn sample_faulty_role(&mut self) -> bool {
        FAULTY_IDS.contains(&ValidatorId(self.sampler.sample_below(VALIDATOR_COUNT.into()) as u32))
    }

    fn trigger_action(&mut self, behaviour: Behaviour) -> bool {
        let is_enabled = self.behaviours.contains(&behaviour)
            || (self.behaviours.contains(&Behaviour::Random) && self.sampler.sample_below(3) == 0);
        self.acted_behaviours.extend(is_enabled.then_some(behaviour));
        is_enabled
    }

    fn check_event(&self, event: &Event) {
        match event {
            Event::Slashed { validator, .. } => {
                assert!(FAULTY_IDS.contains(validator), "{}", self.describe_events());
            }
            // A group's keys never change, so it can sign for as long as it can be selected.
            Event::Activated { group_id } => self.check_signers(*group_id),
            _ => {}
        }
    }

    /// Checks that the correct members sign for the group, with every share that a node would
    /// send. Only a member that did not report, and has only just returned, may have none.
    fn check_signers(&self, group_id: GroupId) {
        let entry = self.membership.get_group_entry(group_id).unwrap();
        let group = entry.get_group();
        let mut shares = Vec::new();
        for (id, node) in self.iter_correct_nodes() {
            let Some(index) = group.find_member_index(id) else { continue };
            if entry.has_reported(index) || node.share_verdicts.get(&group_id) == Some(&true) {
                shares.push((index, group.recover_share(index, &node.identity).sign(b"beacon")));
            } else {
                let is_exempt = node.uptime.is_none_or(|uptime| uptime < RECOVERY_LENGTH);
                assert!(is_exempt, "validator {id} has no share: {}", self.describe_events());
            }
        }
        let threshold = group.get_threshold();
        assert!(shares.len() >= threshold, "too few shares: {}", self.describe_events());
        let group_key = bls::VerifyingKey::decode(&group.public_key).unwrap();
        for signers in shares.windows(threshold) {
            assert!(group_key.verify(b"beacon", &recover_signature(signers, threshold).unwrap()));
        }
    }
}
