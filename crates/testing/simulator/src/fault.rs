//! The faults that a schedule can inject, and the actions that end them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Duration;

use dervanta_consensus::SafetyRecord;
use dervanta_node_core::open_safety_log;
use dervanta_storage::DataFile;
use dervanta_types::Height;
use rand::RngExt;

use crate::log_mirror::LogMirror;
use crate::network::Network;
use crate::node::Node;
use crate::{Behaviour, LinkQuality, MessageClass, NodeIndex, Settings, Simulation, Violation};

const NO_FAULT_IS_ARMED: &str = "a stopped node has no armed write fault";

/// How a faulty validator deviates from the protocol.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Corruption {
    /// Two unmodified nodes run with the same keys and separate disks.
    Twin,
    /// Sends no message of these classes.
    Withhold(Vec<MessageClass>),
    /// Sends only to these nodes.
    SendOnlyTo(BTreeSet<NodeIndex>),
    /// Runs the behaviours of `dervanta-byzantine`.
    Adversary(Settings),
}

impl<const N: usize> From<[Behaviour; N]> for Corruption {
    fn from(behaviours: [Behaviour; N]) -> Self {
        Self::Adversary(behaviours.into_iter().collect())
    }
}

/// What happens to a file whose content is synced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileDamage {
    /// One bit or one sector changes.
    Corrupt,
    /// It loses a random suffix.
    Truncate,
    /// It is removed. A directory is removed with its content.
    Remove,
    /// Its reads fail with `EIO`, until [`Fault::RestoreReads`] or the next damage.
    FailReads,
}

/// A change to the environment. One that replaces part of a disk also crashes the node.
#[derive(Debug, Clone)]
pub enum Fault {
    /// Cuts a node's power.
    Crash(NodeIndex),
    /// Ends a node's process, and keeps its unsynced writes in the page cache.
    Kill(NodeIndex),
    /// Cuts a node's power after this many further writes to its data disk.
    CrashAtWrite(NodeIndex, u64),
    /// Fails one write to a node's data disk, after this many further ones.
    FailDataWrite(NodeIndex, u64),
    /// Fails one write to the disk of a node's safety log, after this many further ones.
    FailSafetyLogWrite(NodeIndex, u64),
    /// Damages a file on a node's data disk. A truncation or a removal also kills the node.
    DamageFile(NodeIndex, PathBuf, FileDamage),
    /// Makes all files of a node readable again.
    RestoreReads(NodeIndex),
    /// Delays a node's writes of safety records, blocks, beacons and certificates.
    StallDisks(NodeIndex, Duration),
    /// Starts a node, unless it is running.
    Start(NodeIndex),
    /// Crashes a node within a write of its safety log or among the messages that it releases, and
    /// starts it again. Each record with its sync has about the given probability.
    RestartDuringWrite(NodeIndex, f64),
    /// Suspends a node's process while its clocks run.
    Pause(NodeIndex, Duration),
    /// Like [`Fault::Pause`], until [`Fault::Resume`].
    Suspend(NodeIndex),
    /// Ends a [`Fault::Suspend`].
    Resume(NodeIndex),
    /// Sets the error of a node's wall clock, in milliseconds.
    SetClockOffset(NodeIndex, i64),
    /// Replaces a node's data directory with its content at this height; 0 empties it.
    RestoreDataDirectory(NodeIndex, Height),
    /// Deletes a node's safety log. The host creates a new one, marked incomplete.
    DeleteSafetyLog(NodeIndex),
    /// Copies a node's safety log.
    BackUpSafetyLog(NodeIndex),
    /// Replaces a node's safety log with its last copy, or with the empty log of genesis.
    RollBackSafetyLog(NodeIndex),
    /// Runs the operator's recovery command on a node.
    MarkSafetyLogComplete(NodeIndex),
    /// Separates `isolated_nodes` from the rest. It replaces the previous partition.
    Partition {
        /// One side.
        isolated_nodes: BTreeSet<NodeIndex>,
        /// Whether `isolated_nodes` still receive.
        is_one_way: bool,
    },
    /// Drops the messages of `classes` to `recipients`. It replaces the filter.
    DropMessages {
        /// What is dropped.
        classes: Vec<MessageClass>,
        /// The nodes that miss it.
        recipients: BTreeSet<NodeIndex>,
    },
    /// Keeps each node that starts from now on from publishing in scheduled terms.
    StopScheduledProducers,
    /// Changes delay, loss and duplication on all links.
    SetLinkQuality(LinkQuality),
    /// Sets the longest time that a host takes to answer an action.
    SetHostDelay(Duration),
    /// Delays what the executor of a node reports to its replica.
    DelayReplicaInputs(NodeIndex, Duration),
    /// Sets the longest time of a write of the safety log, a beacon or a certificate.
    SetDiskDelay(Duration),
    /// Removes the partition and the filter, and makes the links synchronous.
    HealNetwork,
}

