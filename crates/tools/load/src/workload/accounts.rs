//! Selection of senders and recipients.

use dervanta_history::replay::Model;
use dervanta_types::{AccountId, Amount};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::sample_zipf_rank;
use crate::{Keyring, Shard};

/// Share of the samples that come from accounts created after genesis.
const CREATED_ACCOUNT_SHARE: f64 = 0.05;
/// Below this balance an account is not selected, since its requests in flight may exhaust it.
const MIN_BALANCE: u64 = 2000;
/// Maximum initial balance of a new account.
const MAX_FUNDING: u64 = 10_000;
/// Number of samples after which an account below [`MIN_BALANCE`] is accepted.
const MAX_SAMPLE_COUNT: usize = 8;

/// The accounts for which the keyring can sign.
pub(super) struct AccountPool {
    shard: Shard,
    /// Number of genesis accounts in the shard.
    genesis_account_count: u32,
    created_accounts: Vec<AccountId>,
}

impl AccountPool {
    pub fn new(keyring: &Keyring, model: &Model) -> Self {
        let (shard, total_count) = (keyring.get_shard(), keyring.get_genesis_account_count());
        let genesis_account_count = shard.compute_share(total_count);
        let mut pool = Self { shard, genesis_account_count, created_accounts: Vec::new() };
        for index in total_count..model.accounts.get_records().len() as u32 {
            pool.add_account(keyring, model, AccountId(index));
        }
        pool
    }

    pub fn add_account(&mut self, keyring: &Keyring, model: &Model, account: AccountId) {
        if keyring.has_account(model, account) {
            self.created_accounts.push(account);
        }
    }

    /// Returns a funded account. Genesis accounts with low IDs are the busiest.
    pub fn sample_account(&self, rng: &mut ChaCha8Rng, model: &Model) -> AccountId {
        let mut account = AccountId(0);
        for _ in 0..MAX_SAMPLE_COUNT {
            account = match self.created_accounts.choose(rng) {
                Some(&created) if rng.random_bool(CREATED_ACCOUNT_SHARE) => created,
                _ => {
                    let rank = sample_zipf_rank(rng, self.genesis_account_count as usize);
                    AccountId(self.shard.get_index_at_rank(rank as u32))
                }
            };
            if get_balance(model, account) >= MIN_BALANCE {
                break;
            }
        }
        account
    }

    /// Returns the creator and the initial balance of a new account. Creators are uniform, so that
    /// funding does not exhaust the busiest accounts.
    pub fn sample_funding(&self, rng: &mut ChaCha8Rng, model: &Model) -> (AccountId, Amount) {
        let rank = rng.random_range(0..self.genesis_account_count);
        let creator = AccountId(self.shard.get_index_at_rank(rank));
        (creator, Amount(MAX_FUNDING.min(get_balance(model, creator) / 100)))
    }
}

fn get_balance(model: &Model, account: AccountId) -> u64 {
    model.accounts.get_record(account.to_index()).map_or(0, |account| account.balance.0)
}
