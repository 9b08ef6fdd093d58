//! The thread that loads the state and executes every block.
//!
//! glibc returns freed memory to the arena of the thread that allocated it. If different threads
//! allocated the ledger's nodes, each arena would keep gaps that no later block can fill.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Receiver, channel};

use dervanta_state::Rules;
use dervanta_types::{Block, BlockId};
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

use super::{AppliedBlock, ChainState};

pub(super) struct ExecutionThread(ThreadPool);

impl ExecutionThread {
    pub fn start_thread() -> Result<Self, ThreadPoolBuildError> {
        ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "ledger".into()).build().map(Self)
    }

    /// Runs `task` on the thread, and waits for its result.
    pub fn run_task<T: Send>(&self, task: impl FnOnce() -> T + Send) -> T {
        self.0.install(task)
    }

    /// Queues the execution of `block`, which extends `state`.
    pub fn start_execution(
        &self,
        rules: Rules,
        mut state: ChainState,
        block: Block,
        has_trace: bool,
    ) -> Execution {
        let ((sender, result), block_id) = (channel(), block.header.compute_id());
        self.0.spawn(move || {
            let result =
                catch_unwind(AssertUnwindSafe(|| state.trace_block(&rules, &block, has_trace)));
            _ = sender.send(result.map(|applied_block| (state, applied_block)));
        });
        Execution { block_id, result }
    }
}

/// The execution of one block on a clone of the state. Nothing else sees its result.
pub(super) struct Execution {
    pub block_id: BlockId,
    result: Receiver<std::thread::Result<(ChainState, AppliedBlock)>>,
}

impl Execution {
    pub fn wait_for_result(self) -> (ChainState, AppliedBlock) {
        let result = self.result.recv().expect("the thread runs every queued task");
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }
}
