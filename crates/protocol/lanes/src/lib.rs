//! The path of a transaction from its entry node into a lane, and of a lane's batches to all nodes.
//!
//! [`DataPath`] is one node's part in the protocol of `docs/spec/lanes.md`. It has no sockets,
//! threads or clock: its host passes [`Input`]s and the time, and carries out [`Action`]s. It joins
//! two state machines: `mempool` moves entries into batches, and `dissemination` moves batches
//! between nodes. Neither waits for a height, and the safety of consensus depends on neither.

mod admission_limit;
mod capacity;
mod consensus_interface;
mod data_path;
mod dissemination;
mod environment;
mod fallback_relays;
mod hold_period;
mod interface;
mod isolation;
mod limits;
mod mempool;
mod message;
mod standby;
mod topology;

pub use admission_limit::AdmissionLimit;
pub use consensus_interface::{LaneEvent, LaneRequest};
pub use data_path::DataPath;
pub use hold_period::HoldPeriod;
pub use interface::{
    Action, Admission, BatchVerdict, ChainTip, EntryVerdict, Input, LaneKeys, Payer,
};
pub use message::{Content, FraudProof, Message, Stripe, TermTip};
pub use topology::Topology;
