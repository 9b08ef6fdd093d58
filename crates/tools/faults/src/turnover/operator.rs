//! The CLI commands with which an operator sets up, bonds and withdraws a node.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_devnet::files::format_path;
use dervanta_types::{AccountId, Amount, Checkpoint, ValidatorId};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::process::Command;

use crate::cluster::Cluster;

/// Coins beyond the bond in an owner's account.
const FEE_RESERVE: u64 = 1_000_000;

/// The owner of node `index`, whose commands go to that node's API.
pub(super) struct Operator<'a> {
    pub cluster: &'a Cluster,
    pub index: usize,
    /// Time for which a `validator` command waits for its transaction.
    pub send_timeout: Duration,
}

impl Operator<'_> {
    /// Creates the wallet of the genesis account `account`.
    pub async fn import_wallet(&self, account: u32) -> Result<()> {
        let manifest_path = format_path(&self.cluster.devnet.get_manifest_path())?;
        let account = account.to_string();
        let arguments = ["wallet", "new", "--devnet", &manifest_path, "--devnet-account", &account];
        self.run_command(&arguments).await.map(drop)
    }

    /// Creates a wallet, whose account `sponsor` creates with enough coins for `bond`.
    pub async fn create_account(&self, sponsor: &Operator<'_>, bond: Amount) -> Result<AccountId> {
        fs::create_dir_all(self.get_path(""))?;
        let wallet = self.run_command(&["wallet", "new", "--no-password"]).await?;
        let public_key: String = parse_field(&wallet, "public_key")?;
        let amount = (bond.0 + FEE_RESERVE).to_string();
        let arguments = ["account", "create", &public_key, "--amount", &amount];
        parse_field(&sponsor.run_chain_command(&arguments).await?, "account")
    }

    /// Creates the node's keys and, for an `owner`, its bond request. Returns its seed string.
    pub async fn initialize_node(&self, owner: Option<AccountId>) -> Result<String> {
        let devnet = &self.cluster.devnet;
        let key_directory = format_path(&self.cluster.get_node(self.index).key_directory)?;
        let genesis_directory = format_path(&devnet.get_manifest().genesis_directory)?;
        let (address, owner) =
            (devnet.get_peer_address(self.index), owner.map(|id| id.to_string()));
        let request_path = self.format_request_path()?;
        let mut arguments = vec!["init", "--key-directory", &key_directory, "--address", &address];
        if let Some(owner) = &owner {
            arguments.extend(["--genesis", &genesis_directory, "--owner", owner]);
            arguments.extend(["--output", &request_path]);
        }
        parse_field(&self.run_command(&arguments).await?, "seed")
    }

    pub async fn bond_validator(&self) -> Result<ValidatorId> {
        let arguments = [
            "validator",
            "bond",
            "--request",
            &self.format_request_path()?,
            &self.format_timeout_flag(),
        ];
        parse_field(&self.run_chain_command(&arguments).await?, "validator")
    }

    fn format_timeout_flag(&self) -> String {
        format!("--timeout={}ms", self.send_timeout.as_millis())
    }

    /// The node must be a genesis validator, whose ID is its index.
    pub async fn request_exit(&self) -> Result<()> {
        let arguments = ["validator", "exit", &self.index.to_string(), &self.format_timeout_flag()];
        self.run_chain_command(&arguments).await.map(drop)
    }

    /// Withdraws the bond of the genesis validator `owner` through this operator's node, and
    /// returns the increase of the owner's verified balance.
    pub async fn withdraw_bond(&self, owner: &Operator<'_>) -> Result<Amount> {
        let run_command = async |arguments: &[&str]| self.run_for_wallet(owner, arguments).await;
        let read_balance = async || -> Result<u64> {
            let balance: Amount =
                parse_field(&run_command(&["account", "show"]).await?, "balance")?;
            Ok(balance.0)
        };
        let old_balance = read_balance().await?;
        run_command(&[
            "validator",
            "withdraw",
            &owner.index.to_string(),
            &self.format_timeout_flag(),
        ])
        .await?;
        Ok(Amount(read_balance().await?.saturating_sub(old_balance)))
    }

    /// Writes a checkpoint from the operator's own node to [`Self::format_checkpoint_path`].
    pub async fn renew_checkpoint(&self) -> Result<Checkpoint> {
        let endpoint = &self.cluster.get_node(self.index).api_url;
        let arguments = ["checkpoint", "--trust-endpoint", "--endpoint", endpoint];
        let checkpoint = self.run_command(&arguments).await?;
        let path = self.format_checkpoint_path()?;
        dervanta_storage::write_file_atomically(path, checkpoint.to_string().as_bytes(), 0o600)?;
        Ok(serde_json::from_value(checkpoint)?)
    }

    pub fn format_checkpoint_path(&self) -> Result<String> {
        format_path(&self.get_path("checkpoint.json"))
    }

    fn format_request_path(&self) -> Result<String> {
        format_path(&self.get_path("bond-request.json"))
    }

    fn get_path(&self, file_name: &str) -> PathBuf {
        self.cluster.devnet.get_log_path(self.index).with_file_name(file_name)
    }

    async fn run_chain_command(&self, arguments: &[&str]) -> Result<Value> {
        self.run_for_wallet(self, arguments).await
    }

    /// Each command gets a new checkpoint, since one is valid only for the short evidence period.
    async fn run_for_wallet(&self, owner: &Operator<'_>, arguments: &[&str]) -> Result<Value> {
        self.renew_checkpoint().await?;
        let (endpoint, path) =
            (&self.cluster.get_node(self.index).api_url, self.format_checkpoint_path()?);
        owner
            .run_command(
                &[arguments, &["--endpoint", endpoint, "--checkpoint-file", &path]].concat(),
            )
            .await
    }

    async fn run_command(&self, arguments: &[&str]) -> Result<Value> {
        let output = Command::new(&self.cluster.get_node(self.index).command[0])
            .args(arguments)
            .args(["--json", "--wallet"])
            .arg(self.get_path("wallet.json"))
            .kill_on_drop(true)
            .output()
            .await
            .with_context(|| format!("cannot run {arguments:?}"))?;
        let error_text = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "{arguments:?} exited with {}: {error_text}",
            output.status
        );
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}

fn parse_field<T: DeserializeOwned>(result: &Value, name: &str) -> Result<T> {
    T::deserialize(&result[name]).with_context(|| format!("{result} has no valid field {name}"))
}
