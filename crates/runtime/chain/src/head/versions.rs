//! The chain's protocol versions, compared with those of this node.

use dervanta_types::api::ProtocolStatus;
use dervanta_types::compute_quorum;

use super::ChainHead;
use crate::ChainError;

/// The warning about an unsupported version repeats after this many heights.
const WARNING_INTERVAL_HEIGHTS: u64 = 120;

impl ChainHead {
    /// Returns the versions, and the progress toward the next one.
    pub fn get_protocol_status(&self) -> ProtocolStatus {
        let state = self.read_state();
        let validator_count = state.membership.get_validator_set(state.tip.height.get_next()).len();
        ProtocolStatus {
            version: state.tip.version,
            supported_version: self.rules.get_supported_version(),
            software_version: env!("CARGO_PKG_VERSION").into(),
            signal_count: state.membership.count_signals() as u32,
            required_signal_count: compute_quorum(validator_count) as u32,
            activation_height: state.membership.get_upgrade().get_activation_height(),
            version_1_group_count: state.membership.count_version_1_groups() as u32,
        }
    }

    /// Fails if the node lacks the rules of the next block, and warns if it lacks scheduled ones.
    pub fn check_protocol_support(&self) -> Result<(), ChainError> {
        let (state, rules) = (self.read_state(), &self.rules);
        rules.check_next_block(&state)?;
        if let Err(error) = rules.check_schedule(&state) {
            let remaining_heights = error.height.0 - state.tip.height.0;
            let elapsed_heights = state.get_parameters().upgrade_notice_period - remaining_heights;
            if elapsed_heights.is_multiple_of(WARNING_INTERVAL_HEIGHTS) {
                tracing::warn!(
                    event = "version_unsupported",
                    remaining_heights,
                    "the node will stop: {error}"
                );
            }
        }
        Ok(())
    }
}
