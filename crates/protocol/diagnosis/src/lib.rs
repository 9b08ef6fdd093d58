//! Explains why a node does not advance; `docs/operators/paused-chain.md` describes the result.
//!
//! The [`Monitor`] reads the replica, and never writes to it. It does no I/O: its host sends its
//! messages and publishes its result.

mod clock;
mod delivery;
mod event_log;
mod explanation;
mod lane_check;
mod link_scores;
mod message;
mod monitor;
mod neighbours;
mod query;
mod reach;
mod responder;
mod source_sample;
#[cfg(test)]
mod tests;

pub use self::delivery::DeliveryFault;
pub use self::explanation::{add_explanation, get_label};
pub use self::message::DiagnosisMessage;
pub use self::monitor::{Demand, DiagnosisUpdate, HostStatus, Monitor};
pub use self::neighbours::Neighbours;
