//! The signatures that were recently found valid. Retries put copies of a transaction into several
//! lanes, and a producer checks an entry before it verifies its own batch.

use foldhash::{HashMap, HashMapExt};
use parking_lot::Mutex;

use super::challenge::{Challenge, hash_challenges, split_signature};
use super::{SignedMessage, is_reference_verifier_selected, search_invalid, verify_hashed_batch};

/// The slots take 2 MiB. At 3,000 signatures a second, nine of ten are still there after a second.
const SLOT_COUNT: usize = 1 << 15;

/// Half of a signature's challenge, which covers its key, its message and its nonce, and all of its
/// response. Equal fingerprints thus have equal verdicts, unless 256 bits of SHA-512 collide.
type Fingerprint = [u128; 4];

/// A signature that awaits its verdict.
#[derive(Clone, Copy)]
struct Candidate {
    fingerprint: Fingerprint,
    /// Further bits of the challenge.
    hash: usize,
}

impl Candidate {
    fn new(message: &SignedMessage<'_>, challenge: &Challenge) -> Self {
        let ([_, response], (words, _)) = (split_signature(message), challenge.as_chunks());
        let (response_words, _) = response.as_chunks();
        let fingerprint = [words[0], words[1], response_words[0], response_words[1]];
        let hash = u128::from_le_bytes(words[2]) as usize;
        Self { fingerprint: fingerprint.map(u128::from_le_bytes), hash }
    }
}

/// Verifies each signature once while it stays in a table of fixed size. No verdict depends on the
/// table's content.
pub struct SignatureCache {
    /// A new signature replaces the one in its slot.
    slots: Mutex<Vec<Fingerprint>>,
}

impl Default for SignatureCache {
    fn default() -> Self {
        Self { slots: Mutex::new(vec![[0; 4]; SLOT_COUNT]) }
    }
}

impl SignatureCache {
    /// Performs [`verify_batch`](super::verify_batch).
    #[must_use]
    pub fn verify_batch(&self, messages: &[SignedMessage<'_>]) -> bool {
        if is_reference_verifier_selected() {
            return super::verify_batch(messages);
        }
        self.verify_new_signatures(messages, verify_hashed_batch)
    }

    /// Performs [`find_invalid`](super::find_invalid).
    pub fn find_invalid(&self, messages: &[SignedMessage<'_>]) -> Vec<usize> {
        if self.verify_batch(messages) { Vec::new() } else { search_invalid(messages) }
    }

    /// Passes one copy of each unknown signature to `verify_batch`, and records them if that succeeds.
    fn verify_new_signatures(
        &self,
        messages: &[SignedMessage<'_>],
        verify_batch: impl FnOnce(&[SignedMessage<'_>], &[Challenge]) -> bool,
    ) -> bool {
        let mut challenges = hash_challenges(messages);
        let get_candidate = |index: usize| Candidate::new(&messages[index], &challenges[index]);
        let slots = self.slots.lock();
        let mut indices = Vec::from_iter(0..messages.len());
        indices.retain(|&index| {
            let Candidate { fingerprint, hash } = get_candidate(index);
            slots[hash % SLOT_COUNT] != fingerprint
        });
        drop(slots);
        let mut first_indices = HashMap::with_capacity(indices.len());
        indices.retain(|&index| {
            let Candidate { fingerprint, hash } = get_candidate(index);
            let first_index = *first_indices.entry(hash).or_insert(index);
            first_index == index || get_candidate(first_index).fingerprint != fingerprint
        });

        let messages = Vec::from_iter(indices.iter().map(|&index| messages[index]));
        for (new_index, &index) in indices.iter().enumerate() {
            challenges[new_index] = challenges[index];
        }
        challenges.truncate(indices.len());
        let is_valid = verify_batch(&messages, &challenges);
        if is_valid {
            let mut slots = self.slots.lock();
            for (message, challenge) in messages.iter().zip(&challenges) {
                let Candidate { fingerprint, hash } = Candidate::new(message, challenge);
                slots[hash % SLOT_COUNT] = fingerprint;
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
        let is_valid =
            cache.verify_new_signatures(&Vec::from_iter(messages), |messages, hashes| {
                verified_count = messages.len();
                verify_hashed_batch(messages, hashes)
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
