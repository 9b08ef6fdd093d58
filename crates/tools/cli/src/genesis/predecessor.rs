//! A launch from the last final state of a chain that cannot resume; see
//! `docs/operators/relaunching.md`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_chain::{ChainState, load_final_state};
use dervanta_crypto::Hash;
use dervanta_ledger::Ledger;
use dervanta_types::{AccountId, Amount, ChainId, Height, Parameters, ValidatorId, ValidatorStage};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::files::SignedFile;
use super::registration::Application;

#[derive(clap::Args)]
pub struct PreviousChainOptions {
    /// For a relaunch: the genesis directory of the previous chain
    #[arg(long, value_name = "DIRECTORY", requires = "previous_data_directory")]
    previous_genesis: Option<PathBuf>,
    /// For a relaunch: the data directory of a stopped node that has the last final block
    #[arg(long, value_name = "DIRECTORY", requires = "previous_genesis")]
    previous_data_directory: Option<PathBuf>,
}

impl PreviousChainOptions {
    pub fn load_state(&self) -> Result<Option<PreviousState>> {
        let (Some(genesis), Some(directory)) =
            (&self.previous_genesis, &self.previous_data_directory)
        else {
            return Ok(None);
        };
        ensure!(
            directory.join("blocks").is_dir(),
            "--previous-data-directory {} is not the data directory of a node",
            directory.display()
        );
        Ok(Some(PreviousState(load_final_state(&Genesis::open(genesis)?, directory)?)))
    }
}

/// The part of a plan that names the previous chain's state.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Predecessor {
    chain_id: ChainId,
    height: Height,
    state_root: Hash,
    /// The owner of each registration.
    pub owners: Vec<AccountId>,
}

pub struct PreviousState(ChainState);

impl PreviousState {
    /// Returns the previous validator whose bond pays for `application`.
    ///
    /// Only the node's key signs a registration, so it cannot bond coins that the owner has not
    /// bonded, or has asked to get back.
    pub fn find_validator(
        &self,
        application: &Application,
        parameters: &Parameters,
    ) -> Result<ValidatorId> {
        let (Self(state), identity_key) = (self, application.registration.validator.identity_key);
        let id = (state.membership.find_validator(&identity_key)).with_context(|| {
            format!("identity key {identity_key} is not a validator of the previous chain")
        })?;
        let (owner, stage, bond) = self.get_bond(id);
        ensure!(
            matches!(stage, ValidatorStage::Pending | ValidatorStage::Active)
                && bond >= parameters.bond,
            "previous validator {id} is {stage:?} with bond {bond}; \
             expected Pending or Active with at least {}",
            parameters.bond
        );
        ensure!(
            state.ledger.get_account(owner).map(|account| account.public_key)
                == Some(application.owner_key),
            "owner_key is not the key of account {owner}, which owns previous validator {id}"
        );
        Ok(id)
    }

    pub fn create_predecessor(
        &self,
        registrations: &[SignedFile<Application>],
        parameters: &Parameters,
    ) -> Result<Predecessor> {
        let (chain_id, tip) = (self.0.chain_id, &self.0.tip);
        let owners = (registrations.iter())
            .map(|file| Ok(self.get_bond(self.find_validator(&file.content, parameters)?).0))
            .collect::<Result<_>>()?;
        Ok(Predecessor { chain_id, height: tip.height, state_root: tip.state_root, owners })
    }

    /// Builds the genesis ledger, in which each bond that no registration continues is refunded.
    pub fn build_ledger(
        &self,
        registrations: &[SignedFile<Application>],
        parameters: &Parameters,
        expected: &Predecessor,
    ) -> Result<Ledger> {
        let Self(state) = self;
        ensure!(
            state.tip.state_root == expected.state_root,
            "--previous-data-directory has state_root {} at height {}; the plan has {} at height {}",
            state.tip.state_root,
            state.tip.height,
            expected.state_root,
            expected.height
        );
        ensure!(
            self.create_predecessor(registrations, parameters)? == *expected,
            "the plan has another chain_id or other owners than the previous state"
        );
        let continued_keys = BTreeSet::from_iter(registrations.iter().map(|file| file.author));
        let refunds = state.membership.iter_validators().map(|(id, validator)| {
            let (owner, _, bond) = self.get_bond(id);
            let is_continued = continued_keys.contains(&validator.identity_key);
            (owner, if is_continued { Amount(bond.0 - parameters.bond.0) } else { bond })
        });
        Ok(state.ledger.create_successor(refunds, parameters)?)
    }

    pub fn describe_state(&self) -> Value {
        let Self(state) = self;
        json!({
            "chain_id": state.chain_id,
            "height": state.tip.height,
            "state_root": state.tip.state_root,
            "validator_count": state.membership.get_validator_set(state.tip.height.get_next()).len(),
        })
    }

    fn get_bond(&self, id: ValidatorId) -> (AccountId, ValidatorStage, Amount) {
        let membership = &self.0.membership;
        let (validator, status) =
            (membership.get_validator(id).zip(membership.get_validator_status(id)))
                .expect("the validator is registered");
        (validator.owner, status.stage, status.bond)
    }
}
