//! What the caller provides: the configuration and the event handler.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use bytes::Bytes;

use crate::{LinkConditions, Peer, PeerId, Priority};

/// The parameters of [`Network::start`](crate::Network::start).
#[derive(Clone)]
pub struct Config {
    /// The X25519 secret key of this node.
    pub secret_key: [u8; 32],
    /// A handshake succeeds only between nodes with the same `network_id`.
    pub network_id: [u8; 32],
    /// The caller's message format. A handshake succeeds only with a peer that supports it.
    pub wire_version: u8,
    /// The address on which to accept connections.
    pub listen_address: SocketAddr,
    /// The registered peers, with IDs below [`PeerId::FIRST_SEED`]. The key of this node is never
    /// dialed or accepted.
    pub peers: BTreeMap<PeerId, Peer>,
    /// Peers that can be dialed whether or not they are registered.
    pub seeds: Vec<Peer>,
    /// The delay and bandwidth to emulate.
    pub conditions: LinkConditions,
}

/// The timers of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// Limit for each of the two round trips of a dial, and for an inbound handshake.
    pub handshake: Duration,
    /// Time without inbound traffic after which a connection that is in use is pinged.
    pub keepalive: Duration,
    /// Time without inbound traffic after a ping, after which the connection is dropped.
    pub ping: Duration,
    /// Time without use after which a non-persistent connection is closed.
    pub idle: Duration,
}

impl Timeouts {
    /// Returns the defaults, extended where links with the one-way delay `network_delay` need more.
    pub fn from_network_delay(network_delay: Duration) -> Self {
        let defaults = Self::default();
        // A dial takes two round trips and a ping one. Each gets one more as a margin.
        Self {
            handshake: defaults.handshake.max(network_delay.saturating_mul(6)),
            ping: defaults.ping.max(network_delay.saturating_mul(4)),
            ..defaults
        }
    }
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            handshake: Duration::from_secs(5),
            keepalive: Duration::from_secs(4),
            ping: Duration::from_secs(6),
            idle: Duration::from_secs(30),
        }
    }
}

/// Receives the events of a [`Network`](crate::Network).
///
/// The methods run on runtime threads, so they must not block. They may call the network. Calls
/// for one peer are sequential; calls for different peers are concurrent.
pub trait Handler: Send + Sync {
    /// Receives a complete message from an authenticated peer.
    fn handle_message(&self, from: PeerId, priority: Priority, message: Bytes);

    /// Reports that `peer` gained or lost its connection. The values alternate, starting with
    /// `true`. Messages that were in flight on a closing connection can follow `false`.
    fn handle_link_change(&self, peer: PeerId, is_connected: bool);
}
