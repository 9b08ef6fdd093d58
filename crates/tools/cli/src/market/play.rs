//! The `prize-table play` command.

use anyhow::{Result, bail};
use dervanta_client::{
    Client, TransactionBuilder, Verified, compute_table_odds, create_play_request,
};
use dervanta_types::{AssetId, MarketOperation, MinStock, PrizeTable, TableId, TablePrize};

use crate::address::AccountArgument;
use crate::amounts::DecimalAmount;
use crate::confirmation::{confirm_payment, confirm_recipient};
use crate::options::GlobalOptions;
use crate::output::print_note;
use crate::signing::TransactionOptions;

#[derive(clap::Args)]
pub struct PlayArguments {
    /// Index of the table
    table: TableId,
    /// Number of plays, up to 32
    #[arg(long, default_value_t = 1)]
    count: u32,
    /// The expected price of all the plays; without it, one in an asset or above 1,000 base fees
    /// needs a confirmation at the terminal
    #[arg(long, value_name = "AMOUNT")]
    total: Option<DecimalAmount>,
    /// The asset of --total; 0 is the coin
    #[arg(long, default_value = "0", requires = "total")]
    asset: AssetId,
    /// In a series, fail unless this many of its top prizes are left [default: all that are left now]
    #[arg(long = "min-top-prizes", value_name = "COUNT")]
    min_top_prize_count: Option<u32>,
    /// Address or index of the account that gets the prizes; the default is the player
    #[arg(long, value_name = "ACCOUNT")]
    recipient: Option<AccountArgument>,
    #[command(flatten)]
    transaction: TransactionOptions,
}

impl PlayArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { table: id, count, asset, transaction, .. } = self;
        self.recipient.iter().try_for_each(|account| confirm_recipient(options, account))?;
        let client = options.connect_client().await?;
        let read_table =
            async { Ok(client.retry_lagging_read(|| client.get_playable_table(id)).await?) };
        let (table, player) =
            tokio::try_join!(read_table, transaction.select_sender(options, &client))?;
        let recipient = options.resolve_optional_account(self.recipient)?.unwrap_or(player);
        let mut request = create_play_request(id, &table.value, count, recipient);
        let (price_asset, price) = (request.asset, request.total);
        if let Some(total) = &self.total {
            (request.asset, request.total) = (asset, total.resolve_amount(&client, asset).await?);
        }
        if let Some(count) = self.min_top_prize_count {
            if count > 0 && request.min_stock.is_none() {
                let operation = MarketOperation::Play(request).into();
                transaction.check_earlier_run(options, &client, player, operation).await?;
                bail!("--min-top-prizes is {count}, but table {id} has no stock of prizes");
            }
            request.min_stock =
                request.min_stock.map(|stock| MinStock { count, ..stock }).filter(|_| count > 0);
        }
        let unit = client.get_asset_unit(price_asset).await?;
        let (cost, noun) = (unit.describe_amount(price), if count == 1 { "play" } else { "plays" });
        let offer = format!("{cost} for {count} {noun} of table {id} ({})", table.value.terms.name);
        if !options.json {
            print_note(format!("Total: {offer}"));
            if let Some(stock) = request.min_stock {
                print_protection(&client, &table, stock).await?;
            }
        }
        if self.total.is_none() {
            confirm_payment(options, &client, (&unit, price), &offer)?;
        }
        let builder = TransactionBuilder::new(player, MarketOperation::Play(request).into());
        transaction.execute_builder(options, &client, builder).await
    }
}

/// Names the prizes whose stock the purchase requires.
async fn print_protection(
    client: &Client,
    Verified { height, value: table }: &Verified<PrizeTable>,
    stock: MinStock,
) -> Result<()> {
    let describe_outcome = |index: usize| describe_prize(client, table.terms.outcomes[index].prize);
    let (odds, count) = (compute_table_odds(table), stock.count);
    let indices =
        Vec::from_iter(stock.iter_outcomes(&table.terms).filter(|&index| odds[index] > 0.0));
    let mut prizes = Vec::new();
    for &index in &indices {
        prizes.push(format!("{}, 1 in {:.1}", describe_outcome(index).await?, odds[index].recip()));
    }
    let (noun, suffix) = if prizes.len() == 1 { ("prize", "") } else { ("prizes", " in total") };
    print_note(format!(
        "Top {noun} at height {height}: {}; the purchase fails with fewer than {count} left{suffix}",
        prizes.join("; ")
    ));
    Ok(())
}

async fn describe_prize(client: &Client, prize: TablePrize) -> Result<String> {
    Ok(match prize {
        TablePrize::Nothing => "nothing".to_owned(),
        TablePrize::Amount { asset, amount } => {
            client.get_asset_unit(asset).await?.describe_amount(amount)
        }
        TablePrize::Item(item) => format!("item {item}"),
        TablePrize::Edition(collection) => format!("a new item of collection {collection}"),
    })
}
