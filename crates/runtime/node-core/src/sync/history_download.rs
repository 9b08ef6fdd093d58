//! Takes from `history_urls` what the peers do not supply, and verifies it like a peer's data.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::{BlockArchive, Chain, ChainError, PublishedArchive, VerifiedSnapshot};
use dervanta_history_store::HistoryStore;
use dervanta_sync::{FinalityVerifier, PinnedBlock, TrustRoot};
use dervanta_transfer::FinalityVerdict;
use dervanta_types::{BlockId, Checkpoint, FinalBlock, Height};

use super::history_search::HistorySearch;
use super::history_source::HistorySource;
use super::service::verify_snapshot;
use crate::executor::Executor;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The stores advance the tip only after the peers have failed to for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// Applies instead during the download of a peer's snapshot, which faulty peers can prolong.
const PEER_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// A source that does not answer costs two timeouts for each height.
const FAILURE_COST: Duration = Duration::from_secs(20);
/// Each slower source gets about this fraction of the time.
const COST_DECAY_DIVISOR: u32 = 16;
/// Interval between two passes over the heights whose results the node cannot recompute.
const IMPORT_INTERVAL: Duration = Duration::from_secs(600);

/// What the host passes to the executor before the next step.
pub enum TipUpdate {
    /// The block after the tip.
    Block(FinalBlock),
    /// A snapshot above the tip.
    Snapshot(Box<VerifiedSnapshot>),
}

impl TipUpdate {
    /// Moves the tip of `executor`.
    pub fn apply_to(self, executor: &mut Executor) -> anyhow::Result<()> {
        match self {
            Self::Block(block) => executor.execute_block(&block),
            Self::Snapshot(snapshot) => executor.install_snapshot(*snapshot),
        }
    }
}

/// Reads the history stores. A step blocks for its requests.
pub struct HistoryDownloader {
    chain: Arc<Chain>,
    sources: Vec<HistorySource>,
    /// The position of the only source that the last step needed, and the start of that step.
    measurement: Option<(usize, Duration)>,
    verifier: TrustRoot<Chain>,
    pinned_block: Option<PinnedBlock>,
    /// It stays until the tip reaches it, because a store lacks the newest heights.
    checkpoint: Option<Checkpoint>,
    /// The tip's height after the last update, so that another one shows the progress of peers.
    expected_height: Height,
    peer_progress_time: Duration,
    /// The snapshots that were false or unreadable, each with the position of its source.
    rejected_snapshots: BTreeSet<(usize, Height)>,
    /// By the position of their source.
    searches: BTreeMap<usize, HistorySearch>,
    /// The last height of the current pass over the importable results.
    import_height: Option<u64>,
    next_import_time: Duration,
}

impl HistoryDownloader {
    /// Also lets the clients of `chain` read `stores`. The chain must contain `pinned_block`.
    pub fn new(
        chain: Arc<Chain>,
        stores: Vec<HistoryStore>,
        pinned_block: Option<PinnedBlock>,
    ) -> Self {
        let sources = stores
            .into_iter()
            .enumerate()
            .map(|(index, store)| HistorySource::new(store, index + 1));
        if sources.len() > 0 {
            chain.stored.set_published_archives(
                sources.clone().map(|source| Box::new(source) as _).collect(),
            );
        }
        Self {
            sources: sources.collect(),
            verifier: TrustRoot::new(chain.clone(), chain.head.get_genesis().header.clone()),
            measurement: None,
            pinned_block,
            checkpoint: None,
            expected_height: chain.head.get_height(),
            peer_progress_time: Duration::ZERO,
            rejected_snapshots: BTreeSet::new(),
            searches: BTreeMap::new(),
            import_height: None,
            next_import_time: Duration::ZERO,
            chain,
        }
    }

    /// Backfills one height of each gap, and returns any update of the tip and the delay until the
    /// next step. `checkpoint` is trusted, and `free_bytes` is the free space of the data directory.
    pub fn run_step(
        &mut self,
        now: Duration,
        checkpoint: Option<Checkpoint>,
        free_bytes: u64,
    ) -> anyhow::Result<(Option<TipUpdate>, Duration)> {
        self.sort_sources(now);
        let has_backfilled =
            self.backfill_gaps(now)? || self.search_gaps(now)? || self.import_results(now)?;
        let height = self.chain.head.get_height();
        if std::mem::replace(&mut self.expected_height, height) != height
            || self.chain.head.is_synced()
        {
            self.peer_progress_time = now;
        }
        self.checkpoint =
            self.checkpoint.into_iter().chain(checkpoint).find(|value| value.height > height);
        let timeout = self
            .chain
            .diagnosis
            .get_snapshot_progress()
            .map_or(STALL_TIMEOUT, |_| PEER_DOWNLOAD_TIMEOUT);
        let update = match now >= self.peer_progress_time + timeout {
            true => self.fetch_update(now, free_bytes)?,
            false => None,
        };
        let delay = if has_backfilled || update.is_some() { Duration::ZERO } else { POLL_INTERVAL };
        Ok((update, delay))
    }

