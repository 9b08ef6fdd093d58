//! The signatures that were recently found valid. Retries put copies of a transaction into several
//! lanes, and a relay checks an entry before a batch brings it again.

use foldhash::{HashSet, HashSetExt};
use parking_lot::Mutex;

use super::{SignedMessage, search_invalid, verify_batch};
use crate::Hash;
use crate::merkle::hash_leaves;

/// The slots take 2 MiB. At 3,000 signatures a second, 19 of 20 are still there after a second.
const SLOT_COUNT: usize = 1 << 16;

/// Returns for each of `messages` a hash of everything that determines its verdict.
fn compute_fingerprints(messages: &[SignedMessage<'_>]) -> Vec<Hash> {
    hash_leaves(messages, |message, buffer| {
        buffer.extend_from_slice(&message.public_key.0);
        buffer.extend_from_slice(&message.signature.0);
        buffer.extend_from_slice(&(message.namespace.len() as u64).to_le_bytes());
        buffer.extend_from_slice(message.namespace);
        buffer.extend_from_slice(message.payload);
    })
}

fn get_slot_index(fingerprint: &Hash) -> usize {
    u32::from_le_bytes(fingerprint.0.as_chunks().0[0]) as usize % SLOT_COUNT
}

/// Verifies each signature once while it stays in a table of fixed size. No verdict depends on the
/// table's content.
#[derive(Default)]
pub struct SignatureCache {
    /// Empty until the first use. A new fingerprint replaces the one in its slot.
    slots: Mutex<Vec<Hash>>,
}

impl SignatureCache {
    /// Performs [`verify_batch`].
    #[must_use]
    pub fn verify_batch(&self, messages: &[SignedMessage<'_>]) -> bool {
        self.verify_new_signatures(messages, verify_batch)
    }

    /// Performs [`find_invalid`](super::find_invalid).
    pub fn find_invalid(&self, messages: &[SignedMessage<'_>]) -> Vec<usize> {
        if self.verify_batch(messages) { Vec::new() } else { search_invalid(messages) }
    }

    /// Passes one copy of each unknown signature to `verify_batch`, and records them if that succeeds.
    fn verify_new_signatures(
        &self,
        messages: &[SignedMessage<'_>],
        verify_batch: impl FnOnce(&[SignedMessage<'_>]) -> bool,
    ) -> bool {
        let mut candidates =
            Vec::from_iter(compute_fingerprints(messages).into_iter().zip(messages));
        let slots = self.slots.lock();
        candidates
            .retain(|(fingerprint, _)| slots.get(get_slot_index(fingerprint)) != Some(fingerprint));
        drop(slots);
        let mut fingerprints = HashSet::with_capacity(candidates.len());
        let new_candidates =
            candidates.iter().filter(|(fingerprint, _)| fingerprints.insert(fingerprint));
        let is_valid = verify_batch(&Vec::from_iter(new_candidates.map(|&(_, &message)| message)));
        if is_valid && !fingerprints.is_empty() {
            let mut slots = self.slots.lock();
            slots.resize(SLOT_COUNT, Hash::ZERO);
            for fingerprint in fingerprints {
                slots[get_slot_index(fingerprint)] = *fingerprint;
            }
        }
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ed25519::SigningKey;
    use crate::{Ed25519PublicKey, Ed25519Signature};

    /// A key, a signature, a namespace and a payload.
    type Entry = [u8; 104];

    fn create_entry(index: u8) -> Entry {
        let key = SigningKey::from_seed(&[index; 32]);
        let signature = key.sign(b"name", b"data");
        [&key.get_public_key().0[..], &signature.0, b"namedata"].concat().try_into().unwrap()
    }

    /// Returns the verdict on `entries`, and the number of signatures that it took to verify.
    fn verify_entries(cache: &SignatureCache, entries: &[Entry]) -> (bool, usize) {
        let signers = Vec::from_iter(entries.iter().map(|entry| {
            let public_key = Ed25519PublicKey(entry[..32].try_into().unwrap());
            (public_key, Ed25519Signature(entry[32..96].try_into().unwrap()))
        }));
        let messages = signers.iter().zip(entries).map(|((public_key, signature), entry)| {
            let (namespace, payload) = entry[96..].split_at(4);
            SignedMessage { public_key, namespace, payload, signature }
        });
        let mut verified_count = 0;
        let is_valid = cache.verify_new_signatures(&Vec::from_iter(messages), |messages| {
            verified_count = messages.len();
            verify_batch(messages)
        });
        (is_valid, verified_count)
    }

    #[test]
    fn verifies_one_copy_of_each_valid_signature() {
        let cache = SignatureCache::default();
        let entries = [0, 1, 0, 2, 3, 1, 4, 5, 6, 7, 8, 9, 10, 11].map(create_entry);
        assert_eq!(verify_entries(&cache, &entries[..8]), (true, 6));
        assert_eq!(verify_entries(&cache, &entries), (true, 6));
        assert_eq!(verify_entries(&cache, &entries), (true, 0));
    }

    #[test]
    fn rejects_a_copy_that_differs_in_any_byte_and_never_records_it() {
        let (cache, entry) = (SignatureCache::default(), create_entry(0));
        assert_eq!(verify_entries(&cache, &[entry]), (true, 1));
        for byte_index in 0..entry.len() {
            let mut forged_entry = entry;
            forged_entry[byte_index] ^= 1;
            for _ in 0..2 {
                assert_eq!(verify_entries(&cache, &[entry, forged_entry]), (false, 1));
            }
            let entries = [entry, forged_entry, entry];
            assert_eq!(verify_entries(&SignatureCache::default(), &entries), (false, 2));
        }
    }
}
