//! The clients: a few accounts that sign real transactions.

mod operations;

use std::collections::BTreeSet;

use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature};
use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_state::State;
use dervanta_types::*;
use rand::RngExt;
use rand::seq::IndexedRandom;

use self::operations::create_operation;
use crate::Random;
use crate::config::ACCOUNT_COUNT;
use crate::keys::Keys;

const INITIAL_BALANCE: Amount = Amount(1 << 40);
const MAX_FEE: Amount = Amount(10_000);
const RESUBMISSION_PROBABILITY: f64 = 0.15;
const KEY_OPERATION_PROBABILITY: f64 = 0.1;
const GROUP_PROBABILITY: f64 = 0.1;
/// The accounts from here on sign one key operation each. A change of key would void any other
/// pending transaction of theirs.
const FIRST_KEY_ACCOUNT: u32 = 64;

pub(crate) struct Workload {
    /// If set, each new transaction mints an item with a name of this size, to fill blocks. The
    /// ledger ignores an oversized name, so the simulation then counts inclusion as a receipt.
    pub item_name_bytes: Option<usize>,
    /// By genesis account. That of account 0 is also every new key and recovery key.
    keys: Vec<SigningKey>,
    next_key_account: u32,
    transactions: Vec<Transaction>,
    /// Everything that the accounts have signed. A look-up replaces Ed25519 verification.
    signatures: BTreeSet<(TransactionId, Ed25519Signature, Box<[Ed25519Signature]>)>,
}

impl Workload {
    pub fn generate(random: &mut Random) -> Self {
        Self {
            item_name_bytes: None,
            keys: (0..ACCOUNT_COUNT).map(|_| SigningKey::from_seed(&random.random())).collect(),
            next_key_account: FIRST_KEY_ACCOUNT,
            transactions: Vec::new(),
            signatures: BTreeSet::new(),
        }
    }

    pub fn create_genesis_ledger(&self) -> Ledger {
        let mut builder = LedgerBuilder::new();
        for key in &self.keys {
            let public_key = key.get_public_key();
            builder.add_account(Account::new(public_key, INITIAL_BALANCE));
        }
        builder.build(&Parameters::default()).expect("the genesis accounts are consistent")
    }

    /// Returns an earlier transaction, or a new one for `state` that lasts until `expiry`. It may fail.
    pub fn create_transaction(
        &mut self,
        state: &State,
        expiry: Height,
        random: &mut Random,
    ) -> Transaction {
        if let Some(name_bytes) = self.item_name_bytes {
            let sender = AccountId(random.random_range(0..ACCOUNT_COUNT));
            let operation = Operation::MintItem { name: "x".repeat(name_bytes) };
            return self.sign_body(state, create_body((sender, operation), expiry, random));
        }
        if random.random_bool(RESUBMISSION_PROBABILITY)
            && let Some(earlier) = self.transactions.choose(random)
            && earlier.body.expiry.0 > state.tip.height.0 + MAX_EXPIRY_DISTANCE * 2 / 3
        {
            return earlier.clone();
        }
        if self.next_key_account < ACCOUNT_COUNT && random.random_bool(KEY_OPERATION_PROBABILITY) {
            let body = self.create_key_operation(state, expiry, random);
            return self.sign_body(state, body);
        }
        let mut body = create_body(create_operation(state, random), expiry, random);
        if random.random_bool(GROUP_PROBABILITY) {
            let operation = Operation::MintItem { name: "gift".to_owned() };
            let cosigner = Cosigner::Account(AccountId(body.sender.0 + 1));
            let group_body = body.clone().with_group(AtomicGroup {
                cosigners: vec![cosigner],
                payer_index: random.random_range(0..=1),
                operations: vec![GroupOperation { signer_index: 1, operation, reference_mask: 0 }],
            });
            // A group cannot hold every operation.
            body = if group_body.check_form().is_ok() { group_body } else { body };
        }
        self.sign_body(state, body)
    }

