//! Writes a node's segments and snapshots to a directory, which other publishers may share.
//!
//! An object is staged, fsynced and then linked under its name, so it is complete or absent, and is
//! never overwritten. It counts as published once it has been read back and compared.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use dervanta_storage::{
    MAX_HEIGHT_RECORD_BYTES, StagedFile, StoragePath, create_directory, write_file_atomically,
};
use dervanta_types::{ChainId, DrawId, Height};

use crate::error::{HistoryStoreError, Result};
use crate::layout::{
    Segment, format_draw_name, format_genesis_name, format_manifest_name, format_snapshot_name,
    get_draw_directory_index,
};
use crate::reader::GENESIS_PART_BYTES;
use crate::record_file::{read_record, write_records};
use crate::{HistoryStore, ObjectSource, RecordKind, StoreManifest};

const FILE_MODE: u32 = 0o644;
/// The next snapshot is due once the segments after the last one are this many times as large.
const SEGMENT_TO_SNAPSHOT_RATIO: u64 = 8;

/// The verified data of a node.
pub trait PublishedChain {
    /// Returns the range from the lowest stored height to the highest whose records are final.
    fn get_heights(&self) -> RangeInclusive<Height>;

    /// Returns whether the chain has stopped, so that its last segment may never become complete.
    fn is_paused(&self) -> bool;

    /// Returns the files from which a reader loads the state at height 0.
    fn list_genesis_files(&self) -> Vec<StoragePath>;

    /// Returns the encoded record, unless the node lacks it.
    fn read_record(&self, height: Height, kind: RecordKind) -> Option<Vec<u8>>;

    /// Returns the ascending IDs of the draws whose record is in the results of `height`.
    fn list_finished_draws(&self, height: Height) -> Vec<DrawId>;

    /// Returns whether two different encodings of a record are both correct, such as one block with
    /// two commit certificates.
    fn are_records_equivalent(&self, kind: RecordKind, local: &[u8], published: &[u8]) -> bool;

    /// Returns the height of the newest snapshot that a reader can verify.
    fn get_snapshot_height(&self) -> Option<Height>;

    /// Returns what a reader needs to verify the snapshot of `height`, and its number of chunks.
    fn describe_snapshot(&self, height: Height) -> Option<(Vec<u8>, usize)>;

    /// Returns a chunk, unless the snapshot has been removed or damaged.
    fn read_snapshot_chunk(&self, height: Height, index: usize) -> Option<Vec<u8>>;
}

/// The result of one step of a [`Publisher`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Publication {
    /// The store has every record of these heights.
    Segment(RangeInclusive<Height>),
    /// The store has what the node has of these heights, and that is not everything.
    Gap(RangeInclusive<Height>),
    /// The store has what the node has of these last heights of a paused chain.
    Tail(RangeInclusive<Height>),
    /// The store has the snapshot of this height.
    Snapshot(Height),
}

/// Publishes one chain. It keeps its position in the store, so it fills an emptied store again.
pub struct Publisher {
    directory: StoragePath,
    chain_id: ChainId,
    /// Holds `next_height`. The staged object has the same name with another extension.
    position_path: StoragePath,
    next_height: Option<Height>,
    /// The last height of the newest [`Publication::Tail`].
    tail_height: Height,
}

impl Publisher {
    /// `publisher_name` must differ between the publishers of `directory`, and survive a restart.
    pub fn new(directory: StoragePath, chain_id: ChainId, publisher_name: &str) -> Self {
        let position_path = directory.join(format!("{chain_id}/publisher-{publisher_name}"));
        Self { directory, chain_id, position_path, next_height: None, tail_height: Height(0) }
    }

    /// Returns the lowest height that pruning must keep.
    pub fn get_unpublished_height(&self) -> Height {
        self.next_height.unwrap_or(Height(1))
    }

    /// Publishes again from `height`, whose records the node has gained.
    pub fn rewind_to(&mut self, height: Height) -> Result<()> {
        if height < self.load_position()? { self.store_position(height) } else { Ok(()) }
    }

