//! Seeded tests of the state machines against simulated peers.

mod blocks;
mod serving;
mod simulation;
mod snapshots;
