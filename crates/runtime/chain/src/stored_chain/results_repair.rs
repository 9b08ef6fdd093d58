//! Finds damaged block results, and replaces them with a peer's copy.

use dervanta_storage::RecordReader;
use dervanta_sync::ResultsDigest;
use dervanta_types::encoding::{Versioned, encode_versioned, get_encoded_size};
use dervanta_types::{BlockResults, Height};

use crate::{BlockArchive, ChainError, StoredChain};

impl StoredChain {
    /// Returns the complete results of `height`, or else the imported ones.
    pub fn read_results_record(&self, height: Height) -> Option<Vec<u8>> {
        self.read_complete_results_record(height)
            .or_else(|| self.store.read_imported_record(height))
    }

    /// Returns the results of `height` with all fields and in the current format, whichever release
    /// stored them.
    pub fn read_complete_results_record(&self, height: Height) -> Option<Vec<u8>> {
        let record = self.store.logs.read_results_bytes(height)?;
        if record.first() == Some(&BlockResults::FORMAT_VERSION) {
            return Some(record);
        }
        self.store.logs.read_results(height).map(|results| encode_versioned(&results))
    }

    /// Opens the intact record of `height` for ranged reads, in the format in which it is stored.
    pub fn open_results_record(&self, height: Height) -> Option<RecordReader> {
        let logs =
            [&self.store.logs.results].into_iter().chain(self.store.find_imported_log(height));
        logs.filter_map(|log| log.open_record(height.0).ok()?)
            .find(|reader| reader.verify_checksum().is_ok())
    }

    /// Reads the results of `height`, and restores an archive's digest and its entries of the
    /// draw index. Returns their size in bytes, or 0 if they are absent or damaged.
    pub fn scrub_results(&self, height: Height) -> Result<usize, ChainError> {
        let store = &self.store;
        let Some(digests) = &store.results_digests else {
            if height < self.get_oldest_height() {
                return Ok(0);
            }
            return Ok(self.open_results_record(height).map_or_else(
                // This read reports the damage.
                || store.logs.read_results_bytes(height).map_or(0, |record| record.len()),
                |reader| reader.get_payload_bytes(),
            ));
        };
        let Some(results) = store.logs.read_results(height) else {
            let Some(results) = store.read_imported_results(height) else { return Ok(0) };
            return store.index_finished_draws(&results).map(|()| get_encoded_size(&results));
        };
        let digest = ResultsDigest::from_record(height, &encode_versioned(&results));
        if digests.read_digest(height) != Some(digest) {
            digests.write_digest(&digest)?;
        }
        store.index_finished_draws(&results)?;
        Ok(digest.size_bytes)
    }

    /// Performs [`Self::scrub_results`] for the heights without a digest, which the node executed
    /// while it was no archive.
    pub fn index_earlier_results(&self) -> Result<(), ChainError> {
        let results = &self.store.logs.results;
        let heights = results.get_range().filter(|_| self.is_archive()).into_iter().flatten();
        (heights.rev().map(Height))
            .filter(|&height| !results.is_damaged(height.0) && self.read_digest(height).is_none())
            .try_for_each(|height| self.scrub_results(height).map(drop))
    }

    /// Returns the known digests at both ends of each run of missing results.
    pub fn list_damaged_results(&self) -> Vec<ResultsDigest> {
        let gaps = self.get_missing_heights(&self.store.logs.results).into_iter();
        let mut heights = Vec::from_iter(gaps.flat_map(|gap| [*gap.start(), *gap.end()]));
        heights.dedup();
        heights.into_iter().filter_map(|height| self.read_digest(Height(height))).collect()
    }

    /// Stores `record` if it has the digest of the missing results of `height`, and otherwise
    /// performs [`Self::import_results`].
    pub fn repair_results(&self, height: Height, record: &[u8]) -> Result<(), ChainError> {
        if self.get_missing_heights(&self.store.logs.results).contains(&height.0)
            && self.read_digest(height) == Some(ResultsDigest::from_record(height, record))
        {
            self.store.logs.results.write(height.0, record)?;
            tracing::info!(
                event = "results_repaired",
                height = height.0,
                "repaired damaged block results"
            );
            return Ok(());
        }
        self.import_results(height, record).map(drop)
    }

    fn read_digest(&self, height: Height) -> Option<ResultsDigest> {
        self.store.results_digests.as_ref()?.read_digest(height)
    }
}
