//! The shared state of the index, and the threads that advance it.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{io, thread};

use dervanta_types::Height;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::ChainSource;
use crate::Index;
use crate::history::{HISTORY_THREAD_NAME, HistoryFollower, SharedStore, take_panic_marker};
use crate::records::advance_records;

/// An idle thread checks the chain this often even if no block arrives, and so finds repairs.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// The threads of an [`Index`]. Dropping it stops them.
pub struct Indexer {
    index: Arc<Index>,
    threads: Vec<JoinHandle<()>>,
}

impl Indexer {
    /// Starts to follow `chain`, with the history of at least `retention` heights, or of all, in
    /// `directory`. Each thread first calls `prepare_thread`, and the store's own threads inherit
    /// its priority.
    pub fn start(
        chain: Arc<dyn ChainSource>,
        directory: PathBuf,
        retention: Option<NonZeroU64>,
        prepare_thread: fn(),
    ) -> io::Result<Self> {
        // The height of the stored history is unknown until the store is open.
        chain.retain_blocks_after(Height(0));
        chain.retain_proofs_from(Height(0));
        let index = Arc::new(Index {
            chain,
            records: RwLock::default(),
            history: SharedStore::default(),
            history_height: Mutex::default(),
            history_damage: Mutex::default(),
            past_accounts: Mutex::default(),
            advances: watch::Sender::default(),
            is_stopped: AtomicBool::new(false),
        });
        let mut indexer = Self { index, threads: Vec::new() };
        indexer.spawn_thread("index-records", prepare_thread, advance_records)?;
        if take_panic_marker(&directory) {
            tracing::error!(
                event = "history_disabled",
                ?directory,
                "the history is disabled until the next start, since it stopped the last run"
            );
            return Ok(indexer);
        }
        let mut history = HistoryFollower::new(&indexer.index, directory, retention);
        indexer.spawn_thread(HISTORY_THREAD_NAME, prepare_thread, move |index| {
            if let Some(mut table) = index.past_accounts.try_lock() {
                table.take_if(|table| table.is_expired());
            }
            history.advance_history(index)
        })?;
        Ok(indexer)
    }

    /// Returns the index that the threads advance.
    pub fn get_index(&self) -> Arc<Index> {
        self.index.clone()
    }

    /// Tells the threads that the chain has advanced.
    pub fn wake_threads(&self) {
        self.threads.iter().for_each(|thread| thread.thread().unpark());
    }

    /// Repeats `advance`, which does a bounded amount of work and returns whether it did any.
    fn spawn_thread(
        &mut self,
        name: &str,
        prepare_thread: fn(),
        mut advance: impl FnMut(&Index) -> bool + Send + 'static,
    ) -> io::Result<()> {
        let index = self.index.clone();
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || {
            prepare_thread();
            while !index.is_stopped.load(Ordering::Relaxed) {
                if advance(&index) {
                    index.advances.send_replace(());
                } else {
                    thread::park_timeout(IDLE_INTERVAL);
                }
            }
        })?);
        Ok(())
    }
}

impl Drop for Indexer {
    fn drop(&mut self) {
        self.index.is_stopped.store(true, Ordering::Relaxed);
        self.wake_threads();
        // The panic hook has already reported a panic of a thread.
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