    /// The fastest source goes first. The others' costs decay, so that each is measured again.
    fn sort_sources(&mut self, now: Duration) {
        if let Some((position, start_time)) = self.measurement.take() {
            for source in &mut self.sources {
                source.cost = match source.position == position {
                    true => now - start_time,
                    false => source.cost.saturating_sub((now - start_time) / COST_DECAY_DIVISOR),
                };
            }
        }
        self.sources.sort_by_key(|source| source.cost);
    }

    /// Records that the source at `index` has supplied what the earlier ones lacked, in the step that
    /// started at `now`.
    fn record_success(&mut self, now: Duration, index: usize) {
        self.sources[..index].iter_mut().for_each(|source| source.cost = FAILURE_COST);
        self.sources[index].cost = Duration::ZERO;
        self.measurement = (index == 0).then(|| (self.sources[0].position, now));
    }

    fn backfill_gaps(&mut self, now: Duration) -> Result<bool, ChainError> {
        let (stored, mut has_stored) = (self.chain.stored.clone(), false);
        let block_heights = stored.list_block_gaps().into_iter().map(|gap| Height(*gap.end()));
        for height in
            BTreeSet::from_iter(block_heights.chain(stored.list_repairable_history_heights()))
        {
            for index in 0..self.sources.len() {
                if stored.backfill_height(&self.sources[index], height)? {
                    self.record_success(now, index);
                    has_stored = true;
                    break;
                }
            }
        }
        Ok(has_stored)
    }

    /// Splits the gaps at the blocks that a store has inside them. Returns whether a search continues.
    fn search_gaps(&mut self, now: Duration) -> Result<bool, ChainError> {
        let (stored, mut is_searching) = (&self.chain.stored, false);
        for source in &self.sources {
            let search = self.searches.entry(source.position).or_default();
            let heights = search.search_segment(now, source, &stored.list_block_gaps());
            is_searching |= heights.is_some();
            for height in heights.unwrap_or_default() {
                stored.backfill_height(source, height)?;
            }
        }
        Ok(is_searching)
    }

    /// Reads the results of the next importable height. Returns whether the pass continues.
    fn import_results(&mut self, now: Duration) -> Result<bool, ChainError> {
        if now < self.next_import_time {
            return Ok(false);
        }
        let (stored, previous_height) = (self.chain.stored.clone(), self.import_height);
        let min_height = previous_height.map_or(0, |height| height + 1);
        let run = stored.get_importable_heights().into_iter().find(|run| *run.end() >= min_height);
        self.import_height = run.map(|run| min_height.max(*run.start()));
        let Some(height) = self.import_height.map(Height) else {
            self.next_import_time = previous_height.map_or(now, |_| now + IMPORT_INTERVAL);
            return Ok(false);
        };
        let Some(max_bytes) = stored.read_max_results_bytes(height) else { return Ok(true) };
        for (index, source) in self.sources.iter().enumerate() {
            let Some(bytes) = source.read_results_bytes(height, max_bytes) else { continue };
            // A peer may have supplied the results during that read.
            if stored.import_results(height, &bytes)?
                || !stored.get_importable_heights().contains(&height.0)
            {
                self.record_success(now, index);
                break;
            }
            source.report_failure(format!("its results of height {height} are not the final ones"));
        }
        Ok(true)
    }

    /// An archive needs every block anyway, so it takes a snapshot only if no store has the next one.
    fn fetch_update(
        &mut self,
        now: Duration,
        free_bytes: u64,
    ) -> anyhow::Result<Option<TipUpdate>> {
        let is_archive = self.chain.stored.is_archive();
        for is_block in [is_archive, !is_archive] {
            for index in 0..self.sources.len() {
                let update = match is_block {
                    true => self
                        .fetch_block(index)
                        .map(|block| (block.get_height(), TipUpdate::Block(block))),
                    false => (self.fetch_snapshot(index, free_bytes)?).map(|snapshot| {
                        (snapshot.get_height(), TipUpdate::Snapshot(snapshot.into()))
                    }),
                };
                if let Some((height, update)) = update {
                    self.record_success(now, index);
                    self.expected_height = height;
                    return Ok(Some(update));
                }
            }
        }
        Ok(None)
    }

