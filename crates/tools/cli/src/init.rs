//! Creation of a node's keys and of its bond request.

use std::path::PathBuf;

use anyhow::Result;
use dervanta_chain::genesis::Genesis;
use dervanta_crypto::Ed25519PublicKey;
use dervanta_node::keys::KeyDirectory;
use dervanta_node::{describe_peer, parse_address};
use dervanta_types::AccountId;
use serde_json::json;

use crate::options::GlobalOptions;
use crate::output_file::write_output_file;

/// Stands for the address in the seed string when `--address` is absent.
const ADDRESS_PLACEHOLDER: &str = "HOST:PORT";
const MAX_REQUEST_BYTES: u64 = 64 * 1024;

/// The node that a bond request is for. Its keys can create the request again.
#[derive(serde::Deserialize, PartialEq)]
struct RequestSubject {
    identity_key: Ed25519PublicKey,
    address: serde::de::IgnoredAny,
}

#[derive(clap::Args)]
pub struct InitOptions {
    /// Directory for the identity key and the safety log. Existing ones are kept
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// Address at which peers reach the node
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    address: Option<String>,
    /// Genesis directory of the chain for which the bond request is valid
    #[arg(long, value_name = "DIRECTORY")]
    genesis: Option<PathBuf>,
    /// Write a bond request that only this account can submit
    #[arg(long, value_name = "ACCOUNT", requires_all = ["address", "genesis"])]
    owner: Option<AccountId>,
    /// File for the bond request, which holds no secret
    #[arg(long, value_name = "FILE", default_value = "bond-request.json")]
    output: PathBuf,
}

impl InitOptions {
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let genesis = self.genesis.as_deref().map(Genesis::open).transpose()?;
        let keys = KeyDirectory::open_or_create(&self.key_directory)?;
        let identity = keys.get_identity();
        let address = self.address.unwrap_or_else(|| ADDRESS_PLACEHOLDER.to_owned());
        let validator =
            identity.create_registration(address, self.owner.unwrap_or_default()).validator;
        let mut result = json!({
            "identity_key": validator.identity_key,
            "vote_key": validator.vote_key,
            "network_key": validator.network_key,
            "encryption_key": validator.encryption_key,
            "seed": describe_peer(&validator).to_string(),
        });
        if let Some((genesis, owner)) = genesis.zip(self.owner) {
            let request = identity.create_bond_request(&genesis.chain_id, owner, validator.address);
            let text = serde_json::to_string_pretty(&request)?;
            write_output_file::<RequestSubject>(&self.output, &text, MAX_REQUEST_BYTES)?;
            result["bond_request"] = self.output.display().to_string().into();
        }
        options.print_result(&result)
    }
}
