//! The offers of collectors and aggregators that select themselves.

use std::time::Duration;

use dervanta_consensus::{
    Action, Artifact, CollectorOffer, Input, Message, Overlay, Recipients, Route, TicketRole,
};
use dervanta_test_keys::get_pairing_count;
use dervanta_types::{BlockId, Certificate, Height, ValidatorId, View, VoteKind};

use crate::support::*;

const MEMBER_ID: ValidatorId = ValidatorId(2);
/// The period at the round's end.
const PERIOD: u64 = 5;

fn create_offer(collector: ValidatorId, period: u64) -> CollectorOffer {
    let ticket = sign_ticket(collector, get_randomness(), TicketRole::Collector(period));
    CollectorOffer { height: Height(1), group_height: Height(1), period, collector, ticket }
}

/// Returns a validator at the round's end, which has just sent its prepare vote.
fn start_voter(id: ValidatorId) -> Host {
    let mut host = Host::new(id);
    host.poll_after(ROUND_INTERVAL);
    host.deliver_proposal(0, |_| {});
    assert_eq!(host.poll_votes(Duration::ZERO).len(), 1);
    host
}

fn is_collector_offer(message: &Message) -> bool {
    matches!(message, Message::Artifact(_, Artifact::CollectorOffer(_)))
}

fn list_recipients(
    host: &mut Host,
    delay_ms: u64,
    is_match: fn(&Message) -> bool,
) -> Vec<ValidatorId> {
    let messages = host.poll_messages(Duration::from_millis(delay_ms), is_match);
    messages.into_iter().map(|(peer, _)| peer).collect()
}

#[test]
fn member_volunteers_after_a_timeout_and_then_at_the_next_seal_time() {
    let mut host = start_voter(MEMBER_ID);
    assert_eq!(list_recipients(&mut host, 999, is_collector_offer), []);
    assert_ne!(list_recipients(&mut host, 1, is_collector_offer), []);
    host.start_next_height();
    let is_next_offer = |message: &Message| matches!(message, Message::Artifact(_, Artifact::CollectorOffer(offer)) if offer.group_height == Height(2));
    // Without a final fence, the seal time is 2,500 ms after the beacon.
    assert_eq!(list_recipients(&mut host, 2499, is_next_offer), []);
    assert_ne!(list_recipients(&mut host, 1, is_next_offer), []);
}

#[test]
fn aggregator_sends_its_sum_to_a_volunteer_at_once_and_checks_the_ticket_once() {
    let mut host = start_voter(get_vote_roles(ValidatorId(10)).aggregators.get_primary_ids()[0]);
    let is_sum = |message: &Message| matches!(message, Message::RowAggregate { .. });
    assert!(!list_recipients(&mut host, 300, is_sum).contains(&MEMBER_ID));
    let initial_count = get_pairing_count();
    for expected_ids in [&[MEMBER_ID][..], &[]] {
        host.deliver_artifact(Artifact::CollectorOffer(create_offer(MEMBER_ID, PERIOD)));
        host.deliver_artifact(Artifact::CollectorOffer(create_offer(ValidatorId(3), PERIOD + 3)));
        assert_eq!(list_recipients(&mut host, 0, is_sum), expected_ids);
    }
    assert_eq!(get_pairing_count() - initial_count, 1);
}

#[test]
fn offer_without_a_members_ticket_for_its_period_bans_the_sender() {
    let offer = create_offer(MEMBER_ID, PERIOD);
    for offer in [
        create_offer(ValidatorId(100), PERIOD),
        CollectorOffer { period: PERIOD + 1, ..offer },
        CollectorOffer { collector: ValidatorId(3), ..offer },
        CollectorOffer { group_height: Height(0), ..offer },
        CollectorOffer { group_height: Height(2), ..offer },
    ] {
        let mut host = start_voter(find_plain_voter());
        host.deliver_artifact(Artifact::CollectorOffer(offer));
        let actions = host.poll_after(Duration::ZERO);
        assert!(actions.iter().any(|action| matches!(action, Action::BanPeer { .. })), "{offer:?}");
    }
}

