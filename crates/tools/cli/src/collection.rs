//! The `collection` commands.

use anyhow::Result;
use dervanta_client::{List, TransactionBuilder};
use dervanta_crypto::Hash;
use dervanta_types::{CollectionId, CollectionTerms, Document, Operation};

use crate::address::AccountArgument;
use crate::confirmation::confirm_recipient;
use crate::lists::PageArguments;
use crate::options::GlobalOptions;
use crate::signing::TransactionOptions;

#[derive(clap::Subcommand)]
pub enum CollectionCommand {
    /// Create a collection that the wallet's account issues
    Create {
        /// Display name, of at most 128 bytes
        name: String,
        /// Most items that the collection ever mints
        #[arg(long, value_name = "COUNT")]
        supply_cap: u64,
        /// Location of the description of the items
        #[arg(long, value_name = "URI")]
        metadata_uri: String,
        /// SHA-256 of that description
        #[arg(long, value_name = "HEX")]
        metadata_hash: Hash,
        /// Millionths of each sale's price that the issuer receives
        #[arg(long, value_name = "PPM", default_value_t = 0)]
        royalty_ppm: u32,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Mint the next items of a collection
    Mint {
        /// Index of the collection
        collection: CollectionId,
        /// Number of items, up to 10,000
        #[arg(long, default_value_t = 1)]
        count: u32,
        /// Address or index of their first owner; the default is the issuer
        #[arg(long, value_name = "ACCOUNT")]
        recipient: Option<AccountArgument>,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// List collections, newest first, as a node with an index reports them
    List {
        /// List only the collections of this account
        #[arg(long)]
        issuer: Option<AccountArgument>,
        #[command(flatten)]
        page: PageArguments,
    },
    /// List a collection's items, as a node with an index reports them
    Items {
        /// Index of the collection
        collection: CollectionId,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show a collection's issuer, terms and supply
    Show {
        /// Index of the collection
        collection: CollectionId,
    },
}

impl CollectionCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Create {
                name,
                supply_cap,
                metadata_uri,
                metadata_hash,
                royalty_ppm,
                transaction,
            } => {
                let metadata = Document { uri: metadata_uri, hash: metadata_hash };
                let terms = CollectionTerms { name, supply_cap, metadata, royalty_ppm };
                transaction
                    .execute_operation(options, Operation::CreateCollection(terms.into()))
                    .await
            }
            Self::Mint { collection, count, recipient, transaction } => {
                recipient.iter().try_for_each(|account| confirm_recipient(options, account))?;
                let client = options.connect_client().await?;
                let issuer = transaction.select_sender(options, &client).await?;
                let recipient =
                    recipient.map_or(Ok(issuer), |account| options.resolve_account(&account))?;
                let operation = Operation::MintEditions { collection, count, recipient };
                let builder = TransactionBuilder::new(issuer, operation);
                transaction.execute_builder(options, &client, builder).await
            }
            Self::List { issuer, page } => {
                let issuer = options.resolve_optional_account(issuer)?;
                page.print_list(options, List::for_collections(issuer)).await
            }
            Self::Items { collection, page } => {
                page.print_list(options, List::for_collection_items(collection)).await
            }
            Self::Show { collection } => {
                let record = options.connect_client().await?.get_collection(collection).await?;
                options.print_record("collection", collection.0, &record)
            }
        }
    }
}
