//! Changes of draws, their prizes, and each account's tickets with their results.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use dervanta_ledger::{Ledger, TraceEvent};
use dervanta_types::encoding::decode;
use dervanta_types::marketplace::*;
use dervanta_types::*;
use serde::{Deserialize, Serialize};

use super::error::{HistoryError, HistoryResult};
use super::keys::{FIRST_TRANSACTION_SLOT, List, Position};
use super::prizes::StoredPrize;
use super::reader::{EventPage, HistoryReader, collect_page};
use super::trades::TradeCause;
use super::writer::BlockWriter;

/// The value of [`List::Tickets`]. Under protocol version 1 it is empty, and the slot is the
/// transaction's.
#[derive(Serialize, Deserialize)]
struct StoredPurchase {
    transaction_index: u32,
    draw: DrawId,
    first_ticket: u32,
    ticket_count: u32,
}

/// One account's winning tickets in one draw, with their prizes.
type Wins = Vec<(u32, Prize)>;

/// [`Wins`] by ticket, and by their index among them.
struct TicketWins(BTreeMap<(u32, usize), Prize>);

impl TicketWins {
    fn new(wins: Wins) -> Self {
        let wins = wins.into_iter().enumerate();
        Self(wins.map(|(index, (ticket, prize))| ((ticket, index), prize)).collect())
    }

    /// Returns the prizes of `tickets` in the order of [`Wins`].
    fn list_prizes(&self, tickets: Range<u32>) -> impl Iterator<Item = Prize> {
        let mut wins = Vec::from_iter(self.0.range((tickets.start, 0)..(tickets.end, 0)));
        wins.sort_unstable_by_key(|((_, index), _)| *index);
        wins.into_iter().map(|(_, prize)| *prize)
    }
}

pub(super) fn iter_wins(draw: &Draw) -> impl Iterator<Item = (Winner, Prize)> {
    let winners = match &draw.status {
        DrawStatus::Settled { winners, .. } => &winners[..],
        _ => &[],
    };
    let wins = winners.iter().copied().zip(draw.iter_awarded_prizes());
    wins.filter(|(winner, _)| winner.ticket < draw.ticket_count)
}

fn describe_purchase(
    transaction_index: u32,
    operation: &Operation,
    outcome: Outcome,
) -> Option<StoredPurchase> {
    let Outcome::Applied(Created::Tickets { first_ticket }) = outcome else { return None };
    let (draw, ticket_count) = operation.get_purchase()?;
    Some(StoredPurchase { transaction_index, draw, first_ticket, ticket_count })
}

impl BlockWriter {
    pub(super) fn add_purchases(&mut self, transaction_index: u32, events: &[TraceEvent]) {
        for event in events {
            if let TraceEvent::Operation { signer, operation, created } = event
                && let Some(purchase) =
                    describe_purchase(transaction_index, operation, Outcome::Applied(*created))
            {
                self.insert_value(List::Tickets(*signer), self.purchase_count, &purchase);
                self.purchase_count += 1;
            }
        }
    }

    /// Adds what `results` report about draws. `ledger` is the state after their block.
    pub(super) fn add_draws(&mut self, results: &BlockResults, ledger: &Ledger) {
        let purchases = BTreeMap::from_iter(
            results.settled_draws.iter().map(|settled| (settled.draw, &settled.purchases)),
        );
        self.add_prizes(
            results.finished_draws.iter().filter(|record| purchases.contains_key(&record.draw_id)),
        );
        results.finished_draws.iter().for_each(|record| self.add_draw_end(record));
        for (change, slot) in results.draw_changes.iter().zip(0..) {
            let creator = ledger.get_draw(change.draw).map(|draw| draw.creator);
            let is_end =
                matches!(change.status, DrawStatus::Settled { .. } | DrawStatus::Refunded { .. });
            let purchases =
                purchases.get(&change.draw).filter(|_| is_end).into_iter().copied().flatten();
            let mut accounts =
                Vec::from_iter(purchases.map(|purchase| purchase.buyer).chain(creator));
            accounts.sort_unstable();
            accounts.dedup();
            accounts
                .into_iter()
                .for_each(|account| self.insert_value(List::Draws(account), slot, &()));
            self.insert_value(List::DrawChanges, slot, change);
        }
    }

