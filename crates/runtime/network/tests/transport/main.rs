//! Tests of the transport on loopback sockets.

mod authentication;
mod delivery;
mod emulation;
mod guests;
mod harness;
mod lifecycle;
mod measurement;
mod wire;
