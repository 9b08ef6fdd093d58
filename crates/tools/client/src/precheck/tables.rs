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
    /// with the series that reserve editions which `body` mints, and without replaceable grants.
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
        let collections = list_minted_collections(body, &records);
        if collections.is_empty() {
            return Ok(records);
        }
        let is_reserving = |terms: &TableTerms| {
            terms.kind == TableKind::Series
                && iter_collections(terms).any(|id| collections.contains(&id))
        };
        let mut ids = self.find_tables(&collections, is_reserving).await;
        ids.retain(|id| !records.market.tables.contains_key(id));
        let ids = ids.into_iter().map(RecordId::Table).collect();
        // A reservation only falls after its table's creation, and each table is proven after its
        // collection. The sum is thus a lower bound, which refuses no valid transaction.
        let tables = self.load_records(ids, Records::default()).await?.market.tables.into_iter();
        records.market.tables.extend(
            tables.filter(|(_, table)| {
                table.status == TableStatus::Open && is_reserving(&table.terms)
            }),
        );
        Ok(records)
    }

    /// Returns the unverified IDs of the series that may reserve editions of `collections`, which
    /// `is_relevant` tells from their terms. On a chain with many tables, a faulty node can omit some.
    async fn find_tables(
        &self,
        collections: &BTreeSet<CollectionId>,
        is_relevant: impl Fn(&TableTerms) -> bool,
    ) -> Vec<TableId> {
        let state = self.highest_state.lock().expect("the reads have verified a state");
        let table_count = MarketTotals::from_roots(state.get_summary().get_roots()).table_count;
        if table_count <= MAX_SCANNED_TABLE_COUNT {
            let known_tables = self.known_tables.lock();
            let ids = (0..table_count).map(TableId);
            return ids
                .filter(|&id| known_tables.find_terms(id).is_none_or(&is_relevant))
                .collect();
        }
        let mut ids = Vec::new();
        for &collection in collections {
            ids.extend(self.list_reserving_series(collection).await.unwrap_or_default());
        }
        ids
    }
}

fn iter_collections(terms: &TableTerms) -> impl Iterator<Item = CollectionId> {
    terms.outcomes.iter().filter_map(|outcome| match outcome.prize {
        TablePrize::Edition(id) => Some(id),
        _ => None,
    })
}

/// Returns the collections in `records` of which `body` mints or reserves editions, and whose cap
/// reservations can exhaust.
fn list_minted_collections(body: &TransactionBody, records: &Records) -> BTreeSet<CollectionId> {
    let mut ids = BTreeSet::new();
    for operation in body.iter_operations() {
        match (operation, operation.get_market_operation()) {
            (&Operation::MintEditions { collection, .. }, _) => _ = ids.insert(collection),
            (_, Some(MarketOperation::CreateTable(terms))) => ids.extend(iter_collections(terms)),
            (_, Some(MarketOperation::Play(request))) => {
                let terms = records.market.tables.get(&request.table).map(|table| &*table.terms);
                let terms = terms.filter(|terms| terms.kind == TableKind::FixedOdds);
                ids.extend(terms.into_iter().flat_map(iter_collections));
            }
            _ => {}
        }
    }
    ids.retain(|id| {
        records.collections.get(id).is_some_and(|collection| {
            collection.terms.supply_cap - collection.minted_count < MAX_RESERVED_COUNT
        })
    });
    ids
}
