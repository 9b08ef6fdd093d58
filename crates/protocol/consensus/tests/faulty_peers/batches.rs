//! Announcements of proposers' batches that the sender does not deliver.

use std::time::Duration;

use dervanta_consensus::Message;
use dervanta_types::{Batch, Height, ValidatorId};

use crate::support::*;

const LOCAL_ID: ValidatorId = ValidatorId(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

fn start_at_round_end() -> Host {
    let mut host = Host::new(LOCAL_ID);
    host.poll_after(ROUND_INTERVAL);
    host
}

fn is_request(message: &Message) -> bool {
    matches!(message, Message::BatchRequest(_))
}

/// Proposes one batch, which `faulty_peers` announce ahead of `holder`. Returns the number of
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
    host.deliver_proposal(0, |header| header.batches = vec![reference]);
    (0..10).find(|_| {
        host.poll_messages(REQUEST_TIMEOUT, is_request).iter().any(|request| request.0 == holder)
    })
}

#[test]
fn announcements_from_outside_the_grid_lines_delay_no_download() {
    let (faulty_peers, holder) =
        (&list_distant_peers(LOCAL_ID)[..480], list_row_peers(LOCAL_ID)[0]);
    let mut host = start_at_round_end();
    assert_eq!(count_request_timeouts(&mut host, Height(1), faulty_peers, holder), Some(0));
}

#[test]
fn neighbour_that_timed_out_is_asked_last_at_later_heights() {
    let row_peers = list_row_peers(LOCAL_ID);
    let (faulty_peers, holder) = (&row_peers[..4], row_peers[4]);
    let mut host = start_at_round_end();
    assert_eq!(count_request_timeouts(&mut host, Height(1), faulty_peers, holder), Some(4));
    let height = host.start_next_height();
    assert_eq!(count_request_timeouts(&mut host, height, faulty_peers, holder), Some(0));
}

/// Otherwise every correct neighbour that was ever late would keep a timeout below a round trip.
#[test]
fn neighbour_regains_the_full_timeout_when_it_delivers() {
    let [late_peer, other_peer] = [0, 1].map(|index| list_row_peers(LOCAL_ID)[index]);
    let mut host = start_at_round_end();
    assert_eq!(count_request_timeouts(&mut host, Height(1), &[late_peer], other_peer), Some(1));

    let reference = Batch::default().compute_reference();
    for (expected_request_count, is_delivered) in [(1, false), (1, true), (0, false)] {
        let height = host.start_next_height();
        host.deliver_proposal(0, |header| header.batches = vec![reference]);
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
