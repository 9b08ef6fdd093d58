//! The ledger's state, and its reads and proofs.

use std::fmt;

use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_types::encoding::hash_value;
use dervanta_types::{
    Account, AccountChannels, AccountId, Amount, AssetId, BondTotals, Collection, CollectionId,
    Draw, DrawId, ExtensionRoot, Height, Item, ItemId, KEY_STATE_BYTES, KeyHistory, LedgerSummary,
    Owner, Prices, Purchase, REPLAY_STATE_BYTES, RecordProof, RootKind, TransactionId,
};

use crate::TraceEvent;
use crate::accounts::AccountTable;
use crate::closing::Queue;
use crate::collections::CollectionTable;
use crate::draws::Draws;
use crate::items::ItemTable;
use crate::market::Market;
use crate::replay_set::ReplaySet;
use crate::sparse_table::SparseTable;
use crate::version_seed::VersionSeed;

/// The preimage of `replay_set_hash`: the trees that decide whether a signature can still execute.
#[derive(Clone, Copy)]
pub(crate) struct ReplayRoots {
    pub replay_set: Hash,
    /// `None` while no account has a history, as in protocol version 2.
    pub key_histories: Option<Hash>,
}

impl ReplayRoots {
    pub fn compute_hash(&self) -> Hash {
        self.key_histories.map_or(self.replay_set, |key_histories| {
            hash_value("dervanta/replay-state", &(self.replay_set, key_histories))
        })
    }
}

/// The state after some block. Every proof verifies against [`Ledger::get_summary`].
///
/// A clone takes microseconds, and shares all memory that neither ledger changes afterwards.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) height: Height,
    pub(crate) accounts: AccountTable,
    pub(crate) items: ItemTable,
    pub(crate) collections: CollectionTable,
    pub(crate) draws: Draws,
    pub(crate) replay_set: ReplaySet,
    pub(crate) key_histories: SparseTable<KeyHistory>,
    pub(crate) channels: SparseTable<AccountChannels>,
    pub(crate) market: Market,
    pub(crate) bonds: BondTotals,
    pub(crate) burned: Amount,
    pub(crate) congestion: u32,
    pub(crate) prices: Prices,
    /// Whether unsold tickets count toward the size of the state, as before protocol version 4.
    pub(crate) has_reservations: bool,
    /// `None` unless the newest block has record versions.
    pub(crate) version_seed: Option<VersionSeed>,
    /// Whether accounts and items stay in their write sets after a block.
    pub(crate) has_deferred_roots: bool,
    /// `None` unless a trace is being recorded.
    pub(crate) trace: Option<Vec<TraceEvent>>,
}

impl Ledger {
    pub(crate) fn create_empty(height: Height, bonds: BondTotals) -> Self {
        let (accounts, items, collections, draws, trace, replay_set, burned, congestion, prices) =
            Default::default();
        Self {
            height,
            accounts,
            items,
            collections,
            draws,
            replay_set,
            key_histories: SparseTable::default(),
            channels: SparseTable::default(),
            market: Market::default(),
            bonds,
            burned,
            congestion,
            prices,
            has_reservations: false,
            version_seed: None,
            has_deferred_roots: false,
            trace,
        }
    }

    /// Returns the commitment to the state, except for the trees of [`Self::list_roots`].
    pub fn get_summary(&self) -> LedgerSummary {
        LedgerSummary {
            height: self.height,
            account_count: self.accounts.get_record_count() as u32,
            item_count: self.items.get_record_count(),
            draw_count: self.draws.get_table().get_record_count(),
            accounts: self.accounts.get_root(),
            items: self.items.get_root(),
            draws: self.draws.get_table().get_root(),
            collections: self.collections.get_root(),
            replay_set_hash: self.get_replay_roots().compute_hash(),
            bonds: self.bonds,
            burned: self.burned,
            state_bytes: self.get_state_bytes(),
            congestion: self.congestion,
            prices: self.prices,
        }
    }

    /// Returns the roots that extend [`Self::get_summary`] from protocol version 4.
    pub fn list_roots(&self) -> Vec<ExtensionRoot> {
        let mut roots = vec![
            ExtensionRoot { kind: RootKind::KEY_HISTORIES, root: self.key_histories.get_root() },
            ExtensionRoot { kind: RootKind::CHANNELS, root: self.channels.get_root() },
        ];
        roots.extend(self.market.list_roots());
        roots
    }

