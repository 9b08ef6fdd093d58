//! Hashing, signatures, threshold BLS and DKG mathematics.

pub mod bisection;
pub mod bls;
mod curve;
pub mod dkg;
pub mod ed25519;
mod encoded;
mod error;
mod hash;
pub mod merkle;
mod sampling;
#[doc(hidden)]
pub mod schema;
pub mod threshold;

pub use encoded::{
    BlsPublicKey, BlsSignature, Ed25519PublicKey, Ed25519Signature, ParseBytesError, serde_array,
};
pub use error::CryptoError;
pub use hash::{Hash, hash_bytes, hash_parts};
pub use sampling::Sampler;
