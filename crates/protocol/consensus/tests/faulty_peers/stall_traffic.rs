//! The messages and dials of a height that gets no certificate.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Artifact, CollectorOffer, Input, Message, SigningGroup, TicketRole};
use dervanta_test_keys::MemberKeys;
use dervanta_types::{GroupId, Height, ValidatorId};

use crate::support::*;

const STEP_DURATION: Duration = Duration::from_millis(100);
const STEPS_PER_SECOND: usize = 10;
const GROUP_SIZE: usize = 400;
/// Mean number of a group's members whose ticket for one period qualifies.
const EXPECTED_COLLECTOR_COUNT: usize = 4;

/// Returns a validator at the round's end that holds a valid proposal. Its group has 400 members.
fn start_voter(id: ValidatorId) -> Host {
    let mut host = Host::start_with(id, |context| {
        let secret = Arc::new(create_group_secret());
        context.active_groups = Arc::new([Arc::new(SigningGroup {
            id: GroupId(0),
            members: list_validators()[..GROUP_SIZE].to_vec(),
            keys: Box::new(MemberKeys { secret, member_index: None }),
        })]);
        context.parent_group = context.active_groups[0].clone();
    });
    host.poll_after(ROUND_INTERVAL);
    host.deliver_proposal(0, |_| {});
    host
}

/// Runs `host` for `second_count` seconds, and returns the recipient of each matching message.
fn list_recipients(
    host: &mut Host,
    second_count: usize,
    is_match: fn(&Message) -> bool,
) -> Vec<ValidatorId> {
    let steps = 0..second_count * STEPS_PER_SECOND;
    steps.flat_map(|_| host.poll_messages(STEP_DURATION, is_match)).map(|(peer, _)| peer).collect()
}

/// The transport dials for each such vote after at most 2 s, and otherwise backs off to 14 s.
#[test]
fn votes_to_disconnected_aggregators_back_off() {
    let local_id = find_plain_voter();
    let mut host = start_voter(local_id);
    // With no row peer at all, the votes would also go to the collectors.
    let disconnected_ids = list_row_peers(local_id).split_off(8);
    for &peer in &disconnected_ids {
        host.deliver_input(Input::LinkChanged { peer, is_connected: false });
    }
    let [first_count, .., last_count] = [(); 4].map(|()| {
        let recipients = list_recipients(&mut host, 15, |sent| matches!(sent, Message::Vote(..)));
        recipients.iter().filter(|peer| disconnected_ids.contains(peer)).count()
    });
    assert_ne!(last_count, 0);
    assert!(
        2 * last_count <= first_count,
        "{last_count} votes in the last 15 s of a minute, expected at most half of the {first_count} in the first"
    );
}

/// Each recipient costs a dial. At 10,000 validators, 600 primary aggregators do the same.
#[test]
fn aggregator_dials_fewer_volunteer_collectors_in_a_long_wait() {
    let local_id = get_vote_roles(ValidatorId(10)).aggregators.get_primary_ids()[0];
    let (mut host, collectors) = (start_voter(local_id), get_vote_roles(local_id).collectors);
    let (mut volunteer_ids, mut dialled_ids) = (BTreeSet::new(), BTreeSet::new());
    // A period lasts a second.
    for period in ROUND_INTERVAL.as_secs()..ROUND_INTERVAL.as_secs() + 30 {
        for &collector in &list_validators()[..GROUP_SIZE] {
            let ticket = sign_ticket(collector, get_randomness(), TicketRole::Collector(period));
            if ticket.compute_value(EXPECTED_COLLECTOR_COUNT, GROUP_SIZE).is_some() {
                let height = Height(1);
                let offer =
                    CollectorOffer { height, group_height: height, period, collector, ticket };
                host.deliver_artifact(Artifact::CollectorOffer(offer));
                volunteer_ids.insert(collector);
            }
        }
        let is_sum = |sent: &Message| matches!(sent, Message::RowAggregate { .. });
        dialled_ids.extend(list_recipients(&mut host, 1, is_sum));
    }
    volunteer_ids.retain(|&id| !collectors.contains(id));
    let (volunteer_count, dial_count) =
        (volunteer_ids.len(), volunteer_ids.intersection(&dialled_ids).count());
    assert_ne!(dial_count, 0);
    assert!(
        2 * dial_count <= volunteer_count,
        "{dial_count} dials in 30 s, expected at most half of {volunteer_count}"
    );
}

#[test]
fn primary_aggregator_offers_in_every_fourth_period_of_a_long_wait() {
    let local_id = get_vote_roles(ValidatorId(10)).aggregators.get_primary_ids()[0];
    let (mut host, peer) = (start_voter(local_id), list_row_peers(local_id)[0]);
    let offer_counts = [6, 2, 40].map(|second_count| {
        let is_offer = |sent: &Message| matches!(sent, Message::AggregatorOffer);
        list_recipients(&mut host, second_count, is_offer).iter().filter(|&&id| id == peer).count()
    });
    assert_eq!([offer_counts[0], offer_counts[2]], [5, 10]);
}

/// A source reads 1,000 frames a second from a guest, and an observer needs most for its catch-up.
#[test]
fn sends_at_most_200_statuses_a_second_at_the_shortest_network_delay() {
    let mut host = Host::start_with(find_plain_voter(), |context| {
        (context.parameters.round_interval_ms, context.parameters.network_delay_ms) = (5000, 1);
    });
    let is_status = |message: &Message| matches!(message, Message::Status(_));
    let counts =
        (0..10_000).map(|_| host.poll_messages(Duration::from_micros(100), is_status).len());
    let status_count: usize = counts.sum();
    assert!((100..=200).contains(&status_count), "{status_count}");
}