    fn create_key_operation(
        &mut self,
        state: &State,
        expiry: Height,
        random: &mut Random,
    ) -> TransactionBody {
        let (public_key, sender) =
            (self.keys[0].get_public_key(), AccountId(self.next_key_account));
        self.next_key_account += 1;
        let account = AccountId(sender.0 - 1);
        let key_change = state.ledger.get_account(account).and_then(|record| record.key_change);
        let cosigners = vec![Cosigner::Key(public_key)];
        let group = AtomicGroup { cosigners, payer_index: 0, operations: Vec::new() };
        if key_change.is_some_and(|change| change.recovery_key.is_some()) {
            let operation = Operation::RecoverAccount { account, public_key };
            return create_body((sender, operation), expiry, random).with_group(group);
        }
        let operation = match random.random_range(0..4) {
            0 => Operation::CreateAccount { public_key, amount: Amount(5) },
            1 => {
                return create_body((sender, Operation::ChangeKey { public_key }), expiry, random)
                    .with_group(group);
            }
            _ => Operation::SetRecoveryKey { recovery_key: Some(public_key) },
        };
        create_body((sender, operation), expiry, random)
    }

    /// Signs `body` with the versions that its records have in `state`.
    pub fn sign_body(&mut self, state: &State, body: TransactionBody) -> Transaction {
        let keys = body.list_versioned_records();
        let body = match keys.is_empty() {
            true => body,
            false => {
                body.with_preconditions(keys.into_iter().map(|key| read_precondition(state, key)))
            }
        };
        assert!(self.item_name_bytes.is_some() || body.check_form().is_ok(), "malformed: {body:?}");
        let (id, key) = (body.compute_id(&state.chain_id), self.get_key(body.sender));
        let cosignatures = body.get_cosigners().iter().zip(1..).map(|(cosigner, signer_index)| {
            let key = match *cosigner {
                Cosigner::Account(account) => &self.keys[account.to_index()],
                Cosigner::Key(public_key) => self.find_key(public_key),
            };
            key.sign(TRANSACTION_NAMESPACE, SignerPayload::new(&id, signer_index).as_bytes())
        });
        let cosignatures = Box::from_iter(cosignatures);
        let transaction = Transaction { cosignatures, ..body.sign(&state.chain_id, key) };
        self.signatures.insert((id, transaction.signature, transaction.cosignatures.clone()));
        self.transactions.push(transaction.clone());
        transaction
    }

    /// Returns a transaction with an item name of `name_bytes`, from a sender that has sent no other.
    /// The ledger ignores it, so the sender need not exist.
    pub fn create_padded_transaction(
        &mut self,
        state: &State,
        name_bytes: usize,
        random: &mut Random,
    ) -> Transaction {
        let sender = AccountId(ACCOUNT_COUNT + self.signatures.len() as u32);
        let operation = Operation::MintItem { name: "x".repeat(name_bytes) };
        let expiry = Height(state.tip.height.0 + MAX_EXPIRY_DISTANCE * 7 / 8);
        self.sign_body(state, create_body((sender, operation), expiry, random))
    }

    fn get_key(&self, sender: AccountId) -> &SigningKey {
        &self.keys[sender.to_index() % self.keys.len()]
    }

    fn find_key(&self, public_key: Ed25519PublicKey) -> &SigningKey {
        let key = self.keys.iter().find(|key| key.get_public_key() == public_key);
        key.expect("only the keys of genesis accounts cosign")
    }

    /// Returns the ID of `entry` if its signatures are valid.
    pub fn verify_entry(&self, keys: &Keys, entry: &Entry) -> Option<TransactionId> {
        let id = entry.compute_id(&keys.get_chain_id());
        let is_valid = match entry {
            Entry::Account(Transaction { signature, cosignatures, .. }) => {
                self.signatures.contains(&(id, *signature, cosignatures.clone()))
            }
            Entry::Validator(transaction) => {
                let signer = keys.create_signer(transaction.body.validator);
                signer.sign_identity(VALIDATOR_TRANSACTION_NAMESPACE, &id.0)
                    == transaction.signature
            }
        };
        is_valid.then_some(id)
    }
}

pub(crate) fn create_body(
    (sender, operation): (AccountId, Operation),
    expiry: Height,
    random: &mut Random,
) -> TransactionBody {
    TransactionBody::new(sender, expiry, random.random::<u32>().into(), MAX_FEE, operation)
}

fn read_precondition(state: &State, key: PreconditionKey) -> Precondition {
    match key {
        PreconditionKey::Item(item) => {
            let version = state.ledger.get_item(item).map(|item| item.version);
            Precondition::Item { item, versions: vec![version.unwrap_or_default()] }
        }
        PreconditionKey::Recovery(account) => {
            let history = state.ledger.get_key_history(account).unwrap_or_default();
            Precondition::Recovery { account, version: history.recovery_version }
        }
        PreconditionKey::Channel(..) => unreachable!("no operation requires a channel"),
    }
}
