//! The inputs and the result of a handshake.

use std::time::Duration;

use snow::Builder;
use snow::params::DHChoice;
use snow::resolvers::{CryptoResolver, DefaultResolver};
use zeroize::Zeroizing;

use crate::error::ConnectionError;
use crate::record::RecordStream;
use crate::{PeerId, PeerKey};

/// The version of the handshake itself. Whatever follows it has a negotiated wire version.
const HANDSHAKE_VERSION: u16 = 2;
const NOISE_PROTOCOL: &str = "Noise_IK_25519_AESGCM_SHA256";
const PROLOGUE_DOMAIN: &[u8] = b"dervanta-transport";

/// A random value for each start of a node, which distinguishes a restart from a second dial.
pub(crate) type Incarnation = [u8; 8];

/// The sender's incarnation, then its lowest and its highest wire version.
pub(crate) type Payload = [u8; size_of::<Incarnation>() + 2];

/// Returns the public key of the X25519 key `secret`.
pub fn derive_peer_key(secret: &[u8; 32]) -> PeerKey {
    let mut key_pair =
        DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("snow is built with Curve25519");
    key_pair.set(secret);
    PeerKey(key_pair.pubkey().try_into().expect("an X25519 public key has 32 bytes"))
}

/// The local inputs of every handshake.
pub(crate) struct NoiseIdentity {
    secret_key: Zeroizing<[u8; 32]>,
    prologue: Vec<u8>,
    pub payload: Payload,
    pub key: PeerKey,
}

impl NoiseIdentity {
    pub fn new(secret_key: [u8; 32], network_id: [u8; 32], wire_version: u8) -> Self {
        let mut payload: Payload = rand::random();
        payload[size_of::<Incarnation>()..].fill(wire_version);
        Self {
            key: derive_peer_key(&secret_key),
            secret_key: Zeroizing::new(secret_key),
            prologue: [PROLOGUE_DOMAIN, &HANDSHAKE_VERSION.to_be_bytes(), &network_id].concat(),
            payload,
        }
    }

    /// Returns the incarnation in a peer's `payload`, if that peer supports the local wire version.
    pub fn check_payload(&self, payload: Payload) -> Result<Incarnation, ConnectionError> {
        let [.., local] = self.payload;
        match payload {
            [.., remote] if remote < local => Err(ConnectionError::OutdatedPeer { local, remote }),
            [.., remote, _] if remote > local => {
                Err(ConnectionError::OutdatedNode { local, remote })
            }
            [incarnation @ .., _, _] => Ok(incarnation),
        }
    }

    pub fn create_builder(&self) -> Result<Builder<'_>, snow::Error> {
        Builder::new(NOISE_PROTOCOL.parse()?)
            .local_private_key(&*self.secret_key)?
            .prologue(&self.prologue)
    }
}

/// What a handshake established about the other end.
#[derive(Clone, Copy)]
pub(crate) struct Remote {
    pub id: PeerId,
    pub key: PeerKey,
    pub incarnation: Incarnation,
    pub is_initiator: bool,
}

/// The result of a successful handshake.
pub(crate) struct Session {
    pub stream: RecordStream,
    pub remote: Remote,
    /// Time from this end's handshake message to the peer's next one.
    pub round_trip: Duration,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_a_range_with_the_local_wire_version_or_names_the_outdated_end() {
        let identity = NoiseIdentity::new([1; 32], [2; 32], 4);
        let check_range = |min, max| identity.check_payload([7, 7, 7, 7, 7, 7, 7, 7, min, max]);
        assert_eq!(check_range(4, 5).unwrap(), [7; 8]);
        assert!(check_range(2, 3).unwrap_err().to_string().ends_with("update the peer's release"));
        assert!(check_range(5, 6).unwrap_err().to_string().ends_with("update this node's release"));
    }
}