    /// Publishes at most one object, and returns `None` if none is due. After an error, the next
    /// call tries the same object again.
    pub fn run_step(&mut self, chain: &impl PublishedChain) -> Result<Option<Publication>> {
        let (first_height, last_height) = chain.get_heights().into_inner();
        let next_height = self.load_position()?;
        let segment = Segment::from_height(next_height.max(first_height));
        if segment.get_last_height() > last_height {
            let heights = segment.get_first_height()..=last_height;
            if !chain.is_paused() || heights.is_empty() || self.tail_height == last_height {
                return self.publish_snapshot(chain, next_height);
            }
            self.publish_heights(chain, segment, last_height)?;
            self.tail_height = last_height;
            return Ok(Some(Publication::Tail(heights)));
        }
        // A publisher that joins a running chain has lost nothing.
        if Height(1) < next_height && next_height < segment.get_first_height() {
            self.store_position(segment.get_first_height())?;
            let last_skipped_height = Height(segment.get_first_height().0 - 1);
            return Ok(Some(Publication::Gap(next_height..=last_skipped_height)));
        }
        let is_complete = self.publish_heights(chain, segment, segment.get_last_height())?;
        self.store_position(segment.get_last_height().get_next())?;
        let heights = segment.get_first_height()..=segment.get_last_height();
        Ok(Some(if is_complete {
            Publication::Segment(heights)
        } else {
            Publication::Gap(heights)
        }))
    }

    /// Reads the first unpublished height. An absent or damaged position only repeats comparisons.
    pub fn load_position(&mut self) -> Result<Height> {
        let bytes = self.position_path.read_file()?.unwrap_or_default();
        Ok(*self.next_height.insert(serde_json::from_slice(&bytes).unwrap_or(Height(1))))
    }

    fn store_position(&mut self, height: Height) -> Result<()> {
        write_file_atomically(&self.position_path, height.0.to_string().as_bytes(), FILE_MODE)?;
        self.next_height = Some(height);
        Ok(())
    }

    /// Publishes `segment` up to `last_height`, and returns whether the store has all of it.
    fn publish_heights(
        &self,
        chain: &impl PublishedChain,
        segment: Segment,
        last_height: Height,
    ) -> Result<bool> {
        chain.list_genesis_files().iter().try_for_each(|path| self.publish_genesis_file(path))?;
        let is_complete = self.publish_segment(chain, segment, last_height)?;
        (segment.get_first_height().0..=last_height.0)
            .try_for_each(|height| self.publish_draws(chain, Height(height)))?;
        self.update_manifest(last_height)?;
        Ok(is_complete)
    }

    /// A node can run without its genesis ledger, so an unreadable file waits for the next segment.
    fn publish_genesis_file(&self, path: &StoragePath) -> Result<()> {
        let file_name = path.get_path().file_name().unwrap_or_default().to_string_lossy();
        let name = format_genesis_name(&self.chain_id, &file_name);
        if self.directory.join(&name).exists() {
            return Ok(());
        }
        let Ok(Some(size_bytes)) = path.read_size_bytes() else { return Ok(()) };
        let read_local =
            |offset| path.get_parent().read_range(&file_name, offset, GENESIS_PART_BYTES).ok()?;
        let (staged, offsets) =
            (self.create_staged_file()?, (0..size_bytes).step_by(GENESIS_PART_BYTES));
        for offset in offsets.clone() {
            let Some(bytes) = read_local(offset) else { return Ok(()) };
            staged.file.write_at(offset, &bytes)?;
        }
        self.link_object(&staged, &name)?;
        for offset in offsets {
            if self.open_store().read_genesis_part(&file_name, offset)? != read_local(offset) {
                return Err(HistoryStoreError::reject_object(
                    &name,
                    "it differs from the local file",
                ));
            }
        }
        Ok(())
    }

