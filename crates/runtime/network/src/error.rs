//! Reasons that a handshake or a connection fails.

use std::{io, time::Duration};

use crate::{PeerId, PeerKey, Priority};

/// A failure that ends one connection. The link dials again if it is still needed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error("socket operation failed: {0}")]
    Io(#[from] io::Error),
    #[error("Noise operation failed: {0}")]
    Noise(snow::Error),
    #[error("{operation} exceeded its timeout of {timeout:?}")]
    Timeout { operation: &'static str, timeout: Duration },
    #[error("{0:?} is not in the address book")]
    UnknownPeer(PeerId),
    #[error("the lookup of {0:?} returned no address")]
    UnresolvedName(String),
    #[error("{0:?} resolves to no public address")]
    NoPublicAddress(String),
    #[error("{0:?} is banned, is the local key, or exceeds the guest limits")]
    RefusedKey(PeerKey),
    #[error(
        "the peer has wire version {remote}, and this node has {local}; update the peer's release"
    )]
    OutdatedPeer { local: u8, remote: u8 },
    #[error(
        "the peer needs wire version {remote}, and this node has {local}; update this node's release"
    )]
    OutdatedNode { local: u8, remote: u8 },
    #[error("record length {length} exceeds the maximum of {max_length}")]
    OversizedRecord { length: usize, max_length: usize },
    #[error("frame of length {length} has an invalid header")]
    MalformedFrame { length: usize },
    #[error("{priority:?} message length {length} exceeds the maximum of {max_length}")]
    OversizedMessage { priority: Priority, length: usize, max_length: usize },
    #[error("{priority:?} fragment at offset {offset} does not continue the current message")]
    UnexpectedFragment { priority: Priority, offset: usize },
}

impl From<snow::Error> for ConnectionError {
    fn from(error: snow::Error) -> Self {
        Self::Noise(error)
    }
}
