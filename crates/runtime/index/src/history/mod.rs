//! Past transactions, prizes, trades and balances, in a log-structured store on disk.

mod completion;
mod database;
mod directory;
mod draws;
mod error;
mod events;
mod follower;
mod journal;
mod keys;
mod keyspace_files;
mod panic_marker;
mod partition;
mod past_accounts;
mod plays;
mod prizes;
mod reader;
mod return_replay;
mod returns;
mod shared_store;
mod statements;
mod store;
mod trades;
mod transactions;
mod version1;
mod writer;

pub(crate) use self::error::{HistoryError, HistoryResult};
pub(crate) use self::follower::HistoryFollower;
pub(crate) use self::keys::Position;
pub use self::panic_marker::install_panic_hook;
pub(crate) use self::panic_marker::{HISTORY_THREAD_NAME, take_panic_marker};
pub(crate) use self::past_accounts::PastAccounts;
pub(crate) use self::reader::{EventPage, HistoryReader, StateReader};
pub(crate) use self::shared_store::SharedStore;
pub(crate) use self::store::HistoryStore;
