//! The body of `GET /v1/roles`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Height, ValidatorId, View};

/// `GET /v1/roles`: the roles that anybody can compute from the state and the newest beacon.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolesResponse {
    /// The height of that beacon; 0 until the node has one.
    pub height: Height,
    /// The node's view at that height.
    pub view: View,
    /// The node's time when it entered that view.
    pub clock_ms: u64,
    /// The producers of the scheduled terms that have not ended, the active ones first.
    pub producers: Vec<ValidatorId>,
    /// The public ranks of the view, and then those of the next view.
    pub proposers: Vec<ValidatorId>,
    /// The primary share collectors of the height's group, and then those of the previous group.
    pub share_collectors: Vec<ValidatorId>,
    /// Their backups.
    pub share_backups: Vec<ValidatorId>,
    /// The primary vote collectors.
    pub vote_collectors: Vec<ValidatorId>,
    /// Their backups.
    pub vote_backups: Vec<ValidatorId>,
    /// The epoch's pool, from which each beacon selects the primary vote collectors.
    pub vote_candidates: Vec<ValidatorId>,
    /// The primary aggregators, row by row.
    pub aggregators: Vec<ValidatorId>,
}
