//! The chain as the data source of the HTTP API.

use std::sync::Arc;

use dervanta_api::{Backend, Progress, StatusSource};
use dervanta_diagnosis::Demand;
use dervanta_types::api::*;
use dervanta_types::*;
use tokio::sync::watch;

use crate::Chain;

impl Chain {
    /// Returns the parts that answer each subject of the HTTP API.
    pub fn create_backend(self: &Arc<Self>) -> Backend {
        Backend {
            status: self.clone(),
            keys: self.head.clone(),
            membership: self.proofs.clone(),
            records: self.proofs.clone(),
            market: self.proofs.clone(),
            history: self.proofs.clone(),
            transactions: self.proofs.clone(),
        }
    }
}

impl StatusSource for Chain {
    fn get_status(&self) -> StatusResponse {
        let status = self.head.get_status(self.stored.get_oldest_height());
        StatusResponse { access: self.diagnosis.get_access_status(), ..status }
    }

    fn get_diagnosis(&self) -> DiagnosisResponse {
        self.diagnosis.read_diagnosis(Demand::Request)
    }

    fn get_roles(&self) -> RolesResponse {
        self.diagnosis.get_roles()
    }

    fn get_genesis_header(&self) -> &GenesisHeader {
        &self.head.get_genesis().header
    }

    fn subscribe_progress(&self) -> watch::Receiver<Progress> {
        self.head.subscribe_progress()
    }

    fn subscribe_newest_event(&self) -> watch::Receiver<EventId> {
        self.head.subscribe_newest_event()
    }
}
