//! The English text of a diagnosis.

use dervanta_types::api::*;
use serde::Serialize;

use super::clock::{choose_clock_advice, describe_clock_error};

/// For a node that is behind and receives nothing, which no field of a diagnosis shows.
pub(super) const STUCK_SYNC_ADVICE: &str = "No block or snapshot has arrived recently. If this \
    lasts, read the log: a state older than the evidence period needs --checkpoint.";

const UNDIALABLE_MESSAGE: &str = "No validator can dial this one, so it declines roles.";
const UNDIALABLE_ADVICE: &str =
    "Open the port of --listen, or correct the registered address with --advertise.";

/// Returns the name that the unit variant `value` has in JSON, for logs and metrics.
pub fn get_label(value: impl Serialize) -> String {
    let json = serde_json::to_value(value).unwrap_or_default();
    json.as_str().unwrap_or("none").to_owned()
}

/// Sets `message` and `advice` from the other fields.
pub fn add_explanation(diagnosis: DiagnosisResponse) -> DiagnosisResponse {
    let is_undialable = diagnosis.dialable == Some(false);
    let sentences = [
        Some(describe_state(&diagnosis)),
        describe_participation(&diagnosis),
        diagnosis.clock_error_ms.map(describe_clock_error),
        is_undialable.then(|| UNDIALABLE_MESSAGE.to_owned()),
    ];
    let message = sentences.into_iter().flatten().collect::<Vec<_>>().join(" ");
    let advice = [
        choose_clock_advice(&diagnosis),
        choose_advice(&diagnosis),
        is_undialable.then(|| UNDIALABLE_ADVICE.to_owned()),
    ];
    let advice = advice.into_iter().flatten().reduce(|first, second| format!("{first} {second}"));
    DiagnosisResponse { message, advice, ..diagnosis }
}

fn describe_state(diagnosis: &DiagnosisResponse) -> String {
    let DiagnosisResponse { height, neighbour_count, .. } = diagnosis;
    match diagnosis.state {
        NodeState::Running => format!("The chain advances; height {height} is final."),
        NodeState::Disconnected => {
            format!("None of the node's {neighbour_count} neighbours is connected.")
        }
        NodeState::Syncing | NodeState::Other => describe_sync(diagnosis),
        NodeState::Paused if diagnosis.reason == Some(PauseReason::Lanes) => {
            describe_reason(diagnosis)
        }
        NodeState::Paused => {
            let age_seconds = diagnosis.block_age_ms / 1000;
            let start = match height.0 {
                0 => "The chain has no block yet.".to_owned(),
                _ => format!("Height {height}, the newest final one, is {age_seconds} s old."),
            };
            let shortfalls = diagnosis.shortfalls.iter().map(describe_shortfall);
            let sentences = [start, describe_reason(diagnosis)].into_iter().chain(shortfalls);
            let notice = diagnosis.querying.then(|| "A new count is in progress.".to_owned());
            sentences
                .chain(diagnosis.iter_blocking_shards().map(describe_shard))
                .chain(diagnosis.missing_role.and_then(describe_missing_role))
                .chain(notice)
                .collect::<Vec<_>>()
                .join(" ")
        }
    }
}

fn describe_sync(diagnosis: &DiagnosisResponse) -> String {
    let SyncProgress { stage, target_height, snapshot } = diagnosis.sync.unwrap_or_default();
    let target = target_height.map(|height| format!(" of {height}")).unwrap_or_default();
    let activity = match (stage, snapshot) {
        (SyncStage::SnapshotVerification, Some(snapshot)) => {
            format!("verifies the snapshot of height {}", snapshot.height)
        }
        (_, Some(snapshot)) => format!(
            "downloads the snapshot of height {}: {} of {} chunks, {} of {} bytes",
            snapshot.height,
            snapshot.received_chunk_count,
            snapshot.chunk_count,
            snapshot.received_bytes,
            snapshot.size_bytes
        ),
        (SyncStage::Blocks, None) => "fetches blocks".to_owned(),
        (_, None) => "waits for a new block from its peers".to_owned(),
    };
    format!("The node is at height {}{target}, and {activity}.", diagnosis.height)
}

fn describe_reason(diagnosis: &DiagnosisResponse) -> String {
    let (height, view) = (diagnosis.height.get_next(), diagnosis.view);
    let subject = match diagnosis.reason {
        Some(PauseReason::Beacon) => return format!("Height {height} waits for its beacon."),
        Some(PauseReason::BlockDownload) => {
            return format!("Block {height} is final, but this node has not received it.");
        }
        Some(PauseReason::LocalWork | PauseReason::Other) | None => {
            return "This node waits for a disk write or for the execution of a block.".to_owned();
        }
        Some(PauseReason::CheckpointRequired) => {
            return format!("This node receives no consensus message of height {height}.");
        }
        Some(PauseReason::Lanes) => {
            let height = diagnosis.height;
            return format!(
                "Height {height} is final, but the recent blocks name no lane, so transactions wait."
            );
        }
        Some(PauseReason::Commit) => {
            return format!("Height {height} has a prepared block, and waits for commit votes.");
        }
        Some(PauseReason::Proposal) => "a proposal",
        Some(PauseReason::Notarization) => "a notarization",
        Some(PauseReason::Prepare) => "prepare votes",
        Some(PauseReason::Skip) => "skip votes",
    };
    format!("Height {height} waits for {subject} in view {view}.")
}

