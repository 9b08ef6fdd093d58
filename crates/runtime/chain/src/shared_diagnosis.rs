//! The newest diagnosis, shared between threads.

use std::time::{Duration, Instant};

use dervanta_types::api::{
    AccessStatus, DiagnosisResponse, NodeState, PauseReason, RolesResponse, SnapshotProgress,
};
use parking_lot::Mutex;

use dervanta_diagnosis::{Demand, add_explanation};

/// The consensus thread publishes at least once a second, unless a disk write blocks it.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Content {
    diagnosis: DiagnosisResponse,
    publication_time: Option<Instant>,
    needs_query: bool,
    access: AccessStatus,
    roles: RolesResponse,
    demand: Option<Demand>,
    snapshot: Option<SnapshotProgress>,
}

/// The consensus and synchronization threads write it, and the API and the metrics read it.
#[derive(Default)]
pub struct SharedDiagnosis(Mutex<Content>);

impl SharedDiagnosis {
    /// Returns the newest diagnosis, and asks for new tallies if they are due.
    pub fn read_diagnosis(&self, demand: Demand) -> DiagnosisResponse {
        let mut content = self.0.lock();
        let mut diagnosis = content.diagnosis.clone();
        diagnosis.dialable = content.access.dialable;
        let age = content.publication_time.map(|time| time.elapsed()).unwrap_or_default();
        diagnosis.block_age_ms += age.as_millis() as u64;
        if age > PUBLICATION_TIMEOUT {
            (diagnosis.state, diagnosis.reason) = (NodeState::Paused, Some(PauseReason::LocalWork));
            (diagnosis.shortfalls, diagnosis.querying, diagnosis.sync) = (Vec::new(), false, None);
        } else if content.needs_query {
            content.demand = content.demand.max(Some(demand));
            diagnosis.querying = true;
        }
        drop(content);
        add_explanation(diagnosis)
    }

    /// Records what the node has measured and declared.
    pub fn set_access_status(&self, access: AccessStatus) {
        self.0.lock().access = access;
    }

    /// Returns the argument of the last [`Self::set_access_status`].
    pub fn get_access_status(&self) -> AccessStatus {
        self.0.lock().access
    }

    /// Records the public roles of the newest view.
    pub fn set_roles(&self, roles: RolesResponse) {
        self.0.lock().roles = roles;
    }

    /// Returns the argument of the last [`Self::set_roles`].
    pub fn get_roles(&self) -> RolesResponse {
        self.0.lock().roles.clone()
    }

    /// Records the start of a snapshot download, or its end.
    pub fn set_snapshot_progress(&self, snapshot: Option<SnapshotProgress>) {
        self.0.lock().snapshot = snapshot;
    }

    /// Counts a received chunk of `size_bytes`.
    pub fn record_snapshot_chunk(&self, size_bytes: usize) {
        if let Some(snapshot) = &mut self.0.lock().snapshot {
            snapshot.record_chunk(size_bytes);
        }
    }

    /// Returns the progress of the current snapshot download.
    pub fn get_snapshot_progress(&self) -> Option<SnapshotProgress> {
        self.0.lock().snapshot
    }

    /// Returns the highest demand since the last call.
    pub fn take_demand(&self) -> Option<Demand> {
        self.0.lock().demand.take()
    }

    /// `needs_query` says that the tallies are old, and that the rate limit allows a query.
    pub fn publish_diagnosis(&self, diagnosis: DiagnosisResponse, needs_query: bool) {
        let mut content = self.0.lock();
        (content.diagnosis, content.needs_query) = (diagnosis, needs_query);
        content.publication_time = Some(Instant::now());
    }
}
