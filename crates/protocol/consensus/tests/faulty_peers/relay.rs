//! The recipients of relayed artifacts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_types::*;

use crate::support::*;

/// A column without a group member.
const COLUMN: u32 = 5;

fn list_artifact_recipients(host: &mut Host, delay_ms: u64) -> Vec<ValidatorId> {
    let is_result = |message: &Message| {
        matches!(
            message,
            Message::Artifact(_, Artifact::Notarization(_) | Artifact::Certificate(_))
        )
    };
    let messages = host.poll_messages(Duration::from_millis(delay_ms), is_result);
    messages.into_iter().map(|(peer, _)| peer).collect()
}

fn list_vote_collectors() -> Vec<ValidatorId> {
    get_vote_roles(ValidatorId(0)).collectors.get_primary_ids().to_vec()
}

#[test]
fn node_gets_a_certificate_from_three_connected_relays_however_they_learn_it() {
    let get_relay =
        |collector: ValidatorId| ValidatorId(COLUMN * ROW_LENGTH + collector.0 % ROW_LENGTH);
    let collectors = list_vote_collectors();
    for (route, crashed_count) in [(Route::Column, 0), (Route::Column, 4), (Route::Leaf, 2)] {
        let (crashed_collectors, running_collectors) = collectors.split_at(crashed_count);
        let mut copy_counts = BTreeMap::<_, usize>::new();
        for &collector in running_collectors {
            let mut host = Host::new(get_relay(collector));
            for peer in crashed_collectors.iter().copied().map(get_relay) {
                host.deliver_input(Input::LinkChanged { peer, is_connected: false });
            }
            let artifact = Artifact::Certificate(create_certificate(VoteKind::Skip));
            host.deliver_message(collector, Message::Artifact(route, artifact));
            for peer in list_artifact_recipients(&mut host, 0) {
                *copy_counts.entry(peer).or_default() += 1;
            }
        }
        copy_counts.retain(|&peer, _| {
            peer.0 / ROW_LENGTH == COLUMN && collectors.iter().all(|&id| get_relay(id) != peer)
        });
        assert_eq!(Vec::from_iter(copy_counts.into_values()), [3; 32], "route {route:?}");
    }
}

#[test]
fn notarization_of_rank_0_reaches_only_the_vote_collectors_until_the_certificate_is_overdue() {
    let collectors = list_vote_collectors();
    let mut columns = BTreeSet::from_iter(collectors.iter().map(|id| id.0 / ROW_LENGTH));
    columns.remove(&0);
    let early_count = columns.len() + collectors.iter().filter(|id| id.0 < ROW_LENGTH).count();
    for (rank, is_prepared) in [(0, true), (0, false), (1, false)] {
        let mut host = Host::new(ValidatorId(1));
        host.poll_after(ROUND_INTERVAL);
        let block_id = host.deliver_proposal(rank, |_| {});
        host.deliver_notarization(block_id);
        let mut recipients = list_artifact_recipients(&mut host, 499);
        assert_eq!(recipients.len() == early_count, rank == 0, "{recipients:?}");
        if is_prepared {
            let certificate = create_certificate(VoteKind::Prepare(block_id));
            let signature = create_notarization(block_id).signature;
            host.deliver_artifact(Artifact::NotarizedCertificate(certificate, signature));
        }
        recipients.extend(list_artifact_recipients(&mut host, 1));
        let has_row = list_row_peers(ValidatorId(1)).iter().all(|peer| recipients.contains(peer));
        assert_eq!(has_row, !is_prepared, "rank {rank}");
    }
}
