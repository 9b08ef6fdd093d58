//! Runs the node core on threads, with real sockets, disks and clocks.

mod allocator;
mod archive_metrics;
mod checkpoint_option;
mod configuration;
mod diagnosis_metrics;
mod event_loops;
mod history_threads;
mod host;
mod index;
pub mod json_file;
mod key_setup_inbox;
pub mod keys;
mod logging;
mod mailbox;
mod metrics;
mod options;
mod participation_metrics;
mod peers;
mod process_metrics;
mod protocol_metrics;
mod run;
mod safety_log;
pub mod stage_log;
mod stages;
mod sync_threads;
mod task_runtime;
mod upgrade;

pub use dervanta_network::parse_address;
pub use dervanta_node_core::{
    BlockExecutor, Extension, PAUSE_REPORT_FRAGMENT, PeerMessage, TrafficLimits, WIRE_VERSION,
    describe_peer, list_peers,
};

pub use checkpoint_option::{CheckpointFile, CheckpointOption, confirm_checkpoint};
pub use configuration::{ConfigurationError, NodeArguments};
pub use logging::{LogFormat, LogQueue, log_node_failure, start_logging, start_node_logging};
pub use options::NodeOptions;
pub use run::{run_node, run_node_with};
pub use safety_log::{is_safety_log_copy, recover_safety_log};
pub use upgrade::{UpgradeOptions, upgrade_node, upgrade_test_node};
