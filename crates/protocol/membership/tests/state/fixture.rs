//! A chain without consensus. Every block is checked for the invariants of both state machines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dervanta_crypto::bls::VoteScheme;
use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature, Hash, hash_bytes};
use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony_with_version;
use dervanta_membership::*;
use dervanta_types::encoding::{decode, encode};
use dervanta_types::*;

pub const CHAIN_ID: ChainId = ChainId([7; 32]);
pub const BOND: Amount = Amount(1000);
pub const INITIAL_BALANCE: u64 = 1_000_000;
/// Owns every validator.
pub const OWNER: AccountId = AccountId(0);
/// Has as many coins as [`OWNER`].
pub const OTHER_ACCOUNT: AccountId = AccountId(1);
pub const EMPTY_ACCOUNT: AccountId = AccountId(2);
pub const APPLIED: Outcome = Outcome::Applied(Created::Nothing);

/// Returns short phases. No group expires, and nobody is ejected, within a test.
pub fn create_parameters() -> Parameters {
    Parameters {
        transaction_fee: Amount(0),
        group_count: 2,
        epoch_length: 4,
        dkg_phase_length: 4,
        activation_delay: 4,
        bond: BOND,
        ejection_penalty: Amount(10),
        evidence_period: 20,
        ..Parameters::default()
    }
}

pub fn create_identity(index: u32) -> Identity {
    Identity::from_seed(&hash_bytes(&[&index.to_le_bytes()]).0)
}

pub fn create_bond_request(index: u32) -> Box<BondRequest> {
    let address = format!("node{index}.test:7000");
    Box::new(create_identity(index).create_bond_request(&CHAIN_ID, OWNER, address))
}

pub fn derive_randomness(height: Height) -> Hash {
    hash_bytes(&[&height.0.to_be_bytes()])
}

/// Returns two prepare votes of `offender` at `height`.
pub fn create_evidence(offender: u32, height: u64) -> Box<Evidence> {
    let (key, height, view) = (create_identity(offender).vote_key.clone(), Height(height), View(0));
    let votes = [1, 2].map(|byte| {
        let kind = VoteKind::Prepare(BlockId([byte; 32]));
        (
            kind,
            key.sign_vote(
                VoteScheme::ProofOfPossession,
                &Vote { height, view, kind }.compute_message(&CHAIN_ID).0,
            ),
        )
    });
    let conflict = Conflict::Votes(votes);
    Box::new(Evidence { offender: ValidatorId(offender), height, view, conflict })
}

/// The state machines do not check the signature.
pub fn create_account_transaction(
    sender: AccountId,
    operation: Operation,
    expiry: Height,
    salt: u64,
) -> Transaction {
    let body = TransactionBody::new(sender, expiry, salt, Amount(10_000), operation);
    Transaction::new(body, Ed25519Signature([0; 64]))
}

pub struct TestChain {
    pub membership: Membership,
    pub ledger: Ledger,
    /// Validators that sign no certificate or heartbeat, and neither deal nor report.
    pub silent_ids: BTreeSet<u32>,
    /// Validators that sign certificates, but whose dealings and reports the test sends itself.
    pub scripted_ids: BTreeSet<u32>,
    /// Whether headers carry the signature on the parent's state.
    pub has_state_signatures: bool,
    pub events: Vec<Event>,
    /// The key of each height's group, from height 1.
    pub selected_keys: Vec<GroupKey>,
    /// Assigns the operations of the following blocks to lanes.
    pub next_block: Option<Block>,
    /// The fees that each block adds for the proposer and the pool. No account pays them.
    pub block_reward: Amount,
    timestamp_ms: u64,
    next_salt: u64,
    /// Dealings are cached, because those over the byte budget are sent again.
    dealings: BTreeMap<(GroupId, u16), Arc<Dealing>>,
}

impl TestChain {
    pub fn new(validator_count: u32, parameters: Parameters) -> Self {
        Self::from_version(ProtocolVersion::LATEST, validator_count, parameters)
    }

    /// Returns a chain whose membership follows the rules of `version`.
    pub fn from_version(
        version: ProtocolVersion,
        validator_count: u32,
        parameters: Parameters,
    ) -> Self {
        let identities: Vec<_> = (0..validator_count).map(create_identity).collect();
        let registrations = (identities.iter())
            .map(|identity| identity.create_registration("node.test:7000".into(), OWNER))
            .collect();
        let ceremony = Ceremony::new(parameters, registrations, 1).unwrap();
        let mut builder = LedgerBuilder::new();
        builder.set_bonded_coins(ceremony.compute_bonded_coins());
        for balance in [INITIAL_BALANCE, INITIAL_BALANCE, 0].map(Amount) {
            builder.add_account(Account::new(Ed25519PublicKey([9; 32]), balance));
        }
        let output =
            run_local_ceremony_with_version(ceremony, &identities, version.get_number(), drop);
        Self {
            membership: output.unwrap().membership,
            ledger: builder.build(&create_parameters()).unwrap(),
            silent_ids: BTreeSet::new(),
            scripted_ids: BTreeSet::new(),
            has_state_signatures: true,
            events: Vec::new(),
            selected_keys: Vec::new(),
            next_block: None,
            block_reward: Amount(0),
            timestamp_ms: 0,
            next_salt: 0,
            dealings: BTreeMap::new(),
        }
    }

