//! Ordered sets of the IDs of current accounts, items and draws.
//!
//! The index repeats no rule of the ledger. To *refresh* an ID is to file it under whatever its
//! record in the current ledger says, which is idempotent. The index is at height `h` once it has
//! refreshed every ID that a block up to `h` changed, at some time after that block. It is thus
//! exact whenever the ledger is at `h` too, even if the ledger advanced during the work.

mod follower;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use dervanta_crypto::Ed25519PublicKey;
use dervanta_ledger::Ledger;
use dervanta_types::marketplace::DrawStage;
use dervanta_types::{AccountId, DrawId, Height, ItemId, Owner};

pub(crate) use self::follower::advance_records;

/// The owner under which escrowed and burned items are filed. No account has this ID.
const ESCROW_OWNER: AccountId = AccountId(u32::MAX);

#[derive(Default)]
pub(crate) struct RecordIndex {
    pub height: Height,
    /// It is keyed, so that nobody can create accounts whose hash is that of another key.
    key_hasher: RandomState,
    accounts_by_key_hash: BTreeSet<(u32, AccountId)>,
    /// The owner under which each item is filed in `items_by_owner`.
    owners: Vec<AccountId>,
    items_by_owner: BTreeSet<(AccountId, ItemId)>,
    listed_items: BTreeSet<ItemId>,
    /// Each draw is filed under its stage and under `None`.
    draws_by_stage: BTreeSet<(Option<DrawStage>, DrawId)>,
    /// The finished draws by `status_height`, which is the order in which they leave the state.
    finished_draws: BTreeSet<(Height, DrawId)>,
}

impl RecordIndex {
    /// Returns the accounts from `start` that may have `key`, ascending.
    pub fn iter_accounts(&self, key: &Ed25519PublicKey, start: u32) -> impl Iterator<Item = u32> {
        let hash = self.hash_key(key);
        let range = (hash, AccountId(start))..=(hash, AccountId(u32::MAX));
        self.accounts_by_key_hash.range(range).map(|(_, account)| account.0)
    }

    /// Returns the items from `start` of an existing `owner`, ascending.
    pub fn iter_items(&self, owner: AccountId, start: u32) -> impl Iterator<Item = u32> {
        let range = (owner, ItemId(start))..=(owner, ItemId(u32::MAX));
        self.items_by_owner.range(range).map(|(_, item)| item.0)
    }

    /// Returns the listed items from `start`, ascending.
    pub fn iter_listings(&self, start: u32) -> impl Iterator<Item = u32> {
        self.listed_items.range(ItemId(start)..).map(|item| item.0)
    }

    /// Returns the draws from `start` in `stage` or in any stage, descending.
    pub fn iter_draws(&self, stage: Option<DrawStage>, start: u32) -> impl Iterator<Item = u32> {
        let range = (stage, DrawId(0))..=(stage, DrawId(start));
        self.draws_by_stage.range(range).rev().map(|(_, draw)| draw.0)
    }

    fn refresh_account(&mut self, ledger: &Ledger, id: AccountId) {
        let account = ledger.get_account(id).expect("records are never removed");
        self.accounts_by_key_hash.insert((self.hash_key(&account.public_key), id));
    }

    fn refresh_item(&mut self, ledger: &Ledger, id: ItemId) {
        let owner = self.refresh_listing(ledger, id);
        if id.to_index() >= self.owners.len() {
            self.owners.resize(id.to_index() + 1, ESCROW_OWNER);
        }
        let old_owner = std::mem::replace(&mut self.owners[id.to_index()], owner);
        if old_owner != owner {
            self.items_by_owner.remove(&(old_owner, id));
            self.items_by_owner.insert((owner, id));
        }
    }

    /// Returns the owner under which the item belongs.
    fn refresh_listing(&mut self, ledger: &Ledger, id: ItemId) -> AccountId {
        let item = ledger.get_item(id).expect("records are never removed");
        match item.price {
            Some(_) => self.listed_items.insert(id),
            None => self.listed_items.remove(&id),
        };
        match item.owner {
            Owner::Account(account) => account,
            Owner::Draw(_) | Owner::Burned => ESCROW_OWNER,
        }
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
