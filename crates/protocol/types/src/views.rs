//! Descriptions of validators, groups and DKGs. They carry no proof.

use dervanta_crypto::{BlsPublicKey, Ed25519PublicKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Amount, GroupId, Height, NetworkKey, ValidatorId, ValidatorParticipation};

/// Maximum number of entries in one [`ViewPage`].
pub const MAX_VIEW_PAGE_SIZE: usize = 200;

/// `GET /v1/validators`, `GET /v1/groups` and `GET /v1/dkgs`, each with `?cursor=C&limit=N`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ViewPage<V> {
    /// Height of the state that was read.
    pub height: Height,
    /// The entries from `cursor`, ascending by ID.
    pub entries: Vec<V>,
    /// Cursor of the next page; `None` on the last. It is below 2^53.
    pub next_cursor: Option<u64>,
}

/// Marks a cursor that holds a height above its ID.
const HEIGHT_FLAG: u64 = 1 << 52;
const CURSOR_ID_BITS: u32 = 24;

/// Returns the cursor of `id` after a [`ViewPage`] at `height`. It is the plain ID if `id` is 2^24 or
/// more, or if `height` is 2^28 or more.
pub fn encode_view_cursor(height: Height, id: u32) -> u64 {
    let has_space = id >> CURSOR_ID_BITS == 0 && height.0 < HEIGHT_FLAG >> CURSOR_ID_BITS;
    u64::from(id) | if has_space { HEIGHT_FLAG | height.0 << CURSOR_ID_BITS } else { 0 }
}

/// Returns the arguments of [`encode_view_cursor`], with height 0 for a plain ID.
pub fn decode_view_cursor(cursor: u64) -> Option<(Height, u32)> {
    match cursor ^ HEIGHT_FLAG {
        fields @ ..HEIGHT_FLAG => {
            Some((Height(fields >> CURSOR_ID_BITS), (fields % (1 << CURSOR_ID_BITS)) as u32))
        }
        _ => Some((Height(0), cursor.try_into().ok()?)),
    }
}

/// `GET /v1/validators/{id}`, `GET /v1/groups/{id}` and `GET /v1/dkgs/{id}`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ViewResponse<V> {
    /// Height of the state that was read.
    pub height: Height,
    /// The entry, whose fields appear at the top level.
    #[serde(flatten)]
    pub entry: V,
}

/// An entry of a [`ViewPage`].
pub trait MembershipView: Serialize + serde::de::DeserializeOwned + Send + 'static {
    /// Name of the entry. Its route is the plural.
    const KIND: &'static str;

    /// Returns the ID by which the entries are ordered.
    fn get_id(&self) -> u32;
}

/// The stage of a validator's life cycle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ValidatorStage {
    /// Bonded, and not in the validator set yet.
    Pending,
    /// In the validator set.
    Active,
    /// Its owner has requested an exit. It keeps all its duties until `exit_height`.
    Exiting,
    /// Out of the validator set at its owner's request. It serves its groups until they retire.
    Exited,
    /// Penalized for inactivity. It is in the validator set until `exit_height`, which may have passed.
    Ejected,
    /// Its bond is forfeited. It is in the validator set until `exit_height`.
    Slashed,
    /// Its owner has taken the bond back.
    Withdrawn,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// The state of one validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorStatus {
    /// The stage at the next height.
    pub stage: ValidatorStage,
    /// The coins that are still bonded.
    pub bond: Amount,
    /// First height in the validator set, once that is fixed.
    pub join_height: Option<Height>,
    /// First height outside the validator set, once that is fixed.
    pub exit_height: Option<Height>,
    /// First height at which the bond can be withdrawn, once `exit_height` is fixed and
    /// `group_count` is zero.
    pub unlock_height: Option<Height>,
    /// Least timestamp of a block that can withdraw the bond, once the validator has left the set
    /// and `group_count` is zero. A withdrawal needs both this and `unlock_height`.
    pub unlock_timestamp_ms: Option<u64>,
    /// Number of pending and active groups that the validator is a member of.
    pub group_count: u32,
    /// Highest height of its signature in a header's certificate or on a heartbeat, and at least
    /// `join_height`.
    pub last_seen_height: Height,
}

