//! The `draw` commands.

use std::path::PathBuf;

use anyhow::{Context, Result};
use dervanta_client::{List, Verified};
use dervanta_types::marketplace::{DrawFilter, DrawStage};
use dervanta_types::{AssetId, DrawId, Operation};
use serde_json::json;

use crate::address::AccountArgument;
use crate::draw_creation::CreationArguments;
use crate::draw_proof::{
    add_state_height, anchor_proof_file, export_draw, verify_draw, verify_player_proof,
    verify_proof_file,
};
use crate::draw_purchase::{PurchaseArguments, TicketArguments};
use crate::lists::{PageArguments, build_stage_parser};
use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;
use crate::wallet::select_account;

#[derive(clap::Subcommand)]
pub enum DrawCommand {
    /// Open a draw and escrow its prizes
    Create(Box<CreationArguments>),
    /// Show the price of tickets, and their lowest odds over all sales that are still possible
    Odds(TicketArguments),
    /// Buy tickets
    Buy(PurchaseArguments),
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
        /// List only the draws of this account
        #[arg(long, value_name = "ACCOUNT")]
        creator: Option<AccountArgument>,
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
        #[arg(required_unless_present = "file")]
        draw: Option<DrawId>,
        /// Index or address of the account; the default is the wallet's
        #[arg(long)]
        account: Option<AccountArgument>,
        /// Check the proof that `draw export --account` wrote to this file, without a node
        #[arg(long, conflicts_with_all = ["draw", "account"])]
        file: Option<PathBuf>,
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
        /// Include only this account's tickets, for `draw tickets --file`
        #[arg(long)]
        account: Option<AccountArgument>,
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
            Self::Create(arguments) => return arguments.run_command(options).await,
            Self::Odds(arguments) => return arguments.print_odds(options).await,
            Self::Buy(arguments) => return arguments.run_command(options).await,
            Self::Cancel { draw, transaction } => (transaction, Operation::CancelDraw { draw }),
            Self::List { status, creator, page } => {
                let filter =
                    DrawFilter { status, creator: options.resolve_optional_account(creator)? };
                return page.print_list(options, List::for_filtered_draws(filter)).await;
            }
            Self::Show { draw } => {
                let client = options.connect_client().await?;
                let Verified { height, value: record } = client.get_draw(draw).await?;
                let mut value = json!(record);
                if record.get_asset() != AssetId::COIN {
                    value["terms"]["asset"] = json!(record.get_asset());
                }
                return options
                    .print_market_record(&client, ("draw", draw.0), &Verified { height, value })
                    .await;
            }
            Self::Tickets { file: Some(path), .. } => {
                return verify_player_proof(options, &path).await;
            }
            Self::Tickets { draw, account, file: None } => {
                let draw = draw.context("pass a draw or --file")?;
                let client = options.connect_client().await?;
                let account = select_account(options, &client, account).await?;
                let tickets = client.get_tickets(draw, account).await;
                let tickets = tickets.map_err(|error| add_state_height(&client, error))?;
                return options.print_with_units(json!(tickets)).await;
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
            Self::Export { draw, account, output } => {
                let account = options.resolve_optional_account(account)?;
                return export_draw(options, draw, account, output.as_deref()).await;
            }
        };
        transaction.execute_operation(options, operation).await
    }
}
