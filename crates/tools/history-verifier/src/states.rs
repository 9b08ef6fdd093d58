//! Loads the states at which ranges start: the genesis and the snapshots.

use std::fs::File;
use std::io::{self, Cursor, Read, Write};
use std::path::Path;

use dervanta_chain::genesis::{Genesis, STATE_FILE_NAMES};
use dervanta_history_store::HistoryStore;
use dervanta_state::State;
use dervanta_sync::SnapshotOffer;
use dervanta_types::encoding::decode_versioned;
use dervanta_types::{BlockId, ChainId, GenesisHeader, Height, MAX_SNAPSHOT_BYTES};
use tempfile::TempDir;

use crate::error::{HistoryError, Result, check_condition};

/// A genesis whose header hashes to the trusted chain ID.
pub struct StoredGenesis {
    genesis: Genesis,
    _directory: Option<TempDir>,
}

impl StoredGenesis {
    /// Opens a local genesis `directory`.
    pub fn open_directory(directory: &Path, chain_id: ChainId) -> Result<Self> {
        let genesis = Genesis::open(directory).map_err(reject_genesis)?;
        check_condition(
            genesis.chain_id == chain_id,
            Height(0),
            "the genesis has another chain ID",
        )?;
        Ok(Self { genesis, _directory: None })
    }

    /// Copies the genesis of `store` to a temporary directory.
    pub fn download_files(store: &HistoryStore) -> Result<Self> {
        let (directory, chain_id) = (TempDir::new()?, store.get_chain_id());
        for name in STATE_FILE_NAMES.into_iter().rev() {
            let (mut file, mut offset) = (File::create(directory.path().join(name))?, 0);
            loop {
                let bytes = (store.read_genesis_part(name, offset))
                    .map_err(|error| HistoryError::from_store_error(Height(0), error))?
                    .ok_or_else(|| {
                        reject_genesis(format!("the store lacks {chain_id}/genesis/{name}"))
                    })?;
                if bytes.is_empty() {
                    break;
                }
                offset += bytes.len() as u64;
                check_condition(
                    offset <= MAX_SNAPSHOT_BYTES,
                    Height(0),
                    "the genesis is too large",
                )?;
                file.write_all(&bytes)?;
            }
        }
        let Self { genesis, .. } = Self::open_directory(directory.path(), chain_id)?;
        Ok(Self { genesis, _directory: Some(directory) })
    }

    /// Returns the verified header.
    pub fn get_header(&self) -> &GenesisHeader {
        &self.genesis.header
    }

    pub(crate) fn load_state(&self) -> Result<State> {
        self.genesis.load_state().map_err(reject_genesis)
    }
}

fn reject_genesis(cause: impl ToString) -> HistoryError {
    HistoryError::reject_height(Height(0), cause)
}

/// Returns the untrusted state of `height`, and the ID that its descriptor states for the next block.
pub(crate) fn load_snapshot(store: &HistoryStore, height: Height) -> Result<(State, BlockId)> {
    let offer = (store.read_snapshot_descriptor(height))
        .map_err(|error| HistoryError::from_store_error(height, error))?
        .and_then(|bytes| decode_versioned::<SnapshotOffer>(&bytes).ok())
        .filter(|offer| offer.height == height && offer.manifest.is_well_formed())
        .ok_or_else(|| {
            HistoryError::reject_height(height, "its snapshot is missing or malformed")
        })?;
    let mut reader = SnapshotReader {
        store,
        offer: &offer,
        next_index: 0,
        chunk: Cursor::default(),
        error: None,
    };
    let result = State::read_peer_snapshot(store.get_chain_id(), &offer.anchor, &mut reader);
    reader.error.map_or(Ok(()), Err)?;
    let state = result.map_err(|error| {
        HistoryError::reject_height(height, format!("its snapshot is invalid: {error}"))
    })?;
    let is_parent = state.tip.height == height && state.check_header(&offer.anchor).is_ok();
    check_condition(is_parent, height, "its snapshot differs from its descriptor")?;
    Ok((state, offer.anchor.compute_id()))
}

struct SnapshotReader<'a> {
    store: &'a HistoryStore,
    offer: &'a SnapshotOffer,
    next_index: usize,
    chunk: Cursor<Vec<u8>>,
    /// The cause of an early end of the stream.
    error: Option<HistoryError>,
}

impl SnapshotReader<'_> {
    fn load_next_chunk(&mut self) -> Result<()> {
        let (height, index) = (self.offer.height, self.next_index);
        let chunk = (self.store.read_snapshot_chunk(height, index))
            .map_err(|error| HistoryError::from_store_error(height, error))?
            .unwrap_or_default();
        let cause = format!("chunk {index} of its snapshot is missing or false");
        check_condition(self.offer.manifest.matches_chunk(index, &chunk), height, &cause)?;
        (self.chunk, self.next_index) = (Cursor::new(chunk), index + 1);
        Ok(())
    }
}

impl Read for SnapshotReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.position() == self.chunk.get_ref().len() as u64
            && self.next_index < self.offer.manifest.chunk_hashes.len()
            && self.error.is_none()
        {
            self.error = self.load_next_chunk().err();
        }
        self.chunk.read(buffer)
    }
}