/// A registered validator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorView {
    /// The validator.
    pub validator: ValidatorId,
    /// Its state, whose fields appear at the top level.
    #[serde(flatten)]
    pub status: ValidatorStatus,
    /// Why its requested exit has no `exit_height` yet.
    pub exit_wait_reason: Option<ExitWaitReason>,
    /// Its votes and its income.
    #[serde(default)]
    #[schema(required = true)]
    pub participation: ValidatorParticipation,
    /// Account that owns the bond.
    pub owner: AccountId,
    /// The `host:port` that peers dial.
    pub address: String,
    /// The region that it has declared last, or 0.
    pub region: crate::Region,
    /// Verifies its proposals and transactions.
    pub identity_key: Ed25519PublicKey,
    /// Authenticates its connections.
    pub network_key: NetworkKey,
}

/// What a requested exit waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExitWaitReason {
    /// It is first in the queue, which advances at the end of an epoch.
    EpochEnd,
    /// Other validators requested their exits earlier.
    EarlierExits,
    /// It would leave too few fit groups, so it waits until new groups are active.
    TooFewGroups,
    /// It would leave fewer than four validators, so it waits until another joins.
    TooFewValidators,
    /// The validator has yet to join the set.
    PendingJoin,
    /// The running validators would be no quorum, so it waits until others return or are ejected.
    TooFewVoters,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// The stage of a group's life cycle after its DKG.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GroupStage {
    /// It awaits `activation_height`.
    Qualified,
    /// It can be selected.
    Active,
    /// It is no longer selected.
    Retired,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// A group that has qualified and was not discarded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupView {
    /// The group.
    pub group_id: GroupId,
    /// Its stage at the next height.
    pub stage: GroupStage,
    /// Its threshold public key.
    pub public_key: BlsPublicKey,
    /// It is active after the block of this height.
    pub activation_height: Height,
    /// The block that retired it, if one has.
    pub retirement_height: Option<Height>,
    /// The fields that the state drops when the group retires, which appear at the top level.
    #[serde(flatten)]
    pub roster: Option<GroupRoster>,
}

/// The members of a group that has not retired.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupRoster {
    /// Height at which its lifetime ends.
    pub expiry_height: Height,
    /// Number of members that are slashed, or whose exit or ejection is fixed.
    pub departed_count: usize,
    /// Number of further members that are at the head of the exit queue.
    pub exiting_count: usize,
    /// The `departed_count` at which it retires.
    pub departure_limit: usize,
    /// The members, ascending.
    pub members: Vec<ValidatorId>,
}

/// What the next block accepts for a DKG.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DkgPhase {
    /// Dealings.
    Deal,
    /// Reports. No dealing is added any more.
    Report,
    /// Nothing. The report deadline has passed, and complaints still await their verdict.
    Judge,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// A DKG in progress.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DkgView {
    /// The group that it creates.
    pub group_id: GroupId,
    /// Its phase at the next height.
    pub phase: DkgPhase,
    /// The block that started it.
    pub start_height: Height,
    /// Last height that accepts a dealing.
    pub deal_deadline: Height,
    /// Last height that accepts a report.
    pub report_deadline: Height,
    /// Number of dealers.
    pub dealer_count: usize,
    /// Number of accepted dealings that are not excluded.
    pub dealing_count: usize,
    /// The `dealing_count` that qualifies the group.
    pub required_dealing_count: usize,
    /// Number of members.
    pub member_count: usize,
    /// Number of members that have reported.
    pub report_count: usize,
    /// The `report_count` that qualifies the group.
    pub required_report_count: usize,
}

impl MembershipView for ValidatorView {
    const KIND: &'static str = "validator";

    fn get_id(&self) -> u32 {
        self.validator.0
    }
}

impl MembershipView for GroupView {
    const KIND: &'static str = "group";

    fn get_id(&self) -> u32 {
        self.group_id.0
    }
}

impl MembershipView for DkgView {
    const KIND: &'static str = "dkg";

    fn get_id(&self) -> u32 {
        self.group_id.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_keeps_every_id_and_each_height_that_fits() {
        let (max_height, max_id) = ((1 << 28) - 1, (1 << 24) - 1);
        for (height, id, expected_height) in [
            (1, 0, 1),
            (max_height, max_id, max_height),
            (max_height + 1, 7, 0),
            (1, max_id + 1, 0),
            (1, u32::MAX, 0),
        ] {
            let cursor = encode_view_cursor(Height(height), id);
            assert!(cursor < 1 << 53);
            assert_eq!(decode_view_cursor(cursor), Some((Height(expected_height), id)));
        }
        assert_eq!([1 << 32, 1 << 53].map(decode_view_cursor), [None, None]);
    }
}
