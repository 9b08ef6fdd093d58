//! Additive hashed ElGamal over Ristretto: `ciphertext = share + mask`.
//!
//! Ciphertexts to one member can therefore be summed without the key.

use std::fmt;

use blstrs::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar as RistrettoScalar};
use zeroize::ZeroizeOnDrop;

use super::DkgError;
use super::proof::ProofGroup;
use crate::Hash;
use crate::curve::hash_to_scalar;

crate::define_byte_array!(
    /// A compressed Ristretto point: a member's long-term key or a dealer's ephemeral key.
    EncryptionKey,
    32
);
crate::define_byte_array!(
    /// A masked share, or a sum of them, as a little-endian BLS12-381 scalar.
    EncryptedShare,
    32
);
crate::define_byte_array!(
    /// The Diffie-Hellman secret of a member and a dealing, as a compressed Ristretto point.
    SharedSecret,
    32
);

impl EncryptionKey {
    /// Returns whether dealers can encrypt to this key. Check it when the key is registered,
    /// because one invalid key makes every dealing for the group fail.
    #[must_use]
    pub fn is_valid(&self) -> bool {
        self.decode_point().is_ok()
    }

    pub(super) fn decode_point(&self) -> Result<RistrettoPoint, DkgError> {
        (CompressedRistretto(self.0).decompress())
            .filter(|point| !point.is_identity())
            .ok_or(DkgError::InvalidEncryptionKey { key: *self })
    }
}

impl EncryptedShare {
    pub(super) fn decode_scalar(&self, member_index: u16) -> Result<Scalar, DkgError> {
        (Scalar::from_bytes_le(&self.0).into_option())
            .ok_or(DkgError::InvalidEncryptedShare { member_index })
    }
}

impl SharedSecret {
    /// Returns the mask of one share. It covers `member_index`, so that members with the same
    /// key have independent masks.
    pub(super) fn derive_mask(&self, dealer_context: &Hash, member_index: u16) -> Scalar {
        let parts: [&[u8]; 3] = [&dealer_context.0, &member_index.to_be_bytes(), &self.0];
        hash_to_scalar("dervanta/dkg/mask", &parts)
    }
}

/// The secret half of an [`EncryptionKey`].
#[derive(Clone, ZeroizeOnDrop)]
pub struct DecryptionKey(pub(super) RistrettoScalar);

impl DecryptionKey {
    /// Derives the key from a secret, uniformly random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(RistrettoPoint::derive_scalar("dervanta/dkg/decryption-key", &[seed]))
    }

    /// Returns the public key.
    pub fn get_encryption_key(&self) -> EncryptionKey {
        EncryptionKey(self.get_public_point().compress().0)
    }

    pub(super) fn get_public_point(&self) -> RistrettoPoint {
        RistrettoPoint::mul_base(&self.0)
    }

    pub(super) fn compute_shared_secret(&self, peer_point: &RistrettoPoint) -> SharedSecret {
        SharedSecret((peer_point * self.0).compress().0)
    }
}

impl fmt::Debug for DecryptionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("DecryptionKey").finish_non_exhaustive()
    }
}
