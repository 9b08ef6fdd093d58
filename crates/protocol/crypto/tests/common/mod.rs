//! Fixtures shared by the integration tests.
#![allow(dead_code, reason = "each test binary uses a subset")]

use bls12_381::hash_to_curve::{ExpandMsgXmd, HashToCurve};
use bls12_381::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar, pairing};
use dervanta_crypto::bls::SecretKey;
use dervanta_crypto::dkg::{
    CombinedDealing, Complaint, ComplaintVerdict, Dealing, DecodedDealing, DecryptionKey,
    DkgParameters, EncryptionKey, sum_polynomials,
};
use dervanta_crypto::threshold::PublicPolynomial;
use dervanta_crypto::{BlsPublicKey, BlsSignature, hash_parts};

pub const MESSAGE: &[u8] = b"message";

pub fn derive_seed(purpose: &str, index: u16) -> [u8; 32] {
    hash_parts(purpose, &[&index.to_be_bytes()]).0
}

/// Verifies with the `bls12_381` crate, which shares no code with `blst`.
pub fn verify_independently(key: &BlsPublicKey, message: &[u8], signature: &BlsSignature) -> bool {
    let dst = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
    let point = <G1Projective as HashToCurve<ExpandMsgXmd<sha2_v10::Sha256>>>::hash_to_curve(
        [message],
        dst,
    );
    pairing(&point.into(), &G2Affine::from_compressed(&key.0).unwrap())
        == pairing(&G1Affine::from_compressed(&signature.0).unwrap(), &G2Affine::generator())
}

pub fn decode_g2(key: &BlsPublicKey) -> G2Projective {
    G2Affine::from_compressed_unchecked(&key.0).unwrap().into()
}

pub fn encode_g2(point: G2Projective) -> BlsPublicKey {
    BlsPublicKey(G2Affine::from(point).to_compressed())
}

/// Returns the first curve point whose compressed form has a small non-zero x coordinate.
pub fn find_curve_point<const N: usize, P>(decode: impl Fn(&[u8; N]) -> Option<P>) -> P {
    let mut encodings = (1..=u8::MAX).map(|x_coordinate| {
        let mut bytes = [0; N];
        (bytes[0], bytes[N - 1]) = (0x80, x_coordinate);
        bytes
    });
    encodings.find_map(|bytes| decode(&bytes)).unwrap()
}

/// Returns a point other than the identity whose G2 component is the identity.
pub fn create_g2_torsion() -> G2Projective {
    let point: G2Affine =
        find_curve_point(|bytes| G2Affine::from_compressed_unchecked(bytes).into());
    let torsion = point * -Scalar::one() + point;
    assert!(!bool::from(torsion.is_identity()));
    torsion
}

/// The members of one DKG.
pub struct TestGroup {
    pub parameters: DkgParameters,
    pub decryption_keys: Vec<DecryptionKey>,
    pub encryption_keys: Vec<EncryptionKey>,
}

/// The result of a DKG.
pub struct GroupKeys {
    pub combined: CombinedDealing,
    pub polynomial: PublicPolynomial,
    pub shares: Vec<SecretKey>,
}

impl TestGroup {
    pub fn new(member_count: u16, threshold: u16) -> Self {
        let decryption_keys: Vec<_> = (0..member_count)
            .map(|index| DecryptionKey::from_seed(&derive_seed("member", index)))
            .collect();
        Self {
            parameters: DkgParameters { context: hash_parts("test", &[]), member_count, threshold },
            encryption_keys: decryption_keys
                .iter()
                .map(DecryptionKey::get_encryption_key)
                .collect(),
            decryption_keys,
        }
    }

    pub fn create_dealing(&self, dealer_index: u16) -> Dealing {
        let seed = derive_seed("dealer", dealer_index);
        Dealing::create(&self.parameters, dealer_index, &self.encryption_keys, &seed).unwrap()
    }

    pub fn create_dealings(&self, dealer_count: u16) -> Vec<Dealing> {
        (0..dealer_count).map(|index| self.create_dealing(index)).collect()
    }

    /// Decodes `dealings`, whose positions are their dealer indices.
    pub fn decode_dealings(&self, dealings: &[Dealing]) -> Vec<DecodedDealing> {
        (0..)
            .zip(dealings)
            .map(|(index, dealing)| {
                DecodedDealing::decode(&self.parameters, index, dealing).unwrap()
            })
            .collect()
    }

    pub fn combine_dealings(&self, dealings: &[Dealing]) -> GroupKeys {
        let combined = CombinedDealing::combine(&self.parameters, (0..).zip(dealings)).unwrap();
        let shares = (0..)
            .zip(&self.decryption_keys)
            .map(|(index, key)| {
                combined.recover_share(&self.parameters.context, index, key).unwrap()
            })
            .collect();
        let polynomial = sum_polynomials(&self.decode_dealings(dealings)).unwrap();
        GroupKeys { combined, polynomial, shares }
    }

    /// Creates a complaint against dealer 0.
    pub fn create_complaint(&self, dealing: &Dealing, member_index: u16) -> Complaint {
        let key = &self.decryption_keys[usize::from(member_index)];
        Complaint::create(&self.parameters, 0, dealing, member_index, key).unwrap()
    }

    pub fn evaluate_complaint(
        &self,
        complaint: &Complaint,
        dealing: &Dealing,
        member_index: u16,
    ) -> ComplaintVerdict {
        let member_key = &self.encryption_keys[usize::from(member_index)];
        complaint.judge(&self.parameters, dealing, member_index, member_key)
    }
}

impl GroupKeys {
    pub fn sign_shares(&self, indices: impl IntoIterator<Item = u16>) -> Vec<(u16, BlsSignature)> {
        let sign_share = |index| (index, self.shares[usize::from(index)].sign(MESSAGE));
        indices.into_iter().map(sign_share).collect()
    }
}
