//! The signatures that a node serves before a block holds them.

use dervanta_chain::{ChainError, ChainHead};
use dervanta_crypto::BlsSignature;
use dervanta_types::{Height, StateCertificate};

/// A verified group signature that clients may see once it is durable.
pub enum Publication {
    /// The beacon of the height in progress.
    Beacon(Height, BlsSignature),
    /// The certificate of the newest state.
    StateCertificate(StateCertificate),
}

impl Publication {
    /// Makes the signature durable with an fsync, and then shows it to clients.
    pub fn store_and_serve(self, head: &ChainHead) -> Result<(), ChainError> {
        match self {
            Self::Beacon(height, beacon) => head.publish_beacon(height, beacon),
            Self::StateCertificate(certificate) => head.publish_state_certificate(certificate),
        }
    }
}
