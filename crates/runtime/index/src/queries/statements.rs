//! The queries of statements and past balances.

use std::time::Duration;

use dervanta_api::{IndexResult, PageRequest};
use dervanta_types::api::ErrorCode;
use dervanta_types::*;

use crate::Index;
use crate::history::{HistoryResult, PastAccounts, Position, StateReader};

/// A request waits this long for the table of past balances, whose holder may be on a stalled disk.
const TABLE_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

impl Index {
    pub(super) fn list_statement(
        &self,
        key: HoldingKey,
        period: StatementPeriod,
        page: PageRequest,
    ) -> IndexResult<StatementPage> {
        let start = self.parse_cursor(page, Position::from_cursor)?;
        let opening_height =
            period.from_height.map(|height| height.get_previous().unwrap_or_default());
        let required_height = period.to_height.or(opening_height).unwrap_or_default();
        self.check_finality(required_height)?;
        // A node below `required_height` cannot know whether the account exists.
        let start_height = start.map(|position| position.height);
        self.check_height(start_height.unwrap_or_default())?;
        self.check_account(key.account)?;
        let min_height = page.min_height.max(required_height).max(start_height.unwrap_or_default());
        self.read_state(min_height, |reader| {
            let from_height = self.resolve_from_height(reader, period.from_height)?;
            let to_height = period.to_height.unwrap_or(reader.height);
            self.check_retention(
                reader,
                from_height.min(start_height.unwrap_or(to_height.get_next())),
            )?;
            let reject = |message| Err(self.create_error(ErrorCode::InvalidRequest, message));
            if from_height > to_height.get_next() {
                return reject(format!("from_height {from_height} is above to_height {to_height}"));
            }
            if start_height.is_some_and(|height| height < from_height || height > to_height) {
                return reject(format!(
                    "cursor is outside the heights {from_height} to {to_height}"
                ));
            }
            let page = build_page(reader, key, [from_height, to_height], start, page.list.limit);
            self.check_result(page)
        })
    }

    pub(super) fn prove_balances(
        &self,
        request: &BalancesRequest,
    ) -> IndexResult<BalancesResponse> {
        let BalancesRequest { height, ref accounts } = *request;
        self.check_finality(height)?;
        self.read_state(height, |reader| {
            self.check_retention(reader, height.get_next())?;
            let summary =
                self.check_result(reader.describe_state(height))?.summary.ok_or_else(|| {
                    self.create_error(
                        ErrorCode::Pruned,
                        format!("height {height} has protocol version 1"),
                    )
                })?;
            if let Some(id) = accounts.iter().find(|id| id.0 >= summary.ledger.account_count) {
                let message = format!("account {id} does not exist at height {height}");
                return Err(self.create_error(ErrorCode::NotFound, message));
            }
            // Concurrent requests take turns with one table, since each would otherwise build its own.
            let mut cached_table = (self.past_accounts.try_lock_for(TABLE_WAIT_TIMEOUT))
                .ok_or_else(|| self.create_unavailable_error())?;
            let table = cached_table.take().map(|table| table.move_to(reader, &summary.ledger));
            let mut table = match self.check_result(table.unwrap_or(Ok(None)))? {
                Some(table) => table,
                None => self.check_result(PastAccounts::load(reader, &summary.ledger))?,
            };
            if table.tree.get_root() != summary.ledger.accounts {
                tracing::warn!(%height, "the rebuilt account table has a wrong root");
                return Err(self.create_unavailable_error());
            }
            let proofs = accounts.iter().map(|&id| table.prove_account(reader, id)).collect();
            *cached_table = Some(table);
            Ok(BalancesResponse { height, summary, proofs: self.check_result(proofs)? })
        })
    }
}

fn build_page(
    reader: &StateReader,
    key: HoldingKey,
    [from_height, to_height]: [Height; 2],
    start: Option<Position>,
    limit: usize,
) -> HistoryResult<StatementPage> {
    let mut entries = Vec::new();
    if start.is_none() {
        entries.extend(reader.build_opening_row(key, Height(from_height.0 - 1))?);
    }
    let start = start.unwrap_or(Position::for_block_start(from_height));
    let (rows, next_position) = reader.list_rows(key, start, to_height, limit - entries.len())?;
    entries.extend(rows);
    Ok(StatementPage {
        height: reader.height,
        first_height: reader.first_height,
        from_height,
        to_height,
        closing_balance: reader.find_balance(key, to_height)?,
        entries,
        next_cursor: next_position.map(Position::to_cursor),
    })
}
