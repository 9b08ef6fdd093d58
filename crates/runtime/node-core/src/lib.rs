//! A node's logic, which the real node and the simulator both run.
//!
//! [`NodeCore`] is a set of components. Each is a plain struct whose methods return without waiting
//! for another component, and which reports everything as an [`Output`] to its [`Host`]. The host
//! decides on which thread and at which time a component runs. It also supplies the clocks, the
//! file system and the seed, so the same inputs give the same outputs.

mod assembly;
mod consensus;
mod declarations;
mod duties;
mod executor;
mod extension;
mod interface;
mod jobs;
mod key_setup;
mod lanes;
mod publication;
mod registry;
mod safety_log;
mod state_inputs;
mod sync;
mod traffic;
mod wire;

pub use assembly::{CoreConfig, NodeCore};
pub use consensus::ConsensusDriver;
pub use duties::DutyOptions;
pub use executor::Executor;
pub use extension::{BlockExecutor, Extension, MessageSender, NoExtension};
pub use interface::{ConsensusInput, ExecutorInput, Host, KeySetupInput, LinkOwner, Output};
pub use jobs::{EntryChecks, Job, JobResult};
pub use key_setup::KeySetupWorker;
pub use lanes::{LaneDriver, create_submit_callback};
pub use publication::Publication;
pub use registry::{describe_peer, list_peers};
pub use safety_log::{
    CompactionPolicy, SafetyLogCommand, SafetyLogWriter, SyncReport, open_safety_log,
};
pub use state_inputs::{IdentityInputs, StateInputs};
pub use sync::{
    CheckpointConfig, GapFiller, HistoryDownloader, HistoryPublisher, PAUSE_REPORT_FRAGMENT,
    Scrubber, SyncDriver, TipUpdate, store_confirmation,
};
pub use traffic::{Throttle, TrafficLimits, TrafficMeter};
pub use wire::{PeerMessage, WIRE_VERSION};
