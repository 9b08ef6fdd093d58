//! Dealings, complaints and their combination.

mod common;

use bls12_381::{G2Projective, Scalar};
use dervanta_crypto::dkg::{
    CombinedDealing, Complaint, ComplaintVerdict, Dealing, DealingBatch, DecodedDealing, DkgError,
    DkgParameters, EncryptedShare, EncryptionKey, sum_polynomials,
};
use dervanta_crypto::{BlsPublicKey, Hash};

use common::*;

fn add_to_share(dealing: &mut Dealing, member_index: usize, offset: Scalar) {
    let share = &mut dealing.encrypted_shares[member_index];
    share.0 = (Scalar::from_bytes(&share.0).unwrap() + offset).to_bytes();
}

fn add_to_commitment(dealing: &mut Dealing, coefficient_index: usize, offset: G2Projective) {
    let commitment = &mut dealing.commitments[coefficient_index];
    *commitment = encode_g2(decode_g2(commitment) + offset);
}

/// Returns the bad dealers of each member, on which the batched and single checks must agree.
fn find_bad_dealers(group: &TestGroup, dealings: &[Dealing]) -> Vec<Vec<u16>> {
    let dealings = group.decode_dealings(dealings);
    let batch = DealingBatch::new(&dealings).unwrap();
    (0..)
        .zip(&group.decryption_keys)
        .map(|(member_index, key)| {
            let bad_dealings = dealings.iter().filter(|item| !item.verify_share(member_index, key));
            let expected: Vec<_> = bad_dealings.map(DecodedDealing::get_dealer_index).collect();
            assert_eq!(batch.find_bad_dealers(member_index, key), expected);
            expected
        })
        .collect()
}

#[test]
fn honest_dealings_give_every_member_its_share() {
    let group = TestGroup::new(7, 4);
    let dealings = group.create_dealings(5);
    assert!(find_bad_dealers(&group, &dealings).iter().all(Vec::is_empty));
    let keys = group.combine_dealings(&dealings);
    for (member_index, share) in (0..).zip(&keys.shares) {
        assert_eq!(keys.polynomial.get_share_key(member_index).encode(), share.get_public_key());
    }
    let reversed_dealings = (0..5).zip(&dealings).rev();
    assert_eq!(CombinedDealing::combine(&group.parameters, reversed_dealings), Ok(keys.combined));
}

#[test]
fn dealing_is_deterministic_and_independent_for_each_input() {
    let TestGroup { parameters, encryption_keys: keys, .. } = TestGroup::new(4, 3);
    let reversed_keys: Vec<_> = keys.iter().copied().rev().collect();
    let dealing = Dealing::create(&parameters, 0, &keys, &[1; 32]).unwrap();
    assert_eq!(Dealing::create(&parameters, 0, &keys, &[1; 32]).as_ref(), Ok(&dealing));
    for other in [
        Dealing::create(&parameters, 0, &keys, &[2; 32]),
        Dealing::create(&parameters, 1, &keys, &[1; 32]),
        Dealing::create(&parameters, 0, &reversed_keys, &[1; 32]),
        Dealing::create(&DkgParameters { context: Hash::ZERO, ..parameters }, 0, &keys, &[1; 32]),
        Dealing::create(&DkgParameters { threshold: 2, ..parameters }, 0, &keys, &[1; 32]),
    ] {
        let other = other.unwrap();
        assert_ne!(other.commitments[0], dealing.commitments[0]);
        assert_ne!(other.ephemeral_key, dealing.ephemeral_key);
    }
}

#[test]
fn refuses_to_deal_with_invalid_key_or_threshold() {
    let TestGroup { parameters, encryption_keys: mut keys, .. } = TestGroup::new(4, 3);
    for threshold in [0, 5] {
        let result =
            Dealing::create(&DkgParameters { threshold, ..parameters }, 0, &keys, &[1; 32]);
        assert_eq!(result, Err(DkgError::ThresholdOutOfRange { threshold, member_count: 4 }));
    }
    for key in [EncryptionKey([0; 32]), EncryptionKey([0xff; 32])] {
        assert!(keys[0].is_valid() && !key.is_valid());
        keys[2] = key;
        let result = Dealing::create(&parameters, 0, &keys, &[1; 32]);
        assert_eq!(result, Err(DkgError::InvalidEncryptionKey { key }));
    }
}

