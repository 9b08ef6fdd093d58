//! The history roots and block IDs of pruned heights, with which a node compares a checkpoint.
//!
//! The file is a ring of one evidence period, so it covers every unexpired checkpoint at a height
//! that the node has executed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use dervanta_api::Access;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{Hash, hash_bytes};
use dervanta_types::{BlockId, Height, HistoryBlock};

use super::StoredChain;

const FILE_NAME: &str = "pruned-roots";
/// An entry is the root's hash, the block ID, and a checksum of both and of the height.
const ENTRY_BYTES: usize = 32 + 32 + 8;
/// Bounds the file at 302 MB, whatever the evidence period.
const MAX_ENTRY_COUNT: u64 = 1 << 22;

impl StoredChain {
    /// Returns the history root and the block ID of `height`, even if that height is pruned.
    pub fn load_height_digests(&self, height: Height) -> Option<(MerkleRoot, BlockId)> {
        self.load_retained_digests(height).or_else(|| self.read_pruned_digests(height))
    }

    /// Makes the digests of the retained heights below `end_height` durable, before they are pruned.
    ///
    /// It omits unverified heights, whose digests would outlast a snapshot of the true chain.
    pub(super) fn store_pruned_roots(&self, end_height: Height) -> io::Result<()> {
        let Some(range) = self.store.history.log.get_range() else { return Ok(()) };
        let end_height = self
            .get_expired_height()
            .map_or(end_height, |height| end_height.min(height.get_next()));
        let first_height = end_height.0.saturating_sub(self.get_ring_length()).max(*range.start());
        let path = self.get_ring_path();
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        for height in (first_height..end_height.0).map(Height) {
            if let Some((root, block_id)) = self.load_retained_digests(height) {
                let entry = encode_entry(height, &root.hash, &block_id);
                file.write_all_at(&entry, self.get_entry_offset(height))?;
            }
        }
        file.sync_data()?;
        File::open(&self.options.data_directory)?.sync_all()
    }

    fn load_retained_digests(&self, height: Height) -> Option<(MerkleRoot, BlockId)> {
        let record = self.open_history(Access::Disk).load_record(height).ok()?;
        let HistoryBlock::Recorded(block) = record.entry.block else { return None };
        Some((record.compute_root(), block.block_id))
    }

    fn read_pruned_digests(&self, height: Height) -> Option<(MerkleRoot, BlockId)> {
        let (file, mut entry) = (File::open(self.get_ring_path()).ok()?, [0; ENTRY_BYTES]);
        file.read_exact_at(&mut entry, self.get_entry_offset(height)).ok()?;
        let (hash, rest) = entry.split_first_chunk()?;
        let (hash, block_id) = (Hash(*hash), BlockId(*rest.first_chunk()?));
        (height <= self.head.get_height() && encode_entry(height, &hash, &block_id) == entry)
            .then_some((MerkleRoot { leaf_count: height.0, hash }, block_id))
    }

    fn get_ring_path(&self) -> PathBuf {
        self.options.data_directory.join(FILE_NAME)
    }

    fn get_ring_length(&self) -> u64 {
        self.genesis.header.parameters.evidence_period.clamp(1, MAX_ENTRY_COUNT)
    }

    fn get_entry_offset(&self, height: Height) -> u64 {
        height.0 % self.get_ring_length() * ENTRY_BYTES as u64
    }
}

fn encode_entry(height: Height, root_hash: &Hash, block_id: &BlockId) -> Vec<u8> {
    let checksum = hash_bytes(&[&height.0.to_le_bytes(), &root_hash.0, &block_id.0]);
    [&root_hash.0[..], &block_id.0, &checksum.0[..8]].concat()
}
