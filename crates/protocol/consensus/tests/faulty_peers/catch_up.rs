//! Claims of final blocks that the sender does not deliver.

use std::time::Duration;

use dervanta_consensus::{Action, Artifact, Message, Status};
use dervanta_transfer::{BlockOutline, BlockPiece};
use dervanta_types::{Certificate, Height, LaneSegment, ValidatorId, VoteKind};

use crate::support::*;

#[test]
fn lagging_node_asks_its_neighbours_before_unsolicited_claimants() {
    let local_id = ValidatorId(100);
    let mut host = Host::new(local_id);
    let neighbours = &list_row_peers(local_id)[..4];
    for &peer in list_distant_peers(local_id)[..480].iter().chain(neighbours) {
        host.deliver_message(
            peer,
            Message::Status(Status { height: Height(50), ..Status::default() }),
        );
    }
    let is_request = |message: &Message| matches!(message, Message::BlockRequest(_));
    let requests = host.poll_messages(Duration::ZERO, is_request);
    assert_eq!(requests.len(), 8);
    assert!(requests.iter().all(|(peer, _)| neighbours.contains(peer)), "{requests:?}");
}

/// Such a peer has dropped the lane batches of the local height.
#[test]
fn node_that_waits_for_a_batch_starts_catch_up_once_a_peer_is_two_heights_ahead() {
    let local_id = ValidatorId(100);
    let (mut host, batches) = (Host::new(local_id), create_batches(0, 1, 100));
    host.deliver_proposal(0, |header| header.lanes.extend(LaneSegment::from_batches(&batches)));
    let is_request = |message: &Message| matches!(message, Message::BlockRequest(_));
    assert!(host.poll_messages(ROUND_INTERVAL, is_request).is_empty());
    let status = Status { height: Height(3), ..Status::default() };
    host.deliver_message(list_row_peers(local_id)[0], Message::Status(status));
    assert!(!host.poll_messages(Duration::ZERO, is_request).is_empty());
}

#[test]
fn bans_the_sender_of_a_false_commit_certificate_but_not_of_a_placeholder() {
    for is_placeholder in [false, true] {
        let (mut host, peer) = (Host::new(ValidatorId(100)), list_row_peers(ValidatorId(100))[0]);
        host.deliver_message(
            peer,
            Message::Status(Status { height: Height(50), ..Status::default() }),
        );
        host.poll_after(Duration::ZERO);
        let header = dervanta_block_fixture::create_block(Height(1)).block.header;
        let mut certificate = Certificate::create_placeholder(&header);
        certificate.signers = (!is_placeholder).then_some(0).into_iter().collect();
        let outline = Box::new(BlockOutline { header, certificate, lane_headers: Vec::new() });
        host.deliver_message(peer, Message::BlockResponse(BlockPiece::Outline(outline, None)));
        let is_ban = |action: &Action| matches!(action, Action::BanPeer { .. });
        assert_eq!(host.poll_after(Duration::ZERO).iter().any(is_ban), !is_placeholder);
    }
}

/// A block from a checkpoint's proof or from a history store bypasses the replica.
#[test]
fn height_is_live_only_if_the_replica_has_decided_its_parent() {
    for is_decided in [false, true] {
        let mut host = Host::new(ValidatorId(100));
        if is_decided {
            let block_id = host.deliver_proposal(0, |_| {});
            host.deliver_artifact(Artifact::Certificate(create_certificate(VoteKind::Commit(
                block_id,
            ))));
        }
        host.poll_after(ROUND_INTERVAL);
        host.finish_execution();
        assert_eq!(host.get_progress().is_live, is_decided);
    }
}
