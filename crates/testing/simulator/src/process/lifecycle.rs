//! Starts a node from its disks, and stops it.

use std::sync::Arc;
use std::time::Duration;

use dervanta_adversary::{Control, FaultyExtension};
use dervanta_chain::{Chain, ChainOptions, ChainRuntime, ChainWriter, open_chain_with};
use dervanta_consensus::{Input, ReplicaConfig};
use dervanta_crypto::Hash;
use dervanta_history_store::HistoryStore;
use dervanta_memory_storage::MemoryFileSystem;
use dervanta_node_core::{
    CheckpointConfig, CompactionPolicy, ConsensusInput, CoreConfig, DutyOptions, Extension,
    HistoryDownloader, HistoryPublisher, Host, NodeCore, Output, SafetyLogWriter,
    create_submit_callback, open_safety_log,
};
use dervanta_state::Rules;
use dervanta_types::Height;
use rand::RngExt;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::clock::ProcessClock;
use crate::host::{SimulatedHost, SimulatedThread};
use crate::inventory::{DATA_DIRECTORY, Inventory};
use crate::log_mirror::LogMirror;
use crate::node::{Component, Process};
use crate::reference_chain::NEXT_RELEASE_RULES;
use crate::{Corruption, NodeIndex, Simulation, Violation};

const EAGER_COMPACTION: CompactionPolicy =
    CompactionPolicy { min_bytes: 0, growth_factor: 1, max_height_count: 1 };

thread_local! {
    /// It only computes pure functions for a waiting caller, and frees memory.
    static ADMISSION_POOL: Arc<ThreadPool> =
        Arc::new(ThreadPoolBuilder::new().num_threads(1).build().expect("a thread starts"));
}

impl Simulation {
    /// Starts a node from its disks, unless it is running.
    pub(crate) fn start_node(&mut self, index: NodeIndex) -> Result<(), Violation> {
        if self.nodes[index].process.is_some() || !self.nodes[index].is_enabled {
            return Ok(());
        }
        self.nodes[index].start_count += 1;
        match self.create_process(index) {
            Ok(process) => self.nodes[index].process = Some(Box::new(process)),
            Err(error) => return self.finish_step(index, Err(error)),
        }
        self.check_recovery(index)?;
        self.start_adversary(index);
        let mut components = vec![Component::Consensus, Component::Lanes, Component::Sync];
        if self.keys.are_real() {
            components.extend([
                Component::KeySetup,
                Component::Gaps,
                Component::HistoryWriter,
                Component::HistoryReader,
            ]);
        }
        components
            .extend((self.nodes[index].settings.snapshot_interval > 0).then_some(Component::Scrub));
        components.into_iter().for_each(|component| self.schedule_poll(index, component));
        self.schedule_link_detection();
        self.finish_step(index, Ok(()))
    }

    fn create_process(&mut self, index: NodeIndex) -> anyhow::Result<Process> {
        let host = SimulatedHost { seeds: self.nodes[index].seeds.clone(), ..Default::default() };
        let (host, threads) = (Arc::new(host), Default::default());
        let (log, safety) = open_safety_log(&self.nodes[index].get_safety_log_path())?;
        self.nodes[index].safety_log = LogMirror::from_records(safety.to_records());
        let policy = if self.nodes[index].settings.has_eager_compaction {
            EAGER_COMPACTION
        } else {
            CompactionPolicy::default()
        };
        let log_writer = SafetyLogWriter::new(log, policy);
        let (chain, writer) = self.open_chain(index, host.clone(), &threads)?;
        let node = &self.nodes[index];
        let config = CoreConfig {
            identity: self.genesis.get_identity(node.id),
            key_directory: node.get_key_directory(),
            duties: DutyOptions {
                signal_version: (node.settings.has_next_release)
                    .then(|| NEXT_RELEASE_RULES.get_supported_version()),
                ..DutyOptions::default()
            },
            checkpoints: CheckpointConfig { urls: vec!["simulated".into()], ..Default::default() },
            has_index: node.settings.has_history_directory,
            seed: Hash(self.random.random()),
        };
        let core =
            NodeCore::start(config, (chain.clone(), writer), safety, host.clone(), |inputs| {
                self.keys.select_inputs(node.id, inputs)
            })?;
        let history_directory = self.history_stores[usize::from(node.is_forger())].clone();
        let history_stores = (self.history_stores.iter().rev())
            .map(|directory| HistoryStore::new(directory.clone(), self.keys.get_chain_id()));
        Ok(Process {
            history_publisher: (node.settings.has_history_directory)
                .then(|| HistoryPublisher::new(&chain, history_directory, &index.to_string())),
            history_downloader: (node.settings.has_history_urls)
                .then(|| HistoryDownloader::new(chain.clone(), history_stores.collect(), None)),
            core,
            chain,
            host,
            log_writer,
            threads: threads.map(|thread| (thread, false)),
            channels: Default::default(),
            start_time: self.get_time(),
            resume_time: Duration::ZERO,
            disk_resume_time: Duration::ZERO,
            input_resume_time: Duration::ZERO,
            poll_times: Default::default(),
            persistent_peers: Default::default(),
            connected_peers: Default::default(),
            has_link_event: false,
            crash_probability: None,
            submissions: Vec::new(),
        })
    }

