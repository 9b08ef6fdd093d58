//! The `account` and `transfer` commands.

use anyhow::Result;
use dervanta_client::List;
use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::market_api::PlayFilter;
use dervanta_types::{Amount, CollectionId, Operation};
use serde_json::json;

use crate::account_keys::KeyCommand;
use crate::address::AccountArgument;
use crate::confirmation::{confirm_recipient, get_max_unconfirmed_amount};
use crate::key_changes::check_key_is_settled;
use crate::lists::{AccountHistoryArguments, AccountListArguments, PageArguments};
use crate::options::GlobalOptions;
use crate::output::merge_objects;
use crate::signing::TransactionOptions;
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
    #[command(flatten)]
    Keys(KeyCommand),
    /// Show an account's address, keys and balance
    Show {
        /// Index or address of the account; the default is the wallet's
        account: Option<AccountArgument>,
    },
    /// Show the next number of each channel that an account has used; any other has 0
    Channels {
        /// Index or address of the account; the default is the wallet's
        account: Option<AccountArgument>,
    },
    /// Show an account's recovery version and its recently replaced keys
    KeyHistory {
        /// Index or address of the account; the default is the wallet's
        account: Option<AccountArgument>,
    },
    /// List an account's items, as a node with an index reports them
    Items {
        /// List only the items of this collection
        #[arg(long)]
        collection: Option<CollectionId>,
        #[command(flatten)]
        list: AccountListArguments,
    },
    /// List an account's balances of assets, as a node with an index reports them
    Holdings(AccountListArguments),
    /// List the plays whose prizes an account got, newest first, as a node with an index reports them
    Plays(AccountHistoryArguments),
    /// List an account's tickets and their results, newest first, as a node with an index reports them
    Tickets(AccountHistoryArguments),
    /// List an account's transactions and prizes, newest first, as a node with an index reports them
    History(AccountHistoryArguments),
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
            Self::Keys(command) => command.run_command(options).await,
            Self::Items { collection, list } => {
                let select_list = |owner| match collection {
                    Some(collection) => List::for_owned_editions(owner, collection),
                    None => List::for_items(owner),
                };
                list.print_list(options, select_list).await
            }
            Self::Holdings(arguments) => arguments.print_list(options, List::for_holdings).await,
            Self::Plays(arguments) => {
                arguments
                    .print_list(options, |account| List::for_plays(PlayFilter::Recipient(account)))
                    .await
            }
            Self::Tickets(arguments) => arguments.print_list(options, List::for_tickets).await,
            Self::History(arguments) => arguments.print_list(options, List::for_history).await,
            Self::Statement(arguments) => arguments.run_command(options).await,
            Self::Balances(arguments) => arguments.run_command(options).await,
            Self::Find { key, recovery, page } => {
                let select_list =
                    if recovery { List::for_recovery_key } else { List::for_public_key };
                page.print_list(options, select_list(&key)).await
            }
            Self::Channels { account } => {
                let client = options.connect_client().await?;
                let account = select_account(options, &client, account).await?;
                options.print_record(
                    "account",
                    account.0.into(),
                    &client.get_channels(account).await?,
                )
            }
            Self::KeyHistory { account } => {
                let client = options.connect_client().await?;
                let account = select_account(options, &client, account).await?;
                options.print_record(
                    "account",
                    account.0.into(),
                    &client.get_key_history(account).await?,
                )
            }
            Self::Show { account } => {
                let client = options.connect_client().await?;
                if account.is_none() {
                    check_key_is_settled(&options.wallet, &client).await?;
                }
                let account = select_account(options, &client, account).await?;
                let record = client.get_account(account).await?;
                let address = account.format_address(&client.get_chain_id());
                let key =
                    json!({ "account": account, "address": address, "height": record.height });
                options.print_result(&merge_objects(key, json!(record.value)))
            }
        }
    }
}

#[derive(clap::Args)]
pub struct TransferOptions {
    /// Address or index of the receiving account
    recipient: AccountArgument,
    /// Number of coins
    amount: Amount,
    #[command(flatten)]
    transaction: TransactionOptions,
}

impl TransferOptions {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { recipient, amount, transaction } = self;
        let operation =
            Operation::Transfer { recipient: options.resolve_account(&recipient)?, amount };
        let client = options.connect_client().await?;
        if amount > get_max_unconfirmed_amount(&client) {
            confirm_recipient(options, &recipient)?;
        }
        transaction.execute_with_client(options, &client, operation).await
    }
}
