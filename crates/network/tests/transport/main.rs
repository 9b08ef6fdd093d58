//! Tests of the transport on loopback sockets.

mod authentication;
mod delivery;
mod emulation;
mod guests;
mod harness;
mod lifecycle;
#[path = "../../src/tls.rs"]
#[expect(dead_code, reason = "the tests use only the client configuration")]
mod tls;
mod wire;
