//! The link from a closed draw to a certified state, for a draw without a certified settlement.

use dervanta_types::*;
use serde::{Deserialize, Serialize};

use crate::VerificationError as Error;
use crate::verifier::verify_record;

/// The paths from a closed draw and from its beacon to one certified state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClosedDrawAnchor {
    /// The state. It counts only if `key_path` starts at the verifier's own root of trust.
    pub state: CertifiedState,
    /// The draw's record, under the draw table of `state`.
    pub record: RecordProof<Draw>,
    /// The inputs of the beacon, under the history root of `state`.
    pub beacon: Option<BeaconProof>,
    /// The path to the signer of `state`.
    pub key_path: Option<KeyPath>,
}

impl ClosedDrawAnchor {
    /// Returns the record of `draw_id` that `state` commits to.
    pub(super) fn verify_record(&self, draw_id: DrawId) -> Result<Draw, Error> {
        verify_record(&self.state.summary, draw_id.0, &self.record)
    }
}
