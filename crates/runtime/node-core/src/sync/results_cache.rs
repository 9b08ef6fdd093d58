//! Holds the block results that a peer is fetching, so that their checksum is verified once.

use std::time::Duration;

use bytes::Bytes;
use dervanta_chain::Chain;
use dervanta_storage::RecordReader;
use dervanta_sync::{ChunkId, RESULTS_CHUNK_BYTES};
use dervanta_types::encoding::Versioned;
use dervanta_types::{BlockResults, Height};

use super::block_cache::{IDLE_TIMEOUT, READ_BYTES_PER_CHARGED_BYTE};

enum Record {
    /// It can have hundreds of megabytes, so each chunk is read from the disk.
    Stored(RecordReader),
    /// A record of an older format, in the current one.
    Converted(Vec<u8>),
}

impl Record {
    fn open(chain: &Chain, height: Height) -> Option<Self> {
        let reader = chain.stored.open_results_record(height)?;
        if reader.read_range(0..1).ok()? == [BlockResults::FORMAT_VERSION] {
            return Some(Self::Stored(reader));
        }
        chain.stored.read_results_record(height).map(Self::Converted)
    }

    fn get_size_bytes(&self) -> usize {
        match self {
            Self::Stored(reader) => reader.get_payload_bytes(),
            Self::Converted(bytes) => bytes.len(),
        }
    }

    fn read_chunk(&self, index: usize) -> Option<Vec<u8>> {
        let size_bytes = self.get_size_bytes();
        let start = index.checked_mul(RESULTS_CHUNK_BYTES).filter(|&start| start < size_bytes)?;
        let range = start..size_bytes.min(start + RESULTS_CHUNK_BYTES);
        match self {
            Self::Stored(reader) => reader.read_range(range).ok(),
            Self::Converted(bytes) => Some(bytes[range].to_vec()),
        }
    }
}

/// The last requested record, with its height and the time of its last use.
#[derive(Default)]
pub(super) struct ResultsCache(Option<(Height, Record, Duration)>);

impl ResultsCache {
    /// Returns the chunk, and the bytes to charge for the disk read that it took.
    pub fn read_chunk(
        &mut self,
        chain: &Chain,
        now: Duration,
        id: ChunkId,
    ) -> (Option<Bytes>, usize) {
        let (record, read_bytes) = match self.0.take() {
            Some((height, record, _)) if height == id.height => (record, 0),
            _ => {
                let Some(record) = Record::open(chain, id.height) else { return (None, 0) };
                let size_bytes = record.get_size_bytes();
                (record, size_bytes)
            }
        };
        let chunk = record.read_chunk(id.index).map(Bytes::from);
        self.0 = Some((id.height, record, now));
        (chunk, read_bytes / READ_BYTES_PER_CHARGED_BYTE)
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.0.take_if(|(.., use_time)| now >= *use_time + IDLE_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use dervanta_types::clock::get_unix_time_ms;

    use super::*;
    use crate::sync::tests::Fixture;

    #[test]
    fn serves_chunks_without_holding_the_record() {
        let (mut fixture, mut cache) = (Fixture::new(60_000), ResultsCache::default());
        // The second block writes the results of the first.
        (0..2).for_each(|index| fixture.apply_block(get_unix_time_ms() + index));
        let mut read_chunk = |height, index| {
            let id = ChunkId { height: Height(height), index };
            cache.read_chunk(&fixture.chain, Duration::ZERO, id).0.map(Vec::from)
        };
        assert_eq!(read_chunk(3, 0), None);
        assert_eq!(
            read_chunk(1, 0).unwrap(),
            fixture.chain.stored.read_results_record(Height(1)).unwrap()
        );
        assert_eq!([1, usize::MAX].map(|index| read_chunk(1, index)), [None, None]);
        assert!(matches!(cache.0, Some((_, Record::Stored(_), _))));
    }
}
