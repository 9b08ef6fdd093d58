//! A devnet in which three validators of every ten are faulty.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use dervanta_devnet::testing::find_events;
use dervanta_devnet::{ChainFlags, Devnet, DevnetOptions};
use dervanta_load::{BenchOptions, BenchReport, run_bench};
use tempfile::TempDir;

pub struct FaultyDevnet {
    pub devnet: Devnet,
    pub faulty_indices: BTreeSet<usize>,
    pub honest_indices: Vec<usize>,
    _directory: TempDir,
}

impl FaultyDevnet {
    /// Starts every node as an honest one, and waits until all vote.
    pub async fn start(
        chain: ChainFlags,
        honest_executable: &Path,
        faulty_executable: &Path,
    ) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let indices = 0..chain.nodes.unwrap_or_default() as usize;
        let (faulty_indices, honest_indices): (Vec<_>, _) =
            indices.partition(|index| [3, 5, 8].contains(&(index % 10)));
        let overrides = faulty_indices.iter().map(|&index| (index, faulty_executable.into()));
        let options = DevnetOptions {
            directory: directory.path().join("devnet"),
            chain,
            node_executable: Some(honest_executable.into()),
            node_executable_overrides: overrides.collect(),
            has_partition_files: true,
            ..DevnetOptions::default()
        };
        Ok(Self {
            devnet: Devnet::start(&options).await?,
            faulty_indices: faulty_indices.into_iter().collect(),
            honest_indices,
            _directory: directory,
        })
    }

    pub fn set_behaviours(&self, behaviours: &str) -> Result<()> {
        self.faulty_indices
            .iter()
            .try_for_each(|&index| self.devnet.set_behaviours(index, behaviours))
    }

    /// Offers load with a fixed seed, and checks every answer of the SDK and of honest nodes.
    pub async fn run_load(&self, rate: u32, duration: Duration) -> Result<BenchReport> {
        let options = BenchOptions {
            devnet: self.devnet.get_manifest_path(),
            rate,
            duration,
            drain_timeout: Duration::from_secs(90),
            mix: Default::default(),
            seed: Some(1),
            history: None,
            trace: None,
            rush: None,
            latency_limit: None,
            players: Default::default(),
            untrusted_nodes: self.faulty_indices.iter().copied().collect(),
            allow_clock_steps: false,
        };
        run_bench(options).await
    }

    /// Returns the number of actions of each behaviour, over all faulty nodes.
    pub fn read_action_counts(&self) -> Result<BTreeMap<String, u64>> {
        let mut totals = BTreeMap::new();
        for path in self.list_faulty_paths("behaviour-counts.json") {
            let counts: BTreeMap<String, u64> = serde_json::from_slice(&std::fs::read(path)?)?;
            counts.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
        }
        Ok(totals)
    }

    /// Returns the index of the banned peer for each ban by an honest node.
    pub fn list_banned_indices(&self) -> Result<Vec<usize>> {
        let bans = self
            .honest_indices
            .iter()
            .flat_map(|&index| find_events(&self.devnet, index, "peer_banned"));
        bans.map(|event| event.get_field("peer")).collect()
    }

    pub fn list_faulty_paths(&self, file_name: &str) -> impl Iterator<Item = PathBuf> {
        let nodes = &self.devnet.get_manifest().nodes;
        self.faulty_indices.iter().map(move |&index| nodes[index].key_directory.join(file_name))
    }
}
