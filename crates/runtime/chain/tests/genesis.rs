//! Writing, loading and corrupting a genesis directory.

use std::fs;
use std::path::Path;

use dervanta_chain::genesis::{Genesis, GenesisError};
use dervanta_ledger::LedgerBuilder;
use dervanta_membership::Identity;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_network::derive_peer_key;
use dervanta_state::State;
use dervanta_types::{Account, AccountId, Amount, GroupId, Parameters};
use tempfile::tempdir;

fn write_genesis(directory: &Path, seed: u8, owner: AccountId) -> Result<Genesis, GenesisError> {
    let identity = Identity::from_seed(&[seed; 32]);
    let registration = identity.create_registration("node.test:7001".into(), owner);
    let mut builder = LedgerBuilder::new();
    builder.set_bonded_coins(Parameters::default().bond);
    builder.add_account(Account::new(registration.validator.identity_key, Amount(5)));
    let parameters = Parameters { group_count: 2, ..Parameters::default() };
    let ceremony = Ceremony::new(parameters, vec![registration], 1).unwrap();
    let output = run_local_ceremony(ceremony, &[identity], drop).unwrap();
    Genesis::write(directory, &output, &builder.build(&Parameters::default()).unwrap(), 1000)
}

fn load_all_files(directory: &Path) -> Result<(), GenesisError> {
    let genesis = Genesis::open(directory)?;
    genesis.load_state()?;
    genesis.load_polynomial(GroupId(1)).map(drop)
}

#[test]
fn loads_the_written_state() {
    let directory = tempdir().unwrap();
    let chain_id = write_genesis(directory.path(), 1, AccountId(0)).unwrap().chain_id;
    let genesis = Genesis::open(directory.path()).unwrap();
    assert_eq!(genesis.chain_id, chain_id);
    let State { ledger, membership, .. } = genesis.load_state().unwrap();
    assert_eq!(ledger.get_account(AccountId(0)).unwrap().balance, Amount(5));
    let peer_key = derive_peer_key(&Identity::from_seed(&[1; 32]).network_secret);
    assert_eq!(membership.iter_validators().next().unwrap().1.network_key.0, peer_key.0);
    let polynomial = genesis.load_polynomial(GroupId(1)).unwrap();
    assert_eq!(polynomial[0], genesis.header.group_keys[1].public_key);
    let result = genesis.load_polynomial(GroupId(2));
    assert!(matches!(result, Err(GenesisError::UnknownGroup { group_id: GroupId(2) })));
}

#[test]
fn rejects_each_file_of_another_genesis() {
    let other_directory = tempdir().unwrap();
    write_genesis(other_directory.path(), 2, AccountId(0)).unwrap();
    for file_name in ["membership.bin", "ledger.bin", "polynomial-1.bin"] {
        let directory = tempdir().unwrap();
        write_genesis(directory.path(), 1, AccountId(0)).unwrap();
        fs::copy(other_directory.path().join(file_name), directory.path().join(file_name)).unwrap();
        match load_all_files(directory.path()) {
            Err(GenesisError::CommitmentMismatch { path, .. }) => {
                assert!(path.ends_with(file_name))
            }
            result => panic!("expected a mismatch in {file_name}, got {result:?}"),
        }
    }
}

/// The state is read again after `open`, so that read must check it too.
#[test]
fn rejects_membership_that_is_replaced_after_opening() {
    let [directory, other_directory] = [(); 2].map(|()| tempdir().unwrap());
    let genesis = write_genesis(directory.path(), 1, AccountId(0)).unwrap();
    write_genesis(other_directory.path(), 2, AccountId(0)).unwrap();
    let path = directory.path().join("membership.bin");
    fs::copy(other_directory.path().join("membership.bin"), path).unwrap();
    assert!(matches!(
        genesis.load_state(),
        Err(GenesisError::CommitmentMismatch { commitment: "state.membership_hash", .. })
    ));
}

#[test]
fn refuses_unknown_owner_and_existing_genesis() {
    let directory = tempdir().unwrap();
    let result = write_genesis(directory.path(), 1, AccountId(1));
    assert!(matches!(result, Err(GenesisError::UnknownOwner { owner: AccountId(1), .. })));
    write_genesis(directory.path(), 1, AccountId(0)).unwrap();
    let result = write_genesis(directory.path(), 2, AccountId(0));
    assert!(matches!(result, Err(GenesisError::AlreadyExists { .. })));
    load_all_files(directory.path()).unwrap();
}

#[test]
fn refuses_an_oversized_header() {
    let directory = tempfile::tempdir().unwrap();
    let file = std::fs::File::create(directory.path().join("genesis.json")).unwrap();
    file.set_len((256 << 20) + 1).unwrap();
    let message = Genesis::open(directory.path()).unwrap_err().to_string();
    assert!(message.ends_with("the file exceeds 268435456 bytes"), "{message}");
}