    pub fn get_height(&self) -> u64 {
        self.membership.get_height().0
    }

    pub fn get_status(&self, id: u32) -> ValidatorStatus {
        self.membership.get_validator_status(ValidatorId(id)).unwrap()
    }

    /// Returns the IDs of the next height's validators, in ascending order.
    pub fn list_validators(&self) -> Vec<u32> {
        let validator_set = self.membership.get_validator_set(Height(self.get_height() + 1));
        validator_set.iter().map(|id| id.0).collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn list_slashings(&self) -> Vec<(u32, Offence)> {
        let get_slashing = |event: &Event| match *event {
            Event::Slashed { validator, offence, .. } => Some((validator.0, offence)),
            _ => None,
        };
        let mut slashings: Vec<_> = self.events.iter().filter_map(get_slashing).collect();
        slashings.sort_by_key(|&(id, _)| id);
        slashings
    }

    /// Returns a transaction for the next block. The state machine does not check its signature.
    pub fn create_transaction(
        &self,
        id: u32,
        operation: ValidatorOperation,
    ) -> ValidatorTransaction {
        let (validator, signed_height) = (ValidatorId(id), Height(self.get_height() + 1));
        let body = ValidatorTransactionBody { validator, signed_height, operation };
        ValidatorTransaction { body, signature: Ed25519Signature([0; 64]) }
    }

    pub fn execute_operation(&mut self, sender: AccountId, operation: Operation) -> Outcome {
        self.execute_block(vec![(sender, operation)], Vec::new())[0]
    }

    pub fn execute_transactions(&mut self, transactions: Vec<ValidatorTransaction>) {
        self.execute_block(Vec::new(), transactions);
    }

    pub fn bond_validators(&mut self, ids: impl IntoIterator<Item = u32>) {
        let operations =
            ids.into_iter().map(|id| (OWNER, Operation::Bond(create_bond_request(id))));
        let outcomes = self.execute_block(operations.collect(), Vec::new());
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Applied(_))));
    }

    pub fn request_exits(&mut self, ids: impl IntoIterator<Item = u32>) {
        let operations =
            ids.into_iter().map(|id| (OWNER, Operation::Exit { validator: ValidatorId(id) }));
        let outcomes = self.execute_block(operations.collect(), Vec::new());
        assert!(outcomes.iter().all(|outcome| *outcome == APPLIED), "{outcomes:?}");
    }

    pub fn advance_to(&mut self, height: u64) {
        self.advance_until(height, |chain| chain.get_height() == height);
    }

    /// Executes blocks until `is_done`, and fails if that takes beyond `max_height`.
    pub fn advance_until(&mut self, max_height: u64, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            assert!(self.get_height() < max_height, "not done at height {max_height}");
            self.execute_transactions(Vec::new());
        }
    }

    /// Executes a block with `transactions`, followed by those of the correct DKG participants.
    pub fn execute_block(
        &mut self,
        operations: Vec<(AccountId, Operation)>,
        mut transactions: Vec<ValidatorTransaction>,
    ) -> Vec<Outcome> {
        transactions.extend(self.create_key_setup_transactions());
        transactions.extend(self.create_join_heartbeats());
        let (parent_height, total_coins) =
            (self.membership.get_height(), self.compute_total_coins());
        let (height, previous_state) = (parent_height.get_next(), self.membership.clone());
        let randomness = derive_randomness(height);
        self.selected_keys.push(self.membership.select_group(&randomness).get_key());
        let parent_set = self.membership.get_validator_set(parent_height);
        let signers: Bitmap = (0..parent_set.len())
            .filter(|&position| !self.silent_ids.contains(&parent_set[position].0))
            .collect();
        let account_transactions: Vec<_> = (operations.into_iter())
            .map(|(sender, operation)| {
                self.next_salt += 1;
                create_account_transaction(sender, operation, height, self.next_salt)
            })
            .collect();

        let (chain_id, parent_signers) = (CHAIN_ID, Some(&signers));
        let context = dervanta_ledger::BlockContext {
            version: ProtocolVersion::LATEST,
            chain_id,
            height,
            timestamp_ms: height.0,
            confirmed_time_ms: height.0,
            closing_time_ms: height.0,
            parent_closing_time_ms: height.0 - 1,
            randomness,
            fee_recipient: OWNER,
            parameters: &create_parameters(),
        };
        self.timestamp_ms += self.membership.get_parameters().round_interval_ms;
        let mut execution = self.membership.begin_block(&MembershipContext {
            chain_id,
            height,
            randomness,
            parent_signers,
            is_parent_certified: self.has_state_signatures,
            block: self.next_block.as_ref(),
            confirmed_time_ms: self.timestamp_ms,
        });
        let block = self.ledger.execute_block(
            &context,
            context.identify_transactions(&account_transactions),
            &mut execution,
        );
        let pooled_coins = self.block_reward.0 - execution.split_reward(self.block_reward).0;
        let events = execution.finish_block(transactions.iter());
        self.ledger.forfeit_bonds(sum_penalties(&events));
        self.events.extend(events);

        assert_eq!(self.compute_total_coins(), total_coins + u128::from(pooled_coins));
        self.check_invariants(&previous_state);
        block.results.receipts.iter().map(|receipt| receipt.outcome).collect()
    }

    fn compute_total_coins(&self) -> u128 {
        self.ledger.compute_total_coins() + self.membership.get_participation().income.sum_coins()
    }

    fn check_invariants(&self, previous_state: &Membership) {
        let (state, height) = (&self.membership, self.membership.get_height());
        let parameters = state.get_parameters();
        assert_eq!(state.compute_bonded_coins(), self.ledger.get_summary().bonds.bonded);
        let records =
            state.iter_validators().filter_map(|(id, _)| state.get_validator_participation(id));
        let unpaid_coins: u64 = records.map(|record| record.unpaid_income.0).sum();
        assert_eq!(unpaid_coins, state.get_participation().income.unpaid.0);
        assert!(state.get_active_groups().len() >= parameters.get_minimum_group_count());
        assert!(state.get_validator_set(height.get_next()).len() >= MIN_VALIDATOR_COUNT);
        assert_eq!(
            state.get_tip_group().unwrap().get_key(),
            self.selected_keys[height.to_index() - 1]
        );
        for fixed_height in [height, Height(height.0 + parameters.epoch_length)] {
            let expected = previous_state.get_validator_set(fixed_height);
            assert_eq!(state.get_validator_set(fixed_height), expected, "height {fixed_height}");
        }
        // Decoding rebuilds every cached hash and index.
        let decoded_state: Membership = decode(&encode(state)).unwrap();
        assert_eq!(decoded_state.compute_hash(), state.compute_hash());
        assert!(decoded_state == *state);
    }

    fn create_join_heartbeats(&self) -> Vec<ValidatorTransaction> {
        let ids = self.membership.iter_validators().map(|(id, _)| id).filter(|&id| {
            self.get_status(id.0).stage == ValidatorStage::Pending
                && self.membership.needs_heartbeat(id)
                && !self.silent_ids.contains(&id.0)
        });
        let heartbeat = ValidatorOperation::Heartbeat { nonce: [0; 16] };
        ids.map(|id| self.create_transaction(id.0, heartbeat.clone())).collect()
    }

    /// Correct members report no complaint. A test that sends a bad dealing scripts its victims.
    fn create_key_setup_transactions(&mut self) -> Vec<ValidatorTransaction> {
        let mut operations = Vec::new();
        for setup in self.membership.get_key_setups() {
            let (plan, group_id) = (setup.get_plan(), setup.get_group_id());
            for (index, ValidatorId(id)) in (0..).zip(plan.get_members()) {
                if self.silent_ids.contains(id) || self.scripted_ids.contains(id) {
                    continue;
                }
                let operation = match setup.get_phase() {
                    Phase::Deal if plan.is_dealer(index) && !setup.has_dealt(index) => {
                        let dealing = self.dealings.entry((group_id, index)).or_insert_with(|| {
                            Arc::new(plan.create_dealing(index, &create_identity(*id)).unwrap())
                        });
                        ValidatorOperation::Deal { group_id, dealing: dealing.clone() }
                    }
                    Phase::Report => {
                        ValidatorOperation::Report { group_id, complaints: Vec::new() }
                    }
                    _ => continue,
                };
                operations.push((*id, operation));
            }
        }
        operations
            .into_iter()
            .map(|(id, operation)| self.create_transaction(id, operation))
            .collect()
    }
}

/// Returns the complaint of the validator `member`, whose `member_index` equals its ID.
pub fn create_complaint(
    setup: &KeySetup,
    member: u16,
    dealer: u16,
    dealing: &Dealing,
) -> Complaint {
    let identity = create_identity(member.into());
    let parameters = setup.get_plan().get_dkg_parameters();
    Complaint::create(parameters, dealer, dealing, member, &identity.decryption_key).unwrap()
}
