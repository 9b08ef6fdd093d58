//! The faults that a schedule can inject, and the actions that end them.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_consensus::SafetyRecord;
use dervanta_types::Height;

use crate::network::Network;
use crate::safety_log::SafetyLog;
use crate::{Behaviour, LinkQuality, MessageClass, NodeIndex, Settings, Simulation};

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

/// A change to the environment. One that replaces part of a disk also crashes the node.
#[derive(Debug, Clone)]
pub enum Fault {
    /// Cuts a node's power.
    Crash(NodeIndex),
    /// Starts a node, unless it is running.
    Start(NodeIndex),
    /// Crashes a node between two actions of a poll that writes, and starts it again. Each such
    /// poll has the given probability.
    RestartDuringPoll(NodeIndex, f64),
    /// Suspends a node's process while its clocks run.
    Pause(NodeIndex, Duration),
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
    /// Changes delay, loss and duplication on all links.
    SetLinkQuality(LinkQuality),
    /// Sets the longest time that a host takes to answer an action.
    SetHostDelay(Duration),
    /// Removes the partition and the filter, and makes the links synchronous.
    HealNetwork,
}

impl Simulation {
    /// Applies `fault` now.
    pub fn apply_fault(&mut self, fault: Fault) {
        self.trace_event(format_args!("{fault:?}"));
        let time = self.get_time();
        match fault {
            Fault::Crash(index) => self.crash_node(index),
            Fault::Start(index) => self.start_node(index),
            Fault::RestartDuringPoll(index, probability) => {
                if let Some(process) = &mut self.nodes[index].process {
                    process.crash_probability = Some(probability);
                }
            }
            Fault::Pause(index, duration) => {
                if let Some(process) = &mut self.nodes[index].process {
                    process.resume_time = process.resume_time.max(time + duration);
                }
            }
            Fault::SetClockOffset(index, offset_ms) => {
                self.nodes[index].clock_offset_ms = offset_ms
            }
            Fault::RestoreDataDirectory(index, height) => {
                self.crash_node(index);
                let node = &mut self.nodes[index];
                if height < node.block_store.get_height() {
                    node.block_store = self.checker.chain.replay_blocks(&self.genesis, height);
                    node.group_store = Default::default();
                }
            }
            Fault::DeleteSafetyLog(index) => {
                self.crash_node(index);
                let records = vec![SafetyRecord::MarkedIncomplete];
                self.nodes[index].safety_log = SafetyLog::from_records(records);
            }
            Fault::BackUpSafetyLog(index) => {
                let node = &mut self.nodes[index];
                let records = node.safety_log.get_synced_records().to_vec();
                node.safety_log_backup = SafetyLog::from_records(records);
            }
            Fault::RollBackSafetyLog(index) => {
                self.crash_node(index);
                let node = &mut self.nodes[index];
                node.safety_log = node.safety_log_backup.clone();
                self.checker.stale_log_ids.insert(node.id);
            }
            Fault::MarkSafetyLogComplete(index) => {
                self.crash_node(index);
                let node = &mut self.nodes[index];
                node.safety_log.append_record(SafetyRecord::Recovered);
                node.safety_log.sync_records();
                self.checker.stale_log_ids.insert(node.id);
            }
            Fault::Partition { isolated_nodes, is_one_way } => {
                (self.network.isolated_nodes, self.network.is_one_way) =
                    (isolated_nodes, is_one_way);
                self.schedule_link_detection();
            }
            Fault::DropMessages { classes, recipients } => self.set_filter(move |envelope| {
                !recipients.contains(&envelope.recipient)
                    || !classes.contains(&envelope.payload.get_class())
            }),
            Fault::SetLinkQuality(quality) => self.network.quality = quality,
            Fault::SetHostDelay(max_delay) => self.max_host_delay = max_delay,
            Fault::HealNetwork => {
                self.network = Network::new(self.network_delay);
                self.schedule_link_detection();
            }
        }
    }

    /// Heals the network, corrects the clocks and starts every node. Faulty behaviours continue.
    pub fn end_faults(&mut self) {
        self.apply_fault(Fault::HealNetwork);
        self.max_host_delay = self.network_delay / 8;
        for index in 0..self.nodes.len() {
            self.start_node(index);
            let node = &mut self.nodes[index];
            node.clock_offset_ms = 0;
            node.process.iter_mut().for_each(|process| process.crash_probability = None);
        }
    }
}
