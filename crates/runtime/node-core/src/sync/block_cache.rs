//! Holds the blocks that peers are fetching, so that each is read from the disk once.

use std::collections::VecDeque;
use std::time::Duration;

use dervanta_transfer::{BlockPiece, BlockRequest, MAX_HEIGHT_COUNT, ServedBlock};
use dervanta_types::Height;

use dervanta_chain::Chain;

const MAX_CACHED_BYTES: usize = 48 << 20;
const MAX_CACHED_BLOCK_COUNT: usize = 4 * MAX_HEIGHT_COUNT;
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Reading this many bytes costs a peer as much as receiving one, which bounds reads to 160 MiB/s.
pub(super) const READ_BYTES_PER_CHARGED_BYTE: usize = 32;

struct Entry {
    height: Height,
    size_bytes: usize,
    block: ServedBlock,
}

/// Entries with the time of their last use, newest first.
#[derive(Default)]
pub(super) struct BlockCache(VecDeque<(Entry, Duration)>);

impl BlockCache {
    /// Returns the response, and the bytes to charge for the disk read that it took.
    pub fn answer_request(
        &mut self,
        chain: &Chain,
        now: Duration,
        request: BlockRequest,
    ) -> (BlockPiece, usize) {
        let (height, mut read_bytes) = (request.get_height(), 0);
        let index = self.0.iter().position(|(entry, _)| entry.height == height);
        let entry = index.and_then(|index| Some(self.0.remove(index)?.0)).or_else(|| {
            let record = chain.stored.read_final_block(height)?;
            read_bytes = record.len();
            Some(Entry {
                height,
                size_bytes: read_bytes,
                block: ServedBlock::from_record(record.into())?,
            })
        });
        let Some(entry) = entry else { return (BlockPiece::Unavailable(request), 0) };
        let response = entry.block.answer_request(request);
        let mut total_bytes = entry.size_bytes;
        self.0.truncate(MAX_CACHED_BLOCK_COUNT - 1);
        self.0.retain(|(entry, _)| {
            total_bytes += entry.size_bytes;
            total_bytes <= MAX_CACHED_BYTES
        });
        self.0.push_front((entry, now));
        chain.stored.defer_pruning(height);
        (response, read_bytes / READ_BYTES_PER_CHARGED_BYTE)
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.0.retain(|&(_, use_time)| now < use_time + IDLE_TIMEOUT);
    }
}
