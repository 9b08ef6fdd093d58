//! The `account` and `transfer` commands.

use anyhow::Result;
use dervanta_client::List;
use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::{AccountId, Amount, Operation};

use crate::lists::{AccountListArguments, PageArguments};
use crate::options::GlobalOptions;
use crate::send::TransactionOptions;
use crate::statement::{BalanceArguments, StatementArguments};
use crate::wallet::select_account;

#[derive(clap::Subcommand)]
pub enum AccountCommand {
    /// Create an account for a public key, funded from the wallet's account
    Create {
        /// Key of the new account, from its owner's `dervanta wallet show`
        public_key: Ed25519PublicKey,
        /// Initial balance
        #[arg(long, default_value = "0")]
        amount: Amount,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Show an account's key and balance
    Show {
        /// Index of the account; the default is the wallet's
        account: Option<AccountId>,
    },
    /// List an account's items, as a node with an index reports them
    Items(AccountListArguments),
    /// List an account's tickets and their results, newest first, as a node with an index reports them
    Tickets(AccountListArguments),
    /// List an account's transactions and prizes, newest first, as a node with an index reports them
    History(AccountListArguments),
    /// Print every change of an account's balance, and check the sum against the proven balance
    Statement(StatementArguments),
    /// Prove the balances of accounts at one height
    Balances(BalanceArguments),
    /// List the accounts that have a key, as a node with an index reports them
    Find {
        /// The current key of the accounts
        key: Ed25519PublicKey,
        /// Search for the recovery key instead
        #[arg(long)]
        recovery: bool,
        #[command(flatten)]
        page: PageArguments,
    },
}

impl AccountCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Create { public_key, amount, transaction } => {
                transaction
                    .execute_operation(options, Operation::CreateAccount { public_key, amount })
                    .await
            }
            Self::Items(arguments) => arguments.print_list(options, List::for_items).await,
            Self::Tickets(arguments) => arguments.print_list(options, List::for_tickets).await,
            Self::History(arguments) => arguments.print_list(options, List::for_history).await,
            Self::Statement(arguments) => arguments.run_command(options).await,
            Self::Balances(arguments) => arguments.run_command(options).await,
            Self::Find { key, recovery, page } => {
                let select_list =
                    if recovery { List::for_recovery_key } else { List::for_public_key };
                page.print_list(options, select_list(&key)).await
            }
            Self::Show { account } => {
                let client = options.connect_client().await?;
                let account = select_account(options, &client, account).await?;
                options.print_record(
                    "account",
                    account.0.into(),
                    &client.get_account(account).await?,
                )
            }
        }
    }
}

#[derive(clap::Args)]
pub struct TransferOptions {
    /// Index of the receiving account
    recipient: AccountId,
    /// Number of coins
    amount: Amount,
    #[command(flatten)]
    transaction: TransactionOptions,
}

impl TransferOptions {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { recipient, amount, transaction } = self;
        transaction.execute_operation(options, Operation::Transfer { recipient, amount }).await
    }
}
