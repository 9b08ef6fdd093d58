//! The queries of the record index.

use dervanta_api::{IndexResult, PageRequest, RecordPageResult};
use dervanta_types::api::ErrorCode;
use dervanta_types::marketplace::*;
use dervanta_types::*;
use itertools::Itertools;

use super::cursors::{
    decode_id_cursor, decode_rank_cursor, encode_id_cursor, encode_rank_cursor,
    get_id_cursor_height, get_rank_cursor_height,
};
use crate::Index;
use crate::page::PageBuilder;
use crate::records::RecordIndex;

/// A page of draws ends with the one that brings the winners of its prize tiers to this number.
const MAX_PAGE_WINNER_COUNT: usize = 12_000;

/// Entries, and the one after them.
type RecordPage<R> = (Vec<RecordEntry<R>>, Option<RecordEntry<R>>);

pub(super) fn collect_records<R>(
    ids: impl Iterator<Item = u64>,
    page: PageRequest,
    get_record: impl Fn(u64) -> Option<R>,
) -> RecordPage<R> {
    let mut entries = ids.filter_map(|id| Some(RecordEntry { id, record: get_record(id)? }));
    (entries.by_ref().take(page.list.limit).collect(), entries.next())
}

/// A page ends after this many candidates, even if few of them match.
const MAX_PAGE_CANDIDATE_COUNT: usize = 10_000;

/// Entries, and the cursor of the next page.
type CursorPage<R> = (Vec<RecordEntry<R>>, Option<u128>);

/// Collects the records that `find_match` returns for `cursors`.
pub(super) fn scan_candidates<R>(
    cursors: impl Iterator<Item = u128>,
    page: PageRequest,
    find_match: impl Fn(u128) -> Option<RecordEntry<R>>,
) -> CursorPage<R> {
    let mut entries = Vec::new();
    for (candidate_count, cursor) in cursors.enumerate() {
        let entry = find_match(cursor);
        if candidate_count == MAX_PAGE_CANDIDATE_COUNT
            || (entry.is_some() && entries.len() == page.list.limit)
        {
            return (entries, Some(cursor));
        }
        entries.extend(entry);
    }
    (entries, None)
}

pub(super) fn collect_items(
    records: &RecordIndex,
    ids: impl Iterator<Item = u64>,
    page: PageRequest,
) -> RecordPage<Item> {
    collect_records(ids, page, |id| records.ledger.get_item(ItemId(id)))
}

pub(super) fn collect_draws(
    records: &RecordIndex,
    ids: impl Iterator<Item = u64>,
    page: PageRequest,
) -> RecordPage<Draw> {
    let mut draws =
        ids.filter_map(|id| Some(RecordEntry { id, record: records.ledger.get_draw(DrawId(id))? }));
    let (mut builder, mut winner_count) = (PageBuilder::new(page.list.limit), 0);
    while builder.has_capacity()
        && winner_count < MAX_PAGE_WINNER_COUNT
        && let Some(entry) = draws.next()
    {
        if let DrawStatus::Settled { winners, .. } = &entry.record.status {
            winner_count += winners.len().saturating_sub(entry.record.terms.prizes.len());
        }
        builder.push_entry(entry);
    }
    (builder.entries, draws.next())
}

pub(super) fn collect_tables(
    records: &RecordIndex,
    ids: impl Iterator<Item = u64>,
    page: PageRequest,
) -> RecordPage<PrizeTable> {
    let load_table = |id| Some(RecordEntry { id, record: records.ledger.get_table(TableId(id))? });
    let (mut tables, mut builder) = (ids.filter_map(load_table), PageBuilder::new(page.list.limit));
    while builder.has_capacity()
        && let Some(entry) = tables.next()
    {
        builder.push_entry(entry);
    }
    (builder.entries, tables.next())
}

impl Index {
    /// Reads a list whose cursor is an ID.
    pub(super) fn read_records<R>(
        &self,
        page: PageRequest,
        read: impl FnOnce(&RecordIndex, Option<u64>) -> RecordPage<R>,
    ) -> RecordPageResult<R> {
        self.read_id_page(page, |records, start| {
            let (entries, next_entry) = read(records, start);
            (entries, next_entry.map(|entry| entry.id.into()))
        })
    }

    /// Performs [`Self::read_records`] for a `read` that returns the next ID.
    pub(super) fn read_id_page<R>(
        &self,
        page: PageRequest,
        read: impl FnOnce(&RecordIndex, Option<u64>) -> CursorPage<R>,
    ) -> RecordPageResult<R> {
        let start = page.list.cursor.map(|cursor| decode_id_cursor(cursor).1);
        let min_height = page.min_height.max(get_id_cursor_height(page));
        self.read_cursor_page(PageRequest { min_height, ..page }, |records| {
            let (entries, next_id) = read(records, start);
            let height = records.ledger.get_height();
            (entries, next_id.map(|id| encode_id_cursor(height, id as u64).0))
        })
    }

