//! Tests of the SDK against mock nodes on loopback.

mod mock;
mod read;
mod rotation;
mod send;
mod throughput;
mod verifier;
mod wallet;
