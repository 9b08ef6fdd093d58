//! Publishes the stored chain to `history_directory`. No failure here stops the node.

use std::ops::RangeInclusive;
use std::time::Duration;

use dervanta_chain::Chain;
use dervanta_chain::genesis::Genesis;
use dervanta_history_store::{
    HistoryStoreError, Publication, PublishedChain, Publisher, RecordKind,
};
use dervanta_storage::{HeightSet, StoragePath};
use dervanta_sync::{list_offered_heights, read_offer};
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use dervanta_types::{DrawId, FinalBlock, Height, ValidatorId};
use tracing::{info, warn};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Objects are immutable, so publication waits at a gap until its repair has stalled for this long.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(120);
/// A tip that is this much older than one round is published, since a relaunch may follow.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(120);

/// Drives a [`Publisher`], and makes pruning wait for it.
pub struct HistoryPublisher {
    publisher: Publisher,
    /// The heights that the node is restoring in each log, with the time of their last change.
    incomplete_heights: Option<(Vec<HeightSet>, Duration)>,
    /// The tip's height, with the time of its last change.
    tip_height: Option<(u64, Duration)>,
}

impl HistoryPublisher {
    /// Call it before `chain` can prune. `name` must differ between the publishers of `directory`.
    pub fn new(chain: &Chain, directory: StoragePath, name: &str) -> Self {
        let publisher = Publisher::new(directory, chain.head.get_genesis().chain_id, name);
        chain.stored.set_unpublished_height(publisher.get_unpublished_height());
        Self { publisher, incomplete_heights: None, tip_height: None }
    }

    /// Publishes at most one object, and returns the delay until the next step.
    pub fn run_step(&mut self, chain: &Chain, now: Duration) -> Duration {
        let result = self.publish_object(chain, now);
        chain.stored.set_unpublished_height(self.publisher.get_unpublished_height());
        if let Some(error) = self.publisher.take_genesis_error() {
            warn!(event = "history_publication_failed", %error, "cannot publish the genesis");
        }
        match result {
            Ok(None) => return POLL_INTERVAL,
            Ok(Some(Publication::Segment(heights))) => {
                let (first_height, last_height) = (heights.start().0, heights.end().0);
                info!(
                    event = "history_published",
                    first_height, last_height, "published a segment"
                );
            }
            Ok(Some(Publication::Gap(heights))) => {
                let (first_height, last_height) = (heights.start().0, heights.end().0);
                let message =
                    "the node lacks records of these heights, and has published the others";
                warn!(event = "history_incomplete", first_height, last_height, message);
            }
            Ok(Some(Publication::Tail(heights))) => {
                let (first_height, last_height) = (heights.start().0, heights.end().0);
                let message = "published the last heights of a paused chain";
                info!(event = "history_tail_published", first_height, last_height, message);
            }
            Ok(Some(Publication::Snapshot(height))) => {
                info!(event = "snapshot_published", height = height.0, "published a snapshot");
            }
            Err(error) => {
                warn!(event = "history_publication_failed", %error, "cannot write history_directory");
                return RETRY_INTERVAL;
            }
        }
        Duration::ZERO
    }

