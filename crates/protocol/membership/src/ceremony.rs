//! The genesis ceremony: the steps that turn registrations into the initial [`Membership`].
//!
//! | Step | Runs at | Function |
//! | --- | --- | --- |
//! | Register | everybody | [`Ceremony::new`] |
//! | Sample | everybody | [`Ceremony::plan_group`] |
//! | Deal | each dealer | [`GroupPlan::create_dealing`] |
//! | Accept | everybody | [`GroupPlan::accept_dealing`], [`Transcript::new`] |
//! | Report | each member | [`Reporter::create_report`] |
//! | Qualify | everybody | [`Transcript::qualify_group`] |
//! | Finish | everybody | [`Ceremony::finish`] |
//!
//! Every step is a pure function. The caller is the broadcast channel: it authenticates the author
//! of each dealing and report, and shows every participant the same ones.

mod transcript;

use std::sync::Arc;

use dervanta_crypto::{BlsPublicKey, Hash, Sampler};
use dervanta_overlay::sort_rows_by_region;
use dervanta_types::encoding::hash_value;
use dervanta_types::{Amount, GroupId, PROTOCOL_VERSION, Parameters, Region, ValidatorId};

pub use self::transcript::{QualifiedGroup, Report, Reporter, Transcript};
pub use crate::error::CeremonyError;
pub use crate::group_plan::{AcceptedDealing, GroupPlan};
use crate::parameters::check_range;
use crate::state::State;
use crate::upgrade::Upgrade;
use crate::validator::verify_registrations;
use crate::{
    MAX_DEALER_COUNT, MAX_VALIDATOR_COUNT, Membership, Registration, Validator, validate_parameters,
};

/// The verified inputs on which all participants agree.
#[derive(Debug, Clone)]
pub struct Ceremony {
    parameters: Parameters,
    dealer_count: u16,
    validators: Vec<Validator>,
    registrations_hash: Hash,
    regions: Vec<Region>,
}

/// Everything that the ceremony contributes to genesis.
#[derive(Debug, Clone)]
pub struct CeremonyOutput {
    /// The validated protocol constants.
    pub parameters: Parameters,
    /// Number of dealers that were sampled in each group.
    pub dealer_count: u16,
    /// The state at height 0.
    pub membership: Membership,
    /// The public polynomial of each group, indexed by [`GroupId`].
    pub polynomials: Vec<Vec<BlsPublicKey>>,
}

impl Ceremony {
    /// Verifies the inputs. The index of a registration becomes its [`ValidatorId`].
    ///
    /// A group has `min(group_size, validator count)` members, of which `min(dealer_count, member
    /// count)` deal. A `dealer_count` below [`MAX_DEALER_COUNT`] suits only test networks.
    pub fn new(
        parameters: Parameters,
        registrations: Vec<Registration>,
        dealer_count: u16,
    ) -> Result<Self, CeremonyError> {
        let validator_count = registrations.len() as u64;
        validate_parameters(&parameters)?;
        check_range("validator_count", validator_count, 1..=MAX_VALIDATOR_COUNT.into())?;
        check_range("genesis_dealer_count", dealer_count.into(), 1..=MAX_DEALER_COUNT.into())?;
        verify_registrations(&registrations)
            .map_err(|(validator, cause)| CeremonyError::Registration { validator, cause })?;
        let member_count = validator_count.min(parameters.group_size.into()) as u16;
        Ok(Self {
            parameters,
            dealer_count: dealer_count.min(member_count),
            registrations_hash: hash_value("dervanta/registrations", &registrations),
            regions: Vec::new(),
            validators: registrations.into_iter().map(|entry| entry.validator).collect(),
        })
    }

    /// Makes every sample depend on `public_seed`, which nobody knew while the inputs could still
    /// change. Without it, the last registrant can search for keys that give a favorable sample.
    #[must_use]
    pub fn with_public_seed(self, public_seed: &str) -> Self {
        let inputs = (self.registrations_hash, public_seed);
        Self { registrations_hash: hash_value("dervanta/seeded-registrations", &inputs), ..self }
    }

    /// Sets the initial regions, by validator ID. Any further validator is in region 0.
    #[must_use]
    pub fn with_regions(self, regions: Vec<Region>) -> Self {
        Self { regions, ..self }
    }

    /// Returns the sum of the validators' bonds, which the genesis ledger must hold.
    pub fn compute_bonded_coins(&self) -> Amount {
        Amount(self.parameters.bond.0 * self.validators.len() as u64)
    }

    /// Returns the IDs of the groups that [`Self::finish`] requires.
    pub fn list_group_ids(&self) -> Vec<GroupId> {
        (0..self.parameters.group_count).map(GroupId).collect()
    }

    /// Samples the members and dealers of `group_id`.
    pub fn plan_group(&self, group_id: GroupId) -> GroupPlan {
        let candidates = (0..).map(ValidatorId).zip(&self.validators).map(Some).collect::<Vec<_>>();
        let context = self.compute_context(group_id);
        let group_size = self.parameters.group_size;
        GroupPlan::sample(group_id, context, &candidates, group_size, self.dealer_count)
    }

    /// Assembles the state from one qualified group for each of [`Self::list_group_ids`].
    pub fn finish(self, groups: Vec<QualifiedGroup>) -> Result<CeremonyOutput, CeremonyError> {
        self.finish_with_version(groups, PROTOCOL_VERSION)
    }

    /// Performs [`Self::finish`] for a chain that starts with the protocol `version`.
    pub fn finish_with_version(
        self,
        groups: Vec<QualifiedGroup>,
        version: u32,
    ) -> Result<CeremonyOutput, CeremonyError> {
        let expected_contexts =
            self.list_group_ids().into_iter().map(|id| self.compute_context(id));
        if !groups.iter().map(|entry| entry.group.dkg_context).eq(expected_contexts) {
            let group_count = self.parameters.group_count;
            return Err(CeremonyError::GroupListMismatch { group_count });
        }
        // Positions determine the overlay grid. Unshuffled, one operator's consecutive
        // registrations would fill whole rows.
        let validator_count = self.validators.len();
        let mut sampler = Sampler::new(hash_value("dervanta/positions", &self.registrations_hash));
        let indices = sampler.sample_distinct(validator_count as u64, validator_count);
        let mut validator_set: Vec<_> =
            indices.into_iter().map(|index| ValidatorId(index as u32)).collect();
        let get_region =
            |id: ValidatorId| self.regions.get(id.to_index()).copied().unwrap_or_default();
        sort_rows_by_region(&mut validator_set, get_region, &mut sampler);
        let regions = validator_set.iter().copied().map(get_region).collect();
        let (groups, polynomials) =
            groups.into_iter().map(|entry| (Arc::new(entry.group), entry.polynomial)).unzip();
        let mut state = State::create_initial(
            self.parameters.clone(),
            self.validators,
            validator_set,
            regions,
            groups,
        );
        state.upgrade = Upgrade::from_version(version);
        Ok(CeremonyOutput {
            parameters: self.parameters,
            dealer_count: self.dealer_count,
            membership: Membership::load_state(state)?,
            polynomials,
        })
    }

    /// The chain ID commits to the ceremony's result, so the inputs identify the DKG instead.
    fn compute_context(&self, group_id: GroupId) -> Hash {
        let inputs = (&self.parameters, self.dealer_count, self.registrations_hash, group_id);
        hash_value("dervanta/genesis-dkg", &inputs)
    }
}
