//! Wiring of the state machines to sockets, disks and clocks.

mod bounded_pool;
pub mod chain;
mod context;
mod diagnosis;
mod driver;
mod executor;
mod extension;
pub mod genesis;
mod index;
mod key_setup;
mod keyring;
pub mod keys;
mod mailbox;
mod metrics;
mod options;
mod peers;
mod priority;
mod process_metrics;
mod registry;
mod run;
mod safety_log;
mod stages;
mod sync;
mod upkeep;
mod validator_sets;
mod wire;

pub use diagnosis::DiagnosisMessage;
pub use extension::Extension;
pub use options::{NodeOptions, parse_address};
pub use registry::describe_peer;
pub use run::{run_node, run_node_with};
pub use safety_log::recover_safety_log;
pub use sync::{Checkpoint, CheckpointError, SyncMessage};
pub use wire::PeerMessage;
