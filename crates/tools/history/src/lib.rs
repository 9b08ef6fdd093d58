//! The record of what clients sent and got back, and its comparison with the replay.
//!
//! [`Checker`] holds the rules and performs no I/O. [`History`] feeds it from a running chain.

// Replaces the standard print macros, which panic if the stream is a closed pipe.
#[macro_use]
extern crate anstream;

mod checker;
mod exchange_log;
mod final_check;
#[cfg(feature = "fixture")]
#[doc(hidden)]
pub mod fixture;
mod height_values;
mod live;
mod monitor;
mod record;
pub mod replay;
mod summary;
mod violation;

pub use checker::Checker;
pub use checker::MAX_DESCRIBED_VIOLATION_COUNT;
pub use exchange_log::ExchangeLog;
pub use final_check::MAX_FINAL_READ_COUNT;
pub use height_values::{Field, HeightValues};
pub use live::History;
pub use record::{
    BlockStatistics, Observation, Rejections, Sample, Source, Timeline, TransactionRecord,
    TransactionTags,
};
pub use summary::{OutcomeKind, ReceiptTiming, Summarize, TransactionSummary};
pub use violation::{Violation, ViolationKind};
