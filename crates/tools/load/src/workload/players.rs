//! The sponsored accounts of the extended mix, which change and recover their keys.
//!
//! A key change would void the account's other requests, so a player has one in flight at a time. The
//! keyring does not hold these keys, which keeps the default mix away from the accounts.

use std::collections::HashMap;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_history::replay::{Model, ReplayedBlock};
use dervanta_types::{Account, AccountId, Created, Operation, Outcome, PreconditionKey};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// Number of keys that the players share.
const KEY_COUNT: usize = 64;
/// A player with less than this may be unable to pay for a purchase, and is no longer selected.
const MIN_BALANCE: u64 = 40;

#[derive(Default)]
pub(super) struct PlayerPool {
    keys: Vec<Ed25519PublicKey>,
    seeds: HashMap<Ed25519PublicKey, [u8; 32]>,
    /// Each with its recovery version.
    records: HashMap<AccountId, (Account, u64)>,
    idle_ids: Vec<AccountId>,
}

impl PlayerPool {
    pub fn sample_key(&mut self, rng: &mut ChaCha8Rng) -> Ed25519PublicKey {
        while self.keys.len() < KEY_COUNT {
            let seed = rng.random();
            let key = SigningKey::from_seed(&seed).get_public_key();
            self.keys.push(key);
            self.seeds.insert(key, seed);
        }
        *self.keys.choose(rng).expect("KEY_COUNT is positive")
    }

    /// Returns the key that replaces `key`. The ledger remembers fewer than [`KEY_COUNT`] replaced
    /// keys of an account, so a player that takes them in order may use each one.
    pub fn get_next_key(&self, key: Ed25519PublicKey) -> Ed25519PublicKey {
        let index = self.keys.iter().position(|&other| other == key).expect("key is a player's");
        self.keys[(index + 1) % KEY_COUNT]
    }

    /// Returns the seed of a result of [`Self::sample_key`].
    pub fn get_seed(&self, key: &Ed25519PublicKey) -> [u8; 32] {
        self.seeds[key]
    }

    pub fn find_account_seed(&self, account: AccountId) -> Option<[u8; 32]> {
        Some(self.get_seed(&self.records.get(&account)?.0.public_key))
    }

    /// Reserves a player until a block includes its request.
    pub fn take_player(&mut self, rng: &mut ChaCha8Rng) -> Option<(AccountId, Account, u64)> {
        let last_index = self.idle_ids.len().checked_sub(1)?;
        let id = self.idle_ids.swap_remove(rng.random_range(0..=last_index));
        let (record, recovery_version) = self.records[&id];
        Some((id, record, recovery_version))
    }

    /// Adds the players that `block` creates, and releases those whose requests it includes.
    pub fn observe_block(&mut self, model: &Model, block: &ReplayedBlock<'_>) {
        for (body, receipt) in &block.executions {
            let id = match (&body.operation, receipt.outcome) {
                (&Operation::RecoverAccount { account, .. }, _)
                | (_, Outcome::Applied(Created::Account(account))) => account,
                _ => body.sender,
            };
            let record = model.accounts.get_records()[id.to_index()];
            if self.seeds.contains_key(&record.public_key) && record.balance.0 >= MIN_BALANCE {
                let version = model.read_precondition_value(PreconditionKey::Recovery(id));
                self.records.insert(id, (record, version.expect("the account exists")));
                self.idle_ids.push(id);
            }
        }
    }
}
