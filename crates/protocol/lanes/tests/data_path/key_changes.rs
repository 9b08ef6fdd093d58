//! A key change makes no correct batch invalid, and gets no correct peer banned.

use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash};
use dervanta_lanes::{Content, LaneKeys};
use dervanta_test_keys::IdentityKeys;
use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND};
use crate::node::{create_entry, create_forged_entry, forge_entry};

const CHANGING_SENDER: u32 = 999_998;
/// Nodes execute this block at 6 s.
const CHANGE_HEIGHT: Height = Height(2);

/// The keys at a height of a chain on which only [`CHANGING_SENDER`] changes its key.
pub struct ChangingKeys(pub IdentityKeys, pub Height);

impl LaneKeys for ChangingKeys {
    fn sign_payload(&self, namespace: &[u8], payload: &Hash) -> Ed25519Signature {
        self.0.sign_payload(namespace, payload)
    }

    fn sign_ticket(&self, message: &Hash) -> BlsSignature {
        self.0.sign_ticket(message)
    }

    fn verify_ticket(&self, producer: ValidatorId, message: &Hash, ticket: &BlsSignature) -> bool {
        self.0.verify_ticket(producer, message, ticket)
    }

    fn verify_payload(
        &self,
        producer: ValidatorId,
        namespace: &[u8],
        payload: &Hash,
        signature: &Ed25519Signature,
    ) -> bool {
        self.0.verify_payload(producer, namespace, payload, signature)
    }

    fn get_max_key_change_height(&self) -> Height {
        if self.1 < CHANGE_HEIGHT { Height(0) } else { CHANGE_HEIGHT }
    }

    fn has_stale_signer(&self, entry: &Entry, check_height: Height) -> bool {
        matches!(entry, Entry::Account(transaction) if transaction.body.sender.0 == CHANGING_SENDER)
            && self.get_max_key_change_height() > check_height
    }
}

/// Delivers `entries` to the first lane's producer, and returns that.
fn forward_entries(
    network: &mut Network,
    check_height: Height,
    entries: Vec<Entry>,
) -> ValidatorId {
    let (sender, target) =
        (network.list_non_producers()[0], network.schedule.get_terms()[0].producer);
    network.inject_message(
        sender,
        target,
        Content::Forward { target, relay_count: 0, check_height, entries },
    );
    target
}

#[test]
fn bans_no_peer_that_may_know_a_newer_key() {
    let mut network = Network::start(20);
    let entries = vec![forge_entry(create_entry(CHANGING_SENDER, 0, 80))];
    let producer = forward_entries(&mut network, CHANGE_HEIGHT, entries);
    network.run_for(2 * ROUND_INTERVAL);
    assert!(network.nodes[&producer].banned_peers.is_empty());
    assert_eq!(network.final_entry_count, 0);
}

#[test]
fn bans_a_peer_once_its_height_shows_no_key_change_of_the_signer() {
    let mut network = Network::start(20);
    let producer = forward_entries(&mut network, CHANGE_HEIGHT, vec![create_forged_entry()]);
    network.run_for(2 * ROUND_INTERVAL);
    assert_eq!(network.nodes[&producer].banned_peers.len(), 1);
    assert_eq!(network.final_entry_count, 0);
}

#[test]
fn bans_a_peer_for_a_forged_validator_transaction_at_any_height() {
    let mut network = Network::start(20);
    let operation = ValidatorOperation::Heartbeat { nonce: [0; 16] };
    let body =
        ValidatorTransactionBody { validator: ValidatorId(1), signed_height: Height(1), operation };
    let transaction = ValidatorTransaction { body, signature: Ed25519Signature([0; 64]) };
    let entries = vec![forge_entry(Entry::Validator(transaction.into()))];
    let producer = forward_entries(&mut network, Height(u64::MAX), entries);
    network.run_for(SECOND);
    assert_eq!(network.nodes[&producer].banned_peers.len(), 1);
}

#[test]
fn checks_one_forgery_of_a_peer_that_claims_a_distant_height() {
    let mut network = Network::start(20);
    let checked_counts = [0, 1, 2].map(|salt| {
        let entries = vec![forge_entry(create_entry(1, salt, 80))];
        let producer = forward_entries(&mut network, Height(u64::MAX), entries);
        network.run_for(SECOND);
        network.nodes[&producer].checked_entry_count
    });
    assert_eq!(checked_counts, [1; 3]);
}

#[test]
fn bans_a_forger_whose_earlier_forgery_had_a_distant_height() {
    let mut network = Network::start(20);
    let check_height = Height(network.height.0 + 3);
    let mut forward_forgery = |salt| {
        let entries = vec![forge_entry(create_entry(1, salt, 80))];
        let producer = forward_entries(&mut network, check_height, entries);
        network.run_for(2 * ROUND_INTERVAL);
        network.nodes[&producer].banned_peers.len()
    };
    assert_eq!([forward_forgery(0), forward_forgery(1)], [0, 1]);
}

#[test]
fn producer_drops_queued_entries_whose_key_has_changed() {
    const ENTRY_COUNT: usize = 400;
    let mut network = Network::start(20);
    network.run_for(4 * SECOND - SECOND / 4);
    let entries = (0..ENTRY_COUNT).map(|salt| create_entry(CHANGING_SENDER, salt, 1000));
    let producer = forward_entries(&mut network, Height(1), entries.collect());
    network.run_for(ROUND_INTERVAL);
    let mut published_count = 0;
    for (_, batch) in network.nodes[&producer].batches.values() {
        assert!(batch.header.check_height < CHANGE_HEIGHT || batch.payload.is_empty());
        published_count += batch.payload.count_entries();
    }
    assert!((1..ENTRY_COUNT).contains(&published_count), "{published_count} entries");
}
