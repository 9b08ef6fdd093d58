//! The report and qualify steps of one DKG.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_crypto::BlsPublicKey;
use dervanta_crypto::dkg::{
    CombinedDealing, Complaint, DealingBatch, DkgError, Verdict, sum_polynomials,
};
use dervanta_types::ValidatorId;
use serde::{Deserialize, Serialize};

use super::{AcceptedDealing, CeremonyError, GroupPlan};
use crate::{Group, Identity, hash_polynomial};

/// The accepted dealings of one DKG at the end of its deal step.
#[derive(Debug, Clone)]
pub struct Transcript<'a> {
    plan: &'a GroupPlan,
    dealings: BTreeMap<u16, AcceptedDealing>,
}

/// A member's statement that its share of every dealing is valid, except those that it accuses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The reporting member.
    pub member_index: u16,
    /// At most one complaint for each dealer.
    pub complaints: Vec<Complaint>,
}

/// Public precomputation on a [`Transcript`] that all members in one process share.
#[derive(Debug)]
pub struct Reporter<'a> {
    transcript: &'a Transcript<'a>,
    batch: DealingBatch<'a>,
}

/// The result of a successful DKG.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct QualifiedGroup {
    /// The record that enters the state.
    pub group: Group,
    /// The preimage of [`Group::polynomial_hash`].
    pub polynomial: Vec<BlsPublicKey>,
    /// Dealers that a complaint convicted, and members whose complaint was false.
    pub offenders: BTreeSet<ValidatorId>,
}

impl<'a> Transcript<'a> {
    /// Collects `dealings`, which `plan` accepted. Fails if a dealer repeats or too few dealt.
    pub fn new(plan: &'a GroupPlan, dealings: Vec<AcceptedDealing>) -> Result<Self, CeremonyError> {
        let mut transcript = Self { plan, dealings: BTreeMap::new() };
        for dealing in dealings {
            let dealer_index = dealing.decoded_dealing.get_dealer_index();
            if transcript.dealings.insert(dealer_index, dealing).is_some() {
                return Err(DkgError::DuplicateDealer { dealer_index }.into());
            }
        }
        transcript.check_dealing_count(transcript.dealings.len())?;
        Ok(transcript)
    }

    /// Prepares the report step.
    pub fn create_reporter(&self) -> Result<Reporter<'_>, CeremonyError> {
        let batch = DealingBatch::new(self.dealings.values().map(|entry| &entry.decoded_dealing))?;
        Ok(Reporter { transcript: self, batch })
    }

    /// Judges the complaints in `reports`, in order, and sums the dealings that remain.
    ///
    /// Only a member's first report counts, and one of a non-member is ignored. A complaint against
    /// an absent or already excluded dealing is a no-op.
    pub fn qualify_group(&self, reports: &[Report]) -> Result<QualifiedGroup, CeremonyError> {
        let GroupPlan { group_id, dkg_parameters, members, member_keys, .. } = self.plan;
        let mut dealings: BTreeMap<_, _> =
            self.dealings.iter().map(|(index, entry)| (*index, entry)).collect();
        let mut reporting_members = BTreeSet::new();
        let mut offenders = BTreeSet::new();
        for Report { member_index, complaints } in reports {
            let Some(member_key) = member_keys.get(usize::from(*member_index)) else { continue };
            if !reporting_members.insert(member_index) {
                continue;
            }
            // The limit bounds the work that one report can cause.
            for complaint in complaints.iter().take(self.plan.get_dealer_indices().len()) {
                let Some(entry) = dealings.get(&complaint.dealer_index) else { continue };
                let offender_index = match complaint.judge(
                    dkg_parameters,
                    &entry.dealing,
                    *member_index,
                    member_key,
                ) {
                    Verdict::FalseComplaint => *member_index,
                    Verdict::BadDealing => {
                        dealings.remove(&complaint.dealer_index);
                        complaint.dealer_index
                    }
                };
                offenders.insert(members[usize::from(offender_index)]);
            }
        }
        self.check_dealing_count(dealings.len())?;
        self.check_report_count(reporting_members.len())?;

        let combined_dealing = CombinedDealing::combine(
            dkg_parameters,
            dealings.iter().map(|(index, entry)| (*index, &entry.dealing)),
        )?;
        let polynomial =
            sum_polynomials(dealings.values().map(|entry| &entry.decoded_dealing))?.encode();
        let group = Group {
            id: *group_id,
            members: members.clone(),
            public_key: combined_dealing.group_key,
            polynomial_hash: hash_polynomial(&polynomial),
            dealing_hashes: dealings.values().map(|entry| entry.dealing.compute_hash()).collect(),
            dkg_context: dkg_parameters.context,
            combined_dealing,
        };
        Ok(QualifiedGroup { group, polynomial, offenders })
    }

    fn check_dealing_count(&self, dealing_count: usize) -> Result<(), CeremonyError> {
        let (group_id, required_count) =
            (self.plan.group_id, self.plan.get_required_dealing_count());
        if dealing_count < required_count {
            return Err(CeremonyError::InsufficientDealings {
                group_id,
                dealing_count,
                required_count,
            });
        }
        Ok(())
    }

    fn check_report_count(&self, report_count: usize) -> Result<(), CeremonyError> {
        let (group_id, required_count) =
            (self.plan.group_id, self.plan.get_required_report_count());
        if report_count < required_count {
            return Err(CeremonyError::InsufficientReports {
                group_id,
                report_count,
                required_count,
            });
        }
        Ok(())
    }
}

impl Reporter<'_> {
    /// Decrypts and checks the share of `member_index` in every dealing.
    pub fn create_report(
        &self,
        member_index: u16,
        identity: &Identity,
    ) -> Result<Report, CeremonyError> {
        let Transcript { plan, dealings } = self.transcript;
        plan.check_member(member_index, identity)?;
        let key = &identity.decryption_key;
        let complaints = (self.batch.find_bad_dealers(member_index, key).into_iter())
            .map(|dealer_index| {
                let dealing = &dealings[&dealer_index].dealing;
                Complaint::create(&plan.dkg_parameters, dealer_index, dealing, member_index, key)
            })
            .collect::<Result<_, _>>()?;
        Ok(Report { member_index, complaints })
    }
}
