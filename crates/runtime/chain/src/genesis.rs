//! The genesis directory: the header, and the initial state that it commits to.
//!
//! | File | Content | Checked against |
//! | --- | --- | --- |
//! | `genesis.json` | [`GenesisHeader`] | its hash is the chain ID |
//! | `membership.bin` | [`Membership`] | `header.state.membership_hash` |
//! | `ledger.bin` | snapshot of the [`Ledger`] | `header.state.ledger` |
//! | `polynomial-<group>.bin` | a group's public polynomial | the group's `polynomial_hash` |

use std::collections::BTreeMap;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::PathBuf;

use dervanta_crypto::{BlsPublicKey, Hash};
use dervanta_ledger::{Ledger, LedgerSnapshotError};
use dervanta_membership::ceremony::CeremonyOutput;
use dervanta_membership::{Membership, hash_polynomial, validate_parameters};
use dervanta_state::{State, compute_genesis_summary, migration};
use dervanta_storage::{
    DataFile, DirectoryLock, FileCursor, StagedFile, StorageError, StoragePath,
    write_file_atomically,
};
use dervanta_types::encoding::{
    Versioned, decode_with_version, encode_versioned, encode_with_version,
};
use dervanta_types::{
    AccountId, Amount, BlockId, ChainId, GENESIS_VERSION, GenesisHeader, GenesisState, GroupId,
    Height, PreviousChain, RELAUNCH_GENESIS_VERSION, StateStatement,
};
use serde::de::DeserializeOwned;

const HEADER_FILE_NAME: &str = "genesis.json";
const MEMBERSHIP_FILE_NAME: &str = "membership.bin";
const LEDGER_FILE_NAME: &str = "ledger.bin";
/// The files that determine the state at height 0. The header is last, as in a write.
pub const STATE_FILE_NAMES: [&str; 3] = [LEDGER_FILE_NAME, MEMBERSHIP_FILE_NAME, HEADER_FILE_NAME];
const POLYNOMIAL_VERSION: u8 = 1;
const FILE_MODE: u32 = 0o644;
/// Maximum size of each file other than the ledger, which is streamed.
const MAX_FILE_BYTES: u64 = 256 << 20;
const BUFFER_BYTES: usize = 1 << 20;

