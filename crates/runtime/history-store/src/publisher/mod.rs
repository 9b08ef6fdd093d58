//! Writes a node's segments and snapshots to a directory, which other publishers may share.
//!
//! An object is staged, fsynced and then linked under its name, so it is complete or absent, and is
//! replaced only if it is damaged. It counts as published once it has been read back and compared.

mod genesis;
mod missing_records;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use dervanta_storage::{
    HeightSet, MAX_HEIGHT_RECORD_BYTES, StagedFile, StoragePath, create_directory,
    write_file_atomically,
};
use dervanta_types::{ChainId, DrawId, Height, ValidatorId};

use self::genesis::GenesisProgress;
use self::missing_records::MissingRecords;
use crate::error::{HistoryStoreError, Result};
use crate::layout::{
    Segment, format_bond_name, format_draw_name, format_manifest_name, format_snapshot_name,
};
use crate::record_file::{read_record, write_records};
use crate::{HistoryStore, RecordKind, StoreManifest};

const FILE_MODE: u32 = 0o644;
const DIRECTORY_MODE: u32 = 0o755;
/// The next snapshot is due once the segments after the last one are this many times as large.
const SEGMENT_TO_SNAPSHOT_RATIO: u64 = 8;

/// The verified data of a node.
pub trait PublishedChain {
    /// Returns the range from the lowest stored height to the highest whose records are final.
    fn get_heights(&self) -> RangeInclusive<Height>;

    /// Returns the heights whose record of `kind` the node has, as far as it knows without a read.
    fn list_stored_heights(&self, kind: RecordKind) -> HeightSet;

    /// Returns the heights whose records the node expects soon. A passed segment waits for them.
    fn list_awaited_heights(&self) -> HeightSet;

    /// Returns whether the chain has stopped, so that its last segment may never become complete.
    fn is_paused(&self) -> bool;

    /// Returns the files from which a reader loads the state at height 0.
    fn list_genesis_files(&self) -> Vec<StoragePath>;

    /// Returns the reason why `directory` does not hold this chain's state at height 0, if any.
    fn find_genesis_fault(&self, directory: &StoragePath) -> Option<String>;

    /// Returns the encoded record, unless the node lacks it.
    fn read_record(&self, height: Height, kind: RecordKind) -> Option<Vec<u8>>;

    /// Returns the ascending IDs of the draws that `height` has finished and of the validators that
    /// it has bonded, unless the node cannot read them.
    fn list_indexed_ids(&self, height: Height) -> Option<(Vec<DrawId>, Vec<ValidatorId>)>;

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
    missing_records: MissingRecords,
    /// The lowest height of which the last step knew a record that only the node has.
    pending_height: Option<Height>,
    genesis: GenesisProgress,
}

impl Publisher {
    /// `publisher_name` must differ between the publishers of `directory`, and survive a restart.
    pub fn new(directory: StoragePath, chain_id: ChainId, publisher_name: &str) -> Self {
        let position_path = directory.join(format!("{chain_id}/publisher-{publisher_name}"));
        Self {
            directory,
            chain_id,
            position_path,
            next_height: None,
            tail_height: Height(0),
            missing_records: MissingRecords::default(),
            pending_height: None,
            genesis: GenesisProgress::default(),
        }
    }

    /// Returns the lowest height that pruning must keep.
    pub fn get_unpublished_height(&self) -> Height {
        let next_height = self.next_height.unwrap_or(Height(1));
        self.pending_height.map_or(next_height, |height| height.min(next_height))
    }

