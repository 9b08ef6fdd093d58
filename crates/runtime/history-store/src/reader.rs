//! Reads the unverified records of one chain from a store.

use std::collections::BTreeSet;
use std::sync::Arc;

use dervanta_storage::StoragePath;
use dervanta_types::{ChainId, DrawId, Height, SNAPSHOT_CHUNK_BYTES, ValidatorId};
use reqwest::Url;
use tokio::runtime::Handle;

use crate::error::{HistoryStoreError, Result};
use crate::layout::{
    Segment, format_bond_name, format_draw_name, format_genesis_name, format_manifest_name,
    format_snapshot_name,
};
use crate::record_file::{read_record, read_record_indices};
use crate::{HttpSource, ObjectSource, RecordKind, StoreManifest};

/// A manifest of this size lists over a million snapshots.
const MAX_MANIFEST_BYTES: usize = 16 << 20;
pub(crate) const GENESIS_PART_BYTES: usize = 4 << 20;
const MAX_HEIGHT_OBJECT_BYTES: usize = 32;
const MAX_DESCRIPTOR_BYTES: usize = 16 << 20;

/// What the URL of a store names.
enum Location {
    Server(Url),
    Directory(StoragePath),
}

impl Location {
    fn parse(url: &str) -> Result<Self> {
        let location = Url::parse(url).ok().and_then(|url| match url.scheme() {
            "http" | "https" => Some(Self::Server(url)),
            "file" => Some(Self::Directory(url.to_file_path().ok()?.into())),
            _ => None,
        });
        location.ok_or(HistoryStoreError::InvalidUrl)
    }
}

/// One chain's objects in a store. Every read blocks.
#[derive(Clone)]
pub struct HistoryStore {
    source: Arc<dyn ObjectSource>,
    chain_id: ChainId,
}

impl HistoryStore {
    /// Returns the store of `chain_id` in `source`.
    pub fn new(source: impl ObjectSource + 'static, chain_id: ChainId) -> Self {
        Self { source: Arc::new(source), chain_id }
    }

    /// Returns the store at an `http`, `https` or `file` URL. See [`HttpSource::new`] for `runtime`.
    pub fn from_url(url: &str, chain_id: ChainId, runtime: &Handle) -> Result<Self> {
        Self::open_url(url, chain_id, |url| HttpSource::new(url, runtime.clone()))
    }

    /// Like [`Self::from_url`], but an object is absent only once a request past every cache shows that.
    pub fn from_url_with_revalidation(
        url: &str,
        chain_id: ChainId,
        runtime: &Handle,
    ) -> Result<Self> {
        Self::open_url(url, chain_id, |url| {
            Ok(HttpSource::new(url, runtime.clone())?.with_revalidation())
        })
    }

    fn open_url(
        url: &str,
        chain_id: ChainId,
        create_source: impl FnOnce(Url) -> Result<HttpSource>,
    ) -> Result<Self> {
        Ok(match Location::parse(url)? {
            Location::Server(url) => Self::new(create_source(url)?, chain_id),
            Location::Directory(path) => Self::new(path, chain_id),
        })
    }

    /// Fails if [`Self::from_url`] refuses `url`, and makes no request.
    pub fn check_url(url: &str) -> Result<()> {
        Location::parse(url).map(drop)
    }

    /// Returns the chain whose objects it reads.
    pub fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    /// Returns the next bytes of a genesis file from `offset`, which are empty at its end.
    pub fn read_genesis_part(&self, file_name: &str, offset: u64) -> Result<Option<Vec<u8>>> {
        let name = format_genesis_name(&self.chain_id, file_name);
        self.confirm_absence(self.source.read_range(&name, offset, GENESIS_PART_BYTES)?, Height(0))
    }

    /// Fails if a cache may have caused the absence of an object of `height`.
    pub fn check_absence(&self, height: Height) -> Result<()> {
        match self.source.has_cached_absences() {
            true => Err(HistoryStoreError::CachedAbsence { height }),
            false => Ok(()),
        }
    }

    /// Performs [`Self::check_absence`] if `value` is absent although the manifest covers `height`.
    fn confirm_absence<T>(&self, value: Option<T>, height: Height) -> Result<Option<T>> {
        if value.is_none()
            && let Err(error) = self.check_absence(height)
            && height <= self.read_manifest()?.last_height
        {
            return Err(error);
        }
        Ok(value)
    }

