//! The creation and the closure of prize tables.

use std::sync::Arc;

use dervanta_types::Failure::*;
use dervanta_types::*;

use crate::replay::model::Model;
use crate::replay::operations::require;

impl Model {
    pub(super) fn create_table(
        &mut self,
        creator: AccountId,
        terms: &TableTerms,
    ) -> Result<Created, Failure> {
        self.check_asset(terms.asset)?;
        let id = TableId(self.market.tables.get_records().len() as u64);
        let is_series = terms.kind == TableKind::Series;
        for &TableOutcome { weight, prize } in &terms.outcomes {
            let stock_count = if is_series { u128::from(weight) } else { 0 };
            match prize {
                TablePrize::Nothing => {}
                TablePrize::Amount { asset, amount } if is_series => {
                    self.check_asset(asset)?;
                    self.debit_asset(creator, asset, u128::from(amount.0) * stock_count)?;
                }
                TablePrize::Amount { asset, .. } => {
                    self.check_mint(creator, PrizeSource::Asset(asset), 0)?;
                }
                TablePrize::Item(item) => {
                    self.get_owned_item(creator, item)?;
                    self.escrow_item(item, Owner::Table(id));
                }
                TablePrize::Edition(collection) => {
                    self.reserve_supply(creator, PrizeSource::Collection(collection), stock_count)?;
                }
            }
        }
        self.add_holding(creator, terms.asset);
        let weights = terms.outcomes.iter().map(|outcome| outcome.weight);
        self.market.tables.push_record(PrizeTable {
            creator,
            terms: Arc::new(terms.clone()),
            status: TableStatus::Open,
            remaining_counts: weights.filter(|_| is_series).collect(),
            settled_count: 0,
            pending_count: 0,
            previous_beacon: None,
        });
        Ok(Created::Table(id))
    }

    pub(super) fn close_table(&mut self, sender: AccountId, id: TableId) -> Result<(), Failure> {
        let table = self.market.tables.get_record(id.to_index()).ok_or(UnknownTable)?;
        require(table.creator == sender, NotTableCreator)?;
        require(table.status == TableStatus::Open, TableNotOpen)?;
        self.market.tables.edit_record(id.to_index()).status = TableStatus::Closing;
        Ok(())
    }

    /// Returns the ascending indices of the tables that the last block began to close.
    pub(in crate::replay) fn list_closing_tables(&self) -> Vec<usize> {
        let tables = &self.market.tables;
        let is_closing =
            |&index: &usize| tables.get_records()[index].status == TableStatus::Closing;
        tables.iter_last_changes().filter(is_closing).collect()
    }

    pub(in crate::replay) fn return_stock(&mut self, table_index: usize) {
        let table = self.market.tables.edit_record(table_index);
        table.status = TableStatus::Closed;
        let (creator, terms) = (table.creator, table.terms.clone());
        let counts = std::mem::take(&mut table.remaining_counts);
        for (outcome, count) in terms.outcomes.iter().zip(counts).filter(|(_, count)| *count > 0) {
            match outcome.prize {
                TablePrize::Nothing => {}
                TablePrize::Amount { asset, amount } => {
                    self.credit_asset(creator, asset, amount.0 * u64::from(count));
                }
                TablePrize::Item(item) => self.move_item(item, creator, creator),
                TablePrize::Edition(collection) => {
                    self.release_supply(PrizeSource::Collection(collection), count.into());
                }
            }
        }
    }
}