    /// Publishes at most one object, and returns `None` if none is due. After an error, a later
    /// call tries the same object again. A false object delays no other segment.
    pub fn run_step(&mut self, chain: &impl PublishedChain) -> Result<Option<Publication>> {
        let (first_height, last_height) = chain.get_heights().into_inner();
        // A damaged position can be above the chain.
        let max_position = Segment::from_height(last_height.get_next()).get_first_height();
        let next_height = self.read_position()?.min(max_position);
        let pending_heights = self.find_pending_heights(chain, next_height)?;
        self.next_height = Some(next_height);
        self.pending_height = pending_heights.first().map(|heights| Height(*heights.start()));
        let segment = Segment::from_height(next_height.max(first_height));
        if segment.get_last_height() > last_height {
            let heights = segment.get_first_height()..=last_height;
            let is_published = self.tail_height == last_height
                && !pending_heights.overlaps(&segment.get_heights());
            if !chain.is_paused() || heights.is_empty() || is_published {
                let Some(segment) = self.select_passed_segment(chain, pending_heights, segment)
                else {
                    return self.publish_snapshot(chain, next_height);
                };
                return self.publish_heights(chain, segment, segment.get_last_height()).map(Some);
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
        let result = self.publish_heights(chain, segment, segment.get_last_height());
        match &result {
            Err(HistoryStoreError::InvalidObject { .. }) => {
                self.missing_records.insert_segment(segment);
                self.pending_height.get_or_insert(segment.get_first_height());
            }
            Err(_) => return result.map(Some),
            Ok(_) => {}
        }
        self.store_position(segment.get_last_height().get_next())?;
        result.map(Some)
    }

    /// Reads the first unpublished height. An absent or damaged position only repeats comparisons.
    pub fn read_position(&self) -> Result<Height> {
        let bytes = self.position_path.read_file()?.unwrap_or_default();
        Ok(serde_json::from_slice(&bytes).unwrap_or(Height(1)))
    }

    fn store_position(&mut self, height: Height) -> Result<()> {
        write_file_atomically(&self.position_path, height.0.to_string().as_bytes(), FILE_MODE)?;
        self.next_height = Some(height);
        Ok(())
    }

    /// Publishes `segment` up to `last_height`, and reports whether the store then has all of it.
    fn publish_heights(
        &mut self,
        chain: &impl PublishedChain,
        segment: Segment,
        last_height: Height,
    ) -> Result<Publication> {
        self.publish_genesis(chain);
        let mut unindexed_heights = HeightSet::new();
        for height in (segment.get_first_height().0..=last_height.0).map(Height) {
            let Some((draw_ids, validator_ids)) = chain.list_indexed_ids(height) else {
                unindexed_heights.insert(height.0..=height.0);
                continue;
            };
            let draw_names = draw_ids.into_iter().map(|id| format_draw_name(&self.chain_id, id));
            let bond_names =
                validator_ids.into_iter().map(|id| format_bond_name(&self.chain_id, id));
            self.publish_index_objects(&Vec::from_iter(draw_names.chain(bond_names)), height)?;
        }
        self.publish_segment(chain, segment, last_height, &unindexed_heights)?;
        self.update_manifest(chain, last_height)?;
        let heights = segment.get_first_height()..=segment.get_last_height();
        Ok(match self.update_missing_records(segment)? {
            true => Publication::Segment(heights),
            false => Publication::Gap(heights),
        })
    }

    /// Publishes `height` under each of `names`. Those of one directory share a file.
    fn publish_index_objects(&self, names: &[String], height: Height) -> Result<()> {
        let get_directory = |name: &String| self.directory.join(name).get_parent();
        for names in names.chunk_by(|name, next_name| {
            get_directory(name).get_path() == get_directory(next_name).get_path()
        }) {
            let (staged, directory) = (self.create_staged_file()?, get_directory(&names[0]));
            staged.file.write_at(0, height.0.to_string().as_bytes())?;
            staged.file.sync_data()?;
            self.create_public_directory(directory.clone())?;
            for name in names {
                link_if_absent(&staged, &self.directory.join(name))?;
                if !self.check_index_object(name, height)? {
                    // It has no checksum, and the node has verified its own height.
                    let replacement = StagedFile::create(&self.position_path, FILE_MODE)?;
                    replacement.file.write_at(0, height.0.to_string().as_bytes())?;
                    replacement.publish(&self.directory.join(name))?;
                }
                if !self.check_index_object(name, height)? {
                    let cause = format!("expected height {height}");
                    return Err(HistoryStoreError::reject_object(name, cause));
                }
            }
            directory.sync_directory()?;
        }
        Ok(())
    }

    fn check_index_object(&self, name: &str, height: Height) -> Result<bool> {
        match self.open_store().read_height_object(name) {
            Err(HistoryStoreError::InvalidObject { .. }) => Ok(false),
            result => Ok(result? == Some(height)),
        }
    }

    /// Replaces the complete segment `name` if `read_local` has each record that fails its checksum.
    fn replace_damaged_segment(
        &self,
        name: &str,
        record_count: usize,
        read_local: impl Fn(usize) -> Option<Vec<u8>>,
    ) -> Result<()> {
        let read_either = |index| {
            let published = read_record(&self.directory, name, index, MAX_HEIGHT_RECORD_BYTES);
            published.ok().flatten().or_else(|| read_local(index))
        };
        let staged = self.create_staged_file()?;
        if write_records(&staged.file, record_count, read_either)?.len() == record_count {
            staged.publish(&self.directory.join(name))?;
        }
        Ok(())
    }

    /// Omits the results of `unindexed_heights`, so that published results have their index objects.
    fn publish_segment(
        &self,
        chain: &impl PublishedChain,
        segment: Segment,
        last_height: Height,
        unindexed_heights: &HeightSet,
    ) -> Result<()> {
        let records = Vec::from_iter(segment.iter_records());
        let read_local = |index: usize| {
            let (height, kind) = records[index];
            let is_omitted = kind == RecordKind::Results && unindexed_heights.contains(&height.0);
            (height <= last_height && !is_omitted).then(|| chain.read_record(height, kind))?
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
                return Ok(());
            }
        }
        // The publisher that linked the object may have been killed before this sync.
        self.directory.join(&name).get_parent().sync_directory()?;
        for &index in &indices {
            let (height, kind) = records[index];
            let read_published =
                || read_record(&self.directory, &name, index, MAX_HEIGHT_RECORD_BYTES);
            let published = match read_published() {
                Ok(None) | Err(HistoryStoreError::InvalidObject { .. })
                    if indices.len() == records.len() =>
                {
                    self.replace_damaged_segment(&name, records.len(), read_local)?;
                    read_published()?
                }
                result => result?,
            };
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
        Ok(())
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
        self.update_manifest(chain, Height(0))?;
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
    fn update_manifest(&self, chain: &impl PublishedChain, last_height: Height) -> Result<()> {
        let mut previous = self.open_store().read_manifest().unwrap_or_default();
        // The manifest has no checksum, so a height above this node's needs an object.
        let segment = Segment::from_height(previous.last_height);
        let mut names = segment
            .iter_partial_names(&self.chain_id)
            .take(1)
            .chain([segment.format_name(&self.chain_id)]);
        if previous.last_height > *chain.get_heights().end()
            && !names.any(|name| self.directory.join(name).exists())
        {
            previous.last_height =
                self.next_height.and_then(Height::get_previous).unwrap_or_default();
        }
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
        self.create_public_directory(self.position_path.get_parent())?;
        Ok(StagedFile::create(&self.position_path.with_added_extension("object"), FILE_MODE)?)
    }

    /// Creates a directory that a web server's user can read, whatever the umask. An existing
    /// `self.directory` keeps its mode, with which the operator limits access.
    fn create_public_directory(&self, mut directory: StoragePath) -> Result<()> {
        let is_new_store = !self.directory.exists();
        create_directory(&directory)?;
        while directory.get_path().starts_with(self.position_path.get_parent().get_path()) {
            // Another publisher's user may own the directory, and a file system may have no modes.
            _ = directory.add_permissions(DIRECTORY_MODE);
            directory = directory.get_parent();
        }
        if is_new_store {
            _ = self.directory.add_permissions(DIRECTORY_MODE);
        }
        Ok(())
    }

    /// Returns `false` if another publisher has linked `name` meanwhile, and keeps that object.
    fn link_object(&self, staged: &StagedFile, name: &str) -> Result<bool> {
        let path = self.directory.join(name);
        staged.file.sync_data()?;
        self.create_public_directory(path.get_parent())?;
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
