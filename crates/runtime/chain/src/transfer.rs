//! Serves snapshots to peers, and verifies and installs theirs.

use std::sync::Arc;

use dervanta_state::State;
use dervanta_storage::{SnapshotDownload, SnapshotManifest, StorageError};
use dervanta_types::{FinalBlock, Header, Height};

use super::{Chain, ChainError, ChainState};

/// A staged snapshot that matches a final header, with the state that it holds.
pub struct VerifiedSnapshot {
    download: SnapshotDownload,
    state: ChainState,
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

impl Chain {
    /// Returns the decoded form of [`Self::read_final_block`].
    pub fn load_final_block(&self, height: Height) -> Option<FinalBlock> {
        (height <= self.get_height()).then(|| self.store.read_block(height))?
    }

    /// Estimates the size of the blocks above `base_height` up to `last_height`, if all are retained.
    pub fn estimate_block_bytes(&self, base_height: Height, last_height: Height) -> Option<u64> {
        self.store.blocks.estimate_bytes(base_height.0.checked_add(1)?..=last_height.0)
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
    /// `anchor` extends. The only error that does not stop the node is
    /// [`ChainError::InvalidSnapshot`].
    pub fn verify_download(
        &self,
        download: SnapshotDownload,
        anchor: &Header,
    ) -> Result<VerifiedSnapshot, ChainError> {
        self.options.rules.check_version(anchor.version, anchor.height)?;
        let reject = |cause| ChainError::InvalidSnapshot { anchor_height: anchor.height, cause };
        let mut state =
            State::read_peer_snapshot(self.genesis.chain_id, anchor, download.open_reader()?)
                .map_err(|error| ChainError::from_snapshot_error(error, reject))?;
        state.check_header(anchor).map_err(|error| reject(error.to_string()))?;
        state.tip.certificate = anchor.parent_certificate.clone();
        Ok(VerifiedSnapshot { download, state: state.into() })
    }

    /// Replaces the state with `snapshot`, which is above the tip. An archive keeps its logs, with
    /// a gap, and so does a node whose stored blocks reach beyond `snapshot`. The caller has checked
    /// [`Self::may_install_snapshot`].
    ///
    /// Recovery starts from the newest snapshot, so a crash at any step recovers either the old tip
    /// or `snapshot`.
    pub(super) fn replace_state(&self, snapshot: VerifiedSnapshot) -> Result<(), ChainError> {
        let (store, height) = (&self.store, snapshot.get_height());
        store.results.sync()?;
        store.history.sync_files()?;
        // No certificate of the old tip can arrive while this lock is held.
        let mut certificate_file = self.certificate_file.lock();
        if let Some(expired_height) = self.get_expired_height()
            && expired_height < self.get_stored_height()
        {
            self.record_unlinked_ranges(expired_height, height)?;
            self.validator_owners.clear_owners()?;
            certificate_file.clear_states().map_err(ChainError::Certificates)?;
            self.head.lock().clear_signatures();
        }
        store.record_installation(height)?;
        snapshot.download.finish()?;
        store.unlinked.set_base_height(height);
        if self.is_archive()
            || store.blocks.get_range().is_some_and(|range| *range.end() > height.0)
        {
            store.extend_logs(height, &snapshot.state.history)?;
        } else {
            store.remove_replaced_chain()?;
            store.history.write_window(&snapshot.state.history)?;
        }

        let state = Arc::new(snapshot.state);
        self.publish_state(state.clone(), |pending| pending.remove_skipped(&state.ledger));
        Ok(())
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
