//! The plan step, and the checks with which every later step starts.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use dervanta_crypto::Hash;
use dervanta_membership::Identity;
use dervanta_membership::ceremony::Ceremony;
use dervanta_node::keys::KeyDirectory;
use dervanta_types::ValidatorId;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::encoding::hash_value;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::files::{Content, Problem, PublicDirectory, SignedFile, read_text_file};
use super::inputs::{Inputs, read_parameters};
use super::predecessor::{PreviousChainOptions, StatedBeacon};
use super::registration::{Application, collect_registrations, verify_registration};

/// A seed of 128 bits has this many hex digits.
const MIN_PUBLIC_SEED_LENGTH: usize = 32;

#[derive(clap::Args)]
pub struct PlanOptions {
    #[command(flatten)]
    directory: PublicDirectory,
    /// The coordinator's keys, which sign the plan; it is one of the registered operators
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// Name of the launch, as in the registrations
    #[arg(long, value_name = "NAME")]
    network: String,
    /// JSON object of protocol parameters; absent fields take their defaults
    #[arg(long, value_name = "FILE")]
    parameters: PathBuf,
    /// A public random value that was unknown when inputs_hash was published. Without it, the
    /// command only prints inputs_hash
    #[arg(long, value_name = "TEXT", value_parser = parse_public_seed)]
    public_seed: Option<String>,
    #[command(flatten)]
    previous_chain: PreviousChainOptions,
    /// For a relaunch whose last block closed a draw, if --previous-data-directory lacks the next
    /// beacon: its signature, or `none` if it was never published
    #[arg(long, value_name = "HEX", requires = "previous_genesis")]
    previous_beacon: Option<StatedBeacon>,
}

#[derive(clap::Args)]
pub struct OperatorOptions {
    #[command(flatten)]
    directory: PublicDirectory,
    /// The validator's secret keys
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// The inputs_hash that was published before the public seed was known
    #[arg(long, value_name = "HEX")]
    inputs_hash: Hash,
    /// The public seed, taken from its source and not from the coordinator
    #[arg(long, value_name = "TEXT", value_parser = parse_public_seed)]
    public_seed: String,
}

/// Normalizes the text, so that the coordinator cannot choose among spellings of one value.
fn parse_public_seed(text: &str) -> Result<String, String> {
    let seed = text.trim().to_ascii_lowercase();
    if seed.len() < MIN_PUBLIC_SEED_LENGTH {
        return Err(format!("expected at least {MIN_PUBLIC_SEED_LENGTH} characters"));
    }
    Ok(seed)
}

/// The content of `plan.json`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub public_seed: String,
    /// The time of the plan step, which becomes the timestamp of height 0.
    pub timestamp_ms: u64,
    pub inputs: Inputs,
}

impl Content for Plan {
    const NAMESPACE: &[u8] = b"dervanta/genesis/plan";
    const SCOPE_NAME: &str = "inputs_hash";
    /// Holds the maximum number of validators, with 2 KiB for each.
    const MAX_FILE_BYTES: u64 = 128 * 1024 * 1024;
}

pub fn write_plan(options: &PlanOptions, problems: &mut Vec<Problem>) -> Result<Value> {
    let keys = KeyDirectory::open(&options.key_directory)?;
    let (network, parameters) = (options.network.clone(), read_parameters(&options.parameters)?);
    let previous_state = options.previous_chain.load_state()?;
    let check_bond = |application: &Application| {
        previous_state
            .iter()
            .try_for_each(|state| state.find_validator(application, &parameters).map(drop))
    };
    let registrations = collect_registrations(&options.directory, &network, check_bond, problems)?;
    let predecessor = (previous_state.as_ref())
        .map(|state| state.create_predecessor(&registrations, &parameters, options.previous_beacon))
        .transpose()?;
    let previous_description = (previous_state.zip(predecessor.as_ref()))
        .map(|(state, predecessor)| state.describe_state(predecessor));
    let inputs = Inputs { network, parameters, registrations, predecessor };
    inputs.create_ceremony()?;
    find_validator(&inputs, keys.get_identity())?;
    let (inputs_hash, validator_count) = (inputs.compute_hash(), inputs.registrations.len());
    let mut written_path = None;
    if let Some(public_seed) = options.public_seed.clone() {
        let path = options.directory.get_plan_path();
        ensure!(!path.exists(), "{} already exists; a plan is never overwritten", path.display());
        let plan = Plan { public_seed, timestamp_ms: get_unix_time_ms(), inputs };
        SignedFile::write(&path, keys.get_identity(), inputs_hash, plan)?;
        written_path = Some(path.display().to_string());
    }
    let mut result = json!({ "inputs_hash": inputs_hash, "validator_count": validator_count, "path": written_path });
    if let Some(description) = previous_description {
        result["previous"] = description;
    }
    Ok(result)
}

