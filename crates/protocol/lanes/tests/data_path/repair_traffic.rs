//! The messages that late pushes cause.

use std::time::Duration;

use crate::clients::{Clients, SHORT_ROUND};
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

#[test]
fn late_pushes_do_not_multiply_the_control_messages() {
    let [usual_count, late_count] = [Duration::ZERO, SECOND * 3 / 10].map(count_control_messages);
    println!("late_count {late_count}, usual_count {usual_count}");
    assert!(
        late_count <= 2 * usual_count,
        "late_count is {late_count}, expected at most twice the usual {usual_count}"
    );
}

/// Links deliver in order and stall for up to 2 s, as TCP does under loss. No block becomes final.
#[test]
fn control_messages_back_off_in_a_pause_on_congested_links() {
    let mut network = Network::start(128);
    network.offer_load(40, 80, 3 * SECOND);
    network.control_message_count = 0;
    network.offer_load(40, 80, 5 * SECOND);
    let usual_count = network.control_message_count;
    (network.link_jitter, network.is_paused) = (2 * SECOND, true);
    network.offer_load(40, 80, 15 * SECOND);
    network.control_message_count = 0;
    network.offer_load(40, 80, 5 * SECOND);
    let paused_count = network.control_message_count;
    println!("paused_count {paused_count}, usual_count {usual_count}");
    assert!(
        paused_count <= 2 * usual_count,
        "paused_count is {paused_count}, expected at most twice the usual {usual_count}"
    );
}

/// The producers are paused for 5 s. The links stay congested, so blocks go on omitting lanes.
#[test]
fn standby_terms_end_with_the_pause_of_the_producers_on_congested_links() {
    let mut network = Clients::start(104, SHORT_ROUND, 100).network;
    (network.link_jitter, network.push_delay) = (SECOND, SECOND);
    let terms = network.schedule.get_scheduled_terms().iter();
    network.pause_nodes(terms.map(|term| term.producer).collect(), 5 * SECOND);
    network.offer_load(20, 80, 10 * SECOND);
    let first_count = network.standby_terms.len();
    network.offer_load(20, 80, 15 * SECOND);
    let later_count = network.standby_terms.len() - first_count;
    println!("first_count {first_count}, later_count {later_count}");
    assert!(
        first_count > 0 && later_count <= 4,
        "later_count is {later_count}, expected at most 4"
    );
}

/// Every validator is correct, and no message is lost. Each entry has five entry nodes.
#[test]
#[should_panic(expected = "known issue: congestion multiplies the entries in blocks")]
fn known_issue_congested_links_multiply_the_entries_in_blocks() {
    let mut clients = Clients::start(104, SHORT_ROUND, 100);
    clients.network.has_replay_check = true;
    (clients.network.link_jitter, clients.network.push_delay) = (SECOND, SECOND / 2);
    clients.network.run_for(3 * SECOND);
    clients.offer_load(40, 16);
    let network = &mut clients.network;
    (network.link_jitter, network.push_delay) = (Duration::ZERO, Duration::ZERO);
    network.run_for(10 * SECOND);
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    assert!(
        copy_percent <= 110,
        "known issue: congestion multiplies the entries in blocks: copy_percent is {copy_percent}"
    );
}
