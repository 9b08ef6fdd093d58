//! Recovery of threshold signatures, with keys from the DKG.

mod common;

use common::*;
use dervanta_crypto::threshold::{PublicPolynomial, find_invalid_shares, recover_signature};
use dervanta_crypto::{BlsSignature, CryptoError, Hash, Sampler};

fn generate_keys(member_count: u16, threshold: u16) -> GroupKeys {
    let group = TestGroup::new(member_count, threshold);
    group.combine_dealings(&group.create_dealings(2))
}

#[test]
fn recovers_one_signature_from_any_201_of_400_shares() {
    let keys = generate_keys(400, 201);
    let shares = keys.sign_shares(0..400);
    let expected = recover_signature(&shares, 201).unwrap();
    assert!(verify_independently(&keys.combined.group_key, MESSAGE, &expected));
    for seed in 0..5 {
        let indices = Sampler::new(Hash([seed; 32])).sample_distinct(400, 201);
        let subset: Vec<_> = indices.iter().map(|&index| shares[index as usize]).collect();
        assert_eq!(recover_signature(&subset, 201), Ok(expected), "seed {seed}");
    }
    assert_ne!(recover_signature(&shares, 200).unwrap(), expected);
    for index in [0, 255, 382, 399] {
        let (member_index, share) = shares[index];
        assert!(keys.polynomial.get_share_key(member_index).verify(MESSAGE, &share));
        let share_keys = keys.polynomial.list_share_keys(usize::from(member_index) + 1);
        assert!(share_keys[usize::from(member_index)].verify(MESSAGE, &share));
        assert!(!keys.polynomial.get_share_key(member_index + 1).verify(MESSAGE, &share));
    }
}

#[test]
fn recovers_at_every_threshold_of_a_small_group() {
    for threshold in 1..=4 {
        let keys = generate_keys(4, threshold);
        let signature =
            recover_signature(&keys.sign_shares([3, 0, 2, 1]), threshold.into()).unwrap();
        assert!(verify_independently(&keys.combined.group_key, MESSAGE, &signature));
    }
}

#[test]
fn counts_a_repeated_member_once() {
    let keys = generate_keys(5, 3);
    let expected = CryptoError::InsufficientShares { distinct_share_count: 2, threshold: 3 };
    assert_eq!(recover_signature(&keys.sign_shares([1, 4, 1]), 3), Err(expected));
    let signature = recover_signature(&keys.sign_shares([1, 1, 4, 4, 0]), 3).unwrap();
    assert!(verify_independently(&keys.combined.group_key, MESSAGE, &signature));
}

#[test]
fn invalid_share_yields_an_invalid_signature_or_an_error() {
    let keys = generate_keys(5, 3);
    let mut shares = keys.sign_shares(0..3);
    shares[2].0 = u16::MAX;
    let signature = recover_signature(&shares, 3).unwrap();
    assert!(!verify_independently(&keys.combined.group_key, MESSAGE, &signature));
    shares[1].1 = BlsSignature([0; 48]);
    let expected = CryptoError::InvalidShareEncoding { member_index: 1 };
    assert_eq!(recover_signature(&shares, 3), Err(expected));
    assert_eq!(recover_signature(&shares, 0), Err(CryptoError::ZeroThreshold));
}

#[test]
fn polynomial_round_trips_through_its_encoding() {
    let GroupKeys { polynomial, combined, .. } = generate_keys(5, 3);
    assert_eq!(polynomial.get_group_key(), combined.group_key);
    assert_eq!(PublicPolynomial::decode_trusted(&polynomial.encode()), Ok(polynomial));
    assert_eq!(PublicPolynomial::decode_trusted(&[]), Err(CryptoError::ZeroThreshold));
}

#[test]
fn finds_malformed_shares_and_invalid_shares_whose_sum_is_valid() {
    let keys = generate_keys(40, 21);
    let (share_keys, mut shares) = (keys.polynomial.list_share_keys(40), keys.sign_shares(0..40));
    assert!(find_invalid_shares(&share_keys, MESSAGE, &shares).is_empty());
    (shares[20].1, shares[21].1) = (shares[21].1, shares[20].1);
    shares[3].1 = BlsSignature([1; 48]);
    assert_eq!(find_invalid_shares(&share_keys, MESSAGE, &shares), [3, 20, 21]);
}
