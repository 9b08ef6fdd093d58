//! The `grant` commands.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use dervanta_client::{Client, List};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::*;
use serde_json::json;

use crate::address::AccountArgument;
use crate::amounts::DecimalAmount;
use crate::lists::{AccountListArguments, build_name_parser};
use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;
use crate::timestamps::compute_future_time_ms;

const PERMISSION_NAMES: [&str; 8] =
    ["transfer", "transfer_item", "sell", "buy", "buy_tickets", "play", "burn", "mint"];

#[derive(clap::Subcommand)]
pub enum GrantCommand {
    /// Let a scoped key sign some operations for the wallet's account, with --grant
    Create(Box<CreationArguments>),
    /// End a grant, and every new grant that is signed but not included
    Revoke {
        /// Index of the grant
        #[arg(value_name = "GRANT")]
        revoked_grant: GrantId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// End all grants of the wallet's account
    RevokeAll(TransactionOptions),
    /// List an account's grants, newest first, as a node with an index reports them
    List(AccountListArguments),
    /// Show a grant's terms and remaining budgets
    Show {
        /// Index of the grant
        grant: GrantId,
    },
}

#[derive(clap::Args)]
pub struct CreationArguments {
    /// The scoped key, from its holder's `dervanta wallet show`
    public_key: Ed25519PublicKey,
    /// The kinds of operation, separated by commas
    #[arg(long = "permission", value_name = "PERMISSION", required = true, value_delimiter = ',')]
    #[arg(value_parser = build_name_parser::<Permission>(&PERMISSION_NAMES))]
    permissions: Vec<Permission>,
    /// A limit, as coins:AMOUNT, asset:ASSET:AMOUNT, items:COUNT, mint:ASSET:AMOUNT or
    /// editions:COLLECTION:COUNT; may be repeated. Fees count as coins
    #[arg(long = "budget", value_name = "BUDGET", required = true, value_parser = parse_budget)]
    budgets: Vec<(BudgetKind, DecimalAmount)>,
    /// The creators, issuers and recipients with whom the key may deal, separated by commas
    #[arg(long = "counterparty", value_name = "ACCOUNT", value_delimiter = ',')]
    counterparties: Vec<AccountArgument>,
    /// The grant ends after this time, such as 2h or 30days
    #[arg(long, value_parser = dervanta_devnet::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    transaction: TransactionOptions,
}

impl GrantCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let (transaction, operation) = match self {
            Self::Create(arguments) => return arguments.run_command(options).await,
            Self::Revoke { revoked_grant: grant, transaction } => {
                (transaction, MarketOperation::RevokeGrant { grant })
            }
            Self::RevokeAll(transaction) => (transaction, MarketOperation::RevokeAllGrants),
            Self::List(arguments) => return arguments.print_list(options, List::for_grants).await,
            Self::Show { grant } => {
                let client = options.connect_client().await?;
                return options
                    .print_market_record(
                        &client,
                        ("grant", grant.0.into()),
                        &client.get_grant(grant).await?,
                    )
                    .await;
            }
        };
        transaction.execute_operation(options, operation.into()).await
    }
}

impl CreationArguments {
    async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { public_key, permissions, transaction, .. } = self;
        let client = options.connect_client().await?;
        let terms = GrantTerms {
            public_key,
            expiry_time_ms: compute_future_time_ms(&client, self.duration).await?,
            permissions,
            budgets: resolve_budgets(&client, self.budgets).await?,
            counterparties: options.resolve_accounts(&self.counterparties)?,
        };
        let account = transaction.select_sender(options, &client).await?;
        // A lagging node would have the version from before a revocation.
        client.wait_for_current_state().await?;
        let version = client.get_grant_status(account).await?.value.version;
        transaction
            .execute_with_client(
                options,
                &client,
                MarketOperation::CreateGrant { terms, version }.into(),
            )
            .await
    }
}

async fn resolve_budgets(
    client: &Client,
    mut arguments: Vec<(BudgetKind, DecimalAmount)>,
) -> Result<Vec<Budget>> {
    arguments.sort_by_key(|&(kind, _)| kind);
    let mut budgets = Vec::<Budget>::new();
    for (kind, amount) in arguments {
        ensure!(
            budgets.last().is_none_or(|last| last.kind != kind),
            "--budget states {} twice",
            json!(kind)
        );
        let asset = match kind {
            BudgetKind::Spending(asset) | BudgetKind::Minting(asset) => asset,
            // A count has no decimals either.
            BudgetKind::Items | BudgetKind::Editions(_) => AssetId::COIN,
        };
        budgets.push(Budget { kind, amount: amount.resolve_amount(client, asset).await? });
    }
    Ok(budgets)
}

fn parse_budget(text: &str) -> Result<(BudgetKind, DecimalAmount)> {
    let text = text.to_ascii_lowercase();
    let (kind, amount) = match Vec::from_iter(text.split(':'))[..] {
        ["coins", amount] => (BudgetKind::COINS, amount),
        ["asset", asset, amount] => (BudgetKind::Spending(asset.parse()?), amount),
        ["items", count] => (BudgetKind::Items, count),
        ["mint", asset, amount] => (BudgetKind::Minting(asset.parse()?), amount),
        ["editions", collection, count] => (BudgetKind::Editions(collection.parse()?), count),
        _ => bail!(
            "expected coins:AMOUNT, asset:ASSET:AMOUNT, items:COUNT, mint:ASSET:AMOUNT or \
             editions:COLLECTION:COUNT"
        ),
    };
    Ok((kind, amount.parse()?))
}
