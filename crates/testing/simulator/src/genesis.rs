//! The state at height 0.

use std::collections::BTreeMap;

use dervanta_ledger::Ledger;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_membership::{Identity, Membership};
use dervanta_state::{State, compute_summary};
use dervanta_types::encoding::encode;
use dervanta_types::{
    AccountId, Amount, GenesisHeader, GenesisState, PROTOCOL_VERSION, Parameters,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};

use crate::workload::ACCOUNT_COUNT;
use crate::{Random, SimulationConfig};

/// The wall clock of a correct node at virtual time zero.
pub(crate) const GENESIS_TIMESTAMP_MS: u64 = 1_800_000_000_000;

/// The state's groups and epochs are unused, since [`crate::Membership`] replaces them.
pub(crate) fn create_genesis_state(config: &SimulationConfig, ledger: Ledger) -> State {
    let parameters = Parameters {
        group_size: 2,
        group_count: 1,
        epoch_length: Parameters::default().epoch_length,
        bond: Amount(0),
        ..config.parameters.clone()
    };
    let membership = load_membership(&parameters, config.validator_count as u32);
    let header = GenesisHeader {
        version: PROTOCOL_VERSION,
        parameters,
        timestamp_ms: GENESIS_TIMESTAMP_MS,
        genesis_dealer_count: 1,
        group_keys: membership.get_group_keys(),
        state: GenesisState::Version2(compute_summary(&ledger, &membership, &Default::default())),
    };
    State::from_genesis(&header, ledger, membership)
}

/// A ceremony needs real pairings, so all schedules with the same inputs share its result.
fn load_membership(parameters: &Parameters, validator_count: u32) -> Membership {
    static CACHE: Mutex<BTreeMap<Vec<u8>, Membership>> = Mutex::new(BTreeMap::new());
    let key = encode(&(parameters, validator_count));
    if let Some(membership) = CACHE.lock().get(&key) {
        return membership.clone();
    }
    let mut random = Random::seed_from_u64(0);
    let identities: Vec<_> =
        (0..validator_count).map(|_| Identity::from_seed(&random.random())).collect();
    let registrations = identities.iter().zip(0..).map(|(identity, index)| {
        identity
            .create_registration("validator.example:7000".into(), AccountId(index % ACCOUNT_COUNT))
    });
    let output = Ceremony::new(parameters.clone(), registrations.collect(), 1)
        .and_then(|ceremony| run_local_ceremony(ceremony, &identities, drop))
        .expect("the parameters are valid");
    CACHE.lock().entry(key).or_insert(output.membership).clone()
}