    fn open_chain(
        &mut self,
        index: NodeIndex,
        host: Arc<SimulatedHost>,
        [ledger_thread, snapshot_thread]: &[Arc<SimulatedThread>; 2],
    ) -> anyhow::Result<(Arc<Chain>, ChainWriter)> {
        let (node, time) = (&self.nodes[index], self.queue.time.clone());
        let (settings, offset_ms) = (node.settings, node.clock_offset_ms.clone());
        let options = ChainOptions {
            data_directory: DATA_DIRECTORY.into(),
            is_archive: settings.is_archive,
            snapshot_interval: settings.snapshot_interval,
            retained_block_count: settings.retained_block_count,
            retained_bytes: 0,
            rules: if settings.has_next_release { NEXT_RELEASE_RULES } else { Rules::default() },
            clock: Arc::new(ProcessClock { start_time: time.get_time(), time, offset_ms }),
            verification_pool: ADMISSION_POOL.with(Arc::clone),
        };
        let runtime = ChainRuntime {
            file_system: Arc::new(node.data_disk.clone()),
            ledger_thread: ledger_thread.clone(),
            snapshot_thread: snapshot_thread.clone(),
            deallocation_thread: options.verification_pool.clone(),
            order_secret: Hash(self.random.random()),
        };
        let submit = create_submit_callback(move |input| host.post_output(Output::Lanes(input)));
        Ok(open_chain_with(self.genesis.directory.clone(), options, runtime, submit)?)
    }

    /// Attaches the node's behaviours, if it has any and is running.
    pub(crate) fn start_adversary(&mut self, index: NodeIndex) {
        let node = &self.nodes[index];
        let (Some(Corruption::Adversary(settings)), Some(process)) =
            (&node.corruption, &node.process)
        else {
            return;
        };
        let adversary = process.host.adversary.get_or_init(|| {
            let (keys, local_id, state) =
                (self.keys.clone(), node.id, process.chain.head.read_state());
            let config = ReplicaConfig {
                chain_id: state.chain_id,
                local_id,
                signer: keys.create_signer(local_id),
                seed: Hash(self.random.random()),
            };
            let control = Control::new(self.random.random());
            let adversary = FaultyExtension::new(control, self.genesis.get_identity(local_id))
                .with_signer(move || keys.create_signer(local_id));
            let inputs = &mut process.core.executor.lock().inputs;
            let context = inputs.build_context(&state, process.chain.stored.get_oldest_height());
            adversary.start_replica(&config, &context.expect("the genesis is intact"));
            adversary.start_data_path(state.chain_id, &inputs.build_tip(&state));
            let input = Input::OverlayChanged(inputs.build_overlay(&state, Vec::new()));
            process.host.post_output(Output::Consensus(ConsensusInput::Replica(input)));
            adversary
        });
        adversary.get_control().set_settings(settings.clone());
    }

    /// Ends a node's process, if it has one, and disarms its write faults.
    pub(crate) fn stop_node(
        &mut self,
        index: NodeIndex,
        is_power_lost: bool,
    ) -> Result<(), Violation> {
        self.record_served_data(index)?;
        let node = &mut self.nodes[index];
        // A destructor must not reach the disk.
        node.get_disks().into_iter().for_each(|disk| disk.stop_at_write(0));
        node.process = None;
        node.is_power_loss_armed = false;
        node.get_disks().into_iter().for_each(MemoryFileSystem::clear_write_fault);
        if is_power_lost {
            node.get_disks().into_iter().for_each(MemoryFileSystem::lose_power);
            node.inventory.excuse_power_loss(&node.data_disk);
            self.check_disk(index)?;
        }
        self.schedule_link_detection();
        Ok(())
    }

    /// Stops a node at `error`, which only a fault of its disks or an unknown version excuses.
    pub(super) fn handle_failure(
        &mut self,
        index: NodeIndex,
        error: &anyhow::Error,
    ) -> Result<(), Violation> {
        self.trace_event(format_args!("node {index} stops: {error:#}"));
        let (node, cause) = (&self.nodes[index], format!("{error:#}"));
        let lacks_version = !node.settings.has_next_release && cause.contains("a newer release");
        let has_read_failed =
            node.inventory.lacks_essential_file() && cause.contains("Input/output error");
        let is_excused = node.has_write_failed() || has_read_failed || lacks_version;
        if !is_excused && !node.is_forger() {
            return Err(Violation::NodeFailed { validator: node.id, cause });
        }
        self.write_fault_count += u64::from(node.has_write_failed());
        self.stop_node(index, false)
    }

    /// Gives a stopped node a new data disk with the final blocks up to `height`.
    pub(crate) fn restore_data_disk(&mut self, index: NodeIndex, height: Height) {
        let node = &mut self.nodes[index];
        node.data_disk = MemoryFileSystem::new(self.random.random());
        (node.inventory, node.height) = (Inventory::default(), height);
        let result = self.open_chain(index, Arc::default(), &Default::default());
        let (_, mut writer) = result.expect("an empty directory opens");
        for height in (1..=height.0).map(Height) {
            let block = self.checker.chain.get_block(height).expect("the height is final");
            let result = writer.apply_block(block).and_then(|_| writer.run_maintenance());
            result
                .and_then(|()| writer.wait_for_snapshot())
                .expect("the block has executed before");
        }
    }
}
