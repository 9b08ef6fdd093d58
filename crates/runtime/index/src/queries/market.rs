//! The queries of assets, holdings, prize tables, plays, offers and grants.

use dervanta_api::{IndexResult, MarketIndex, PageRequest, RecordPageResult, Settlement};
use dervanta_types::api::{ApiError, ErrorCode};
use dervanta_types::market_api::*;
use dervanta_types::marketplace::{ListPage, RecordEntry};
use dervanta_types::*;
use itertools::Itertools;

use super::cursors::{
    decode_id_cursor, decode_rank_cursor, get_event_cursor_height, get_id_cursor_height,
    get_rank_cursor_height,
};
use super::records::{collect_records, collect_tables, scan_candidates};
use crate::Index;
use crate::records::{ISSUER_RANK_FLAG, find_royalty, iter_newest_ids};

impl MarketIndex for Index {
    fn read_assets(&self, issuer: Option<AccountId>, page: PageRequest) -> RecordPageResult<Asset> {
        self.read_records(page, |records, start| {
            let ids = iter_newest_ids(&records.market.assets, issuer, start);
            collect_records(ids, page, |id| records.ledger.get_asset(AssetId(id as u32)))
        })
    }

    fn read_holdings(&self, account: AccountId, page: PageRequest) -> RecordPageResult<Holding> {
        self.check_height(get_id_cursor_height(page))?;
        self.check_account(account)?;
        let start = self.parse_cursor(page, |cursor| decode_id_cursor(cursor).1.try_into().ok())?;
        self.read_records(page, |records, _| {
            let holdings = records.ledger.iter_holdings(account, AssetId(start.unwrap_or(0)));
            let mut entries =
                holdings.map(|record| RecordEntry { id: record.key.asset.0.into(), record });
            (entries.by_ref().take(page.list.limit).collect(), entries.next())
        })
    }

    fn read_tables(&self, filter: TableFilter, page: PageRequest) -> RecordPageResult<PrizeTable> {
        self.read_records(page, |records, start| {
            let ids =
                iter_newest_ids(&records.market.tables, (filter.creator, filter.status), start);
            collect_tables(records, ids, page)
        })
    }

    fn read_offers(&self, filter: OfferFilter, page: PageRequest) -> RecordPageResult<Offer> {
        match filter {
            OfferFilter::Best(target, asset) => self.list_best_offers(target, asset, page),
            OfferFilter::Bidder(bidder) => {
                self.check_height(get_id_cursor_height(page))?;
                self.check_account(bidder)?;
                self.read_records(page, |records, start| {
                    let ids = iter_newest_ids(&records.market.offers_by_bidder, bidder, start);
                    collect_records(ids, page, |id| records.ledger.get_offer(OfferId(id)))
                })
            }
        }
    }

    fn read_grants(&self, account: AccountId, page: PageRequest) -> RecordPageResult<Grant> {
        self.check_height(get_id_cursor_height(page))?;
        self.check_account(account)?;
        self.read_records(page, |records, start| {
            let min_id = records.ledger.get_account_grants(account).min_grant.0.into();
            let ids = iter_newest_ids(&records.market.grants, account, start);
            let live_ids = ids.take_while(|&id| id >= min_id);
            collect_records(live_ids, page, |id| {
                let grant = records.ledger.get_grant(GrantId(id as u32));
                grant.filter(|grant| !has_expired(grant.terms.expiry_time_ms, records.timestamp_ms))
            })
        })
    }

    fn read_plays(
        &self,
        filter: PlayFilter,
        page: PageRequest,
    ) -> IndexResult<ListPage<PlayEntry>> {
        self.check_height(get_event_cursor_height(page))?;
        match filter {
            PlayFilter::Recipient(account) => self.check_account(account)?,
            PlayFilter::Table(id) => {
                let ledger = self.chain.read_ledger();
                ledger.get_table(id).ok_or_else(|| {
                    let message = format!("prize table {id} does not exist");
                    ApiError::new(ErrorCode::NotFound, message, ledger.get_height())
                })?;
            }
        }
        self.read_events(page, |reader, start| reader.list_plays(filter, start, page.list.limit))
    }

    fn read_settlement(&self, id: PlayId) -> IndexResult<Settlement> {
        let height = id.height.get_next();
        // The header of the height after the settlement commits to its state.
        let result = self.read_state(height.get_next(), |reader| {
            self.check_retention(reader, height)?;
            let summary = self.check_result(reader.describe_state(height))?.summary;
            let play = self.check_result(reader.prove_play(height, id.index))?;
            let (summary, play) = (summary.zip(play))
                .ok_or_else(|| id.create_absence_error(self.chain.get_height()))?;
            if !play.is_under_root(&summary.get_root(RootKind::SETTLED_PLAYS)) {
                tracing::warn!(%height, "the stored plays have a wrong root");
                return Err(self.create_unavailable_error());
            }
            let next_block = self.check_result(reader.find_block(height.get_next()))?;
            Ok(Settlement { summary, play, next_header: next_block.and_then(|block| block.header) })
        });
        result.map_err(|error| match error.code {
            ErrorCode::HeightNotReached => ApiError { code: ErrorCode::Unavailable, ..error },
            _ => error,
        })
    }
}

impl Index {
    fn list_best_offers(
        &self,
        target: OfferTarget,
        asset: AssetId,
        page: PageRequest,
    ) -> RecordPageResult<Offer> {
        self.check_height(get_rank_cursor_height(page))?;
        let item = match target {
            OfferTarget::Item(id) => self.check_record::<Item>("item", id.0).map(|()| Some(id)),
            OfferTarget::Collection(id) => {
                self.check_record::<Collection>("collection", id.0).map(|()| None)
            }
        }?;
        self.read_rank_page(page, |records| {
            let record = item.map(|id| records.ledger.get_item(id));
            let (owner, edition) = match record {
                None => (None, None),
                // Nobody can accept an offer for a burned item, or for one above `records.ledger`.
                Some(None | Some(Item { owner: Owner::Burned, .. })) => return Default::default(),
                Some(Some(item)) => (item.owner.get_account(), item.edition),
            };
            // A traversal keeps the order of its first page, even if the owner changes.
            let start = match (page.list.cursor, find_royalty(&records.ledger, target)) {
                (Some(cursor), _) => decode_rank_cursor(cursor).1,
                (None, Some((issuer, _))) if owner == Some(issuer) => ISSUER_RANK_FLAG,
                (None, _) => 0,
            };
            let collection = edition.map(|edition| OfferTarget::Collection(edition.collection));
            let targets = [target].into_iter().chain(collection);
            let ranks = targets.map(|target| records.market.iter_offer_ranks(target, asset, start));
            scan_candidates(ranks.kmerge(), page, |rank| {
                let id = (rank & !ISSUER_RANK_FLAG) as u64;
                let record = records.ledger.get_offer(OfferId(id)).filter(|offer| {
                    !has_expired(offer.terms.expiry_time_ms, records.timestamp_ms)
                        && item.is_none_or(|item| offer.covers_item(item, edition))
                })?;
                Some(RecordEntry { id, record })
            })
        })
    }
}
