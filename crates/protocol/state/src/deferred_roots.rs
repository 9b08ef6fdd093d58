//! Execution of stored blocks without a state root for each.
//!
//! Hashing is a large part of a block's cost, and consecutive blocks change many of the same nodes.

use dervanta_types::Header;

use crate::{HeaderError, State, compute_summary};

impl State {
    /// Makes the following blocks leave the summary and the state root stale, until
    /// [`Self::update_roots`]. The caller invokes that before it reads the state, and before a block
    /// for which [`Self::needs_roots`] holds.
    pub fn defer_roots(&mut self) {
        // A state of version 1 has another ledger.
        if self.summary.is_some() {
            self.ledger.defer_roots();
        }
    }

    /// Returns whether [`Self::defer_roots`] is in effect.
    pub fn has_deferred_roots(&self) -> bool {
        self.summary.is_some() && self.ledger.has_deferred_roots()
    }

    /// Returns whether the block of `next_header` can copy this state's summary into the key log or
    /// migrates the state, or the deferred rows take too much memory.
    pub fn needs_roots(&self, next_header: &Header) -> bool {
        next_header.version != self.tip.version
            || self.ledger.needs_roots()
            || self.membership.get_key_log().has_pending_changes()
    }

    /// Ends any [`Self::defer_roots`], and computes the summary and the state root.
    pub fn update_roots(&mut self) {
        if self.has_deferred_roots() {
            self.ledger.update_roots();
            let summary =
                compute_summary(&self.ledger, &self.membership, &self.history, &self.tip.time);
            (self.summary, self.tip.state_root) = (Some(summary), summary.compute_root());
        }
    }

    /// Performs [`Self::check_header`], except for a state root that is deferred.
    pub fn check_stored_header(&self, header: &Header) -> Result<(), HeaderError> {
        if self.has_deferred_roots() {
            self.check_header(&Header { parent_state_root: self.tip.state_root, ..header.clone() })
        } else {
            self.check_header(header)
        }
    }
}
