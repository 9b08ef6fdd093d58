//! Ordered sets of the IDs of current accounts, items, collections and draws.
//!
//! The index repeats no rule of the ledger, and reads no block. It holds the ledger that it
//! describes, and advances by the difference between that and the newest one.

mod items;
mod market;
mod sets;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Instant;

use dervanta_ledger::Ledger;
use dervanta_types::marketplace::{AccountKey, DrawStage};
use dervanta_types::{Account, AccountId};

pub(crate) use self::items::ItemIndex;
use self::market::MarketSets;
pub(crate) use self::market::{ISSUER_RANK_FLAG, find_royalty};
pub(crate) use self::sets::iter_newest_ids;
use self::sets::{FilterKey, list_filter_keys, update_set};
use crate::Index;

pub(crate) struct RecordIndex {
    pub ledger: Arc<Ledger>,
    /// The timestamp of the block of `ledger`, by which its listings, offers and grants expire.
    pub timestamp_ms: u64,
    pub items: ItemIndex,
    pub market: MarketSets,
    /// It is keyed, so that nobody can create accounts whose hash is that of another key.
    key_hasher: RandomState,
    accounts_by_key_hash: BTreeSet<(u32, AccountId)>,
    /// Each collection is filed under its issuer and under `None`.
    collections_by_issuer: BTreeSet<(Option<AccountId>, u64)>,
    /// The draws by creator and stage.
    pub draws: BTreeSet<FilterKey<AccountId, DrawStage>>,
}

/// Brings the record index to the newest ledger, and returns whether there was work.
pub(crate) fn advance_records(index: &Index) -> bool {
    let (start_time, (ledger, timestamp_ms)) = (Instant::now(), index.chain.read_timed_ledger());
    let height = ledger.get_height();
    let old_ledger = index.records.read().as_ref().map(|records| records.ledger.clone());
    if old_ledger.as_ref().is_some_and(|ledger| ledger.get_height() == height) {
        return false;
    }
    match &mut *index.records.write() {
        Some(records) => records.replace_ledger(ledger, timestamp_ms),
        records => {
            *records = Some(RecordIndex::new(ledger, timestamp_ms));
            tracing::info!(%height, duration = ?start_time.elapsed(), "built the record index");
        }
    }
    true
}

impl RecordIndex {
    /// Builds the large sets from lists, which is faster than insertion and fills their nodes.
    fn new(ledger: Arc<Ledger>, timestamp_ms: u64) -> Self {
        let key_hasher = RandomState::new();
        let accounts =
            ledger.diff_accounts(None).filter_map(|change| Some((change.id, change.new?)));
        let mut market = MarketSets::default();
        let mut index = Self {
            accounts_by_key_hash: accounts
                .flat_map(|(id, account)| hash_keys(&key_hasher, id, &account))
                .collect(),
            items: ItemIndex::new(
                ledger
                    .diff_items(None)
                    .inspect(|change| market.apply_item_change(change, timestamp_ms)),
            ),
            market,
            key_hasher,
            collections_by_issuer: BTreeSet::new(),
            draws: BTreeSet::new(),
            ledger,
            timestamp_ms,
        };
        index.update_small_sets(None);
        index
    }

    /// Returns the accounts from `start` that may have `key`, ascending.
    pub fn iter_accounts(&self, key: AccountKey, start: u64) -> impl Iterator<Item = u64> {
        let hash = self.key_hasher.hash_one(key) as u32;
        let range =
            (hash, AccountId(start.try_into().unwrap_or(u32::MAX)))..=(hash, AccountId(u32::MAX));
        self.accounts_by_key_hash.range(range).map(|(_, account)| account.0.into())
    }

    /// Returns the collections from `start` of `issuer` or of any account, descending.
    pub fn iter_collections(
        &self,
        issuer: Option<AccountId>,
        start: u64,
    ) -> impl Iterator<Item = u64> {
        self.collections_by_issuer.range((issuer, 0)..=(issuer, start)).rev().map(|key| key.1)
    }

    fn replace_ledger(&mut self, ledger: Arc<Ledger>, timestamp_ms: u64) {
        self.market.apply_time_change(&self.ledger, self.timestamp_ms, timestamp_ms);
        self.timestamp_ms = timestamp_ms;
        let old_ledger = std::mem::replace(&mut self.ledger, ledger);
        let ancestor = Some(&*old_ledger);
        for change in self.ledger.diff_accounts(ancestor) {
            if change.old.as_ref().map(list_keys) != change.new.as_ref().map(list_keys) {
                let list_hashes = |id, account: &_| hash_keys(&self.key_hasher, id, account);
                update_set(&mut self.accounts_by_key_hash, &change, list_hashes);
            }
        }
        for change in self.ledger.diff_items(ancestor) {
            self.items.apply_change(&change);
            self.market.apply_item_change(&change, timestamp_ms);
        }
        self.update_small_sets(ancestor);
    }

    fn update_small_sets(&mut self, ancestor: Option<&Ledger>) {
        self.market.apply_ledger(&self.ledger, ancestor);
        for change in self.ledger.diff_collections(ancestor) {
            update_set(&mut self.collections_by_issuer, &change, |id, collection| {
                [(None, id), (Some(collection.issuer), id)]
            });
        }
        for change in self.ledger.diff_draws(ancestor) {
            update_set(&mut self.draws, &change, |id, draw| {
                list_filter_keys(draw.creator, DrawStage::from(&draw.status), id)
            });
        }
    }
}

/// Returns the keys under which `account` is listed.
pub(crate) fn list_keys(account: &Account) -> [Option<AccountKey>; 2] {
    let recovery_key = account.key_change.and_then(|change| change.recovery_key);
    [Some(AccountKey::Public(account.public_key)), recovery_key.map(AccountKey::Recovery)]
}

fn hash_keys(
    hasher: &RandomState,
    id: u64,
    account: &Account,
) -> impl Iterator<Item = (u32, AccountId)> + use<> {
    let hash_key = |key: Option<_>| Some((hasher.hash_one(key?) as u32, AccountId(id as u32)));
    list_keys(account).map(hash_key).into_iter().flatten()
}
