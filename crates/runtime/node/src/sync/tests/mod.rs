//! Seeded tests of the state machines against simulated peers.

mod blocks;
mod checkpoints;
mod serving;
mod simulation;
mod snapshots;
mod trust;