    /// Publishes `height` as the finishing height of its draws. Those of one directory share a file.
    fn publish_draws(&self, chain: &impl PublishedChain, height: Height) -> Result<()> {
        let ids = chain.list_finished_draws(height);
        for ids in ids.chunk_by(|&id, &next_id| {
            get_draw_directory_index(id) == get_draw_directory_index(next_id)
        }) {
            let staged = self.create_staged_file()?;
            staged.file.write_at(0, height.0.to_string().as_bytes())?;
            staged.file.sync_data()?;
            let directory =
                self.directory.join(format_draw_name(&self.chain_id, ids[0])).get_parent();
            create_directory(&directory)?;
            for &id in ids {
                let name = format_draw_name(&self.chain_id, id);
                link_if_absent(&staged, &self.directory.join(&name))?;
                if self.open_store().read_draw_height(id)? != Some(height) {
                    return Err(HistoryStoreError::reject_object(
                        &name,
                        format!("expected height {height}"),
                    ));
                }
            }
            directory.sync_directory()?;
        }
        Ok(())
    }

    /// Returns whether the store has the complete segment.
    fn publish_segment(
        &self,
        chain: &impl PublishedChain,
        segment: Segment,
        last_height: Height,
    ) -> Result<bool> {
        let records = Vec::from_iter(segment.iter_records());
        let read_local = |index: usize| {
            let (height, kind) = records[index];
            (height <= last_height).then(|| chain.read_record(height, kind))?
        };
        let (mut name, mut indices) =
            (segment.format_name(&self.chain_id), BTreeSet::from_iter(0..records.len()));
        if !self.directory.join(&name).exists() {
            let staged = self.create_staged_file()?;
            indices = write_records(&staged.file, records.len(), read_local)?;
            if indices.len() == records.len() {
                self.link_object(&staged, &name)?;
            } else if let Some(partial_name) =
                self.link_partial_object(&staged, segment, &indices)?
            {
                name = partial_name;
            } else {
                return Ok(false);
            }
        }
        // The publisher that linked the object may have been killed before this sync.
        self.directory.join(&name).get_parent().sync_directory()?;
        for &index in &indices {
            let (height, kind) = records[index];
            let published = read_record(&self.directory, &name, index, MAX_HEIGHT_RECORD_BYTES)?;
            let is_correct = published.is_some_and(|published| {
                read_local(index).is_none_or(|local| {
                    local == published || chain.are_records_equivalent(kind, &local, &published)
                })
            });
            if !is_correct {
                let cause = format!("the {kind:?} of height {height} is not that of the chain");
                return Err(HistoryStoreError::reject_object(&name, cause));
            }
        }
        Ok(indices.len() == records.len())
    }

    /// Links `staged`, which has the records at `indices`, unless the store has all of those. Returns
    /// its name.
    fn link_partial_object(
        &self,
        staged: &StagedFile,
        segment: Segment,
        indices: &BTreeSet<usize>,
    ) -> Result<Option<String>> {
        loop {
            let objects = self.open_store().list_partial_objects(segment)?;
            let is_new = |index| objects.iter().all(|(_, published)| !published.contains(index));
            let name = segment.iter_partial_names(&self.chain_id).nth(objects.len());
            let Some(name) = name.filter(|_| indices.iter().any(is_new)) else {
                if let Some((name, _)) = objects.first() {
                    self.directory.join(name).get_parent().sync_directory()?;
                }
                return Ok(None);
            };
            if self.link_object(staged, &name)? {
                return Ok(Some(name));
            }
        }
    }