    fn prove_block_id(&self, source: &HistorySource, height: Height) -> Option<BlockId> {
        source.prove_block_id(height, &self.checkpoint?, &self.chain.head.get_genesis().chain_id)
    }

    fn fetch_block(&mut self, source_index: usize) -> Option<FinalBlock> {
        let (source, height) = (&self.sources[source_index], self.expected_height.get_next());
        let FinalBlock { block, certificate } = source.read_block(height)?;
        // The tip can expire during that read.
        let proven_id = match self.chain.head.may_follow_chain() {
            true => None,
            false => Some(self.prove_block_id(source, height)?),
        };
        if proven_id.is_none_or(|block_id| block_id == block.header.compute_id())
            && self.verifier.verify_certificate(&block.header, &certificate)
                == FinalityVerdict::Proven
            && block.is_body_consistent()
        {
            return Some(FinalBlock { block, certificate });
        }
        source.report_failure(format!("its block of height {height} is not the final one"));
        None
    }

    /// Tries the newest snapshot of a source between the tip and the checkpoint.
    fn fetch_snapshot(
        &mut self,
        source_index: usize,
        free_bytes: u64,
    ) -> anyhow::Result<Option<VerifiedSnapshot>> {
        let source = &self.sources[source_index];
        let Some((height, anchor_id)) = self.find_snapshot(source) else { return Ok(None) };
        let skipped_heights = self.expected_height.get_next()..=height;
        if let Some(pin) = self.pinned_block.filter(|pin| skipped_heights.contains(&pin.height)) {
            let Some(block_id) = self.prove_block_id(source, pin.height) else { return Ok(None) };
            pin.check_block(pin.height, block_id)?;
            self.chain
                .stored
                .get_manifest()
                .edit_fields(|manifest| manifest.verified_block = Some(pin))?;
        }
        match self.download_snapshot(source, height, anchor_id, free_bytes) {
            Err(error @ ChainError::InvalidSnapshot { .. }) => {
                source.report_failure(error);
                self.rejected_snapshots.insert((source.position, height));
                Ok(None)
            }
            Err(error @ ChainError::DamagedDownload(_)) => {
                tracing::warn!(%error, "downloading the snapshot again");
                Ok(None)
            }
            snapshot => Ok(Some(snapshot?)),
        }
    }

    /// Returns the height of a snapshot, and the proven ID of the next block.
    fn find_snapshot(&self, source: &HistorySource) -> Option<(Height, BlockId)> {
        let heights = self.expected_height.get_next()..self.checkpoint?.height;
        let height = source.read_manifest()?.snapshot_heights.into_iter().rfind(|&height| {
            heights.contains(&height)
                && !self.rejected_snapshots.contains(&(source.position, height))
        })?;
        Some((height, self.prove_block_id(source, height.get_next())?))
    }

    fn download_snapshot(
        &self,
        source: &HistorySource,
        height: Height,
        anchor_id: BlockId,
        free_bytes: u64,
    ) -> Result<VerifiedSnapshot, ChainError> {
        let reject_snapshot = |cause: &str| ChainError::InvalidSnapshot {
            anchor_height: height.get_next(),
            cause: cause.into(),
        };
        let offer = (source.read_offer(height))
            .filter(|offer| {
                offer.anchor.compute_id() == anchor_id && offer.manifest.is_well_formed()
            })
            .ok_or_else(|| reject_snapshot("its descriptor is missing or false"))?;
        // A false manifest is detected only after its download, and a full disk stops the node.
        if offer.manifest.size_bytes > free_bytes / 2 {
            return Err(reject_snapshot("it exceeds half of the free space of data_directory"));
        }
        let mut download = self.chain.stored.begin_download(height, (*offer.manifest).clone())?;
        for index in download.list_missing_chunks() {
            if !download
                .write_chunk(index, &source.read_chunk(height, index).unwrap_or_default())?
            {
                return Err(reject_snapshot(&format!("chunk {index} is missing or false")));
            }
        }
        verify_snapshot(&self.chain, download, &offer.anchor)
    }
}
