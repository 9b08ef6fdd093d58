//! The `upgrade` command.

use anyhow::Result;
use dervanta_chain::UpgradeTrust;
use dervanta_chain::genesis::Genesis;
use dervanta_node::keys::KeyDirectory;
use dervanta_node::{NodeArguments, UpgradeOptions, upgrade_node};
use dervanta_storage::{LogOrigin, SafetyLog};
use serde_json::json;

use crate::options::GlobalOptions;

/// The options that affect the upgrade. It accepts a node's other options, and does not list them.
const LISTED_OPTIONS: [&str; 8] = [
    "allow_rollback",
    "confirm_safety_log",
    "config",
    "genesis",
    "key_directory",
    "data_directory",
    "checkpoint",
    "checkpoint_file",
];

#[derive(clap::Args)]
#[command(mut_args = hide_unused_option)]
pub struct UpgradeCommand {
    #[command(flatten)]
    arguments: NodeArguments,
    /// Move the newest blocks to import/ if the checkpoint does not verify them, instead of failing
    #[arg(long)]
    allow_rollback: bool,
    /// Confirm that a safety log of version 1 or 2 is current, although no data of that release is left
    #[arg(long)]
    confirm_safety_log: bool,
}

fn hide_unused_option(argument: clap::Arg) -> clap::Arg {
    let is_listed = LISTED_OPTIONS.contains(&argument.get_id().as_str());
    argument.hide(!is_listed)
}

impl UpgradeCommand {
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let node = self.arguments.resolve_options()?;
        let genesis = Genesis::open(&node.genesis)?;
        let trust = UpgradeTrust {
            checkpoints: node.load_checkpoints(genesis.chain_id)?,
            pinned_blocks: Vec::from_iter(node.get_pinned_block()),
            trusts_stored_chain: false,
            allows_rollback: self.allow_rollback,
        };
        let upgrade_options = UpgradeOptions { trust, is_log_confirmed: self.confirm_safety_log };
        let report =
            upgrade_node(&genesis, &node.key_directory, &node.data_directory, &upgrade_options)?;
        let log_path = KeyDirectory::open(&node.key_directory)?.get_safety_log_path();
        let is_log_original = SafetyLog::read_origin(&log_path)? == Some(LogOrigin::Original);
        if !is_log_original {
            eprintln!(
                "warning: {} is missing or may be a copy, so this validator votes only once the \
                 chain has resumed. If the chain needs it and the log is current, run `dervanta recover`",
                log_path.display()
            );
        }
        let unverified_heights = (report.unverified_heights.iter())
            .map(|range| json!({ "first_height": range.start(), "last_height": range.end() }));
        options.print_result(&json!({
            "chain_id": genesis.chain_id,
            "height": report.height,
            "is_safety_log_original": is_log_original,
            "unverified_heights": Vec::from_iter(unverified_heights),
        }))
    }
}
