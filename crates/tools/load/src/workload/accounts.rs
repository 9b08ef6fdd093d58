//! Selection of senders and recipients.

use std::collections::HashMap;

use dervanta_history::replay::Model;
use dervanta_types::{AccountId, Amount};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::zipf::sample_zipf_rank;
use crate::{Keyring, Shard};

/// Share of the samples that come from accounts created after genesis.
const CREATED_ACCOUNT_SHARE: f64 = 0.05;
/// Below this balance an account is not selected, since its requests in flight may exhaust it.
const MIN_BALANCE: u64 = 2000;
/// Units of space whose current price a selected account can pay beyond [`MIN_BALANCE`].
const RESERVED_SPACE_UNIT_COUNT: u64 = 16;
/// Maximum initial balance of a new account.
const MAX_FUNDING: u64 = 10_000;
/// Number of samples after which an account below [`MIN_BALANCE`] is accepted.
const MAX_SAMPLE_COUNT: usize = 8;

struct CreatedAccount {
    seed: [u8; 32],
    balance: u64,
}

/// The accounts for which the keyring can sign.
pub(super) struct AccountPool {
    shard: Shard,
    /// The balance of each genesis account of the shard, by rank.
    genesis_balances: Vec<u64>,
    created_ids: Vec<AccountId>,
    created_accounts: HashMap<AccountId, CreatedAccount>,
    space_unit_price: u64,
}

impl AccountPool {
    pub fn new(keyring: &Keyring, model: &Model) -> Self {
        let shard = keyring.get_shard();
        let genesis_count = shard.compute_share(keyring.get_genesis_account_count());
        let mut pool = Self {
            shard,
            genesis_balances: vec![0; genesis_count as usize],
            created_ids: Vec::new(),
            created_accounts: HashMap::new(),
            space_unit_price: model.prices.space_unit.0,
        };
        for index in 0..model.accounts.get_records().len() {
            pool.update_account(keyring, model, index);
        }
        pool
    }

    /// Copies the changes of the newest block of `model`.
    pub fn observe_block(&mut self, keyring: &Keyring, model: &Model) {
        self.space_unit_price = model.prices.space_unit.0;
        for index in model.accounts.iter_last_changes() {
            self.update_account(keyring, model, index);
        }
    }

    fn update_account(&mut self, keyring: &Keyring, model: &Model, index: usize) {
        let id = AccountId(index as u32);
        if !self.shard.contains_index(id.0) {
            return;
        }
        let balance = model.accounts.get_records().read_record(index).balance.0;
        if id.0 < keyring.get_genesis_account_count() {
            self.genesis_balances[self.shard.get_rank(id.0)] = balance;
        } else if let Some(seed) = keyring.find_seed(model, id)
            && self.created_accounts.insert(id, CreatedAccount { seed, balance }).is_none()
        {
            self.created_ids.push(id);
        }
    }

    /// Returns the balance of `account`, which is in the pool.
    fn get_balance(&self, account: AccountId) -> u64 {
        match self.created_accounts.get(&account) {
            Some(created) => created.balance,
            None => self.genesis_balances[self.shard.get_rank(account.0)],
        }
    }

    /// Returns whether `account`, which is in the pool, can pay for a further request.
    pub fn is_funded(&self, account: AccountId) -> bool {
        let reserve = self.space_unit_price.saturating_mul(RESERVED_SPACE_UNIT_COUNT);
        self.get_balance(account).saturating_sub(reserve) >= MIN_BALANCE
    }

    pub fn find_created_seed(&self, account: AccountId) -> Option<[u8; 32]> {
        Some(self.created_accounts.get(&account)?.seed)
    }

    /// Returns a funded account. Genesis accounts with low IDs are the busiest.
    pub fn sample_account(&self, rng: &mut ChaCha8Rng) -> AccountId {
        let mut account = AccountId(0);
        for _ in 0..MAX_SAMPLE_COUNT {
            account = match self.created_ids.choose(rng) {
                Some(&created) if rng.random_bool(CREATED_ACCOUNT_SHARE) => created,
                _ => {
                    let rank = sample_zipf_rank(rng, self.genesis_balances.len());
                    AccountId(self.shard.get_index_at_rank(rank as u32))
                }
            };
            if self.is_funded(account) {
                break;
            }
        }
        account
    }

    /// Returns the creator and the initial balance of a new account. Creators are uniform, so that
    /// funding does not exhaust the busiest accounts.
    pub fn sample_funding(&self, rng: &mut ChaCha8Rng) -> (AccountId, Amount) {
        let rank = rng.random_range(0..self.genesis_balances.len() as u32);
        let creator = AccountId(self.shard.get_index_at_rank(rank));
        (creator, Amount(MAX_FUNDING.min(self.get_balance(creator) / 100)))
    }
}
