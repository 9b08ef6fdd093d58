//! The body of `GET /v1/diagnosis`. None of it is verifiable.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{GroupId, Height, ValidatorId, View};

/// Maximum length of [`Tally::absent_validators`].
pub const MAX_ABSENT_VALIDATOR_COUNT: usize = 256;

/// `GET /v1/diagnosis`
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiagnosisResponse {
    /// Newest final block.
    pub height: Height,
    /// Whether the node advances.
    pub state: NodeState,
    /// The other fields in English.
    pub message: String,
    /// What the operator should do, if anything.
    pub advice: Option<String>,
    /// Time since the timestamp of the newest final block.
    pub block_age_ms: u64,
    /// View of the height in progress.
    pub view: View,
    /// The step that the height waits for; set in the state `paused`.
    pub reason: Option<PauseReason>,
    /// The role whose holders do not act in the step of `reason`, once that is known.
    pub missing_role: Option<MissingRole>,
    /// The signatures that the height lacks: those of `reason`, then overdue skip votes.
    pub shortfalls: Vec<Shortfall>,
    /// Whether a query to the collectors is under way, so that a tally is old or absent.
    pub querying: bool,
    /// Whether the node votes.
    pub participation: Participation,
    /// Whether the node is a validator that sends neither votes nor shares until it has a current
    /// checkpoint, or its operator confirms the pause.
    #[serde(default)]
    #[schema(required = true)]
    pub checkpoint_required: bool,
    /// Peers to which the node tries to stay connected.
    pub neighbour_count: u32,
    /// Those of them that are connected.
    pub connected_neighbour_count: u32,
    /// Whether validators can dial the registered address; `None` until that is tested.
    pub dialable: Option<bool>,
    /// Set in the state `syncing`.
    pub sync: Option<SyncProgress>,
    /// Set if the node is not synced because of its clock: roughly how far that is ahead of the
    /// chain's time. It is negative if the clock is behind.
    pub clock_error_ms: Option<i64>,
}

impl DiagnosisResponse {
    /// Returns the shards that lack their majority although the quorum has voted. Without the quorum
    /// they are no cause, since it suffices from view 2 on.
    pub fn iter_blocking_shards(&self) -> impl Iterator<Item = &ShardTally> {
        let tallies = self.shortfalls.iter().filter_map(|shortfall| shortfall.tally.as_ref());
        tallies.filter(|tally| tally.missing_count == 0).flat_map(|tally| &tally.blocked_shards)
    }
}

/// Whether a node advances.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It executes blocks as they become final.
    Running,
    /// It has had no block for the stall timeout, and most of its neighbours have no newer one. With
    /// the reason `lanes`, it has had only empty blocks while transactions wait.
    Paused,
    /// It is starting, or behind its neighbours.
    #[default]
    Syncing,
    /// It has no recent block and no connected neighbour.
    Disconnected,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// A step of a height that has not completed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PauseReason {
    /// A threshold of beacon shares from the previous height's group.
    Beacon,
    /// A proposal from a ranked validator.
    Proposal,
    /// A threshold of shares on one block from this height's group.
    Notarization,
    /// A quorum of prepare votes, which in views 0 and 1 includes over half of every shard.
    Prepare,
    /// A quorum of commit votes.
    Commit,
    /// A quorum of skip votes, which would start the next view.
    Skip,
    /// The download of a block that is final.
    BlockDownload,
    /// This node's own work: a disk write or the execution of a block.
    LocalWork,
    /// This node needs a checkpoint, and so sees no step. It counts the validators that can vote.
    CheckpointRequired,
    /// A lane. Blocks become final, but none takes the transactions that wait at this node.
    Lanes,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// A role that too few validators perform.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MissingRole {
    /// No public or private rank has proposed.
    Proposers,
    /// Too few members of the group sign.
    Members,
    /// Too few validators vote.
    Voters,
    /// Enough validators run, but collectors lack the votes of whole rows.
    Aggregators,
    /// None of the asked collectors answers.
    Collectors,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// Whether a node votes, or why it does not.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Participation {
    /// Its restart fence is final.
    Voting,
    /// Its restart fence is not final, and it votes on the basis of its safety log.
    Fallback,
    /// It does not vote until its restart fence is final, or it falls back. With
    /// `checkpoint_required`, it waits for a checkpoint instead.
    AwaitingFence,
    /// It does not vote until its restart fence is final, or its operator recovers the log.
    IncompleteLog,
    /// It does not vote until its chain is known to contain its operator's checkpoints.
    PendingCheckpoint,
    /// It is not in the validator set.
    #[default]
    Observer,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// A threshold signature or a certificate that does not exist yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    /// The step that needs it.
    pub step: PauseReason,
    /// The group that signs; absent for votes, which all validators sign.
    pub group_id: Option<GroupId>,
    /// Size of the group or of the validator set.
    pub signer_count: u32,
    /// The threshold or the quorum.
    pub required_count: u32,
    /// Absent until a collector has answered.
    pub tally: Option<Tally>,
}

/// The signatures that collectors claim to hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tally {
    /// The number of available signers that at least half of the collectors have heard from.
    pub seen_count: u32,
    /// `required_count` minus `seen_count`, or 0.
    pub missing_count: u32,
    /// The lowest count.
    pub min_seen_count: u32,
    /// The highest count.
    pub max_seen_count: u32,
    /// Collectors that answered.
    pub collector_count: u32,
    /// The first 256 signers that `seen_count` omits, ascending.
    pub absent_validators: Vec<ValidatorId>,
    /// The shards that lack their majority, ascending. Only prepare votes of views 0 and 1 need
    /// one. The field is absent if there is no such shard.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blocked_shards: Vec<ShardTally>,
}

/// The prepare votes of a verification shard that lacks its majority.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardTally {
    /// Index of the shard.
    pub shard: u32,
    /// The number of its validators that at least half of the collectors have heard from.
    pub seen_count: u32,
    /// The lowest number that is over half of the shard.
    pub required_count: u32,
    /// The first 256 of its other validators, ascending.
    pub absent_validators: Vec<ValidatorId>,
}

/// How far a node has caught up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SyncProgress {
    /// The current activity.
    pub stage: SyncStage,
    /// Final height that the neighbours report, if it is above the node's.
    pub target_height: Option<Height>,
    /// Set in the two snapshot stages.
    pub snapshot: Option<SnapshotProgress>,
}

/// The activity of a node that is catching up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SyncStage {
    /// It knows of no newer block yet.
    #[default]
    Waiting,
    /// It fetches and executes blocks.
    Blocks,
    /// It downloads a snapshot.
    SnapshotDownload,
    /// It verifies and installs the snapshot.
    SnapshotVerification,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// The download of one snapshot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotProgress {
    /// Height of the snapshot.
    pub height: Height,
    /// Chunks that have been verified and written.
    pub received_chunk_count: u32,
    /// All chunks.
    pub chunk_count: u32,
    /// Size of the received chunks.
    pub received_bytes: u64,
    /// Size of all chunks.
    pub size_bytes: u64,
}

impl SnapshotProgress {
    /// Counts a received chunk of `size_bytes`.
    pub fn record_chunk(&mut self, size_bytes: usize) {
        self.received_chunk_count += 1;
        self.received_bytes += size_bytes as u64;
    }
}
