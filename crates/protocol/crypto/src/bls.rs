//! BLS signatures and multisignatures on BLS12-381, with signatures in G1 and keys in G2.

mod key_set;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fmt;
use std::iter::Sum;

use blst::blst_fp12;
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use group::{CurveAffine, Group};
use zeroize::ZeroizeOnDrop;

pub use self::key_set::KeySet;
use crate::curve::{
    decompress_g1, decompress_g2, hash_to_scalar, sum_g2, sum_products_g1, sum_weighted_g2,
};
use crate::{BlsPublicKey, BlsSignature, CryptoError, Hash, hash_parts};

/// Hash-to-curve domain separation tag of the basic scheme, which groups sign with.
pub(crate) const SIGNATURE_DST: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/// Hash-to-curve domain separation tag of proofs of possession.
const POSSESSION_DST: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// The messages that a validator signs or verifies in about two heights.
const MAX_CACHED_POINT_COUNT: usize = 12;

thread_local! {
    /// The newest results of [`hash_to_g1`], each with the hash of its arguments.
    static MESSAGE_POINTS: RefCell<VecDeque<(Hash, G1Affine)>> = RefCell::default();
}

/// The ciphersuite of a vote, as the IETF draft on BLS signatures defines them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum VoteScheme {
    /// The suite of votes whose parent block has protocol version 1.
    Basic,
    /// The suite for aggregates of one message under keys with a proof of possession.
    ProofOfPossession,
}

impl VoteScheme {
    /// Returns the suite of the height after a block with `parent_version`. A skip vote names no
    /// block, so the version of the height itself cannot select it.
    pub fn from_parent_version(parent_version: u32) -> Self {
        if parent_version == 1 { Self::Basic } else { Self::ProofOfPossession }
    }

    fn get_dst(self) -> &'static [u8] {
        match self {
            Self::Basic => SIGNATURE_DST,
            Self::ProofOfPossession => b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
        }
    }
}

/// A vote key, or a member's share of a group key.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SecretKey(pub(crate) Scalar);

impl SecretKey {
    /// Derives the key from a secret, uniformly random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(hash_to_scalar("dervanta/bls/secret-key", &[seed]))
    }

    /// Returns the encoded public key.
    pub fn get_public_key(&self) -> BlsPublicKey {
        BlsPublicKey((G2Projective::generator() * self.0).to_compressed())
    }

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> BlsSignature {
        self.sign_with_dst(message, SIGNATURE_DST)
    }

    /// Signs the `message` of a vote.
    pub fn sign_vote(&self, scheme: VoteScheme, message: &[u8]) -> BlsSignature {
        self.sign_with_dst(message, scheme.get_dst())
    }

    /// Signs the public key, which shows that it was not derived from the keys of others.
    pub fn prove_possession(&self) -> BlsSignature {
        self.sign_with_dst(&self.get_public_key().0, POSSESSION_DST)
    }

    fn sign_with_dst(&self, message: &[u8], dst: &[u8]) -> BlsSignature {
        BlsSignature((hash_to_g1(message, dst) * self.0).to_compressed())
    }
}

/// The signature of the sum is the aggregate of the keys' signatures.
impl<'a> Sum<&'a Self> for SecretKey {
    fn sum<I: Iterator<Item = &'a Self>>(keys: I) -> Self {
        Self(keys.map(|key| key.0).sum())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SecretKey").finish_non_exhaustive()
    }
}

/// A decompressed public key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifyingKey(pub(crate) G2Affine);

impl VerifyingKey {
    /// Decodes an untrusted key, which must be an element of G2 other than the identity.
    pub fn decode(public_key: &BlsPublicKey) -> Result<Self, CryptoError> {
        let key = Self::decode_trusted(public_key)?;
        if bool::from(key.0.is_identity() | !key.0.is_torsion_free()) {
            return Err(CryptoError::InvalidPublicKey { public_key: *public_key });
        }
        Ok(key)
    }