    /// Adds the prizes of the draws that the block settled to their winners' histories.
    pub(super) fn add_prizes<'a>(&mut self, records: impl Iterator<Item = &'a DrawRecord>) {
        let wins =
            records.flat_map(|record| iter_wins(&record.draw).map(|win| (record.draw_id, win)));
        for ((draw, (Winner { ticket, account }, prize)), slot) in wins.zip(0..) {
            self.insert_value(
                List::Events,
                slot,
                &StoredPrize { height: self.height, draw, ticket, prize },
            );
            self.insert_value(List::History(account), slot, &());
        }
    }

    fn add_draw_end(&mut self, DrawRecord { draw_id, draw }: &DrawRecord) {
        let mut wins = BTreeMap::<_, Wins>::new();
        for (Winner { ticket, account }, prize) in iter_wins(draw) {
            wins.entry(account).or_default().push((ticket, prize));
            // A draw with a hash chain moved its items under protocol version 1.
            if let (Prize::Item(item), TicketListFormat::Tree) = (prize, draw.ticket_list_format) {
                self.add_trade(item, [draw.creator, account], TradeCause::Prize(*draw_id));
            }
        }
        wins.iter()
            .for_each(|(&account, wins)| self.insert_at_end(List::Wins(*draw_id, account), wins));
        self.insert_at_end(List::DrawEnd(*draw_id), &DrawStage::from(&draw.status));
    }
}

impl HistoryReader<'_> {
    /// `ledger` supplies the draws of protocol version 1 that no block has reported yet.
    pub fn list_tickets(
        &self,
        ledger: &Ledger,
        buyer: AccountId,
        start: Option<Position>,
        limit: usize,
    ) -> EventPage<TicketEntry> {
        let mut draw_results = BTreeMap::new();
        collect_page(self.scan_backwards(List::Tickets(buyer), start), limit, |position, value| {
            let StoredPurchase { transaction_index, draw, first_ticket, ticket_count } =
                self.decode_purchase(position, value)?;
            let (result, wins) = &*match draw_results.entry((draw, value.is_empty())) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let (result, wins) = match self.find_result(draw, buyer, position)? {
                        (TicketResult::Open, _) if value.is_empty() => {
                            find_version1_result(ledger, draw)
                        }
                        result => result,
                    };
                    entry.insert((result, TicketWins::new(wins)))
                }
            };
            let mut entry = TicketEntry {
                draw,
                first_ticket,
                ticket_count,
                height: position.height,
                transaction_id: self.load_transaction(position.height, transaction_index)?.id,
                result: *result,
                prize_count: 0,
                won_coins: Amount(0),
                won_items: Vec::new(),
                won_assets: Vec::new(),
            };
            for prize in wins.list_prizes(first_ticket..first_ticket + ticket_count) {
                (entry.result, entry.prize_count) = (TicketResult::Won, entry.prize_count + 1);
                match prize {
                    Prize::Coins(amount) => entry.won_coins.0 += amount.0,
                    Prize::Item(item) => entry.won_items.push(item),
                    Prize::Asset { asset, amount } => {
                        match entry.won_assets.iter_mut().rfind(|total| total.asset == asset) {
                            Some(total) => total.amount.0 += amount.0,
                            None => entry.won_assets.push(AssetAmount { asset, amount }),
                        }
                    }
                }
            }
            Ok(entry)
        })
    }

    fn decode_purchase(&self, position: Position, value: &[u8]) -> HistoryResult<StoredPurchase> {
        let Some(index) = position.slot.checked_sub(FIRST_TRANSACTION_SLOT) else {
            return Ok(decode(value)?);
        };
        let TransactionEntry { operation, outcome, .. } =
            self.load_transaction(position.height, index)?;
        describe_purchase(index, &operation, outcome)
            .ok_or_else(|| HistoryError::Inconsistent(format!("{position:?} is not a purchase")))
    }

    /// Returns the result of a ticket without a prize, and the wins of `buyer`, who bought at `start`.
    fn find_result(
        &self,
        draw: DrawId,
        buyer: AccountId,
        start: Position,
    ) -> HistoryResult<(TicketResult, Wins)> {
        let Some((end, stage)) = self.find_next_entry(List::DrawEnd(draw), start)? else {
            return Ok((TicketResult::Open, Wins::new()));
        };
        let result = match decode(&stage)? {
            DrawStage::Settled => TicketResult::Lost,
            _ => TicketResult::Refunded,
        };
        let wins = self.store.find_value(List::Wins(draw, buyer), end)?;
        Ok((result, wins.map(|value| decode(&value)).transpose()?.unwrap_or_default()))
    }
}

fn find_version1_result(ledger: &Ledger, id: DrawId) -> (TicketResult, Wins) {
    match ledger.get_draw(id).filter(Draw::is_finished) {
        Some(draw) => (
            TicketResult::Lost,
            iter_wins(&draw).map(|(winner, prize)| (winner.ticket, prize)).collect(),
        ),
        None => (TicketResult::Open, Wins::new()),
    }
}
