//! The prize tables on which a precheck depends, beyond the records that a transaction names.

use std::collections::BTreeSet;

use dervanta_ledger::{MarketTotals, Records};
use dervanta_types::market_api::TableFilter;
use dervanta_types::marketplace::{ListOptions, MAX_LIST_LIMIT};
use dervanta_types::*;

use crate::{Client, ClientError, List};

/// A chain with at most this many tables needs no index for the search of reservations.
const MAX_SCANNED_TABLE_COUNT: u64 = 64;
/// Bounds the requests that a faulty index can cause.
const MAX_PAGE_COUNT: usize = 5;
/// No set of series reserves this many editions in practice, so a larger margin needs no search.
const MAX_RESERVED_COUNT: u64 = 1 << 48;

impl Client {
    /// Performs [`Self::get_named_records`], with the stock that each series has in the next block,
    /// and with the series that reserve editions which `body` mints.
    pub(super) async fn read_precheck_records(
        &self,
        body: &TransactionBody,
    ) -> Result<Records, ClientError> {
        let mut records = self.get_named_records(body).await?;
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
        let issuers = collections.iter().map(|id| records.collections[id].issuer);
        let mut ids = self.find_tables(issuers.collect(), is_reserving).await;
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

    /// Returns the unverified IDs of the tables of `creators` whose terms may satisfy `is_relevant`.
    /// On a chain with many tables, it finds none without an index.
    async fn find_tables(
        &self,
        creators: BTreeSet<AccountId>,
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
        for creator in creators {
            let filter = TableFilter { creator: Some(creator), status: Some(TableStatus::Open) };
            let (list, mut cursor) = (List::for_prize_tables(filter), None);
            for _ in 0..MAX_PAGE_COUNT {
                let options = ListOptions { cursor, limit: MAX_LIST_LIMIT };
                let Ok(page) = self.get_unverified_list(&list, options).await else { break };
                let entries = page.entries.iter().take(MAX_LIST_LIMIT);
                let entries = entries.filter(|entry| is_relevant(&entry.record.terms));
                ids.extend(entries.map(|entry| TableId(entry.id)));
                cursor = page.next_cursor;
                if cursor.is_none() {
                    break;
                }
            }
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
