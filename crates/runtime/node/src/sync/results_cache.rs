//! Holds the block results that a peer is fetching, so that they are read from the disk once.

use std::time::Duration;

use bytes::Bytes;
use dervanta_chain::Chain;
use dervanta_sync::{ChunkId, RESULTS_CHUNK_BYTES};
use dervanta_types::Height;

use super::block_cache::{IDLE_TIMEOUT, READ_BYTES_PER_CHARGED_BYTE};

/// The last requested record, with its height and the time of its last use.
#[derive(Default)]
pub(super) struct ResultsCache(Option<(Height, Bytes, Duration)>);

impl ResultsCache {
    /// Returns the chunk, and the bytes to charge for the disk read that it took.
    pub fn read_chunk(
        &mut self,
        chain: &Chain,
        now: Duration,
        id: ChunkId,
    ) -> (Option<Bytes>, usize) {
        let (record, read_bytes) = match self.0.take() {
            Some((height, record, _)) if height == id.height && !record.is_empty() => (record, 0),
            _ => {
                let record = Bytes::from(chain.read_results_record(id.height).unwrap_or_default());
                (record.clone(), record.len())
            }
        };
        let chunk = record.chunks(RESULTS_CHUNK_BYTES).nth(id.index);
        let chunk = chunk.map(|chunk| record.slice_ref(chunk));
        self.0 = Some((id.height, record, now));
        (chunk, read_bytes / READ_BYTES_PER_CHARGED_BYTE)
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.0.take_if(|(.., use_time)| now >= *use_time + IDLE_TIMEOUT);
    }
}
