//! Non-interactive proofs that one known secret is the discrete logarithm in each of a list of
//! `(base, multiple)` pairs. One pair gives a Schnorr proof, and two give a DLEQ proof.

use blstrs::G2Projective;
use curve25519_dalek::RistrettoPoint;
use ff::PrimeField;
use group::{Group, GroupEncoding};
use zeroize::{Zeroize, Zeroizing};

use crate::curve::hash_to_scalar;
use crate::hash::hash_wide;
use crate::{Hash, hash_parts};

crate::define_byte_array!(
    /// A proof of knowledge: a challenge and a response, each a 32-byte little-endian scalar.
    Proof,
    64
);

/// A prime-order group in which proofs are made.
pub(super) trait ProofGroup:
    Group<Scalar: PrimeField<Repr = [u8; 32]> + Zeroize> + GroupEncoding
{
    /// Derives a uniform scalar from `parts`.
    fn derive_scalar(domain: &str, parts: &[&[u8]]) -> Self::Scalar;
}

impl ProofGroup for G2Projective {
    fn derive_scalar(domain: &str, parts: &[&[u8]]) -> Self::Scalar {
        hash_to_scalar(domain, parts)
    }
}

impl ProofGroup for RistrettoPoint {
    fn derive_scalar(domain: &str, parts: &[&[u8]]) -> Self::Scalar {
        Self::Scalar::from_bytes_mod_order_wide(&hash_wide(domain, parts))
    }
}

/// The claim that the prover knows one `secret` with `base * secret == multiple` in every pair.
pub(super) struct Statement<G, const PAIR_COUNT: usize> {
    pairs: [(G, G); PAIR_COUNT],
    digest: Hash,
}

impl<G: ProofGroup, const PAIR_COUNT: usize> Statement<G, PAIR_COUNT> {
    /// Creates a statement whose proofs are valid only for this `domain` and `context`.
    pub(super) fn new(domain: &str, context: &Hash, pairs: [(G, G); PAIR_COUNT]) -> Self {
        let points = encode_points(pairs.into_iter().flat_map(<[G; 2]>::from));
        Self { pairs, digest: hash_parts(domain, &[&context.0, &points]) }
    }

    /// Proves the statement. The nonce depends on the whole statement, so it is never reused with
    /// a different challenge.
    pub(super) fn create_proof(&self, secret: &G::Scalar) -> Proof {
        let nonce_parts: [&[u8]; 2] = [&*Zeroizing::new(secret.to_repr()), &self.digest.0];
        let nonce = Zeroizing::new(G::derive_scalar("dervanta/dkg/nonce", &nonce_parts));
        let challenge = self.derive_challenge(self.pairs.map(|(base, _)| base * *nonce));
        let response = *nonce + challenge * secret;
        let mut proof = Proof([0; 64]);
        proof.0.copy_from_slice([challenge.to_repr(), response.to_repr()].as_flattened());
        proof
    }

    pub(super) fn verify_proof(&self, proof: &Proof) -> bool {
        let decode_scalar =
            |index: usize| G::Scalar::from_repr(proof.0.as_chunks().0[index]).into_option();
        let (Some(challenge), Some(response)) = (decode_scalar(0), decode_scalar(1)) else {
            return false;
        };
        let commitments = self.pairs.map(|(base, multiple)| base * response - multiple * challenge);
        self.derive_challenge(commitments) == challenge
    }

    fn derive_challenge(&self, commitments: [G; PAIR_COUNT]) -> G::Scalar {
        G::derive_scalar("dervanta/dkg/challenge", &[&self.digest.0, &encode_points(commitments)])
    }
}

fn encode_points<G: GroupEncoding>(points: impl IntoIterator<Item = G>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for point in points {
        bytes.extend_from_slice(point.to_bytes().as_ref());
    }
    bytes
}
