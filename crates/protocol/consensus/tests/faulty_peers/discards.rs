//! The bytes that a replica reports as discarded, from which its host throttles a flood.

use dervanta_consensus::*;
use dervanta_crypto::BlsSignature;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;

use crate::support::*;

const MEMBER: ValidatorId = ValidatorId(1);

fn get_frame_bytes(message: &Message) -> usize {
    27 + get_encoded_size(message)
}

fn create_share(height: u64, view: u32, block_index: u8) -> Message {
    let subject = Subject::Notarization(Height(height), View(view), BlockId([block_index; 32]));
    Message::Share(subject, BlsSignature([0; 48]))
}

/// Returns the discarded bytes of `messages` from `peer`, at a collector at height 1.
fn count_discarded_bytes(peer: ValidatorId, messages: impl Iterator<Item = Message>) -> usize {
    let mut host = Host::new(ValidatorId(0));
    messages.for_each(|message| host.deliver_message(peer, message));
    let total_bytes = host.replica.take_discarded_bytes().remove(&peer).unwrap_or(0);
    assert!(host.replica.take_discarded_bytes().is_empty());
    total_bytes
}

#[test]
fn counts_only_the_shares_that_it_neither_stores_nor_defers() {
    let distant_peer = list_distant_peers(ValidatorId(0))[0];
    for (peer, height, view, expected_counts) in [
        (MEMBER, 0, 0, 200..=200),
        (MEMBER, 1, 1, 1..=180),
        (MEMBER, 2, 0, 1..=180),
        (MEMBER, 9, 0, 1..=180),
        (distant_peer, 9, 0, 200..=200),
        (FIRST_GUEST_ID, 1, 0, 200..=200),
    ] {
        let shares = (0..200).map(|index| create_share(height, view, index));
        let count = count_discarded_bytes(peer, shares) / get_frame_bytes(&create_share(1, 0, 0));
        assert!(expected_counts.contains(&count), "{count} of {peer} at {height}, {view}");
    }
}

#[test]
fn counts_little_of_an_artifact_that_a_neighbour_repeats() {
    let beacon = Artifact::Beacon(Height(1), compute_beacon(Height(1)));
    let message = Message::Artifact(Route::Leaf, beacon);
    let peers = [list_row_peers(ValidatorId(0))[0], list_distant_peers(ValidatorId(0))[0]];
    let counts = peers.map(|peer| count_discarded_bytes(peer, [message.clone()].into_iter()));
    assert_eq!(counts, [2, get_frame_bytes(&message)]);
}

#[test]
fn counts_little_of_any_validators_artifact_in_a_stall() {
    let beacon = Artifact::Beacon(Height(1), compute_beacon(Height(1)));
    let message = Message::Artifact(Route::Leaf, beacon);
    let peers = [list_row_peers(ValidatorId(0))[0], list_distant_peers(ValidatorId(0))[0]];
    let mut host = Host::new(ValidatorId(0));
    host.poll_messages(std::time::Duration::from_secs(60), |_| false);
    peers.iter().for_each(|&peer| host.deliver_message(peer, message.clone()));
    let discarded_bytes = host.replica.take_discarded_bytes();
    assert_eq!(peers.map(|peer| discarded_bytes.get(&peer).copied()), [None, Some(2)]);
}

#[test]
fn counts_the_statuses_beyond_those_that_it_answers() {
    let status = Message::Status(Status::default());
    let total_bytes = count_discarded_bytes(MEMBER, std::iter::repeat_n(status.clone(), 100));
    assert_eq!(total_bytes / get_frame_bytes(&status), 100 - 65);
}

#[test]
fn counts_8_kib_for_each_block_beyond_the_limit_of_a_member() {
    let count_bytes = |block_count| {
        count_discarded_bytes(MEMBER, (0..block_count).map(|index| create_share(1, 0, index)))
    };
    assert_eq!([32, 34].map(count_bytes), [0, 16 << 10]);
}
