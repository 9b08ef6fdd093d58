//! The invariants of the market. They imply that no settlement or refund fails.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_types::*;

use crate::items::ItemRow;
use crate::{InvariantError, Ledger};

fn require_valid(kind: &'static str, index: u64, is_valid: bool) -> Result<(), InvariantError> {
    is_valid.then_some(()).ok_or(InvariantError::InvalidMarketRecord { kind, index })
}

impl Ledger {
    /// Returns each amount that a draw, a table or an offer holds in escrow.
    pub(crate) fn iter_escrows(&self) -> impl Iterator<Item = (AssetId, u128)> {
        let draws = self.draws.iter_draws().filter(|(_, draw)| !draw.record.is_finished());
        let draw_amounts = draws.flat_map(|(_, draw)| {
            let draw @ Draw { terms, rules, ticket_count, deposit, .. } = &draw.record;
            let revenue = (draw.get_asset(), terms.compute_ticket_cost(*ticket_count));
            let prizes = terms.iter_escrowed_amounts(rules, 0);
            Vec::from_iter(prizes.chain([revenue, (AssetId::COIN, deposit.0.into())]))
        });
        let table_amounts = self.market.tables.iter_records().flat_map(|(_, table)| {
            Vec::from_iter(table.iter_stock().filter_map(|(prize, count)| {
                let TablePrize::Amount { asset, amount } = prize else { return None };
                Some((asset, u128::from(amount.0) * u128::from(count)))
            }))
        });
        let offer_amounts = (self.market.offers.iter_records())
            .map(|(_, offer)| (offer.terms.asset, offer.compute_escrow()));
        draw_amounts.chain(table_amounts).chain(offer_amounts)
    }

    /// `table_items` are the items whose owner is a table.
    pub(crate) fn check_market(
        &self,
        mut table_items: BTreeSet<(ItemId, TableId)>,
    ) -> Result<(), InvariantError> {
        self.check_holdings()?;
        self.check_supplies()?;
        let mut pending_counts = BTreeMap::<TableId, u64>::new();
        for (play, index) in self.iter_pending_plays().zip(0..) {
            let count = pending_counts.entry(play.table).or_default();
            let is_valid = play.first_position == *count
                && (1..=MAX_PLAY_COUNT).contains(&play.count)
                && self.load_table(play.table).is_ok();
            require_valid("pending play", index, is_valid)?;
            self.check_account("recipient", play.recipient)?;
            *count += u64::from(play.count);
        }
        for (index, table) in self.market.tables.iter_records() {
            let id = TableId(index);
            self.check_account("creator", table.creator)?;
            let has_items = table.iter_stock().all(|(prize, _)| match prize {
                TablePrize::Item(item) => table_items.remove(&(item, id)),
                _ => true,
            });
            let has_plays = table.pending_count == pending_counts.remove(&id).unwrap_or(0);
            require_valid(
                "prize table",
                index,
                has_items && has_plays && self.is_table_valid(&table),
            )?;
        }
        if let Some(&(item, _)) = table_items.first() {
            return require_valid("escrow of item", item.0, false);
        }
        self.market.offers.iter_records().try_for_each(|(index, offer)| {
            self.check_account("bidder", offer.bidder)?;
            // The item of an offer may have been burned.
            let royalty_ppm = self.find_target_royalty(offer.terms.target).unwrap_or(0);
            let is_valid = offer.terms.check_form().is_ok()
                && (1..=offer.terms.quantity).contains(&offer.remaining_quantity)
                && self.check_commission(offer.terms.commission, royalty_ppm).is_ok();
            require_valid("offer", index, is_valid)
        })
    }

    pub(crate) fn check_listing(&self, id: ItemId, item: &ItemRow) -> Result<(), InvariantError> {
        let Some(listing) = &item.listing else { return Ok(()) };
        let is_valid = item.owner.get_account().is_some_and(|owner| {
            let royalty = self.collections.find_royalty(item.get_edition(), owner);
            self.check_commission(listing.commission, royalty.map_or(0, |(_, ppm)| ppm)).is_ok()
                && self.check_asset(listing.asset).is_ok()
        });
        require_valid("listing of item", id.0, is_valid)
    }

    fn check_holdings(&self) -> Result<(), InvariantError> {
        let entries = &self.market.indices.holdings;
        let record_count = self.market.holdings.get_record_count();
        require_valid("holding", entries.len() as u64, entries.len() as u64 == record_count)?;
        let next_keys = entries.keys().skip(1).chain(entries.keys().take(1));
        for ((key, &index), next_key) in entries.iter().zip(next_keys) {
            self.check_account("holder", key.account)?;
            let holding = self.market.holdings.get_row(index).unwrap_or_default();
            require_valid(
                "holding",
                index,
                key.asset != AssetId::COIN && holding.next_key == *next_key,
            )?;
        }
        Ok(())
    }

    fn check_supplies(&self) -> Result<(), InvariantError> {
        let balances =
            self.market.holdings.iter_rows().map(|(_, row)| (row.key.asset, row.balance.0.into()));
        let mut totals = BTreeMap::<AssetId, u128>::new();
        for (asset, amount) in balances.chain(self.iter_escrows()) {
            let total = totals.entry(asset).or_default();
            *total = total.saturating_add(amount);
        }
        totals.remove(&AssetId::COIN);
        for id in (1..=self.market.assets.get_record_count() as u32).map(AssetId) {
            let is_valid = self.load_asset(id).is_ok_and(|asset| {
                asset.terms.check_form().is_ok()
                    && totals.remove(&id).unwrap_or(0) == asset.supply.0.into()
                    && self.accounts.check_existence(asset.issuer).is_ok()
                    && self.check_issuance(asset.issuer, PrizeSource::Asset(id), 0).is_ok()
            });
            require_valid("asset", id.0.into(), is_valid)?;
        }
        totals.keys().try_for_each(|id| require_valid("asset", id.0.into(), false))
    }

    fn is_table_valid(&self, table: &PrizeTable) -> bool {
        let is_closed = table.status == TableStatus::Closed;
        let stocked_outcomes = match table.terms.kind {
            TableKind::Series if !is_closed => &table.terms.outcomes[..],
            _ => &[],
        };
        let mut counts = table.remaining_counts.iter().zip(stocked_outcomes);
        table.terms.check_form().is_ok()
            && table.remaining_counts.len() == stocked_outcomes.len()
            && counts.all(|(&count, outcome)| count <= outcome.weight)
            && table.has_stock(0)
            && !(is_closed && table.pending_count > 0)
            && table.terms.list_sources().into_iter().all(|(source, _)| {
                matches!((table.terms.kind, source), (TableKind::Series, PrizeSource::Asset(_)))
                    || self.check_issuance(table.creator, source, 0).is_ok()
            })
    }
}
