//! The clients: a few accounts that sign real transactions, and the host's check of entries.

use std::collections::BTreeSet;

use dervanta_crypto::Ed25519Signature;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_types::VALIDATOR_TRANSACTION_NAMESPACE;
use dervanta_types::{
    Account, AccountId, Amount, Batch, DrawId, DrawTerms, Entry, Height, ItemId,
    MAX_EXPIRY_DISTANCE, Operation, Parameters, Prize, Transaction, TransactionBody, TransactionId,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::Random;
use crate::block_store::BlockStore;
use crate::keys::Keys;

pub(crate) const ACCOUNT_COUNT: u32 = 128;
/// Only these accounts trade, so that their operations conflict. Padded transactions use all.
const TRADER_COUNT: u32 = 3;
const INITIAL_BALANCE: Amount = Amount(1 << 40);
const RESUBMISSION_PROBABILITY: f64 = 0.15;

pub(crate) struct Workload {
    /// If set, each new transaction mints an item with a name of this size, to fill blocks. The
    /// ledger ignores an oversized name, so a host then counts inclusion as a receipt.
    pub item_name_bytes: Option<usize>,
    keys: Vec<SigningKey>,
    transactions: Vec<Transaction>,
    /// Everything that the accounts have signed. A look-up replaces Ed25519 verification.
    signatures: BTreeSet<(TransactionId, Ed25519Signature)>,
}

impl Workload {
    pub fn generate(random: &mut Random) -> Self {
        let keys = (0..ACCOUNT_COUNT).map(|_| SigningKey::from_seed(&random.random())).collect();
        Self { item_name_bytes: None, keys, transactions: Vec::new(), signatures: BTreeSet::new() }
    }

    pub fn create_genesis_ledger(&self) -> Ledger {
        let mut builder = LedgerBuilder::new();
        for key in &self.keys {
            let public_key = key.get_public_key();
            builder.add_account(Account::new(public_key, INITIAL_BALANCE));
        }
        builder.build(&Parameters::default()).expect("the genesis accounts are consistent")
    }

    /// Returns an earlier transaction, or a new one for the state in `chain`. It may fail.
    pub fn create_transaction(&mut self, chain: &BlockStore, random: &mut Random) -> Transaction {
        let height = chain.get_height();
        if self.item_name_bytes.is_none()
            && random.random_bool(RESUBMISSION_PROBABILITY)
            && let Some(earlier) = self.transactions.choose(random)
            && earlier.body.expiry.0 > height.0 + MAX_EXPIRY_DISTANCE * 2 / 3
        {
            return earlier.clone();
        }
        let sender_count =
            if self.item_name_bytes.is_some() { ACCOUNT_COUNT } else { TRADER_COUNT };
        let sender = AccountId(random.random_range(0..sender_count));
        let salt = random.random::<u32>().into();
        let operation = match self.item_name_bytes {
            Some(name_bytes) => Operation::MintItem { name: "x".repeat(name_bytes) },
            None => create_operation(chain, random),
        };
        self.sign_operation(chain, sender, salt, operation)
    }

    pub fn sign_operation(
        &mut self,
        chain: &BlockStore,
        sender: AccountId,
        salt: u64,
        operation: Operation,
    ) -> Transaction {
        let expiry = Height(chain.get_height().0 + MAX_EXPIRY_DISTANCE);
        let body = TransactionBody::new(sender, expiry, salt, Amount(1_000), operation);
        let (id, key) =
            (body.compute_id(&chain.state.chain_id), &self.keys[body.sender.to_index()]);
        let transaction = body.sign(&chain.state.chain_id, key);
        self.signatures.insert((id, transaction.signature));
        self.transactions.push(transaction.clone());
        transaction
    }

    /// Returns whether every signature is valid.
    pub fn verify_batch(&self, keys: &Keys, batch: &Batch) -> bool {
        batch.iter_entries().all(|entry| self.verify_entry(keys, &entry).is_some())
    }

    /// Returns the ID of `entry` if its signature is valid.
    pub fn verify_entry(&self, keys: &Keys, entry: &Entry) -> Option<TransactionId> {
        let id = entry.compute_id(&keys.get_chain_id());
        let is_valid = match entry {
            Entry::Account(transaction) => self.signatures.contains(&(id, transaction.signature)),
            Entry::Validator(transaction) => {
                let signer = keys.create_signer(transaction.body.validator);
                signer.sign_identity(VALIDATOR_TRANSACTION_NAMESPACE, &id.0)
                    == transaction.signature
            }
        };
        is_valid.then_some(id)
    }
}

fn create_operation(chain: &BlockStore, random: &mut Random) -> Operation {
    let summary = chain.state.ledger.get_summary();
    let recipient = AccountId(random.random_range(0..TRADER_COUNT));
    match random.random_range(0..8) {
        0 if random.random_bool(0.2) => Operation::Transfer { recipient, amount: Amount(u64::MAX) },
        0 => Operation::Transfer { recipient, amount: Amount(random.random_range(1..1200)) },
        1 => Operation::MintItem { name: "item".to_owned() },
        2 => {
            let item = ItemId(random.random_range(0..=summary.item_count));
            Operation::TransferItem { item, recipient }
        }
        4.. if summary.draw_count > 0 => Operation::BuyTickets {
            draw: DrawId(summary.draw_count - 1),
            ticket_count: random.random_range(1..=2),
        },
        _ => Operation::CreateDraw(Box::new(DrawTerms {
            name: "draw".to_owned(),
            ticket_price: Amount(2),
            ticket_cap: random.random_range(2..=4),
            close_time_ms: chain.state.tip.timestamp_ms
                + random.random_range(2..20) * chain.state.get_parameters().round_interval_ms,
            prizes: vec![Prize::Coins(Amount(10)); random.random_range(1..=2)],
        })),
    }
}
