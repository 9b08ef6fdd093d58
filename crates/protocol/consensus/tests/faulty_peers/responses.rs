//! The bytes that the requests of many peers make a node send.

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{FIRST_GUEST_ID, Input, Message, Status};
use dervanta_crypto::Ed25519Signature;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;

use crate::support::*;

const LOCAL_ID: ValidatorId = ValidatorId(100);
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const FLOOD_INTERVAL_COUNT: u32 = 80;

/// Returns a replica that holds 12 proposals with a batch of 120 kB, and one request of each kind.
fn start_with_proposals() -> (Host, [Message; 3]) {
    let operation = ValidatorOperation::SetAddress { address: "a".repeat(120_000) };
    let body =
        ValidatorTransactionBody { validator: LOCAL_ID, signed_height: Height(1), operation };
    let transaction = ValidatorTransaction { body, signature: Ed25519Signature([0; 64]) };
    let batch = Arc::new(Batch::from_entries(&[Entry::Validator(transaction.into())]));
    let (reference, holder) = (batch.compute_reference(), list_row_peers(LOCAL_ID)[0]);

    let mut host = Host::new(LOCAL_ID);
    host.poll_after(ROUND_INTERVAL);
    host.deliver_message(holder, Message::BatchAnnouncement(Height(1), reference));
    let block_ids = Vec::from_iter(
        (0..12).map(|rank| host.deliver_proposal(rank, |header| header.batches = vec![reference])),
    );
    host.poll_after(Duration::ZERO);
    host.deliver_message(holder, Message::Batch(batch));
    host.poll_after(Duration::ZERO);
    let status = Message::Status(Status { height: Height(1), ..Status::default() });
    (host, [Message::BatchRequest(reference), Message::HeaderRequest(block_ids[0]), status])
}

/// Returns 30% of the row, 30% of all validators, and 8 guests.
fn connect_faulty_peers(host: &mut Host) -> Vec<ValidatorId> {
    let guests = Vec::from_iter((FIRST_GUEST_ID.0..).take(8).map(ValidatorId));
    for &peer in &guests {
        host.deliver_input(Input::LinkChanged { peer, is_connected: true });
    }
    [&list_row_peers(LOCAL_ID)[..12], &list_distant_peers(LOCAL_ID)[..468], &guests].concat()
}

fn deliver_requests(host: &mut Host, peers: &[ValidatorId], requests: &[Message]) {
    for &peer in peers {
        requests.iter().for_each(|request| host.deliver_message(peer, request.clone()));
    }
}

#[test]
fn requests_of_all_faulty_peers_cost_less_than_40_mbit_per_second() {
    let (mut host, requests) = start_with_proposals();
    let faulty_peers = connect_faulty_peers(&mut host);
    let mut sent_bytes = 0;
    for _ in 0..FLOOD_INTERVAL_COUNT {
        deliver_requests(&mut host, &faulty_peers, &requests);
        let messages = host.poll_messages(REQUEST_INTERVAL, |_| true);
        sent_bytes += messages.iter().map(|(_, message)| get_encoded_size(message)).sum::<usize>();
    }
    let duration = FLOOD_INTERVAL_COUNT * REQUEST_INTERVAL;
    let mbit_per_second = 8 * sent_bytes as u128 / duration.as_micros();
    assert!((10..40).contains(&mbit_per_second), "the node sent {mbit_per_second} Mbit/s");
}

#[test]
fn serves_a_correct_peer_of_each_class_during_a_flood() {
    let (mut host, requests) = start_with_proposals();
    let faulty_peers = connect_faulty_peers(&mut host);
    let guest = ValidatorId(FIRST_GUEST_ID.0 + 8);
    host.deliver_input(Input::LinkChanged { peer: guest, is_connected: true });
    for _ in 0..FLOOD_INTERVAL_COUNT {
        host.poll_after(REQUEST_INTERVAL);
        deliver_requests(&mut host, &faulty_peers, &requests);
    }
    // The 468 distant peers have not yet had one batch each, so none is reserved for another.
    let (neighbour, distant_peer) =
        (list_row_peers(LOCAL_ID)[12], list_distant_peers(LOCAL_ID)[468]);
    for (peer, requests) in
        [(neighbour, &requests[..2]), (guest, &requests[..2]), (distant_peer, &requests[1..2])]
    {
        deliver_requests(&mut host, &[peer], requests);
        let responses = host.poll_messages(Duration::ZERO, |message| {
            matches!(message, Message::Batch(_) | Message::Header(_))
        });
        let response_count = responses.iter().filter(|response| response.0 == peer).count();
        assert_eq!(response_count, requests.len(), "peer {peer}");
    }
}