#[test]
fn public_check_rejects_malformed_dealings() {
    let group = TestGroup::new(4, 3);
    let assert_rejected = |modify: fn(&mut Dealing), expected| {
        let mut dealing = group.create_dealing(0);
        modify(&mut dealing);
        assert_ne!(dealing.compute_hash(), group.create_dealing(0).compute_hash());
        assert_eq!(dealing.verify_public(&group.parameters, 0), Err(expected));
    };
    assert_rejected(
        |dealing| dealing.commitments.push(dealing.commitments[1]),
        DkgError::CommitmentCountMismatch { commitment_count: 4, threshold: 3 },
    );
    assert_rejected(
        |dealing| dealing.encrypted_shares.clear(),
        DkgError::ShareCountMismatch { share_count: 0, member_count: 4 },
    );
    assert_rejected(
        |dealing| dealing.encrypted_shares[2] = EncryptedShare([0xff; 32]),
        DkgError::InvalidEncryptedShare { member_index: 2 },
    );
    assert_rejected(
        |dealing| add_to_commitment(dealing, 0, create_g2_torsion()),
        DkgError::InvalidCommitment { coefficient_index: 0 },
    );
    assert_rejected(
        |dealing| add_to_commitment(dealing, 0, G2Projective::generator()),
        DkgError::InvalidConstantTermProof { dealer_index: 0 },
    );
    assert_rejected(
        |dealing| dealing.constant_term_proof.0 = [0xff; 64],
        DkgError::InvalidConstantTermProof { dealer_index: 0 },
    );
    assert_rejected(
        |dealing| dealing.ephemeral_key_proof.0[32] ^= 1,
        DkgError::InvalidEphemeralKeyProof { dealer_index: 0 },
    );
}

#[test]
fn rejects_dealing_replayed_by_another_dealer_or_in_another_group() {
    let group = TestGroup::new(4, 3);
    let dealing = group.create_dealing(0);
    let other_parameters = DkgParameters { context: Hash::ZERO, ..group.parameters };
    for (parameters, dealer_index) in [(group.parameters, 1), (other_parameters, 0)] {
        let expected = DkgError::InvalidConstantTermProof { dealer_index };
        assert_eq!(dealing.verify_public(&parameters, dealer_index), Err(expected));
    }
}

/// A complaint against the copy would reveal the member's share of the original.
#[test]
fn never_reveals_the_secret_for_a_copied_ephemeral_key() {
    let group = TestGroup::new(4, 3);
    let Dealing { ephemeral_key, ephemeral_key_proof, .. } = group.create_dealing(0);
    let copy = Dealing { ephemeral_key, ephemeral_key_proof, ..group.create_dealing(1) };
    let expected = DkgError::InvalidEphemeralKeyProof { dealer_index: 1 };
    assert_eq!(copy.verify_public(&group.parameters, 1), Err(expected.clone()));
    let complaint = Complaint::create(&group.parameters, 1, &copy, 2, &group.decryption_keys[2]);
    assert_eq!(complaint, Err(expected));
}

#[test]
fn upholds_only_the_complaint_of_the_member_with_a_bad_share() {
    let group = TestGroup::new(4, 3);
    let mut dealing = group.create_dealing(0);
    add_to_share(&mut dealing, 2, Scalar::one());
    for member_index in 0..4 {
        let complaint = group.create_complaint(&dealing, member_index);
        let expected = if member_index == 2 {
            ComplaintVerdict::BadDealing
        } else {
            ComplaintVerdict::FalseComplaint
        };
        assert_eq!(group.evaluate_complaint(&complaint, &dealing, member_index), expected);
    }
}

/// An incorrect secret decrypts to an invalid share, so only the proof protects an honest dealer.
#[test]
fn rejects_complaint_with_incorrect_secret() {
    let group = TestGroup::new(4, 3);
    let dealing = group.create_dealing(0);
    let [own, other] = [1, 2].map(|member_index| group.create_complaint(&dealing, member_index));
    let mut malformed = own;
    malformed.shared_secret.0 = [0xff; 32];
    for complaint in [other, Complaint { shared_secret: other.shared_secret, ..own }, malformed] {
        assert_eq!(
            group.evaluate_complaint(&complaint, &dealing, 1),
            ComplaintVerdict::FalseComplaint
        );
    }
}

