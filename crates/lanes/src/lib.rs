//! The path of a transaction from its entry node into a lane, and of a lane's batches to all nodes.

mod consensus_interface;

pub use consensus_interface::{LaneEvent, LaneRequest};