    /// Reads a list for a `read` that returns the next rank.
    pub(super) fn read_rank_page<R>(
        &self,
        page: PageRequest,
        read: impl FnOnce(&RecordIndex) -> CursorPage<R>,
    ) -> RecordPageResult<R> {
        let min_height = page.min_height.max(get_rank_cursor_height(page));
        self.read_cursor_page(PageRequest { min_height, ..page }, |records| {
            let (entries, next_rank) = read(records);
            let height = records.ledger.get_height();
            (entries, next_rank.map(|rank| encode_rank_cursor(height, rank).0))
        })
    }

    pub(super) fn list_listings(
        &self,
        filter: ListingFilter,
        page: PageRequest,
    ) -> RecordPageResult<Item> {
        let ListingFilter { collection, min_price, max_price, .. } = filter;
        let order = self.select_order(filter)?;
        self.check_height(match order {
            ListingOrder::Id => get_id_cursor_height(page),
            _ => get_rank_cursor_height(page),
        })?;
        collection.map_or(Ok(()), |id| self.check_record::<Collection>("collection", id.0))?;
        let plain_scope =
            filter.asset.is_none_or(|asset| asset == AssetId::COIN).then_some(collection);
        let market_scope = filter.asset.map(|asset| (asset, collection));
        if order == ListingOrder::Id {
            return self.read_records(page, |records, start| {
                let start = start.unwrap_or(0);
                let plain_ids = plain_scope
                    .into_iter()
                    .flat_map(|scope| records.items.iter_listings(scope, start));
                let other_ids = market_scope
                    .into_iter()
                    .flat_map(|scope| records.market.iter_listings(scope, start));
                collect_items(records, plain_ids.merge(other_ids), page)
            });
        }
        let min_key = (min_price.unwrap_or(Amount(0)), 0);
        let max_key = (max_price.unwrap_or(Amount(u64::MAX)), u64::MAX);
        let start = (page.list.cursor.map(decode_rank_cursor))
            .map(|(_, rank)| (Amount((rank >> u64::BITS) as u64), rank as u64));
        let is_ascending = order == ListingOrder::PriceAscending;
        let range = if is_ascending {
            start.unwrap_or(min_key).max(min_key)..=max_key
        } else {
            min_key..=start.unwrap_or(max_key).min(max_key)
        };
        let read = |records: &RecordIndex| {
            let plain_keys = plain_scope
                .into_iter()
                .flat_map(|scope| records.items.iter_listings_by_price(scope, range.clone()));
            let other_keys = market_scope
                .into_iter()
                .flat_map(|scope| records.market.iter_listings_by_price(scope, range.clone()));
            if is_ascending {
                collect_items(records, plain_keys.merge(other_keys).map(|key| key.1), page)
            } else {
                let keys = plain_keys.rev().merge_by(other_keys.rev(), PartialOrd::ge);
                collect_items(records, keys.map(|key| key.1), page)
            }
        };
        self.read_rank_page(page, |records| {
            let (entries, next_entry) = read(records);
            let next_cursor = next_entry.map(|RecordEntry { id, record }| {
                u128::from(record.get_listing().map_or(0, |listing| listing.price.0)) << u64::BITS
                    | u128::from(id)
            });
            (entries, next_cursor)
        })
    }

    /// A range of prices in the order of IDs would cost a scan of all listings.
    fn select_order(&self, filter: ListingFilter) -> IndexResult<ListingOrder> {
        let reject = |message| Err(self.create_error(ErrorCode::InvalidRequest, message));
        match (filter.min_price, filter.max_price, filter.sort) {
            (Some(min_price), Some(max_price), _) if min_price > max_price => {
                reject(format!("min_price {min_price} is above max_price {max_price}"))
            }
            (None, None, order) => Ok(order.unwrap_or(ListingOrder::Id)),
            (_, _, Some(ListingOrder::Id)) => {
                reject("min_price and max_price require a sort by price, but sort is id".into())
            }
            (_, _, order) => Ok(order.unwrap_or(ListingOrder::PriceAscending)),
        }
    }

    fn read_cursor_page<R>(
        &self,
        page: PageRequest,
        read: impl FnOnce(&RecordIndex) -> CursorPage<R>,
    ) -> RecordPageResult<R> {
        // During an update the request waits for the next advance, and so occupies no thread.
        match self.records.try_read().as_deref().and_then(Option::as_ref) {
            Some(records) if records.ledger.get_height() >= page.min_height => {
                let (height, (entries, next_cursor)) = (records.ledger.get_height(), read(records));
                let next_cursor = next_cursor.map(Cursor);
                Ok(ListPage { height, first_height: None, entries, next_cursor })
            }
            records => {
                let height = records.map(|records| records.ledger.get_height());
                Err(self.create_lag_error(height, page.min_height))
            }
        }
    }
}
