//! Restores the order of each channel within a block, which interleaves the batches of its lanes.
//!
//! An entry only ever moves toward the end, so no sender gains an earlier position by it.

use crate::{AccountId, Entry, PreconditionKey};

/// An entry that has a channel number. Entries sort by channel, number and position.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChannelEntry {
    /// The sender is part of the key, since a malformed entry can name another account's channel.
    channel: (AccountId, PreconditionKey),
    number: u64,
    position: usize,
}

impl ChannelEntry {
    pub(crate) fn from_entry(entry: &Entry, position: usize) -> Option<Self> {
        let Entry::Account(transaction) = entry else { return None };
        let (key, number) = transaction.body.get_channel_number()?;
        Some(Self { channel: (transaction.body.sender, key), number, position })
    }

    pub(crate) fn add_offset(self, offset: usize) -> Self {
        Self { position: self.position + offset, ..self }
    }
}

/// Moves each element of `values` that `entries` names after the first occurrence of every lower
/// number of its channel.
pub(crate) fn defer_early_entries<T>(values: &mut Vec<T>, mut entries: Vec<ChannelEntry>) {
    entries.sort_unstable();
    let mut moves = Vec::new();
    for channel in entries.chunk_by(|left, right| left.channel == right.channel) {
        let mut min_position = 0;
        for copies in channel.chunk_by(|left, right| left.number == right.number) {
            let early_copies = copies.iter().take_while(|entry| entry.position < min_position);
            moves.extend(early_copies.map(|entry| (entry.position, (min_position, entry.number))));
            min_position = min_position.max(copies[0].position);
        }
    }
    if moves.is_empty() {
        return;
    }
    // A moved entry has a number above 0, and so follows the entry at its target position.
    let mut keyed_values =
        Vec::from_iter((0..).map(|position| (position, 0)).zip(values.drain(..)));
    for (position, key) in moves {
        keyed_values[position].0 = key;
    }
    keyed_values.sort_by_key(|&(key, _)| key);
    values.extend(keyed_values.into_iter().map(|(_, value)| value));
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dervanta_crypto::merkle::MerkleRoot;
    use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash};

    use crate::*;

    const CHAIN_ID: ChainId = ChainId([0; 32]);
    /// A sender, a channel of account 0, and a number.
    type EntryFields = (u32, u32, u64);

    fn create_entry(&(sender, channel, number): &EntryFields) -> Entry {
        let operation = Operation::Transfer { recipient: AccountId(9), amount: Amount(1) };
        let key = PreconditionKey::Channel(AccountId(0), ChannelId(channel));
        let body = TransactionBody::new(AccountId(sender), Height(9), 0, Amount(1), operation)
            .with_preconditions([Precondition::new(key, number)]);
        let signature = Ed25519Signature([0; 64]);
        Entry::Account(Transaction { body, signature, cosignatures: Default::default() })
    }

    fn create_batch(entries: &[EntryFields]) -> Batch {
        Batch::from_entries(&Vec::from_iter(entries.iter().map(create_entry)))
    }

    /// Asserts the order of a block with one batch in each of two `lanes`, and one of its proposer.
    fn assert_order(lanes: [&[EntryFields]; 2], own: &[EntryFields], expected: &[EntryFields]) {
        let lane_batches = Vec::from_iter((0..).zip(lanes).map(|(lane, entries)| {
            let payload = create_batch(entries);
            let header = LaneBatchHeader {
                term: TermId { lane, start_height: Height(0) },
                sequence: 0,
                previous_id: LaneBatchId::ZERO,
                check_height: Height(0),
                payload: payload.compute_reference(),
            };
            Arc::new(LaneBatch { header, signature: Ed25519Signature([0; 64]), payload })
        }));
        let batch = create_batch(own);
        let header = Header {
            version: PROTOCOL_VERSION,
            height: Height(2),
            parent_id: BlockId([0; 32]),
            timestamp_ms: 0,
            proposer: ValidatorId(0),
            beacon: BlsSignature([0; _]),
            parent_certificate: None,
            parent_state_root: Hash::ZERO,
            parent_state_signature: None,
            parent_receipt_root: MerkleRoot { leaf_count: 0, hash: Hash::ZERO },
            batches: vec![batch.compute_reference()],
            lanes: lane_batches.chunks(1).flat_map(LaneSegment::from_batches).collect(),
        };
        let block = Block { header: header.into(), batches: vec![batch.into()], lane_batches };
        let expected = create_batch(expected);
        assert_eq!(Vec::from_iter(block.iter_entries()), Vec::from_iter(expected.iter_entries()));
        let ids = block.iter_identified_transactions(&CHAIN_ID).map(|transaction| transaction.id);
        assert_eq!(Vec::from_iter(ids), expected.get_entry_ids(&CHAIN_ID));
    }

    #[test]
    fn orders_a_channel_whose_end_was_retried_in_an_earlier_lane() {
        let [first, second, third] = [0, 1, 2].map(|number| (0, 0, number));
        assert_order([&[second, third], &[first, second]], &[], &[first, second, third, second]);
    }

    #[test]
    fn orders_each_channel_within_a_batch() {
        let entries = [(0, 2, 7), (0, 1, 1), (0, 2, 5), (0, 1, 0), (0, 2, 6)];
        assert_order([&entries, &[]], &[], &[2, 3, 1, 4, 0].map(|index| entries[index]));
    }

    #[test]
    fn neither_a_copy_nor_another_sender_nor_the_proposer_defers_an_entry() {
        let entries = [(0, 0, 4), (0, 0, 5), (0, 0, 4), (1, 0, 3), (0, 0, 2)];
        assert_order([&entries[..2], &entries[2..4]], &entries[4..], &entries);
    }
}
