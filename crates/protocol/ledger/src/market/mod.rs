//! The trees of the assets, holdings, prize tables, plays, offers and grants.

mod holdings;
mod layouts;

use dervanta_types::*;
use imbl::{OrdMap, OrdSet};

use self::layouts::HoldingLayout;
use crate::shared_table::SharedTable;
use crate::sparse_table::SparseTable;
use crate::table::Table;

/// The trees of the market, and what is derived from them.
#[derive(Clone, Default)]
pub(crate) struct Market {
    pub assets: SharedTable<Asset>,
    pub holdings: Table<HoldingLayout>,
    pub tables: SharedTable<PrizeTable>,
    pub pending_plays: SharedTable<PendingPlay>,
    pub settled_plays: SharedTable<SettledPlay>,
    pub offers: SharedTable<Offer>,
    pub grants: SharedTable<Grant>,
    pub account_grants: SparseTable<AccountGrants>,
    pub indices: Indices,
}

/// No hash covers these. A clone shares their memory, and serves as a savepoint.
#[derive(Clone, Default)]
pub(crate) struct Indices {
    /// The index of each holding.
    pub holdings: OrdMap<HoldingKey, u64>,
    /// The editions and units that tables may still mint. No value is 0.
    pub reservations: OrdMap<PrizeSource, u64>,
    /// Each outcome of a series that has editions left, by collection.
    pub edition_outcomes: OrdSet<(CollectionId, TableId, usize)>,
    pub closing_tables: OrdSet<TableId>,
    /// Each offer with its expiry time.
    pub offer_expiries: OrdSet<(u64, OfferId)>,
    pub grant_expiries: OrdSet<(u64, GrantId)>,
    /// Each grant in the state, also if it has ended.
    pub grants_by_account: OrdSet<(AccountId, GrantId)>,
    /// The ID that the executing block has reused last.
    pub last_reused_grant: Option<GrantId>,
}

type Savepoint = (Indices, SparseTable<AccountGrants>);

impl Market {
    pub fn list_roots(&self) -> impl Iterator<Item = ExtensionRoot> {
        let roots = [
            (RootKind::ASSETS, self.assets.get_root()),
            (RootKind::HOLDINGS, self.holdings.get_root()),
            (RootKind::TABLES, self.tables.get_root()),
            (RootKind::PENDING_PLAYS, self.pending_plays.get_root()),
            (RootKind::SETTLED_PLAYS, self.settled_plays.get_root()),
            (RootKind::OFFERS, self.offers.get_root()),
            (RootKind::GRANTS, self.grants.get_root()),
        ];
        let sparse_root = (!self.account_grants.is_empty())
            .then(|| (RootKind::ACCOUNT_GRANTS, self.account_grants.get_root()));
        let roots =
            roots.into_iter().chain(sparse_root).map(|(kind, root)| ExtensionRoot { kind, root });
        roots.filter(|entry| entry.root.leaf_count > 0)
    }

    /// Plays stay for two blocks, and their weight bounds them, so they do not count.
    pub fn get_state_bytes(&self) -> u64 {
        self.assets.get_state_bytes()
            + self.get_metered_bytes()
            + self.grants.get_state_bytes()
            + self.tables.get_state_bytes()
            + self.offers.get_state_bytes()
    }

    /// Returns the size of the records that an operation creates only if they do not exist yet.
    pub fn get_metered_bytes(&self) -> u64 {
        self.holdings.get_state_bytes() + self.account_grants.get_state_bytes()
    }

    /// Starts an inner write set, and returns the argument of [`Self::end_write_set`].
    pub fn begin_write_set(&mut self) -> Savepoint {
        self.assets.begin_write_set();
        self.holdings.begin_write_set();
        self.tables.begin_write_set();
        self.pending_plays.begin_write_set();
        self.offers.begin_write_set();
        self.grants.begin_write_set();
        (self.indices.clone(), self.account_grants.clone())
    }

    pub fn end_write_set(&mut self, savepoint: Savepoint, is_kept: bool) {
        self.assets.end_write_set(is_kept);
        self.holdings.end_write_set(is_kept);
        self.tables.end_write_set(is_kept);
        self.pending_plays.end_write_set(is_kept);
        self.offers.end_write_set(is_kept);
        self.grants.end_write_set(is_kept);
        if !is_kept {
            (self.indices, self.account_grants) = savepoint;
        }
    }

