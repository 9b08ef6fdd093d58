//! The prize tables on which a precheck depends, beyond the records that a transaction names.

use std::collections::BTreeSet;

use dervanta_ledger::{MarketTotals, Records};
use dervanta_types::*;

use crate::{Client, ClientError};

/// A chain with at most this many tables is searched for reservations without a node's list.
const MAX_SCANNED_TABLE_COUNT: u64 = 64;
/// No set of series reserves this many editions in practice, so a larger margin needs no search.
const MAX_RESERVED_COUNT: u64 = 1 << 48;

impl Client {
    /// Performs [`Self::read_reserved_records`], and settles the pending plays of fixed odds, as the
    /// next block does first.
    pub(super) async fn read_precheck_records(
        &self,
        body: &TransactionBody,
    ) -> Result<Records, ClientError> {
        let mut records = self.read_reserved_records(body).await?;
        let ids = Vec::from_iter(records.market.tables.iter().filter_map(|(&id, table)| {
            (table.terms.kind == TableKind::FixedOdds && table.pending_count > 0).then_some(id)
        }));
        // The plays have reserved their largest prizes, so their outcomes matter only if that fails.
        let is_near_cap = !ids.is_empty()
            && (self.find_failure(body, &records))
                .is_some_and(|prediction| prediction.failure == Failure::SupplyCapExceeded);
        for id in ids {
            records.market.tables.entry(id).and_modify(|table| table.pending_count = 0);
            if is_near_cap {
                self.mint_pending_prizes(id, &mut records).await?;
            }
        }
        Ok(records)
    }

    /// Adds the prizes of the pending plays of the fixed odds `id` to their sources in `records`.
    async fn mint_pending_prizes(
        &self,
        id: TableId,
        records: &mut Records,
    ) -> Result<(), ClientError> {
        // This read follows those of the sources, so they include none of these prizes.
        let table = self.get_prize_table(id).await?;
        for outcome_index in self.sample_pending_outcomes(id, &table).await?.unwrap_or_default() {
            match table.value.terms.outcomes[usize::from(outcome_index)].prize {
                TablePrize::Amount { asset, amount } => {
                    (records.market.assets.entry(asset)).and_modify(|asset| {
                        asset.supply.0 = asset.supply.0.saturating_add(amount.0)
                    });
                }
                TablePrize::Edition(collection) => {
                    (records.collections.entry(collection))
                        .and_modify(|collection| collection.minted_count += 1);
                }
                TablePrize::Nothing | TablePrize::Item(_) => {}
            }
        }
        Ok(())
    }

    /// Performs [`Self::get_named_records`], with the stock that each series has in the next block,
    /// with the tables that reserve supply which `body` mints, and without replaceable grants.
    async fn read_reserved_records(&self, body: &TransactionBody) -> Result<Records, ClientError> {
        let mut records = self.get_named_records(body).await?;
        self.discount_expired_grants(body, &mut records).await;
        for operation in body.iter_operations() {
            if let Some(MarketOperation::Play(request)) = operation.get_market_operation()
                && request.min_stock.is_some()
                && let Some(table) = records.market.tables.get_mut(&request.table)
                && table.pending_count > 0
            {
                *table = self.get_playable_table(request.table).await?.value;
            }
        }
        let state = self.highest_state.lock().expect("the reads have verified a state");
        let roots = state.get_summary().get_roots();
        let has_pending_plays = RootKind::PENDING_PLAYS.find_root(roots).leaf_count > 0;
        let mut sources = list_minted_sources(body, &records);
        sources.retain(|source| has_pending_plays || matches!(source, PrizeSource::Collection(_)));
        if sources.is_empty() {
            return Ok(records);
        }
        let may_reserve = |terms: &TableTerms| {
            (has_pending_plays || terms.kind == TableKind::Series)
                && iter_minted_sources(terms).any(|source| sources.contains(&source))
        };
        let table_count = MarketTotals::from_roots(roots).table_count;
        let mut ids = self.find_tables(table_count, &sources, may_reserve).await;
        ids.retain(|id| !records.market.tables.contains_key(id));
        let ids = ids.into_iter().map(RecordId::Table).collect();
        // Each table is proven after its sources, which thus include none of what it reserves. The sum
        // is a lower bound, which refuses no valid transaction.
        let tables = self.load_records(ids, Records::default()).await?.market.tables.into_iter();
        records.market.tables.extend(tables.filter(|(_, table)| {
            may_reserve(&table.terms)
                && match table.terms.kind {
                    TableKind::Series => table.status == TableStatus::Open,
                    TableKind::FixedOdds => table.pending_count > 0,
                }
        }));
        Ok(records)
    }

    /// Returns the unverified IDs of the tables that may reserve supply of `sources`, which
    /// `is_relevant` tells from their terms. On a chain with many tables, a faulty node can omit some.
    async fn find_tables(
        &self,
        table_count: u64,
        sources: &BTreeSet<PrizeSource>,
        is_relevant: impl Fn(&TableTerms) -> bool,
    ) -> Vec<TableId> {
        if table_count <= MAX_SCANNED_TABLE_COUNT {
            let known_tables = self.known_tables.lock();
            let ids = (0..table_count).map(TableId);
            return ids
                .filter(|&id| known_tables.find_terms(id).is_none_or(&is_relevant))
                .collect();
        }
        let mut ids = Vec::new();
        for &source in sources {
            ids.extend(self.list_reserving_tables(source).await.unwrap_or_default());
        }
        ids
    }
}

/// Returns the sources from which a table mints. A series holds its amounts in escrow instead.
fn iter_minted_sources(terms: &TableTerms) -> impl Iterator<Item = PrizeSource> {
    terms.list_sources().into_iter().map(|(source, _)| source).filter(|source| {
        terms.kind == TableKind::FixedOdds || matches!(source, PrizeSource::Collection(_))
    })
}

/// Returns the sources in `records` of which `body` mints or reserves supply, and whose cap
/// reservations can exhaust.
fn list_minted_sources(body: &TransactionBody, records: &Records) -> BTreeSet<PrizeSource> {
    let mut sources = BTreeSet::new();
    for operation in body.iter_operations() {
        match (operation, operation.get_market_operation()) {
            (&Operation::MintEditions { collection, .. }, _) => {
                sources.insert(PrizeSource::Collection(collection));
            }
            (_, Some(&MarketOperation::MintAsset { asset, .. })) => {
                sources.insert(PrizeSource::Asset(asset));
            }
            (_, Some(MarketOperation::CreateTable(terms))) => {
                sources.extend(iter_minted_sources(terms));
            }
            (_, Some(MarketOperation::Play(request))) => {
                let terms = records.market.tables.get(&request.table).map(|table| &*table.terms);
                let terms = terms.filter(|terms| terms.kind == TableKind::FixedOdds);
                sources.extend(terms.into_iter().flat_map(iter_minted_sources));
            }
            _ => {}
        }
    }
    sources.retain(|source| match source {
        PrizeSource::Asset(id) => {
            records.market.assets.get(id).is_some_and(|asset| asset.terms.supply_cap.is_some())
        }
        PrizeSource::Collection(id) => records.collections.get(id).is_some_and(|collection| {
            collection.terms.supply_cap - collection.minted_count < MAX_RESERVED_COUNT
        }),
    });
    sources
}
