//! Former validators who have withdrawn their bonds, and extend an old tip with their old keys.

use std::ops::Range;
use std::time::Duration;

use dervanta_memory_storage::MemoryFileSystem;
use dervanta_node_core::store_confirmation;
use dervanta_storage::{create_directory, write_file_atomically};
use dervanta_types::{Checkpoint, Operation, ValidatorId};
use rand::RngExt;

use super::{RECOVERY_TIMEOUT, REPLACED_COUNT, Schedule};
use crate::clock::GENESIS_TIMESTAMP_MS;
use crate::config::{VALIDATOR_ADDRESS, get_owner};
use crate::{Fault, NodeIndex, Simulation, Violation};

/// It is down from the fork until the forged chain has grown.
const VICTIM: NodeIndex = 1;
/// A quorum of the four genesis validators.
const FORGERS: [NodeIndex; REPLACED_COUNT] = [0, 2, 3];
const JOINERS: Range<NodeIndex> = 4..4 + REPLACED_COUNT;

impl Schedule {
    /// Ends with the victim's start. It then has an expired tip, which both chains extend.
    pub(super) fn replace_validators_and_forge(&mut self) -> Result<(), Violation> {
        let (fork_point, disks) = self.stop_victim()?;
        for index in JOINERS {
            self.bond_validator(index)?;
        }
        let ids = FORGERS.map(|index| self.simulation.nodes[index].id);
        for validator in ids {
            self.execute_operation(validator, Operation::Exit { validator })?;
        }
        for validator in ids {
            self.run_with_operators(2 * RECOVERY_TIMEOUT, "an unlocked bond", |state| {
                is_unlocked(state, validator)
            })?;
            self.execute_operation(validator, Operation::Withdraw { validator })?;
        }
        self.intact_node = JOINERS.start;
        for (index, disk) in FORGERS.into_iter().zip(disks) {
            self.start_forger(index, disk, fork_point);
        }
        let duration = Duration::from_secs(self.random.random_range(5..60));
        self.run_with_clients(duration)?;
        // Meanwhile the victim has nothing but the forgers' claims and its own expired keys.
        self.simulation.max_checkpoint_delay = self.sample_duration(60);
        self.simulation.apply_fault(Fault::Start(VICTIM));
        Ok(())
    }

    /// Returns the last common state, with a copy of each forger's data disk there.
    fn stop_victim(
        &mut self,
    ) -> Result<(Checkpoint, [MemoryFileSystem; REPLACED_COUNT]), Violation> {
        self.simulation.run_until(RECOVERY_TIMEOUT, "a common height", |state| {
            FORGERS.iter().all(|&index| state.nodes[index].height == state.get_final_height())
        })?;
        self.simulation.apply_fault(Fault::Crash(VICTIM));
        let disks = FORGERS.map(|index| copy_disk(&self.simulation.nodes[index].data_disk));
        Ok((self.simulation.get_state().create_checkpoint(), disks))
    }

    fn bond_validator(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let (id, genesis) = (self.simulation.nodes[index].id, &self.simulation.genesis);
        let (identity, chain_id) = (genesis.get_identity(id), genesis.directory.chain_id);
        let request =
            identity.create_bond_request(&chain_id, get_owner(id), VALIDATOR_ADDRESS.into());
        self.execute_operation(id, Operation::Bond(request.into()))?;
        self.simulation.nodes[index].is_enabled = true;
        // A node with an old state knows no current validator otherwise.
        let other_nodes = self.simulation.nodes.iter_mut().filter(|node| node.id != id);
        other_nodes.for_each(|node| node.seeds.push(id));
        self.simulation.apply_fault(Fault::Start(index));
        Ok(())
    }

    /// Submits `operation` as the owner of `validator`, and waits for its receipt.
    fn execute_operation(
        &mut self,
        validator: ValidatorId,
        operation: Operation,
    ) -> Result<(), Violation> {
        let id = self.simulation.submit_as(FORGERS[0], get_owner(validator), operation);
        self.run_with_operators(RECOVERY_TIMEOUT, "the receipt of a validator's owner", |state| {
            id.is_some_and(|id| state.get_receipt_height(&id).is_some())
        })
    }

    /// Restarts node `index` on its old `disk`.
    fn start_forger(&mut self, index: NodeIndex, disk: MemoryFileSystem, fork_point: Checkpoint) {
        let simulation = &mut self.simulation;
        let now_ms = GENESIS_TIMESTAMP_MS + simulation.get_time().as_millis() as u64;
        simulation.apply_fault(Fault::Kill(index));
        let forger = &mut simulation.nodes[index];
        (forger.fork_height, forger.data_disk) = (Some(fork_point.height), disk);
        (forger.settings.has_history_directory, forger.settings.has_history_urls) = (true, false);
        simulation.checker.faulty_ids.insert(forger.id);
        store_confirmation(&forger.get_key_directory(), fork_point, None, now_ms)
            .expect("no fault is armed");
        forger.replace_safety_log(vec![dervanta_consensus::SafetyRecord::Recovered]);
        simulation.apply_fault(Fault::Start(index));
    }
}

fn is_unlocked(simulation: &Simulation, id: ValidatorId) -> bool {
    let state = simulation.get_state();
    state.membership.get_validator_status(id).is_some_and(|status| {
        status.unlock_height.is_some_and(|height| height <= state.tip.height)
            && status.unlock_timestamp_ms <= Some(state.get_confirmed_time_ms())
    })
}

fn copy_disk(disk: &MemoryFileSystem) -> MemoryFileSystem {
    let copy = MemoryFileSystem::new(0);
    let result = disk.list_files("/").into_iter().try_for_each(|path| {
        let (bytes, target) = (disk.get_path(&path).read_file()?, copy.get_path(path));
        create_directory(target.get_parent())?;
        write_file_atomically(target, &bytes.unwrap_or_default(), 0o644)
    });
    result.map(|()| copy).expect("no fault is armed")
}
