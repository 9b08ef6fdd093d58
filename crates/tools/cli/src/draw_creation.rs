//! The `draw create` command.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use dervanta_client::AssetUnit;
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_types::{
    AssetId, Document, DrawRule, DrawTerms, Operation, Prize, PrizeTier, TablePrize,
};

use crate::amounts::DecimalAmount;
use crate::market_arguments::PrizeArgument;
use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;
use crate::timestamps::{compute_future_time_ms, format_time};

#[derive(clap::Args)]
pub struct CreationArguments {
    /// Display name, of at most 128 bytes
    name: String,
    /// Price of one ticket
    #[arg(long)]
    ticket_price: DecimalAmount,
    /// The asset of the ticket price and of the tiers; 0 is the coin
    #[arg(long, default_value = "0")]
    asset: AssetId,
    /// The draw closes when it has sold this many tickets
    #[arg(long)]
    ticket_cap: u32,
    /// Sales end after this time at the latest, such as 10m or 2days
    #[arg(long, value_parser = dervanta_devnet::parse_duration)]
    duration: Duration,
    /// A prize, as coins:AMOUNT, item:INDEX or asset:ASSET:AMOUNT; repeat it in prize order
    #[arg(long = "prize", value_name = "PRIZE")]
    #[arg(required_unless_present = "tiers")]
    prizes: Vec<PrizeArgument>,
    /// Further winners, who each get AMOUNT and share PPM millionths of the sales; may be repeated
    #[arg(long = "tier", value_name = "WINNERS:AMOUNT[:PPM]", value_parser = parse_tier)]
    tiers: Vec<TierArgument>,
    /// Most tickets that one account can buy
    #[arg(long, value_name = "TICKETS")]
    account_limit: Option<u32>,
    /// Refund every buyer if the draw closes with fewer tickets
    #[arg(long = "min-tickets", value_name = "TICKETS")]
    min_ticket_count: Option<u32>,
    /// Wait for the end of --duration even if the draw is sold out
    #[arg(long)]
    fixed_date: bool,
    /// Draw among all of --ticket-cap, so that the odds do not depend on the sales
    #[arg(long)]
    fixed_odds: bool,
    /// A key that must cosign each purchase
    #[arg(long, value_name = "KEY")]
    admission_key: Option<Ed25519PublicKey>,
    /// Location of the promoter's rules
    #[arg(long, value_name = "URI", requires = "rules_hash")]
    rules_uri: Option<String>,
    /// SHA-256 of the promoter's rules
    #[arg(long, value_name = "HEX", requires = "rules_uri")]
    rules_hash: Option<Hash>,
    #[command(flatten)]
    transaction: TransactionOptions,
}

impl CreationArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let client = options.connect_client().await?;
        let unit = client.get_asset_unit(self.asset).await?;
        let (rules, ticket_price) =
            (self.list_rules(&unit)?, self.ticket_price.convert_amount(&unit)?);
        let Self { name, ticket_cap, duration, transaction, .. } = self;
        let mut prizes = Vec::new();
        for prize in self.prizes {
            prizes.push(match prize.resolve_prize(&client).await? {
                TablePrize::Amount { asset, amount } => Prize::from_amount(asset, amount),
                TablePrize::Item(item) => Prize::Item(item),
                TablePrize::Nothing | TablePrize::Edition(_) => {
                    bail!("--prize of a draw must be coins, an item or an asset")
                }
            });
        }
        let close_time_ms = compute_future_time_ms(&client, duration).await?;
        if !options.json {
            eprintln!("Sales end at {}", format_time(close_time_ms));
        }
        let terms = Box::new(DrawTerms { name, ticket_price, ticket_cap, close_time_ms, prizes });
        let operation = if rules.is_empty() {
            Operation::CreateDraw(terms)
        } else {
            Operation::CreateDrawWithRules { terms, rules }
        };
        transaction.execute_with_client(options, &client, operation).await
    }

    fn list_rules(&self, unit: &AssetUnit) -> Result<Vec<DrawRule>> {
        let tiers = self.tiers.iter().map(
            |&TierArgument { winner_count, ref amount, revenue_share_ppm }| {
                Ok(DrawRule::PrizeTier(PrizeTier {
                    winner_count,
                    amount: amount.convert_amount(unit)?,
                    revenue_share_ppm,
                }))
            },
        );
        let document = self.rules_uri.clone().zip(self.rules_hash);
        let other_rules = (self.account_limit.map(DrawRule::AccountLimit).into_iter())
            .chain(self.min_ticket_count.map(DrawRule::MinTicketCount))
            .chain(self.fixed_date.then_some(DrawRule::FixedDate))
            .chain(self.admission_key.map(DrawRule::AdmissionKey))
            .chain(document.map(|(uri, hash)| DrawRule::Document(Document { uri, hash })))
            .chain((self.asset != AssetId::COIN).then_some(DrawRule::Asset(self.asset)))
            .chain(self.fixed_odds.then_some(DrawRule::FixedOdds));
        tiers.chain(other_rules.map(Ok)).collect()
    }
}

#[derive(Clone)]
struct TierArgument {
    winner_count: u32,
    amount: DecimalAmount,
    revenue_share_ppm: u32,
}

fn parse_tier(text: &str) -> Result<TierArgument> {
    let (winner_count, rest) = text.split_once(':').context("expected WINNERS:AMOUNT[:PPM]")?;
    let (amount, share_ppm) = rest.split_once(':').unwrap_or((rest, "0"));
    Ok(TierArgument {
        winner_count: winner_count.parse()?,
        amount: amount.parse()?,
        revenue_share_ppm: share_ppm.parse()?,
    })
}
