//! One node core on one thread, with a virtual clock and without a transport.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dervanta_chain::clock::NodeClock;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::priority::build_pool;
use dervanta_chain::{Chain, ChainOptions, open_chain};
use dervanta_consensus::{Input, Message, SafetyState};
use dervanta_crypto::Hash;
use dervanta_lanes::LaneRequest;
use dervanta_membership::Identity;
use dervanta_node_core::*;
use dervanta_types::{Entry, ValidatorId};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

#[derive(Debug, Default)]
struct VirtualClock(Mutex<Duration>);

impl NodeClock for VirtualClock {
    fn get_unix_time_ms(&self) -> u64 {
        self.0.lock().as_millis() as u64
    }

    fn get_monotonic_time(&self) -> Duration {
        *self.0.lock()
    }
}

#[derive(Default)]
struct QueueHost(Mutex<VecDeque<Output>>);

impl Host for QueueHost {
    fn post_output(&self, output: Output) {
        self.0.lock().push_back(output);
    }

    fn list_seeds(&self) -> Vec<ValidatorId> {
        Vec::new()
    }

    fn get_unsent_bulk_bytes(&self, _peer: ValidatorId) -> usize {
        0
    }

    fn get_uplink_bytes_per_second(&self) -> u64 {
        dervanta_overlay::DEFAULT_UPLINK_BYTES_PER_SECOND
    }

    fn is_uplink_measured(&self) -> bool {
        false
    }

    fn is_dialable(&self) -> Option<bool> {
        None
    }

    fn get_extension(&self) -> &dyn Extension {
        &NoExtension
    }
}

pub struct Node {
    pub chain: Arc<Chain>,
    /// The CPU time of each step and component, since the caller last took it.
    pub costs: BTreeMap<(&'static str, &'static str), Duration>,
    /// The transactions that the node has submitted.
    pub entries: Vec<Entry>,
    /// The sender of every message.
    neighbour: ValidatorId,
    core: NodeCore,
    host: Arc<QueueHost>,
    clock: Arc<VirtualClock>,
}

impl Node {
    pub fn start(genesis: Arc<Genesis>, identity: Identity, directory: &Path) -> Result<Self> {
        let (clock, host) = (Arc::<VirtualClock>::default(), Arc::<QueueHost>::default());
        let options = ChainOptions {
            data_directory: directory.join("data"),
            is_archive: false,
            snapshot_interval: 0,
            retained_block_count: u64::MAX,
            retained_bytes: u64::MAX,
            rules: NoExtension.get_rules(),
            clock: clock.clone(),
            verification_pool: Arc::new(build_pool("admission", 1, 0)?),
        };
        let (chain, writer) = open_chain(genesis, options, Box::new(drop))?;
        let config = CoreConfig {
            identity: Arc::new(identity),
            key_directory: directory.into(),
            duties: DutyOptions::default(),
            checkpoints: CheckpointConfig::default(),
            has_index: false,
            seed: Hash::ZERO,
        };
        let (parts, safety) = ((chain.clone(), writer), SafetyState::from_records([]));
        let core = NodeCore::start(config, parts, safety, host.clone(), |inputs| Box::new(inputs))?;
        let (costs, entries) = Default::default();
        let mut node = Self { chain, costs, entries, neighbour: ValidatorId(0), core, host, clock };
        node.advance_clock("start", Duration::ZERO)?;
        Ok(node)
    }

    pub fn get_time_ms(&self) -> u64 {
        self.clock.get_unix_time_ms()
    }

    pub fn advance_clock(&mut self, step: &'static str, duration: Duration) -> Result<()> {
        *self.clock.0.lock() += duration;
        self.process_outputs(step)
    }

    pub fn deliver_message(&mut self, step: &'static str, message: Message) -> Result<()> {
        let input = ConsensusInput::Replica(Input::Message(self.neighbour, message));
        self.host.post_output(Output::Consensus(input));
        self.process_outputs(step)
    }

    fn process_outputs(&mut self, step: &'static str) -> Result<()> {
        loop {
            let start_time = read_cpu_time();
            let output = self.host.0.lock().pop_front();
            let is_idle = output.is_none();
            let component = self.process_output(output)?;
            *self.costs.entry((step, component)).or_default() += read_cpu_time() - start_time;
            if is_idle && self.host.0.lock().is_empty() {
                return Ok(());
            }
        }
    }

    /// Returns the name of the component that has run. Without an `output` it polls the replica.
    fn process_output(&mut self, output: Option<Output>) -> Result<&'static str> {
        let NodeCore { consensus, lanes, executor, key_setup, .. } = &mut self.core;
        match output {
            None => _ = consensus.poll_replica(|_, _, _| ()),
            Some(Output::Consensus(input)) => consensus.handle_input(input),
            Some(Output::SafetyLog(SafetyLogCommand::Sync(sequence))) => {
                let report = SyncReport { sequence, is_oversized: false };
                consensus.handle_input(ConsensusInput::Persisted(report));
            }
            Some(Output::SetLinks(owner, peers)) => {
                for peer in peers {
                    let input = Input::LinkChanged { peer, is_connected: true };
                    consensus.handle_input(ConsensusInput::Replica(input));
                    if matches!(owner, LinkOwner::Replica) {
                        self.neighbour = peer;
                    }
                }
            }
            Some(Output::Publication(publication)) => {
                publication.store_and_serve(&self.chain.head)?;
                consensus.handle_input(ConsensusInput::Published);
                return Ok("publisher");
            }
            Some(Output::Job(job)) => {
                if let JobResult::Replica(input) = job.run_job(&self.chain.verifier) {
                    consensus.handle_input(ConsensusInput::Replica(input));
                }
            }
            Some(Output::Lanes(dervanta_lanes::Input::Request(LaneRequest::Submit(entries)))) => {
                self.entries.extend(entries.into_iter().map(|(_, entry)| entry));
            }
            Some(Output::Lanes(input)) => {
                lanes.handle_input(input);
                lanes.poll_data_path();
                return Ok("lanes");
            }
            Some(Output::Executor(input)) => {
                let is_final = matches!(input, ExecutorInput::Execute(_));
                // The block is executed only once it is final, so that no other step overlaps it.
                if is_final {
                    executor.lock().handle_input(input)?;
                }
                return Ok("execution");
            }
            Some(Output::KeySetup(input)) => {
                key_setup.handle_input(input);
                key_setup.run_step(drop);
                return Ok("key setup");
            }
            Some(_) => {}
        }
        Ok("replica")
    }
}

/// Returns the CPU time of all threads.
fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
