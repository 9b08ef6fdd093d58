//! A test network over several machines, in which a seed and flags determine every key.
//!
//! [`prepare_testnet`] writes a small directory, which the operator copies to each host.
//! [`run_host`] runs the nodes of one host, and [`check_status`] compares all nodes.
//! `docs/testnet.md` describes the commands.

mod host;
mod prepare;
mod status;

pub use self::host::{StartOptions, run_host};
pub(crate) use self::prepare::open_genesis;
pub use self::prepare::{PrepareOptions, prepare_testnet};
pub use self::status::{StatusOptions, TestnetStatus, check_status};
