//! Seeded tests of the state machines against simulated peers.

mod blocks;
mod results;
mod serving;
mod simulation;
mod snapshots;
