//! Two notarizations in one view.

use std::time::Duration;

use dervanta_consensus::{Artifact, Message, Notarization};
use dervanta_types::{BlockId, Height, View, VoteKind};

use crate::support::*;

#[test]
fn validator_reports_a_split_to_its_aggregators_and_skips_after_one_delay() {
    let local_id =
        list_validators().into_iter().rfind(|&id| !get_vote_roles(id).aggregators.contains(id));
    let mut host = Host::new(local_id.unwrap());
    for block_id in [1, 2].map(|byte| BlockId([byte; 32])) {
        host.deliver_artifact(Artifact::Notarization(Notarization {
            height: Height(1),
            view: View(0),
            block_id,
            signature: BEACON,
        }));
    }
    let is_report =
        |sent: &Message| matches!(sent, Message::Artifact(_, Artifact::Notarization(_)));
    assert_eq!(host.poll_messages(Duration::ZERO, is_report).len(), 2 * 6);
    let is_skip =
        |sent: &Message| matches!(sent, Message::Vote(vote, _) if vote.kind == VoteKind::Skip);
    assert_eq!(host.poll_messages(Duration::from_millis(499), is_skip).len(), 0);
    assert_eq!(host.poll_messages(Duration::from_millis(1), is_skip).len(), 6);
}
