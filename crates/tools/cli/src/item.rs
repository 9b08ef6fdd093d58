//! The `item` commands.

use anyhow::{Context, Result};
use dervanta_client::{List, TransactionBuilder};
use dervanta_types::{Amount, ItemId, Operation};

use crate::address::AccountArgument;
use crate::confirmation::confirm_recipient;
use crate::lists::{ListingArguments, PageArguments, RangeArguments};
use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;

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
        #[command(flatten)]
        range: RangeArguments,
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
                confirm_recipient(options, &recipient)?;
                let recipient = options.resolve_account(&recipient)?;
                (transaction, Operation::TransferItem { item, recipient })
            }
            Self::Swap { item, other_item, transaction } => {
                return swap_items(options, item, other_item, &transaction).await;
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
            Self::Trades { item, page, range } => {
                let list = List::for_trades(item).with_from_height(range.from_height);
                return page.print_list(options, list).await;
            }
            Self::Show { item } => {
                let record = options.connect_client().await?.get_item(item).await?;
                return options.print_record("item", item.0, &record);
            }
        };
        transaction.execute_operation(options, operation).await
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
