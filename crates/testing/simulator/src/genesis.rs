//! The genesis directory, and the identities of its validators.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_chain::genesis::Genesis;
use dervanta_ledger::Ledger;
use dervanta_membership::Identity;
use dervanta_membership::ceremony::{Ceremony, CeremonyOutput};
use dervanta_membership::local_ceremony::run_local_ceremony_with_version;
use dervanta_memory_storage::MemoryFileSystem;
use dervanta_types::encoding::encode;
use dervanta_types::{Amount, Parameters, ValidatorId};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};

use crate::Random;
use crate::clock::GENESIS_TIMESTAMP_MS;
use crate::config::{SimulationConfig, VALIDATOR_ADDRESS, get_owner};

pub(crate) struct SimulatedGenesis {
    /// All nodes share it, and no fault reaches it.
    pub directory: Arc<Genesis>,
    ceremony: Arc<CeremonyResult>,
}

struct CeremonyResult {
    /// By validator ID, including those of the spare nodes.
    identities: Vec<Identity>,
    output: CeremonyOutput,
}

impl SimulatedGenesis {
    /// Without real keys, [`crate::Membership`] replaces the state's groups and epochs, so they are
    /// as cheap as possible.
    pub fn create(config: &SimulationConfig, ledger: &Ledger) -> Self {
        let mut parameters = Parameters { bond: Amount(0), ..config.parameters.clone() };
        if !config.has_real_keys {
            (parameters.group_size, parameters.group_count) = (2, 1);
            parameters.epoch_length = Parameters::default().epoch_length;
        }
        let ceremony = load_ceremony(parameters, config);
        let path = MemoryFileSystem::new(0).get_path("/genesis");
        let directory = Genesis::write(path, &ceremony.output, ledger, GENESIS_TIMESTAMP_MS);
        Self { directory: Arc::new(directory.expect("the genesis is consistent")), ceremony }
    }

    pub fn get_identity(&self, id: ValidatorId) -> Arc<Identity> {
        Arc::new(self.ceremony.identities[id.to_index()].clone())
    }
}

/// A ceremony needs real pairings, so all schedules with the same inputs share its result.
fn load_ceremony(parameters: Parameters, config: &SimulationConfig) -> Arc<CeremonyResult> {
    static CACHE: Mutex<BTreeMap<Vec<u8>, Arc<CeremonyResult>>> = Mutex::new(BTreeMap::new());
    let SimulationConfig { validator_count, spare_node_count, protocol_version, .. } = *config;
    let key = encode(&(&parameters, validator_count, spare_node_count, protocol_version));
    if let Some(result) = CACHE.lock().get(&key) {
        return result.clone();
    }
    let mut random = Random::seed_from_u64(0);
    let create_identity = |_| Identity::from_seed(&random.random());
    let identities = Vec::from_iter((0..validator_count + spare_node_count).map(create_identity));
    let validators = &identities[..validator_count];
    let registrations = validators.iter().zip(0..).map(|(identity, id)| {
        identity.create_registration(VALIDATOR_ADDRESS.into(), get_owner(ValidatorId(id)))
    });
    let output = Ceremony::new(parameters, registrations.collect(), 1)
        .and_then(|ceremony| {
            run_local_ceremony_with_version(ceremony, validators, protocol_version, drop)
        })
        .expect("the parameters are valid");
    CACHE.lock().entry(key).or_insert(Arc::new(CeremonyResult { identities, output })).clone()
}
