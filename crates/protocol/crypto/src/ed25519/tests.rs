//! Differential tests of the single and batch verification of both libraries.
//!
//! `commonware` runs its portable backend on a CPU without AVX-512 IFMA, so an upgrade must be
//! tested on a CPU that has it.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use sha2::{Digest, Sha512};

use super::*;

const NAMESPACE: &[u8] = b"test";
const PAYLOAD: &[u8] = b"payload";

type Entry = (Ed25519PublicKey, Ed25519Signature);

fn create_entry(index: u8) -> Entry {
    let key = SigningKey::from_seed(&[index; 32]);
    (key.get_public_key(), key.sign(NAMESPACE, PAYLOAD))
}

fn build_message((public_key, signature): &Entry) -> SignedMessage<'_> {
    SignedMessage { public_key, namespace: NAMESPACE, payload: PAYLOAD, signature }
}

fn build_signature(nonce_point: [u8; 32], response: [u8; 32]) -> Ed25519Signature {
    Ed25519Signature([nonce_point, response].as_flattened().try_into().unwrap())
}

/// Checks every verifier on `entry`, alone and among enough valid entries to fill vector lanes.
fn assert_verifiers_agree(entry: Entry, expected: bool) {
    assert_eq!(build_message(&entry).verify_with_zebra(), expected, "{entry:?}");
    assert_eq!(build_message(&entry).verify_with_commonware(), expected, "{entry:?}");
    for valid_count in [0, 17] {
        let mut entries: Vec<_> = (0..valid_count).map(create_entry).collect();
        entries.insert(entries.len() / 2, entry);
        let messages: Vec<_> = entries.iter().map(build_message).collect();
        assert_batch_verdict(&messages, expected);
    }
}

fn assert_batch_verdict(messages: &[SignedMessage<'_>], expected: bool) {
    assert_eq!(verify_batch_with_zebra(messages), expected, "{messages:?}");
    assert_eq!(verify_batch_with_commonware(messages), expected, "{messages:?}");
}

/// Returns the 8 canonical and 6 non-canonical encodings of the points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    // The field modulus `p = 2^255 - 19` and `p + 1` also encode y = 0 and y = 1.
    for low_byte in [0xed, 0xee] {
        encodings.push(std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff }));
    }
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.sort_unstable();
    encodings.dedup();
    assert_eq!(encodings.len(), 14);
    encodings
}

fn find_non_point() -> [u8; 32] {
    let mut candidates = (0..=u8::MAX).map(|byte| [byte; 32]);
    candidates.find(|bytes| CompressedEdwardsY(*bytes).decompress().is_none()).unwrap()
}

/// The key of RFC 8032, section 7.1, test 1.
#[test]
fn derives_rfc_8032_public_key() {
    let seed = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
    let key = SigningKey::from_seed(&crate::serde_array::parse_hex(seed).unwrap());
    let expected = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
    assert_eq!(key.get_public_key().to_string(), expected);
    assert_eq!(format!("{key:?}"), format!("SigningKey {{ public_key: {expected}, .. }}"));
}

#[test]
fn accepts_all_196_small_order_cases_of_zip_215() {
    for public_key in list_small_order_encodings() {
        for nonce_point in list_small_order_encodings() {
            let signature = build_signature(nonce_point, [0; 32]);
            assert_verifiers_agree((Ed25519PublicKey(public_key), signature), true);
        }
    }
}

#[test]
fn accepts_mixed_order_key_and_nonce() {
    let (secret, nonce) = (Scalar::from(12_345u64), Scalar::from(67_890u64));
    for key_torsion in EIGHT_TORSION {
        for nonce_torsion in EIGHT_TORSION {
            let public_key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let nonce_point = (EdwardsPoint::mul_base(&nonce) + nonce_torsion).compress().0;
            let input =
                [&nonce_point, &public_key, &frame_message(NAMESPACE, PAYLOAD)[..]].concat();
            let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(input).into());
            let signature = build_signature(nonce_point, (nonce + challenge * secret).to_bytes());
            assert_verifiers_agree((Ed25519PublicKey(public_key), signature), true);
        }
    }
}

#[test]
fn rejects_response_plus_group_order() {
    let (public_key, mut signature) = create_entry(200);
    // The group order is `(-1 mod order) + 1`, so the initial carry is 1.
    let mut carry = 1;
    for (byte, addend) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    assert_verifiers_agree((public_key, signature), false);
}

/// A sum without a separate coefficient for each signature would accept these.
#[test]
fn rejects_errors_that_cancel_each_other() {
    let mut entries: Vec<_> = (0..200).map(create_entry).collect();
    for (index, error) in [(3, Scalar::ONE), (4, -Scalar::ONE)] {
        let response = entries[index].1.0.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
    }
    let messages: Vec<_> = entries.iter().map(build_message).collect();
    assert_batch_verdict(&messages[..8], false);
    assert_batch_verdict(&messages, false);
    assert_batch_verdict(&messages[5..], true);
}

#[test]
fn rejects_key_or_nonce_that_is_not_a_point() {
    let (non_point, identity) = (find_non_point(), EIGHT_TORSION[0].compress().0);
    for (public_key, nonce_point) in [(non_point, identity), (identity, non_point)] {
        let signature = build_signature(nonce_point, [0; 32]);
        assert_verifiers_agree((Ed25519PublicKey(public_key), signature), false);
    }
}

#[test]
fn detects_weak_keys() {
    for encoding in list_small_order_encodings().into_iter().chain([find_non_point()]) {
        assert!(is_weak_key(&Ed25519PublicKey(encoding)), "{encoding:?}");
    }
    assert!(!is_weak_key(&create_entry(1).0));
}

#[test]
fn frames_namespaces_of_every_varint_length() {
    let key = SigningKey::from_seed(&[1; 32]);
    let public_key = &key.get_public_key();
    for namespace_length in [0, 1, 127, 128, 300, 16_384] {
        let namespace = &vec![7; namespace_length];
        let signature = &key.sign(namespace, PAYLOAD);
        let message = SignedMessage { public_key, namespace, payload: PAYLOAD, signature };
        assert!(message.verify_with_commonware(), "length {namespace_length}");
        assert_batch_verdict(&[message], true);
    }
    assert!(!verify_signature(public_key, b"a", b"bc", &key.sign(b"ab", b"c")));
}

#[test]
fn finds_exactly_the_invalid_indices() {
    assert!(verify_batch(&[]));
    let cache = SignatureCache::default();
    let valid_entries: Vec<_> = (0..=u8::MAX).map(create_entry).collect();
    for expected in [vec![], vec![0], vec![255], vec![63, 64, 200], (0..256).collect()] {
        let mut entries = valid_entries.clone();
        expected.iter().for_each(|&index| entries[index].1.0[40] ^= 1);
        let messages: Vec<_> = entries.iter().map(build_message).collect();
        assert_eq!(verify_batch(&messages), expected.is_empty());
        assert_eq!(find_invalid(&messages), expected);
        assert_eq!(cache.find_invalid(&messages), expected);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn rejects_any_flipped_bit(key_index: u8, bit_index in 0usize..96 * 8) {
        let (mut public_key, mut signature) = create_entry(key_index);
        let byte = public_key.0.iter_mut().chain(&mut signature.0).nth(bit_index / 8).unwrap();
        *byte ^= 1 << (bit_index % 8);
        assert_verifiers_agree((public_key, signature), false);
    }
}
