//! Statements that are reconciled against a proven balance.

use dervanta_types::api::ReadOptions;
use dervanta_types::marketplace::{ListOptions, MAX_LIST_LIMIT};
use dervanta_types::*;
use serde::Serialize;

use crate::endpoints::Endpoints;
use crate::node::format_filter;
use crate::read::check_entry_count;
use crate::{Client, ClientError, NodeClient, NodeError, VerificationError, Verified};

/// Maximum number of rows in a [`Statement`]. A longer one must be read in several periods.
pub const MAX_STATEMENT_ROW_COUNT: usize = 1_000_000;

/// The changes of a balance, whose amounts sum to a proven balance.
///
/// The rows have no proofs of their own: a faulty node can replace them with others of the same sum.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Statement {
    /// The account.
    pub account: AccountId,
    /// The asset of the amounts; 0 for the coin.
    pub asset: AssetId,
    /// The first height.
    pub from_height: Height,
    /// The last height.
    pub to_height: Height,
    /// The proven balance after `to_height`.
    pub closing_balance: Amount,
    /// The rows, oldest first. The first carries any balance from before `from_height`.
    pub rows: Vec<StatementRow>,
}

impl Statement {
    /// Appends `row` if it continues the statement, and sets `closing_balance` to its balance.
    fn append_row(&mut self, row: StatementRow) -> Result<(), VerificationError> {
        let StatementRow { height, index, .. } = row;
        let is_ordered = match self.rows.last() {
            Some(last) => (last.height, last.index) < (height, index) && height >= self.from_height,
            None => height.get_next() >= self.from_height,
        };
        let amount = i128::from(row.balance.0) - i128::from(self.closing_balance.0);
        if !is_ordered
            || height > self.to_height
            || (row.account, row.asset, row.amount.0) != (self.account, self.asset, amount)
            || row.memo.as_ref().is_some_and(|memo| memo.len() > MAX_MEMO_BYTES)
        {
            return Err(VerificationError::InvalidStatementRow { height, index });
        }
        self.closing_balance = row.balance;
        self.rows.push(row);
        Ok(())
    }
}

impl NodeClient {
    /// `GET /v1/accounts/{index}/statement`
    pub async fn get_statement_page(
        &self,
        account: AccountId,
        period: StatementPeriod,
        list: ListOptions,
        options: ReadOptions,
    ) -> Result<StatementPage, NodeError> {
        let key = HoldingKey { account, asset: AssetId::COIN };
        self.get_asset_statement_page(key, period, list, options).await
    }

    /// `GET /v1/accounts/{index}/statement?asset=A`
    pub async fn get_asset_statement_page(
        &self,
        HoldingKey { account, asset }: HoldingKey,
        period: StatementPeriod,
        list: ListOptions,
        options: ReadOptions,
    ) -> Result<StatementPage, NodeError> {
        let path_prefix =
            format!("/v1/accounts/{account}/statement?asset={asset}&{}", format_filter(&period));
        self.get_page(&path_prefix, list, options).await
    }
}

impl Client {
    /// Returns every change of the balance of `account` in `period`, which ends at the current height
    /// by default. It accepts only rows that sum to the proven balance.
    pub async fn get_statement(
        &self,
        account: AccountId,
        period: StatementPeriod,
    ) -> Result<Statement, ClientError> {
        let Verified { height, value } = match period.to_height {
            Some(height) => {
                Verified { height, value: self.get_past_accounts(height, &[account]).await?[0] }
            }
            None => self.get_account(account).await?,
        };
        let balance = Verified { height, value: value.balance };
        self.read_statement(
            HoldingKey { account, asset: AssetId::COIN },
            period.from_height,
            balance,
        )
        .await
    }

    /// Performs [`Self::get_statement`] in any asset. It ends at the current height, because no node
    /// proves a past holding.
    pub async fn get_asset_statement(
        &self,
        key: HoldingKey,
        from_height: Option<Height>,
    ) -> Result<Statement, ClientError> {
        self.read_statement(key, from_height, self.get_balance(key.account, key.asset).await?).await
    }

    async fn read_statement(
        &self,
        key: HoldingKey,
        from_height: Option<Height>,
        balance: Verified<Amount>,
    ) -> Result<Statement, ClientError> {
        let to_height = balance.height;
        if let Some(from_height) = from_height.filter(|&start| start > to_height.get_next()) {
            return Err(ClientError::InvalidPeriod { from_height, to_height });
        }
        let read = |node| fetch_statement(&self.endpoints, node, key, from_height, balance);
        self.endpoints.read_pages_from_index(self.config.read_timeout, read).await
    }

    /// Returns one node's page of a statement, which is not verified.
    pub async fn get_unverified_statement_page(
        &self,
        account: AccountId,
        period: StatementPeriod,
        list: ListOptions,
    ) -> Result<StatementPage, ClientError> {
        (self.endpoints)
            .read_from_index(|node| {
                node.get_statement_page(account, period, list, self.get_read_options())
            })
            .await
    }
}

async fn fetch_statement(
    endpoints: &Endpoints,
    node: &NodeClient,
    key @ HoldingKey { account, asset }: HoldingKey,
    from_height: Option<Height>,
    Verified { height: to_height, value: balance }: Verified<Amount>,
) -> Result<Statement, NodeError> {
    let fetch_page = |from_height, cursor| {
        let period = StatementPeriod { from_height, to_height: Some(to_height) };
        let options = ReadOptions { min_height: to_height, ..ReadOptions::default() };
        node.get_asset_statement_page(
            key,
            period,
            ListOptions { cursor, limit: MAX_LIST_LIMIT },
            options,
        )
    };
    let mut page = fetch_page(from_height, None).await?;
    let from_height = from_height.unwrap_or(page.from_height.min(to_height.get_next()));
    let mut statement = Statement {
        account,
        asset,
        from_height,
        to_height,
        closing_balance: Amount(0),
        rows: Vec::new(),
    };
    loop {
        let row_count = page.entries.len();
        page.entries.into_iter().try_for_each(|row| statement.append_row(row))?;
        if page.next_cursor.is_none() {
            break;
        }
        check_entry_count(MAX_LIST_LIMIT, row_count)?;
        if statement.rows.len() >= MAX_STATEMENT_ROW_COUNT {
            return Err(NodeError::InvalidResponse(format!(
                "the statement exceeds {MAX_STATEMENT_ROW_COUNT} rows; request a shorter period"
            )));
        }
        let cursor = page.next_cursor;
        page = endpoints.retry_page(|| fetch_page(Some(from_height), cursor)).await?;
    }
    match statement.closing_balance {
        sum if sum == balance => Ok(statement),
        sum => Err(VerificationError::StatementMismatch { sum, balance }.into()),
    }
}