    /// Returns the manifest, which is empty before the first publication.
    pub fn read_manifest(&self) -> Result<StoreManifest> {
        let name = format_manifest_name(&self.chain_id);
        let Some(bytes) = self.source.read_range(&name, 0, MAX_MANIFEST_BYTES)? else {
            return Ok(StoreManifest::default());
        };
        serde_json::from_slice(&bytes)
            .map_err(|error| HistoryStoreError::reject_object(&name, error))
    }

    /// Returns the height at which the draw `id` finished, or `None` if that is not published.
    pub fn read_draw_height(&self, id: DrawId) -> Result<Option<Height>> {
        self.read_height_object(&format_draw_name(&self.chain_id, id))
    }

    /// Returns the height at which the validator `id` was bonded, or `None` if that is not published.
    pub fn read_bond_height(&self, id: ValidatorId) -> Result<Option<Height>> {
        self.read_height_object(&format_bond_name(&self.chain_id, id))
    }

    pub(crate) fn read_height_object(&self, name: &str) -> Result<Option<Height>> {
        let bytes = self.source.read_range(name, 0, MAX_HEIGHT_OBJECT_BYTES)?;
        (bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose())
            .map_err(|error| HistoryStoreError::reject_object(name, error))
    }

    /// Returns a record of at most `max_bytes`, or `None` if it is not published.
    pub fn read_record(
        &self,
        height: Height,
        kind: RecordKind,
        max_bytes: usize,
    ) -> Result<Option<Vec<u8>>> {
        let segment = Segment::from_height(height);
        let Some(index) = segment.iter_records().position(|record| record == (height, kind)) else {
            return Ok(None);
        };
        let read_from = |name: &str| read_record(&*self.source, name, index, max_bytes);
        if let Some(record) = read_from(&segment.format_name(&self.chain_id))? {
            return Ok(Some(record));
        }
        let mut objects = self.list_partial_objects(segment)?.into_iter();
        match objects.find(|(_, indices)| indices.contains(&index)) {
            Some((name, _)) => read_from(&name),
            // A true store can lack a history record of protocol version 1.
            None if kind == RecordKind::HistoryRecord => Ok(None),
            None => self.confirm_absence(None, height),
        }
    }

    /// Returns the ascending heights of the published blocks in the segment of `height`.
    pub fn list_block_heights(&self, height: Height) -> Result<Vec<Height>> {
        let segment = Segment::from_height(height);
        let (name, records) =
            (segment.format_name(&self.chain_id), Vec::from_iter(segment.iter_records()));
        let indices = match read_record_indices(&*self.source, &name, records.len())? {
            Some(indices) => indices,
            None => self
                .list_partial_objects(segment)?
                .into_iter()
                .flat_map(|(_, indices)| indices)
                .collect(),
        };
        let records = indices.into_iter().map(|index| records[index]);
        Ok(records
            .filter(|(_, kind)| *kind == RecordKind::Block)
            .map(|(height, _)| height)
            .collect())
    }

    /// Returns the name of each partial object of `segment`, with the indices of its records.
    pub(crate) fn list_partial_objects(
        &self,
        segment: Segment,
    ) -> Result<Vec<(String, BTreeSet<usize>)>> {
        let read_object = |name: String| {
            let indices = read_record_indices(&*self.source, &name, segment.iter_records().count());
            Some(indices.transpose()?.map(|indices| (name, indices)))
        };
        segment.iter_partial_names(&self.chain_id).map_while(read_object).collect()
    }

    /// Returns what [`PublishedChain::describe_snapshot`](crate::PublishedChain::describe_snapshot)
    /// stated for the snapshot of `height`.
    pub fn read_snapshot_descriptor(&self, height: Height) -> Result<Option<Vec<u8>>> {
        let name = format_snapshot_name(&self.chain_id, height);
        self.confirm_absence(read_record(&*self.source, &name, 0, MAX_DESCRIPTOR_BYTES)?, height)
    }

    /// Returns the chunk at `index` of the snapshot of `height`.
    pub fn read_snapshot_chunk(&self, height: Height, index: usize) -> Result<Option<Vec<u8>>> {
        let name = format_snapshot_name(&self.chain_id, height);
        read_record(&*self.source, &name, 1 + index, SNAPSHOT_CHUNK_BYTES)
    }
}
