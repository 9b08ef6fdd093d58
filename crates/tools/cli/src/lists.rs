//! The options and the output of the commands that list the marketplace.

use anyhow::Result;
use clap::builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser};
use dervanta_client::{List, PastEvent};
use dervanta_types::marketplace::{
    Cursor, DEFAULT_LIST_LIMIT, DrawStage, ListOptions, ListingFilter, ListingOrder, MAX_LIST_LIMIT,
};
use dervanta_types::{AccountId, Amount, CollectionId, Height};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::address::AccountArgument;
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
        let client = options.connect_client().await?;
        options.print_unverified(&client.get_unverified_list(&list, self.into()).await?)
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
    /// Lowest price to list
    #[arg(long, value_name = "COINS")]
    min_price: Option<Amount>,
    /// Highest price to list
    #[arg(long, value_name = "COINS")]
    max_price: Option<Amount>,
    /// The order; the default is id, or price_ascending with a bound on the price
    #[arg(long, value_parser = build_name_parser::<ListingOrder>(&["id", "price_ascending", "price_descending"]))]
    sort: Option<ListingOrder>,
    #[command(flatten)]
    page: PageArguments,
}

impl ListingArguments {
    pub async fn print_list(self, options: &GlobalOptions) -> Result<()> {
        let Self { collection, min_price, max_price, sort, page } = self;
        let filter = ListingFilter { collection, asset: None, min_price, max_price, sort };
        page.print_list(options, List::for_filtered_listings(filter)).await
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
