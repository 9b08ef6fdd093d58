//! The rate limits of the server.

use std::time::Duration;

use dervanta_types::{Height, ValidatorId};

use crate::sync::message::Request;
use crate::sync::request_queue::{PEER_BYTES_PER_SECOND, RequestQueue, TOTAL_BYTES_PER_SECOND};

const DURATION_SECONDS: u64 = 20;
const RESPONSE_BYTES: u64 = 1 << 20;

/// Returns the bytes that each of `peer_count` flooding peers receives.
fn serve_flood(peer_count: u32) -> Vec<u64> {
    let mut queue = RequestQueue::default();
    let mut sent_bytes = vec![0; peer_count as usize];
    for now in (0..1000 * DURATION_SECONDS).map(Duration::from_millis) {
        (0..peer_count)
            .for_each(|id| queue.push_request(now, ValidatorId(id), Request::Block(Height(1))));
        while let Some((peer, _)) = queue.pop_request(now) {
            queue.charge_response(now, peer, RESPONSE_BYTES as usize);
            sent_bytes[peer.to_index()] += RESPONSE_BYTES;
        }
        assert!(queue.get_next_deadline().is_none_or(|deadline| deadline > now));
    }
    sent_bytes
}

#[test]
fn limits_one_peer_to_its_rate() {
    assert_eq!(serve_flood(1), [PEER_BYTES_PER_SECOND * DURATION_SECONDS]);
}

#[test]
fn divides_total_rate_equally() {
    assert_eq!(serve_flood(5), [TOTAL_BYTES_PER_SECOND * DURATION_SECONDS / 5; 5]);
}