#[test]
fn volunteer_aggregator_gets_a_vote_only_once_it_is_overdue() {
    let local_id = find_plain_voter();
    let (mut host, roles) = (start_voter(local_id), get_vote_roles(local_id));
    let row_peer =
        list_row_peers(local_id).into_iter().find(|&id| !roles.aggregators.contains(id)).unwrap();
    for peer in [row_peer, list_distant_peers(local_id)[0]] {
        host.deliver_message(peer, Message::AggregatorOffer);
    }
    let is_vote = |message: &Message| matches!(message, Message::Vote(..));
    assert_eq!(list_recipients(&mut host, 999, is_vote), []);
    assert_eq!(list_recipients(&mut host, 1, is_vote), [row_peer]);
}

/// A volunteer aggregator has no ticket, so a collector that waits takes any validator's sum.
#[test]
fn invalid_sums_of_unselected_aggregators_do_not_delay_a_collector() {
    let mut host = start_voter(get_vote_roles(ValidatorId(0)).collectors.get_primary_ids()[0]);
    host.poll_after(Duration::from_millis(500));
    let (faulty_count, initial_count) = (VALIDATOR_COUNT * 3 / 10, get_pairing_count());
    for peer in (0..faulty_count).map(ValidatorId) {
        let (vote, signature) = (create_vote(VoteKind::Skip), sign_vote(peer, VoteKind::Skip));
        let columns = (0..ROW_LENGTH as usize).collect();
        host.deliver_message(
            peer,
            Message::RowAggregate { vote, columns, signature, shard_signatures: vec![] },
        );
    }
    host.poll_after(Duration::ZERO);
    let pairing_count = (get_pairing_count() - initial_count) as u32;
    assert!(pairing_count <= 1, "pairing_count {pairing_count}, faulty_count {faulty_count}");
}

/// Returns the pairings that a waiting collector needs for a certificate. The validators of 12
/// columns first claim their whole rows for the real vote and for seven invented ones. The correct
/// ones that satisfy `is_sender` then report the other 28 columns, of which 1,067 of 1,120 are needed.
fn count_pairings_in_flood(is_sender: impl Fn(ValidatorId, &Recipients) -> bool) -> usize {
    const FAULTY_COLUMN_COUNT: u32 = 12;
    let local_id = get_vote_roles(ValidatorId(0)).collectors.get_primary_ids()[0];
    let mut host = start_voter(local_id);
    let block_id = host.deliver_proposal(0, |_| {});
    host.deliver_notarization(block_id);
    host.poll_after(Duration::from_millis(500));
    let (real_kind, initial_count) = (VoteKind::Prepare(block_id), get_pairing_count());
    let (keys, mut senders) = (create_set_keys(), list_validators());
    senders.retain(|&id| id != local_id);
    for sender in senders {
        if sender.0 / ROW_LENGTH < FAULTY_COLUMN_COUNT {
            for kind in (0..7).map(|byte| VoteKind::Commit(BlockId([byte; 32]))).chain([real_kind])
            {
                let (vote, signature) = (create_vote(kind), sign_vote(sender, kind));
                let columns = (0..ROW_LENGTH as usize).collect();
                host.deliver_message(
                    sender,
                    Message::RowAggregate { vote, columns, signature, shard_signatures: vec![] },
                );
            }
        } else if is_sender(sender, &get_vote_roles(sender).aggregators) {
            let (vote, columns) = (create_vote(real_kind), FAULTY_COLUMN_COUNT..ROW_LENGTH);
            let get_position = |column| (column * ROW_LENGTH + sender.0 % ROW_LENGTH) as usize;
            let signature = keys
                .sign_votes(columns.clone().map(get_position), &vote.compute_message(&CHAIN_ID));
            let columns = columns.map(|column| column as usize).collect();
            host.deliver_message(
                sender,
                Message::RowAggregate { vote, columns, signature, shard_signatures: vec![] },
            );
        }
    }
    let mut actions = host.poll_after(Duration::ZERO);
    while !host.get_status().has_prepared_block {
        let job = actions.into_iter().find_map(|action| match action {
            Action::SearchAggregates(job) => Some(job),
            _ => None,
        });
        let result = job.expect("the search continues").search_aggregates();
        host.deliver_input(Input::AggregatesSearched(result));
        actions = host.poll_after(Duration::ZERO);
    }
    get_pairing_count() - initial_count
}

