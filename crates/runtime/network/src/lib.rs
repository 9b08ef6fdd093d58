//! Authenticated, encrypted and prioritized peer connections over TCP and Noise IK.
//!
//! The transport moves opaque messages between registered peers, seeds and a bounded number of
//! inbound guests. Routing and retransmission belong to the caller. Delivery is at most once, and
//! messages of one [`Priority`] arrive in order unless the connection is replaced between them.
//!
//! A *link* is the state for one peer: its send queue and the task that dials it. A *connection*
//! is one authenticated TCP stream of a link. See `docs/spec/transport.md` for the wire format.

mod address;
mod address_book;
mod budget;
mod conditions;
mod config;
mod connection;
mod descriptors;
mod error;
mod frame;
mod guests;
mod handshake;
mod link;
mod listener;
mod liveness;
mod lookup;
mod measurement;
mod network;
mod peer;
mod priority;
mod queue;
mod rate_limit;
mod reassembly;
mod record;
mod refusals;
mod resolver;
mod round_trip;
mod session;
mod shared;
mod socket;
mod statistics;
mod uplink;

pub use address::{AddressError, parse_address};
pub use conditions::LinkConditions;
pub use config::{Config, Handler, Timeouts};
pub use descriptors::check_inbound_descriptor;
pub use guests::MAX_GUEST_COUNT;
pub use network::Network;
pub use peer::{ParsePeerError, Peer, PeerId, PeerKey};
pub use priority::{
    MAX_BULK_MESSAGE_BYTES, MAX_CONTROL_MESSAGE_BYTES, MAX_NORMAL_MESSAGE_BYTES, Priority,
};
pub use session::derive_peer_key;
pub use statistics::Statistics;