/// A shortfall already names absent members and voters.
fn describe_missing_role(role: MissingRole) -> Option<String> {
    let sentence = match role {
        MissingRole::Proposers => "Proposers are missing: no rank of this view has proposed.",
        MissingRole::Aggregators => {
            "Aggregators are missing: whole rows of running validators are unreported."
        }
        MissingRole::Collectors => "Collectors are missing: none of those asked has answered.",
        MissingRole::Members | MissingRole::Voters | MissingRole::Other => return None,
    };
    Some(sentence.to_owned())
}

fn describe_shortfall(shortfall: &Shortfall) -> String {
    let Shortfall { signer_count, required_count, .. } = shortfall;
    let step = get_label(shortfall.step);
    let requirement = match shortfall.group_id {
        Some(id) => format!(
            "It needs {step} shares from {required_count} of the {signer_count} members of group {id}"
        ),
        None if shortfall.step == PauseReason::CheckpointRequired => {
            format!("The chain needs {required_count} of {signer_count} validators that can vote")
        }
        None => format!("It needs {step} votes from {required_count} of {signer_count} validators"),
    };
    match &shortfall.tally {
        Some(Tally { seen_count, missing_count, .. }) => {
            format!("{requirement}: {seen_count} seen, {missing_count} missing.")
        }
        None => format!("{requirement}; no collector has reported a count."),
    }
}

fn describe_shard(tally: &ShardTally) -> String {
    let ShardTally { shard, seen_count, required_count, .. } = tally;
    format!(
        "Shard {shard} lacks its majority of {required_count} prepare votes: {seen_count} seen, {} missing.",
        required_count - seen_count
    )
}

fn describe_participation(diagnosis: &DiagnosisResponse) -> Option<String> {
    let cause = match diagnosis.participation {
        _ if diagnosis.checkpoint_required => "it needs a current checkpoint",
        Participation::Voting
        | Participation::Fallback
        | Participation::Observer
        | Participation::Other => return None,
        Participation::AwaitingFence => "its restart fence is not final",
        Participation::IncompleteLog => "its safety log is incomplete",
        Participation::PendingCheckpoint => "its chain is not known to contain its checkpoint",
    };
    Some(format!("This node does not vote, because {cause}."))
}

fn choose_advice(diagnosis: &DiagnosisResponse) -> Option<String> {
    let advice = match (diagnosis.state, diagnosis.reason) {
        (NodeState::Running, _) => return None,
        (NodeState::Syncing, _) => return diagnosis.advice.clone(),
        (NodeState::Disconnected, _) => {
            "Check this machine's network, firewall and DNS, and add a running node with --seed."
        }
        (_, Some(PauseReason::LocalWork)) => "Check the disks and the CPU load of this machine.",
        _ if diagnosis.checkpoint_required => {
            "Check the system clock, and compare the newest block with other operators. If the \
             clock is correct and the chain is paused there, run `dervanta confirm-checkpoint`; \
             the operators of a quorum must. Otherwise pass a current --checkpoint."
        }
        _ if diagnosis.participation == Participation::PendingCheckpoint => {
            "Start a node that has the blocks up to this node's checkpoint. If that checkpoint is \
             mistaken, remove it and restart this node."
        }
        (_, Some(PauseReason::Lanes)) => {
            "Keep this node running; the chain replaces silent producers. If this lasts, check the \
             validators' uplinks, and whether their peer ports are under attack."
        }
        (_, Some(PauseReason::BlockDownload)) => "Check this machine's network.",
        _ if diagnosis.iter_blocking_shards().next().is_some() => {
            "Keep this node running; the quorum suffices from view 2 on. Each height takes two view \
             timeouts until enough of the shard's absent validators vote, or an epoch has new shards."
        }
        _ if diagnosis.participation == Participation::IncompleteLog => {
            "First restart the absent validators that have their safety logs. Only if those leave \
             no quorum, stop this node and run `dervanta recover`, which risks a double vote."
        }
        _ if 2 * diagnosis.connected_neighbour_count < diagnosis.neighbour_count => {
            "Most neighbours are unreachable. Compare with a node elsewhere: if that one advances, \
             repair this machine's network, and otherwise restart the absent validators."
        }
        _ if matches!(
            diagnosis.missing_role,
            Some(MissingRole::Aggregators | MissingRole::Collectors)
        ) =>
        {
            "Keep this node running; other validators volunteer for that role. If this lasts, check \
             the validators' clocks, and whether their peer ports are under attack."
        }
        (_, Some(PauseReason::Proposal)) => {
            "Keep this node running; each view has new proposers. If this lasts for several views, \
             check whether the validators vote, and their clocks."
        }
        (_, Some(PauseReason::Beacon | PauseReason::Notarization)) => {
            "Keep this node running. The chain resumes once enough of the group's absent members \
             run; no other validator can replace them."
        }
        _ => "Keep this node running. The chain resumes once enough absent validators vote.",
    };
    Some(advice.to_owned())
}
