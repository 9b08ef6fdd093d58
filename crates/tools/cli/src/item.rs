//! The `item` commands.

use anyhow::Result;
use dervanta_client::List;
use dervanta_types::{AccountId, Amount, ItemId, Operation};

use crate::lists::{ListingArguments, PageArguments};
use crate::options::GlobalOptions;
use crate::send::TransactionOptions;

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
        /// Index of the receiving account
        recipient: AccountId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Offer an item for sale, or change its price
    List {
        /// Index of the item
        item: ItemId,
        /// Asking price
        #[arg(long)]
        price: Amount,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Withdraw an item from sale
    Cancel {
        /// Index of the item
        item: ItemId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Buy a listed item
    Buy {
        /// Index of the item
        item: ItemId,
        /// Price to pay; the purchase fails if the asking price differs
        #[arg(long)]
        price: Amount,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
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
    },
    /// Show an item's owner, issuer, price and name
    Show {
        /// Index of the item
        item: ItemId,
    },
}

impl ItemCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let (transaction, operation) = match self {
            Self::Mint { name, transaction } => (transaction, Operation::MintItem { name }),
            Self::Transfer { item, recipient, transaction } => {
                (transaction, Operation::TransferItem { item, recipient })
            }
            Self::List { item, price, transaction } => {
                (transaction, Operation::ListItem { item, price })
            }
            Self::Cancel { item, transaction } => (transaction, Operation::CancelListing { item }),
            Self::Buy { item, price, transaction } => {
                (transaction, Operation::BuyItem { item, price })
            }
            Self::Burn { item, transaction } => (transaction, Operation::BurnItem { item }),
            Self::Listings(arguments) => return arguments.print_list(options).await,
            Self::Trades { item, page } => {
                return page.print_list(options, List::for_trades(item)).await;
            }
            Self::Show { item } => {
                let record = options.connect_client().await?.get_item(item).await?;
                return options.print_record("item", item.0, &record);
            }
        };
        transaction.execute_operation(options, operation).await
    }
}
