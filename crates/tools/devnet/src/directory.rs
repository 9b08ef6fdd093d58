//! A locked devnet directory, created or resumed.

use std::fs;

use anyhow::{Context, Result, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_node::{is_safety_log_copy, recover_safety_log, upgrade_test_node};
use dervanta_storage::DirectoryLock;

use super::command::{
    CommandBuilder, MAX_DEVNET_THREAD_COUNT, check_behaviours, compute_thread_count,
    resolve_byzantine_executable,
};
use super::configuration::Configuration;
use super::creation::create_devnet;
use super::layout::Layout;
use super::ports::check_ports_available;
use super::{DevnetManifest, DevnetOptions, NodeManifest};
use crate::files::ignore_missing;

/// A complete devnet directory that no other devnet can use.
#[derive(Debug)]
pub struct DevnetDirectory {
    pub layout: Layout,
    pub configuration: Configuration,
    _lock: DirectoryLock,
}

impl DevnetDirectory {
    /// Locks the directory, removes what described the previous run, and creates the chain unless
    /// it exists.
    pub fn open(options: &DevnetOptions) -> Result<Self> {
        if !options.byzantine_nodes.is_empty() {
            let executable = resolve_byzantine_executable(options.byzantine_executable.as_deref())?;
            check_behaviours(
                &executable,
                options.behaviours.as_deref().unwrap_or_default(),
                "--behaviours",
            )?;
        }
        let lock = DirectoryLock::acquire(&options.directory)
            .context("cannot get exclusive use of the devnet directory")?;
        let layout = Layout(fs::canonicalize(&options.directory)?);

        let path = layout.get_configuration_path();
        let is_resumed = path.exists();
        let configuration = if is_resumed {
            let configuration = Configuration::read(&path)?;
            ensure!(
                configuration.hosts.is_empty(),
                "{} describes a testnet; run `dervanta testnet start`",
                path.display()
            );
            configuration.check_flags(&options.chain)?;
            configuration
        } else {
            Configuration::resolve_flags(&options.chain, Vec::new())?
        };
        // Genesis fixes the ports, so they are checked before it is created.
        let total_count = configuration.get_node_count() + options.spare_node_count;
        check_ports_available(configuration.base_port, total_count)?;
        // Until then the file may describe nodes that still run.
        let manifest_path = layout.get_manifest_path();
        ignore_missing(&manifest_path, fs::remove_file(&manifest_path))?;
        for index in 0..configuration.get_node_count() {
            for path in [layout.get_partition_path(index), layout.get_behaviours_path(index)] {
                ignore_missing(&path, fs::remove_file(&path))?;
            }
        }
        if is_resumed {
            eprintln!("Resuming the devnet in {}", layout.0.display());
            let genesis = Genesis::open(layout.get_genesis_directory())?;
            for index in 0..total_count {
                upgrade_test_node(
                    &genesis,
                    &layout.get_key_directory(index),
                    &layout.get_data_directory(index),
                )?;
            }
            recover_copied_logs(&layout, configuration.get_node_count())?;
        } else {
            create_devnet(&layout, &configuration)?;
        }
        Ok(Self { layout, configuration, _lock: lock })
    }

    /// Describes the chain and the nodes, none of which has a process yet.
    pub fn build_manifest(&self, options: &DevnetOptions) -> Result<DevnetManifest> {
        let Self { layout, configuration, .. } = self;
        let node_count = configuration.get_node_count();
        let byzantine_executable =
            resolve_byzantine_executable(options.byzantine_executable.as_deref())?;
        for &index in options.node_executable_overrides.keys().chain(&options.byzantine_nodes) {
            ensure!(
                index < node_count,
                "node index {index} is out of range for {node_count} nodes"
            );
        }
        let mut manifest = DevnetManifest::describe_chain(layout, configuration)?;
        let total_count = node_count + options.spare_node_count;
        let describe_spare = |index| NodeManifest::describe_endpoints(configuration, index);
        manifest.nodes.extend((node_count..total_count).map(describe_spare));
        let builder = CommandBuilder {
            configuration,
            layout,
            genesis_directory: &manifest.genesis_directory,
            thread_count: compute_thread_count(total_count)?.min(MAX_DEVNET_THREAD_COUNT),
            snapshot_interval: options.snapshot_interval,
            retained_blocks: options.retained_blocks,
            limits_retained_bytes: options.retained_blocks.is_none(),
            history_directory: Some(layout.get_history_directory()),
            log_format: options.log_format,
            has_partition_files: options.has_partition_files,
        };
        for node in &mut manifest.nodes {
            let executable = (options.node_executable_overrides.get(&node.index))
                .or(options.byzantine_nodes.contains(&node.index).then_some(&byzantine_executable))
                .or(options.node_executable.as_ref());
            node.data_directory = layout.get_data_directory(node.index);
            node.key_directory = layout.get_key_directory(node.index);
            node.command = builder.build_command(node.index, executable.map(AsRef::as_ref))?;
            let arguments = options.node_arguments.iter().filter(|(index, _)| *index == node.index);
            node.command.extend(arguments.map(|(_, argument)| argument.clone()));
        }
        Ok(manifest)
    }
}

/// If every safety log is a copy, the whole devnet was copied, so no validator has signed anything
/// on this chain that its log lacks.
fn recover_copied_logs(layout: &Layout, node_count: usize) -> Result<()> {
    let mut key_directories = (0..node_count).map(|index| layout.get_key_directory(index));
    for key_directory in key_directories.clone() {
        if !is_safety_log_copy(&key_directory)? {
            return Ok(());
        }
    }
    key_directories.try_for_each(|key_directory| recover_safety_log(&key_directory).map(drop))
}
