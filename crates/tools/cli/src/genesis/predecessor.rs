//! A launch from the last final state of a chain that cannot resume; see
//! `docs/operators/relaunching.md`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_chain::{ChainState, load_final_state, load_next_beacon};
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_ledger::{Ledger, RetiredTree};
use dervanta_types::{
    AccountId, Amount, ChainId, Height, Parameters, PreviousBeacon, PreviousChain, ValidatorId,
    ValidatorStage,
};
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
        let genesis = Genesis::open(genesis)?;
        let state = load_final_state(&genesis, directory)?;
        let stored_beacon = load_next_beacon(directory, &state)?;
        Ok(Some(PreviousState {
            state,
            stored_beacon,
            earlier_chains: genesis.header.previous_chains,
        }))
    }
}

/// The value of `--previous-beacon`.
#[derive(Clone, Copy)]
pub enum StatedBeacon {
    Published(BlsSignature),
    Unpublished,
}

impl FromStr for StatedBeacon {
    type Err = <BlsSignature as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "none" { Ok(Self::Unpublished) } else { text.parse().map(Self::Published) }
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
    /// The beacon of `height + 1`, if it exists and decides a draw. Without it, a plan has the
    /// `inputs_hash` of the previous release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    beacon: Option<BlsSignature>,
}

pub struct PreviousState {
    state: ChainState,
    /// The beacon of the height after the tip, if the data directory holds it.
    stored_beacon: Option<BlsSignature>,
    /// The chains that the previous one has replaced.
    earlier_chains: Vec<PreviousChain>,
}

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
        let (state, identity_key) = (&self.state, application.registration.validator.identity_key);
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
        stated_beacon: Option<StatedBeacon>,
    ) -> Result<Predecessor> {
        let (chain_id, tip) = (self.state.chain_id, &self.state.tip);
        let beacon = self.select_beacon(stated_beacon)?;
        let owners = (registrations.iter())
            .map(|file| Ok(self.get_bond(self.find_validator(&file.content, parameters)?).0))
            .collect::<Result<_>>()?;
        Ok(Predecessor { chain_id, height: tip.height, state_root: tip.state_root, owners, beacon })
    }

    /// Returns the beacon that settles closed draws and plays. If the data directory lacks it,
    /// `stated_beacon` is required, because another node may have served it.
    fn select_beacon(&self, stated_beacon: Option<StatedBeacon>) -> Result<Option<BlsSignature>> {
        let height = self.state.tip.height.get_next();
        let ledger = &self.state.ledger;
        let draws = ledger.iter_closed_draws().map(|draw| format!("draw {draw}"));
        let plays =
            ledger.iter_pending_plays().map(|play| format!("a play of table {}", play.table));
        let Some(subject) = draws.chain(plays).next() else { return Ok(None) };
        match (stated_beacon, self.stored_beacon) {
            (Some(StatedBeacon::Published(beacon)), _) | (None, Some(beacon)) => {
                ensure!(
                    self.state.is_next_beacon(&beacon),
                    "{beacon} is not the previous chain's beacon of height {height}"
                );
                Ok(Some(beacon))
            }
            (Some(StatedBeacon::Unpublished), None) => Ok(None),
            (Some(StatedBeacon::Unpublished), Some(beacon)) => bail!(
                "the plan omits the beacon of height {height}, which decides {subject} and is in \
                 --previous-data-directory; repeat `genesis plan` with --previous-beacon {beacon}"
            ),
            (None, None) => bail!(
                "--previous-data-directory lacks the beacon of height {height}, which decides \
                 {subject}; pass the signature from any old node's /v1/beacons/{height} as \
                 --previous-beacon, or `--previous-beacon none` if nobody has it"
            ),
        }
    }

    /// Builds the genesis ledger, in which each bond that no registration continues is refunded,
    /// and each closed draw holds the plan's beacon.
    pub fn build_ledger(
        &self,
        registrations: &[SignedFile<Application>],
        parameters: &Parameters,
        expected: &Predecessor,
    ) -> Result<Ledger> {
        let state = &self.state;
        ensure!(
            state.tip.state_root == expected.state_root,
            "--previous-data-directory has state_root {} at height {}; the plan has {} at height {}",
            state.tip.state_root,
            state.tip.height,
            expected.state_root,
            expected.height
        );
        let stated_beacon =
            expected.beacon.map_or(StatedBeacon::Unpublished, StatedBeacon::Published);
        ensure!(
            self.create_predecessor(registrations, parameters, Some(stated_beacon))? == *expected,
            "the plan has another chain_id, another beacon or other owners than the previous state"
        );
        let continued_keys = BTreeSet::from_iter(registrations.iter().map(|file| file.author));
        let refunds = state.membership.iter_validators().map(|(id, validator)| {
            let (owner, _, bond) = self.get_bond(id);
            let is_continued = continued_keys.contains(&validator.identity_key);
            (owner, if is_continued { Amount(bond.0 - parameters.bond.0) } else { bond })
        });
        let next_beacon = expected.beacon.map(|signature| PreviousBeacon {
            chain_id: state.chain_id,
            beacon: state.describe_next_beacon(signature),
        });
        let payments = state.membership.iter_validators().filter_map(|(id, validator)| {
            Some((validator.owner, state.membership.get_validator_participation(id)?.unpaid_income))
        });
        // The last epoch has not ended, so nobody has earned its pool.
        let income = state.membership.get_participation().income;
        let ledger = state.ledger.settle_income(payments, Amount(income.pool.0 + income.burned.0));
        Ok(ledger.create_successor(next_beacon.as_ref(), refunds, parameters)?)
    }

    /// Returns the chains that the new genesis commits to.
    pub fn list_previous_chains(&self) -> Vec<PreviousChain> {
        let state = &self.state;
        let unexpired_ids =
            RetiredTree::from_ids(&state.ledger.list_unexpired_ids().into()).get_root();
        let chain = PreviousChain {
            chain_id: state.chain_id,
            history: state.history.get_root(),
            unexpired_ids,
        };
        // A chain that ended under protocol version 1 has no history root.
        let chain = Some(chain).filter(|chain| chain.get_height() == state.tip.height);
        self.earlier_chains.iter().copied().chain(chain).collect()
    }

    pub fn describe_state(&self, predecessor: &Predecessor) -> Value {
        let state = &self.state;
        json!({
            "chain_id": state.chain_id,
            "height": state.tip.height,
            "state_root": state.tip.state_root,
            "validator_count": state.membership.get_validator_set(state.tip.height.get_next()).len(),
            "closed_draws": Vec::from_iter(state.ledger.iter_closed_draws()),
            "beacon": predecessor.beacon,
        })
    }

    fn get_bond(&self, id: ValidatorId) -> (AccountId, ValidatorStage, Amount) {
        let membership = &self.state.membership;
        let (validator, status) =
            (membership.get_validator(id).zip(membership.get_validator_status(id)))
                .expect("the validator is registered");
        (validator.owner, status.stage, status.bond)
    }
}
