//! Merges the tables of the history on threads of its own.
//!
//! With several workers, fjall 3.1's first worker requeues each compaction request in a busy loop
//! while the others compact. A single worker cannot flush during a compaction.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use fjall::compaction::Leveled;
use fjall::{AbstractTree, Database, Keyspace};
use parking_lot::Mutex;

use super::panic_marker::COMPACTOR_THREAD_NAME;

/// One thread can merge the newest tables while the other merges a deep level.
const THREAD_COUNT: usize = 2;
/// Flushed tables that one merge takes. Each such merge rewrites the whole first level.
const MERGED_FLUSH_COUNT: u8 = 8;
/// The first level has this size for each of [`MERGED_FLUSH_COUNT`] tables.
const TABLE_BYTES: u64 = 32 << 20;
/// The size of each further level, divided by that of the one above it.
const LEVEL_RATIOS: [f32; 4] = [4.0, 4.0, 6.0, 8.0];

/// Dropping it waits for the merges in progress.
pub(super) struct Compactor {
    requests: Option<SyncSender<Keyspace>>,
    /// It is set by a failed merge, and by the drop.
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Compactor {
    pub fn start(database: &Database) -> std::io::Result<Self> {
        let (sender, receiver) = sync_channel(THREAD_COUNT);
        let receiver = Arc::new(Mutex::new(receiver));
        let mut compactor =
            Self { requests: Some(sender), is_stopped: Arc::default(), threads: Vec::new() };
        for _ in 0..THREAD_COUNT {
            let (database, receiver) = (database.clone(), receiver.clone());
            let is_stopped = compactor.is_stopped.clone();
            let builder = thread::Builder::new().name(COMPACTOR_THREAD_NAME.into());
            compactor.threads.push(builder.spawn(move || {
                if let Err(error) = serve_requests(&database, &receiver, &is_stopped) {
                    tracing::warn!(%error, "cannot compact the history");
                    is_stopped.store(true, Ordering::Relaxed);
                }
            })?);
        }
        Ok(compactor)
    }

    /// Starts the merges that are due in `keyspace`, unless all threads have work. It fails once a
    /// merge has failed.
    pub fn request_compaction(&self, keyspace: &Keyspace) -> fjall::Result<()> {
        match &self.requests {
            Some(requests) if !self.is_stopped.load(Ordering::Relaxed) => {
                _ = requests.try_send(keyspace.clone());
                Ok(())
            }
            _ => Err(fjall::Error::Poisoned),
        }
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.requests = None;
        // The panic hook has already reported a panic of a thread.
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

fn serve_requests(
    database: &Database,
    requests: &Mutex<Receiver<Keyspace>>,
    is_stopped: &AtomicBool,
) -> fjall::Result<()> {
    let strategy = Leveled::default()
        .with_l0_threshold(MERGED_FLUSH_COUNT)
        .with_table_target_size(TABLE_BYTES)
        .with_level_ratio_policy(LEVEL_RATIOS.into());
    let strategy = Arc::new(strategy);
    for keyspace in std::iter::from_fn(|| requests.lock().recv().ok()) {
        while !is_stopped.load(Ordering::Relaxed) {
            let version_id = keyspace.tree.current_version().id();
            let watermark = database.supervisor.snapshot_tracker.get_seqno_safe_to_gc();
            keyspace.tree.compact(strategy.clone(), watermark)?;
            if keyspace.tree.current_version().id() == version_id {
                break;
            }
        }
    }
    Ok(())
}
