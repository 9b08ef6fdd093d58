//! One member's work for one group, and its steps while the DKG is in progress.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::dkg::{self, Complaint, Dealing, DecodedDealing};
use dervanta_types::{Height, ValidatorOperation};

use super::GroupStore;
use crate::{Identity, KeySetup, Phase};

/// The result of a member's check of one dealing.
pub(super) struct Check {
    /// `None` if a commitment is not a curve point.
    pub decoded_dealing: Option<DecodedDealing>,
    /// Present if the dealing is bad for this member.
    pub complaint: Option<Complaint>,
}

#[derive(Default)]
pub(super) struct Session {
    pub member_index: u16,
    own_dealing: Option<Arc<Dealing>>,
    /// By `dealer_index`. The chain accepts one dealing from a dealer, so a check stays true.
    pub checks: BTreeMap<u16, Check>,
    /// Whether `checks` has ever covered the final list of dealings.
    pub has_checked_all: bool,
    /// The qualified dealings that are not in the store; `None` until the store has been searched.
    pub missing_hashes: Option<Vec<Hash>>,
    pub is_finished: bool,
    pub late_complaints: Vec<ValidatorOperation>,
}

impl Session {
    pub fn new(member_index: u16) -> Self {
        Self { member_index, ..Self::default() }
    }

    /// Creates the local dealing if `height` should carry it, and returns whether it did.
    pub fn create_dealing(
        &mut self,
        setup: &KeySetup,
        identity: &Identity,
        height: Height,
        phase_length: u64,
    ) -> bool {
        if setup.get_phase() != Phase::Deal || setup.has_dealt(self.member_index) {
            self.own_dealing = None;
            return false;
        }
        let deal_height = setup.find_deal_height(self.member_index, phase_length);
        if self.own_dealing.is_some() || deal_height.is_none_or(|first| height < first) {
            return false;
        }
        let dealing = setup.get_plan().create_dealing(self.member_index, identity);
        self.own_dealing = dealing.ok().map(Arc::new);
        self.own_dealing.is_some()
    }

    /// Stores and checks one new dealing, and returns whether there was one. A member therefore
    /// has every dealing in its store before it reports.
    pub fn check_next_dealing(
        &mut self,
        setup: &KeySetup,
        identity: &Identity,
        store: &impl GroupStore,
    ) -> bool {
        let Some((dealer_index, dealing)) = self.find_unchecked_dealing(setup) else {
            self.has_checked_all |= setup.get_phase() != Phase::Deal;
            return false;
        };
        store.write_dealing(setup.get_group_id(), dealing);
        self.check_dealing(setup.get_plan().get_dkg_parameters(), dealer_index, dealing, identity);
        true
    }

    pub fn check_dealing(
        &mut self,
        parameters: &dkg::DkgParameters,
        dealer_index: u16,
        dealing: &Dealing,
        identity: &Identity,
    ) {
        let (member_index, key) = (self.member_index, &identity.decryption_key);
        let decoded_dealing = DecodedDealing::decode(parameters, dealer_index, dealing).ok();
        let is_valid =
            decoded_dealing.as_ref().is_some_and(|held| held.verify_share(member_index, key));
        let complaint = (!is_valid).then(|| {
            Complaint::create(parameters, dealer_index, dealing, member_index, key)
                .expect("the chain accepts only dealings that pass verify_public")
        });
        self.checks.insert(dealer_index, Check { decoded_dealing, complaint });
    }

    /// Returns the dealing or the report that `setup` awaits, if it is ready.
    pub fn find_setup_operation(&self, setup: &KeySetup) -> Option<ValidatorOperation> {
        let group_id = setup.get_group_id();
        match setup.get_phase() {
            Phase::Deal => {
                Some(ValidatorOperation::Deal { group_id, dealing: self.own_dealing.clone()? })
            }
            Phase::Report
                if !setup.has_reported(self.member_index)
                    && self.find_unchecked_dealing(setup).is_none() =>
            {
                let complaints =
                    setup.get_dealings().filter_map(|(index, _)| self.checks[&index].complaint);
                Some(ValidatorOperation::Report { group_id, complaints: complaints.collect() })
            }
            Phase::Report | Phase::Judge | Phase::Other => None,
        }
    }

    /// Returns a complaint against one included dealing of `setup` that is bad for this member.
    ///
    /// The search starts at the member's own index, so that members accuse different dealers.
    pub fn find_complaint(&self, setup: &KeySetup) -> Option<ValidatorOperation> {
        let complaints =
            setup.get_dealings().filter_map(|(index, _)| self.checks.get(&index)?.complaint);
        let complaint =
            complaints.min_by_key(|entry| entry.dealer_index.wrapping_sub(self.member_index))?;
        Some(ValidatorOperation::Complaint { group_id: setup.get_group_id(), complaint })
    }

    fn find_unchecked_dealing<'a>(&self, setup: &'a KeySetup) -> Option<(u16, &'a Arc<Dealing>)> {
        setup.get_dealings().find(|(index, _)| !self.checks.contains_key(index))
    }
}
