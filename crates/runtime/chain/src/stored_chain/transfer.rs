//! Serves snapshots to peers, and verifies and installs theirs.

use dervanta_state::State;
use dervanta_storage::{SnapshotDownload, SnapshotManifest, StorageError};
use dervanta_types::{FinalBlock, Header, Height};

use crate::{BlockArchive, ChainError, ChainState, StoredChain};

/// A staged snapshot that matches a final header, with the state that it holds.
pub struct VerifiedSnapshot {
    pub(crate) download: SnapshotDownload,
    pub(crate) state: ChainState,
}

impl VerifiedSnapshot {
    /// Returns the height of the snapshot.
    pub fn get_height(&self) -> Height {
        self.state.tip.height
    }

    /// Returns the state that the snapshot holds.
    pub fn get_state(&self) -> &ChainState {
        &self.state
    }
}

impl StoredChain {
    /// Returns the decoded form of [`Self::read_final_block`].
    pub fn load_final_block(&self, height: Height) -> Option<FinalBlock> {
        (height <= self.head.get_height()).then(|| self.store.logs.read_block(height))?
    }

    /// Estimates the size of the blocks above `base_height` up to `last_height`, if all are retained.
    pub fn estimate_block_bytes(&self, base_height: Height, last_height: Height) -> Option<u64> {
        self.store.logs.blocks.estimate_bytes(base_height.0.checked_add(1)?..=last_height.0)
    }

    /// Returns the ascending heights of the stored snapshots.
    pub fn list_snapshot_heights(&self) -> Vec<Height> {
        self.store.snapshots.list_heights().into_iter().map(Height).collect()
    }

    /// Returns the manifest of a stored snapshot. A damaged snapshot is removed.
    pub fn read_snapshot_manifest(&self, height: Height) -> Option<SnapshotManifest> {
        self.remove_if_damaged(height, self.store.snapshots.read_manifest(height.0))
    }

    /// Returns a verified chunk of a stored snapshot. A damaged snapshot is removed.
    pub fn read_snapshot_chunk(&self, height: Height, index: usize) -> Option<Vec<u8>> {
        self.remove_if_damaged(height, self.store.snapshots.read_chunk(height.0, index))
    }

    /// Stages an empty snapshot, which a restart discards.
    pub fn begin_download(
        &self,
        height: Height,
        manifest: SnapshotManifest,
    ) -> Result<SnapshotDownload, ChainError> {
        Ok(self.store.snapshots.begin_download(height.0, manifest)?)
    }

    /// Loads a complete `download`, and checks that it is the state which the final header
    /// `anchor` extends. [`ChainError::InvalidSnapshot`] is the fault of the source, and
    /// [`ChainError::DamagedDownload`] that of the local disk. Any other error stops the node.
    pub fn verify_download(
        &self,
        download: SnapshotDownload,
        anchor: &Header,
    ) -> Result<VerifiedSnapshot, ChainError> {
        self.options.rules.check_version(anchor.version, anchor.height)?;
        let reject = |cause| ChainError::InvalidSnapshot { anchor_height: anchor.height, cause };
        let mut state =
            State::read_peer_snapshot(self.genesis.chain_id, anchor, download.open_reader()?)
                .map_err(|error| match ChainError::from_snapshot_error(error, reject) {
                    ChainError::Storage(cause)
                        if cause.is_corruption() || cause.is_unreadable() =>
                    {
                        ChainError::DamagedDownload(cause)
                    }
                    error => error,
                })?;
        state.check_header(anchor).map_err(|error| reject(error.to_string()))?;
        state.tip.certificate = anchor.parent_certificate.clone();
        Ok(VerifiedSnapshot { download, state: state.into() })
    }

    pub(super) fn remove_if_damaged<T>(
        &self,
        height: Height,
        result: Result<T, StorageError>,
    ) -> Option<T> {
        if let Err(error @ StorageError::Corrupt { .. }) = &result {
            tracing::warn!(event = "damaged_snapshot_removed", height = height.0, %error, "removing a damaged snapshot");
            // A failure disables the store, so the next snapshot reports it and stops the node.
            _ = self.store.snapshots.remove_snapshot(height.0);
        }
        result.ok()
    }
}
