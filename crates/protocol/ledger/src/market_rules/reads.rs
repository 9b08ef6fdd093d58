//! Reads and proofs of the market's records. Each proof verifies against [`Ledger::list_roots`].

use std::collections::BTreeSet;
use std::sync::Arc;

use dervanta_types::*;

use crate::Ledger;
use crate::shared_table::SharedTable;

/// The tree of the plays that one block settled. It shares its memory with that block's ledger.
#[derive(Clone)]
pub struct SettledPlays(SharedTable<SettledPlay>);

impl FromIterator<SettledPlay> for SettledPlays {
    fn from_iter<I: IntoIterator<Item = SettledPlay>>(plays: I) -> Self {
        let mut table = SharedTable::default();
        for play in plays {
            table.push_record(play).expect("the plays of one block have indices");
        }
        table.commit_changes();
        Self(table)
    }
}

impl SettledPlays {
    /// Returns the plays by their index.
    pub fn iter_plays(&self) -> impl Iterator<Item = Arc<SettledPlay>> {
        self.0.iter_records().map(|(_, play)| play)
    }

    /// Performs [`Ledger::prove_settled_play`].
    pub fn prove_play(&self, play_index: u32) -> Option<RecordProof<SettledPlay>> {
        self.0.prove_record(play_index)
    }
}

impl Ledger {
    /// Returns whether the last block settled a play, even while the roots are deferred.
    pub fn has_settled_plays(&self) -> bool {
        self.market.settled_plays.get_record_count() > 0
    }

    /// Returns the plays that the last block settled.
    pub fn get_settled_plays(&self) -> SettledPlays {
        SettledPlays(self.market.settled_plays.clone())
    }

    /// Returns the asset `id`, if it exists and is not the coin.
    pub fn get_asset(&self, id: AssetId) -> Option<Asset> {
        self.load_asset(id).ok().map(Arc::unwrap_or_clone)
    }

    /// Returns the balance of the holding with `key`, if that exists.
    pub fn get_holding(&self, key: HoldingKey) -> Option<Amount> {
        Some(self.market.holdings.get_row(self.market.find_holding(key)?)?.balance)
    }

    /// Returns the balance of an account in any asset, or 0 if it has none.
    pub fn get_asset_balance(&self, key: HoldingKey) -> Amount {
        let balance = match key.asset {
            AssetId::COIN => self.get_account(key.account).map(|account| account.balance),
            _ => self.get_holding(key),
        };
        balance.unwrap_or_default()
    }

    /// Returns the holdings of `account` from `first_asset`, ascending by asset.
    pub fn iter_holdings(
        &self,
        account: AccountId,
        first_asset: AssetId,
    ) -> impl Iterator<Item = Holding> {
        let [start, end] =
            [first_asset, AssetId(u32::MAX)].map(|asset| HoldingKey { account, asset });
        let entries = self.market.indices.holdings.range(start..=end);
        entries.filter_map(|(_, &index)| self.market.holdings.get_row(index))
    }

    /// Returns the editions or units of `source` that prize tables have reserved.
    pub fn get_reserved_supply(&self, source: PrizeSource) -> u64 {
        self.market.indices.reservations.get(&source).copied().unwrap_or(0)
    }

    /// Returns the series that reserve editions of `collection`, ascending.
    pub fn iter_reserving_series(&self, collection: CollectionId) -> impl Iterator<Item = TableId> {
        let bounds = (collection, TableId(0), 0)..=(collection, TableId(u64::MAX), usize::MAX);
        let mut last_id = None;
        (self.market.indices.edition_outcomes.range(bounds))
            .filter_map(move |&(_, id, _)| (last_id.replace(id) != Some(id)).then_some(id))
    }

