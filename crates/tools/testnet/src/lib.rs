//! A test network over several machines, in which a seed and flags determine every key.
//!
//! [`prepare_testnet`] writes a small directory, which the operator copies to each host.
//! [`run_host`] runs the nodes of one host, and [`check_status`] compares all nodes.
//! [`run_load`] and [`run_churn`] follow the same [`Plan`] as the hosts, and [`write_report`] merges
//! the records of all three. `run_emulation` does all of that on one machine.
//! `docs/testing/testnet.md` and `docs/testing/emulation.md` describe the commands.

// Replaces the standard print macros, which panic if the stream is a closed pipe.
#[macro_use]
extern crate anstream;

mod churn;
#[cfg(target_os = "linux")]
mod emulation;
mod host;
mod load;
mod network_record;
mod prepare;
mod report;
mod status;
mod timeline;

pub use dervanta_plan::{ChurnKind, Flood, LinkSettings, Phase, Plan, PlannedRequest};

pub use self::churn::{
    ChurnOptions, ChurnOutcome, ChurnRecord, ChurnRequest, MembershipSample, run_churn,
};
#[cfg(target_os = "linux")]
pub use self::emulation::{EmulateOptions, run_emulation};
pub use self::host::{
    HeightTimes, HostPhase, HostRecord, HostSample, LogMessage, MachineCounters, NodeExit,
    NodePhase, NodeStart, Observation, PhaseTime, StartCause, StartOptions, ThreadTime, TimeRecord,
    run_host,
};
pub use self::load::{
    FloodCounts, GeneratorSample, LoadOptions, LoadRecord, LoadStep, LoadSummary, run_load,
};
pub use self::network_record::{NetworkPhase, NetworkRecord, PacketCounts};
pub use self::prepare::{PrepareOptions, prepare_testnet};
pub use self::report::{ReportOptions, TestnetReport, write_report};
pub use self::status::{StatusOptions, TestnetStatus, check_status};
