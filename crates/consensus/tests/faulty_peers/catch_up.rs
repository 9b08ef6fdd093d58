//! Claims of final blocks that the sender does not deliver.

use std::time::Duration;

use dervanta_consensus::{Message, Status};
use dervanta_types::{Height, ValidatorId};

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
