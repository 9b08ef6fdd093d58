//! The `prize-table` commands.

use anyhow::Result;
use dervanta_client::{List, Verified, compute_table_odds};
use dervanta_types::market_api::{PlayFilter, TableFilter};
use dervanta_types::*;
use futures::future::try_join_all;
use serde_json::json;

use super::play::PlayArguments;
use super::play_proof::{AnchorArguments, ExportArguments, VerifyArguments};
use crate::address::AccountArgument;
use crate::amounts::DecimalAmount;
use crate::lists::{PageArguments, RangeArguments, build_name_parser};
use crate::market_arguments::PrizeArgument;
use crate::options::GlobalOptions;
use crate::output::merge_objects;
use crate::signing::TransactionOptions;

#[derive(clap::Subcommand)]
pub enum PrizeTableCommand {
    /// Open a series of scratch cards, or a loot box with fixed odds
    Create(CreationArguments),
    /// Buy plays, and show their verified results
    Play(PlayArguments),
    /// End a table's sales; the next block returns its remaining prizes
    Close {
        /// Index of the table
        table: TableId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// List prize tables, newest first, as a node with an index reports them
    List {
        /// List only the tables of this account
        #[arg(long, value_name = "ACCOUNT")]
        creator: Option<AccountArgument>,
        /// List only the tables with this status
        #[arg(long, value_parser = build_name_parser::<TableStatus>(&["open", "closing", "closed"]))]
        status: Option<TableStatus>,
        #[command(flatten)]
        page: PageArguments,
    },
    /// List a table's settled plays, newest first, as a node with an index reports them
    Plays {
        /// Index of the table
        table: TableId,
        #[command(flatten)]
        page: PageArguments,
        #[command(flatten)]
        range: RangeArguments,
    },
    /// Show a table's terms, its stock, and the probability of each outcome
    Show {
        /// Index of the table
        table: TableId,
    },
    /// Prove the prizes of a purchase of plays, with the indices of its new items
    Verify(VerifyArguments),
    /// Write a proof of a purchase of plays, which `prize-table verify --file` checks offline
    Export(ExportArguments),
    /// Link a proof to a checkpoint, which then verifies it offline at any later time
    Anchor(AnchorArguments),
}

#[derive(clap::Args)]
pub struct CreationArguments {
    /// Display name, of at most 128 bytes
    name: String,
    /// A series escrows its prizes and sells each once; fixed odds mint theirs
    #[arg(long, value_parser = build_name_parser::<TableKind>(&["series", "fixed_odds"]))]
    kind: TableKind,
    /// Price of one play
    #[arg(long, value_name = "AMOUNT")]
    price: DecimalAmount,
    /// The asset of the price; 0 is the coin
    #[arg(long, default_value = "0")]
    asset: AssetId,
    /// A count in a series, or else relative odds, and its prize: nothing, coins:AMOUNT,
    /// asset:ASSET:AMOUNT, item:INDEX or edition:COLLECTION; repeat it up to 64 times
    #[arg(long = "outcome", value_name = "WEIGHT:PRIZE", required = true, value_parser = parse_outcome)]
    outcomes: Vec<(u32, PrizeArgument)>,
    #[command(flatten)]
    transaction: TransactionOptions,
}

impl PrizeTableCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Create(arguments) => arguments.run_command(options).await,
            Self::Play(arguments) => arguments.run_command(options).await,
            Self::Close { table, transaction } => {
                transaction
                    .execute_operation(options, MarketOperation::CloseTable { table }.into())
                    .await
            }
            Self::List { creator, status, page } => {
                let filter =
                    TableFilter { creator: options.resolve_optional_account(creator)?, status };
                page.print_list(options, List::for_prize_tables(filter)).await
            }
            Self::Plays { table, page, range } => {
                let list = List::for_plays(PlayFilter::Table(table));
                page.print_list(options, list.with_from_height(range.from_height)).await
            }
            Self::Show { table } => {
                let client = options.connect_client().await?;
                let record = client.get_prize_table(table).await?;
                let playable = client.settle_pending_plays(table, record.clone()).await?.value;
                let Verified { height, value } = record;
                let value = merge_objects(
                    json!(value),
                    json!({ "probabilities": compute_table_odds(&playable) }),
                );
                options
                    .print_market_record(&client, ("table", table.0), &Verified { height, value })
                    .await
            }
            Self::Verify(arguments) => arguments.run_command(options).await,
            Self::Anchor(arguments) => arguments.run_command(options).await,
            Self::Export(arguments) => arguments.run_command(options).await,
        }
    }
}

impl CreationArguments {
    async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { name, kind, price, asset, outcomes, transaction } = self;
        let client = options.connect_client().await?;
        let outcomes = try_join_all(outcomes.into_iter().map(async |(weight, prize)| {
            prize.resolve_prize(&client).await.map(|prize| TableOutcome { weight, prize })
        }));
        let (price, outcomes) =
            tokio::try_join!(price.print_amount(options, &client, ("Price", asset)), outcomes)?;
        let operation =
            MarketOperation::CreateTable(TableTerms { name, kind, asset, price, outcomes });
        transaction.execute_with_client(options, &client, operation.into()).await
    }
}

fn parse_outcome(text: &str) -> Result<(u32, PrizeArgument)> {
    let Some((weight, prize)) = text.split_once(':') else {
        anyhow::bail!("expected WEIGHT:PRIZE")
    };
    Ok((weight.parse()?, prize.parse()?))
}
