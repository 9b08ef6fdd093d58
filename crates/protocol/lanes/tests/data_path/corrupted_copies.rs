//! A node verifies only its shard's signatures, so a faulty producer can publish copies of pending
//! entries whose corrupted signatures pass there. Such a copy must not replace the true one.

use dervanta_crypto::Ed25519Signature;
use dervanta_lanes::{Content, LaneRequest};
use dervanta_types::*;

use crate::network::{Network, SECOND};
use crate::node::{create_entry, sign_batch};

const SIGNATURE_BYTES: usize = size_of::<Ed25519Signature>();
const SIGNER_COUNT: usize = 3;

/// Returns one entry with two cosignatures for each byte of its signatures.
fn create_cosigned_entries() -> Vec<Entry> {
    let create_cosigned_entry = |index| {
        let transaction = create_entry(index as u32, 0, 80).into_transaction().unwrap();
        let cosigners = [500, 501].map(|id| Cosigner::Account(AccountId(id))).into();
        let group = AtomicGroup { cosigners, payer_index: 0, operations: Vec::new() };
        Entry::Account(Transaction::new(transaction.body.with_group(group), transaction.signature))
    };
    (0..SIGNER_COUNT * SIGNATURE_BYTES).map(create_cosigned_entry).collect()
}

/// Flips one bit in each entry, in the byte of its signatures that has the entry's index.
fn corrupt_entries(entries: &[Entry]) -> Vec<Entry> {
    let corrupt_entry = |(index, entry): (usize, &Entry)| {
        let mut transaction = entry.clone().into_transaction().unwrap();
        let signature = match index / SIGNATURE_BYTES {
            0 => &mut transaction.signature,
            signer_index => &mut transaction.cosignatures[signer_index - 1],
        };
        signature.0[index % SIGNATURE_BYTES] ^= 1;
        Entry::Account(transaction)
    };
    entries.iter().enumerate().map(corrupt_entry).collect()
}

/// Returns a paused network without producers, and a node without a term.
fn create_paused_network() -> (Network, ValidatorId) {
    let mut network = Network::create_unfenced(20);
    network.is_paused = true;
    network.run_for(SECOND);
    let node = network.list_non_producers()[0];
    (network, node)
}

/// Makes every node verify a batch of the first lane with `copies`.
fn publish_copies(network: &mut Network, copies: Vec<Entry>) {
    let term = network.schedule.get_terms()[0];
    let batch = sign_batch(&term, 0, LaneBatchId::ZERO, copies);
    let ids = Vec::from_iter(network.nodes.keys().copied().filter(|&id| id != term.producer));
    for &id in &ids {
        network.inject_message(term.producer, id, Content::Push(batch.clone()));
    }
    network.run_for(2 * SECOND);
    assert!(
        ids.iter().all(|id| network.nodes[id].batches.contains_key(&batch.header.compute_id()))
    );
}

/// Starts the second lane, and returns its term.
fn start_correct_lane(network: &mut Network) -> Term {
    let term = network.schedule.get_terms()[1];
    network.send_request(term.producer, LaneRequest::SetFenceHeight(Height(1)));
    network.run_for(SECOND);
    term
}

fn count_published_entries(network: &mut Network, term: &Term, entries: &[Entry]) -> usize {
    network.run_for(3 * SECOND);
    let batches = network.nodes[&term.producer].list_pending_batches(term);
    let published = Vec::from_iter(batches.iter().flat_map(|batch| batch.payload.iter_entries()));
    entries.iter().filter(|entry| published.contains(entry)).count()
}

#[test]
fn relay_and_producer_drop_an_entry_only_for_an_identical_copy() {
    let entries = create_cosigned_entries();
    for (copies, expected_count) in
        [(entries.clone(), 0), (corrupt_entries(&entries), entries.len())]
    {
        let (mut network, sender) = create_paused_network();
        publish_copies(&mut network, copies);
        let term = start_correct_lane(&mut network);
        let forward = Content::Forward {
            target: term.producer,
            relay_count: 3,
            check_height: Height(1),
            entries: entries.clone(),
        };
        network.inject_message(sender, network.list_non_producers()[1], forward);
        assert_eq!(count_published_entries(&mut network, &term, &entries), expected_count);
    }
}

#[test]
fn entry_node_counts_a_success_and_ends_its_attempts_only_for_an_identical_copy() {
    let entries = create_cosigned_entries();
    for (copies, expected_count) in
        [(entries.clone(), 0), (corrupt_entries(&entries), entries.len())]
    {
        let (mut network, node) = create_paused_network();
        entries.iter().for_each(|entry| _ = network.submit_created_entry(node, entry.clone()));
        publish_copies(&mut network, copies);
        assert_eq!(network.batch_delays.len(), entries.len() - expected_count);
        let term = start_correct_lane(&mut network);
        assert_eq!(count_published_entries(&mut network, &term, &entries), expected_count);
    }
}
