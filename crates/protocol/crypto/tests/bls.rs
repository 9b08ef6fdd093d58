//! BLS signatures, proofs of possession and aggregates.

mod common;

use bls12_381::{G1Affine, G2Projective, Scalar};
use common::*;
use dervanta_crypto::bls::{KeySet, SecretKey, VerifyingKey, VoteScheme, aggregate_signatures};
use dervanta_crypto::{BlsPublicKey, BlsSignature, CryptoError};

const SCHEME: VoteScheme = VoteScheme::ProofOfPossession;

fn create_key(index: u16) -> SecretKey {
    SecretKey::from_seed(&derive_seed("voter", index))
}

fn create_key_set(key_count: u16) -> (KeySet, Vec<BlsSignature>) {
    let keys: Vec<_> = (0..key_count).map(create_key).collect();
    let public_keys: Vec<_> = keys.iter().map(SecretKey::get_public_key).collect();
    let signatures = keys.iter().map(|key| key.sign_vote(SCHEME, MESSAGE)).collect();
    (KeySet::decode_trusted(&public_keys).unwrap(), signatures)
}

#[test]
fn verifies_only_the_signed_message_and_key() {
    let (public_key, signature) = (create_key(0).get_public_key(), create_key(0).sign(MESSAGE));
    let key = VerifyingKey::decode(&public_key).unwrap();
    assert!(key.verify(MESSAGE, &signature));
    assert!(verify_independently(&public_key, MESSAGE, &signature));
    assert!(!key.verify(b"other", &signature));
    assert!(!key.verify(MESSAGE, &create_key(1).sign(MESSAGE)));
    assert!(!key.verify(MESSAGE, &BlsSignature([0xff; 48])));
    assert_eq!(format!("{:?}", create_key(0)), "SecretKey { .. }");
}

/// A second valid encoding of a signature would be a second beacon value.
#[test]
fn rejects_signature_with_torsion_component() {
    let point: G1Affine =
        find_curve_point(|bytes| G1Affine::from_compressed_unchecked(bytes).into());
    let torsion = BlsSignature(G1Affine::from(point * -Scalar::one() + point).to_compressed());
    let signature = create_key(0).sign(MESSAGE);
    let modified_signature = aggregate_signatures([&signature, &torsion]).unwrap();
    let key = VerifyingKey::decode(&create_key(0).get_public_key()).unwrap();
    assert!(!key.verify(MESSAGE, &modified_signature));
}

#[test]
fn rejects_keys_that_are_malformed_or_identity_or_outside_g2() {
    let mixed_order_key = encode_g2(G2Projective::generator() + create_g2_torsion());
    for public_key in [BlsPublicKey([0; 96]), encode_g2(G2Projective::identity()), mixed_order_key]
    {
        let expected = CryptoError::InvalidPublicKey { public_key };
        assert_eq!(VerifyingKey::decode(&public_key), Err(expected));
    }
    let identity_key = VerifyingKey::decode_trusted(&encode_g2(G2Projective::identity())).unwrap();
    assert!(!identity_key.verify(MESSAGE, &BlsSignature(G1Affine::identity().to_compressed())));
}

#[test]
fn separates_possession_proofs_from_signatures() {
    let secret_key = create_key(0);
    let public_key = secret_key.get_public_key();
    let key = VerifyingKey::decode(&public_key).unwrap();
    assert!(key.verify_possession(&secret_key.prove_possession()));
    assert!(!key.verify_possession(&secret_key.sign(&public_key.0)));
    assert!(!key.verify(&public_key.0, &secret_key.prove_possession()));
}

#[test]
fn rogue_key_forges_an_aggregate_but_fails_proof_of_possession() {
    let (honest_key, attacker_key) = (create_key(0), create_key(1));
    let honest_public_key = honest_key.get_public_key();
    let rogue_key =
        encode_g2(decode_g2(&attacker_key.get_public_key()) - decode_g2(&honest_public_key));
    let key_set = KeySet::decode_trusted([&honest_public_key, &rogue_key]).unwrap();
    assert!(key_set.verify_aggregate(
        SCHEME,
        &[0, 1],
        MESSAGE,
        &attacker_key.sign_vote(SCHEME, MESSAGE)
    ));

    let mut negated_proof = honest_key.prove_possession();
    negated_proof.0[0] ^= 0x20;
    let proof_difference =
        aggregate_signatures([&attacker_key.prove_possession(), &negated_proof]).unwrap();
    for proof in [attacker_key.prove_possession(), proof_difference] {
        assert!(!VerifyingKey::decode(&rogue_key).unwrap().verify_possession(&proof));
    }
}

#[test]
fn verifies_aggregate_for_exactly_its_signers() {
    let (key_set, signatures) = create_key_set(100);
    for signer_count in [1, 2, 50, 51, 67, 99, 100] {
        let mut indices: Vec<usize> = (0..signer_count).map(|index| index * 37 % 100).collect();
        indices.sort_unstable();
        let aggregate =
            aggregate_signatures(indices.iter().map(|&index| &signatures[index])).unwrap();
        assert!(
            key_set.verify_aggregate(SCHEME, &indices, MESSAGE, &aggregate),
            "{signer_count} signers"
        );
        assert!(!key_set.verify_aggregate(SCHEME, &indices[1..], MESSAGE, &aggregate));
        assert!(!key_set.verify_aggregate(SCHEME, &indices, b"other", &aggregate));
    }
    assert!(key_set.verify_aggregate(SCHEME, &[7], MESSAGE, &signatures[7]));
    assert!(!key_set.verify_aggregate(SCHEME, &[100], MESSAGE, &signatures[7]));
}

#[test]
fn rejects_repeated_or_unordered_or_out_of_range_signers() {
    let (key_set, signatures) = create_key_set(6);
    for indices in [[0, 0], [1, 0]] {
        let aggregate = aggregate_signatures(indices.map(|index| &signatures[index])).unwrap();
        assert!(!key_set.verify_aggregate(SCHEME, &indices, MESSAGE, &aggregate));
    }
    let aggregate = aggregate_signatures(&signatures).unwrap();
    assert!(!key_set.verify_aggregate(SCHEME, &[0, 1, 2, 3, 4, 5, 6], MESSAGE, &aggregate));
}

#[test]
fn refuses_to_aggregate_empty_or_malformed_input() {
    assert_eq!(aggregate_signatures([]), None);
    assert_eq!(
        aggregate_signatures([&create_key(0).sign_vote(SCHEME, MESSAGE), &BlsSignature([0; 48])]),
        None
    );
}

#[test]
fn signs_votes_with_the_ciphersuite_of_the_parent_version() {
    let key = SecretKey::from_seed(&[1; 32]);
    let public_key = blst::min_sig::PublicKey::from_bytes(&key.get_public_key().0).unwrap();
    for (parent_version, suffix) in [(1, "NUL_"), (2, "POP_"), (3, "POP_")] {
        let vote = key.sign_vote(VoteScheme::from_parent_version(parent_version), MESSAGE);
        let dst = format!("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_{suffix}");
        let signature = blst::min_sig::Signature::from_bytes(&vote.0).unwrap();
        let result = signature.verify(true, MESSAGE, dst.as_bytes(), &[], &public_key, true);
        assert_eq!(result, blst::BLST_ERROR::BLST_SUCCESS, "parent_version {parent_version}");
    }
}
