//! The stream and the block of a proposer, with and without a better rank that stops.

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Artifact, Input, Message};
use dervanta_crypto::Ed25519Signature;
use dervanta_types::*;

use crate::support::*;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What a proposer published, up to its proposal.
struct Publications {
    /// The batches of each stream update.
    updates: Vec<Vec<BatchReference>>,
    block_batches: Vec<BatchReference>,
    /// Time from the last update to the proposal.
    last_interval: Duration,
}

fn run_until_proposal(host: &mut Host) -> Publications {
    let (mut updates, mut last_interval) = (Vec::new(), Duration::ZERO);
    let is_artifact = |message: &Message| matches!(message, Message::Artifact(..));
    for _ in 0..1000 {
        last_interval += POLL_INTERVAL;
        match host.poll_messages(POLL_INTERVAL, is_artifact).pop() {
            Some((_, Message::Artifact(_, Artifact::Stream(stream)))) => {
                updates.push(stream.batches);
                last_interval = Duration::ZERO;
            }
            Some((_, Message::Artifact(_, Artifact::Proposal(proposal)))) => {
                let block_batches = proposal.header.batches.clone();
                return Publications { updates, block_batches, last_interval };
            }
            _ => {}
        }
    }
    panic!("no proposal within 1000 polls");
}

fn create_heartbeat_batch() -> Batch {
    let operation = ValidatorOperation::Heartbeat { nonce: [0; 16] };
    let body =
        ValidatorTransactionBody { validator: ValidatorId(0), signed_height: Height(1), operation };
    let transaction = ValidatorTransaction { body, signature: Ed25519Signature([0; 64]) };
    Batch { entries: vec![Entry::Validator(Box::new(transaction))] }
}

#[test]
fn probe_is_streamed_and_served_but_absent_from_the_block() {
    let (mut host, probe) = (Host::new(get_proposer(0)), Batch::default());
    let peer = list_row_peers(get_proposer(0))[0];
    host.deliver_message(peer, Message::BatchRequest(probe.compute_reference()));
    let answers =
        host.poll_messages(Duration::ZERO, |message| matches!(message, Message::Batch(_)));
    assert_eq!(answers, [(peer, Message::Batch(Arc::new(probe.clone())))]);

    let Publications { mut updates, block_batches, .. } = run_until_proposal(&mut host);
    updates.dedup();
    assert_eq!(updates, [[probe.compute_reference()]]);
    assert_eq!(block_batches, []);
}

/// Rank 0 has streamed the same probe, and the last batch that it named never arrives.
#[test]
fn later_rank_adopts_the_verified_batches_without_a_second_probe() {
    let (mut host, height) = (Host::new(get_proposer(1)), Height(1));
    let holder = list_row_peers(get_proposer(1))[0];
    let batches = [Batch::default(), create_heartbeat_batch()];
    let [probe, delivered] = batches.each_ref().map(Batch::compute_reference);
    let withheld = BatchReference { id: BatchId([1; 32]), size_bytes: 100 };
    host.deliver_stream(height, 0, &[probe, delivered, withheld]);
    for batch in batches {
        let reference = batch.compute_reference();
        let ids = Some(batch.entries.iter().map(|entry| entry.compute_id(&CHAIN_ID)).collect());
        host.deliver_message(holder, Message::BatchAnnouncement(height, reference));
        host.poll_after(Duration::ZERO);
        host.deliver_message(holder, Message::Batch(Arc::new(batch)));
        host.deliver_input(Input::BatchVerified { height, reference, ids });
    }

    let Publications { mut updates, block_batches, .. } = run_until_proposal(&mut host);
    updates.dedup();
    assert_eq!(updates, [[probe, delivered]]);
    assert_eq!(block_batches, [delivered]);
}

/// The start times cover one stream interval of 400 ms, from the turn of rank 1.
#[test]
fn last_update_interval_is_at_most_half_of_the_stream_interval() {
    for start_delay_ms in (500..900).step_by(50) {
        let mut host = Host::new(get_proposer(1));
        host.poll_after(Duration::from_millis(start_delay_ms));
        let Publications { updates, last_interval, .. } = run_until_proposal(&mut host);
        assert!(last_interval <= Duration::from_millis(200), "{start_delay_ms}: {last_interval:?}");
        // A constant interval gives 10 or 11 updates after the first.
        assert!((10..=12).contains(&updates.len()), "{start_delay_ms}: {}", updates.len());
    }
}
