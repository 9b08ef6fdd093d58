//! SHA-256, the only hash function in the protocol.

use sha2::{Digest, Sha256};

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

/// Returns `SHA-256(length of domain as u8 || domain || parts...)`.
///
/// The parts are not delimited, so at most one of them may vary in length within a domain.
pub fn hash_parts(domain: &str, parts: &[&[u8]]) -> Hash {
    let domain_length = u8::try_from(domain.len()).expect("domain is at most 255 bytes");
    finish_hash(Sha256::new().chain_update([domain_length]).chain_update(domain), parts)
}

fn finish_hash(mut hasher: Sha256, parts: &[&[u8]]) -> Hash {
    for part in parts {
        hasher.update(part);
    }
    Hash(hasher.finalize().into())
}
