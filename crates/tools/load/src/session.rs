//! The steps that every load has: replay, connect, set up, offer load and check.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_client::{Client, ClientConfig, NodeClient, Observer, Quote};
use dervanta_devnet::DevnetManifest;
use dervanta_devnet::creation::open_genesis;
use dervanta_devnet::process::raise_open_file_limit;
use dervanta_history::replay::BlockSource;
use dervanta_history::{History, MAX_FINAL_READ_COUNT};
use dervanta_types::Parameters;
use dervanta_types::clock::get_unix_time_ms;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::chain_view::ChainView;
use super::sender::{ScheduledRequest, Sender};
use super::{BlockUsage, Keyring, Mix, PlayerOptions, RecordLog, Schedule, Shard, Workload};

/// One generator's replay of a chain, and what it has sent. Dropping it aborts the replay.
pub struct Session {
    /// The network.
    pub manifest: DevnetManifest,
    /// The parameters in genesis.
    pub parameters: Parameters,
    /// The replay and the checker.
    pub history: Arc<History>,
    /// The transactions of the setup.
    pub setup_records: Arc<RecordLog>,
    /// The transactions of the load.
    pub load_records: Arc<RecordLog>,
    pub(crate) view: Arc<ChainView>,
    nodes: Vec<NodeClient>,
    observer: Option<Observer>,
    _replay_task: JoinSet<()>,
}

impl Session {
    /// Loads the genesis of the `devnet.json` at `path` and starts the replay. No node has to run.
    pub fn start_replay(
        path: &Path,
        shard: Shard,
        untrusted_nodes: BTreeSet<usize>,
        observer: Option<Observer>,
    ) -> Result<Self> {
        raise_open_file_limit();
        let manifest = DevnetManifest::read(path)?;
        let DevnetManifest { chain_id, account_seed, account_count, .. } = manifest;
        ensure!(!manifest.nodes.is_empty(), "{} lists no nodes", path.display());
        ensure!(
            account_count >= shard.get_count(),
            "{} has account_count {account_count}; expected at least {}",
            path.display(),
            shard.get_count()
        );
        let genesis = open_genesis(&manifest.genesis_directory)?;
        ensure!(genesis.chain_id == chain_id, "genesis is not that of chain {chain_id}");
        let (history, verifier) = History::load_genesis(&genesis, untrusted_nodes)?;

        let nodes = NodeClient::create_clients(&manifest.list_api_urls());
        let nodes: Vec<_> =
            nodes.into_iter().map(|node| node.with_observer(observer.clone())).collect();
        let keyring = Keyring::new(account_seed, account_count).restrict_to_shard(shard);
        let view = Arc::new(ChainView::new(&genesis.header, history.clone(), keyring));
        let source = BlockSource::new(nodes.clone(), verifier, rand::random());
        let replay_view = view.clone();
        let mut replay_task = JoinSet::new();
        replay_task.spawn(history.clone().follow_blocks(source, move |model, block| {
            replay_view.observe_block(model, block);
        }));
        Ok(Self {
            manifest,
            parameters: genesis.header.parameters.clone(),
            history,
            setup_records: Arc::default(),
            load_records: Arc::default(),
            view,
            nodes,
            observer,
            _replay_task: replay_task,
        })
    }

    /// Connects to the nodes, and waits until the replay has caught up.
    pub async fn connect_client(&self, timeout: Duration) -> Result<Client> {
        let config = ClientConfig {
            observer: self.observer.clone(),
            ..self.manifest.create_client_config()
        };
        let client = Client::connect(config).await.context("cannot connect to the devnet")?;
        self.history.catch_up_replay(&client, timeout).await?;
        Ok(client)
    }

    /// Returns the height and the prices with which to sign after the last replayed block.
    pub fn get_quote(&self) -> Quote {
        self.view.quote.lock().clone()
    }

    /// Returns the usage of each replayed block, from height 1.
    pub fn list_block_usages(&self) -> Vec<BlockUsage> {
        self.view.usages.lock().clone()
    }

    /// Monitors the nodes of the shard until the returned set is dropped.
    pub fn start_monitor(&self) -> JoinSet<()> {
        let shard = self.view.keyring.get_shard();
        let nodes = self.nodes.iter().cloned().enumerate();
        let nodes = nodes.filter(|&(index, _)| shard.contains_index(index as u32)).collect();
        let mut tasks = JoinSet::new();
        tasks.spawn(self.history.clone().monitor_nodes(nodes));
        tasks
    }

    /// Creates the workload, and its first draws and listings. Fails if the replay stalls before it
    /// has them; the workload is usable even then.
    pub async fn set_up_workload(
        &self,
        client: &Client,
        mix: Mix,
        seed: u64,
        rate: u32,
        timeout: Duration,
    ) -> Result<()> {
        let requests: Vec<_> = {
            let model = self.history.read_model();
            let mut workload =
                Workload::new(seed, self.view.keyring.clone(), &model, &self.parameters)
                    .with_mix(mix);
            let now_ms = get_unix_time_ms();
            let requests = (workload.generate_setup(rate, now_ms).into_iter())
                .map(|request| {
                    ScheduledRequest::from_workload(&workload, now_ms, Duration::ZERO, request)
                })
                .collect();
            *self.view.workload.lock() = Some(workload);
            requests
        };
        eprintln!("seed {seed}: sending {} setup transactions", requests.len());
        let mut sender = Sender::new(
            &self.view,
            client,
            PlayerOptions::default(),
            Vec::new(),
            self.setup_records.clone(),
        );
        sender.send_requests(requests);
        sender.drain_batches(timeout).await;
        let counts = self.setup_records.get_counts();
        if counts.applied < counts.offered {
            eprintln!("warning: the setup is incomplete ({counts}), which changes the mix");
        }
        self.history.wait_for_height(client.get_highest_height(), timeout).await
    }

    /// Sends every request of `schedule` at its time from now, or until `stop` is cancelled.
    /// Returns the sender, whose batches are still pending.
    pub async fn offer_load<'a>(
        &'a self,
        client: &'a Client,
        players: PlayerOptions,
        schedule: &Schedule,
        stop: &CancellationToken,
    ) -> Sender<'a> {
        let mut sender = Sender::new(
            &self.view,
            client,
            players,
            self.manifest.list_api_urls(),
            self.load_records.clone(),
        );
        schedule.send_requests(&mut sender, &self.view, stop).await;
        sender
    }

    /// Compares verified reads with the replay. The monitor must have stopped.
    pub async fn check_final_state(&self, client: &Client, timeout: Duration) -> Result<()> {
        let read_count = self.view.keyring.get_shard().compute_share(MAX_FINAL_READ_COUNT as u32);
        let result = self.history.check_final_state(client, read_count as usize, timeout).await;
        result.context("the history checks cannot be completed")
    }

    /// Compares every sent transaction with the replay. `is_caught_up` is whether
    /// [`Self::check_final_state`] succeeded; otherwise receipts above the replay are omitted.
    pub fn check_transactions(&self, is_caught_up: bool) {
        for log in [&self.setup_records, &self.load_records] {
            log.read_records(|records| self.history.check_transactions(records, is_caught_up));
        }
    }
}