impl Simulation {
    /// Applies `fault` now.
    pub fn apply_fault(&mut self, fault: Fault) {
        self.trace_event(format_args!("{fault:?}"));
        let result = self.inject_fault(fault);
        self.defer_result(result);
    }

    fn inject_fault(&mut self, fault: Fault) -> Result<(), Violation> {
        let time = self.get_time();
        match fault {
            Fault::Crash(index) => self.stop_node(index, true)?,
            Fault::Kill(index) => self.stop_node(index, false)?,
            Fault::Start(index) => self.start_node(index)?,
            // An error that the process has yet to report keeps its cause.
            Fault::CrashAtWrite(index, _)
            | Fault::FailDataWrite(index, _)
            | Fault::FailSafetyLogWrite(index, _)
                if self.nodes[index].has_write_failed()
                    || self.nodes[index].is_power_loss_armed => {}
            Fault::CrashAtWrite(index, write_count) => {
                self.nodes[index].is_power_loss_armed = true;
                self.nodes[index].data_disk.stop_at_write(write_count);
            }
            Fault::FailDataWrite(index, count) => self.nodes[index].data_disk.fail_at_write(count),
            Fault::FailSafetyLogWrite(index, count) => {
                self.nodes[index].key_disk.fail_at_write(count)
            }
            Fault::DamageFile(index, path, damage) => self.damage_file(index, &path, damage)?,
            Fault::RestoreReads(index) => self.restore_reads(index),
            Fault::DelayReplicaInputs(index, duration) => {
                if let Some(process) = &mut self.nodes[index].process {
                    process.input_resume_time = time + duration;
                }
            }
            Fault::StallDisks(index, duration) => {
                if let Some(process) = &mut self.nodes[index].process {
                    process.disk_resume_time = process.disk_resume_time.max(time + duration);
                }
            }
            Fault::RestartDuringWrite(index, probability) => {
                if let Some(process) = &mut self.nodes[index].process {
                    process.crash_probability = Some(probability);
                }
            }
            Fault::Pause(index, duration) => {
                if let Some(process) = &mut self.nodes[index].process {
                    process.resume_time = process.resume_time.max(time + duration);
                }
            }
            Fault::Suspend(index) => {
                if let Some(process) = &mut self.nodes[index].process {
                    process.resume_time = Duration::MAX;
                }
            }
            Fault::Resume(index) => {
                if let Some(process) = &mut self.nodes[index].process {
                    process.resume_time = time;
                }
                for event in self.suspended_events.remove(&index).unwrap_or_default() {
                    self.queue.push_event(Duration::ZERO, event);
                }
            }
            Fault::SetClockOffset(index, offset_ms) => {
                self.nodes[index].clock_offset_ms.store(offset_ms, Ordering::Relaxed)
            }
            Fault::RestoreDataDirectory(index, height) => {
                self.stop_node(index, true)?;
                if height < self.nodes[index].height {
                    self.restore_data_disk(index, height);
                }
            }
            Fault::DeleteSafetyLog(index) => {
                self.stop_node(index, true)?;
                let node = &mut self.nodes[index];
                let result = node.get_safety_log_path().remove_file();
                result
                    .and_then(|()| node.get_key_directory().sync_directory())
                    .expect(NO_FAULT_IS_ARMED);
                node.safety_log = LogMirror::from_records(vec![SafetyRecord::MarkedIncomplete]);
            }
            Fault::BackUpSafetyLog(index) => {
                let node = &mut self.nodes[index];
                node.safety_log_backup = node.safety_log.get_synced_records().to_vec();
            }
            Fault::RollBackSafetyLog(index) => {
                self.stop_node(index, true)?;
                let node = &mut self.nodes[index];
                node.replace_safety_log(node.safety_log_backup.clone());
                self.checker.stale_log_ids.insert(node.id);
            }
            Fault::MarkSafetyLogComplete(index) => {
                self.stop_node(index, true)?;
                let node = &mut self.nodes[index];
                let (_, state) =
                    open_safety_log(&node.get_safety_log_path()).expect(NO_FAULT_IS_ARMED);
                node.replace_safety_log(
                    [state.to_records(), vec![SafetyRecord::Recovered]].concat(),
                );
                self.checker.stale_log_ids.insert(node.id);
            }
            Fault::Partition { isolated_nodes, is_one_way } => {
                (self.network.isolated_nodes, self.network.is_one_way) =
                    (isolated_nodes, is_one_way);
                self.schedule_link_detection();
            }
            Fault::DropMessages { classes, recipients } => self.set_filter(move |envelope| {
                !recipients.contains(&envelope.recipient)
                    || !classes.contains(&envelope.get_class())
            }),
            Fault::StopScheduledProducers => self.are_producers_stopped = true,
            Fault::SetLinkQuality(quality) => self.network.quality = quality,
            Fault::SetHostDelay(max_delay) => self.max_host_delay = max_delay,
            Fault::SetDiskDelay(max_delay) => self.max_disk_delay = max_delay,
            Fault::HealNetwork => {
                self.network = Network::new(self.network_delay);
                self.schedule_link_detection();
            }
        }
        Ok(())
    }

