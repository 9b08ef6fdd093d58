//! The state from which the node refuses a request, and whether it was synced with that state.

use std::sync::Arc;

use dervanta_types::Height;
use dervanta_types::api::{ApiError, ErrorCode};

use super::{ChainHead, VisibleState};
use crate::ChainState;

/// What a refusal that depends on the state must say about that state. Blocks may arrive between the
/// read and the answer, so the node's current height and status do not describe it.
#[derive(Clone, Copy)]
pub(crate) struct AnswerBasis {
    height: Height,
    is_synced: bool,
}

impl AnswerBasis {
    /// Creates an error with `code`, or `not_synced` if the node's lag could be its cause.
    pub fn create_error(self, code: ErrorCode, message: String) -> ApiError {
        let Self { height, is_synced } = self;
        if is_synced {
            return ApiError::new(code, message, height);
        }
        let message = format!("the node is not synced, and at its height {message}");
        ApiError::new(ErrorCode::NotSynced, message, height)
    }
}

impl ChainHead {
    /// Returns the state that clients read, with its description.
    pub(crate) fn read_visible_state_with_basis(
        &self,
    ) -> Result<(VisibleState, AnswerBasis), ApiError> {
        let tracker = self.tracker.lock();
        let basis = AnswerBasis {
            height: tracker.get_visible_height(),
            is_synced: tracker.is_visible_state_current(),
        };
        let state = tracker.get_visible_state().ok_or_else(|| {
            let message =
                "the node holds no certified state until the next state certificate arrives";
            ApiError::new(ErrorCode::Unavailable, message.into(), basis.height)
        })?;
        Ok((state, basis))
    }

    /// Returns the state after the newest final block. Its refusals state the visible height, which
    /// has a proof.
    pub(crate) fn read_state_with_basis(&self) -> (Arc<ChainState>, AnswerBasis) {
        let head = self.tracker.lock();
        (
            self.read_state(),
            AnswerBasis { height: head.get_visible_height(), is_synced: head.is_synced() },
        )
    }
}
