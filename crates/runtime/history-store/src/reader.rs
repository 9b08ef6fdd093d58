//! Reads the unverified records of one chain from a store.

use std::sync::Arc;

use dervanta_storage::StoragePath;
use dervanta_types::{ChainId, Height, SNAPSHOT_CHUNK_BYTES};
use reqwest::Url;
use tokio::runtime::Handle;

use crate::error::{HistoryStoreError, Result};
use crate::layout::{Segment, format_manifest_name, format_snapshot_name};
use crate::record_file::read_record;
use crate::{HttpSource, ObjectSource, RecordKind, StoreManifest};

/// A manifest of this size lists over a million snapshots.
const MAX_MANIFEST_BYTES: usize = 16 << 20;
const MAX_DESCRIPTOR_BYTES: usize = 16 << 20;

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
        let url = Url::parse(url).map_err(|_| HistoryStoreError::InvalidUrl)?;
        if url.scheme() != "file" {
            return Ok(Self::new(HttpSource::new(url, runtime.clone())?, chain_id));
        }
        let path = url.to_file_path().map_err(|()| HistoryStoreError::InvalidUrl)?;
        Ok(Self::new(StoragePath::from(path), chain_id))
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
        let names =
            [true, false].map(|is_complete| segment.format_name(&self.chain_id, is_complete));
        (names
            .iter()
            .find_map(|name| read_record(&*self.source, name, index, max_bytes).transpose()))
        .transpose()
    }

    /// Returns what [`PublishedChain::describe_snapshot`](crate::PublishedChain::describe_snapshot)
    /// stated for the snapshot of `height`.
    pub fn read_snapshot_descriptor(&self, height: Height) -> Result<Option<Vec<u8>>> {
        let name = format_snapshot_name(&self.chain_id, height);
        read_record(&*self.source, &name, 0, MAX_DESCRIPTOR_BYTES)
    }

    /// Returns the chunk at `index` of the snapshot of `height`.
    pub fn read_snapshot_chunk(&self, height: Height, index: usize) -> Result<Option<Vec<u8>>> {
        let name = format_snapshot_name(&self.chain_id, height);
        read_record(&*self.source, &name, 1 + index, SNAPSHOT_CHUNK_BYTES)
    }
}
