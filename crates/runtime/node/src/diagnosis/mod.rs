//! Explains why a node does not advance; `docs/paused-chain.md` describes the result.
//!
//! The [`Monitor`] reads the replica on the consensus thread, and never writes to it. It publishes
//! to a [`SharedDiagnosis`], which the API and the metrics read.

mod clock;
mod event_log;
mod explanation;
mod message;
mod metrics;
mod monitor;
mod neighbours;
mod query;
mod responder;
mod shared;
#[cfg(test)]
mod tests;

pub use self::message::DiagnosisMessage;
pub(crate) use self::metrics::read_diagnosis_metrics;
pub(crate) use self::monitor::Monitor;
pub(crate) use self::shared::{Demand, SharedDiagnosis};
