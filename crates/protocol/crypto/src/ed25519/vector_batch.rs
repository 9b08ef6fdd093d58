//! The batch equation of ZIP-215: `8 (sum(z R) + sum(z h A) - sum(z s) B) = 0`, with a secret random
//! coefficient `z` for each signature `(R, s)` of a key `A` with the challenge `h`.

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use dervanta_edwards::scalar::{ProductSum, is_canonical, multiply_digest};
use dervanta_edwards::{InstructionSet, Term, Window};
use rand::RngExt;

use super::SignedMessage;
use super::challenge::{Challenge, split_signature};

/// Performs [`super::verify_hashed_batch`].
pub(super) fn verify_batch(
    instruction_set: InstructionSet,
    messages: &[SignedMessage<'_>],
    challenges: &[Challenge],
) -> bool {
    let (window, mut rng) = (Window::for_term_count(messages.len()), rand::rng());
    // The sums of `|z| s` for positive and for negative coefficients.
    let mut response_sums: [ProductSum; 2] = Default::default();
    let mut terms = Vec::with_capacity(messages.len() + 1);
    assert_eq!(messages.len(), challenges.len(), "each message needs its challenge");
    for (message, challenge) in messages.iter().zip(challenges) {
        let [nonce_point, response] = split_signature(message);
        if !is_canonical(&response) {
            return false;
        }
        let biased_coefficient: u128 = rng.random();
        let magnitude = biased_coefficient.abs_diff(window.get_bias());
        let is_negative = biased_coefficient < window.get_bias();
        response_sums[usize::from(is_negative)].add_product(&response, magnitude);
        // The top bit of an encoding negates the point, and does not affect its validity.
        let mut public_key = message.public_key.0;
        public_key[31] ^= u8::from(is_negative) << 7;
        let key_scalar = multiply_digest(challenge, magnitude);
        terms.push(Term { nonce_point, biased_coefficient, public_key, key_scalar });
    }
    let [positive_sum, negative_sum] =
        response_sums.map(|sum| Scalar::from_bytes_mod_order_wide(&sum.to_bytes()));
    terms.push(Term {
        nonce_point: ED25519_BASEPOINT_COMPRESSED.0,
        // The scalar of this nonce point is 0.
        biased_coefficient: window.get_bias(),
        public_key: ED25519_BASEPOINT_COMPRESSED.0,
        key_scalar: (negative_sum - positive_sum).to_bytes(),
    });
    instruction_set.has_small_order_sum(&terms, window)
}
