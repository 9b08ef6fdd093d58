//! The `draw create` command.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use dervanta_client::{CLOCK_SKEW, Client};
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{Amount, Document, DrawRule, DrawTerms, Operation, Prize, PrizeTier};

use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;
use crate::timestamps::format_time;

#[derive(clap::Args)]
pub struct CreationArguments {
    /// Display name, of at most 128 bytes
    name: String,
    /// Price of one ticket
    #[arg(long)]
    ticket_price: Amount,
    /// The draw closes when it has sold this many tickets
    #[arg(long)]
    ticket_cap: u32,
    /// Sales end after this time at the latest, such as 10m or 2days
    #[arg(long, value_parser = dervanta_devnet::parse_duration)]
    duration: Duration,
    /// A prize, as coins:AMOUNT or item:INDEX; repeat it in prize order
    #[arg(long = "prize", value_name = "PRIZE", value_parser = parse_prize)]
    #[arg(required_unless_present = "tiers")]
    prizes: Vec<Prize>,
    /// Further winners, who each get AMOUNT and share PPM millionths of the sales; may be repeated
    #[arg(long = "tier", value_name = "WINNERS:AMOUNT[:PPM]", value_parser = parse_tier)]
    tiers: Vec<PrizeTier>,
    /// Most tickets that one account can buy
    #[arg(long, value_name = "TICKETS")]
    account_limit: Option<u32>,
    /// Refund every buyer if the draw closes with fewer tickets
    #[arg(long = "min-tickets", value_name = "TICKETS")]
    min_ticket_count: Option<u32>,
    /// Wait for the end of --duration even if the draw is sold out
    #[arg(long)]
    fixed_date: bool,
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
        let rules = self.list_rules();
        let Self { name, ticket_price, ticket_cap, duration, prizes, transaction, .. } = self;
        let client = options.connect_client().await?;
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

    fn list_rules(&self) -> Vec<DrawRule> {
        let document = self.rules_uri.clone().zip(self.rules_hash);
        (self.tiers.iter().copied().map(DrawRule::PrizeTier))
            .chain(self.account_limit.map(DrawRule::AccountLimit))
            .chain(self.min_ticket_count.map(DrawRule::MinTicketCount))
            .chain(self.fixed_date.then_some(DrawRule::FixedDate))
            .chain(self.admission_key.map(DrawRule::AdmissionKey))
            .chain(document.map(|(uri, hash)| DrawRule::Document(Document { uri, hash })))
            .collect()
    }
}

fn parse_tier(text: &str) -> Result<PrizeTier> {
    let (winner_count, rest) = text.split_once(':').context("expected WINNERS:AMOUNT[:PPM]")?;
    let (amount, share_ppm) = rest.split_once(':').unwrap_or((rest, "0"));
    Ok(PrizeTier {
        winner_count: winner_count.parse()?,
        amount: amount.parse()?,
        revenue_share_ppm: share_ppm.parse()?,
    })
}

fn parse_prize(text: &str) -> Result<Prize> {
    match text.to_ascii_lowercase().split_once(':') {
        Some(("coins", amount)) => Ok(Prize::Coins(amount.parse()?)),
        Some(("item", index)) => Ok(Prize::Item(index.parse()?)),
        _ => bail!("expected coins:AMOUNT or item:INDEX"),
    }
}

/// Returns the chain's time after `duration`. A certified timestamp corrects a local clock that is
/// behind, and the read fails if that clock is far ahead.
async fn compute_future_time_ms(client: &Client, duration: Duration) -> Result<u64> {
    let state = client.get_state().await?.value;
    let (chain_time_ms, clock_ms) = (state.get_statement().timestamp_ms, get_unix_time_ms());
    // Either time may be the wrong one, and the first sale makes the close time permanent.
    ensure!(
        !(state.get_confirmed_time_ms()..chain_time_ms)
            .contains(&(clock_ms + CLOCK_SKEW.as_millis() as u64)),
        "--duration has no certain start: the chain's time is unconfirmed, and {} ms ahead of the \
         local clock; correct that clock, or try again later",
        chain_time_ms - clock_ms
    );
    let now_ms = clock_ms.max(chain_time_ms);
    u64::try_from(u128::from(now_ms) + duration.as_millis()).context("--duration is too long")
}
