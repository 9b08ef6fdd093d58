//! The `asset` commands.

use anyhow::Result;
use dervanta_client::{AssetUnit, Client, List, Verified};
use dervanta_types::{Amount, AssetId, AssetTerms, MAX_DECIMALS, MarketOperation};
use serde_json::json;

use crate::address::AccountArgument;
use crate::amounts::DecimalAmount;
use crate::confirmation::confirm_recipient;
use crate::lists::PageArguments;
use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;
use crate::wallet::select_account;

#[derive(clap::Subcommand)]
pub enum AssetCommand {
    /// Create an asset that the wallet's account issues
    Create {
        /// Display name, of at most 128 bytes; it is not unique
        name: String,
        /// Number of digits after the decimal point
        #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=i64::from(MAX_DECIMALS)))]
        decimals: u8,
        /// Most whole units that can exist at one time
        #[arg(long, value_name = "AMOUNT")]
        supply_cap: Option<DecimalAmount>,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Create units of an asset
    Mint {
        #[command(flatten)]
        units: UnitArguments,
        /// Address or index of their first holder; the default is the issuer
        #[arg(long, value_name = "ACCOUNT")]
        recipient: Option<AccountArgument>,
    },
    /// Send units to an account
    Transfer {
        #[command(flatten)]
        units: UnitArguments,
        /// Address or index of the receiving account
        #[arg(long, value_name = "ACCOUNT")]
        recipient: AccountArgument,
    },
    /// Destroy units that the wallet's account holds
    Burn(UnitArguments),
    /// Show an account's balance of an asset
    Balance {
        /// Index of the asset
        asset: AssetId,
        /// Index or address of the account; the default is the wallet's
        #[arg(long)]
        account: Option<AccountArgument>,
    },
    /// List assets, newest first, as a node with an index reports them
    List {
        /// List only the assets of this account
        #[arg(long)]
        issuer: Option<AccountArgument>,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show an asset's issuer, terms and supply
    Show {
        /// Index of the asset
        asset: AssetId,
    },
}

#[derive(clap::Args)]
pub struct UnitArguments {
    /// Index of the asset
    asset: AssetId,
    /// Number of whole units, such as 12.5
    amount: DecimalAmount,
    #[command(flatten)]
    transaction: TransactionOptions,
}

impl AssetCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let client = options.connect_client().await?;
        let (transaction, operation) = match self {
            Self::Create { name, decimals, supply_cap, transaction } => {
                let unit = AssetUnit { decimals, ..AssetUnit::for_coin() };
                let supply_cap = supply_cap.map(|cap| cap.convert_amount(&unit)).transpose()?;
                (
                    transaction,
                    MarketOperation::CreateAsset(AssetTerms { name, decimals, supply_cap }),
                )
            }
            Self::Mint { units, recipient } => {
                let amount = units.read_amount(options, &client).await?;
                recipient.iter().try_for_each(|account| confirm_recipient(options, account))?;
                let recipient = match recipient {
                    Some(account) => options.resolve_account(&account)?,
                    None => units.transaction.select_sender(options, &client).await?,
                };
                (
                    units.transaction,
                    MarketOperation::MintAsset { asset: units.asset, amount, recipient },
                )
            }
            Self::Transfer { units, recipient } => {
                let amount = units.read_amount(options, &client).await?;
                confirm_recipient(options, &recipient)?;
                let recipient = options.resolve_account(&recipient)?;
                (
                    units.transaction,
                    MarketOperation::TransferAsset { asset: units.asset, amount, recipient },
                )
            }
            Self::Burn(units) => {
                let amount = units.read_amount(options, &client).await?;
                (units.transaction, MarketOperation::BurnAsset { asset: units.asset, amount })
            }
            Self::Balance { asset, account } => {
                let account = select_account(options, &client, account).await?;
                let (Verified { height, value }, ..) = tokio::try_join!(
                    client.get_balance(account, asset),
                    client.get_asset_unit(asset),
                    client.get_account(account)
                )?;
                let record =
                    Verified { height, value: json!({ "account": account, "balance": value }) };
                return options
                    .print_market_record(&client, ("asset", asset.0.into()), &record)
                    .await;
            }
            Self::List { issuer, page } => {
                let list = List::for_assets(options.resolve_optional_account(issuer)?);
                return page.print_with_client(options, &client, list).await;
            }
            Self::Show { asset } => {
                let record = client.get_asset(asset).await?;
                return options
                    .print_market_record(&client, ("asset", asset.0.into()), &record)
                    .await;
            }
        };
        transaction.execute_with_client(options, &client, operation.into()).await
    }
}

impl UnitArguments {
    /// Returns the amount, and prints it with its asset.
    async fn read_amount(&self, options: &GlobalOptions, client: &Client) -> Result<Amount> {
        self.amount.print_amount(options, client, ("Amount", self.asset)).await
    }
}
