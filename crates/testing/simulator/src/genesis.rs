//! The state at height 0.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::BlsPublicKey;
use dervanta_ledger::Ledger;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony_with_version;
use dervanta_membership::{Identity, Membership};
use dervanta_state::{State, compute_genesis_summary};
use dervanta_types::encoding::encode;
use dervanta_types::{AccountId, Amount, GENESIS_VERSION, GenesisHeader, GenesisState, Parameters};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};

use crate::keys::RealKeys;
use crate::workload::ACCOUNT_COUNT;
use crate::{Random, SimulationConfig};

/// The wall clock of a correct node at virtual time zero.
/// The true Unix time at the start of a simulation.
pub const GENESIS_TIMESTAMP_MS: u64 = 1_800_000_000_000;

/// Returns the state with its keys. Without real keys, [`crate::Membership`] replaces the state's
/// groups and epochs, so they are as cheap as possible.
pub(crate) fn create_genesis(config: &SimulationConfig, ledger: Ledger) -> (State, RealKeys) {
    let mut parameters = Parameters { bond: Amount(0), ..config.parameters.clone() };
    if !config.has_real_keys {
        (parameters.group_size, parameters.group_count) = (2, 1);
        parameters.epoch_length = Parameters::default().epoch_length;
    }
    let CeremonyResult { identities, membership, polynomials } =
        load_ceremony(&parameters, config.validator_count as u32, config.protocol_version);
    let header = GenesisHeader {
        version: GENESIS_VERSION,
        previous_chains: Vec::new(),
        parameters,
        timestamp_ms: GENESIS_TIMESTAMP_MS,
        genesis_dealer_count: 1,
        group_keys: membership.get_group_keys(),
        state: GenesisState::Version2(compute_genesis_summary(&ledger, &membership)),
    };
    let state = State::from_genesis(&header, ledger, membership);
    let keys =
        RealKeys { chain_id: state.chain_id, genesis_header: header, identities, polynomials };
    (state, keys)
}

#[derive(Clone)]
struct CeremonyResult {
    identities: Arc<[Identity]>,
    membership: Membership,
    polynomials: Vec<Vec<BlsPublicKey>>,
}

/// A ceremony needs real pairings, so all schedules with the same inputs share its result.
fn load_ceremony(parameters: &Parameters, validator_count: u32, version: u32) -> CeremonyResult {
    static CACHE: Mutex<BTreeMap<Vec<u8>, CeremonyResult>> = Mutex::new(BTreeMap::new());
    let key = encode(&(parameters, validator_count, version));
    if let Some(result) = CACHE.lock().get(&key) {
        return result.clone();
    }
    let mut random = Random::seed_from_u64(0);
    let identities: Arc<[_]> =
        (0..validator_count).map(|_| Identity::from_seed(&random.random())).collect();
    let registrations = identities.iter().zip(0..).map(|(identity, index)| {
        identity
            .create_registration("validator.example:7000".into(), AccountId(index % ACCOUNT_COUNT))
    });
    let output = Ceremony::new(parameters.clone(), registrations.collect(), 1)
        .and_then(|ceremony| run_local_ceremony_with_version(ceremony, &identities, version, drop))
        .expect("the parameters are valid");
    let result = CeremonyResult {
        identities,
        membership: output.membership,
        polynomials: output.polynomials,
    };
    CACHE.lock().entry(key).or_insert(result).clone()
}
