//! The state that clients read.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_types::{CertifiedState, Height};

use crate::ChainState;

/// The newest state that has a proof. A later block is final too, but its state certificate may never
/// exist, so clients do not see it.
#[derive(Clone)]
pub(crate) struct VisibleState {
    pub state: Arc<ChainState>,
    /// `None` only for a state that [`is_initial_state`] accepts.
    pub certificate: Option<CertifiedState>,
}

impl Deref for VisibleState {
    type Target = ChainState;

    fn deref(&self) -> &ChainState {
        &self.state
    }
}

/// Returns whether no state certificate can exist for `state`. The chain ID proves the genesis, and
/// the first later certificate proves every height of protocol version 1.
pub(super) fn is_initial_state(state: &ChainState) -> bool {
    state.tip.height == Height(0) || state.summary.is_none()
}
