//! The next beacon, while the host has not finished the block.

use std::time::Duration;

use dervanta_consensus::{Action, Artifact, Message, Route};
use dervanta_types::{Height, ValidatorId};

use crate::support::*;

#[test]
fn next_beacon_is_relayed_before_execution_ends_and_published_after() {
    let mut host = Host::new(ValidatorId(100));
    let beacon = create_group_secret().compute_signature(&compute_next_beacon_message());
    host.deliver_message(
        ValidatorId(0),
        Message::Artifact(Route::Column, Artifact::Beacon(Height(2), beacon)),
    );
    let is_beacon = |sent: &Message| matches!(sent, Message::Artifact(_, Artifact::Beacon(..)));
    assert_eq!(host.poll_messages(Duration::ZERO, is_beacon).len(), ROW_LENGTH as usize - 1);

    host.finish_execution();
    let is_published = |action: &Action| matches!(action, Action::PublishBeacon(Height(2), _));
    assert!(host.poll_after(Duration::ZERO).iter().any(is_published));
}
