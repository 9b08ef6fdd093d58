//! The `account statement` and `account balances` commands.

use anyhow::Result;
use dervanta_types::{AssetId, Height, HoldingKey, StatementPeriod, StatementRow};
use serde_json::json;

use crate::address::AccountArgument;
use crate::amounts::add_display_amounts;
use crate::chain::resolve_height;
use crate::options::GlobalOptions;
use crate::output::{escape_text, print_bytes};
use crate::timestamps::format_time;
use crate::wallet::select_account;

/// A column's name, and the function that formats its cells.
type Column = (&'static str, fn(&StatementRow) -> String);

const COLUMNS: [Column; 12] = [
    ("time", |row| format_time(row.timestamp_ms)),
    ("height", |row| row.height.to_string()),
    ("index", |row| row.index.to_string()),
    ("cause", |row| format_option(json!(row.cause).as_str())),
    ("amount", |row| row.amount.to_string()),
    ("fee", |row| row.fee.to_string()),
    ("balance", |row| row.balance.to_string()),
    ("counterparty", |row| format_option(row.counterparty)),
    ("item", |row| format_option(row.item)),
    ("draw", |row| format_option(row.draw)),
    ("transaction_id", |row| format_option(row.transaction_id)),
    ("memo", |row| format_option(row.memo.as_deref().map(escape_cell))),
];

#[derive(clap::Args)]
pub struct StatementArguments {
    /// Index or address of the account; the default is the wallet's
    account: Option<AccountArgument>,
    /// First height; the default is the start of the chain
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// Last height; the default is the newest final height
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<Height>,
    /// An asset instead of the coin; amounts are in its smallest units
    #[arg(long, conflicts_with = "to_height")]
    asset: Option<AssetId>,
    /// Print the rows as CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

impl StatementArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { account, from_height, to_height, asset, csv } = self;
        let client = options.connect_client().await?;
        let account = select_account(options, &client, account).await?;
        let statement = match asset {
            Some(asset) => {
                client.get_asset_statement(HoldingKey { account, asset }, from_height).await?
            }
            None => {
                client.get_statement(account, StatementPeriod { from_height, to_height }).await?
            }
        };
        if !csv {
            return options.print_result(&add_display_amounts(&client, json!(statement)).await?);
        }
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(COLUMNS.map(|(name, _)| name))?;
        for row in &statement.rows {
            writer.write_record(COLUMNS.map(|(_, format_cell)| format_cell(row)))?;
        }
        print_bytes(&writer.into_inner()?)
    }
}

fn format_option(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// A stranger chooses a memo, and a spreadsheet would evaluate one that starts like a formula.
/// In many locales it also starts a cell at each semicolon.
fn escape_cell(text: &str) -> String {
    let escape_part = |part: &str| {
        let is_formula = part.trim_start().starts_with(['=', '+', '-', '@', '\'', '"']);
        format!("{}{}", if is_formula { "'" } else { "" }, escape_text(part))
    };
    text.split_inclusive(';').map(escape_part).collect()
}

#[derive(clap::Args)]
pub struct BalanceArguments {
    /// Indices or addresses of the accounts
    #[arg(required = true, value_delimiter = ',')]
    accounts: Vec<AccountArgument>,
    /// The height; the default is the newest final height
    #[arg(long)]
    height: Option<Height>,
}

impl BalanceArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let client = options.connect_client().await?;
        let height = resolve_height(&client, self.height).await?;
        let ids = options.resolve_accounts(&self.accounts)?;
        let accounts = client.get_past_accounts(height, &ids).await?;
        let balances: Vec<_> = (ids.iter().zip(accounts))
            .map(|(id, account)| json!({ "account": id, "balance": account.balance }))
            .collect();
        options.print_result(&json!({ "height": height, "balances": balances }))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn escapes_a_formula_at_the_start_and_after_a_semicolon() {
        assert_eq!(super::escape_cell("=1+1"), "'=1+1");
        assert_eq!(super::escape_cell("a; b;=1+1"), "a; b;'=1+1");
        assert_eq!(super::escape_cell("\u{3000}=1\u{200c}"), "'\u{3000}=1\u{200c}");
    }
}