    /// Returns the tables that reserve supply of `source`: those of fixed odds with pending plays, and
    /// then the series.
    pub fn iter_reserving_tables(&self, source: PrizeSource) -> impl Iterator<Item = TableId> {
        let plays = (self.get_reserved_supply(source) > 0).then(|| self.iter_pending_plays());
        let played_ids = BTreeSet::from_iter(plays.into_iter().flatten().map(|play| play.table));
        let is_reserving = move |id: &TableId| {
            self.market.tables.get_record(id.0).is_some_and(|table| {
                table.terms.kind == TableKind::FixedOdds
                    && table.terms.list_sources().iter().any(|entry| entry.0 == source)
            })
        };
        let series = match source {
            PrizeSource::Collection(id) => Some(self.iter_reserving_series(id)),
            PrizeSource::Asset(_) => None,
        };
        played_ids.into_iter().filter(is_reserving).chain(series.into_iter().flatten())
    }

    /// Returns the prize table `id`, if it exists.
    pub fn get_table(&self, id: TableId) -> Option<PrizeTable> {
        self.market.tables.get_record(id.0).map(Arc::unwrap_or_clone)
    }

    /// Returns the offer `id`, unless it is unknown, filled or refunded.
    pub fn get_offer(&self, id: OfferId) -> Option<Offer> {
        self.market.offers.get_record(id.0).as_deref().copied()
    }

    /// Returns the grant `id`, if it is in the state. [`AccountGrants::min_grant`] may have ended it.
    pub fn get_grant(&self, id: GrantId) -> Option<Grant> {
        self.market.grants.get_record(id.0.into()).map(Arc::unwrap_or_clone)
    }

    /// Returns what applies to all grants of `account`.
    pub fn get_account_grants(&self, account: AccountId) -> AccountGrants {
        *self.market.account_grants.get_record(account)
    }

    /// Returns the plays that the last block sold and the next one settles, by their index.
    pub fn iter_pending_plays(&self) -> impl Iterator<Item = PendingPlay> {
        self.market.pending_plays.iter_records().map(|(_, play)| *play)
    }

    /// Returns the plays that the last block settled, by their index.
    pub fn iter_settled_plays(&self) -> impl Iterator<Item = Arc<SettledPlay>> {
        self.market.settled_plays.iter_records().map(|(_, play)| play)
    }

    /// Proves the asset `id`, if it has a record.
    pub fn prove_asset(&self, id: AssetId) -> Option<RecordProof<Asset>> {
        self.market.assets.prove_record(id.get_record_index()?)
    }

    /// Proves the holding with `key` or its absence, unless the state has no holding at all.
    pub fn prove_holding(&self, key: HoldingKey) -> Option<RecordProof<Holding>> {
        self.market.holdings.prove_record(self.market.find_nearest_holding(key)?)
    }

    /// Proves the prize table `id`, if it exists.
    pub fn prove_table(&self, id: TableId) -> Option<RecordProof<PrizeTable>> {
        self.market.tables.prove_record(id.0)
    }

    /// Proves the inputs of the purchase that the last block gave `play_index`.
    pub fn prove_pending_play(&self, play_index: u32) -> Option<PlayProof> {
        let play = self.market.pending_plays.prove_record(play_index)?;
        Some(PlayProof { table: self.prove_table(play.leaf.first()?.table)?, play })
    }

    /// Proves the results of the purchase that the block before the last one gave `play_index`.
    pub fn prove_settled_play(&self, play_index: u32) -> Option<RecordProof<SettledPlay>> {
        self.market.settled_plays.prove_record(play_index)
    }

    /// Proves the leaf of the grant `id`, if it was ever created.
    pub fn prove_grant(&self, id: GrantId) -> Option<RecordProof<Grant>> {
        self.market.grants.prove_record(id.0)
    }

    /// Proves [`Self::get_account_grants`], unless no account has such a record.
    pub fn prove_account_grants(&self, account: AccountId) -> Option<RecordProof<AccountGrants>> {
        let table = &self.market.account_grants;
        (!table.is_empty()).then(|| table.prove_record(account))
    }

    /// Proves the leaf of the offer `id`, if it was ever created. The leaf is empty once the offer
    /// has left the state.
    pub fn prove_offer(&self, id: OfferId) -> Option<RecordProof<Offer>> {
        self.market.offers.prove_record(id.0)
    }
}
