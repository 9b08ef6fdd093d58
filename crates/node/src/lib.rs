//! Wiring of the state machines to sockets, disks and clocks.

pub mod genesis;
pub mod keys;
