//! Batches of entries. They are held encoded, since decoded entries can be 8 times as large.

use std::fmt;
use std::sync::OnceLock;

use dervanta_crypto::{Ed25519Signature, hash_parts};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::channel_order::ChannelEntry;
use crate::encoding::{DecodeError, encode, get_encoded_size};
use crate::transaction::{FORMAT_2_ID_DOMAIN, FORMAT_2_INDEX};
use crate::{BatchId, BatchReference, ChainId, Entry, Operation, TransactionId};

/// The unit in which a body is published, fetched and verified: the encoding of a list of entries.
///
/// Iteration decodes the entries again. Their IDs are computed once, on first use.
#[derive(Clone)]
pub struct Batch {
    bytes: Box<[u8]>,
    /// The offset of each entry in `bytes`.
    offsets: Box<[u32]>,
    /// The end of each entry's body in `bytes`, where its signatures start.
    body_ends: Box<[u32]>,
    /// The offsets of the entries that [`Self::iter_membership_entries`] returns.
    membership_offsets: Box<[u32]>,
    channel_entries: Box<[ChannelEntry]>,
    transaction_count: usize,
    surcharge: u32,
    entry_ids: OnceLock<(ChainId, Box<[TransactionId]>)>,
}

impl Batch {
    /// Encodes `entries`.
    pub fn from_entries(entries: &[Entry]) -> Self {
        Self::from_bytes(&encode(entries)).expect("encoded entries can be decoded")
    }

    /// Copies `bytes` if they are the shortest encoding of a list of entries. A transaction's ID thus
    /// is the hash of the bytes that a block holds.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (entry_count, mut remainder) = postcard::take_from_bytes::<usize>(bytes)?;
        let capacity = entry_count.min(bytes.len() / size_of::<Ed25519Signature>());
        let [mut offsets, mut body_ends] = [capacity; 2].map(Vec::with_capacity);
        let (mut membership_offsets, mut transaction_count) = (Vec::new(), 0);
        let mut canonical_bytes = get_encoded_size(&entry_count);
        let (mut surcharge, mut channel_entries) = (0, Vec::new());
        for _ in 0..entry_count {
            let offset = (bytes.len() - remainder.len()) as u32;
            let entry: Entry;
            (entry, remainder) = postcard::take_from_bytes(remainder)?;
            canonical_bytes += get_encoded_size(&entry);
            surcharge += entry.get_surcharge();
            channel_entries.extend(ChannelEntry::from_entry(&entry, offsets.len()));
            offsets.push(offset);
            let signature_bytes = entry.count_signatures() * size_of::<Ed25519Signature>();
            body_ends.push((bytes.len() - remainder.len() - signature_bytes) as u32);
            membership_offsets.extend(concerns_membership(&entry).then_some(offset));
            transaction_count += usize::from(matches!(entry, Entry::Account(_)));
        }
        if !remainder.is_empty() {
            return Err(DecodeError::TrailingBytes(remainder.len()));
        }
        if canonical_bytes != bytes.len() {
            return Err(DecodeError::NonCanonical);
        }
        Ok(Self {
            bytes: bytes.into(),
            offsets: offsets.into(),
            body_ends: body_ends.into(),
            membership_offsets: membership_offsets.into(),
            channel_entries: channel_entries.into(),
            transaction_count,
            surcharge: u32::try_from(surcharge).unwrap_or(u32::MAX),
            entry_ids: OnceLock::new(),
        })
    }

    /// Returns the encoded list of entries.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns whether the batch has no entry.
    pub fn is_empty(&self) -> bool {
        self.offsets.is_empty()
    }

    /// Returns the number of entries.
    pub fn count_entries(&self) -> usize {
        self.offsets.len()
    }

    /// Returns the number of account transactions.
    pub fn count_transactions(&self) -> usize {
        self.transaction_count
    }

    /// Returns what the atomic groups of the batch weigh beyond their bytes.
    pub fn get_surcharge(&self) -> u32 {
        self.surcharge
    }

    /// Returns whether `reference` names the bytes of this batch, whichever surcharge it states.
    pub fn is_named_by(&self, reference: &BatchReference) -> bool {
        self.compute_reference().remove_surcharge() == reference.remove_surcharge()
    }

    /// Returns the hash, size and surcharge of the batch.
    pub fn compute_reference(&self) -> BatchReference {
        BatchReference {
            id: BatchId(hash_parts("dervanta/batch", &[&self.bytes]).0),
            size_bytes: u32::try_from(self.bytes.len()).unwrap_or(u32::MAX),
            surcharge: self.surcharge,
        }
    }

    /// Returns the ID of each entry.
    ///
    /// # Panics
    ///
    /// Panics if an earlier call had another `chain_id`.
    pub fn get_entry_ids(&self, chain_id: &ChainId) -> &[TransactionId] {
        let (cached_chain_id, ids) = self.entry_ids.get_or_init(|| {
            let ids = self.offsets.iter().zip(&self.body_ends).map(|(&offset, &end)| {
                match &self.bytes[offset as usize..end as usize] {
                    [FORMAT_2_INDEX, body @ ..] => {
                        TransactionId(hash_parts(FORMAT_2_ID_DOMAIN, &[&chain_id.0, body]).0)
                    }
                    _ => self.decode_entry(offset).compute_id(chain_id),
                }
            });
            (*chain_id, ids.collect())
        });
        assert_eq!(cached_chain_id, chain_id, "a batch belongs to one chain");
        ids
    }

    /// Returns the signatures of each entry, in the order of [`Entry::iter_signatures`].
    pub fn iter_entry_signatures(&self) -> impl Iterator<Item = &[[u8; 64]]> {
        let ends = self.offsets.iter().skip(1).copied().chain([self.bytes.len() as u32]);
        (self.body_ends.iter().zip(ends))
            .map(|(&start, end)| self.bytes[start as usize..end as usize].as_chunks().0)
    }

    /// Decodes the entries.
    pub fn iter_entries(&self) -> impl ExactSizeIterator<Item = Entry> {
        self.offsets.iter().map(|&offset| self.decode_entry(offset))
    }

    /// Decodes only the validator transactions, bond requests and evidence.
    pub fn iter_membership_entries(&self) -> impl Iterator<Item = Entry> {
        self.membership_offsets.iter().map(|&offset| self.decode_entry(offset))
    }

    /// Returns the entries that have a channel number, with their indices as positions.
    pub(crate) fn get_channel_entries(&self) -> &[ChannelEntry] {
        &self.channel_entries
    }

    /// Decodes the entry at `index`.
    ///
    /// # Panics
    ///
    /// Panics unless `index` is below [`Self::count_entries`].
    pub fn decode_entry_at(&self, index: usize) -> Entry {
        self.decode_entry(self.offsets[index])
    }

    fn decode_entry(&self, offset: u32) -> Entry {
        postcard::from_bytes(&self.bytes[offset as usize..]).expect("from_bytes decoded the entry")
    }
}

