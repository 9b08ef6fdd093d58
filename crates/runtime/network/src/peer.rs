//! Peer identities.

use std::{fmt, str::FromStr};

use crate::parse_address;

/// The X25519 public key that authenticates a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerKey(pub [u8; 32]);

/// A registered peer's ID in the address book, or the temporary ID of a seed or a guest. It is
/// never sent on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u32);

/// An entry of the address book.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The key that the peer must prove in the handshake.
    pub key: PeerKey,
    /// The `host:port` to dial. A host name is resolved at each dial.
    pub address: String,
}

impl PeerId {
    /// The ID of the first seed while its key is not registered. The other seeds follow it.
    pub const FIRST_SEED: Self = Self(1 << 30);
    /// The lowest ID of a guest: an inbound peer that is neither registered nor a seed.
    pub const FIRST_GUEST: Self = Self(1 << 31);

    /// Returns whether this is a guest's ID. A guest cannot be dialed.
    pub fn is_guest(self) -> bool {
        self >= Self::FIRST_GUEST
    }
}

/// A string that does not describe a [`Peer`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "peer {0:?} is not KEY@HOST:PORT with a KEY of 64 hex digits and an address that can be dialed"
)]
pub struct ParsePeerError(String);

/// Formats as `KEY@HOST:PORT`.
impl fmt::Display for Peer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", hex::encode(self.key.0), self.address)
    }
}

impl FromStr for Peer {
    type Err = ParsePeerError;

    fn from_str(text: &str) -> Result<Self, ParsePeerError> {
        let parse_peer = || {
            let (key, address) = text.split_once('@')?;
            let key = PeerKey(hex::FromHex::from_hex(key).ok()?);
            Some(Self { key, address: parse_address(address).ok()? })
        };
        parse_peer().ok_or_else(|| ParsePeerError(text.to_owned()))
    }
}
