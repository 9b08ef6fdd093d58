//! The options and the output of the commands that list the marketplace.

use anyhow::Result;
use clap::builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser};
use dervanta_client::{Client, List, PastEvent};
use dervanta_types::marketplace::{
    Cursor, DEFAULT_LIST_LIMIT, DrawStage, ListOptions, ListingFilter, ListingOrder, MAX_LIST_LIMIT,
};
use dervanta_types::{AccountId, AssetId, CollectionId, Height};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::address::AccountArgument;
use crate::amounts::{DecimalAmount, add_display_amounts};
use crate::options::GlobalOptions;
use crate::wallet::resolve_wallet_account;

#[derive(clap::Args)]
pub struct PageArguments {
    /// The next_cursor of the previous page
    #[arg(long)]
    cursor: Option<Cursor>,
    /// Maximum number of entries
    #[arg(long, default_value_t = DEFAULT_LIST_LIMIT)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=MAX_LIST_LIMIT as u64))]
    limit: usize,
}

impl PageArguments {
    pub async fn print_list<T: Serialize + DeserializeOwned>(
        self,
        options: &GlobalOptions,
        list: List<T>,
    ) -> Result<()> {
        self.print_with_client(options, &options.connect_client().await?, list).await
    }

    pub async fn print_with_client<T: Serialize + DeserializeOwned>(
        self,
        options: &GlobalOptions,
        client: &Client,
        list: List<T>,
    ) -> Result<()> {
        let page = serde_json::to_value(client.get_unverified_list(&list, self.into()).await?)?;
        options.print_unverified(&add_display_amounts(client, page).await?)
    }
}

impl From<PageArguments> for ListOptions {
    fn from(PageArguments { cursor, limit }: PageArguments) -> Self {
        Self { cursor, limit }
    }
}

#[derive(clap::Args)]
pub struct AccountListArguments {
    /// Index or address of the account; the default is the wallet's
    account: Option<AccountArgument>,
    #[command(flatten)]
    page: PageArguments,
}

impl AccountListArguments {
    pub async fn print_list<T: Serialize + DeserializeOwned>(
        self,
        options: &GlobalOptions,
        select_list: impl FnOnce(AccountId) -> List<T>,
    ) -> Result<()> {
        let account = match self.account {
            Some(account) => options.resolve_account(&account)?,
            None => {
                resolve_wallet_account(&options.wallet, &options.connect_client().await?).await?
            }
        };
        self.page.print_list(options, select_list(account)).await
    }
}

#[derive(clap::Args)]
pub struct RangeArguments {
    /// First height; the default is the start of the chain, which needs a complete index
    #[arg(long, value_name = "HEIGHT")]
    pub from_height: Option<Height>,
}

#[derive(clap::Args)]
pub struct AccountHistoryArguments {
    #[command(flatten)]
    list: AccountListArguments,
    #[command(flatten)]
    range: RangeArguments,
}

impl AccountHistoryArguments {
    pub async fn print_list<T: PastEvent + Serialize + DeserializeOwned>(
        self,
        options: &GlobalOptions,
        select_list: fn(AccountId) -> List<T>,
    ) -> Result<()> {
        let select_list = |account| select_list(account).with_from_height(self.range.from_height);
        self.list.print_list(options, select_list).await
    }
}

#[derive(clap::Args)]
pub struct ListingArguments {
    /// List only the items of this collection
    #[arg(long)]
    collection: Option<CollectionId>,
    /// The asset of the prices; 0 is the coin. Without it, only items with a plain price appear
    #[arg(long)]
    asset: Option<AssetId>,
    /// Lowest price to list
    #[arg(long, value_name = "AMOUNT")]
    min_price: Option<DecimalAmount>,
    /// Highest price to list
    #[arg(long, value_name = "AMOUNT")]
    max_price: Option<DecimalAmount>,
    /// The order; the default is id, or price_ascending with a bound on the price
    #[arg(long, value_parser = build_name_parser::<ListingOrder>(&["id", "price_ascending", "price_descending"]))]
    sort: Option<ListingOrder>,
    #[command(flatten)]
    page: PageArguments,
}

impl ListingArguments {
    pub async fn print_list(self, options: &GlobalOptions) -> Result<()> {
        let Self { collection, asset, min_price, max_price, sort, page } = self;
        let client = options.connect_client().await?;
        let unit = client.get_asset_unit(asset.unwrap_or(AssetId::COIN)).await?;
        let [min_price, max_price] = [min_price, max_price]
            .map(|bound| bound.map(|price| price.convert_amount(&unit)).transpose());
        let filter =
            ListingFilter { collection, asset, min_price: min_price?, max_price: max_price?, sort };
        page.print_with_client(options, &client, List::for_filtered_listings(filter)).await
    }
}

pub fn build_stage_parser() -> impl TypedValueParser<Value = DrawStage> {
    build_name_parser(&DrawStage::ALL.map(DrawStage::get_name))
}

/// Returns a parser of the variants whose JSON forms are `names`.
pub fn build_name_parser<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    names: &[&'static str],
) -> impl TypedValueParser<Value = T> + use<T> {
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}
