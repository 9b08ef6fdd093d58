//! Prize tables and their plays.

use std::collections::VecDeque;

use dervanta_types::*;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::Studio;
use crate::Request;
use crate::workload::Workload;

/// Above this number of tables on sale, the oldest is closed, with any stock that it has.
const MAX_OPEN_COUNT: usize = 8;
const MAX_PURCHASE_LENGTH: u32 = 4;

struct TableOnSale {
    id: TableId,
    creator: AccountId,
    price: AssetAmount,
    /// The stock of a series minus the plays requested so far, final or not.
    unreserved_count: u32,
}

#[derive(Default)]
pub(super) struct TablePool {
    on_sale: VecDeque<TableOnSale>,
    /// The tables that get no further play.
    closable: VecDeque<TableOnSale>,
}

impl TablePool {
    pub fn add_table(&mut self, id: TableId, table: &PrizeTable) {
        let unreserved_count = match table.terms.kind {
            TableKind::Series => table.remaining_counts.iter().sum(),
            TableKind::FixedOdds => u32::MAX,
        };
        let price = AssetAmount { asset: table.terms.asset, amount: table.terms.price };
        self.on_sale.push_back(TableOnSale { id, creator: table.creator, price, unreserved_count });
        if self.on_sale.len() > MAX_OPEN_COUNT {
            self.closable.extend(self.on_sale.pop_front());
        }
    }

    /// Leaves the newest closable table open, since its last plays may be in flight.
    pub fn take_closure(&mut self) -> Option<Request> {
        self.closable.get(1)?;
        let TableOnSale { id, creator, .. } = self.closable.pop_front()?;
        Some(Request::new(creator, MarketOperation::CloseTable { table: id }.into()))
    }

    /// Returns plays of a random table, unless that has another creator than a given `creator`.
    pub fn reserve_plays(
        &mut self,
        rng: &mut ChaCha8Rng,
        creator: Option<AccountId>,
        recipient: AccountId,
    ) -> Option<PlayRequest> {
        let index = rng.random_range(0..=self.on_sale.len().checked_sub(1)?);
        let table = &mut self.on_sale[index];
        if creator.is_some_and(|creator| creator != table.creator) {
            return None;
        }
        let count = rng.random_range(1..=MAX_PURCHASE_LENGTH).min(table.unreserved_count);
        let (asset, total) = (table.price.asset, Amount(table.price.amount.0 * u64::from(count)));
        let min_stock = rng.random_bool(0.02).then_some(MinStock { outcome_index: 0, count: 1 });
        let request = PlayRequest { table: table.id, count, asset, total, recipient, min_stock };
        table.unreserved_count -= count;
        if table.unreserved_count == 0 {
            self.closable.extend(self.on_sale.remove(index));
        }
        Some(request)
    }
}

impl Workload {
    /// Returns a table of the studio, or a series with an item of another account.
    pub(super) fn create_table(&mut self, studio: Studio) -> Request {
        let item = self.rng.random_bool(0.2).then(|| self.items.take_unlisted(&mut self.rng));
        let item = item.flatten();
        let (top_prize, prize_asset) = match item {
            Some(item) => (TablePrize::Item(item.id), AssetId::COIN),
            None => (TablePrize::Edition(studio.collection), studio.currency),
        };
        let amount_prize = TablePrize::Amount { asset: prize_asset, amount: self.sample_amount() };
        let outcomes = [(1, top_prize), (4, amount_prize), (20, TablePrize::Nothing)];
        let is_series = item.is_some() || self.rng.random();
        let creation = MarketOperation::CreateTable(TableTerms {
            name: format!("Table {}", self.rng.random::<u16>()),
            kind: if is_series { TableKind::Series } else { TableKind::FixedOdds },
            asset: self.sample_asset(studio),
            price: Amount(self.rng.random_range(1..=10)),
            outcomes: outcomes.map(|(weight, prize)| TableOutcome { weight, prize }).into(),
        });
        match item {
            Some(item) => item.create_request(creation.into()),
            None => Request::new(studio.account, creation.into()),
        }
    }

    /// One purchase in ten is a gift.
    pub(super) fn buy_plays(&mut self) -> Option<Request> {
        let other = self.accounts.sample_account(&mut self.rng);
        let plays = self.market.tables.reserve_plays(&mut self.rng, None, other)?;
        let player = self.sample_payer(plays.asset);
        let recipient = if self.rng.random_bool(0.1) { other } else { player };
        Some(Request::new(player, MarketOperation::Play(PlayRequest { recipient, ..plays }).into()))
    }
}