/// Reason that a genesis directory cannot be written or read.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum GenesisError {
    #[error("cannot access {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path} is invalid: {cause}")]
    Invalid { path: PathBuf, cause: String },
    #[error("{path} does not match {commitment} of this genesis")]
    CommitmentMismatch { path: PathBuf, commitment: &'static str },
    #[error("{path} already exists; a genesis is never overwritten")]
    AlreadyExists { path: PathBuf },
    #[error("group {group_id} is not a genesis group")]
    UnknownGroup { group_id: GroupId },
    #[error("owner {owner} of a validator is out of range for account_count {account_count}")]
    UnknownOwner { owner: AccountId, account_count: u32 },
    #[error("the ledger has {bonded_coins} bonded coins; the validators' bonds are {expected}")]
    BondMismatch { bonded_coins: Amount, expected: Amount },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl GenesisError {
    fn new_io(path: &StoragePath, cause: io::Error) -> Self {
        Self::Io { path: path.get_path().into(), cause }
    }

    fn new_invalid(path: &StoragePath, cause: impl ToString) -> Self {
        Self::Invalid { path: path.get_path().into(), cause: cause.to_string() }
    }
}

/// A genesis directory whose header and membership state are checked.
///
/// A node holds this for its lifetime, so it keeps no state that the chain replaces.
#[derive(Debug)]
pub struct Genesis {
    /// The root of trust.
    pub header: GenesisHeader,
    /// Hash of `header`.
    pub chain_id: ChainId,
    directory: StoragePath,
    polynomial_hashes: BTreeMap<GroupId, Hash>,
}

impl Genesis {
    /// Durably writes the genesis of `ceremony` and `ledger` to `directory`.
    ///
    /// The header is written last, so an interrupted call leaves no genesis and can be repeated.
    pub fn write(
        directory: impl Into<StoragePath>,
        ceremony: &CeremonyOutput,
        ledger: &Ledger,
        timestamp_ms: u64,
    ) -> Result<Self, GenesisError> {
        let header = Self::build_header(ceremony, ledger, timestamp_ms, Vec::new());
        Self::write_with_header(directory, ceremony, ledger, &header)
    }

    /// Performs [`Self::write`] with a `header` of [`Self::build_header`].
    pub fn write_with_header(
        directory: impl Into<StoragePath>,
        ceremony: &CeremonyOutput,
        ledger: &Ledger,
        header: &GenesisHeader,
    ) -> Result<Self, GenesisError> {
        let membership = &ceremony.membership;
        let account_count = ledger.get_summary().account_count;
        let mut owners = membership.iter_validators().map(|(_, validator)| validator.owner);
        if let Some(owner) = owners.find(|owner| owner.0 >= account_count) {
            return Err(GenesisError::UnknownOwner { owner, account_count });
        }
        let bonded_coins = ledger.get_summary().bonds.bonded;
        let expected = membership.compute_bonded_coins();
        if bonded_coins != expected {
            return Err(GenesisError::BondMismatch { bonded_coins, expected });
        }
        let directory = &directory.into();
        let _lock = DirectoryLock::acquire(directory)?;
        let header_path = directory.join(HEADER_FILE_NAME);
        if header_path.exists() {
            return Err(GenesisError::AlreadyExists { path: header_path.get_path().into() });
        }

        write_ledger(&directory.join(LEDGER_FILE_NAME), ledger)?;
        let membership_path = directory.join(MEMBERSHIP_FILE_NAME);
        write_file_atomically(membership_path, &encode_versioned(membership), FILE_MODE)?;
        for (group_id, polynomial) in (0..).map(GroupId).zip(&ceremony.polynomials) {
            let path = get_polynomial_path(directory, group_id);
            write_file_atomically(
                path,
                &encode_with_version(POLYNOMIAL_VERSION, polynomial),
                FILE_MODE,
            )?;
        }

        let header_bytes = serde_json::to_vec_pretty(header).expect("the header has a JSON form");
        write_file_atomically(header_path, &header_bytes, FILE_MODE)?;
        Self::open(directory)
    }

    /// Returns the header of a chain that replaces `previous_chains`, which may be empty.
    pub fn build_header(
        ceremony: &CeremonyOutput,
        ledger: &Ledger,
        timestamp_ms: u64,
        previous_chains: Vec<PreviousChain>,
    ) -> GenesisHeader {
        let membership = &ceremony.membership;
        let group_keys = membership.get_group_keys();
        GenesisHeader {
            version: if previous_chains.is_empty() {
                GENESIS_VERSION
            } else {
                RELAUNCH_GENESIS_VERSION
            },
            previous_chains,
            parameters: ceremony.parameters.clone(),
            timestamp_ms,
            genesis_dealer_count: ceremony.dealer_count,
            state: GenesisState::Version2(compute_genesis_summary(ledger, membership)),
            group_keys,
        }
    }

    /// Loads the header in `directory`, and checks the membership state against it.
    pub fn open(directory: impl Into<StoragePath>) -> Result<Self, GenesisError> {
        let directory = &directory.into();
        let header_path = directory.join(HEADER_FILE_NAME);
        let header: GenesisHeader = serde_json::from_slice(&read_file(&header_path)?)
            .map_err(|cause| GenesisError::new_invalid(&header_path, cause))?;
        validate_parameters(&header.parameters)
            .map_err(|cause| GenesisError::new_invalid(&header_path, cause))?;

        let polynomial_hashes = (read_membership(directory, &header)?.get_active_groups().iter())
            .filter_map(|group| Some((group.id, group.polynomial_hash?)))
            .collect();
        let chain_id = header.compute_chain_id();
        Ok(Self { header, chain_id, directory: directory.to_owned(), polynomial_hashes })
    }

    /// Returns the statement of height 0.
    pub(crate) fn create_statement(&self) -> StateStatement {
        StateStatement {
            height: Height(0),
            block_id: BlockId(self.chain_id.0),
            timestamp_ms: self.header.timestamp_ms,
            state_root: self.header.state.compute_root(),
        }
    }

    /// Loads the membership state at height 0.
    pub fn load_membership(&self) -> Result<Membership, GenesisError> {
        read_membership(&self.directory, &self.header)
    }

    /// Returns the paths of [`STATE_FILE_NAMES`].
    pub fn list_state_files(&self) -> Vec<StoragePath> {
        STATE_FILE_NAMES.map(|name| self.directory.join(name)).into()
    }

    /// Returns the path of the ledger file, which is the only large one.
    pub fn get_ledger_path(&self) -> PathBuf {
        self.directory.get_path().join(LEDGER_FILE_NAME)
    }

    /// Durably writes a rebuilt `ledger` to the ledger file. Calls must not overlap.
    pub fn restore_ledger(&self, ledger: &Ledger) -> Result<(), GenesisError> {
        let path = self.directory.join(LEDGER_FILE_NAME);
        self.check_ledger(ledger)?;
        write_ledger(&path, ledger)
    }

    /// Loads the state at height 0.
    pub fn load_state(&self) -> Result<State, GenesisError> {
        let path = self.directory.join(LEDGER_FILE_NAME);
        let file = FileCursor::from(DataFile::open_read_only(&path)?);
        let reader = BufReader::with_capacity(BUFFER_BYTES, file);
        let Some(summary) = self.header.state.get_summary() else {
            let membership_bytes = read_file(&self.directory.join(MEMBERSHIP_FILE_NAME))?;
            return migration::read_genesis_state(&self.header, &membership_bytes, reader)
                .map_err(|cause| GenesisError::new_invalid(&path, cause));
        };
        let result = Ledger::read_snapshot(reader, &summary.ledger, summary.get_roots());
        check_commitment(
            !matches!(result, Err(LedgerSnapshotError::SummaryMismatch)),
            &path,
            "state.ledger",
        )?;
        let ledger = result.map_err(|cause| GenesisError::new_invalid(&path, cause))?;
        let state = State::from_genesis(&self.header, ledger, self.load_membership()?);
        let is_committed = state.summary == self.header.state.get_summary();
        check_commitment(is_committed, &self.directory, "state")?;
        Ok(state)
    }

    /// Checks the files that [`Self::open`] does not read: the ledger and the polynomials.
    pub fn check_files(&self) -> Result<(), GenesisError> {
        self.load_state()?;
        self.polynomial_hashes.keys().try_for_each(|&id| self.load_polynomial(id).map(drop))
    }

    fn check_ledger(&self, ledger: &Ledger) -> Result<(), GenesisError> {
        let expected = self.header.state.get_summary().map(|summary| summary.ledger);
        check_commitment(
            Some(ledger.get_summary()) == expected,
            &self.directory.join(LEDGER_FILE_NAME),
            "state.ledger",
        )
    }

    /// Loads the public polynomial of the genesis group `group_id`, constant term first.
    pub fn load_polynomial(&self, group_id: GroupId) -> Result<Vec<BlsPublicKey>, GenesisError> {
        let expected_hash =
            self.polynomial_hashes.get(&group_id).ok_or(GenesisError::UnknownGroup { group_id })?;
        let path = get_polynomial_path(&self.directory, group_id);
        let polynomial: Vec<BlsPublicKey> = read_versioned_file(&path, POLYNOMIAL_VERSION)?;
        let is_committed = hash_polynomial(&polynomial) == *expected_hash;
        check_commitment(is_committed, &path, "the polynomial_hash")?;
        Ok(polynomial)
    }
}

fn read_membership(
    directory: &StoragePath,
    header: &GenesisHeader,
) -> Result<Membership, GenesisError> {
    let path = directory.join(MEMBERSHIP_FILE_NAME);
    if header.version == 1 {
        return migration::read_genesis_membership(header, &read_file(&path)?)
            .map_err(|cause| GenesisError::new_invalid(&path, cause));
    }
    let membership: Membership = read_versioned_file(&path, Membership::FORMAT_VERSION)?;
    let is_committed = membership.compute_hash() == header.state.get_membership_hash();
    check_commitment(is_committed, &path, "state.membership_hash")?;
    check_commitment(*membership.get_parameters() == header.parameters, &path, "parameters")?;
    check_commitment(membership.get_group_keys() == header.group_keys, &path, "group_keys")?;
    Ok(membership)
}

fn get_polynomial_path(directory: &StoragePath, group_id: GroupId) -> StoragePath {
    directory.join(format!("polynomial-{group_id}.bin"))
}

/// Streams `ledger` to a temporary file, so that a file at `path` is always complete.
fn write_ledger(path: &StoragePath, ledger: &Ledger) -> Result<(), GenesisError> {
    let staged = StagedFile::create(path, FILE_MODE)?;
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, FileCursor::from(staged.file.clone()));
    let result = ledger.write_snapshot(&mut writer).and_then(|()| writer.flush());
    result.map_err(|cause| GenesisError::new_io(path, cause))?;
    Ok(staged.publish(path).map(drop)?)
}

fn read_file(path: &StoragePath) -> Result<Vec<u8>, GenesisError> {
    path.read_file_within(MAX_FILE_BYTES).map_err(|cause| GenesisError::new_io(path, cause))
}

fn read_versioned_file<T: DeserializeOwned>(
    path: &StoragePath,
    version: u8,
) -> Result<T, GenesisError> {
    decode_with_version(version, &read_file(path)?)
        .map_err(|cause| GenesisError::new_invalid(path, cause))
}

fn check_commitment(
    is_match: bool,
    path: &StoragePath,
    commitment: &'static str,
) -> Result<(), GenesisError> {
    if is_match {
        Ok(())
    } else {
        Err(GenesisError::CommitmentMismatch { path: path.get_path().into(), commitment })
    }
}
