//! Finds an archive's damaged block results, and replaces them with a peer's copy.

use dervanta_sync::ResultsDigest;
use dervanta_types::encoding::{Versioned, encode_versioned};
use dervanta_types::{BlockResults, Height};

use super::{Chain, ChainError};

impl Chain {
    /// Returns the results of `height` in the current format, whichever release stored them.
    pub fn read_results_record(&self, height: Height) -> Option<Vec<u8>> {
        let record = self.store.read_results_bytes(height)?;
        if record.first() == Some(&BlockResults::FORMAT_VERSION) {
            return Some(record);
        }
        self.store.read_results(height).map(|results| encode_versioned(&results))
    }

    /// Reads an archive's results of `height`, and restores their digest and their entries of the
    /// draw index. Returns their size in bytes, or 0 if they are absent or damaged.
    pub fn scrub_results(&self, height: Height) -> Result<usize, ChainError> {
        let store = &self.store;
        let Some(digests) = &store.results_digests else { return Ok(0) };
        let Some(results) = store.read_results(height) else { return Ok(0) };
        let digest = ResultsDigest::from_record(height, &encode_versioned(&results));
        if digests.read_digest(height) != Some(digest) {
            digests.write_digest(&digest).map_err(ChainError::ResultsDigests)?;
        }
        for record in &results.finished_draws {
            if store.history.read_draw_height(record.draw_id) != Some(height) {
                store.history.write_draw_height(record.draw_id, height)?;
            }
        }
        Ok(digest.size_bytes)
    }

    /// Returns the digests of the retained results that reads have found damaged.
    pub fn list_damaged_results(&self) -> Vec<ResultsDigest> {
        let range = self.store.results.get_range();
        let mut digests = self.store.damaged_results.lock();
        digests.retain(|height, _| range.as_ref().is_some_and(|range| range.contains(&height.0)));
        digests.values().copied().collect()
    }

    /// Stores `record` if it has the digest of the damaged results of `height`.
    pub fn repair_results(&self, height: Height, record: &[u8]) -> Result<(), ChainError> {
        let expected = self.store.damaged_results.lock().get(&height).copied();
        if expected == Some(ResultsDigest::from_record(height, record)) {
            self.store.results.repair(height.0, record)?;
            self.store.damaged_results.lock().remove(&height);
            tracing::info!(
                event = "results_repaired",
                height = height.0,
                "repaired damaged block results"
            );
        }
        Ok(())
    }
}
