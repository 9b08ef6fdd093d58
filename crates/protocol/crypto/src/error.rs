//! The error type of key decoding and signature recovery.

use crate::BlsPublicKey;

/// Reason that a key, a polynomial or a set of signature shares is unusable.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    /// The bytes are not a curve point, or the point is the identity or outside G2.
    #[error("public_key {public_key} is not a valid BLS12-381 G2 point")]
    InvalidPublicKey {
        /// The rejected encoding.
        public_key: BlsPublicKey,
    },
    /// A signature share is not a curve point.
    #[error("signature share of member_index {member_index} is not a curve point")]
    InvalidShareEncoding {
        /// The member that the share is attributed to.
        member_index: u16,
    },
    /// Too few members supplied a share.
    #[error("distinct_share_count {distinct_share_count} is below threshold {threshold}")]
    InsufficientShares {
        /// Number of distinct member indices among the shares.
        distinct_share_count: usize,
        /// Number of shares that recovery requires.
        threshold: usize,
    },
    /// The threshold, which is also the number of polynomial coefficients, is zero.
    #[error("threshold is 0, expected at least 1")]
    ZeroThreshold,
}
