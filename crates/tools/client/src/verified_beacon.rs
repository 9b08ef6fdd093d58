//! A beacon whose signature and signing group are proven.

use dervanta_types::GroupId;
use dervanta_types::api::BeaconResponse;
use serde::Serialize;

/// A beacon that passed [`Verifier::verify_beacon`](crate::Verifier::verify_beacon).
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct VerifiedBeacon {
    pub(crate) response: BeaconResponse,
    #[serde(skip)]
    pub(crate) is_group_id_proven: bool,
}

impl VerifiedBeacon {
    /// Returns the ID of the signing group. In a beacon of protocol version 1, only its key is proven.
    pub fn get_proven_group_id(&self) -> Option<GroupId> {
        self.is_group_id_proven.then_some(self.group_id)
    }

    /// Returns whether `response` has the same value in every proven field.
    pub(crate) fn matches_response(&self, response: &BeaconResponse) -> bool {
        let group_id = self.get_proven_group_id().unwrap_or(response.group_id);
        *response == BeaconResponse { group_id, ..self.response.clone() }
    }
}

impl std::ops::Deref for VerifiedBeacon {
    type Target = BeaconResponse;

    fn deref(&self) -> &BeaconResponse {
        &self.response
    }
}
