//! Wiring of the state machines to sockets, disks and clocks.

mod allocator;
mod checkpoint_option;
mod configuration;
mod diagnosis_metrics;
mod driver;
mod duties;
mod executor;
mod extension;
mod index;
pub mod json_file;
mod key_setup;
pub mod keys;
mod lanes;
mod logging;
mod mailbox;
mod metrics;
mod options;
mod peers;
mod process_metrics;
mod protocol_metrics;
mod registry;
mod run;
mod safety_log;
mod stages;
mod sync;
mod wire;

pub use dervanta_network::parse_address;

pub use checkpoint_option::{CheckpointFile, CheckpointOption};
pub use configuration::{ConfigurationError, NodeArguments};
pub use extension::{BlockExecutor, Extension};
pub use logging::{LogFormat, LogQueue, log_node_failure, start_logging, start_node_logging};
pub use options::NodeOptions;
pub use registry::{describe_peer, list_peers};
pub use run::{run_node, run_node_with};
pub use safety_log::{bind_safety_log, is_safety_log_copy, open_safety_log, recover_safety_log};
pub use sync::{PAUSE_REPORT_FRAGMENT, confirm_checkpoint};
pub use wire::{PeerMessage, WIRE_VERSIONS};
