//! A test network over several machines, in which a seed and flags determine every key.
//!
//! [`prepare_testnet`] writes a small directory, which the operator copies to each host.
//! [`run_host`] runs the nodes of one host, and [`check_status`] compares all nodes.
//! `docs/testnet.md` describes the commands.

mod churn_record;
mod host;
mod host_record;
mod plan;
mod prepare;
mod status;

pub use self::churn_record::{ChurnOutcome, ChurnRecord, ChurnRequest, MembershipSample};
pub use self::host::{StartOptions, run_host};
pub use self::host_record::{
    HostPhase, HostRecord, HostSample, LogMessage, NodeExit, NodePhase, NodeStart, Observation,
    StartCause,
};
pub use self::plan::{Action, ChurnKind, Conditions, Phase, Plan, PlannedRequest};
pub(crate) use self::prepare::open_genesis;
pub use self::prepare::{PrepareOptions, prepare_testnet};
pub use self::status::{StatusOptions, TestnetStatus, check_status};
