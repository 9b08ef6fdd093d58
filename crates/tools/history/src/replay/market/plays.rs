//! The sale and the settlement of plays.

use std::collections::{BTreeMap, HashMap};

use dervanta_types::Failure::*;
use dervanta_types::*;

use super::outcomes::compute_outcomes;
use crate::replay::model::Model;
use crate::replay::operations::require;
use crate::replay::sizes::measure_item;

impl Model {
    pub(super) fn sell_plays(
        &mut self,
        player: AccountId,
        request: PlayRequest,
    ) -> Result<Created, Failure> {
        let PlayRequest { table: id, count, asset, total, recipient, min_stock } = request;
        let table = self.market.tables.get_record(id.to_index()).ok_or(UnknownTable)?;
        require(table.status == TableStatus::Open, TableNotOpen)?;
        let stock_count: u64 = table.remaining_counts.iter().copied().map(u64::from).sum();
        let has_stock = table.pending_count + u64::from(count) <= stock_count;
        require(has_stock || table.terms.kind == TableKind::FixedOdds, SoldOut)?;
        if let Some(MinStock { outcome_index, count }) = min_stock {
            let stock_count = sum_required_stock(table, outcome_index.into(), self.version);
            require(stock_count >= count.into(), StockBelowMinimum)?;
        }
        let (creator, terms, first_position) =
            (table.creator, table.terms.clone(), table.pending_count);
        require(asset == terms.asset, AssetMismatch)?;
        require(u128::from(terms.price.0) * u128::from(count) == total.0.into(), PriceMismatch)?;
        self.check_account(recipient)?;
        self.debit_asset(player, asset, total.0.into())?;
        self.credit_asset(creator, asset, total.0);
        for (source, largest_prize) in list_play_reservations(&terms) {
            self.reserve_supply(creator, source, u128::from(largest_prize) * u128::from(count))?;
        }
        for outcome in &terms.outcomes {
            if let TablePrize::Amount { asset, .. } = outcome.prize {
                self.add_holding(recipient, asset);
            }
        }
        self.add_metered_bytes(measure_pending_plays(&terms, count));
        self.market.tables.edit_record(id.to_index()).pending_count += u64::from(count);
        let plays = &mut self.market.plays.pending;
        plays.push(PendingPlay { table: id, recipient, first_position, count });
        Ok(Created::Plays { play_index: plays.len() as u32 - 1 })
    }

    pub(in crate::replay) fn settle_plays(&mut self) {
        let (mut outcomes_by_table, mut settled_plays) = (HashMap::new(), Vec::new());
        for play in std::mem::take(&mut self.market.plays.pending) {
            let table = self.market.tables.edit_record(play.table.to_index());
            let outcomes = (outcomes_by_table.entry(play.table))
                .or_insert_with(|| compute_outcomes(&self.randomness, play.table, table));
            table.pending_count -= u64::from(play.count);
            table.settled_count += u64::from(play.count);
            let terms = table.terms.clone();
            self.state_bytes -= measure_pending_plays(&terms, play.count);
            for (source, largest_prize) in list_play_reservations(&terms) {
                self.release_supply(source, largest_prize * u64::from(play.count));
            }
            let results = (outcomes[play.first_position as usize..][..play.count as usize].iter())
                .map(|&outcome_index| PlayResult {
                    outcome_index,
                    prize: self.pay_prize(play, outcome_index.into()),
                })
                .collect();
            settled_plays.push(SettledPlay { play, results });
        }
        self.market.plays.settled = settled_plays;
    }

    fn pay_prize(&mut self, play: PendingPlay, outcome_index: usize) -> Option<Prize> {
        let table = self.market.tables.edit_record(play.table.to_index());
        let (creator, is_series) = (table.creator, table.terms.kind == TableKind::Series);
        if is_series {
            table.remaining_counts[outcome_index] -= 1;
        }
        Some(match table.terms.outcomes[outcome_index].prize {
            TablePrize::Nothing => return None,
            TablePrize::Amount { asset, amount } => {
                if is_series {
                    self.credit_asset(play.recipient, asset, amount.0);
                } else {
                    self.mint_units(play.recipient, asset, amount.0);
                }
                Prize::from_amount(asset, amount)
            }
            TablePrize::Item(item) => {
                self.move_item(item, creator, play.recipient);
                Prize::Item(item)
            }
            TablePrize::Edition(collection) => {
                self.release_supply(PrizeSource::Collection(collection), is_series.into());
                self.state_bytes += measure_item("");
                Prize::Item(self.mint_edition(collection, play.recipient))
            }
        })
    }
}

/// Returns what each pending play reserves: with fixed odds, the largest prize of each source.
fn list_play_reservations(terms: &TableTerms) -> BTreeMap<PrizeSource, u64> {
    let mut largest_prizes = BTreeMap::new();
    for outcome in terms.outcomes.iter().filter(|_| terms.kind == TableKind::FixedOdds) {
        let (source, count) = match outcome.prize {
            TablePrize::Amount { asset, amount } => (PrizeSource::Asset(asset), amount.0),
            TablePrize::Edition(collection) => (PrizeSource::Collection(collection), 1),
            TablePrize::Nothing | TablePrize::Item(_) => continue,
        };
        let largest_prize = largest_prizes.entry(source).or_default();
        *largest_prize = count.max(*largest_prize);
    }
    largest_prizes
}

fn measure_pending_plays(terms: &TableTerms, count: u32) -> u64 {
    let can_mint = terms.outcomes.iter().any(|entry| matches!(entry.prize, TablePrize::Edition(_)));
    if can_mint { measure_item("") * u64::from(count) } else { 0 }
}

/// Returns the stock that `min_stock` with `outcome_index` names in a block of `version`.
fn sum_required_stock(table: &PrizeTable, outcome_index: usize, version: u32) -> u64 {
    if outcome_index < 128 || version < 5 {
        return table.remaining_counts.get(outcome_index).map_or(0, |&count| count.into());
    }
    let Some(named) = table.terms.outcomes.get(outcome_index - 128) else { return 0 };
    (table.terms.outcomes.iter().zip(&table.remaining_counts))
        .filter(|(outcome, _)| outcome.weight == named.weight)
        .map(|(outcome, &count)| u64::from(count) * u64::from(outcome.prize != TablePrize::Nothing))
        .sum()
}
