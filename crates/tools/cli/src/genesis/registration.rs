//! The register step, and the checks of a registration file.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use dervanta_crypto::ed25519::is_weak_key;
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_membership::Registration;
use dervanta_node::keys::KeyDirectory;
use dervanta_node::parse_address;
use dervanta_types::AccountId;
use dervanta_types::encoding::hash_value;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::files::{Content, Problem, PublicDirectory, SignedFile};

#[derive(clap::Args)]
pub struct RegisterOptions {
    #[command(flatten)]
    directory: PublicDirectory,
    /// The validator's secret keys, which are created if they do not exist
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// For a relaunch: the validator's keys on the previous chain, whose identity is copied
    #[arg(long, value_name = "DIRECTORY")]
    previous_key_directory: Option<PathBuf>,
    /// Name of the launch, which all operators agree on
    #[arg(long, value_name = "NAME")]
    network: String,
    /// Address at which peers reach the validator
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    address: String,
    /// Public key of the account that owns the validator; see `wallet show`
    #[arg(long, value_name = "HEX")]
    owner_key: Ed25519PublicKey,
}

/// An operator's request to run a genesis validator.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    /// Its `owner` is 0, because only the plan assigns an account to `owner_key`.
    pub registration: Registration,
    pub owner_key: Ed25519PublicKey,
}

impl Content for Application {
    const NAMESPACE: &[u8] = b"dervanta/genesis/registration";
    const SCOPE_NAME: &str = "--network";
    const MAX_FILE_BYTES: u64 = 16 * 1024;
}

impl Application {
    fn verify(&self) -> Result<()> {
        ensure!(self.registration.validator.owner == AccountId(0), "owner is not 0");
        ensure!(!is_weak_key(&self.owner_key), "owner_key is not a valid public key");
        Ok(self.registration.verify()?)
    }
}

fn compute_scope(network: &str) -> Hash {
    hash_value("dervanta/genesis/network", network)
}

pub fn write_registration(options: &RegisterOptions) -> Result<Value> {
    let keys = match &options.previous_key_directory {
        Some(source) => KeyDirectory::copy_identity(source, &options.key_directory)?,
        None => KeyDirectory::open_or_create(&options.key_directory)?,
    };
    if !keys.get_safety_log_path().exists() {
        eprintln!(
            "warning: {} has no safety log, because its identity was restored or has been registered \
             for a relaunch before. If it has never voted on the new chain, run `dervanta recover` \
             on that directory, so that it can vote for the first block",
            options.key_directory.display()
        );
    }
    let identity = keys.get_identity();
    let registration = identity.create_registration(options.address.clone(), AccountId(0));
    let application = Application { registration, owner_key: options.owner_key };
    application.verify()?;
    let identity_key = identity.signing_key.get_public_key();
    let path = options.directory.get_registration_path(&identity_key);
    SignedFile::write(&path, identity, compute_scope(&options.network), application)?;
    Ok(json!({ "identity_key": identity_key, "path": path.to_string_lossy() }))
}

/// Performs the checks of `file` that do not depend on other registrations.
pub fn verify_registration(file: &SignedFile<Application>, network: &str) -> Result<()> {
    file.verify(compute_scope(network))?;
    let identity_key = file.content.registration.validator.identity_key;
    ensure!(file.author == identity_key, "author is not identity_key {identity_key}");
    file.content.verify()
}

/// Returns the valid registrations in `directory`, in order of identity key.
pub fn collect_registrations(
    directory: &PublicDirectory,
    network: &str,
    check_bond: impl Fn(&Application) -> Result<()> + Sync,
    problems: &mut Vec<Problem>,
) -> Result<Vec<SignedFile<Application>>> {
    let parent = directory.get_registrations_directory();
    let mut paths = fs::read_dir(&parent)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>, _>>())
        .with_context(|| format!("cannot list {}", parent.display()))?;
    paths.sort_unstable();
    let read_registration = |path: &Path| -> Result<_> {
        let file = SignedFile::read_unverified(path)?;
        verify_registration(&file, network)?;
        check_bond(&file.content)?;
        ensure!(
            *path == directory.get_registration_path(&file.author),
            "the file is not named after its author {}",
            file.author
        );
        Ok(file)
    };
    let results: Vec<_> = paths.par_iter().map(|path| read_registration(path)).collect();
    let files = paths.iter().zip(results).filter_map(|(path, result)| {
        result.map_err(|cause| problems.push(Problem::new(path, None, &cause))).ok()
    });
    Ok(files.collect())
}
