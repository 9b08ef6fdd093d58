//! A deterministic simulator that hosts the production state machines: consensus, the data path,
//! execution and, with real keys, key setup and synchronization.
//!
//! One seed determines every delay, fault and key, so a failure repeats exactly. [`run_schedule`]
//! draws a whole schedule from a seed; [`Simulation`] runs a directed one.
//! `docs/testing/simulator.md` describes the host model and the checks.

mod block_store;
mod checker;
mod fault;
mod genesis;
mod host;
mod keys;
mod link_model;
mod membership;
mod network;
mod node;
mod queue;
mod safety_log;
mod schedule;
mod simulation;
pub mod study;
mod violation;
mod workload;

pub use dervanta_adversary::{Behaviour, Settings};
pub use fault::{Corruption, Fault};
pub use genesis::GENESIS_TIMESTAMP_MS;
pub use membership::Membership;
pub use network::{Envelope, LinkQuality, MessageClass, Payload};
pub use node::NodeIndex;
pub use schedule::{FIRST_REAL_KEY_SEED, ScheduleFailure, run_schedule, run_schedules};
pub use simulation::{Simulation, SimulationConfig, Statistics};
pub use violation::Violation;

type Random = rand_chacha::ChaCha8Rng;
