//! The `draw` commands.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use dervanta_types::{Amount, DrawId, DrawStatus, DrawTerms, Operation, Prize};
use serde_json::json;

use crate::options::GlobalOptions;
use crate::send::WaitOptions;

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
        /// The draw closes after this time at the latest, such as 10m or 2days
        #[arg(long, value_parser = humantime::parse_duration)]
        duration: Duration,
        /// A prize, as coins:AMOUNT or item:INDEX; repeat it in prize order
        #[arg(long = "prize", value_name = "PRIZE", required = true, value_parser = parse_prize)]
        prizes: Vec<Prize>,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Buy tickets
    Buy {
        /// Index of the draw
        draw: DrawId,
        /// Number of tickets
        #[arg(long = "tickets", default_value_t = 1)]
        ticket_count: u32,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Cancel a draw that has sold no ticket
    Cancel {
        /// Index of the draw
        draw: DrawId,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Show a draw's terms and status
    Show {
        /// Index of the draw
        draw: DrawId,
    },
    /// Recompute a closed draw's winners from its ticket list and its beacon
    Verify {
        /// Index of the draw
        draw: DrawId,
    },
}

impl DrawCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let (wait, operation) = match self {
            Self::Create { name, ticket_price, ticket_cap, duration, prizes, wait } => {
                let close_time = SystemTime::now().duration_since(UNIX_EPOCH)?;
                let close_time_ms = u64::try_from(close_time.saturating_add(duration).as_millis())
                    .context("--duration is too long")?;
                let terms = DrawTerms { name, ticket_price, ticket_cap, close_time_ms, prizes };
                (wait, Operation::CreateDraw(Box::new(terms)))
            }
            Self::Buy { draw, ticket_count, wait } => {
                (wait, Operation::BuyTickets { draw, ticket_count })
            }
            Self::Cancel { draw, wait } => (wait, Operation::CancelDraw { draw }),
            Self::Show { draw } => {
                let record = options.connect_client().await?.get_draw(draw).await?;
                return options.print_record("draw", draw.0, &record);
            }
            Self::Verify { draw } => return verify_draw(options, draw).await,
        };
        wait.execute_operation(options, operation).await
    }
}

async fn verify_draw(options: &GlobalOptions, draw_id: DrawId) -> Result<()> {
    let result = options.connect_client().await?.verify_draw(draw_id).await?;
    let winners: Vec<_> = (result.winners.iter().zip(&result.draw.terms.prizes))
        .map(|(winner, prize)| {
            json!({ "ticket": winner.ticket, "account": winner.account, "prize": prize })
        })
        .collect();
    options.print_result(&json!({
        "draw": draw_id,
        "name": result.draw.terms.name,
        "verified": true,
        "settled": matches!(result.draw.status, DrawStatus::Settled { .. }),
        "ticket_count": result.draw.ticket_count,
        "beacon_height": result.beacon.height,
        "randomness": result.beacon.randomness,
        "winners": winners,
    }))
}

fn parse_prize(text: &str) -> Result<Prize> {
    match text.to_ascii_lowercase().split_once(':') {
        Some(("coins", amount)) => Ok(Prize::Coins(amount.parse()?)),
        Some(("item", index)) => Ok(Prize::Item(index.parse()?)),
        _ => bail!("expected coins:AMOUNT or item:INDEX"),
    }
}
