//! Past transactions and prizes, in a log-structured store on disk.

mod error;
mod follower;
mod keys;
mod manifest;
mod partition;
mod reader;
mod store;
mod writer;

pub(crate) use self::error::HistoryError;
pub(crate) use self::follower::HistoryFollower;
pub(crate) use self::keys::Position;
pub(crate) use self::reader::{EventPage, HistoryReader};
pub(crate) use self::store::HistoryStore;
