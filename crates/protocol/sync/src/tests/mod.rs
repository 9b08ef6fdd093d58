//! Seeded tests of the state machines against simulated peers.

mod blocks;
mod flooded_server;
mod results;
mod serving;
mod simulation;
mod snapshots;
