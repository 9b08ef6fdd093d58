//! Seeded validators for the tests of this crate.

use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::{Identity, Registration};
use dervanta_types::{AccountId, Parameters};

pub fn create_identities(validator_count: u8) -> Vec<Identity> {
    (0..validator_count).map(|index| Identity::from_seed(&[index; 32])).collect()
}

pub fn create_registrations(identities: &[Identity]) -> Vec<Registration> {
    (identities.iter().zip(0..))
        .map(|(identity, index)| {
            identity.create_registration(format!("node{index}.test:7001"), AccountId(index))
        })
        .collect()
}

/// Returns a ceremony of three groups, each with 16 members and 8 dealers if there are that many.
pub fn create_ceremony(identities: &[Identity]) -> Ceremony {
    let parameters = Parameters { group_size: 16, group_count: 3, ..Parameters::default() };
    Ceremony::new(parameters, create_registrations(identities), 8).unwrap()
}
