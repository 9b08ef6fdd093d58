//! Paths through the key log.

use dervanta_types::api::{ApiError, ErrorCode};
use dervanta_types::{GroupId, Height, KeyPath};

use super::Chain;

impl Chain {
    /// Returns the path from the group keys of `start_height` towards `group_id`.
    ///
    /// It fails with [`ErrorCode::Unavailable`] if a later block may add the last step.
    pub fn find_key_path(
        &self,
        start_height: Height,
        group_id: GroupId,
    ) -> Result<KeyPath, ApiError> {
        let (height, log, active_keys) = {
            let state = self.read_state();
            let membership = &state.membership;
            (state.tip.height, membership.get_key_log().clone(), membership.get_group_keys())
        };
        if start_height > height {
            return Err(self.create_not_final_error(start_height));
        }
        if start_height < log.get_pruned_height() {
            let message = format!(
                "height {start_height} is older than evidence_period; get a current checkpoint"
            );
            return Err(self.create_error(ErrorCode::Pruned, message));
        }
        log.find_path(&active_keys, start_height, group_id).ok_or_else(|| {
            if log.is_key_pending(group_id) {
                let message =
                    format!("no older group has certified the key of group {group_id} yet");
                return ApiError { code: ErrorCode::Unavailable, message, height };
            }
            let message =
                format!("no key path leads from height {start_height} to group {group_id}");
            self.create_error(ErrorCode::NotFound, message)
        })
    }
}
