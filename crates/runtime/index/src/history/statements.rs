//! The changes of each account's balance.
//!
//! Each row holds the resulting balance, so the balance at any height is in the nearest row, or else
//! in the ledger. The history therefore stores nothing for an idle account.

use dervanta_ledger::{BalanceChange, TraceEvent};
use dervanta_types::encoding::decode;
use dervanta_types::*;
use serde::{Deserialize, Serialize};

use super::error::HistoryResult;
use super::keys::{List, Position};
use super::reader::{EventPage, StateReader, collect_page};
use super::writer::BlockWriter;

/// The fields of a [`StatementRow`] that neither its key nor its transaction or block has.
#[derive(Serialize, Deserialize)]
struct StoredRow {
    cause: BalanceCause,
    amount: i128,
    fee: Amount,
    balance: Amount,
    counterparty: Option<AccountId>,
    item: Option<ItemId>,
    draw: Option<DrawId>,
    transaction_index: Option<u32>,
}

impl BlockWriter {
    /// Adds the rows of one transaction, or of a step of the block itself.
    pub(super) fn add_statement_rows(
        &mut self,
        transaction_index: Option<u32>,
        events: &[TraceEvent],
    ) {
        let mut rows = events.iter().enumerate().filter_map(|(index, event)| match event {
            TraceEvent::Balance(change) => build_row(transaction_index, change, &events[index..]),
            _ => None,
        });
        // The payer, and the part of its fee that no stored row has yet.
        let mut pending_fee: Option<(AccountId, Amount)> = None;
        while let Some((account, mut row)) = rows.next() {
            if let Some((_, Amount(fee))) = pending_fee.filter(|&(payer, _)| payer == account) {
                // A market operation can debit a further part of the fee.
                let is_fee = |row: &StoredRow| row.cause == BalanceCause::Fee;
                if !is_fee(&row) && rows.clone().any(|(_, later_row)| is_fee(&later_row)) {
                    row.balance.0 += fee;
                } else {
                    (row.amount, row.fee.0) = (row.amount - i128::from(fee), row.fee.0 + fee);
                    pending_fee = None;
                }
            }
            // A fee becomes part of the payer's next change in the transaction, if there is one.
            if row.cause == BalanceCause::Fee && rows.clone().any(|(other, _)| other == account) {
                pending_fee = Some((account, row.fee));
                continue;
            }
            self.insert_value(List::Statement(account), self.row_count, &row);
            self.row_count += 1;
        }
        for (index, event) in events.iter().enumerate() {
            if let &TraceEvent::Holding(asset, ref change) = event
                && let Some((account, row)) = build_row(transaction_index, change, &events[index..])
            {
                let slot = self.asset_row_count;
                self.insert_value(List::AssetStatement(HoldingKey { account, asset }), slot, &row);
                self.insert_value(List::AssetRows(account), slot, &asset);
                self.asset_row_count += 1;
            }
        }
    }
}

/// Returns the row of `change`, which is the first of `events`, unless its amount is 0.
fn build_row(
    transaction_index: Option<u32>,
    change: &BalanceChange,
    events: &[TraceEvent],
) -> Option<(AccountId, StoredRow)> {
    let BalanceChange { account, amount, balance, cause, counterparty, draw, .. } = *change;
    let fee = Amount(if cause == BalanceCause::Fee { amount.unsigned_abs() as u64 } else { 0 });
    let is_sale =
        matches!(cause, BalanceCause::ItemSale | BalanceCause::Royalty | BalanceCause::Commission);
    let item = if is_sale { events.iter().find_map(get_bought_item) } else { None };
    let row =
        StoredRow { cause, amount, fee, balance, counterparty, item, draw, transaction_index };
    (amount != 0).then_some((account, row))
}

fn get_bought_item(event: &TraceEvent) -> Option<ItemId> {
    match event {
        TraceEvent::Sale(sale) => Some(sale.item),
        _ => None,
    }
}

/// Returns the list of the rows of one account in one asset, which may be the coin.
pub(super) fn select_list(key: HoldingKey) -> List {
    if key.asset == AssetId::COIN {
        List::Statement(key.account)
    } else {
        List::AssetStatement(key)
    }
}

impl StateReader<'_> {
    /// Lists the rows of `key` from `start` to the end of `to_height`.
    pub fn list_rows(
        &self,
        key: HoldingKey,
        start: Position,
        to_height: Height,
        limit: usize,
    ) -> EventPage<StatementRow> {
        let entries =
            self.store.scan_list(select_list(key), start..=Position::for_block_end(to_height));
        collect_page(entries, limit, |position, value| self.decode_row(key, position, value))
    }

    /// Returns the row that carries the balance after `height` forward, unless that is 0.
    pub fn build_opening_row(
        &self,
        key: HoldingKey,
        height: Height,
    ) -> HistoryResult<Option<StatementRow>> {
        let balance = self.find_balance(key, height)?;
        let cause =
            if height == Height(0) { BalanceCause::Genesis } else { BalanceCause::OpeningBalance };
        let (amount, (fee, counterparty, item, draw, transaction_index)) =
            (balance.0.into(), Default::default());
        let row =
            StoredRow { cause, amount, fee, balance, counterparty, item, draw, transaction_index };
        (amount > 0).then(|| self.expand_row(key, Position::for_block_end(height), row)).transpose()
    }

    /// Returns the balance after `height`; 0 if the account did not exist yet.
    pub fn find_balance(&self, key: HoldingKey, height: Height) -> HistoryResult<Amount> {
        let (list, position) = (select_list(key), Position::for_block_end(height));
        if let Some(entry) = self.scan_backwards(list, Some(position)).next() {
            return Ok(decode::<StoredRow>(&entry?.1)?.balance);
        }
        if let Some((_, value)) = self.find_next_entry(list, position)? {
            let row: StoredRow = decode(&value)?;
            return Ok(Amount((i128::from(row.balance.0) - row.amount) as u64));
        }
        Ok(self.state.ledger.get_asset_balance(key))
    }

    pub(super) fn decode_row(
        &self,
        key: HoldingKey,
        position: Position,
        value: &[u8],
    ) -> HistoryResult<StatementRow> {
        self.expand_row(key, position, decode(value)?)
    }

    fn expand_row(
        &self,
        key: HoldingKey,
        Position { height, slot }: Position,
        row: StoredRow,
    ) -> HistoryResult<StatementRow> {
        let transaction =
            row.transaction_index.map(|index| self.load_transaction(height, index)).transpose()?;
        let mut extensions = transaction.iter().flat_map(|transaction| &transaction.extensions);
        let memo = extensions.find_map(|extension| match extension {
            TransactionExtension::Memo(memo) => Some(memo.clone()),
            _ => None,
        });
        Ok(StatementRow {
            account: key.account,
            asset: key.asset,
            height,
            index: slot,
            timestamp_ms: self.describe_state(height)?.timestamp_ms,
            cause: row.cause,
            amount: SignedAmount(row.amount),
            fee: row.fee,
            balance: row.balance,
            counterparty: row.counterparty,
            item: row.item,
            draw: row.draw,
            transaction_id: transaction.map(|transaction| transaction.id),
            memo,
        })
    }
}
