//! An archive's verification of every signature in the final blocks of heights with several shards.
//!
//! A block is verified against its parent's state, since a forged key change makes itself stale at
//! every later tip. Execution never waits: a block that exceeds the queue is reported as unverified.

mod forgery_log;
mod progress_file;
mod queue;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use dervanta_state::State;
use dervanta_storage::StoragePath;
use dervanta_types::{Block, Height};
use parking_lot::Mutex;

use self::forgery_log::log_forgery;
use self::progress_file::ProgressFile;
use self::queue::BlockQueue;
use crate::TaskThread;
use crate::verification::find_block_forgery;

/// While blocks are queued, the progress is written at the multiples of this height.
const PROGRESS_INTERVAL: u64 = 64;

/// The final blocks of each outcome since the node started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ArchiveVerificationCounts {
    /// Blocks whose signatures are all valid.
    pub valid_count: u64,
    /// Blocks that hold a forgery.
    pub forged_count: u64,
    /// Blocks that the archive will not verify.
    pub unverified_count: u64,
}

pub(crate) struct ArchiveVerifier {
    thread: Arc<dyn TaskThread>,
    /// `None` until a height has had several shards.
    queue: Mutex<Option<BlockQueue>>,
    progress_file: ProgressFile,
    valid_count: AtomicU64,
    forged_count: AtomicU64,
    unverified_count: AtomicU64,
}

fn has_several_shards(parent: &State) -> bool {
    parent.membership.get_shard_plan().is_some()
}

impl ArchiveVerifier {
    /// Reports the blocks up to `tip` that an earlier run has left. `thread` runs one task at a time.
    pub fn start(directory: &StoragePath, tip: &State, thread: Arc<dyn TaskThread>) -> Arc<Self> {
        let progress_file = ProgressFile::new(directory);
        let queue = Mutex::new(progress_file.read_height().map(BlockQueue::new));
        let [valid_count, forged_count, unverified_count] = Default::default();
        let verifier = Arc::new(Self {
            thread,
            queue,
            progress_file,
            valid_count,
            forged_count,
            unverified_count,
        });
        verifier.skip_to_state(tip, "restart");
        verifier
    }

    pub fn get_counts(&self) -> ArchiveVerificationCounts {
        ArchiveVerificationCounts {
            valid_count: self.valid_count.load(Relaxed),
            forged_count: self.forged_count.load(Relaxed),
            unverified_count: self.unverified_count.load(Relaxed),
        }
    }

    /// Queues the final `block`, whose parent produced `parent`, and returns at once.
    pub fn queue_block(self: &Arc<Self>, parent: &State, block: &Block) {
        let (is_sharded, height) = (has_several_shards(parent), block.header.height);
        let mut guard = self.queue.lock();
        if is_sharded {
            guard.get_or_insert_with(|| BlockQueue::new(parent.tip.height));
        }
        let Some(queue) = &mut *guard else { return };
        let batches = block.lane_batches.iter().map(|batch| &batch.payload);
        let batches = batches.chain(block.batches.iter().map(|batch| &**batch));
        if !queue.push_block(height, batches.map(|batch| batch.count_entries()).sum()) {
            self.unverified_count.fetch_add(1, Relaxed);
            return;
        }
        drop(guard);
        // A height with one shard only advances the progress.
        let (verifier, inputs) =
            (self.clone(), is_sharded.then(|| (parent.clone(), block.clone())));
        self.thread.queue_task(Box::new(move || {
            if let Some((parent, block)) = inputs {
                verifier.verify_block(&parent, &block);
            }
            verifier.finish_block(height);
        }));
    }

    /// Reports the blocks up to `state` that were never queued, since the node lacks their parents'
    /// states. `cause` names the reason in the log.
    pub fn skip_to_state(self: &Arc<Self>, state: &State, cause: &'static str) {
        let mut guard = self.queue.lock();
        if has_several_shards(state) {
            guard.get_or_insert_with(|| BlockQueue::new(Height(0)));
        }
        let Some(queue) = &mut *guard else { return };
        let Some(heights) = queue.advance_height(state.tip.height) else { return };
        drop(guard);
        self.unverified_count.fetch_add(heights.end().0 - heights.start().0 + 1, Relaxed);
        log_unverified_blocks(heights, cause);
        let verifier = self.clone();
        self.thread.queue_task(Box::new(move || verifier.write_progress()));
    }

    fn verify_block(&self, parent: &State, block: &Block) {
        let Some(location) = find_block_forgery(parent, block) else {
            self.valid_count.fetch_add(1, Relaxed);
            return;
        };
        log_forgery(parent, block, location);
        self.forged_count.fetch_add(1, Relaxed);
    }

    fn finish_block(&self, height: Height) {
        let (skipped_heights, is_idle) = {
            let mut guard = self.queue.lock();
            let queue = guard.as_mut().expect("the block was queued");
            (queue.pop_block(), queue.is_empty())
        };
        if let Some(heights) = skipped_heights {
            log_unverified_blocks(heights, "lag");
        }
        if is_idle || height.0.is_multiple_of(PROGRESS_INTERVAL) {
            self.write_progress();
        }
    }

    fn write_progress(&self) {
        let height = self.queue.lock().as_ref().map(BlockQueue::get_finished_height);
        height.into_iter().for_each(|height| self.progress_file.write_height(height));
    }
}

fn log_unverified_blocks(heights: RangeInclusive<Height>, cause: &str) {
    tracing::warn!(
        event = "blocks_unverified",
        first_height = heights.start().0,
        last_height = heights.end().0,
        cause,
        "the archive has not verified every signature of these blocks"
    );
}
