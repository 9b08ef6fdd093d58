//! `dervanta bench-draw`: creates a draw with many tickets on a devnet, and sells it out.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use dervanta_client::{Client, SendOptions, SendOutcome, Signer};
use dervanta_devnet::DevnetManifest;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{
    AccountId, Amount, Created, DrawId, DrawTerms, MAX_PURCHASE_COUNT, Operation, Outcome, Prize,
};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use serde::Serialize;

const CREATOR: AccountId = AccountId(0);
const PRIZES: [Amount; 3] = [Amount(1000), Amount(500), Amount(250)];
const DRAW_DURATION: Duration = Duration::from_hours(24);
/// The first accounts, up to this number, buy in turn.
const MAX_BUYER_COUNT: u32 = 100_000;
/// Purchases that are signed and sent together.
const BATCH_LENGTH: u32 = 1000;
/// Batches in flight. They stay below a node's limit on pending transactions.
const MAX_CONCURRENT_BATCH_COUNT: usize = 48;
const SEND_TIMEOUT: Duration = Duration::from_secs(600);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// The size of the draw.
#[derive(Debug, Clone, clap::Args)]
pub struct LargeDrawOptions {
    /// Path of the devnet's devnet.json
    #[arg(long, value_name = "FILE")]
    pub devnet: PathBuf,
    /// Number of tickets
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub tickets: u32,
    /// Number of transactions that buy them [default: one for each ticket]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub purchases: Option<u32>,
}

/// A settled draw.
#[derive(Debug, Clone, Serialize)]
pub struct LargeDrawReport {
    /// Its index.
    pub draw: DrawId,
    /// Number of tickets sold.
    pub ticket_count: u32,
    /// Number of entries in the ticket list.
    pub purchase_count: u32,
    /// Time from its creation to its settlement.
    pub duration_ms: u64,
}

impl fmt::Display for LargeDrawReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { draw, ticket_count, purchase_count, duration_ms } = self;
        write!(
            formatter,
            "Draw {draw} is settled: {ticket_count} tickets in {purchase_count} purchases, {:.1?}",
            Duration::from_millis(*duration_ms)
        )
    }
}

/// Creates the draw, buys all of its tickets, and waits until it is settled.
pub async fn create_large_draw(options: LargeDrawOptions) -> Result<LargeDrawReport> {
    let ticket_count = options.tickets;
    let purchase_count = options.purchases.unwrap_or(ticket_count);
    ensure!(
        purchase_count <= ticket_count,
        "--purchases is {purchase_count}; expected at most --tickets, {ticket_count}"
    );
    ensure!(
        purchase_count <= MAX_PURCHASE_COUNT,
        "--purchases is {purchase_count}; expected at most {MAX_PURCHASE_COUNT}"
    );
    let manifest = DevnetManifest::read(&options.devnet)?;
    ensure!(manifest.account_count > 0, "{} has account_count 0", options.devnet.display());
    let config = manifest.create_client_config();
    let client = Client::connect(config).await?;
    let buyer_count = manifest.account_count.min(MAX_BUYER_COUNT).min(purchase_count);
    let buyers = (0..buyer_count).into_par_iter().map(|id| manifest.create_signer(AccountId(id)));
    let buyers = buyers.collect();

    let start_time = Instant::now();
    let draw = open_draw(&client, &manifest.create_signer(CREATOR), ticket_count).await?;
    let sale =
        Arc::new(Sale { client: client.clone(), buyers, draw, ticket_count, purchase_count });
    sale.sell_tickets().await?;
    client.wait_for_settlement(draw, SEND_TIMEOUT).await?;
    let duration_ms = start_time.elapsed().as_millis().try_into()?;
    Ok(LargeDrawReport { draw, ticket_count, purchase_count, duration_ms })
}

async fn open_draw(client: &Client, creator: &Signer, ticket_cap: u32) -> Result<DrawId> {
    let terms = DrawTerms {
        name: format!("{ticket_cap} tickets"),
        ticket_price: Amount(1),
        ticket_cap,
        close_time_ms: get_unix_time_ms() + u64::try_from(DRAW_DURATION.as_millis())?,
        prizes: PRIZES.map(Prize::Coins).to_vec(),
    };
    let operation = Operation::CreateDraw(Box::new(terms));
    match client.execute_operation(creator, operation).await?.outcome {
        SendOutcome::Final { outcome: Outcome::Applied(Created::Draw(draw)), .. } => Ok(draw),
        outcome => bail!("create_draw has outcome {outcome:?}"),
    }
}

struct Sale {
    client: Client,
    buyers: Vec<Signer>,
    draw: DrawId,
    ticket_count: u32,
    purchase_count: u32,
}

impl Sale {
    async fn sell_tickets(self: Arc<Self>) -> Result<()> {
        let mut batches = stream::iter((0..self.purchase_count).step_by(BATCH_LENGTH as usize))
            .map(|first_index| tokio::spawn(self.clone().send_batch(first_index)))
            .buffer_unordered(MAX_CONCURRENT_BATCH_COUNT);
        let (mut final_count, mut progress_time) = (0, Instant::now());
        while let Some(batch_length) = batches.try_next().await? {
            final_count += batch_length?;
            if progress_time.elapsed() >= PROGRESS_INTERVAL {
                eprintln!("{final_count} of {} purchases are final", self.purchase_count);
                progress_time = Instant::now();
            }
        }
        Ok(())
    }

    /// Returns the number of purchases in the batch, once all of them are applied.
    async fn send_batch(self: Arc<Self>, first_index: u32) -> Result<usize> {
        let (chain_id, expiry) = (self.client.get_chain_id(), self.client.select_expiry().await?);
        let sign_purchase = |index: u32| {
            let has_extra_ticket = index < self.ticket_count % self.purchase_count;
            let ticket_count =
                self.ticket_count / self.purchase_count + u32::from(has_extra_ticket);
            let operation = Operation::BuyTickets { draw: self.draw, ticket_count };
            self.buyers[index as usize % self.buyers.len()]
                .sign_operation(&chain_id, expiry, operation)
        };
        let indices = (first_index..self.purchase_count).take(BATCH_LENGTH as usize);
        let transactions: Vec<_> = indices.map(sign_purchase).collect();
        let options = SendOptions { timeout: SEND_TIMEOUT, first_endpoint_index: None };
        let mut unexpected_outcome = None;
        let record_outcome = |_, outcome| match outcome {
            SendOutcome::Final { outcome: Outcome::Applied(_), .. } => {}
            outcome => unexpected_outcome = Some(outcome),
        };
        self.client.send_transactions(&transactions, options, record_outcome).await;
        match unexpected_outcome {
            None => Ok(transactions.len()),
            Some(outcome) => bail!("a purchase in draw {} has outcome {outcome:?}", self.draw),
        }
    }
}
