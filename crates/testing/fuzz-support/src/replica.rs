//! Sequences of peer messages, delays and restarts for a replica and its data path.
//!
//! The input is a series of frames: an event byte, a little-endian `u16` size and that many bytes.
//! A frame whose message does not decode is skipped, so one mutation does not end the sequence.

use std::collections::{BTreeMap, HashSet};
use std::mem::take;
use std::sync::LazyLock;

use dervanta_consensus::{Artifact, Message, SafetyRecord, Subject};
use dervanta_lanes::{Input, LaneRequest};
use dervanta_node::PeerMessage;
use dervanta_transfer::BlockPiece;
use dervanta_types::encoding::{decode, encode};
use dervanta_types::{Entry, FinalBlock, Height, ValidatorId, View, Vote, VoteKind};

use super::Target;
use super::fixture::FIXTURE;
use super::host::{Host, VALIDATORS, attach_ids};

/// Event 0 is a restart, and events 1 to 3 are messages from those validators. Event 4 is a message
/// from outside the validator set. A higher event is a delay of `event - LAST_PEER_EVENT` ticks.
const RESTART_EVENT: u8 = 0;
const LAST_PEER_EVENT: u8 = VALIDATORS.len() as u8;
const LOCAL_ID: ValidatorId = VALIDATORS[0];
const RECORDED_HEIGHT_COUNT: u64 = 3;
const MAX_RECORDED_TICK_COUNT: usize = 1000;

/// A sequence of events. It counts as accepted if the replica finalizes 3 blocks.
pub const REPLICA: Target =
    Target { name: "replica", check_input, create_seeds: || RECORDING.traces.clone() };

fn check_input(mut input: &[u8]) -> bool {
    let mut host = Host::new(LOCAL_ID);
    let mut committed_kinds = BTreeMap::new();
    while let [event, size_low, size_high, remainder @ ..] = input {
        let size_bytes = usize::from(u16::from_le_bytes([*size_low, *size_high]));
        let payload;
        (payload, input) = remainder.split_at(size_bytes.min(remainder.len()));
        match *event {
            RESTART_EVENT => host.restart_replica(),
            1..=LAST_PEER_EVENT => {
                let Ok(message) = decode(payload) else { continue };
                // Two commit certificates are outside the fault model, and stop a node by design.
                if let Some(Vote { height, kind: kind @ VoteKind::Commit(_), .. }) =
                    get_vote(&message)
                    && *committed_kinds.entry(height).or_insert(kind) != kind
                {
                    continue;
                }
                host.deliver_message(ValidatorId(u32::from(*event)), message);
            }
            _ => host.advance_time(event - LAST_PEER_EVENT),
        }
        host.outbox.clear();
    }
    host.replica.get_height() > Height(RECORDED_HEIGHT_COUNT)
}

fn get_vote(message: &PeerMessage) -> Option<Vote> {
    let PeerMessage::Consensus(message) = message else { return None };
    match message {
        Message::Vote(vote, _) | Message::RowAggregate { vote, .. } => Some(*vote),
        Message::Artifact(
            _,
            Artifact::Certificate(certificate) | Artifact::NotarizedCertificate(certificate, _),
        ) => Some(certificate.vote),
        Message::BlockResponse(BlockPiece::Outline(outline, _)) => Some(outline.certificate.vote),
        _ => None,
    }
}

/// What validator 0 saw in runs of four correct replicas.
#[derive(Default)]
pub(super) struct Recording {
    traces: Vec<Vec<u8>>,
    /// One message of each kind.
    pub messages: Vec<PeerMessage>,
    pub final_blocks: Vec<FinalBlock>,
    pub safety_logs: Vec<Vec<SafetyRecord>>,
}

/// A run without loss, one that skips a view, one that repeats a prepared block, and one in which
/// validator 0 has to catch up.
pub(super) static RECORDING: LazyLock<Recording> = LazyLock::new(|| {
    let mut recording = Recording::default();
    recording.record_run(|_, _, _| false);
    recording.record_run(|_, _, message| {
        matches!(
            message,
            PeerMessage::Consensus(Message::Share(Subject::Notarization(Height(1), View(0), _), _))
        )
    });
    recording.record_run(|_, _, message| {
        let vote = get_vote(message).map(|vote| (vote.height, vote.view, vote.kind));
        matches!(vote, Some((Height(1), View(0), VoteKind::Commit(_))))
    });
    recording.record_run(|tick, recipient, _| recipient == LOCAL_ID && tick < 60);
    let mut kinds = HashSet::new();
    recording.messages.retain(|message| kinds.insert(message.get_kind()));
    recording
});

impl Recording {
    /// `is_lost` takes the tick, the recipient and the message.
    fn record_run(&mut self, is_lost: fn(usize, ValidatorId, &PeerMessage) -> bool) {
        let mut hosts = VALIDATORS.map(Host::new);
        let entries = FIXTURE.transactions[..2].iter().cloned().map(Entry::Account).collect();
        hosts[1].deliver_lane_input(Input::Request(LaneRequest::Submit(attach_ids(entries))));
        let mut trace = Vec::new();
        for tick in 0..MAX_RECORDED_TICK_COUNT {
            append_frame(&mut trace, LAST_PEER_EVENT + 1, &[]);
            hosts.iter_mut().for_each(|host| host.advance_time(1));
            for sender in VALIDATORS {
                for (recipient, message) in take(&mut hosts[sender.to_index()].outbox) {
                    if is_lost(tick, recipient, &message) {
                        continue;
                    }
                    if recipient == LOCAL_ID {
                        append_frame(&mut trace, sender.0 as u8, &encode(&message));
                        self.messages.push(message.clone());
                    }
                    hosts[recipient.to_index()].deliver_message(sender, message);
                }
            }
            if hosts[0].replica.get_height() > Height(RECORDED_HEIGHT_COUNT) {
                break;
            }
        }
        self.traces.push(trace);
        self.final_blocks.append(&mut hosts[0].final_blocks);
        self.safety_logs.push(take(&mut hosts[0].safety_log));
    }
}

fn append_frame(trace: &mut Vec<u8>, event: u8, payload: &[u8]) {
    trace.push(event);
    trace.extend(u16::try_from(payload.len()).expect("recorded messages are small").to_le_bytes());
    trace.extend(payload);
}
