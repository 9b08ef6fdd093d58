//! Hashing, signatures, threshold BLS and DKG mathematics.

mod encoded;
mod hash;
pub mod merkle;
mod sampling;

pub use encoded::{
    BlsPublicKey, BlsSignature, Ed25519PublicKey, Ed25519Signature, ParseBytesError, serde_array,
};
pub use hash::{Hash, hash_bytes, hash_parts};
pub use sampling::Sampler;