    fn publish_snapshot(
        &self,
        chain: &impl PublishedChain,
        next_height: Height,
    ) -> Result<Option<Publication>> {
        let Some(height) = chain.get_snapshot_height() else { return Ok(None) };
        if !self.is_snapshot_due(height, next_height)? {
            return Ok(None);
        }
        let Some((descriptor, chunk_count)) = chain.describe_snapshot(height) else {
            return Ok(None);
        };
        let name = format_snapshot_name(&self.chain_id, height);
        if !self.directory.join(&name).exists() {
            let staged = self.create_staged_file()?;
            let read_local = |index: usize| match index.checked_sub(1) {
                None => Some(descriptor.clone()),
                Some(chunk_index) => chain.read_snapshot_chunk(height, chunk_index),
            };
            if write_records(&staged.file, 1 + chunk_count, read_local)?.len() <= chunk_count {
                return Ok(None);
            }
            self.link_object(&staged, &name)?;
        }
        for index in 0..chunk_count {
            let published = self.open_store().read_snapshot_chunk(height, index)?;
            if chain
                .read_snapshot_chunk(height, index)
                .is_some_and(|local| Some(local) != published)
            {
                let cause = format!("chunk {index} is not that of the chain");
                return Err(HistoryStoreError::reject_object(&name, cause));
            }
        }
        self.update_manifest(Height(0))?;
        Ok(Some(Publication::Snapshot(height)))
    }

    fn is_snapshot_due(&self, height: Height, next_height: Height) -> Result<bool> {
        let manifest = self.open_store().read_manifest().unwrap_or_default();
        let Some(&last_height) = manifest.snapshot_heights.last() else { return Ok(true) };
        let read_size_bytes =
            |name| self.directory.join(name).read_size_bytes().map(Option::unwrap_or_default);
        let snapshot_bytes = read_size_bytes(format_snapshot_name(&self.chain_id, last_height))?;
        let (mut segment, mut segment_bytes) = (Segment::from_height(last_height.get_next()), 0);
        while segment.get_last_height() < next_height.min(height) {
            segment_bytes += read_size_bytes(segment.format_name(&self.chain_id))?;
            if segment_bytes >= SEGMENT_TO_SNAPSHOT_RATIO * snapshot_bytes {
                return Ok(true);
            }
            segment = Segment::from_height(segment.get_last_height().get_next());
        }
        Ok(false)
    }

    /// The snapshots are listed again each time, which restores what a concurrent update has lost.
    fn update_manifest(&self, last_height: Height) -> Result<()> {
        let previous = self.open_store().read_manifest().unwrap_or_default();
        let snapshot_directory =
            self.directory.join(format_snapshot_name(&self.chain_id, last_height)).get_parent();
        let parse_height = |path: StoragePath| {
            let name = path.get_path().file_name()?.to_str()?;
            name.strip_suffix(".snapshot")?.parse().ok().map(Height)
        };
        let manifest = StoreManifest {
            last_height: last_height.max(previous.last_height),
            snapshot_heights: snapshot_directory
                .list_directory()?
                .into_iter()
                .filter_map(parse_height)
                .collect(),
        };
        if manifest.snapshot_heights != previous.snapshot_heights && snapshot_directory.exists() {
            snapshot_directory.sync_directory()?;
        }
        let staged = self.create_staged_file()?;
        staged.file.write_at(0, &serde_json::to_vec(&manifest).expect("it has a JSON form"))?;
        staged.publish(&self.directory.join(format_manifest_name(&self.chain_id)))?;
        Ok(())
    }

    fn open_store(&self) -> HistoryStore {
        HistoryStore::new(self.directory.clone(), self.chain_id)
    }

    fn create_staged_file(&self) -> Result<StagedFile> {
        create_directory(self.position_path.get_parent())?;
        Ok(StagedFile::create(&self.position_path.with_added_extension("object"), FILE_MODE)?)
    }

    /// Returns `false` if another publisher has linked `name` meanwhile, and keeps that object.
    fn link_object(&self, staged: &StagedFile, name: &str) -> Result<bool> {
        let path = self.directory.join(name);
        staged.file.sync_data()?;
        create_directory(path.get_parent())?;
        let is_new = link_if_absent(staged, &path)?;
        path.get_parent().sync_directory()?;
        Ok(is_new)
    }
}

/// Returns `false` if `path` already exists.
fn link_if_absent(staged: &StagedFile, path: &StoragePath) -> Result<bool> {
    match staged.file.get_storage_path().link_to(path) {
        Err(error) if !path.exists() => Err(error.into()),
        result => Ok(result.is_ok()),
    }
}
