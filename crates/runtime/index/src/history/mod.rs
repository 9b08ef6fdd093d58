//! Past transactions, prizes, trades and balances, in a log-structured store on disk.

mod draws;
mod error;
mod events;
mod follower;
mod keys;
mod manifest;
mod partition;
mod past_accounts;
mod reader;
mod statements;
mod store;
mod trades;
mod transactions;
mod version1;
mod writer;

pub(crate) use self::error::{HistoryError, HistoryResult};
pub(crate) use self::follower::HistoryFollower;
pub(crate) use self::keys::Position;
pub(crate) use self::past_accounts::PastAccounts;
pub(crate) use self::reader::{EventPage, HistoryReader, StateReader};
pub(crate) use self::store::HistoryStore;