    fn damage_file(
        &mut self,
        index: NodeIndex,
        path: &Path,
        damage: FileDamage,
    ) -> Result<(), Violation> {
        // Damage behind an unreadable file could not be told from a deletion by the node.
        self.restore_reads(index);
        match damage {
            FileDamage::Truncate | FileDamage::Remove => self.stop_node(index, false)?,
            FileDamage::Corrupt | FileDamage::FailReads => self.check_disk(index)?,
        }
        let Node { data_disk, inventory, .. } = &mut self.nodes[index];
        let (file_path, record_count) = (data_disk.get_path(path), inventory.records.len());
        let size_bytes = file_path.read_size_bytes().ok().flatten();
        let result = match (damage, size_bytes) {
            (FileDamage::Corrupt, Some(_)) => {
                data_disk.corrupt_file(path).expect("the file exists");
                Ok(())
            }
            (FileDamage::FailReads, Some(_)) => {
                inventory.fail_reads(data_disk, path);
                Ok(())
            }
            (FileDamage::Truncate, Some(size_bytes)) => DataFile::open_writable(&file_path)
                .and_then(|file| {
                    file.set_size(self.random.random_range(0..=size_bytes))?;
                    file.sync_data()
                }),
            (FileDamage::Remove, _) if file_path.exists() => (size_bytes
                .map_or_else(|| file_path.remove_directory(), |_| file_path.remove_file()))
            .and_then(|()| file_path.get_parent().sync_directory()),
            _ => return Ok(()),
        };
        result.expect(NO_FAULT_IS_ARMED);
        inventory.excuse_damage(data_disk);
        self.damaged_record_count += (record_count - inventory.records.len()) as u64;
        Ok(())
    }

    fn restore_reads(&mut self, index: NodeIndex) {
        let node = &mut self.nodes[index];
        node.inventory.restore_reads(&node.data_disk);
    }

    /// Heals the network and the disks, corrects the clocks and starts every node. Faulty behaviours continue.
    pub fn end_faults(&mut self) {
        self.apply_fault(Fault::HealNetwork);
        self.drops_fraud_proofs = false;
        (self.max_host_delay, self.max_disk_delay) =
            (self.network_delay / 8, self.network_delay / 100);
        self.max_checkpoint_delay = self.network_delay;
        for index in 0..self.nodes.len() {
            if self.nodes[index].has_write_failed() {
                self.apply_fault(Fault::Kill(index));
            }
            self.restore_reads(index);
            let node = &mut self.nodes[index];
            node.get_disks().into_iter().for_each(|disk| disk.clear_write_fault());
            node.is_power_loss_armed = false;
            node.clock_offset_ms.store(0, Ordering::Relaxed);
            node.process.iter_mut().for_each(|process| process.crash_probability = None);
            self.apply_fault(Fault::Start(index));
        }
    }
}
