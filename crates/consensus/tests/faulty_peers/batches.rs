//! Announcements of batches that the sender does not deliver.

use std::time::Duration;

use dervanta_consensus::Message;
use dervanta_types::{Batch, BatchId, BatchReference, Height, ValidatorId};

use crate::support::*;

const LOCAL_ID: ValidatorId = ValidatorId(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

fn is_request(message: &Message) -> bool {
    matches!(message, Message::BatchRequest(_))
}

/// Streams one batch, which `faulty_peers` announce ahead of `holder`. Returns the number of
/// requests that time out before one goes to `holder`.
fn count_request_timeouts(
    host: &mut Host,
    height: Height,
    faulty_peers: &[ValidatorId],
    holder: ValidatorId,
) -> Option<u32> {
    let reference = Batch::default().compute_reference();
    for &peer in faulty_peers.iter().chain([&holder]) {
        host.deliver_message(peer, Message::BatchAnnouncement(height, reference));
    }
    (0..10).find(|&sequence| {
        host.deliver_stream(height, sequence, &[reference]);
        host.poll_messages(REQUEST_TIMEOUT, is_request).iter().any(|request| request.0 == holder)
    })
}

#[test]
fn announcements_from_outside_the_grid_lines_delay_no_download() {
    let (faulty_peers, holder) =
        (&list_distant_peers(LOCAL_ID)[..480], list_row_peers(LOCAL_ID)[0]);
    let mut host = Host::new(LOCAL_ID);
    assert_eq!(count_request_timeouts(&mut host, Height(1), faulty_peers, holder), Some(0));
}

#[test]
fn neighbour_that_timed_out_is_asked_last_at_later_heights() {
    let row_peers = list_row_peers(LOCAL_ID);
    let (faulty_peers, holder) = (&row_peers[..4], row_peers[4]);
    let mut host = Host::new(LOCAL_ID);
    assert_eq!(count_request_timeouts(&mut host, Height(1), faulty_peers, holder), Some(4));
    let height = host.start_next_height();
    assert_eq!(count_request_timeouts(&mut host, height, faulty_peers, holder), Some(0));
}

/// Otherwise every correct neighbour that was ever late would keep a timeout below a round trip.
#[test]
fn neighbour_regains_the_full_timeout_when_it_delivers() {
    let [late_peer, other_peer] = [0, 1].map(|index| list_row_peers(LOCAL_ID)[index]);
    let mut host = Host::new(LOCAL_ID);
    assert_eq!(count_request_timeouts(&mut host, Height(1), &[late_peer], other_peer), Some(1));

    let reference = Batch::default().compute_reference();
    for (expected_request_count, is_delivered) in [(1, false), (1, true), (0, false)] {
        let height = host.start_next_height();
        host.deliver_stream(height, 0, &[reference]);
        host.deliver_message(late_peer, Message::BatchAnnouncement(height, reference));
        assert_eq!(host.poll_messages(Duration::ZERO, is_request).len(), 1);
        host.deliver_message(other_peer, Message::BatchAnnouncement(height, reference));
        let requests = host.poll_messages(Duration::from_millis(200), is_request);
        assert_eq!(requests.len(), expected_request_count, "height {height}");
        if is_delivered {
            host.deliver_message(late_peer, Message::Batch(Batch::default().into()));
        }
    }
}

#[test]
fn subscribes_to_next_rank_although_silent_rank_left_a_batch_undelivered() {
    let (height, holder) = (Height(1), list_row_peers(LOCAL_ID)[0]);
    let mut host = Host::new(LOCAL_ID);
    host.deliver_stream(height, 0, &[BatchReference { id: BatchId([1; 32]), size_bytes: 100 }]);
    host.poll_after(Duration::ZERO);
    host.poll_after(2 * REQUEST_TIMEOUT);

    let reference = Batch::default().compute_reference();
    host.deliver_stream_of_rank(1, height, 0, &[reference]);
    host.deliver_message(holder, Message::BatchAnnouncement(height, reference));
    assert_eq!(host.poll_messages(Duration::ZERO, is_request).len(), 1);
    host.deliver_message(holder, Message::Batch(Batch::default().into()));
    let is_subscription = |message: &Message| matches!(message, Message::BatchSubscription { .. });
    let expected = [(holder, Message::BatchSubscription { height, is_active: true })];
    assert_eq!(host.poll_messages(Duration::ZERO, is_subscription), expected);
}

/// After a pause the updates are full, and ten copies of them would exceed the uplink.
#[test]
fn pushes_to_fewer_subscribers_once_the_parent_is_two_rounds_old() {
    let (height, peers) = (Height(1), list_row_peers(LOCAL_ID));
    let reference = Batch::default().compute_reference();
    for (parent_age_s, expected_push_count) in [(9, 10), (11, 5)] {
        let mut host = Host::new(LOCAL_ID);
        host.poll_after(Duration::from_secs(parent_age_s));
        for &peer in &peers[1..=12] {
            host.deliver_message(peer, Message::BatchSubscription { height, is_active: true });
        }
        host.deliver_stream(height, 0, &[reference]);
        host.deliver_message(peers[0], Message::BatchAnnouncement(height, reference));
        host.poll_after(Duration::ZERO);
        host.deliver_message(peers[0], Message::Batch(Batch::default().into()));
        let pushes = host.poll_messages(Duration::ZERO, |sent| matches!(sent, Message::Batch(_)));
        assert_eq!(pushes.len(), expected_push_count, "parent_age_s {parent_age_s}");
    }
}