    pub fn commit_changes(&mut self) {
        self.assets.commit_changes();
        self.holdings.commit_changes();
        self.tables.commit_changes();
        self.pending_plays.commit_changes();
        self.settled_plays.commit_changes();
        self.offers.commit_changes();
        self.grants.commit_changes();
        self.account_grants.commit_changes();
    }

    /// Derives the indices from the trees, after a snapshot has supplied those.
    pub fn build_indices(&mut self) {
        let holdings = self.holdings.iter_rows().map(|(index, row)| (row.key, index));
        let mut indices = Indices { holdings: holdings.collect(), ..Indices::default() };
        for (index, table) in self.tables.iter_records() {
            indices.add_table(TableId(index), &table);
        }
        for (index, offer) in self.offers.iter_records() {
            indices.offer_expiries.insert((offer.terms.expiry_time_ms, OfferId(index)));
        }
        for (index, grant) in self.grants.iter_records() {
            let id = GrantId(index as u32);
            indices.grant_expiries.insert((grant.terms.expiry_time_ms, id));
            indices.grants_by_account.insert((grant.account, id));
        }
        self.indices = indices;
    }

    /// Returns the market of a relaunched chain, whose pending plays `next_beacon` decides.
    pub fn create_successor(&self, next_beacon: Option<&PreviousBeacon>) -> Self {
        let mut market = Self { settled_plays: Table::default(), ..self.clone() };
        for (index, table) in self.tables.iter_records() {
            // A chain without a block still holds the beacon of the relaunch before it.
            if table.pending_count > 0 && table.previous_beacon.is_none() {
                let beacon = next_beacon.cloned().map(Box::new);
                market.tables.edit_record(index, |table| table.previous_beacon = beacon);
            }
        }
        market.commit_changes();
        market
    }
}

impl Indices {
    pub fn add_table(&mut self, id: TableId, table: &PrizeTable) {
        for (source, unit_count) in list_reservations(table) {
            // Only a state that fails `check_invariants` can saturate.
            let reserved_count = self.reservations.entry(source).or_default();
            *reserved_count = reserved_count.saturating_add(unit_count);
        }
        self.edition_outcomes.extend(iter_edition_outcomes(id, table));
        self.closing_tables.extend((table.status == TableStatus::Closing).then_some(id));
    }
}

/// Returns the entries of the `table` with `id` in [`Indices::edition_outcomes`].
pub(crate) fn iter_edition_outcomes(
    id: TableId,
    table: &PrizeTable,
) -> impl Iterator<Item = (CollectionId, TableId, usize)> {
    let outcomes = table.terms.outcomes.iter().zip(&table.remaining_counts).enumerate();
    outcomes.filter_map(move |(index, (outcome, &count))| match outcome.prize {
        TablePrize::Edition(collection) if count > 0 => Some((collection, id, index)),
        _ => None,
    })
}

/// Returns what `table` has reserved: a series its editions, and any other the largest outcomes of
/// its pending plays.
pub(crate) fn list_reservations(table: &PrizeTable) -> Vec<(PrizeSource, u64)> {
    match table.terms.kind {
        TableKind::Series => Vec::from_iter(table.iter_stock().filter_map(|(prize, count)| {
            let TablePrize::Edition(collection) = prize else { return None };
            Some((PrizeSource::Collection(collection), count.into()))
        })),
        TableKind::FixedOdds if table.pending_count == 0 => Vec::new(),
        TableKind::FixedOdds => (table.terms.list_sources().into_iter())
            .map(|(source, unit_count)| (source, unit_count.saturating_mul(table.pending_count)))
            .collect(),
    }
}

/// Returns the first `max_count` IDs of `expiries` whose time is at most `time_ms`.
pub(crate) fn list_expired_ids<Id: Copy + Ord>(
    expiries: &OrdSet<(u64, Id)>,
    time_ms: u64,
    max_count: usize,
) -> Vec<Id> {
    let entries = expiries.iter().take(max_count);
    entries
        .map_while(|&(expiry_time_ms, id)| has_expired(expiry_time_ms, time_ms).then_some(id))
        .collect()
}