    /// Decodes a key that passed [`Self::decode`] before, with no subgroup check.
    pub fn decode_trusted(public_key: &BlsPublicKey) -> Result<Self, CryptoError> {
        decompress_g2(public_key).map(Self)
    }

    /// Returns the sum of no keys, under which no signature is valid.
    pub fn create_empty_sum() -> Self {
        Self(G2Affine::identity())
    }

    /// Adds sums of keys that each passed a proof of possession. Sum `i` counts `2^i` times.
    pub fn sum_with_multiplicities(sums_by_bit: &[Self]) -> Self {
        let add_sum = |total: G2Projective, sum: &Self| total.double() + sum.0;
        Self(sums_by_bit.iter().rfold(G2Projective::identity(), add_sum).into())
    }

    /// Updates a sum of keys that each passed a proof of possession.
    #[must_use]
    pub fn add_and_subtract(&self, added: &[&Self], subtracted: &[&Self]) -> Self {
        let [added, subtracted] =
            [added, subtracted].map(|keys| sum_g2(keys.iter().map(|key| &key.0)));
        Self((added - subtracted + self.0).into())
    }

    /// Returns the compressed form.
    pub fn encode(&self) -> BlsPublicKey {
        BlsPublicKey(self.0.to_compressed())
    }

    /// Returns whether `signature` is in G1 and signs `message` under this key.
    #[must_use]
    pub fn verify(&self, message: &[u8], signature: &BlsSignature) -> bool {
        self.verify_with_dst(message, SIGNATURE_DST, signature)
    }

    /// Returns whether `signature` is the output of [`SecretKey::sign_vote`] for this key.
    #[must_use]
    pub fn verify_vote(
        &self,
        scheme: VoteScheme,
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        self.verify_with_dst(message, scheme.get_dst(), signature)
    }

    /// Returns whether `proof` is the output of [`SecretKey::prove_possession`] for this key.
    #[must_use]
    pub fn verify_possession(&self, proof: &BlsSignature) -> bool {
        self.verify_with_dst(&self.encode().0, POSSESSION_DST, proof)
    }

    /// Returns the claim that [`Self::verify`] checks, unless `signature` is outside G1.
    pub fn decode_claim(&self, message: &[u8], signature: &BlsSignature) -> Option<SignatureClaim> {
        self.decode_claim_with_dst(message, SIGNATURE_DST, signature)
    }

    fn decode_claim_with_dst(
        &self,
        message: &[u8],
        dst: &[u8],
        signature: &BlsSignature,
    ) -> Option<SignatureClaim> {
        let signature = decode_signature(signature)?;
        SignatureClaim::new(self.0, hash_to_g1(message, dst), signature)
    }

    fn verify_with_dst(&self, message: &[u8], dst: &[u8], signature: &BlsSignature) -> bool {
        self.decode_claim_with_dst(message, dst, signature)
            .is_some_and(|claim| claim.verify_alone())
    }

    /// Performs the pairing check for a `signature` in G1.
    pub(crate) fn verify_points(&self, message_point: &G1Affine, signature: &G1Affine) -> bool {
        SignatureClaim::new(self.0, *message_point, *signature)
            .is_some_and(|claim| claim.verify_alone())
    }
}

/// A signature in G1 with its key and message, which lacks only the pairing check.
#[derive(Debug, Clone, Copy)]
pub struct SignatureClaim {
    key: G2Affine,
    message: G1Affine,
    signature: G1Affine,
}

impl SignatureClaim {
    fn new(key: G2Affine, message: G1Affine, signature: G1Affine) -> Option<Self> {
        let has_identity = bool::from(key.is_identity() | signature.is_identity());
        (!has_identity).then_some(Self { key, message, signature })
    }

    fn verify_alone(&self) -> bool {
        verify_pairing_product(&[(self.key, self.message)], self.signature)
    }

