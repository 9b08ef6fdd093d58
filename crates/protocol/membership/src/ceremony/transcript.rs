//! The report and qualify steps of one DKG.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_crypto::BlsPublicKey;
use dervanta_crypto::dkg::{Complaint, DealingBatch, DkgError, sum_polynomials};
use dervanta_types::ValidatorId;
use serde::{Deserialize, Serialize};

use super::{AcceptedDealing, CeremonyError, GroupPlan};
use crate::dkg_tally::DkgTally;
use crate::{CurveArithmetic, Group, Identity, hash_polynomial};

/// The accepted dealings of one DKG at the end of its deal step.
#[derive(Debug, Clone)]
pub struct Transcript<'a> {
    plan: &'a GroupPlan,
    dealings: BTreeMap<u16, AcceptedDealing>,
    tally: DkgTally,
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
        let mut transcript = Self { plan, dealings: BTreeMap::new(), tally: DkgTally::default() };
        for dealing in dealings {
            let dealer_index = dealing.decoded_dealing.get_dealer_index();
            transcript.tally.add_dealing(dealer_index, dealing.dealing.clone());
            if transcript.dealings.insert(dealer_index, dealing).is_some() {
                return Err(DkgError::DuplicateDealer { dealer_index }.into());
            }
        }
        transcript.tally.check_dealing_count(plan)?;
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
    /// an absent or already excluded dealing is a no-op, and so is any after a false one.
    pub fn qualify_group(&self, reports: &[Report]) -> Result<QualifiedGroup, CeremonyError> {
        let mut tally = self.tally.clone();
        for Report { member_index, complaints } in reports {
            tally.add_report(self.plan, *member_index, complaints);
        }
        let convictions =
            std::iter::from_fn(|| tally.evaluate_next_complaint(self.plan, &CurveArithmetic));
        let offenders = convictions.map(|(offender, _)| offender).collect();
        let mut group = tally.qualify_group(self.plan, &CurveArithmetic)?;
        let dealings = tally.iter_dealings().map(|(index, _)| &self.dealings[&index]);
        let polynomial = sum_polynomials(dealings.map(|entry| &entry.decoded_dealing))?.encode();
        group.polynomial_hash = Some(hash_polynomial(&polynomial));
        Ok(QualifiedGroup { group, polynomial, offenders })
    }
}

impl Reporter<'_> {
    /// Decrypts and checks the share of `member_index` in every dealing.
    pub fn create_report(
        &self,
        member_index: u16,
        identity: &Identity,
    ) -> Result<Report, CeremonyError> {
        let Transcript { plan, dealings, .. } = self.transcript;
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
