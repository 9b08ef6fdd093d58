//! The hash that binds a signature to its key and its message.

use commonware_cryptography::{Hasher, Sha512};
use commonware_parallel::Sequential;

use super::{SignedMessage, append_framed_message};

/// Number of challenges that are hashed in one call.
const CHUNK_LENGTH: usize = 64;

/// `SHA-512(R || A || signed bytes)` of a signature `(R, s)` under the key `A`.
pub(super) type Challenge = [u8; 64];

/// Returns the encodings of `R` and `s`.
pub(super) fn split_signature(message: &SignedMessage<'_>) -> [[u8; 32]; 2] {
    let (halves, _) = message.signature.0.as_chunks();
    [halves[0], halves[1]]
}

/// Returns the challenge of each of `messages`.
pub(super) fn hash_challenges(messages: &[SignedMessage<'_>]) -> Vec<Challenge> {
    let (mut challenges, mut buffer) = (Vec::with_capacity(messages.len()), Vec::new());
    for messages in messages.chunks(CHUNK_LENGTH) {
        buffer.clear();
        let mut offsets = [0; CHUNK_LENGTH + 1];
        for (message, end) in messages.iter().zip(&mut offsets[1..]) {
            buffer.extend_from_slice(&split_signature(message)[0]);
            buffer.extend_from_slice(&message.public_key.0);
            append_framed_message(message.namespace, message.payload, &mut buffer);
            *end = buffer.len();
        }
        let ranges = offsets[..=messages.len()].windows(2);
        let inputs = Vec::from_iter(ranges.map(|range| &buffer[range[0]..range[1]]));
        challenges.extend(Sha512::hash_many(&inputs, &Sequential).iter().map(|digest| digest.0));
    }
    challenges
}
