//! Optional CPU time: a step occupies one thread of its node, and its outputs wait for that thread.

use std::time::Duration;

use crate::NodeIndex;

/// Time of the `peers` thread for one sent or received message, with its wakeup.
const MESSAGE_TIME: Duration = Duration::from_micros(75);

/// A thread of a node. Each has a core of its own.
#[derive(Clone, Copy)]
enum Thread {
    Replica,
    Jobs,
    Peers,
}

/// What one node has computed.
#[derive(Clone, Copy, Default)]
struct NodeUsage {
    /// Indexed by [`Thread`].
    busy_until: [Duration; 3],
    signature_time: Duration,
}

/// Charges the time that real keys would need for the operations of the synthetic ones.
#[derive(Default)]
pub(crate) struct CpuModel {
    /// Empty while the model is disabled.
    nodes: Vec<NodeUsage>,
}

impl CpuModel {
    pub fn new(node_count: usize) -> Self {
        dervanta_test_keys::take_cpu_time();
        Self { nodes: vec![NodeUsage::default(); node_count] }
    }

    /// Charges the step that has just run at `time`, and returns the delay of its outputs.
    pub fn charge_step(&mut self, index: NodeIndex, time: Duration) -> Duration {
        self.reserve_thread(index, Thread::Replica, time, dervanta_test_keys::take_cpu_time())
    }

    /// Runs `run_job` at `time`, and returns its result with the delay of that.
    pub fn charge_job<T>(
        &mut self,
        index: NodeIndex,
        time: Duration,
        run_job: impl FnOnce() -> T,
    ) -> (T, Duration) {
        dervanta_test_keys::take_cpu_time();
        match (run_job(), dervanta_test_keys::take_cpu_time()) {
            (result, Duration::ZERO) => (result, Duration::ZERO),
            (result, cost) => (result, self.reserve_thread(index, Thread::Jobs, time, cost)),
        }
    }

    /// Charges one message at `time`, and returns its delay.
    pub fn charge_message(&mut self, index: NodeIndex, time: Duration) -> Duration {
        self.reserve_thread(index, Thread::Peers, time, MESSAGE_TIME)
    }

    /// Returns the time that a node has spent on BLS signatures since the last call.
    pub fn take_signature_time(&mut self, index: NodeIndex) -> Duration {
        self.nodes
            .get_mut(index)
            .map(|usage| std::mem::take(&mut usage.signature_time))
            .unwrap_or_default()
    }

    fn reserve_thread(
        &mut self,
        index: NodeIndex,
        thread: Thread,
        time: Duration,
        cost: Duration,
    ) -> Duration {
        let Some(usage) = self.nodes.get_mut(index) else { return Duration::ZERO };
        if !matches!(thread, Thread::Peers) {
            usage.signature_time += cost;
        }
        let busy_until = &mut usage.busy_until[thread as usize];
        *busy_until = time.max(*busy_until) + cost;
        *busy_until - time
    }
}