fn concerns_membership(entry: &Entry) -> bool {
    let Entry::Account(transaction) = entry else { return true };
    matches!(transaction.body.operation, Operation::Bond(_) | Operation::SubmitEvidence(_))
}

impl Default for Batch {
    fn default() -> Self {
        Self::from_entries(&[])
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Batch {}

impl fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter_entries()).finish()
    }
}

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(<&[u8]>::deserialize(deserializer)?).map_err(Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;

    #[test]
    fn ids_from_the_encoding_equal_those_of_the_decoded_entries() {
        let operation = Operation::Transfer { recipient: AccountId(2), amount: Amount(3) };
        let body = TransactionBody::new(AccountId(1), Height(9), 0, Amount(1), operation);
        let cosigners = [2, 3].map(|id| Cosigner::Account(AccountId(id))).into();
        let group = AtomicGroup { cosigners, payer_index: 1, operations: Vec::new() };
        let extensions = vec![TransactionExtension::Group(group.into())];
        let entries = [
            TransactionBody { max_fee: None, ..body.clone() },
            TransactionBody { extensions, ..body.clone() },
            body,
        ]
        .map(|body| Entry::Account(Transaction::new(body, Ed25519Signature([7; 64]))));
        let chain_id = ChainId([5; 32]);
        let expected_ids = entries.each_ref().map(|entry| entry.compute_id(&chain_id));
        assert_eq!(Batch::from_entries(&entries).get_entry_ids(&chain_id), expected_ids);
    }

    #[test]
    fn refuses_an_integer_that_is_longer_than_necessary() {
        let operation = Operation::Transfer { recipient: AccountId(2), amount: Amount(3) };
        let body = TransactionBody::new(AccountId(1), Height(9), 0, Amount(1), operation);
        let entry = Entry::Account(Transaction::new(body, Ed25519Signature([0; 64])));
        let batch = Batch::from_entries(&[entry]);
        // Every byte before the signature is one integer, and the first is the number of entries.
        for offset in 0..batch.as_bytes().len() - 64 {
            let mut bytes = batch.as_bytes().to_vec();
            bytes[offset] |= 0x80;
            bytes.insert(offset + 1, 0);
            assert!(Batch::from_bytes(&bytes).is_err(), "offset {offset}");
        }
    }
}
