//! Marketplace indexes, which are derived from the chain and never affect it.
//!
//! - The *record index* orders the IDs of the current records. It is in memory, and
//!   is rebuilt from the ledger at each start.
//! - The *history* holds past transactions, prizes, trades and balances. It is on disk, and only
//!   grows. The ledger itself reports every change, in the trace of its execution.
//!
//! One thread for each follows a [`ChainSource`], so execution never waits for
//! either. `docs/developers/marketplace.md` specifies the queries, and `docs/spec/storage.md` the
//! stored format.

mod block;
mod history;
mod indexer;
mod page;
mod queries;
mod records;
mod source;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use dervanta_types::Height;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

pub use self::history::install_panic_hook;
use self::history::{HistoryError, PastAccounts, SharedStore};
pub use self::indexer::Indexer;
use self::records::RecordIndex;
pub use self::source::{BlockAbsence, ChainSource, Replay, ReplayedBlock, StateDescription};

/// The indexes of one chain. Queries go through [`dervanta_api::IndexBackend`].
///
/// Locks are taken in the order `history`, `past_accounts`.
pub struct Index {
    chain: Arc<dyn ChainSource>,
    /// `None` until the first scan of the ledger ends.
    records: RwLock<Option<RecordIndex>>,
    history: SharedStore,
    /// The height of `history`, for readers that must not wait for its lock.
    history_height: Mutex<Option<Height>>,
    /// Possible damage that a query has found, until the history thread takes it.
    history_damage: Mutex<Option<HistoryError>>,
    /// The table of the last proof of past balances.
    past_accounts: Mutex<Option<PastAccounts>>,
    advances: watch::Sender<()>,
    is_stopped: AtomicBool,
}
