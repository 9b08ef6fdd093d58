//! The operations on prize tables. Each secures all that the settlement of its plays will need.

use std::sync::Arc;

use dervanta_types::*;

use super::sales::check_payment;
use crate::Ledger;
use crate::balances::Counterparty;
use crate::execution::BlockScope;
use crate::market::iter_edition_outcomes;
use crate::tree::MAX_LEAF_COUNT;

/// A block pays for fewer than 2^32 bytes of items, so with this many IDs left its plays get theirs.
const RESERVED_ITEM_ID_COUNT: u64 = 1 << u32::BITS;

impl Ledger {
    pub(super) fn create_table(
        &mut self,
        creator: AccountId,
        terms: &TableTerms,
    ) -> Result<TableId, Failure> {
        let id = TableId(self.market.tables.push_record(PrizeTable::new(creator, terms.clone()))?);
        self.check_asset(terms.asset)?;
        // Otherwise the first player would pay for it.
        self.open_holding(creator, terms.asset);
        match terms.kind {
            TableKind::Series => (terms.outcomes.iter())
                .try_for_each(|&outcome| self.stock_outcome(creator, id, outcome))?,
            TableKind::FixedOdds => (terms.list_sources().into_iter())
                .try_for_each(|(source, _)| self.check_issuance(creator, source, 0))?,
        }
        let table = self.load_table(id)?;
        self.market.indices.edition_outcomes.extend(iter_edition_outcomes(id, &table));
        Ok(id)
    }

    pub(super) fn buy_plays(
        &mut self,
        scope: &mut BlockScope,
        player: AccountId,
        request: PlayRequest,
    ) -> Result<Created, Failure> {
        let PlayRequest { table: id, count, asset, total, recipient, min_stock } = request;
        let table = self.load_table(id)?;
        let PrizeTable { creator, ref terms, pending_count: first_position, .. } = *table;
        check_status(&table)?;
        if !table.has_stock(count) {
            return Err(Failure::SoldOut);
        }
        let version = scope.context.version;
        if min_stock.is_some_and(|stock| stock.sum_stock(&table, version) < stock.count.into()) {
            return Err(Failure::StockBelowMinimum);
        }
        let multiply_count = |value: u64| u128::from(value) * u128::from(count);
        check_payment((asset, total), (terms.asset, multiply_count(terms.price.0)))?;
        self.accounts.check_existence(recipient)?;
        self.transfer_asset([player, creator], asset, total, BalanceCause::PlayPurchase)?;
        for (source, max_unit_count) in terms.list_sources() {
            if terms.kind == TableKind::FixedOdds {
                self.reserve_supply(creator, source, multiply_count(max_unit_count))?;
            }
            if let PrizeSource::Asset(asset) = source {
                self.open_holding(recipient, asset);
            }
        }
        if self.items.get_record_count() + RESERVED_ITEM_ID_COUNT > MAX_LEAF_COUNT {
            return Err(Failure::CapacityExceeded);
        }
        scope.meter.state_bytes += terms.measure_editions(count.into());
        self.market.tables.edit_record(id.0, |table| table.pending_count += u64::from(count));
        let play = PendingPlay { table: id, recipient, first_position, count };
        Ok(Created::Plays { play_index: self.market.pending_plays.push_record(play)? as u32 })
    }

    pub(super) fn close_table(&mut self, sender: AccountId, id: TableId) -> Result<(), Failure> {
        let table = self.load_table(id)?;
        if table.creator != sender {
            return Err(Failure::NotTableCreator);
        }
        check_status(&table)?;
        self.market.tables.edit_record(id.0, |table| table.status = TableStatus::Closing);
        self.market.indices.closing_tables.insert(id);
        Ok(())
    }

    pub(super) fn load_table(&self, id: TableId) -> Result<Arc<PrizeTable>, Failure> {
        self.market.tables.get_record(id.0).ok_or(Failure::UnknownTable)
    }

    /// Escrows or reserves all prizes of one `outcome` of the series `id`.
    fn stock_outcome(
        &mut self,
        creator: AccountId,
        id: TableId,
        TableOutcome { weight, prize }: TableOutcome,
    ) -> Result<(), Failure> {
        match prize {
            TablePrize::Nothing => Ok(()),
            TablePrize::Amount { asset, amount } => {
                self.check_asset(asset)?;
                let cost = u128::from(amount.0) * u128::from(weight);
                self.debit_cost(
                    creator,
                    asset,
                    cost,
                    BalanceCause::TableEscrow,
                    Counterparty::Table(id),
                )
            }
            TablePrize::Item(item) => self.transfer_item(item, creator, Owner::Table(id)),
            TablePrize::Edition(collection) => {
                self.reserve_supply(creator, PrizeSource::Collection(collection), weight.into())
            }
        }
    }
}

fn check_status(table: &PrizeTable) -> Result<(), Failure> {
    (table.status == TableStatus::Open).then_some(()).ok_or(Failure::TableNotOpen)
}
