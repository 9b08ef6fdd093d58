//! The messages that late pushes cause.

use std::time::Duration;

use crate::network::{Network, SECOND};

/// Returns the number of statuses, batch requests and subscriptions of 128 nodes in 10 s of load,
/// while each push is `push_delay` late. No message is lost.
fn count_control_messages(push_delay: Duration) -> usize {
    let mut network = Network::start(128);
    network.offer_load(100, 80, 5 * SECOND);
    (network.push_delay, network.control_message_count) = (push_delay, 0);
    network.offer_load(100, 80, 10 * SECOND);
    assert_eq!(network.standby_terms, []);
    network.control_message_count
}

/// Each pulled batch causes four statuses, which overtake further pushes and cause further pulls.
#[test]
#[should_panic(expected = "known issue: late pushes multiply the control messages")]
fn known_issue_late_pushes_multiply_the_control_messages() {
    let [usual_count, late_count] = [Duration::ZERO, SECOND * 3 / 10].map(count_control_messages);
    assert!(
        late_count <= 2 * usual_count,
        "known issue: late pushes multiply the control messages: {late_count}, expected at most \
         twice the usual {usual_count}"
    );
}
