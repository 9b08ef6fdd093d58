//! The keys with which the load generator signs.

use std::collections::HashMap;
use std::sync::Arc;

use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{Ed25519PublicKey, Hash, hash_parts};
use dervanta_devnet::derive_account_seed;
use dervanta_history::replay::Model;
use dervanta_types::AccountId;
use parking_lot::Mutex;

use super::Shard;

/// Number of keys that created accounts share. The keys depend only on the devnet's account seed,
/// so a later run can sign for the accounts of an earlier one.
const CREATED_KEY_COUNT: u32 = 1024;
/// Senders are Zipf-like, so the first distinct ones include the busiest.
const MAX_CACHED_KEY_COUNT: usize = 100_000;

/// Expanded signing keys by seed. An expansion costs as much as a signature.
#[derive(Default)]
pub(crate) struct KeyCache(Mutex<HashMap<[u8; 32], Arc<SigningKey>>>);

impl KeyCache {
    pub fn get_key(&self, seed: &[u8; 32]) -> Arc<SigningKey> {
        if let Some(key) = self.0.lock().get(seed) {
            return key.clone();
        }
        let key = Arc::new(SigningKey::from_seed(seed));
        let mut keys = self.0.lock();
        if keys.len() < MAX_CACHED_KEY_COUNT {
            keys.insert(*seed, key.clone());
        }
        key
    }
}

/// Signing key seeds of the genesis accounts and of the accounts that the workload creates.
pub struct Keyring {
    account_seed: Hash,
    genesis_account_count: u32,
    shard: Shard,
    created_keys: Vec<Ed25519PublicKey>,
    created_seeds: HashMap<Ed25519PublicKey, [u8; 32]>,
}

impl Keyring {
    /// Takes the seed and the number of the devnet's funded accounts.
    pub fn new(account_seed: Hash, genesis_account_count: u32) -> Self {
        let derive_key = |index: u32| {
            let seed = hash_parts("dervanta/bench-key", &[&account_seed.0, &index.to_be_bytes()]).0;
            (SigningKey::from_seed(&seed).get_public_key(), seed)
        };
        let keys: Vec<_> = (0..CREATED_KEY_COUNT).map(derive_key).collect();
        Self {
            account_seed,
            genesis_account_count,
            shard: Shard::WHOLE,
            created_keys: keys.iter().map(|(public_key, _)| *public_key).collect(),
            created_seeds: keys.into_iter().collect(),
        }
    }

    /// Drops the keys of the accounts outside `shard`.
    pub fn restrict_to_shard(self, shard: Shard) -> Self {
        Self { shard, ..self }
    }

    /// Returns the shard whose accounts the keyring holds.
    pub fn get_shard(&self) -> Shard {
        self.shard
    }

    /// Returns the number of funded genesis accounts of all shards, whose IDs start at 0.
    pub fn get_genesis_account_count(&self) -> u32 {
        self.genesis_account_count
    }

    /// Returns the public keys that a new account may have.
    pub fn get_created_keys(&self) -> &[Ed25519PublicKey] {
        &self.created_keys
    }

    /// Returns whether the keyring holds the key of `account`.
    pub fn has_account(&self, model: &Model, account: AccountId) -> bool {
        self.shard.contains_index(account.0)
            && (account.0 < self.genesis_account_count
                || self.find_created_seed(model, account).is_some())
    }

    /// Returns the seed of the signing key of `account`, if the keyring holds it.
    pub fn find_seed(&self, model: &Model, account: AccountId) -> Option<[u8; 32]> {
        if !self.has_account(model, account) {
            return None;
        }
        if account.0 < self.genesis_account_count {
            return Some(self.derive_genesis_seed(account));
        }
        self.find_created_seed(model, account)
    }

    /// Returns the seed of the signing key of the genesis account `account`.
    pub fn derive_genesis_seed(&self, account: AccountId) -> [u8; 32] {
        derive_account_seed(&self.account_seed, account)
    }

    fn find_created_seed(&self, model: &Model, account: AccountId) -> Option<[u8; 32]> {
        self.created_seeds.get(&model.accounts.get_record(account.to_index())?.public_key).copied()
    }
}
