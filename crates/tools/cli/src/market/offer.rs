//! The `offer` commands.

use std::time::Duration;

use anyhow::{Result, ensure};
use dervanta_client::{Client, List};
use dervanta_types::market_api::OfferFilter;
use dervanta_types::*;

use crate::address::AccountArgument;
use crate::amounts::DecimalAmount;
use crate::confirmation::{is_interactive, prompt_confirmation};
use crate::lists::PageArguments;
use crate::market_arguments::CommissionOption;
use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;
use crate::timestamps::compute_future_time_ms;
use crate::wallet::select_account;

#[derive(clap::Subcommand)]
pub enum OfferCommand {
    /// Offer to buy an item, or any items of a collection, and escrow the price
    #[command(group(clap::ArgGroup::new("target").args(["item", "collection"]).required(true)))]
    Create {
        #[command(flatten)]
        target: TargetArguments,
        /// Price of one item, including the royalty and the commission
        #[arg(long, value_name = "AMOUNT")]
        price: DecimalAmount,
        /// Number of items of the collection
        #[arg(long, default_value_t = 1, conflicts_with = "item")]
        quantity: u32,
        /// The escrow returns after this time, such as 10m or 2days
        #[arg(long, value_parser = dervanta_devnet::parse_duration)]
        duration: Duration,
        #[command(flatten)]
        commission: CommissionOption,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Sell an item to an offer
    Accept {
        /// Index of the offer
        offer: OfferId,
        /// Index of the item
        #[arg(long)]
        item: ItemId,
        /// The expected price without the royalty and the commission; without it, the command asks
        /// at the terminal
        #[arg(long, value_name = "AMOUNT")]
        proceeds: Option<DecimalAmount>,
        /// The asset of --proceeds; 0 is the coin
        #[arg(long, default_value = "0", requires = "proceeds")]
        asset: AssetId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Withdraw an offer, and get its escrow back
    Cancel {
        /// Index of the offer
        offer: OfferId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// List the best offers for an item or a collection, or a bidder's offers, as a node with an index
    /// reports them
    List {
        #[command(flatten)]
        target: TargetArguments,
        /// The bidder; the default is the wallet's account
        #[arg(long, value_name = "ACCOUNT", conflicts_with_all = ["item", "collection", "asset"])]
        bidder: Option<AccountArgument>,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show an offer's bidder, terms and remaining quantity
    Show {
        /// Index of the offer
        offer: OfferId,
    },
}

#[derive(clap::Args)]
pub struct TargetArguments {
    /// Index of the item
    #[arg(long, conflicts_with = "collection")]
    item: Option<ItemId>,
    /// Index of the collection
    #[arg(long)]
    collection: Option<CollectionId>,
    /// The asset of the price; 0 is the coin
    #[arg(long, default_value = "0")]
    asset: AssetId,
}

impl TargetArguments {
    fn get_target(&self) -> Option<OfferTarget> {
        self.item.map(OfferTarget::Item).or(self.collection.map(OfferTarget::Collection))
    }
}

impl OfferCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let client = options.connect_client().await?;
        let (transaction, operation) = match self {
            Self::Create { target, price, quantity, duration, commission, transaction } => {
                let terms = OfferTerms {
                    target: target.get_target().expect("the parser requires a target"),
                    asset: target.asset,
                    price: price.print_amount(options, &client, ("Price", target.asset)).await?,
                    quantity,
                    expiry_time_ms: compute_future_time_ms(&client, duration).await?,
                    commission: commission.resolve_commission(options)?,
                };
                (transaction, MarketOperation::CreateOffer(terms))
            }
            Self::Accept { offer, item, proceeds, asset, transaction } => {
                let AssetAmount { asset, amount: proceeds } = match proceeds {
                    Some(amount) => {
                        AssetAmount { asset, amount: amount.resolve_amount(&client, asset).await? }
                    }
                    None => {
                        let seller = transaction.select_sender(options, &client).await?;
                        confirm_proceeds(options, &client, seller, offer, item).await?
                    }
                };
                (transaction, MarketOperation::AcceptOffer { offer, item, asset, proceeds })
            }
            Self::Cancel { offer, transaction } => {
                (transaction, MarketOperation::CancelOffer { offer })
            }
            Self::List { target, bidder, page } => {
                let filter = match target.get_target() {
                    Some(subject) => OfferFilter::Best(subject, target.asset),
                    None => {
                        ensure!(
                            target.asset == AssetId::COIN,
                            "--asset needs --item or --collection"
                        );
                        OfferFilter::Bidder(select_account(options, &client, bidder).await?)
                    }
                };
                return page.print_with_client(options, &client, List::for_offers(filter)).await;
            }
            Self::Show { offer } => {
                return options
                    .print_market_record(
                        &client,
                        ("offer", offer.0),
                        &client.get_offer(offer).await?,
                    )
                    .await;
            }
        };
        transaction.execute_with_client(options, &client, operation.into()).await
    }
}

/// Returns the proceeds of the sale, once the user has confirmed them. Anybody can make an offer of 0.
async fn confirm_proceeds(
    options: &GlobalOptions,
    client: &Client,
    seller: AccountId,
    offer: OfferId,
    item: ItemId,
) -> Result<AssetAmount> {
    let (_, proceeds) =
        client.retry_lagging_read(|| client.prepare_acceptance(seller, offer, item)).await?;
    let text = client.get_asset_unit(proceeds.asset).await?.describe_amount(proceeds.amount);
    ensure!(
        is_interactive(options),
        "the proceeds are {text}; pass them as --proceeds and --asset. Nothing was sent"
    );
    prompt_confirmation(&format!("Sell item {item} for {text}?")).map(|()| proceeds)
}
