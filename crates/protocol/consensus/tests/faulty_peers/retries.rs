//! The traffic of a vote that gets no certificate.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_consensus::{Input, Message};

use crate::support::*;

#[test]
fn retries_reach_every_backup_aggregator_at_twice_the_first_attempts_traffic() {
    let local_id =
        list_validators().into_iter().find(|&id| !get_vote_roles(id).aggregators.contains(id));
    let mut host = Host::new(local_id.unwrap());
    let (mut recipients, mut message_counts) = (BTreeSet::new(), Vec::new());
    for _ in 0..6 {
        let votes =
            host.poll_messages(Duration::from_secs(20), |sent| matches!(sent, Message::Vote(..)));
        message_counts.push(votes.len());
        recipients.extend(votes.into_iter().map(|(peer, _)| peer));
    }
    assert_eq!(message_counts, [6, 12, 12, 12, 12, 12]);
    assert_eq!(recipients.len(), 24);
}

#[test]
fn aggregator_that_reconnects_gets_the_vote_before_the_next_retry() {
    let local_id = list_validators()[100];
    let roles = get_vote_roles(local_id);
    let peer = *roles.aggregators.get_primary_ids().iter().find(|&&id| id != local_id).unwrap();
    let mut host = Host::new(local_id);
    host.poll_after(Duration::from_secs(20));
    host.deliver_input(Input::LinkChanged { peer, is_connected: true });
    let votes = host.poll_messages(Duration::ZERO, |sent| matches!(sent, Message::Vote(..)));
    assert_eq!(Vec::from_iter(votes.iter().map(|vote| vote.0)), [peer]);
}
