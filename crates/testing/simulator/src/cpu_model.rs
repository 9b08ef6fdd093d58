//! Optional CPU time: a step occupies one thread of its node, and its outputs wait for that thread.
//!
//! Each thread has a core of its own, unless the nodes share hosts. Transactions and handshakes
//! take time only then. The times are those of `docs/testing/simulator.md`.

use std::time::Duration;

use dervanta_consensus::SliceRequest;
use dervanta_node_core::{ExecutorInput, Job};
use dervanta_types::{BlockId, Entry, MAX_SHARD_COUNT};

use crate::NodeIndex;

/// Time of the `peers` thread for one sent or received message, with its wakeup.
const MESSAGE_TIME: Duration = Duration::from_micros(75);
/// Its time for one handshake, at either end.
const HANDSHAKE_TIME: Duration = Duration::from_micros(400);
/// A padded entry costs as much as one transaction for each of these many bytes.
pub(crate) const TRANSACTION_BYTES: usize = 95;
/// For each transaction, with its decoding and hashing.
const VERIFICATION_TIME: Duration = Duration::from_micros(12);
const EXECUTION_TIME: Duration = Duration::from_micros(7);
/// For each block, whatever its size.
const BLOCK_TIME: Duration = Duration::from_millis(8);

/// A thread of a node.
#[derive(Clone, Copy)]
enum Thread {
    Replica,
    Jobs,
    Peers,
    Verification,
    Ledger,
}

/// What one node has computed.
#[derive(Clone, Copy, Default)]
struct NodeUsage {
    /// Indexed by [`Thread`].
    busy_until: [Duration; 5],
    signature_time: Duration,
    /// The block that the node has last executed, perhaps ahead of its finality.
    executed_block_id: Option<BlockId>,
}

/// Consecutive nodes run on one host, whose busy threads get equal parts of its cores.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct SharedHosts {
    /// Number of nodes on each host.
    pub node_count: usize,
    /// The cores of a host, divided by `node_count`.
    pub cores_per_node: f64,
}

/// Charges the time that real keys would need for the operations of the synthetic ones.
#[derive(Default)]
pub(crate) struct CpuModel {
    /// Empty while the model is disabled.
    nodes: Vec<NodeUsage>,
    hosts: Option<SharedHosts>,
    total_time: Duration,
}

impl CpuModel {
    pub fn new(node_count: usize, hosts: Option<SharedHosts>) -> Self {
        dervanta_test_keys::take_cpu_time();
        Self { nodes: vec![NodeUsage::default(); node_count], hosts, total_time: Duration::ZERO }
    }

    /// Charges the step that has just run at `time`, and returns the delay of its outputs.
    pub fn charge_step(&mut self, index: NodeIndex, time: Duration) -> Duration {
        self.reserve_thread(index, Thread::Replica, time, dervanta_test_keys::take_cpu_time())
    }

    /// Runs `job` with `run_job` at `time`, and returns its result with the delay of that.
    pub fn charge_job<T>(
        &mut self,
        index: NodeIndex,
        time: Duration,
        job: Job,
        run_job: impl FnOnce(Job) -> T,
    ) -> (T, Duration) {
        let verified_bytes = self.hosts.map_or(0, |_| sum_verified_bytes(&job));
        dervanta_test_keys::take_cpu_time();
        let result = run_job(job);
        let delay = match (dervanta_test_keys::take_cpu_time(), verified_bytes) {
            (Duration::ZERO, 0) => Duration::ZERO,
            (cost, 0) => self.reserve_thread(index, Thread::Jobs, time, cost),
            (_, size_bytes) => {
                let cost = scale_time(VERIFICATION_TIME, size_bytes);
                self.reserve_thread(index, Thread::Verification, time, cost)
            }
        };
        (result, delay)
    }

