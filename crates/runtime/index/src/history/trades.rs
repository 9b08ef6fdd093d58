//! The changes of each item's owner.

use dervanta_ledger::{Sale, TraceEvent};
use dervanta_types::encoding::decode;
use dervanta_types::marketplace::{TradeEntry, TradeKind};
use dervanta_types::*;
use serde::{Deserialize, Serialize};

use super::keys::{List, Position};
use super::reader::{EventPage, StateReader, collect_page};
use super::writer::BlockWriter;

/// A trade is stored as its previous owner, its new owner and this.
#[derive(Serialize, Deserialize)]
pub(super) enum TradeCause {
    Sale { transaction_index: u32, price: Amount, royalty: Amount },
    Transfer { transaction_index: u32 },
    Prize(DrawId),
    MarketSale { transaction_index: u32, payment: SalePayment },
    PlayPrize,
}

impl BlockWriter {
    pub(super) fn add_trades(&mut self, transaction_index: u32, events: &[TraceEvent]) {
        for event in events {
            match *event {
                TraceEvent::Operation {
                    signer,
                    operation: Operation::TransferItem { item, recipient },
                    ..
                } => {
                    self.add_trade(
                        item,
                        [signer, recipient],
                        TradeCause::Transfer { transaction_index },
                    );
                }
                TraceEvent::Sale(Sale { item, seller, buyer, payment, .. }) => {
                    let cause = match payment {
                        SalePayment {
                            asset: AssetId::COIN,
                            price,
                            royalty,
                            commission: Amount(0),
                        } => TradeCause::Sale { transaction_index, price, royalty },
                        _ => TradeCause::MarketSale { transaction_index, payment },
                    };
                    self.add_trade(item, [seller, buyer], cause);
                }
                _ => {}
            }
        }
    }

    pub(super) fn add_play_prizes(&mut self, events: &[TraceEvent]) {
        for event in events {
            let TraceEvent::Play { creator, settled } = event else { continue };
            for result in &settled.results {
                if let Some(Prize::Item(item)) = result.prize {
                    self.add_trade(item, [*creator, settled.play.recipient], TradeCause::PlayPrize);
                }
            }
        }
    }

    pub(super) fn add_trade(&mut self, item: ItemId, owners: [AccountId; 2], cause: TradeCause) {
        self.insert_value(List::Trades(item), self.trade_count, &(owners, cause));
        self.trade_count += 1;
    }
}

impl StateReader<'_> {
    pub fn list_trades(
        &self,
        item: ItemId,
        start: Option<Position>,
        limit: usize,
    ) -> EventPage<TradeEntry> {
        collect_page(
            self.scan_backwards(List::Trades(item), start),
            limit,
            |Position { height, .. }, value| {
                let ([previous_owner, owner], cause): ([AccountId; 2], _) = decode(value)?;
                let (kind, transaction_index, amounts, draw) = match cause {
                    TradeCause::Sale { transaction_index, price, royalty } => {
                        (TradeKind::Sale, Some(transaction_index), Some((price, royalty)), None)
                    }
                    TradeCause::Transfer { transaction_index } => {
                        (TradeKind::Transfer, Some(transaction_index), None, None)
                    }
                    TradeCause::Prize(draw) => (TradeKind::Prize, None, None, Some(draw)),
                    TradeCause::MarketSale { transaction_index, .. } => {
                        (TradeKind::MarketSale, Some(transaction_index), None, None)
                    }
                    TradeCause::PlayPrize => (TradeKind::PlayPrize, None, None, None),
                };
                let transaction =
                    transaction_index.map(|index| self.load_transaction(height, index));
                let (price, royalty) = amounts.unzip();
                Ok(TradeEntry {
                    height,
                    timestamp_ms: self.describe_state(height)?.timestamp_ms,
                    kind,
                    previous_owner,
                    owner,
                    price,
                    royalty,
                    payment: match cause {
                        TradeCause::MarketSale { payment, .. } => Some(payment),
                        _ => None,
                    },
                    draw,
                    transaction_id: transaction.transpose()?.map(|transaction| transaction.id),
                })
            },
        )
    }
}
