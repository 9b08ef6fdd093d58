//! The `node` command.

use std::fs::File;
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::Result;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::{Rules, check_upgrade};
use dervanta_node::keys::KeyDirectory;
use dervanta_node::{
    LogFormat, NodeArguments, NodeOptions, log_node_failure, run_node, start_node_logging,
};
use serde_json::json;

use crate::exit::LoggedError;
use crate::options::GlobalOptions;

/// The reader of a pipe, socket or terminal may never resume.
const STREAM_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
/// A write to a regular file needs no reader, but an overloaded disk can delay it.
const FILE_FLUSH_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct NodeCommand {
    /// Check the options and read the files that they name, then exit. The node may be running
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    arguments: NodeArguments,
}

impl NodeCommand {
    /// Sets up logging itself, because the configuration file can choose the format.
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let node_options = self.arguments.resolve_options()?;
        let log_format = node_options.log_format;
        let log = start_node_logging(log_format)?;
        if self.check {
            return check_files(&node_options, options);
        }
        let result = run_node(node_options);
        log.mute_other_threads();
        let result = result.map_err(|error| match log_format {
            LogFormat::Text => error,
            LogFormat::Json => {
                log_node_failure(&crate::thread_limit::explain_error(error));
                LoggedError.into()
            }
        });
        if !log.wait_until_empty(select_flush_timeout(std::io::stderr())) {
            // A report would block as well, and a supervisor restarts only a process that exits.
            std::process::exit(1);
        }
        result
    }
}

fn select_flush_timeout(output: impl AsFd) -> Duration {
    let file = output.as_fd().try_clone_to_owned().map(File::from);
    match file.and_then(|file| file.metadata()) {
        Ok(metadata) if metadata.is_file() => FILE_FLUSH_TIMEOUT,
        _ => STREAM_FLUSH_TIMEOUT,
    }
}

/// Writes nothing, locks nothing and opens no socket.
fn check_files(node: &NodeOptions, options: &GlobalOptions) -> Result<()> {
    node.check_signal_version(&Rules::default())?;
    node.check_checkpoint_urls()?;
    node.check_history_urls()?;
    let genesis = Genesis::open(&node.genesis)?;
    genesis.check_files()?;
    check_upgrade(&genesis, &node.data_directory)?;
    let keys = KeyDirectory::open(&node.key_directory)?;
    keys.check_chain(genesis.chain_id)?;
    keys.check_safety_log_owner()?;
    node.load_checkpoints(genesis.chain_id)?;
    options.print_result(&json!({
        "chain_id": genesis.chain_id,
        "identity_key": keys.get_identity().signing_key.get_public_key(),
        "data_directory": std::path::absolute(&node.data_directory)?.to_string_lossy(),
        "listen": node.listen,
        "advertise": node.advertise,
        "region": node.region,
        "api_listen": node.api_listen,
        "metrics_listen": node.metrics_listen,
        "seed_count": node.seeds.len(),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_the_flush_timeout_by_file_type() {
        assert_eq!(select_flush_timeout(tempfile::tempfile().unwrap()), FILE_FLUSH_TIMEOUT);
        assert_eq!(select_flush_timeout(std::io::pipe().unwrap().1), STREAM_FLUSH_TIMEOUT);
    }
}
