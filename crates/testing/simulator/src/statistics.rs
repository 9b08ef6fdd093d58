//! What simulations have exercised.

use std::time::Duration;

/// Totals that show what simulations have exercised.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Events that were processed.
    pub event_count: u64,
    /// Final blocks.
    pub block_count: u64,
    /// Final blocks whose commit certificate is from a view above 0.
    pub late_block_count: u64,
    /// Those among them from a view in which every voter verifies every signature.
    pub unsharded_block_count: u64,
    /// Terms for which a fraud proof has held at a correct node.
    pub fraudulent_term_count: u64,
    /// Transactions with a receipt.
    pub transaction_count: u64,
    /// Settled draws.
    pub draw_count: u64,
    /// Starts of a node after its first.
    pub restart_count: u64,
    /// Groups that a DKG on the chain has activated.
    pub group_count: u64,
    /// Validators that were slashed.
    pub slashing_count: u64,
    /// Snapshots that nodes downloaded and installed.
    pub snapshot_count: u64,
    /// Processes that a failed write or a power loss within a write has ended.
    pub write_fault_count: u64,
    /// Records that faults have destroyed or hidden after they were synced.
    pub damaged_record_count: u64,
    /// Blocks that former validators have added to their own chain.
    pub forged_block_count: u64,
    /// Final blocks with a higher protocol version than their parent block.
    pub activation_count: u64,
    /// Bit `i` is set if an operation with the variant index `i` has applied.
    pub applied_operations: u128,
    /// Longest time from the end of the faults to the next final block.
    pub max_resumption_time: Duration,
    /// Longest time from the end of the faults to full recovery.
    pub max_recovery_time: Duration,
}

impl Statistics {
    /// Returns the totals of both.
    #[must_use]
    pub fn merge_with(self, other: Self) -> Self {
        Self {
            event_count: self.event_count + other.event_count,
            block_count: self.block_count + other.block_count,
            late_block_count: self.late_block_count + other.late_block_count,
            unsharded_block_count: self.unsharded_block_count + other.unsharded_block_count,
            fraudulent_term_count: self.fraudulent_term_count + other.fraudulent_term_count,
            transaction_count: self.transaction_count + other.transaction_count,
            draw_count: self.draw_count + other.draw_count,
            restart_count: self.restart_count + other.restart_count,
            group_count: self.group_count + other.group_count,
            slashing_count: self.slashing_count + other.slashing_count,
            snapshot_count: self.snapshot_count + other.snapshot_count,
            write_fault_count: self.write_fault_count + other.write_fault_count,
            damaged_record_count: self.damaged_record_count + other.damaged_record_count,
            forged_block_count: self.forged_block_count + other.forged_block_count,
            activation_count: self.activation_count + other.activation_count,
            applied_operations: self.applied_operations | other.applied_operations,
            max_resumption_time: self.max_resumption_time.max(other.max_resumption_time),
            max_recovery_time: self.max_recovery_time.max(other.max_recovery_time),
        }
    }
}
