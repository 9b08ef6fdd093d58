//! SHA-256, the only hash function in the protocol.

use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

crate::define_byte_array!(
    /// A SHA-256 digest.
    Hash,
    32
);

impl Hash {
    /// The all-zero value, which stands for an empty structure.
    pub const ZERO: Self = Self([0; 32]);
}

/// Returns the SHA-256 digest of the concatenation of `parts`, with no domain separation.
pub fn hash_bytes(parts: &[&[u8]]) -> Hash {
    finish_hash(Sha256::new(), parts)
}

/// Returns the SHA-256 digest of each of `messages`.
///
/// With AVX-512, 16 adjacent messages of one length are hashed together, in 40% of the time.
pub(crate) fn hash_messages(messages: &[impl AsRef<[u8]> + Sync]) -> impl Iterator<Item = Hash> {
    use commonware_cryptography::{Hasher, Sha256};
    let digests = Sha256::hash_many(messages, &commonware_parallel::Sequential);
    digests.into_iter().map(|digest| Hash(digest.0))
}

/// Returns `SHA-256(length of domain as u8 || domain || parts...)`.
///
/// The parts are not delimited, so at most one of them may vary in length within a domain.
pub fn hash_parts(domain: &str, parts: &[&[u8]]) -> Hash {
    let domain_length = u8::try_from(domain.len()).expect("domain is at most 255 bytes");
    finish_hash(Sha256::new().chain_update([domain_length]).chain_update(domain), parts)
}

/// Expands [`hash_parts`] to 64 bytes, which reduce to a 255-bit scalar with negligible bias.
pub(crate) fn hash_wide(domain: &str, parts: &[&[u8]]) -> Zeroizing<[u8; 64]> {
    let digest = Zeroizing::new(hash_parts(domain, parts).0);
    let mut output = Zeroizing::new([0; 64]);
    for (counter, half) in (0..).zip(output.chunks_mut(32)) {
        half.copy_from_slice(&hash_parts("dervanta/expand", &[&*digest, &[counter]]).0);
    }
    output
}

fn finish_hash(mut hasher: Sha256, parts: &[&[u8]]) -> Hash {
    for part in parts {
        hasher.update(part);
    }
    Hash(hasher.finalize().into())
}