    /// Returns whether both claims are valid, with three Miller loops and one final exponentiation.
    ///
    /// `other` has a 128-bit weight that is a hash of both claims, so two invalid signatures cannot
    /// be chosen to cancel.
    #[must_use]
    pub fn verify_with(&self, other: &Self) -> bool {
        let digest = hash_parts("dervanta/bls/claim-weight", &[&self.encode(), &other.encode()]);
        let weight: [u8; 16] = *digest.0.first_chunk().expect("a hash has 32 bytes");
        let [message, signature] = [other.message, other.signature]
            .map(|point| sum_products_g1(std::iter::once((point, weight))));
        let terms = [(self.key, self.message), (other.key, message.into())];
        verify_pairing_product(&terms, (signature + self.signature).into())
    }

    /// Returns whether each of `claims`, which have one message, is valid, with one pairing check.
    /// The weights are 128 bits of a hash of all claims.
    fn verify_each(claims: &[Self]) -> bool {
        let [first, _, ..] = claims else { return claims.iter().all(Self::verify_alone) };
        let bytes = Vec::from_iter(claims.iter().flat_map(Self::encode));
        let weights = Vec::from_iter((0..claims.len() as u64).map(|index| {
            let digest = hash_parts("dervanta/bls/sum-weight", &[&index.to_le_bytes(), &bytes]);
            *digest.0.first_chunk::<16>().expect("a hash has 32 bytes")
        }));
        let terms = || claims.iter().zip(weights.iter().copied());
        let key = sum_weighted_g2(
            terms().map(|(claim, weight)| (claim.key, u128::from_le_bytes(weight))),
        );
        let signature = sum_products_g1(terms().map(|(claim, weight)| (claim.signature, weight)));
        VerifyingKey(key.into()).verify_points(&first.message, &signature.into())
    }

    fn encode(&self) -> Vec<u8> {
        let Self { key, message, signature } = self;
        [&key.to_compressed()[..], &message.to_compressed(), &signature.to_compressed()].concat()
    }
}

/// Returns whether the pairings of the keys and messages in `terms` multiply to that of `signature`.
fn verify_pairing_product(terms: &[(G2Affine, G1Affine)], signature: G1Affine) -> bool {
    let terms = terms.iter().copied().chain([(-G2Affine::generator(), signature)]);
    let (keys, points): (Vec<_>, Vec<_>) =
        terms.map(|(key, point)| (*key.as_ref(), *point.as_ref())).unzip();
    // The default value of `blst_fp12` is one.
    blst_fp12::miller_loop_n(&keys, &points).final_exp() == blst_fp12::default()
}

/// The pairing ignores components outside G1, so without the subgroup check a message would have
/// several valid signatures, and a beacon several values.
pub(crate) fn decode_signature(signature: &BlsSignature) -> Option<G1Affine> {
    decompress_g1(signature).filter(|point| point.is_torsion_free().into())
}

/// A validator signs a vote and then verifies one or more sums of it, so the result is cached.
pub(crate) fn hash_to_g1(message: &[u8], dst: &[u8]) -> G1Affine {
    let key = hash_parts("dervanta/bls/message", &[&dst.len().to_le_bytes(), dst, message]);
    MESSAGE_POINTS.with_borrow_mut(|points| {
        points
            .iter()
            .find(|(held_key, _)| *held_key == key)
            .map(|&(_, point)| point)
            .unwrap_or_else(|| {
                let point = G1Projective::hash_to_curve(message, dst, &[]).into();
                points.truncate(MAX_CACHED_POINT_COUNT - 1);
                points.push_front((key, point));
                point
            })
    })
}