    /// Charges the executor's `input` at `time`, and returns its delay.
    pub fn charge_execution(
        &mut self,
        index: NodeIndex,
        time: Duration,
        input: &ExecutorInput,
    ) -> Duration {
        let header = match input {
            _ if self.hosts.is_none() => return Duration::ZERO,
            ExecutorInput::Prepare(block) => Some(&block.header),
            ExecutorInput::Execute(final_block) => Some(&final_block.block.header),
            _ => None,
        };
        let executed_id = &mut self.nodes[index].executed_block_id;
        let new_header = header.filter(|header| {
            let block_id = header.compute_id();
            executed_id.replace(block_id) != Some(block_id)
        });
        let cost = new_header.map_or(Duration::ZERO, |header| {
            BLOCK_TIME + scale_time(EXECUTION_TIME, header.sum_body_bytes() as usize)
        });
        self.reserve_thread(index, Thread::Ledger, time, cost)
    }

    /// Charges one message at `time`, and returns its delay.
    pub fn charge_message(&mut self, index: NodeIndex, time: Duration) -> Duration {
        self.reserve_thread(index, Thread::Peers, time, MESSAGE_TIME)
    }

    /// Charges one end of a handshake at `time`, and returns its delay.
    pub fn charge_handshake(&mut self, index: NodeIndex, time: Duration) -> Duration {
        self.reserve_thread(index, Thread::Peers, time, HANDSHAKE_TIME)
    }

    /// Returns the time that a node has spent on BLS signatures since the last call.
    pub fn take_signature_time(&mut self, index: NodeIndex) -> Duration {
        self.nodes
            .get_mut(index)
            .map(|usage| std::mem::take(&mut usage.signature_time))
            .unwrap_or_default()
    }

    /// Returns the time that all nodes have been charged since the last call.
    pub fn take_total_time(&mut self) -> Duration {
        std::mem::take(&mut self.total_time)
    }

    fn reserve_thread(
        &mut self,
        index: NodeIndex,
        thread: Thread,
        time: Duration,
        cost: Duration,
    ) -> Duration {
        if index >= self.nodes.len() {
            return Duration::ZERO;
        }
        let duration = match self.hosts.filter(|_| !cost.is_zero()) {
            Some(hosts) => cost.mul_f64(self.compute_slowdown(hosts, index, thread, time)),
            None => cost,
        };
        self.total_time += cost;
        let usage = &mut self.nodes[index];
        if matches!(thread, Thread::Replica | Thread::Jobs) {
            usage.signature_time += cost;
        }
        let busy_until = &mut usage.busy_until[thread as usize];
        *busy_until = time.max(*busy_until) + duration;
        *busy_until - time
    }

    /// Returns the busy threads of a node's host for each core, with `thread`, and at least 1.
    fn compute_slowdown(
        &self,
        hosts: SharedHosts,
        index: NodeIndex,
        thread: Thread,
        time: Duration,
    ) -> f64 {
        let nodes = self.nodes.chunks(hosts.node_count).nth(index / hosts.node_count);
        let nodes = nodes.expect("each node has a host");
        let end_times = nodes.iter().flat_map(|usage| &usage.busy_until);
        let is_idle = self.nodes[index].busy_until[thread as usize] <= time;
        let busy_count = end_times.filter(|&&end| end > time).count() + usize::from(is_idle);
        (busy_count as f64 / (hosts.cores_per_node * nodes.len() as f64)).max(1.0)
    }
}

/// Returns `transaction_time` for each transaction that `size_bytes` stands for.
fn scale_time(transaction_time: Duration, size_bytes: usize) -> Duration {
    transaction_time.mul_f64(size_bytes as f64 / TRANSACTION_BYTES as f64)
}

fn sum_verified_bytes(job: &Job) -> usize {
    match job {
        Job::VerifyLaneBatches(batches, slices)
        | Job::VerifySlices(SliceRequest { batches, slices, .. }) => {
            let weight: usize =
                batches.iter().map(|batch| batch.header.get_weight() as usize).sum();
            weight * slices.count_slices() / MAX_SHARD_COUNT
        }
        Job::VerifyEntries(entries) => entries.len() * TRANSACTION_BYTES,
        Job::VerifyProposerBatch(_, reference, _) => reference.get_weight() as usize,
        Job::CheckEntries(entries, _) => {
            entries.iter().map(|(_, entry)| entry).map(Entry::get_weight).sum()
        }
        Job::CombineShares(_) | Job::SearchAggregates(_) | Job::VerifyCandidate(_) => 0,
    }
}
