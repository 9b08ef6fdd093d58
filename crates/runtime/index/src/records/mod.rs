//! Ordered sets of the IDs of current accounts, items and draws.
//!
//! The index repeats no rule of the ledger. To *refresh* an ID is to file it under whatever its
//! record in the current ledger says, which is idempotent. The index is at height `h` once it has
//! refreshed every ID that a block up to `h` changed, at some time after that block. It is thus
//! exact whenever the ledger is at `h` too, even if the ledger advanced during the work.

mod follower;
mod owners;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use dervanta_crypto::Ed25519PublicKey;
use dervanta_ledger::Ledger;
use dervanta_types::marketplace::DrawStage;
use dervanta_types::{AccountId, DrawId, Height, ItemId};

pub(crate) use self::follower::advance_records;
use self::owners::OwnerIndex;

#[derive(Default)]
pub(crate) struct RecordIndex {
    pub height: Height,
    /// It is keyed, so that nobody can create accounts whose hash is that of another key.
    key_hasher: RandomState,
    accounts_by_key_hash: BTreeSet<(u32, AccountId)>,
    owners: OwnerIndex,
    listed_items: BTreeSet<ItemId>,
    /// Each draw is filed under its stage and under `None`.
    draws_by_stage: BTreeSet<(Option<DrawStage>, DrawId)>,
    /// The finished draws by `status_height`, which is the order in which they leave the state.
    finished_draws: BTreeSet<(Height, DrawId)>,
}

impl RecordIndex {
    /// Returns the accounts from `start` that may have `key`, ascending.
    pub fn iter_accounts(&self, key: &Ed25519PublicKey, start: u64) -> impl Iterator<Item = u64> {
        let hash = self.hash_key(key);
        let range =
            (hash, AccountId(start.try_into().unwrap_or(u32::MAX)))..=(hash, AccountId(u32::MAX));
        self.accounts_by_key_hash.range(range).map(|(_, account)| account.0.into())
    }

    /// Returns the items from `start` of an existing `owner`, ascending.
    pub fn iter_items(&self, owner: AccountId, start: u64) -> impl Iterator<Item = u64> {
        self.owners.iter_items(owner, start)
    }

    /// Returns the listed items from `start`, ascending.
    pub fn iter_listings(&self, start: u64) -> impl Iterator<Item = u64> {
        self.listed_items.range(ItemId(start)..).map(|item| item.0)
    }

    /// Returns the draws from `start` in `stage` or in any stage, descending.
    pub fn iter_draws(&self, stage: Option<DrawStage>, start: u64) -> impl Iterator<Item = u64> {
        let range = (stage, DrawId(0))..=(stage, DrawId(start));
        self.draws_by_stage.range(range).rev().map(|(_, draw)| draw.0)
    }

    fn refresh_account(&mut self, ledger: &Ledger, id: AccountId) {
        let account = ledger.get_account(id).expect("accounts are never removed");
        self.accounts_by_key_hash.insert((self.hash_key(&account.public_key), id));
    }

    fn refresh_item(&mut self, ledger: &Ledger, id: ItemId) {
        let item = ledger.get_item(id).expect("the item has been minted");
        match item.price {
            Some(_) => self.listed_items.insert(id),
            None => self.listed_items.remove(&id),
        };
        self.owners.set_owner(id, item.owner.get_account());
    }

    fn refresh_draw(&mut self, ledger: &Ledger, id: DrawId) {
        for stage in DrawStage::ALL.map(Some).into_iter().chain([None]) {
            self.draws_by_stage.remove(&(stage, id));
        }
        let Some(draw) = ledger.get_draw(id) else { return };
        self.draws_by_stage.extend([(None, id), (Some(DrawStage::from(&draw.status)), id)]);
        if draw.is_finished() && draw.status_height > Height(0) {
            self.finished_draws.insert((draw.status_height, id));
        }
    }

    /// Removes the draws that have left the state.
    fn remove_absent_draws(&mut self, ledger: &Ledger) {
        while let Some(&(_, id)) = self.finished_draws.first()
            && ledger.get_draw(id).is_none()
        {
            self.finished_draws.pop_first();
            self.refresh_draw(ledger, id);
        }
    }

    fn hash_key(&self, key: &Ed25519PublicKey) -> u32 {
        self.key_hasher.hash_one(key.0) as u32
    }
}