fn find_validator(inputs: &Inputs, identity: &Identity) -> Result<ValidatorId> {
    let identity_key = identity.signing_key.get_public_key();
    let index = inputs.registrations.iter().position(|file| file.author == identity_key);
    let index = index.with_context(|| format!("identity key {identity_key} is not registered"))?;
    Ok(ValidatorId(index as u32))
}

/// A plan whose signatures and proofs of possession are verified.
pub struct VerifiedPlan {
    pub directory: PublicDirectory,
    pub plan: Plan,
    pub plan_hash: Hash,
    pub ceremony: Ceremony,
}

impl VerifiedPlan {
    pub fn read(directory: &PublicDirectory) -> Result<Self> {
        let path = directory.get_plan_path();
        (SignedFile::read_unverified(&path).and_then(|file| Self::verify_file(directory, file)))
            .with_context(|| path.display().to_string())
    }

    fn verify_file(directory: &PublicDirectory, file: SignedFile<Plan>) -> Result<Self> {
        let inputs = &file.content.inputs;
        file.verify(inputs.compute_hash()).map_err(|error| match is_version1_plan(directory) {
            true => anyhow!(
                "the plan has the format of protocol version 1, whose samples this release does \
                 not repeat; keep the registrations, remove the other public files, and repeat \
                 the ceremony from `genesis plan` with this release"
            ),
            false => error,
        })?;
        ensure!(
            inputs.registrations.iter().any(|registration| registration.author == file.author),
            "author {} is not registered",
            file.author
        );
        inputs.registrations.par_iter().try_for_each(|registration| {
            verify_registration(registration, &inputs.network)
                .with_context(|| format!("registration of {}", registration.author))
        })?;
        Ok(Self {
            directory: directory.clone(),
            ceremony: inputs.create_ceremony()?.with_public_seed(&file.content.public_seed),
            plan_hash: hash_value("dervanta/genesis/plan", &file.content),
            plan: file.content,
        })
    }
}

/// Every later release writes the field `predecessor`, which the signature covers.
fn is_version1_plan(directory: &PublicDirectory) -> bool {
    let text = read_text_file(&directory.get_plan_path(), Plan::MAX_FILE_BYTES).unwrap_or_default();
    serde_json::from_str::<Value>(&text)
        .is_ok_and(|file| file.pointer("/content/inputs/predecessor").is_none())
}

/// A registered operator, with a plan that has the inputs and the seed that it expects.
pub struct Operator {
    pub verified_plan: VerifiedPlan,
    pub identity: Identity,
    pub validator: ValidatorId,
}

impl OperatorOptions {
    pub fn open_operator(&self) -> Result<Operator> {
        let identity = KeyDirectory::open(&self.key_directory)?.get_identity().clone();
        let verified_plan = VerifiedPlan::read(&self.directory)?;
        let Plan { public_seed, inputs, .. } = &verified_plan.plan;
        let inputs_hash = inputs.compute_hash();
        ensure!(
            inputs_hash == self.inputs_hash,
            "the plan has inputs_hash {inputs_hash}; expected {}",
            self.inputs_hash
        );
        ensure!(
            *public_seed == self.public_seed,
            "the plan has public_seed {public_seed}; expected {}",
            self.public_seed
        );
        Ok(Operator { validator: find_validator(inputs, &identity)?, identity, verified_plan })
    }
}