    /// Returns the height of the last executed block, or 0 at genesis.
    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Returns the account `id`, if it exists.
    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        self.accounts.get_account(id)
    }

    /// Returns whether the account `id` exists, without reading its record.
    pub fn has_account(&self, id: AccountId) -> bool {
        self.accounts.check_existence(id).is_ok()
    }

    /// Returns the key of the account `id`, in less time than [`Self::get_account`].
    pub fn get_public_key(&self, id: AccountId) -> Option<Ed25519PublicKey> {
        self.accounts.check_existence(id).ok()?;
        Some(self.accounts.get_layout().get_keys(id).0)
    }

    /// Starts to load what [`Self::get_public_key`] reads into the processor's cache.
    pub fn prefetch_public_key(&self, id: AccountId) {
        if self.accounts.check_existence(id).is_ok() {
            self.accounts.get_layout().prefetch_key(id);
        }
    }

    /// Returns the key history of the account `id`, if that exists.
    pub fn get_key_history(&self, id: AccountId) -> Option<KeyHistory> {
        self.accounts.check_existence(id).ok()?;
        Some(KeyHistory::clone(&self.key_histories.get_record(id)))
    }

    /// Returns the channels of the account `id`, if that exists.
    pub fn get_channels(&self, id: AccountId) -> Option<AccountChannels> {
        self.accounts.check_existence(id).ok()?;
        Some(AccountChannels::clone(&self.channels.get_record(id)))
    }

    /// Returns the item `id`, if it was ever minted. A burned one equals [`Item::BURNED`].
    pub fn get_item(&self, id: ItemId) -> Option<Item> {
        self.items.get_item(id)
    }

    /// Returns the ID and the owner of each item that is not burned, and whether it is listed.
    pub fn iter_item_holdings(&self) -> impl Iterator<Item = (ItemId, Owner, bool)> {
        let rows = self.items.iter_rows().filter(|(_, row)| row.owner != Owner::Burned);
        rows.map(|(index, row)| (ItemId(index), row.owner, row.price.is_some()))
    }

    /// Returns the collection `id`, if it exists.
    pub fn get_collection(&self, id: CollectionId) -> Option<Collection> {
        self.collections.get_collection(id).as_deref().cloned()
    }

    /// Returns the draw `id`, if it is unfinished or finished recently.
    pub fn get_draw(&self, id: DrawId) -> Option<Draw> {
        Some(self.draws.get_draw(id).ok()?.record.clone())
    }

    /// Returns the IDs of the draws in the state, ascending.
    pub fn iter_draw_ids(&self) -> impl Iterator<Item = DrawId> {
        self.draws.iter_draws().map(|(id, _)| id)
    }

    /// Returns the ticket list of the draw `id`, if it is open or closed.
    pub fn get_purchases(&self, id: DrawId) -> Option<Vec<Purchase>> {
        self.get_purchase_page(id, 0, usize::MAX)
    }

    /// Returns at most `limit` entries of [`Self::get_purchases`], from the index `start`.
    pub fn get_purchase_page(
        &self,
        id: DrawId,
        start: usize,
        limit: usize,
    ) -> Option<Vec<Purchase>> {
        let draw = self.draws.get_draw(id).ok().filter(|draw| !draw.record.is_finished())?;
        Some(draw.tickets.iter_purchases(start).take(limit).collect())
    }

    /// Returns the draws that the last block closed and the next one settles, ascending.
    pub fn iter_closed_draws(&self) -> impl Iterator<Item = DrawId> {
        self.draws.iter_queue(Queue::Closed)
    }

    /// Proves the leaf that holds the account `id`, if it exists.
    pub fn prove_account(&self, id: AccountId) -> Option<RecordProof<Account>> {
        self.accounts.prove_record(id.0)
    }

    /// Proves the key history of the account `id`, if that exists.
    pub fn prove_key_history(&self, id: AccountId) -> Option<RecordProof<KeyHistory>> {
        self.accounts.check_existence(id).ok().map(|()| self.key_histories.prove_record(id))
    }

    /// Proves the channels of the account `id`, if that exists.
    pub fn prove_channels(&self, id: AccountId) -> Option<RecordProof<AccountChannels>> {
        self.accounts.check_existence(id).ok().map(|()| self.channels.prove_record(id))
    }

    /// Proves the leaf of the item `id`, if it was ever minted.
    pub fn prove_item(&self, id: ItemId) -> Option<RecordProof<Item>> {
        self.items.prove_record(id.0)
    }

    /// Proves the leaf of the collection `id`, if it exists.
    pub fn prove_collection(&self, id: CollectionId) -> Option<RecordProof<Collection>> {
        self.collections.prove_record(id.0)
    }

    /// Proves the leaf of the draw `id`, if it was ever created. The leaf is empty once the draw has
    /// left the state.
    pub fn prove_draw(&self, id: DrawId) -> Option<RecordProof<Draw>> {
        self.draws.get_table().prove_record(id.0)
    }

    /// Returns whether the transaction `id` is in the replay set. It leaves the set at `expiry`, so
    /// the result is `false` whenever `expiry <= self.get_height()`.
    pub fn is_included(&self, id: &TransactionId, expiry: Height) -> bool {
        self.replay_set.get_bucket(expiry).contains_id(id)
    }

    /// Returns the ascending IDs of the included transactions that have not expired.
    pub fn list_unexpired_ids(&self) -> Vec<TransactionId> {
        self.replay_set.list_ids()
    }

    /// Returns the height of the block that included the transaction `id`, while that is in the
    /// replay set, unless the block has version 1.
    pub fn find_inclusion_height(&self, id: &TransactionId, expiry: Height) -> Option<Height> {
        let distance = self.replay_set.get_bucket(expiry).find_inclusion_distance(id)?;
        (distance > 0).then(|| Height(expiry.0.saturating_sub(distance.into())))
    }

    /// Sums all balances, the coins in escrow, and the bonded, forfeited and burned
    /// coins. Only the validators' [income](dervanta_types::IncomeTotals) changes the result.
    pub fn compute_total_coins(&self) -> u128 {
        let balances = self.accounts.iter_rows().map(|(_, balance)| balance);
        let amounts = balances.chain([self.bonds.bonded, self.bonds.forfeited, self.burned]);
        let escrows = (self.iter_escrows())
            .filter_map(|(asset, amount)| (asset == AssetId::COIN).then_some(amount));
        // Only a state that fails `check_invariants` can saturate.
        amounts.map(|amount| u128::from(amount.0)).chain(escrows).fold(0, u128::saturating_add)
    }

    pub(crate) fn get_replay_roots(&self) -> ReplayRoots {
        ReplayRoots {
            replay_set: self.replay_set.get_buckets().get_root().hash,
            key_histories: (!self.key_histories.is_empty())
                .then(|| self.key_histories.get_root().hash),
        }
    }

    pub(crate) fn get_state_bytes(&self) -> u64 {
        self.accounts.get_state_bytes()
            + KEY_STATE_BYTES * self.get_key_records().get_records().len() as u64
            + self.channels.get_state_bytes()
            + self.market.get_state_bytes()
            + self.items.get_state_bytes()
            + self.collections.get_state_bytes()
            + self.draws.get_table().get_state_bytes()
            + REPLAY_STATE_BYTES * self.replay_set.get_id_count()
            - if self.has_reservations { 0 } else { self.draws.get_table().get_unused_bytes() }
    }
}

impl fmt::Debug for Ledger {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Ledger").field(&self.get_summary()).finish()
    }
}

impl Ledger {
    /// Records the events of the following blocks.
    pub fn start_trace(&mut self) {
        self.trace = Some(Vec::new());
    }

    /// Stops recording, and returns the events since [`Self::start_trace`].
    pub fn take_trace(&mut self) -> Vec<TraceEvent> {
        self.trace.take().unwrap_or_default()
    }

    #[inline]
    pub(crate) fn record_event(&mut self, create_event: impl FnOnce() -> TraceEvent) {
        if let Some(events) = &mut self.trace {
            events.push(create_event());
        }
    }
}
