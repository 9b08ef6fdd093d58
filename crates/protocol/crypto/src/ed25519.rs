//! Ed25519 signatures under the ZIP-215 rules, so that batch and single verification agree.
//!
//! The signed bytes are `varint(namespace length) || namespace || payload`. `ed25519-zebra` is the
//! reference implementation. Verification uses `commonware-cryptography-curve25519` on CPUs with
//! AVX-512 IFMA, where its batches are about three times as fast.

mod cache;

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as commonware;
use commonware_parallel::Sequential;
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra as zebra;
use zeroize::ZeroizeOnDrop;

pub use self::cache::SignatureCache;
use crate::{Ed25519PublicKey, Ed25519Signature};

/// Number of signatures in each batch of the search in [`find_invalid`].
const SEARCH_CHUNK_LENGTH: usize = 64;

static IS_REFERENCE_VERIFIER_SELECTED: AtomicBool = AtomicBool::new(false);

/// A secret key, which is zeroized on drop.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SigningKey(zebra::SigningKey);

impl SigningKey {
    /// Expands a secret, uniformly random `seed` as in RFC 8032.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(zebra::SigningKey::from_bytes(seed))
    }

    /// Returns the encoded public key.
    pub fn get_public_key(&self) -> Ed25519PublicKey {
        Ed25519PublicKey(self.0.verification_key().into())
    }

    /// Signs `payload` within `namespace`.
    pub fn sign(&self, namespace: &[u8], payload: &[u8]) -> Ed25519Signature {
        Ed25519Signature(self.0.sign(&frame_message(namespace, payload)).to_bytes())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("SigningKey"))
            .field("public_key", &self.get_public_key())
            .finish_non_exhaustive()
    }
}

/// One entry of a batch.
#[derive(Debug, Clone, Copy)]
pub struct SignedMessage<'a> {
    /// The claimed signer.
    pub public_key: &'a Ed25519PublicKey,
    /// The domain of the message.
    pub namespace: &'a [u8],
    /// The message within the domain.
    pub payload: &'a [u8],
    /// The signature to verify.
    pub signature: &'a Ed25519Signature,
}

impl SignedMessage<'_> {
    fn verify_single(&self) -> bool {
        if is_commonware_selected() {
            self.verify_with_commonware()
        } else {
            self.verify_with_zebra()
        }
    }

    fn verify_with_zebra(&self) -> bool {
        let signature = zebra::Signature::from_bytes(&self.signature.0);
        zebra::VerificationKey::try_from(self.public_key.0)
            .and_then(|key| key.verify(&signature, &frame_message(self.namespace, self.payload)))
            .is_ok()
    }

    fn verify_with_commonware(&self) -> bool {
        let (public_key, signature) = self.decode_for_commonware();
        public_key.verify(self.namespace, self.payload, &signature)
    }

    /// Decoding only copies the bytes; points are validated during verification.
    fn decode_for_commonware(&self) -> (commonware::VerifyingKey, commonware::Signature) {
        let public_key = commonware::VerifyingKey::decode(Copying(&self.public_key.0));
        let signature = commonware::Signature::decode(Copying(&self.signature.0));
        (public_key.expect("a key has 32 bytes"), signature.expect("a signature has 64 bytes"))
    }
}

/// Returns whether `signature` signs `payload` within `namespace` under `public_key`.
#[must_use]
pub fn verify_signature(
    public_key: &Ed25519PublicKey,
    namespace: &[u8],
    payload: &[u8],
    signature: &Ed25519Signature,
) -> bool {
    SignedMessage { public_key, namespace, payload, signature }.verify_single()
}

/// Returns whether every signature is valid. An empty batch is valid.
///
/// The check is randomized, and accepts an invalid batch with probability about `2^-128`.
#[must_use]
pub fn verify_batch(messages: &[SignedMessage<'_>]) -> bool {
    match messages {
        [] => true,
        [message] => message.verify_single(),
        _ if is_commonware_selected() => verify_batch_with_commonware(messages),
        _ => verify_batch_with_zebra(messages),
    }
}

/// Makes this process verify signatures with the reference implementation, whatever its CPU.
pub fn select_reference_verifier() {
    IS_REFERENCE_VERIFIER_SELECTED.store(true, Ordering::Relaxed);
}

/// Returns the ascending indices of the messages with an invalid signature.
///
/// Each signature takes part in at most two batches and one single check.
pub fn find_invalid(messages: &[SignedMessage<'_>]) -> Vec<usize> {
    if verify_batch(messages) { Vec::new() } else { search_invalid(messages) }
}

/// Performs [`find_invalid`] on `messages` that have failed as a batch.
fn search_invalid(messages: &[SignedMessage<'_>]) -> Vec<usize> {
    let mut invalid_indices = Vec::new();
    // After a chunk with an invalid signature the next one is checked singly, because a batch is
    // wasted work when invalid signatures are dense.
    let mut is_batch_skipped = messages.len() <= SEARCH_CHUNK_LENGTH;
    for (chunk_index, chunk) in messages.chunks(SEARCH_CHUNK_LENGTH).enumerate() {
        if !is_batch_skipped && verify_batch(chunk) {
            continue;
        }
        let previous_count = invalid_indices.len();
        let entries = (chunk_index * SEARCH_CHUNK_LENGTH..).zip(chunk);
        invalid_indices.extend(
            entries.filter(|(_, message)| !message.verify_single()).map(|(index, _)| index),
        );
        is_batch_skipped = invalid_indices.len() > previous_count;
    }
    invalid_indices
}

/// Returns whether `public_key` is not a curve point, so that nobody can sign for it, or has small
/// order, so that anybody can.
#[must_use]
pub fn is_weak_key(public_key: &Ed25519PublicKey) -> bool {
    CompressedEdwardsY(public_key.0).decompress().is_none_or(|point| point.is_small_order())
}

/// Prefixes `namespace` with its length in unsigned LEB128, and appends `payload`.
fn frame_message(namespace: &[u8], payload: &[u8]) -> Vec<u8> {
    let mut message = Vec::with_capacity(1 + namespace.len() + payload.len());
    let mut remaining_length = namespace.len();
    while remaining_length >= 0x80 {
        message.push(remaining_length as u8 | 0x80);
        remaining_length >>= 7;
    }
    message.push(remaining_length as u8);
    message.extend_from_slice(namespace);
    message.extend_from_slice(payload);
    message
}

fn is_commonware_selected() -> bool {
    has_avx512_ifma() && !IS_REFERENCE_VERIFIER_SELECTED.load(Ordering::Relaxed)
}

fn has_avx512_ifma() -> bool {
    cfg_select! {
        target_arch = "x86_64" => { is_x86_feature_detected!("avx512ifma") }
        _ => { false }
    }
}

fn verify_batch_with_zebra(messages: &[SignedMessage<'_>]) -> bool {
    let mut verifier = zebra::batch::Verifier::new();
    for message in messages {
        verifier.queue((
            zebra::VerificationKeyBytes::from(message.public_key.0),
            zebra::Signature::from_bytes(&message.signature.0),
            &frame_message(message.namespace, message.payload),
        ));
    }
    verifier.verify(rand::rng()).is_ok()
}

fn verify_batch_with_commonware(messages: &[SignedMessage<'_>]) -> bool {
    let entries = Vec::from_iter(messages.iter().map(SignedMessage::decode_for_commonware));
    commonware::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &entries,
        |index, (public_key, signature)| BatchEntry {
            namespace: messages[index].namespace,
            message: messages[index].payload,
            public_key,
            signature,
        },
        &Sequential,
    )
}

#[cfg(test)]
mod tests;
