//! A deterministic simulator that runs the node core, with the real chain and storage code, on
//! virtual clocks, disks and links.
//!
//! One seed determines every delay, fault and key, so a failure repeats exactly. [`run_schedule`]
//! draws a whole schedule from a seed; [`Simulation`] runs a directed one.
//! `docs/testing/simulator.md` describes the host model and the checks.

mod checker;
mod clock;
mod config;
mod cpu_model;
mod dial_model;
mod fault;
mod genesis;
mod host;
mod inventory;
mod keys;
mod link_model;
mod log_mirror;
mod membership;
mod network;
mod node;
mod process;
mod queue;
mod reference_chain;
mod schedule;
mod simulation;
mod statistics;
mod storage_checks;
pub mod study;
mod synthetic_checks;
mod verdict_cache;
mod violation;
mod workload;

pub use clock::GENESIS_TIMESTAMP_MS;
pub use config::{NodeSettings, SimulationConfig};
pub use dervanta_adversary::{Behaviour, Settings};
pub use fault::{Corruption, Fault, FileDamage};
pub use membership::Membership;
pub use network::{Envelope, LinkQuality, MessageClass};
pub use node::NodeIndex;
pub use schedule::{
    FIRST_REAL_KEY_SEED, FIRST_REAL_KEY_SHARD_SEED, FIRST_SHARD_SEED, FIRST_STORAGE_SEED,
    FIRST_VERSION_4_STORAGE_SEED, ScheduleFailure, run_schedule, run_schedules,
};
pub use simulation::Simulation;
pub use statistics::Statistics;
pub use violation::Violation;

type Random = rand_chacha::ChaCha8Rng;
