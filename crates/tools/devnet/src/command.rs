//! The command line of a node.

use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use dervanta_node::{LogFormat, PAUSE_REPORT_FRAGMENT};

use super::configuration::Configuration;
use super::layout::Layout;
use super::manifest::list_checkpoint_urls;
use super::ports::Service;
use crate::files::format_path;

/// The first nodes, up to this number, keep every block.
pub const ARCHIVE_NODE_COUNT: usize = 2;
const BYZANTINE_FILE_NAME: &str = "dervanta-byzantine";
const RETAINED_BYTES: &str = "256MiB";
const MAX_THREAD_COUNT: usize = 6;
/// One worker in each of a node's four pools. With the two blocking threads of each of its two
/// runtimes, the pools have at most 8 threads.
pub const MAX_DEVNET_THREAD_COUNT: usize = 4;

/// The settings that the nodes of one machine share.
pub struct CommandBuilder<'a> {
    /// The network.
    pub configuration: &'a Configuration,
    /// Holds the keys and data of the nodes.
    pub layout: &'a Layout,
    /// Value of `--genesis`.
    pub genesis_directory: &'a Path,
    /// Value of `--threads`.
    pub thread_count: usize,
    /// Value of `--snapshot-interval`.
    pub snapshot_interval: Option<u64>,
    /// Value of `--retained-blocks`.
    pub retained_blocks: Option<u64>,
    /// Whether each node gets a small `--retained-bytes`, since all of them share one disk.
    pub limits_retained_bytes: bool,
    /// The archives' value of `--history-directory`.
    pub history_directory: Option<PathBuf>,
    /// Value of `--log-format`.
    pub log_format: LogFormat,
    /// Whether each node gets `--partition-file`.
    pub has_partition_files: bool,
}

impl CommandBuilder<'_> {
    /// Returns the program and arguments of node `index`. The default `executable` is the current.
    pub fn build_command(&self, index: usize, executable: Option<&Path>) -> Result<Vec<String>> {
        let Self { layout, configuration, .. } = self;
        let executable = executable.map_or_else(env::current_exe, |path| Ok(path.into()))?;
        let partition_path = format_path(&layout.get_partition_path(index))?;
        let format_address =
            |service| Some(configuration.get_listen_address(index, service).to_string());
        let history_directory =
            self.history_directory.as_deref().filter(|_| index < ARCHIVE_NODE_COUNT);
        let valued_flags = [
            ("--genesis", Some(format_path(self.genesis_directory)?)),
            ("--key-directory", Some(format_path(&layout.get_key_directory(index))?)),
            ("--data-directory", Some(format_path(&layout.get_data_directory(index))?)),
            ("--listen", format_address(Service::Peers)),
            ("--api-listen", format_address(Service::Api)),
            ("--metrics-listen", format_address(Service::Metrics)),
            ("--threads", Some(self.thread_count.to_string())),
            ("--region", configuration.get_region(index).map(|region| region.to_string())),
            ("--snapshot-interval", self.snapshot_interval.map(|value| value.to_string())),
            ("--retained-blocks", self.retained_blocks.map(|value| value.to_string())),
            ("--retained-bytes", self.limits_retained_bytes.then(|| RETAINED_BYTES.to_owned())),
            ("--history-directory", history_directory.map(format_path).transpose()?),
            ("--log-format", (self.log_format == LogFormat::Json).then(|| "json".to_owned())),
            ("--partition-file", self.has_partition_files.then_some(partition_path)),
        ];
        let mut command = vec![format_path(&executable)?, "node".to_owned()];
        for (flag, value) in valued_flags {
            command.extend(value.into_iter().flat_map(|value| [flag.to_owned(), value]));
        }
        for url in list_checkpoint_urls(configuration.get_node_count(), |node| {
            configuration.get_api_url(node)
        }) {
            // Whoever runs the network holds every key, so no former validator can forge a chain.
            command.extend(["--checkpoint-url".to_owned(), url + PAUSE_REPORT_FRAGMENT]);
        }
        command.extend(configuration.is_wan.then(|| "--wan".to_owned()));
        if index < ARCHIVE_NODE_COUNT {
            command.extend(["--archive", "--index"].map(String::from));
        }
        Ok(command)
    }
}

/// Returns the `--threads` of each of `node_count` nodes that share this machine.
pub fn compute_thread_count(node_count: usize) -> Result<usize> {
    // Nodes are idle for much of a round, so each core serves two of them.
    let core_count = thread::available_parallelism()?.get();
    Ok((2 * core_count / node_count).clamp(1, MAX_THREAD_COUNT.min(core_count)))
}

/// Returns the absolute form of `path`, or else the Byzantine node beside this program.
pub fn resolve_byzantine_executable(path: Option<&Path>) -> Result<PathBuf> {
    match path {
        Some(path) => Ok(path::absolute(path)?),
        None => Ok(env::current_exe()?.with_file_name(BYZANTINE_FILE_NAME)),
    }
}

/// Fails unless `executable` knows each of `behaviours`, which `source` names in the error.
///
/// A running node only logs a warning about an unknown behaviour, and stays honest.
pub fn check_behaviours(executable: &Path, behaviours: &str, source: &str) -> Result<()> {
    let output = (Command::new(executable).args(["check", "--", behaviours]).output())
        .with_context(|| format!("cannot run --byzantine-executable {}", executable.display()))?;
    ensure!(
        output.status.success(),
        "{} rejects {source}: {}",
        executable.display(),
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
