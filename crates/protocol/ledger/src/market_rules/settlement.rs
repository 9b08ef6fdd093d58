//! The settlement of the previous block's plays. It cannot fail, and it never waits.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_types::*;

use crate::balances::Counterparty;
use crate::market::{iter_edition_outcomes, list_reservations};
use crate::{Ledger, TraceEvent};

impl Ledger {
    /// Pays the prizes of the pending plays, and then returns those of the closing tables.
    pub(crate) fn settle_plays(&mut self, randomness: &Hash) {
        let plays = std::mem::take(&mut self.market.pending_plays);
        self.market.settled_plays = Default::default();
        let mut tables = BTreeMap::new();
        for (_, play) in plays.iter_records() {
            let (table, sampler) = tables
                .entry(play.table)
                .or_insert_with(|| self.start_settlement(randomness, play.table));
            let results = (sampler.iter_outcomes(&play))
                .map(|outcome_index| {
                    let prize = self.award_prize(&play, table, outcome_index.into());
                    PlayResult { outcome_index, prize }
                })
                .collect();
            let settled = SettledPlay { play: *play, results };
            self.record_event(|| TraceEvent::Play {
                creator: table.creator,
                settled: settled.clone(),
            });
            self.market.settled_plays.push_record(settled).expect("each pending play has an index");
        }
        for (id, (table, _)) in tables {
            self.market.tables.edit_row(id.0, |row| *row = Some(Arc::new(table)));
        }
        for id in std::mem::take(&mut self.market.indices.closing_tables) {
            self.return_stock(id);
        }
    }

    /// Returns the table `id` without its pending plays, and the sampler that decides those.
    fn start_settlement(&mut self, randomness: &Hash, id: TableId) -> (PrizeTable, PlaySampler) {
        let mut table = Arc::unwrap_or_clone(self.load_table(id).expect("no table is removed"));
        let sampler = PlaySampler::new(randomness, id, &table).expect("the stock covers each play");
        if table.terms.kind == TableKind::FixedOdds {
            for (source, unit_count) in list_reservations(&table) {
                self.release_supply(source, unit_count);
            }
        }
        table.settled_count += std::mem::take(&mut table.pending_count);
        table.previous_beacon = None;
        (table, sampler)
    }

    fn award_prize(
        &mut self,
        play: &PendingPlay,
        table: &mut PrizeTable,
        outcome_index: usize,
    ) -> Option<Prize> {
        let is_series = table.terms.kind == TableKind::Series;
        if is_series {
            table.remaining_counts[outcome_index] -= 1;
        }
        match table.terms.outcomes[outcome_index].prize {
            TablePrize::Nothing => None,
            TablePrize::Amount { asset, amount } => {
                if !is_series {
                    self.change_supply(asset, amount, u64::strict_add);
                }
                let source = Counterparty::Table(play.table);
                self.credit_asset(play.recipient, asset, amount, BalanceCause::PlayPrize, source);
                Some(Prize::from_amount(asset, amount))
            }
            TablePrize::Item(item) => {
                self.release_prize(item, table.creator, play.recipient);
                Some(Prize::Item(item))
            }
            TablePrize::Edition(collection) => {
                if is_series {
                    self.release_supply(PrizeSource::Collection(collection), 1);
                    if table.remaining_counts[outcome_index] == 0 {
                        let entry = (collection, play.table, outcome_index);
                        self.market.indices.edition_outcomes.remove(&entry);
                    }
                }
                let item = self.append_editions(collection, 1, play.recipient);
                Some(Prize::Item(item.expect("the play has reserved an ID")))
            }
        }
    }

    fn return_stock(&mut self, id: TableId) {
        let table = self.load_table(id).expect("no table is removed");
        for entry in iter_edition_outcomes(id, &table) {
            self.market.indices.edition_outcomes.remove(&entry);
        }
        for (prize, count) in table.iter_stock() {
            match prize {
                TablePrize::Nothing => {}
                TablePrize::Amount { asset, amount } => {
                    let total = u128::from(amount.0) * u128::from(count);
                    let (cause, escrow) = (BalanceCause::TableEscrow, Counterparty::Table(id));
                    self.credit_escrow(table.creator, asset, total, cause, escrow);
                }
                TablePrize::Item(item) => self.release_prize(item, table.creator, table.creator),
                TablePrize::Edition(collection) => {
                    self.release_supply(PrizeSource::Collection(collection), count.into());
                }
            }
        }
        self.market.tables.edit_record(id.0, |table| {
            (table.status, table.remaining_counts) = (TableStatus::Closed, Vec::new());
        });
    }
}
