//! Creation of a node's keys.

use std::path::PathBuf;

use anyhow::Result;
use dervanta_node::describe_peer;
use dervanta_node::keys::KeyDirectory;
use dervanta_types::AccountId;
use serde_json::json;

use crate::options::GlobalOptions;

/// Stands for the address in the seed string when `--address` is absent.
const ADDRESS_PLACEHOLDER: &str = "HOST:PORT";

#[derive(clap::Args)]
pub struct InitOptions {
    /// Directory for the identity key and the safety log. Existing ones are kept
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// Address at which peers reach the node
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
}

impl InitOptions {
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let keys = KeyDirectory::open_or_create(&self.key_directory)?;
        let address = self.address.as_deref().unwrap_or(ADDRESS_PLACEHOLDER);
        let validator =
            keys.get_identity().create_registration(address.to_owned(), AccountId(0)).validator;
        options.print_result(&json!({
            "identity_key": validator.identity_key,
            "vote_key": validator.vote_key,
            "network_key": validator.network_key,
            "encryption_key": validator.encryption_key,
            "seed": describe_peer(&validator).to_string(),
        }))
    }
}