/// 480 validators are faulty, of which about 72 are primaries.
#[test]
fn flooded_collector_checks_the_primaries_first() {
    let pairing_count = count_pairings_in_flood(|id, aggregators| aggregators.is_primary(id));
    assert!(pairing_count <= 160, "pairing_count is {pairing_count}");
}

/// About six correct volunteers in a row compete with five unselected faulty validators.
#[test]
fn flooded_collector_finds_the_volunteers_before_it_has_checked_every_faulty_validator() {
    let is_volunteer = |id: ValidatorId, aggregators: &Recipients| {
        !aggregators.contains(id) && (id.0 / ROW_LENGTH).is_multiple_of(2)
    };
    let pairing_count = count_pairings_in_flood(is_volunteer);
    assert!(pairing_count <= 400, "pairing_count is {pairing_count}");
}

#[test]
fn forged_certificates_of_distant_validators_share_a_budget() {
    let local_id = find_plain_voter();
    let (mut host, certificate) = (start_voter(local_id), create_certificate(VoteKind::Skip));
    let create_message = |held| Message::Artifact(Route::Leaf, Artifact::Certificate(held));
    let initial_count = get_pairing_count();
    for peer in list_distant_peers(local_id).into_iter().take(480) {
        let signature = sign_vote(peer, VoteKind::Skip);
        host.deliver_message(
            peer,
            create_message(Certificate { signature, ..certificate.clone() }),
        );
    }
    assert_eq!(get_pairing_count() - initial_count, 33);
    host.deliver_message(list_row_peers(local_id)[0], create_message(certificate));
    assert_eq!(host.get_status().view, View(1));
}

#[test]
fn former_volunteer_aggregator_sends_no_sum_to_a_new_collector() {
    let local_id = find_plain_voter();
    let mut host = start_voter(local_id);
    let is_sum = |message: &Message| matches!(message, Message::RowAggregate { .. });
    let (mut was_volunteer, mut silent_step_count) = (false, 0);
    // Its own draws make it a volunteer now and then, and each offer lasts for 20 steps.
    for _ in 0..600 {
        let messages = host.poll_messages(Duration::from_millis(100), |_| true);
        let has_offered = messages.iter().any(|(_, held)| *held == Message::AggregatorOffer);
        silent_step_count = if has_offered { 0 } else { silent_step_count + 1 };
        let has_sum = messages.iter().any(|(_, message)| is_sum(message));
        assert!(!has_sum || silent_step_count <= 20, "{silent_step_count} steps after its offer");
        was_volunteer |= has_sum;
    }
    assert!(was_volunteer);
}

#[test]
fn stalled_validator_rarely_sends_to_a_seed_while_its_neighbours_are_connected() {
    let (local_id, seed) = (find_plain_voter(), ValidatorId(VALIDATOR_COUNT + 1));
    let mut host = Host::new(local_id);
    host.deliver_input(Input::OverlayChanged(Overlay {
        local_id,
        needs_fence: true,
        seeds: vec![seed],
        next_validators: list_validators().into(),
    }));
    let count_seed_statuses = |host: &mut Host| {
        let is_status = |message: &Message| matches!(message, Message::Status(_));
        let recipients = (0..800).flat_map(|_| list_recipients(host, 250, is_status));
        recipients.filter(|&peer| peer == seed).count()
    };
    let count = count_seed_statuses(&mut host);
    assert!((1..20).contains(&count), "{count} statuses");
    for peer in list_validators() {
        host.deliver_input(Input::LinkChanged { peer, is_connected: false });
    }
    assert_eq!(count_seed_statuses(&mut host), 100);
}
