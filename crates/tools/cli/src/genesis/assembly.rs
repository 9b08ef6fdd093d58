//! The finish and verify steps, which compute the same genesis from the public files.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use dervanta_chain::genesis::{Genesis, GenesisError};
use dervanta_crypto::threshold::PublicPolynomial;
use dervanta_ledger::Ledger;
use dervanta_membership::ceremony::CeremonyOutput;
use dervanta_types::{ChainId, GENESIS_VERSION, GenesisHeader, GroupId, PROTOCOL_VERSION};
use serde_json::{Value, json};

use super::allocation::read_allocation;
use super::dkg::GroupFiles;
use super::files::{Problem, PublicDirectory};
use super::inputs::check_parameters;
use super::plan::{Operator, OperatorOptions, VerifiedPlan};
use super::predecessor::PreviousChainOptions;
use crate::output::merge_objects;

#[derive(clap::Args)]
struct AssemblyOptions {
    /// JSON object of protocol parameters, which must be those of the plan
    #[arg(long, value_name = "FILE")]
    parameters: PathBuf,
    /// CSV or JSON file with the public_key and balance of each account
    #[arg(long, value_name = "FILE")]
    #[arg(required_unless_present = "previous_genesis", conflicts_with = "previous_genesis")]
    allocation: Option<PathBuf>,
    #[command(flatten)]
    previous_chain: PreviousChainOptions,
    /// Directory that receives the genesis, for `node --genesis`
    #[arg(long, value_name = "DIRECTORY", default_value = "genesis")]
    genesis: PathBuf,
}

#[derive(clap::Args)]
pub struct FinishOptions {
    #[command(flatten)]
    directory: PublicDirectory,
    #[command(flatten)]
    assembly: AssemblyOptions,
}

#[derive(clap::Args)]
pub struct VerifyOptions {
    #[command(flatten)]
    operator: OperatorOptions,
    #[command(flatten)]
    assembly: AssemblyOptions,
}

pub fn finish_genesis(options: &FinishOptions, problems: &mut Vec<Problem>) -> Result<Value> {
    let verified_plan = VerifiedPlan::read(&options.directory)?;
    let assembly = Assembly::build(&verified_plan, &options.assembly, None, problems)?;
    assembly.write_genesis(&options.assembly.genesis)
}

/// Writes the genesis only if it has `expected_chain_id` and the operator's shares are valid.
pub fn verify_genesis(
    options: &VerifyOptions,
    expected_chain_id: Option<ChainId>,
    problems: &mut Vec<Problem>,
) -> Result<Value> {
    let expected_chain_id = expected_chain_id.context("--chain-id is required")?;
    let operator = options.operator.open_operator()?;
    let assembly = Assembly::build(
        &operator.verified_plan,
        &options.assembly,
        Some(expected_chain_id),
        problems,
    )?;
    let chain_id = assembly.header.compute_chain_id();
    ensure!(
        chain_id == expected_chain_id,
        "the files give chain ID {chain_id}; expected {expected_chain_id}. \
         The allocation, a dealing or a report differs from the coordinator's, or its release \
         starts a chain with a protocol version above {PROTOCOL_VERSION}"
    );
    let share_count = assembly.check_shares(&operator)?;
    let summary = assembly.write_genesis(&options.assembly.genesis)?;
    let checks = json!({ "validator": operator.validator, "verified_share_count": share_count });
    Ok(merge_objects(summary, checks))
}

struct Assembly {
    ceremony: CeremonyOutput,
    ledger: Ledger,
    header: GenesisHeader,
    protocol_version: u32,
}

