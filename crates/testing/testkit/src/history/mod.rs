//! The record of what clients sent and got back, and its comparison with the replay.
//!
//! [`Checker`] holds the rules and performs no I/O. [`History`] feeds it from a running chain.

mod checker;
mod exchange_log;
mod final_check;
mod height_values;
mod live;
mod monitor;
mod record;
mod summary;
mod violation;

pub use checker::Checker;
pub use exchange_log::ExchangeLog;
pub use final_check::MAX_FINAL_READ_COUNT;
pub use live::History;
pub use record::{
    BlockStatistics, Observation, Sample, Source, Timeline, TransactionRecord, TransactionTags,
};
pub use summary::{OutcomeKind, ReceiptTiming, Summarize, TransactionSummary};
pub use violation::{Violation, ViolationKind};

pub(crate) use self::checker::MAX_DESCRIBED_VIOLATION_COUNT;
pub(crate) use self::height_values::{Field, HeightValues};
