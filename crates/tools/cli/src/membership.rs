//! The `validator`, `evidence`, `group` and `dkg` commands.

use std::path::PathBuf;

use anyhow::Result;
use dervanta_types::*;

use crate::exact_json::read_exact_file;
use crate::lists::build_name_parser;
use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;

#[derive(clap::Subcommand)]
pub enum ValidatorCommand {
    /// Bond a node from the wallet's balance; the wallet's account becomes its owner
    Bond {
        /// The bond request that `dervanta init --owner` wrote on the node
        #[arg(long, value_name = "FILE")]
        request: PathBuf,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Request that a validator leaves the set; keep its node running until its stage is
    /// exited and it has an unlock_height
    Exit {
        /// ID of a validator that the wallet's account owns
        validator: ValidatorId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Take the bond and the unpaid income of a validator that has reached its unlock_height
    Withdraw {
        /// ID of a validator that the wallet's account owns
        validator: ValidatorId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Move a validator's unpaid_income to the wallet's balance
    WithdrawIncome {
        /// ID of a validator that the wallet's account owns
        validator: ValidatorId,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Show a node's unverified description of a validator
    Show {
        /// ID of the validator
        validator: ValidatorId,
    },
    /// Show a node's unverified list of validators
    List(PageOptions),
}

impl ValidatorCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let (transaction, operation) = match self {
            Self::Bond { request, transaction } => {
                (transaction, Operation::Bond(read_exact_file(&request)?))
            }
            Self::Exit { validator, transaction } => (transaction, Operation::Exit { validator }),
            Self::Withdraw { validator, transaction } => {
                (transaction, Operation::Withdraw { validator })
            }
            Self::WithdrawIncome { validator, transaction } => {
                (transaction, Operation::WithdrawIncome { validator })
            }
            Self::Show { validator } => {
                return show_entry::<ValidatorView>(options, validator.0).await;
            }
            Self::List(page) => return page.show_page::<ValidatorView>(options).await,
        };
        transaction.execute_operation(options, operation).await
    }
}

#[derive(clap::Subcommand)]
pub enum EvidenceCommand {
    /// Slash a validator that signed two conflicting messages
    Submit {
        /// The evidence as JSON
        file: PathBuf,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
}

impl EvidenceCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self::Submit { file, transaction } = self;
        transaction
            .execute_operation(options, Operation::SubmitEvidence(read_exact_file(&file)?))
            .await
    }
}

#[derive(clap::Subcommand)]
pub enum GroupCommand {
    /// Show a node's unverified description of a group
    Show {
        /// ID of the group
        group: GroupId,
    },
    /// Show a node's unverified list of qualified, active and retired groups
    List {
        /// List only the groups in this stage
        #[arg(long, value_parser = build_name_parser::<GroupStage>(&["qualified", "active", "retired"]))]
        stage: Option<GroupStage>,
        #[command(flatten)]
        page: PageOptions,
    },
}

impl GroupCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Show { group } => show_entry::<GroupView>(options, group.0).await,
            Self::List { stage: None, page } => page.show_page::<GroupView>(options).await,
            Self::List { stage: Some(stage), page: PageOptions { cursor, limit } } => {
                let client = options.connect_client().await?;
                options.print_unverified(
                    &client.get_unverified_groups(stage, cursor, limit.into()).await?,
                )
            }
        }
    }
}

#[derive(clap::Subcommand)]
pub enum DkgCommand {
    /// Show a node's unverified list of the DKGs in progress
    List(PageOptions),
}

impl DkgCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self::List(page) = self;
        page.show_page::<DkgView>(options).await
    }
}

#[derive(clap::Args)]
pub struct PageOptions {
    /// The next_cursor of the previous page, or the lowest ID to list
    #[arg(long, default_value_t = 0)]
    cursor: u64,
    /// Maximum number of entries
    #[arg(long, value_name = "COUNT", default_value_t = MAX_VIEW_PAGE_SIZE as u16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_VIEW_PAGE_SIZE as i64))]
    limit: u16,
}

impl PageOptions {
    async fn show_page<V: MembershipView>(&self, options: &GlobalOptions) -> Result<()> {
        let client = options.connect_client().await?;
        let page = client.get_unverified_page::<V>(self.cursor, self.limit.into()).await?;
        options.print_unverified(&page)
    }
}

async fn show_entry<V: MembershipView>(options: &GlobalOptions, id: u32) -> Result<()> {
    options.print_unverified(&options.connect_client().await?.get_unverified_view::<V>(id).await?)
}