#[test]
fn rejects_complaint_and_recovery_of_a_non_member() {
    let group = TestGroup::new(4, 3);
    let (dealing, key) = (group.create_dealing(0), &group.decryption_keys[0]);
    let complaint = Complaint::create(&group.parameters, 0, &dealing, 4, key).unwrap();
    let verdict = complaint.judge(&group.parameters, &dealing, 4, &key.get_encryption_key());
    assert_eq!(verdict, ComplaintVerdict::FalseComplaint);
    let combined = group.combine_dealings(&[dealing]).combined;
    let expected = DkgError::MemberIndexOutOfRange { member_index: 4, member_count: 4 };
    assert_eq!(combined.recover_share(&group.parameters.context, 4, key).unwrap_err(), expected);
}

#[test]
fn upholds_complaint_against_a_bad_commitment() {
    let group = TestGroup::new(4, 3);
    for commitment in [BlsPublicKey([0; 96]), encode_g2(G2Projective::generator())] {
        let mut dealing = group.create_dealing(0);
        dealing.commitments[2] = commitment;
        assert_eq!(dealing.verify_public(&group.parameters, 0), Ok(()));
        let complaint = group.create_complaint(&dealing, 3);
        assert_eq!(group.evaluate_complaint(&complaint, &dealing, 3), ComplaintVerdict::BadDealing);
    }
}

/// A check of the plain sum passes here, and the share is lost if either dealer is then excluded.
#[test]
fn batch_detects_errors_that_cancel_in_the_sum() {
    let group = TestGroup::new(4, 3);
    let mut dealings = group.create_dealings(4);
    add_to_share(&mut dealings[1], 2, Scalar::one());
    add_to_share(&mut dealings[3], 2, -Scalar::one());
    let keys = group.combine_dealings(&dealings);
    assert_eq!(keys.polynomial.get_share_key(2).encode(), keys.shares[2].get_public_key());
    assert_eq!(find_bad_dealers(&group, &dealings), [vec![], vec![], vec![1, 3], vec![]]);
}

/// `blst` changes its multi-scalar algorithm at 2 and at 32 points.
#[test]
fn torsion_in_commitments_changes_no_result() {
    let group = TestGroup::new(4, 3);
    for dealer_count in [1, 3, 33] {
        let mut dealings = group.create_dealings(dealer_count);
        let expected = group.combine_dealings(&dealings).polynomial;
        add_to_commitment(&mut dealings[0], 1, create_g2_torsion());
        add_to_share(&mut dealings[0], 3, Scalar::one());
        assert_eq!(find_bad_dealers(&group, &dealings), [vec![], vec![], vec![], vec![0]]);
        assert_eq!(group.combine_dealings(&dealings).polynomial, expected);
        let complaint = group.create_complaint(&dealings[0], 1);
        assert_eq!(
            group.evaluate_complaint(&complaint, &dealings[0], 1),
            ComplaintVerdict::FalseComplaint
        );
    }
}

#[test]
fn refuses_to_combine_empty_or_repeated_or_unrelated_dealings() {
    let group = TestGroup::new(4, 3);
    let dealing = group.create_dealing(0);
    assert_eq!(CombinedDealing::combine(&group.parameters, []), Err(DkgError::NoDealings));
    let result = CombinedDealing::combine(&group.parameters, [(0, &dealing), (0, &dealing)]);
    assert_eq!(result, Err(DkgError::DuplicateDealer { dealer_index: 0 }));

    let other_group = TestGroup::new(4, 2);
    let other_dealings = other_group.decode_dealings(&other_group.create_dealings(2));
    let result = sum_polynomials([&group.decode_dealings(&[dealing])[0], &other_dealings[1]]);
    assert_eq!(result, Err(DkgError::ParametersMismatch { dealer_index: 1 }));
}

#[test]
fn messages_round_trip_through_binary_and_text_formats() {
    let group = TestGroup::new(4, 3);
    let dealing = group.create_dealing(0);
    let complaint = group.create_complaint(&dealing, 1);
    let messages = (dealing.clone(), complaint, group.combine_dealings(&[dealing]).combined);
    let bytes = postcard::to_stdvec(&messages).unwrap();
    assert_eq!(postcard::from_bytes(&bytes), Ok(messages.clone()));
    assert_eq!(messages, serde_json::from_str(&serde_json::to_string(&messages).unwrap()).unwrap());
}
