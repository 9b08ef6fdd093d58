//! The step of the first block after protocol version 1.

use super::BlockExecution;
use crate::RemovalCause;

impl BlockExecution<'_> {
    /// Discards the pending groups of version 1, whose samples could be steered.
    pub(super) fn discard_pending_groups(&mut self) {
        for setup in std::mem::take(&mut self.state.key_setups) {
            self.discard_key_setup(&setup, RemovalCause::Upgrade);
        }
        while !self.state.groups.qualified.is_empty() {
            self.discard_qualified_group(0, RemovalCause::Upgrade);
        }
        self.state.schedule.reserved_bytes = 0;
        self.is_recount_due = true;
    }
}
