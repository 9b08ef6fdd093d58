//! Paths through the key log.

use dervanta_api::{KeySource, ReadResult};
use dervanta_membership::Membership;
use dervanta_types::api::{ApiError, CheckpointResponse, ErrorCode};
use dervanta_types::*;

use super::{ChainHead, check_finality};

impl KeySource for ChainHead {
    fn read_key_path(&self, start_height: Height, group_id: GroupId) -> ReadResult<KeyPath> {
        Ok(self.find_key_path(start_height, group_id)?)
    }

    fn read_checkpoint(&self) -> ReadResult<CheckpointResponse> {
        Ok(CheckpointResponse::new(
            self.get_genesis().chain_id,
            self.read_state().create_checkpoint(),
        ))
    }
}

impl ChainHead {
    /// Returns the path from the group keys of `start_height` towards `group_id`.
    ///
    /// It fails with [`ErrorCode::Unavailable`] if a later block may add the last step.
    pub fn find_key_path(
        &self,
        start_height: Height,
        group_id: GroupId,
    ) -> Result<KeyPath, ApiError> {
        // In this order, no certified state is newer than `state`.
        let certified_states = self.tracker.lock().get_certified_states();
        let (state, basis) = self.read_state_with_basis();
        let (height, membership) = (state.tip.height, &state.membership);
        let log = membership.get_key_log();
        check_finality(start_height, height)?;
        if !log.has_signer_keys(start_height) {
            let message = format!(
                "height {start_height} is older than evidence_period; get a current checkpoint"
            );
            return Err(state.create_error(ErrorCode::Pruned, message));
        }
        let path =
            log.find_path(&membership.get_group_keys(), start_height, group_id).or_else(|| {
                let last_state = certified_states.logged.filter(|state| {
                    state.get_height() > start_height
                        && certified_states.proves_key(group_id, membership)
                });
                find_path_through(membership, start_height, last_state?)
            });
        path.ok_or_else(|| {
            if log.is_key_pending(group_id) {
                let message =
                    format!("no older group has certified the key of group {group_id} yet");
                return state.create_error(ErrorCode::Unavailable, message);
            }
            let message =
                format!("no key path leads from height {start_height} to group {group_id}");
            if membership.get_group_terms().iter().any(|term| term.key.group_id == group_id) {
                return state.create_error(ErrorCode::NotFound, message);
            }
            // A block that the node lacks may have activated the group.
            basis.create_error(ErrorCode::NotFound, message)
        })
    }
}

/// Returns the path whose last step is `last_state`, which no header need have carried, or a prefix
/// of a long one.
fn find_path_through(
    membership: &Membership,
    start_height: Height,
    last_state: CertifiedState,
) -> Option<KeyPath> {
    let (log, active_keys) = (membership.get_key_log(), membership.get_group_keys());
    let CertifiedState { certificate, summary } = last_state;
    let mut path = log.find_path(&active_keys, start_height, certificate.group_id)?;
    if path.steps.len() < MAX_PATH_STEP_COUNT {
        let index = path.group_keys.iter().position(|key| key.group_id == certificate.group_id)?;
        let signer = prove_list_element(&path.group_keys, index)?;
        let preimage = StatePreimage::Summary(summary.into());
        path.steps.push(KeyStep { signer, certificate, preimage });
        path.group_keys = log.list_signer_keys(&active_keys, last_state.get_height());
    }
    Some(path)
}
