//! Compares every instruction set of this processor with `curve25519-dalek`.

#![cfg(target_arch = "x86_64")]

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use dervanta_edwards::{InstructionSet, Term, Window};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn iter_configurations() -> impl Iterator<Item = (InstructionSet, Window)> {
    InstructionSet::iter_available().flat_map(|set| [(set, Window::Narrow), (set, Window::Wide)])
}

fn decompress_point(encoding: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(encoding).decompress()
}

/// Returns a random point of the whole curve, which rarely has prime order.
fn sample_point(rng: &mut ChaCha8Rng) -> [u8; 32] {
    std::iter::repeat_with(|| rng.random())
        .find(|&bytes| decompress_point(bytes).is_some())
        .unwrap()
}

/// Returns a term whose value is `point`.
fn create_single_term(point: [u8; 32], window: Window) -> Term {
    let (biased_coefficient, key_scalar) = (window.get_bias(), Scalar::ONE.to_bytes());
    Term { nonce_point: point, biased_coefficient, public_key: point, key_scalar }
}

/// Appends the term that makes the sum of `terms` equal to `expected_sum`.
fn complete_sum(terms: &mut Vec<Term>, window: Window, expected_sum: EdwardsPoint) {
    let values = terms.iter().map(|term| {
        let coefficient = Scalar::from(term.biased_coefficient) - Scalar::from(window.get_bias());
        coefficient * decompress_point(term.nonce_point).unwrap()
            + Scalar::from_bytes_mod_order(term.key_scalar)
                * decompress_point(term.public_key).unwrap()
    });
    let remainder = expected_sum - values.sum::<EdwardsPoint>();
    terms.push(create_single_term(remainder.compress().0, window));
}

#[test]
fn accepts_exactly_the_sums_of_small_order() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (set, window) in iter_configurations() {
        assert!(set.has_small_order_sum(&[], window));
        for term_count in (1..20).chain([300]) {
            let mut terms = Vec::from_iter((0..term_count).map(|_| Term {
                nonce_point: sample_point(&mut rng),
                biased_coefficient: rng.random(),
                public_key: sample_point(&mut rng),
                key_scalar: Scalar::from_bytes_mod_order(rng.random()).to_bytes(),
            }));
            complete_sum(&mut terms, window, EIGHT_TORSION[term_count % 8]);
            assert!(set.has_small_order_sum(&terms, window), "{set:?} {window:?} {term_count}");

            let index = rng.random_range(0..term_count);
            let mut changed_terms = [(); 4].map(|()| terms.clone());
            changed_terms[0][index].biased_coefficient ^= 1 << rng.random_range(0..128);
            changed_terms[1][index].key_scalar[rng.random_range(0..31)] ^= 1 << (term_count % 8);
            changed_terms[2][index].nonce_point[31] ^= 0x80;
            changed_terms[3][index].public_key[31] ^= 0x80;
            for terms in changed_terms {
                assert!(!set.has_small_order_sum(&terms, window), "{set:?} {window:?} {index}");
            }
        }
    }
}

/// Equal terms fill one bucket with a point, its double and its negation.
#[test]
fn sums_every_digit_and_repeated_points() {
    let point = sample_point(&mut ChaCha8Rng::seed_from_u64(2));
    let negated_point = (-decompress_point(point).unwrap()).compress().0;
    for (set, window) in iter_configurations() {
        for byte in 0..=u8::MAX {
            let (biased_coefficient, mut key_scalar) =
                (u128::from_le_bytes([byte; 16]), [byte; 32]);
            key_scalar[31] &= 0x3f;
            let mut terms = Vec::from([point, negated_point, point, point].map(|point| Term {
                nonce_point: point,
                biased_coefficient,
                public_key: point,
                key_scalar,
            }));
            complete_sum(&mut terms, window, EIGHT_TORSION[0]);
            assert!(set.has_small_order_sum(&terms, window), "{set:?} {window:?} {byte}");
        }
    }
}

/// The edge cases are each `y` near 0 and near `p`, and every `y` of at least `p`, with both signs.
#[test]
fn decodes_the_same_points_as_the_reference() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let mut encodings = Vec::from_iter((0..100).map(|_| rng.random::<[u8; 32]>()));
    encodings.extend(EIGHT_TORSION.map(|point| point.compress().0));
    for (fill_byte, low_bytes) in [(0, 0..=24), (0xff, 0xe0..=0xff)] {
        for (low_byte, sign_bit) in low_bytes.flat_map(|byte| [(byte, 0), (byte, 0x80)]) {
            let mut encoding = [fill_byte; 32];
            (encoding[0], encoding[31]) = (low_byte, fill_byte & 0x7f | sign_bit);
            encodings.push(encoding);
        }
    }
    let (window, identity) = (Window::Narrow, EIGHT_TORSION[0].compress().0);
    for set in InstructionSet::iter_available() {
        for (case_index, &encoding) in encodings.iter().enumerate() {
            let is_point = decompress_point(encoding).is_some();
            // With a scalar of 0, only the decoding can reject a term.
            let (biased_coefficient, key_scalar) = match is_point {
                true => (window.get_bias() + 1, Scalar::ONE.to_bytes()),
                false => (window.get_bias(), [0; 32]),
            };
            for [nonce_point, public_key] in [[encoding, identity], [identity, encoding]] {
                let mut terms = vec![create_single_term(identity, window); case_index % 9];
                terms.push(Term { nonce_point, biased_coefficient, public_key, key_scalar });
                if is_point {
                    complete_sum(&mut terms, window, EIGHT_TORSION[0]);
                }
                assert_eq!(set.has_small_order_sum(&terms, window), is_point, "{encoding:?}");
            }
        }
    }
}