impl Assembly {
    /// Uses the latest protocol version, unless an earlier one gives `expected_chain_id`.
    fn build(
        verified_plan: &VerifiedPlan,
        options: &AssemblyOptions,
        expected_chain_id: Option<ChainId>,
        problems: &mut Vec<Problem>,
    ) -> Result<Self> {
        let inputs = &verified_plan.plan.inputs;
        check_parameters(&options.parameters, &inputs.parameters)?;
        let bonded_coins = verified_plan.ceremony.compute_bonded_coins();
        let mut previous_chains = Vec::new();
        let ledger = match &inputs.predecessor {
            Some(predecessor) => {
                let previous = (options.previous_chain.load_state()?).context(
                    "the plan is a relaunch; pass --previous-genesis instead of --allocation",
                )?;
                previous_chains = previous.list_previous_chains();
                previous.build_ledger(&inputs.registrations, &inputs.parameters, predecessor)?
            }
            None => read_allocation(
                options
                    .allocation
                    .as_ref()
                    .context("the plan is not a relaunch; pass --allocation")?,
                &inputs.assign_owner_accounts(),
                bonded_coins,
                &inputs.parameters,
            )?,
        };
        // A group that fails does not end the loop, so that one run names every problem.
        let groups: Vec<_> = GroupFiles::list_groups(verified_plan)
            .map(|group| group.qualify_group(problems))
            .collect();
        let groups = groups.into_iter().collect::<Result<Vec<_>>>()?;
        let finish_ceremony = |version| {
            let ceremony =
                verified_plan.ceremony.clone().finish_with_version(groups.clone(), version)?;
            let header = Genesis::build_header(
                &ceremony,
                &ledger,
                verified_plan.plan.timestamp_ms,
                previous_chains.clone(),
            );
            anyhow::Ok((ceremony, header))
        };
        let (ceremony, header) = finish_ceremony(PROTOCOL_VERSION)?;
        if expected_chain_id.is_some_and(|id| id != header.compute_chain_id()) {
            for protocol_version in GENESIS_VERSION..PROTOCOL_VERSION {
                let (ceremony, header) = finish_ceremony(protocol_version)?;
                if expected_chain_id == Some(header.compute_chain_id()) {
                    return Ok(Self { ceremony, ledger, header, protocol_version });
                }
            }
        }
        Ok(Self { ceremony, ledger, header, protocol_version: PROTOCOL_VERSION })
    }

    /// Checks each of the operator's shares against its group's polynomial, and counts them.
    fn check_shares(&self, operator: &Operator) -> Result<usize> {
        let mut share_count = 0;
        for (group_id, coefficients) in (0..).map(GroupId).zip(&self.ceremony.polynomials) {
            let group = self.ceremony.membership.get_group(group_id);
            let group = group.expect("each polynomial belongs to a genesis group");
            let Some(member_index) = group.find_member_index(operator.validator) else { continue };
            let share_key =
                PublicPolynomial::decode_trusted(coefficients)?.get_share_key(member_index);
            let share = group.recover_share(member_index, &operator.identity);
            ensure!(
                share.get_public_key() == share_key.encode(),
                "the share of validator {} in group {group_id} is invalid; \
                 run `genesis report`, and have `genesis finish` repeated with that report",
                operator.validator
            );
            share_count += 1;
        }
        Ok(share_count)
    }

    /// Writes the genesis, or checks the one that `directory` holds.
    fn write_genesis(&self, directory: &Path) -> Result<Value> {
        let Self { ceremony, ledger, header, protocol_version } = self;
        let genesis = match Genesis::write_with_header(directory, ceremony, ledger, header) {
            Err(GenesisError::AlreadyExists { .. }) => Genesis::open(directory)?,
            result => result?,
        };
        ensure!(
            genesis.header == *header,
            "{} holds the genesis of chain {}; choose another --genesis",
            directory.display(),
            genesis.chain_id
        );
        genesis.check_files()?;
        Ok(json!({
            "chain_id": genesis.chain_id,
            "protocol_version": protocol_version,
            "timestamp_ms": header.timestamp_ms,
            "validator_count": ceremony.membership.iter_validators().len(),
            "group_count": ceremony.polynomials.len(),
            "account_count": ledger.get_summary().account_count,
        }))
    }
}
