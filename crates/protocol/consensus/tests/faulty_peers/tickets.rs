//! The tickets that prove private ranks.

use std::time::Duration;

use dervanta_consensus::{Action, Message, Rank, Subject, Ticket, TicketRole};
use dervanta_crypto::Hash;
use dervanta_test_keys::get_pairing_count;
use dervanta_types::encoding::hash_value;
use dervanta_types::{ValidatorId, View};

use crate::support::*;

const ROLE: TicketRole = TicketRole::Rank(View(0));

fn count_proposals(host: &Host) -> u8 {
    host.get_status().proposal_counts.iter().sum()
}

#[test]
fn proposal_without_its_signers_qualifying_ticket_bans_the_sender() {
    let (randomness, signer) = (get_randomness(), ValidatorId(100));
    let (holder_rank, holder_ticket) = list_private_ranks(randomness)[0];
    let is_qualified =
        |ticket: &Ticket| Rank::from_ticket(ticket, signer, VALIDATOR_COUNT as usize).is_some();
    let grind_ticket = |create_input: &dyn Fn(u32) -> (Hash, TicketRole)| {
        (1..)
            .map(create_input)
            .map(|(seed, role)| sign_ticket(signer, seed, role))
            .find(is_qualified)
    };
    for (case, signer, ticket) in [
        ("missing", holder_rank.proposer, None),
        ("not qualified", signer, Some(sign_ticket(signer, randomness, ROLE))),
        ("another validator's", signer, Some(holder_ticket)),
        (
            "another view's",
            signer,
            grind_ticket(&|view| (randomness, TicketRole::Rank(View(view)))),
        ),
        ("another height's", signer, grind_ticket(&|index| (hash_value("test", &index), ROLE))),
        ("with a public rank", get_proposer(1), Some(holder_ticket)),
    ] {
        let mut host = Host::new(ValidatorId(1));
        host.deliver_proposal_of(signer, ticket, |_| {});
        let actions = host.poll_after(Duration::ZERO);
        assert!(actions.iter().any(|action| matches!(action, Action::BanPeer { .. })), "{case}");
        assert_eq!(count_proposals(&host), 0, "{case}");
    }
}

#[test]
fn equivocating_holder_costs_one_pairing_and_is_reported() {
    let mut host = Host::new(get_vote_roles(ValidatorId(0)).collectors.get_primary_ids()[0]);
    let initial_count = get_pairing_count();
    for offset_ms in [0, 0, 1, 1, 2] {
        host.deliver_proposal(5, |header| header.timestamp_ms += offset_ms);
    }
    assert_eq!((get_pairing_count() - initial_count, count_proposals(&host)), (1, 2));
    let offenders = host.poll_after(Duration::ZERO).into_iter().filter_map(|action| match action {
        Action::ReportEvidence(evidence) => Some(evidence.offender),
        _ => None,
    });
    assert_eq!(Vec::from_iter(offenders), [get_proposer(5)]);
}

#[test]
fn member_signs_the_lowest_ticket_whose_holder_has_not_equivocated() {
    let mut host = Host::new(ValidatorId(1));
    host.poll_after(ROUND_INTERVAL);
    let block_ids = Vec::from_iter((5..12).rev().map(|rank| host.deliver_proposal(rank, |_| {})));
    host.deliver_proposal(5, |header| header.timestamp_ms += 1);
    let is_share = |sent: &Message| matches!(sent, Message::Share(Subject::Notarization(..), _));
    let share =
        (0..100).find_map(|_| host.poll_messages(Duration::from_millis(100), is_share).pop());
    assert!(
        matches!(share, Some((_, Message::Share(Subject::Notarization(_, _, id), _))) if id == block_ids[5])
    );
}
