//! What a simulated process has instead of threads.

use std::collections::VecDeque;
use std::sync::OnceLock;

use dervanta_adversary::FaultyExtension;
use dervanta_chain::{Task, TaskThread};
use dervanta_node_core::{Extension, Host, NoExtension, Output};
use dervanta_types::ValidatorId;
use parking_lot::Mutex;

/// Collects the outputs of a process, which the simulation routes after each step.
#[derive(Default)]
pub(crate) struct SimulatedHost {
    pub outputs: Mutex<VecDeque<Output>>,
    pub seeds: Vec<ValidatorId>,
    pub adversary: OnceLock<FaultyExtension>,
}

impl Host for SimulatedHost {
    fn post_output(&self, output: Output) {
        self.outputs.lock().push_back(output);
    }

    fn list_seeds(&self) -> Vec<ValidatorId> {
        self.seeds.clone()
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
        self.adversary.get().map_or(&NoExtension, |adversary| adversary)
    }
}

/// Runs a task when the simulation selects it, or when the node waits for it.
#[derive(Default)]
pub(crate) struct SimulatedThread {
    tasks: Mutex<VecDeque<Task<'static>>>,
}

impl SimulatedThread {
    pub fn has_tasks(&self) -> bool {
        !self.tasks.lock().is_empty()
    }
}

impl TaskThread for SimulatedThread {
    fn queue_task(&self, task: Task<'static>) {
        self.tasks.lock().push_back(task);
    }

    fn run_task(&self, task: Task<'_>) {
        self.expedite_tasks();
        task();
    }

    fn expedite_tasks(&self) {
        let tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.into_iter().for_each(|task| task());
    }
}
