//! The prizes that a block itself returns to the creators of draws and tables.

use std::collections::HashSet;

use dervanta_ledger::{BalanceChange, OwnershipChange, TraceEvent};
use dervanta_types::marketplace::ReturnEntry;
use dervanta_types::*;

use super::draws::iter_wins;
use super::keys::{FIRST_RETURN_SLOT, List};
use super::writer::BlockWriter;
use crate::block::split_trace;

impl BlockWriter {
    /// Adds what leaves an escrow of prizes outside the transactions of `trace`, and has no winner.
    pub(super) fn add_returns(&mut self, results: &BlockResults, trace: &[TraceEvent]) {
        let mut parts = split_trace(trace).filter(|(index, _)| index.is_none()).map(|part| part.1);
        let settlement = parts.next().unwrap_or_default();
        let won_items = collect_won_items(results, settlement);
        let is_won = |event: &TraceEvent| matches!(event, TraceEvent::Ownership(change) if won_items.contains(&change.item));
        let events = settlement.iter().filter(|event| !is_won(event)).chain(parts.flatten());
        let height = self.height;
        let returns = events.filter_map(|event| describe_return(height, event));
        for ((account, entry), slot) in returns.zip(FIRST_RETURN_SLOT..) {
            self.insert_value(List::Events, slot, &entry);
            self.insert_value(List::History(account), slot, &());
        }
    }
}

/// A creator can win its own item, so the recipient does not tell a prize from a return.
fn collect_won_items(results: &BlockResults, settlement: &[TraceEvent]) -> HashSet<ItemId> {
    let draw_prizes = results.finished_draws.iter().flat_map(|record| iter_wins(&record.draw));
    let plays = settlement.iter().flat_map(|event| match event {
        TraceEvent::Play { settled, .. } => &settled.results[..],
        _ => &[],
    });
    (draw_prizes.map(|(_, prize)| prize).chain(plays.filter_map(|result| result.prize)))
        .filter_map(|prize| if let Prize::Item(item) = prize { Some(item) } else { None })
        .collect()
}

/// Returns the recipient and the entry of `event`, if that takes a prize out of an escrow.
fn describe_return(height: Height, event: &TraceEvent) -> Option<(AccountId, ReturnEntry)> {
    let (asset, change) = match *event {
        TraceEvent::Ownership(OwnershipChange { item, previous_owner, owner }) => {
            let (draw, table) = match previous_owner? {
                Owner::Draw(draw) => (Some(draw), None),
                Owner::Table(table) => (None, Some(table)),
                _ => return None,
            };
            let entry = ReturnEntry { height, draw, table, prize: Prize::Item(item) };
            return Some((owner.get_account()?, entry));
        }
        TraceEvent::Balance(change) => (AssetId::COIN, change),
        TraceEvent::Holding(asset, change) => (asset, change),
        _ => return None,
    };
    let BalanceChange { account, amount, cause, draw, table, .. } = change;
    let prize =
        Prize::from_amount(asset, Amount(amount.try_into().ok().filter(|&value| value > 0)?));
    matches!(cause, BalanceCause::DrawEscrow | BalanceCause::TableEscrow)
        .then_some((account, ReturnEntry { height, draw, table, prize }))
}