    fn publish_object(
        &mut self,
        chain: &Chain,
        now: Duration,
    ) -> Result<Option<Publication>, HistoryStoreError> {
        if self.incomplete_heights.is_none() {
            chain.stored.find_lost_records();
        }
        let tip_height = chain.head.get_height().0;
        self.tip_height.take_if(|(previous, _)| *previous != tip_height);
        let (_, tip_time) = *self.tip_height.get_or_insert((tip_height, now));
        let round_interval_ms = chain.head.get_genesis().header.parameters.round_interval_ms;
        let is_paused = now >= tip_time + Duration::from_millis(round_interval_ms) + PAUSE_TIMEOUT;
        // A new tip's results may be unwritten. A snapshot's gap is known before it moves the tip.
        let mut end_height = tip_height + u64::from(is_paused);
        let heights = chain.stored.list_restorable_heights();
        self.incomplete_heights.take_if(|(previous, _)| *previous != heights);
        let (heights, change_time) = &*self.incomplete_heights.get_or_insert((heights, now));
        let is_stalled = now >= *change_time + REPAIR_TIMEOUT;
        let gaps = heights.iter().filter(|_| !is_stalled).flat_map(HeightSet::iter);
        let awaited_heights = HeightSet::from_iter(gaps.cloned());
        let next_height = self.publisher.read_position()?;
        if let Some(gap) = awaited_heights.iter().find(|gap| *gap.start() >= next_height.0) {
            end_height = end_height.min(*gap.start());
        }
        let last_height = Height(end_height.saturating_sub(1));
        let is_paused = end_height > tip_height;
        self.publisher.run_step(&PublishedRange { chain, last_height, is_paused, awaited_heights })
    }
}

struct PublishedRange<'a> {
    chain: &'a Chain,
    last_height: Height,
    is_paused: bool,
    awaited_heights: HeightSet,
}

impl PublishedChain for PublishedRange<'_> {
    fn get_heights(&self) -> RangeInclusive<Height> {
        let stored = &self.chain.stored;
        // An archive backfills every height below its log.
        (if stored.is_archive() { Height(1) } else { stored.get_first_block_height() })
            ..=self.last_height
    }

    fn list_stored_heights(&self, kind: RecordKind) -> HeightSet {
        // The logs have the order of a segment's records.
        self.chain.stored.list_intact_heights().swap_remove(kind as usize)
    }

    fn list_awaited_heights(&self) -> HeightSet {
        self.awaited_heights.clone()
    }

    fn is_paused(&self) -> bool {
        self.is_paused
    }

    fn list_genesis_files(&self) -> Vec<StoragePath> {
        self.chain.head.get_genesis().list_state_files()
    }

    fn find_genesis_fault(&self, directory: &StoragePath) -> Option<String> {
        let chain_id = Genesis::open(directory)
            .and_then(|genesis| genesis.load_state())
            .map(|state| state.chain_id);
        match chain_id {
            Ok(chain_id) if chain_id == self.chain.head.get_genesis().chain_id => None,
            Ok(chain_id) => Some(format!("{directory} has the genesis of chain {chain_id}")),
            Err(error) => Some(error.to_string()),
        }
    }

    fn read_record(&self, height: Height, kind: RecordKind) -> Option<Vec<u8>> {
        let stored = &self.chain.stored;
        match kind {
            RecordKind::Block => stored.read_final_block(height),
            // Imported results would differ from those of another publisher of the same object.
            RecordKind::Results => stored.read_complete_results_record(height),
            RecordKind::HistoryRecord => {
                Some(encode_versioned(&*stored.read_history_record(height)?))
            }
        }
    }

    fn list_indexed_ids(&self, height: Height) -> Option<(Vec<DrawId>, Vec<ValidatorId>)> {
        self.chain.stored.list_indexed_ids(height)
    }

    fn are_records_equivalent(&self, kind: RecordKind, local: &[u8], published: &[u8]) -> bool {
        let decode_block = |bytes| Some(decode_versioned::<FinalBlock>(bytes).ok()?.block);
        kind == RecordKind::Block && decode_block(local) == decode_block(published)
    }

    fn get_snapshot_height(&self) -> Option<Height> {
        list_offered_heights(self.chain).into_iter().rfind(|&height| height <= self.last_height)
    }

    fn describe_snapshot(&self, height: Height) -> Option<(Vec<u8>, usize)> {
        let offer = read_offer(self.chain, height)?;
        Some((encode_versioned(&offer), offer.manifest.chunk_hashes.len()))
    }

    fn read_snapshot_chunk(&self, height: Height, index: usize) -> Option<Vec<u8>> {
        self.chain.stored.read_snapshot_chunk(height, index)
    }
}