/// Sums signatures or aggregates. Returns `None` if there are none or one is not a curve point.
///
/// The subgroup check happens once, when the result is verified.
pub fn aggregate_signatures<'a>(
    signatures: impl IntoIterator<Item = &'a BlsSignature>,
) -> Option<BlsSignature> {
    let mut points = signatures.into_iter().map(decompress_g1);
    let first_point = G1Projective::from(points.next()??);
    let sum = points.try_fold(first_point, |sum, point| Some(sum + point?))?;
    Some(BlsSignature(sum.to_compressed()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_the_point_of_each_message_and_tag() {
        let inputs = (0..3 * MAX_CACHED_POINT_COUNT as u8).flat_map(|index| [index, index / 2]);
        for message in inputs.map(|index| vec![index % 5; usize::from(index / 5)]) {
            for dst in [SIGNATURE_DST, POSSESSION_DST] {
                let expected = G1Projective::hash_to_curve(&message, dst, &[]);
                assert_eq!(hash_to_g1(&message, dst), expected.into());
            }
        }
    }

    /// Exchanged signatures have the same sum, so an unweighted product would accept them.
    #[test]
    fn verifies_two_claims_together_only_if_each_is_valid() {
        let keys = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
        let signatures = [keys[0].sign(&[0]), keys[1].sign(&[1]), keys[1].sign(&[2])];
        let decode_claim = |key_index: usize, signature_index: usize| {
            let key = VerifyingKey::decode(&keys[key_index].get_public_key()).unwrap();
            key.decode_claim(&[key_index as u8], &signatures[signature_index]).unwrap()
        };
        for indices in (0..9).map(|index| (index / 3, index % 3)) {
            let is_valid = decode_claim(0, indices.0).verify_with(&decode_claim(1, indices.1));
            assert_eq!(is_valid, indices == (0, 1), "indices {indices:?}");
        }
    }

    #[test]
    fn verifies_several_aggregates_together_only_if_each_is_valid() {
        let (scheme, message) = (VoteScheme::ProofOfPossession, b"vote");
        let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed(&[seed; 32]));
        let set = KeySet::decode_trusted(&keys.each_ref().map(SecretKey::get_public_key)).unwrap();
        let signers = [vec![0, 2], vec![1], vec![3]];
        let signatures = signers.each_ref().map(|indices| {
            indices.iter().map(|&index| &keys[index]).sum::<SecretKey>().sign_vote(scheme, message)
        });
        // Every permutation has the same total.
        for order in [[0, 1, 2], [1, 0, 2], [0, 2, 1], [2, 1, 0], [1, 2, 0]] {
            let sums = Vec::from_iter(signers.iter().cloned().zip(order.map(|i| signatures[i])));
            assert_eq!(set.verify_aggregates(scheme, &sums, message), order == [0, 1, 2]);
            assert_eq!(set.verify_aggregates(scheme, &sums[..1], message), order[0] == 0);
        }
    }

    /// The points of RFC 9380, appendix J.9.1, as `x || y`.
    #[test]
    fn hashes_to_rfc_9380_points() {
        let dst = b"QUUX-V01-CS02-with-BLS12381G1_XMD:SHA-256_SSWU_RO_";
        let cases = [
            (
                "",
                "052926add2207b76ca4fa57a8734416c8dc95e24501772c814278700eed6d1e4\
                 e8cf62d9c09db0fac349612b759e79a108ba738453bfed09cb546dbb0783dbb3\
                 a5f1f566ed67bb6be0e8c67e2e81a4cc68ee29813bb7994998f3eae0c9c6a265",
            ),
            (
                "abc",
                "03567bc5ef9c690c2ab2ecdf6a96ef1c139cc0b2f284dca0a9a7943388a49a3a\
                 ee664ba5379a7655d3c68900be2f69030b9c15f3fe6e5cf4211f346271d7b01c\
                 8f3b28be689c8429c85b67af215533311f0b8dfaaa154fa6b88176c229f2885d",
            ),
            (
                "abcdef0123456789",
                "11e0b079dea29a68f0383ee94fed1b940995272407e3bb916bbf268c263ddd57\
                 a6a27200a784cbc248e84f357ce82d9803a87ae2caf14e8ee52e51fa2ed8eefe\
                 80f02457004ba4d486d6aa1f517c0889501dc7413753f9599b099ebcbbd2d709",
            ),
        ];
        for (message, expected) in cases {
            assert_eq!(
                hex::encode(hash_to_g1(message.as_bytes(), dst).to_uncompressed()),
                expected
            );
        }
    }
}
