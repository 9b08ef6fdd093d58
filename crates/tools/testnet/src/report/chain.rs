//! Merges the machines' views of the chain, and finds their conflicts.

use std::collections::BTreeMap;
use std::fmt;

use dervanta_history::{
    BlockStatistics, Field, HeightValues, MAX_DESCRIBED_VIOLATION_COUNT, Violation,
};
use dervanta_types::Height;

use super::inputs::Records;

#[derive(Clone, Copy)]
enum Machine {
    Load(u32),
    Host(usize),
}

impl fmt::Display for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Load(index) => write!(formatter, "load machine {index}"),
            Self::Host(index) => write!(formatter, "host {index}"),
        }
    }
}

/// The result of comparing every record with every other.
pub(super) struct ChainCheck {
    values: HeightValues<Machine>,
    /// Number of beacons, block IDs, timestamps and state roots that had an earlier report.
    pub compared_value_count: u64,
    /// The conflicts between machines, and the violations that each load machine found.
    pub violation_count: u64,
    /// The first of those.
    pub violations: Vec<Violation>,
}

impl ChainCheck {
    pub fn compare_records(records: &Records) -> Self {
        let values = HeightValues::default();
        let mut check =
            Self { values, compared_value_count: 0, violation_count: 0, violations: Vec::new() };
        // The replays come first, so that certified values are the reference for the hosts'.
        for (&index, load) in &records.loads {
            let machine = Machine::Load(index);
            for block in &load.blocks {
                check.check_value(machine, block.height, Field::Beacon, block.beacon);
                check.check_value(machine, block.height, Field::BlockId, block.block_id);
                check.check_value(machine, block.height, Field::Timestamp, block.timestamp_ms);
                if let Some(state_root) = block.state_root {
                    check.check_value(machine, block.height, Field::StateRoot, state_root);
                }
            }
        }
        for (&index, host) in &records.hosts {
            let machine = Machine::Host(index);
            for head in &host.observations {
                check.check_value(machine, head.height, Field::BlockId, head.block_id);
                check.check_value(machine, head.height, Field::StateRoot, head.state_root);
            }
        }
        for (&index, load) in &records.loads {
            check.violation_count = check.violation_count.saturating_add(load.violation_count);
            for violation in &load.violations {
                check.describe_violation(Machine::Load(index), violation.clone());
            }
        }
        check
    }

    fn check_value(
        &mut self,
        machine: Machine,
        height: Height,
        field: Field,
        value: impl fmt::Display,
    ) {
        self.compared_value_count += u64::from(self.values.has_value(height, field));
        if let Some((kind, description)) = self.values.insert_value(machine, height, field, value) {
            self.violation_count += 1;
            self.describe_violation(machine, Violation { kind, description });
        }
    }

    fn describe_violation(&mut self, machine: Machine, Violation { kind, description }: Violation) {
        if self.violations.len() < MAX_DESCRIBED_VIOLATION_COUNT {
            self.violations
                .push(Violation { kind, description: format!("{machine}: {description}") });
        }
    }
}

/// Returns the blocks of all replays in order of height, each with its earliest time and its lowest
/// view. One block can have commit certificates of several views.
pub(super) fn merge_blocks(records: &Records) -> Vec<BlockStatistics> {
    let mut blocks = BTreeMap::new();
    for block in records.loads.values().flat_map(|load| &load.blocks) {
        let merged = blocks.entry(block.height).or_insert(*block);
        merged.first_seen_ms = merged.first_seen_ms.min(block.first_seen_ms);
        merged.view = merged.view.min(block.view);
        merged.state_root = merged.state_root.or(block.state_root);
    }
    // A final block proves that its ancestors are final, so the times never decrease.
    let mut blocks: Vec<_> = blocks.into_values().collect();
    let mut earliest_ms = u64::MAX;
    for block in blocks.iter_mut().rev() {
        earliest_ms = earliest_ms.min(block.first_seen_ms);
        block.first_seen_ms = earliest_ms;
    }
    blocks
}
