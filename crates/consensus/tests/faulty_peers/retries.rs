//! The traffic of a vote that gets no certificate.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_consensus::Message;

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
