//! Two notarizations in one view.

use std::time::Duration;

use dervanta_consensus::{Artifact, Message, Subject};
use dervanta_types::{BlockId, Height, ValidatorId, View, VoteKind};

use crate::support::*;

const BLOCK_IDS: [BlockId; 2] = [BlockId([2; 32]), BlockId([1; 32])];

#[test]
fn validator_reports_a_split_to_its_aggregators_and_skips_at_once() {
    let mut host = Host::new(find_plain_voter());
    BLOCK_IDS.into_iter().for_each(|block_id| host.deliver_notarization(block_id));
    let messages = host.poll_messages(Duration::ZERO, |_| true);
    let count_messages =
        |is_match: fn(&Message) -> bool| messages.iter().filter(|(_, sent)| is_match(sent)).count();
    let is_report =
        |sent: &Message| matches!(sent, Message::Artifact(_, Artifact::Notarization(_)));
    let is_skip =
        |sent: &Message| matches!(sent, Message::Vote(vote, _) if vote.kind == VoteKind::Skip);
    assert_eq!((count_messages(is_report), count_messages(is_skip)), (2 * 6, 6));
}

#[test]
fn member_carries_the_prepared_or_lowest_block_into_view_1_unless_it_is_old() {
    for (ending_kind, delay_s, expected_id) in [
        (VoteKind::Skip, 0, Some(BLOCK_IDS[1])),
        (VoteKind::Prepare(BLOCK_IDS[0]), 0, Some(BLOCK_IDS[0])),
        (VoteKind::Skip, 4, None),
    ] {
        let mut host = Host::new(ValidatorId(1));
        BLOCK_IDS.into_iter().for_each(|block_id| host.deliver_notarization(block_id));
        host.poll_after(ROUND_INTERVAL + Duration::from_secs(delay_s));
        let certificate = create_certificate(ending_kind);
        host.deliver_artifact(match ending_kind {
            VoteKind::Prepare(id) => {
                Artifact::NotarizedCertificate(certificate, create_notarization(id).signature)
            }
            _ => Artifact::Certificate(certificate),
        });
        let messages = host.poll_messages(Duration::ZERO, |_| true);
        let subject = messages.into_iter().find_map(|(_, sent)| match sent {
            Message::Share(subject, _) => Some(subject),
            _ => None,
        });
        assert_eq!(subject, expected_id.map(|id| Subject::Notarization(Height(1), View(1), id)));
    }
}
