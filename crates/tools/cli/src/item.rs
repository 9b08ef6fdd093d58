//! The `item` commands.

use std::time::Duration;

use anyhow::{Context, Result};
use dervanta_client::{List, TransactionBuilder};
use dervanta_types::{AssetId, ItemId, Listing, MarketOperation, Operation};

use crate::address::AccountArgument;
use crate::amounts::DecimalAmount;
use crate::confirmation::confirm_recipient;
use crate::lists::{ListingArguments, PageArguments, RangeArguments};
use crate::market_arguments::CommissionOption;
use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;
use crate::timestamps::compute_future_time_ms;

#[derive(clap::Subcommand)]
pub enum ItemCommand {
    /// Create an item that the wallet's account issues and owns
    Mint {
        /// Display name, of at most 128 bytes
        name: String,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Give an item to another account
    Transfer {
        /// Index of the item
        item: ItemId,
        /// Address or index of the receiving account
        recipient: AccountArgument,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Exchange two items atomically; the other item's owner must sign too
    Swap {
        /// Index of the item to give
        item: ItemId,
        /// Index of the item to receive
        other_item: ItemId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Offer an item for sale, or change its price
    List(SaleArguments),
    /// Withdraw an item from sale
    Cancel {
        /// Index of the item
        item: ItemId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Buy a listed item
    Buy(PurchaseArguments),
    /// Destroy an item
    Burn {
        /// Index of the item
        item: ItemId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// List the items that are for sale, as a node with an index reports them
    Listings(ListingArguments),
    /// List the changes of an item's owner, newest first, as a node with an index reports them
    Trades {
        /// Index of the item
        item: ItemId,
        #[command(flatten)]
        page: PageArguments,
        #[command(flatten)]
        range: RangeArguments,
    },
    /// Show an item's owner, issuer, price and name
    Show {
        /// Index of the item
        item: ItemId,
    },
}

#[derive(clap::Args)]
pub struct SaleArguments {
    /// Index of the item
    item: ItemId,
    /// Asking price, including the royalty and the commission
    #[arg(long)]
    price: DecimalAmount,
    /// The asset of the price; 0 is the coin
    #[arg(long, default_value = "0")]
    asset: AssetId,
    /// Nobody can buy after this time, such as 10m or 2days
    #[arg(long, value_parser = dervanta_devnet::parse_duration)]
    duration: Option<Duration>,
    #[command(flatten)]
    commission: CommissionOption,
    #[command(flatten)]
    transaction: TransactionOptions,
}

#[derive(clap::Args)]
pub struct PurchaseArguments {
    /// Index of the item
    item: ItemId,
    /// Price to pay; the purchase fails if the asking price differs
    #[arg(long)]
    price: DecimalAmount,
    /// The asset of the price; 0 is the coin
    #[arg(long, default_value = "0")]
    asset: AssetId,
    #[command(flatten)]
    transaction: TransactionOptions,
}

impl ItemCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let (transaction, operation) = match self {
            Self::Mint { name, transaction } => (transaction, Operation::MintItem { name }),
            Self::Transfer { item, recipient, transaction } => {
                confirm_recipient(options, &recipient)?;
                let recipient = options.resolve_account(&recipient)?;
                (transaction, Operation::TransferItem { item, recipient })
            }
            Self::Swap { item, other_item, transaction } => {
                return swap_items(options, item, other_item, &transaction).await;
            }
            Self::List(arguments) => return arguments.run_command(options).await,
            Self::Cancel { item, transaction } => (transaction, Operation::CancelListing { item }),
            Self::Buy(arguments) => return arguments.run_command(options).await,
            Self::Burn { item, transaction } => (transaction, Operation::BurnItem { item }),
            Self::Listings(arguments) => return arguments.print_list(options).await,
            Self::Trades { item, page, range } => {
                let list = List::for_trades(item).with_from_height(range.from_height);
                return page.print_list(options, list).await;
            }
            Self::Show { item } => {
                let client = options.connect_client().await?;
                return options
                    .print_market_record(&client, ("item", item.0), &client.get_item(item).await?)
                    .await;
            }
        };
        transaction.execute_operation(options, operation).await
    }
}

impl SaleArguments {
    async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { item, price, asset, duration, commission, transaction } = self;
        let client = options.connect_client().await?;
        let price = price.print_amount(options, &client, ("Price", asset)).await?;
        let expiry_time_ms = match duration {
            Some(duration) => Some(compute_future_time_ms(&client, duration).await?),
            None => None,
        };
        let listing = Listing {
            asset,
            price,
            expiry_time_ms,
            commission: commission.resolve_commission(options)?,
        };
        let operation = if listing == Listing::from_coins(price) {
            Operation::ListItem { item, price }
        } else {
            MarketOperation::ListItem { item, listing }.into()
        };
        transaction.execute_with_client(options, &client, operation).await
    }
}

impl PurchaseArguments {
    async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { item, price, asset, transaction } = self;
        let client = options.connect_client().await?;
        let (price, buyer, record) = tokio::join!(
            price.resolve_amount(&client, asset),
            transaction.select_sender(options, &client),
            client.get_item(item)
        );
        // The plain operation is smaller, but buys no listing with terms.
        // A lagging node may lack such a listing, so only this very price selects it.
        let (buyer, price) = (buyer?, price?);
        let is_plain = record.is_ok_and(|record| record.value.price == Some(price));
        let operation = if asset == AssetId::COIN && is_plain {
            Operation::BuyItem { item, price }
        } else {
            MarketOperation::BuyItem { item, asset, price }.into()
        };
        transaction
            .execute_builder(options, &client, TransactionBuilder::new(buyer, operation))
            .await
    }
}

async fn swap_items(
    options: &GlobalOptions,
    item: ItemId,
    other_item: ItemId,
    transaction: &TransactionOptions,
) -> Result<()> {
    let client = options.connect_client().await?;
    let sender = transaction.select_sender(options, &client).await?;
    client.wait_for_current_state().await?;
    let owner = client.get_item(other_item).await?.value.owner.get_account();
    let owner = (owner.filter(|&owner| owner != sender))
        .with_context(|| format!("no account other than {sender} owns item {other_item}"))?;
    let builder =
        TransactionBuilder::new(sender, Operation::TransferItem { item, recipient: owner })
            .add_operation(owner, Operation::TransferItem { item: other_item, recipient: sender });
    transaction.execute_builder(options, &client, builder).await
}
