//! The `collection` commands.

use anyhow::Result;
use dervanta_client::List;
use dervanta_types::{AccountId, CollectionId};

use crate::lists::PageArguments;
use crate::options::GlobalOptions;

#[derive(clap::Subcommand)]
pub enum CollectionCommand {
    /// List collections, newest first, as a node with an index reports them
    List {
        /// List only the collections of this account
        #[arg(long)]
        issuer: Option<AccountId>,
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
            Self::List { issuer, page } => {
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
