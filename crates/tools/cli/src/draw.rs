//! The `draw` commands.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use dervanta_client::{Client, ClientError, List};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::marketplace::DrawStage;
use dervanta_types::{AccountId, Amount, DrawId, DrawTerms, Operation, Prize};

use crate::draw_proof::{anchor_proof_file, export_draw, verify_draw, verify_proof_file};
use crate::lists::{PageArguments, build_stage_parser};
use crate::options::GlobalOptions;
use crate::send::TransactionOptions;
use crate::wallet::select_account;

#[derive(clap::Subcommand)]
pub enum DrawCommand {
    /// Open a draw and escrow its prizes
    Create {
        /// Display name, of at most 128 bytes
        name: String,
        /// Price of one ticket
        #[arg(long)]
        ticket_price: Amount,
        /// The draw closes when it has sold this many tickets
        #[arg(long)]
        ticket_cap: u32,
        /// Sales end after this time at the latest, such as 10m or 2days
        #[arg(long, value_parser = humantime::parse_duration)]
        duration: Duration,
        /// A prize, as coins:AMOUNT or item:INDEX; repeat it in prize order
        #[arg(long = "prize", value_name = "PRIZE", required = true, value_parser = parse_prize)]
        prizes: Vec<Prize>,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Buy tickets
    Buy {
        /// Index of the draw
        draw: DrawId,
        /// Number of tickets
        #[arg(long = "tickets", default_value_t = 1)]
        ticket_count: u32,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Cancel a draw that has sold no ticket
    Cancel {
        /// Index of the draw
        draw: DrawId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// List draws, newest first, as a node with an index reports them
    List {
        /// List only the draws with this status
        #[arg(long, value_parser = build_stage_parser())]
        status: Option<DrawStage>,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show a draw's terms and status
    Show {
        /// Index of the draw
        draw: DrawId,
    },
    /// Prove an account's tickets in a settled or refunded draw, and their result
    Tickets {
        /// Index of the draw
        draw: DrawId,
        /// Index of the account; the default is the wallet's
        #[arg(long)]
        account: Option<AccountId>,
    },
    /// Recompute a closed draw's winners from its ticket list and its beacon
    Verify {
        /// Index of the draw to download
        #[arg(required_unless_present = "file")]
        draw: Option<DrawId>,
        /// Check the proof that `draw export` wrote to this file; only an old one needs a node
        #[arg(long, conflicts_with = "draw")]
        file: Option<PathBuf>,
    },
    /// Write a proof of a closed draw's winners, which `draw verify --file` checks offline
    Export {
        /// Index of the draw
        draw: DrawId,
        /// Write the proof to this file instead of stdout
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Link a proof to a checkpoint, which then verifies it offline at any later time
    Anchor {
        /// A proof of any age, as `draw export` wrote it
        file: PathBuf,
        /// Write the linked proof to this file
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
}

impl DrawCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let (transaction, operation) = match self {
            Self::Create { name, ticket_price, ticket_cap, duration, prizes, transaction } => {
                let client = options.connect_client().await?;
                let close_time_ms = compute_future_time_ms(&client, duration).await?;
                let terms = DrawTerms { name, ticket_price, ticket_cap, close_time_ms, prizes };
                let operation = Operation::CreateDraw(Box::new(terms));
                return transaction.execute_with_client(options, &client, operation).await;
            }
            Self::Buy { draw, ticket_count, transaction } => {
                let client = options.connect_client().await?;
                check_ticket_sales(&client, draw).await?;
                let operation = Operation::BuyTickets { draw, ticket_count };
                return transaction.execute_with_client(options, &client, operation).await;
            }
            Self::Cancel { draw, transaction } => (transaction, Operation::CancelDraw { draw }),
            Self::List { status, page } => {
                return page.print_list(options, List::for_draws(status)).await;
            }
            Self::Show { draw } => {
                let record = options.connect_client().await?.get_draw(draw).await?;
                return options.print_record("draw", draw.0, &record);
            }
            Self::Tickets { draw, account } => {
                let client = options.connect_client().await?;
                let account = select_account(options, &client, account).await?;
                return options.print_result(&client.get_tickets(draw, account).await?);
            }
            Self::Verify { file: Some(path), .. } => {
                return verify_proof_file(options, &path).await;
            }
            Self::Anchor { file, output } => {
                return anchor_proof_file(options, &file, &output).await;
            }
            Self::Verify { draw, file: None } => {
                return verify_draw(options, draw.context("pass a draw or --file")?).await;
            }
            Self::Export { draw, output } => {
                return export_draw(options, draw, output.as_deref()).await;
            }
        };
        transaction.execute_operation(options, operation).await
    }
}

/// Returns the chain's time after `duration`. A certified timestamp corrects a local clock that is
/// behind, and the read fails if that clock is far ahead.
async fn compute_future_time_ms(client: &Client, duration: Duration) -> Result<u64> {
    let chain_time_ms = client.get_state().await?.value.get_statement().timestamp_ms;
    let now_ms = get_unix_time_ms().max(chain_time_ms);
    u64::try_from(u128::from(now_ms) + duration.as_millis()).context("--duration is too long")
}

/// Fails if a verified state proves that the sales of draw `id` have ended, since a purchase would
/// then fail and pay its fee.
async fn check_ticket_sales(client: &Client, id: DrawId) -> Result<()> {
    let draw = match client.get_draw(id).await {
        // The answering node may not have the block that created the draw yet.
        Err(ClientError::NotFound { .. }) => return Ok(()),
        result => result?.value,
    };
    // The quote reuses the state that proved the draw.
    let quote = client.get_quote().await?;
    ensure!(
        draw.is_active(&quote.parameters, quote.timestamp_ms),
        "draw {id} is sold out, cancelled or past its close time at height {}; nothing was sent",
        quote.height
    );
    Ok(())
}

fn parse_prize(text: &str) -> Result<Prize> {
    match text.to_ascii_lowercase().split_once(':') {
        Some(("coins", amount)) => Ok(Prize::Coins(amount.parse()?)),
        Some(("item", index)) => Ok(Prize::Item(index.parse()?)),
        _ => bail!("expected coins:AMOUNT or item:INDEX"),
    }
}
