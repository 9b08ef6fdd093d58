//! Takes from `history_urls` what the peers do not supply, and verifies it like a peer's data.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::{BlockArchive, Chain, ChainError, PublishedArchive, VerifiedSnapshot};
use dervanta_history_store::{HistoryStore, SEGMENT_HEIGHT_COUNT, StoreManifest};
use dervanta_sync::{FinalityVerifier, PinnedBlock, TrustRoot};
use dervanta_transfer::FinalityVerdict;
use dervanta_types::{BlockId, Checkpoint, FinalBlock, Height, HistoryBlock};

use super::backoff::Backoff;
use super::history_availability::StoreAvailability;
use super::history_search::HistorySearch;
use super::history_snapshots::SnapshotAttempts;
use super::history_source::HistorySource;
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
/// How long a manifest is used while the node lacks blocks, and while it lacks none.
const MANIFEST_MAX_AGES: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(600));
const MAX_BACKFILL_DELAY: Duration = Duration::from_secs(60);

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
    /// The number of heights that this step has backfilled.
    backfilled_count: u32,
    /// The position of the source of the last backfill, and how many heights it may supply next.
    /// That doubles at each success, so that a slow source is measured with a single height.
    batch_limit: (usize, usize),
    verifier: TrustRoot<Chain>,
    pinned_block: Option<PinnedBlock>,
    pin_backoff: Backoff,
    /// The lowest block that the stores' headers have linked to the pinned block.
    pin_ancestor: Option<PinnedBlock>,
    /// It stays until the tip reaches it, because a store lacks the newest heights.
    checkpoint: Option<Checkpoint>,
    /// The tip's height after the last update, so that another one shows the progress of peers.
    expected_height: Height,
    peer_progress_time: Duration,
    snapshot_attempts: SnapshotAttempts,
    /// By the position of their source.
    availabilities: BTreeMap<usize, StoreAvailability>,
    /// By the position of a source, and the highest height of a gap that it has not supplied.
    backfill_backoffs: BTreeMap<(usize, Height), Backoff>,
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
            backfilled_count: 0,
            batch_limit: (0, 1),
            pinned_block,
            pin_backoff: Backoff::default(),
            pin_ancestor: pinned_block,
            checkpoint: None,
            expected_height: chain.head.get_height(),
            peer_progress_time: Duration::ZERO,
            snapshot_attempts: SnapshotAttempts::default(),
            availabilities: BTreeMap::new(),
            backfill_backoffs: BTreeMap::new(),
            searches: BTreeMap::new(),
            import_height: None,
            next_import_time: Duration::ZERO,
            chain,
        }
    }

    /// Backfills up to a segment of each gap, and returns any update of the tip and the delay until the
    /// next step. `checkpoint` is trusted, and `free_bytes` is the free space of the data directory.
    pub fn run_step(
        &mut self,
        now: Duration,
        checkpoint: Option<Checkpoint>,
        free_bytes: u64,
    ) -> anyhow::Result<(Option<TipUpdate>, Duration)> {
        self.sort_sources(now);
        self.poll_manifests(now);
        self.poll_pinned_block(now)?;
        let has_backfilled =
            self.backfill_gaps(now)? || self.search_gaps(now)? || self.import_results(now)?;
        let height = self.chain.head.get_height();
        if std::mem::replace(&mut self.expected_height, height) != height
            || self.chain.head.is_synced()
        {
            self.peer_progress_time = now;
        }
        self.snapshot_attempts.remove_reached(height);
        // An operator's checkpoint replaces one that a peer has proven.
        let roots = self.chain.head.get_pending_checkpoints().roots;
        self.checkpoint = (self.checkpoint.into_iter().chain(checkpoint))
            .filter(|value| value.height > height)
            .min_by_key(|value| roots.iter().all(|(root, _)| root != value));
        let timeout = self
            .chain
            .diagnosis
            .get_snapshot_progress()
            .map_or(STALL_TIMEOUT, |_| PEER_DOWNLOAD_TIMEOUT);
        let is_stalled = now >= self.peer_progress_time + timeout;
        let update = if is_stalled { self.fetch_update(now, free_bytes)? } else { None };
        let has_progress =
            has_backfilled || update.is_some() || (is_stalled && self.link_pin_ancestor());
        let delay = if has_progress { Duration::ZERO } else { POLL_INTERVAL };
        Ok((update, delay))
    }

    fn poll_manifests(&mut self, now: Duration) {
        let is_idle = self.chain.head.is_synced() && self.chain.stored.list_block_gaps().is_empty();
        let max_age = if is_idle { MANIFEST_MAX_AGES.1 } else { MANIFEST_MAX_AGES.0 };
        let expects_segments = self.chain.head.get_height().0 > 2 * SEGMENT_HEIGHT_COUNT;
        for source in &self.sources {
            let availability = self.availabilities.entry(source.position).or_default();
            availability.poll_manifest(source, now, max_age, expects_segments);
        }
    }

    /// Returns `None` while `source` is unavailable.
    fn get_manifest(&self, source: &HistorySource) -> Option<&StoreManifest> {
        self.availabilities.get(&source.position)?.manifest.as_ref()
    }

    /// Returns the indices of the sources that answered the last read of their manifest.
    fn list_available_indices(&self) -> Vec<usize> {
        let indices = 0..self.sources.len();
        indices.filter(|&index| self.get_manifest(&self.sources[index]).is_some()).collect()
    }

    /// The fastest source goes first. The others' costs decay, so that each is measured again.
    fn sort_sources(&mut self, now: Duration) {
        let height_count = std::mem::take(&mut self.backfilled_count).max(1);
        if let Some((position, start_time)) = self.measurement.take() {
            for source in &mut self.sources {
                source.cost = match source.position == position {
                    true => (now - start_time) / height_count,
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
        let heights =
            BTreeSet::from_iter(block_heights.chain(stored.list_repairable_history_heights()));
        self.backfill_backoffs.retain(|(_, height), _| heights.contains(height));
        for height in heights {
            for index in self.list_available_indices() {
                let source = &self.sources[index];
                let backoff = self.backfill_backoffs.entry((source.position, height)).or_default();
                if !backoff.is_due(now) {
                    continue;
                }
                let max_count =
                    if self.batch_limit.0 == source.position { self.batch_limit.1 } else { 1 };
                let height_count = stored.backfill_heights(source, height, max_count)?;
                if height_count > 0 {
                    self.batch_limit = (source.position, max_count.saturating_mul(2));
                    self.backfilled_count += height_count as u32;
                    self.record_success(now, index);
                    has_stored = true;
                    break;
                }
                // Nothing verifies the tip's block until its child has arrived.
                if height < stored.get_height() {
                    backoff.record_failure(now, MAX_BACKFILL_DELAY);
                }
            }
        }
        Ok(has_stored)
    }

    /// Splits the gaps at the blocks that a store has inside them. Returns whether a search continues.
    fn search_gaps(&mut self, now: Duration) -> Result<bool, ChainError> {
        let (stored, mut is_searching) = (&self.chain.stored, false);
        for source in &self.sources {
            let Some(last_height) = self.get_manifest(source).map(|manifest| manifest.last_height)
            else {
                continue;
            };
            let search = self.searches.entry(source.position).or_default();
            let heights =
                search.search_segment(now, source, last_height, &stored.list_block_gaps());
            is_searching |= heights.is_some();
            for height in heights.unwrap_or_default() {
                stored.backfill_height(source, height)?;
            }
        }
        Ok(is_searching)
    }

    /// Reads the results of the next importable height. Returns whether the pass continues.
    fn import_results(&mut self, now: Duration) -> Result<bool, ChainError> {
        let indices = self.list_available_indices();
        if now < self.next_import_time || indices.is_empty() {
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
        for index in indices {
            let source = &self.sources[index];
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

    /// A node that needs every block takes a snapshot only if no store has the next one.
    fn fetch_update(
        &mut self,
        now: Duration,
        free_bytes: u64,
    ) -> anyhow::Result<Option<TipUpdate>> {
        let prefers_blocks = self.chain.stored.needs_every_block();
        for is_block in [prefers_blocks, !prefers_blocks] {
            for index in self.list_available_indices() {
                let update = match is_block {
                    true => self
                        .fetch_block(index)
                        .map(|block| (block.get_height(), TipUpdate::Block(block))),
                    false => (self.fetch_snapshot(now, index, free_bytes)?).map(|snapshot| {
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

    fn prove_block(&self, source: &HistorySource, height: Height) -> Option<HistoryBlock> {
        source.prove_block(height, &self.checkpoint?, &self.chain.head.get_genesis().chain_id)
    }

    fn prove_block_id(&self, source: &HistorySource, height: Height) -> Option<BlockId> {
        let HistoryBlock::Recorded(block) = self.prove_block(source, height)? else { return None };
        Some(block.block_id)
    }

    /// Compares the pinned block with the stores' history, if the tip has passed it without that.
    fn poll_pinned_block(&mut self, now: Duration) -> anyhow::Result<()> {
        let stored = &self.chain.stored;
        let Some(pin) = self.pinned_block.filter(|&pin| {
            pin.height <= stored.get_height()
                && stored.get_manifest().get_fields().verified_block != Some(pin)
        }) else {
            return Ok(());
        };
        if !self.pin_backoff.is_due(now) || self.list_available_indices().is_empty() {
            return Ok(());
        }
        self.pin_backoff.record_failure(now, POLL_INTERVAL);
        (stored.find_published_block_id(pin.height))
            .map_or(Ok(()), |block_id| self.compare_pinned_block(pin, block_id))
    }

    /// Fails unless `pin` has the proven `block_id`.
    fn compare_pinned_block(&self, pin: PinnedBlock, block_id: BlockId) -> anyhow::Result<()> {
        pin.check_block(pin.height, block_id)?;
        let manifest = self.chain.stored.get_manifest();
        Ok(manifest.edit_fields(|manifest| manifest.verified_block = Some(pin))?)
    }

    /// Links one more ancestor to a pinned block above the tip, and returns whether it does.
    fn link_pin_ancestor(&mut self) -> bool {
        let (head, next_height) = (&self.chain.head, self.expected_height.get_next());
        let Some(PinnedBlock { height, block_id }) = self.pin_ancestor.filter(|block| {
            block.height > next_height && head.get_proven_block_id(next_height).is_none()
        }) else {
            return false;
        };
        let indices = self.list_available_indices().into_iter();
        let mut blocks = indices.filter_map(|index| self.sources[index].read_block(height));
        let Some(child) = blocks.find(|child| child.block.header.compute_id() == block_id) else {
            return false;
        };
        let block =
            PinnedBlock { height: Height(height.0 - 1), block_id: child.block.header.parent_id };
        head.record_proven_block(block);
        self.pin_ancestor = Some(block);
        true
    }

    /// Returns the ID that a pending checkpoint at or above `height` requires there.
    fn link_block(&self, source: &HistorySource, height: Height) -> Option<BlockId> {
        let head = &self.chain.head;
        if let Some(block_id) = head.get_proven_block_id(height) {
            return Some(block_id);
        }
        let checkpoint = head.get_pending_checkpoints().find_root_above(height.get_previous()?)?;
        let HistoryBlock::Recorded(block) =
            source.prove_block(height, &checkpoint, &head.get_genesis().chain_id)?
        else {
            return None;
        };
        head.record_proven_block(PinnedBlock { height, block_id: block.block_id });
        Some(block.block_id)
    }

    fn fetch_block(&mut self, source_index: usize) -> Option<FinalBlock> {
        let (source, height) = (&self.sources[source_index], self.expected_height.get_next());
        let head = &self.chain.head;
        let linked_id = match head
            .get_pending_checkpoints()
            .requires_link(height, head.read_state().tip.version)
        {
            true => Some(self.link_block(source, height)?),
            false => None,
        };
        let FinalBlock { block, certificate } = source.read_block(height)?;
        // The tip can expire during that read.
        let proven_id = match linked_id.is_some() || head.may_follow_chain() {
            true => linked_id,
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
        now: Duration,
        source_index: usize,
        free_bytes: u64,
    ) -> anyhow::Result<Option<VerifiedSnapshot>> {
        let source = &self.sources[source_index];
        let Some(height) = self.find_snapshot(now, source) else { return Ok(None) };
        self.snapshot_attempts.record_attempt((source.position, height), now);
        let Some(anchor_id) = self.prove_block_id(source, height.get_next()) else {
            return Ok(None);
        };
        // A peer's checkpoint, which may have proven the anchor, rests only on a group's signature.
        let checkpoints = self.chain.head.get_pending_checkpoints();
        let is_pending = checkpoints.roots.iter().any(|&(root, _)| Some(root) == self.checkpoint);
        if !is_pending
            && checkpoints.has_pin_above(height.get_next())
            && self.link_block(source, height.get_next()) != Some(anchor_id)
        {
            return Ok(None);
        }
        let skipped_heights = self.expected_height.get_next()..=height;
        if let Some(pin) = self.pinned_block.filter(|pin| skipped_heights.contains(&pin.height)) {
            match self.prove_block(source, pin.height) {
                Some(HistoryBlock::Recorded(block)) => {
                    self.compare_pinned_block(pin, block.block_id)?
                }
                // Its headers are compared after the jump, and the node signs nothing until then.
                Some(HistoryBlock::AncestorOf(_)) => {}
                None => return Ok(None),
            }
        }
        let attempts = &mut self.snapshot_attempts;
        Ok(attempts.fetch_snapshot(&self.chain, source, (height, anchor_id), free_bytes)?)
    }

    fn find_snapshot(&self, now: Duration, source: &HistorySource) -> Option<Height> {
        let heights = self.expected_height.get_next()..self.checkpoint?.height;
        self.get_manifest(source)?.snapshot_heights.iter().copied().rfind(|&height| {
            heights.contains(&height)
                && self.snapshot_attempts.is_due((source.position, height), now)
        })
    }
}
