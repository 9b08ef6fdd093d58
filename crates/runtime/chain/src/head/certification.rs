//! Stores and publishes state certificates, so that what the node has proven stays provable.

use std::sync::Arc;

use dervanta_storage::StoragePath;
use dervanta_types::{CertifiedState, ChainId, Header, Height, StateCertificate};

use super::ChainHead;
use super::certificate_file::CertificateFile;
use super::tip_tracker::TipTracker;
use super::visible_state::is_initial_state;
use crate::{ChainError, ChainState};

/// What a start recovers of the certified states.
pub(crate) struct CertificateRecovery {
    file: CertificateFile,
    /// The newest replayed state that is known to be certified.
    certified_parent: Option<Arc<ChainState>>,
}

impl CertificateRecovery {
    pub fn open(directory: &StoragePath, chain_id: ChainId) -> Result<Self, ChainError> {
        let file = CertificateFile::open(directory, chain_id)?;
        Ok(Self { file, certified_parent: None })
    }

    /// Returns the height of the newest stored certificate.
    pub fn get_stored_height(&self) -> Option<Height> {
        self.file.get_states().newest.map(|state| state.get_height())
    }

    /// Keeps `parent`, on which recovery is about to execute `header`, if reads may need it. Each
    /// clone makes the next block copy what it changes, so only two states are candidates.
    pub fn inspect_parent(&mut self, parent: &ChainState, header: &Header, last_height: Height) {
        if self.get_stored_height() == Some(parent.tip.height)
            || (header.height == last_height
                && (header.parent_state_signature.is_some() || is_initial_state(parent)))
        {
            self.certified_parent = Some(Arc::new(parent.clone()));
        }
    }

    /// Hands the recovered states to `head`.
    pub(super) fn restore_head(self, head: &mut TipTracker) -> CertificateFile {
        head.restore_certified_states(&self.file.get_states(), self.certified_parent);
        self.file
    }
}

impl ChainHead {
    /// Stores a verified state certificate, and then serves it. One above the tip waits for its block.
    pub fn publish_state_certificate(
        &self,
        certificate: StateCertificate,
    ) -> Result<(), ChainError> {
        let mut file = self.certificate_file.lock();
        let mut tracker = self.tracker.lock();
        if certificate.statement.height > tracker.get_height() {
            tracker.defer_certificate(certificate);
            return Ok(());
        }
        let states = tracker.preview_certificate(&certificate);
        drop(tracker);
        file.write_states(states)?;
        self.tracker.lock().insert_certificate(certificate);
        self.release_unused_states();
        Ok(())
    }

    /// Publishes the tip's certificate, if that arrived before its block.
    pub(crate) fn publish_deferred_certificate(&self) -> Result<(), ChainError> {
        let certificate = self.tracker.lock().take_deferred_certificate();
        certificate.map_or(Ok(()), |certificate| self.publish_state_certificate(certificate))
    }

    /// Stores the certificates that came from headers.
    pub fn store_certified_states(&self) -> Result<(), ChainError> {
        let mut file = self.certificate_file.lock();
        let states = self.tracker.lock().get_certified_states();
        Ok(file.write_states(states)?)
    }

    /// Returns the newest state whose certificate has arrived and has a key path. Its height never
    /// falls.
    pub fn get_newest_certified_state(&self) -> Option<CertifiedState> {
        self.tracker.lock().get_certified_states().newest
    }

    /// Frees the states that no read needs any more, on a thread that delays no vote.
    pub(crate) fn release_unused_states(&self) {
        let states = self.tracker.lock().take_unused_states();
        if !states.is_empty() {
            self.deallocation_thread.queue_task(Box::new(move || drop(states)));
        }
    }
}
