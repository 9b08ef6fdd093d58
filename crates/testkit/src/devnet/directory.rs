//! A locked devnet directory, created or resumed, and the commands of its nodes.

use std::path::{self, Path};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use dervanta_node::genesis::Genesis;
use dervanta_storage::DirectoryLock;

use super::configuration::{CONFIGURATION_VERSION, Configuration};
use super::creation::{create_devnet, ignore_missing};
use super::layout::Layout;
use super::manifest::{MANIFEST_VERSION, check_version, read_json_file};
use super::ports::check_ports_available;
use super::{DevnetManifest, DevnetOptions, NodeManifest};

/// The first nodes, up to this number, keep every block.
const ARCHIVE_NODE_COUNT: usize = 2;
const MAX_THREAD_COUNT: usize = 6;

/// A complete devnet directory that no other devnet can use.
#[derive(Debug)]
pub(super) struct DevnetDirectory {
    pub layout: Layout,
    pub configuration: Configuration,
    _lock: DirectoryLock,
}

impl DevnetDirectory {
    /// Locks the directory, removes what described the previous run, and creates the chain unless
    /// it exists.
    pub fn open(options: &DevnetOptions) -> Result<Self> {
        let lock = DirectoryLock::acquire(&options.directory)
            .context("cannot get exclusive use of the devnet directory")?;
        let layout = Layout(fs::canonicalize(&options.directory)?);
        let manifest_path = layout.get_manifest_path();
        ignore_missing(&manifest_path, fs::remove_file(&manifest_path))?;

        let path = layout.get_configuration_path();
        let is_resumed = path.exists();
        let configuration = if is_resumed {
            let configuration: Configuration = read_json_file(&path)?;
            check_version(&path, configuration.version, CONFIGURATION_VERSION)?;
            configuration.check_limits()?;
            configuration.check_flags(&options.chain)?;
            configuration
        } else {
            Configuration::resolve_flags(&options.chain)?
        };
        // Genesis fixes the ports, so they are checked before it is created.
        check_ports_available(configuration.base_port, configuration.get_node_count())?;
        for index in 0..configuration.get_node_count() {
            let partition_path = layout.get_partition_path(index);
            ignore_missing(&partition_path, fs::remove_file(&partition_path))?;
        }
        if is_resumed {
            eprintln!("Resuming the devnet in {}", layout.0.display());
        } else {
            create_devnet(&layout, &configuration)?;
        }
        Ok(Self { layout, configuration, _lock: lock })
    }

    /// Describes the chain and the nodes, none of which has a process yet.
    pub fn build_manifest(&self, options: &DevnetOptions) -> Result<DevnetManifest> {
        let Self { layout, configuration, .. } = self;
        let node_count = configuration.get_node_count();
        if let Some(&index) = options.node_executable_overrides.keys().next_back() {
            ensure!(
                index < node_count,
                "node index {index} is out of range for {node_count} nodes"
            );
        }
        let default_executable =
            options.node_executable.clone().map_or_else(env::current_exe, Ok)?;
        // Nodes are idle for much of a round, so each core serves two of them.
        let core_count = thread::available_parallelism()?.get();
        let thread_count = (2 * core_count / node_count).clamp(1, MAX_THREAD_COUNT.min(core_count));
        let nodes = (0..node_count)
            .map(|index| {
                let executable =
                    options.node_executable_overrides.get(&index).unwrap_or(&default_executable);
                Ok(NodeManifest {
                    index,
                    api_url: format!("http://{}", configuration.get_api_address(index)),
                    metrics_url: format!(
                        "http://{}/metrics",
                        configuration.get_metrics_address(index)
                    ),
                    pid: 0,
                    data_directory: layout.get_data_directory(index),
                    key_directory: layout.get_key_directory(index),
                    command: self.build_command(options, index, executable, thread_count)?,
                })
            })
            .collect::<Result<_>>()?;
        let genesis_directory = layout.get_genesis_directory();
        Ok(DevnetManifest {
            version: MANIFEST_VERSION,
            chain_id: Genesis::open(&genesis_directory)?.chain_id,
            genesis_directory,
            account_seed: configuration.account_seed,
            account_count: configuration.account_count,
            item_count: configuration.item_count,
            nodes,
        })
    }

    fn build_command(
        &self,
        options: &DevnetOptions,
        index: usize,
        executable: &Path,
        thread_count: usize,
    ) -> Result<Vec<String>> {
        let Self { layout, configuration, .. } = self;
        let partition_path = format_path(&layout.get_partition_path(index))?;
        let valued_flags = [
            ("--genesis", Some(format_path(&layout.get_genesis_directory())?)),
            ("--key-directory", Some(format_path(&layout.get_key_directory(index))?)),
            ("--data-directory", Some(format_path(&layout.get_data_directory(index))?)),
            ("--listen", Some(configuration.get_peer_address(index).to_string())),
            ("--api-listen", Some(configuration.get_api_address(index).to_string())),
            ("--metrics-listen", Some(configuration.get_metrics_address(index).to_string())),
            ("--threads", Some(thread_count.to_string())),
            ("--snapshot-interval", options.snapshot_interval.map(|value| value.to_string())),
            ("--retained-blocks", options.retained_blocks.map(|value| value.to_string())),
            ("--partition-file", options.has_partition_files.then_some(partition_path)),
        ];
        let mut command = vec![format_path(executable)?, "node".to_owned()];
        for (flag, value) in valued_flags {
            command.extend(value.into_iter().flat_map(|value| [flag.to_owned(), value]));
        }
        command.extend(configuration.is_wan.then(|| "--wan".to_owned()));
        command.extend((index < ARCHIVE_NODE_COUNT).then(|| "--archive".to_owned()));
        Ok(command)
    }
}

/// Returns the absolute form of `path`, which must be UTF-8 because the manifest is JSON.
pub(super) fn format_path(path: &Path) -> Result<String> {
    let absolute_path = path::absolute(path)?;
    let text = absolute_path.to_str().with_context(|| format!("path {path:?} is not UTF-8"))?;
    Ok(text.to_owned())
}
