//! The dealings and reports of each group, as files.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use dervanta_crypto::Hash;
use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_membership::ceremony::{GroupPlan, QualifiedGroup, Report, Transcript};
use dervanta_types::encoding::hash_value;
use dervanta_types::{GroupId, ValidatorId};
use rayon::prelude::*;
use serde_json::{Value, json};

use super::files::{Content, Problem, SignedFile};
use super::plan::{Operator, VerifiedPlan};

impl Content for Dealing {
    const NAMESPACE: &[u8] = b"dervanta/genesis/dealing";
    const SCOPE_NAME: &str = "plan or group";
    const MAX_FILE_BYTES: u64 = 1024 * 1024;
}

impl Content for Vec<Complaint> {
    const NAMESPACE: &[u8] = b"dervanta/genesis/report";
    const SCOPE_NAME: &str = "set of dealings";
    const MAX_FILE_BYTES: u64 = 1024 * 1024;
}

/// The DKG of one group of a plan.
pub struct GroupFiles<'a> {
    verified_plan: &'a VerifiedPlan,
    group_id: GroupId,
    group_plan: GroupPlan,
    dealing_scope: Hash,
}

impl<'a> GroupFiles<'a> {
    /// Samples every group of `verified_plan`, in order of ID.
    pub fn list_groups(verified_plan: &'a VerifiedPlan) -> impl Iterator<Item = Self> {
        let VerifiedPlan { ceremony, plan_hash, .. } = verified_plan;
        ceremony.list_group_ids().into_iter().map(move |group_id| Self {
            verified_plan,
            group_id,
            group_plan: ceremony.plan_group(group_id),
            dealing_scope: hash_value("dervanta/genesis/group", &(plan_hash, group_id)),
        })
    }

    /// Judges the reports, and sums the dealings that remain.
    pub fn qualify_group(&self, problems: &mut Vec<Problem>) -> Result<QualifiedGroup> {
        let (transcript, report_scope) = self.read_transcript(problems)?;
        let directory = &self.verified_plan.directory;
        let member_indices: Vec<_> = (0..self.group_plan.get_members().len() as u16).collect();
        let reports = self.read_contributions(
            &member_indices,
            |member| directory.get_report_path(self.group_id, member),
            report_scope,
            |member_index, complaints| Ok(Report { member_index, complaints }),
            problems,
        );
        let qualified_group = transcript.qualify_group(&reports)?;
        for &offender in &qualified_group.offenders {
            let validator = self.verified_plan.plan.inputs.get_validator(offender);
            let cause = anyhow!(
                "validator {offender} dealt a bad share or made a false complaint in group {}",
                self.group_id
            );
            let path = directory.get_registration_path(&validator.identity_key);
            problems.push(Problem::new(&path, Some(&validator.address), &cause));
        }
        Ok(qualified_group)
    }

    fn find_member_index(&self, validator: ValidatorId) -> Option<u16> {
        Some(self.group_plan.get_members().binary_search(&validator).ok()? as u16)
    }

    /// Returns the valid dealings, and the scope of a report on exactly those.
    ///
    /// A report says nothing about a dealing that its member has not seen, so the scope makes it
    /// count only for the same set.
    fn read_transcript(&self, problems: &mut Vec<Problem>) -> Result<(Transcript<'_>, Hash)> {
        let contributions = self.read_contributions(
            self.group_plan.get_dealer_indices(),
            |dealer| self.verified_plan.directory.get_dealing_path(self.group_id, dealer),
            self.dealing_scope,
            |dealer_index, dealing: Dealing| {
                let entry = (dealer_index, dealing.compute_hash());
                Ok((entry, self.group_plan.accept_dealing(dealer_index, dealing)?))
            },
            problems,
        );
        let (entries, dealings): (Vec<_>, _) = contributions.into_iter().unzip();
        let report_scope = hash_value("dervanta/genesis/dealings", &(self.dealing_scope, entries));
        Ok((Transcript::new(&self.group_plan, dealings)?, report_scope))
    }

    /// Reads the file of each of `member_indices`, and returns those that `accept` takes, in order.
    fn read_contributions<T: Content, U: Send>(
        &self,
        member_indices: &[u16],
        get_path: impl Fn(ValidatorId) -> PathBuf + Sync,
        scope: Hash,
        accept: impl Fn(u16, T) -> Result<U> + Sync,
        problems: &mut Vec<Problem>,
    ) -> Vec<U> {
        let read_contribution = |&member_index: &u16| {
            let member = self.group_plan.get_members()[usize::from(member_index)];
            let validator = self.verified_plan.plan.inputs.get_validator(member);
            let path = get_path(member);
            SignedFile::read_content(&path, &validator.identity_key, scope)
                .and_then(|content| accept(member_index, content))
                .map_err(|cause| Problem::new(&path, Some(&validator.address), &cause))
        };
        let results: Vec<_> = member_indices.par_iter().map(read_contribution).collect();
        (results.into_iter())
            .filter_map(|result| result.map_err(|problem| problems.push(problem)).ok())
            .collect()
    }
}

/// Writes the operator's dealings. A repeated call writes the same files.
pub fn write_dealings(operator: &Operator) -> Result<Value> {
    let Operator { verified_plan, identity, validator } = operator;
    let mut paths = Vec::new();
    for group in GroupFiles::list_groups(verified_plan) {
        let dealer_index = (group.find_member_index(*validator))
            .filter(|index| group.group_plan.get_dealer_indices().contains(index));
        let Some(dealer_index) = dealer_index else { continue };
        let dealing = group.group_plan.create_dealing(dealer_index, identity)?;
        let path = verified_plan.directory.get_dealing_path(group.group_id, *validator);
        SignedFile::write(&path, identity, group.dealing_scope, dealing)?;
        paths.push(path.display().to_string());
    }
    Ok(json!({ "validator": validator, "paths": paths }))
}

/// Writes the operator's report for each group of which it is a member.
pub fn write_reports(operator: &Operator, problems: &mut Vec<Problem>) -> Result<Value> {
    let Operator { verified_plan, identity, validator } = operator;
    let (mut paths, mut complaint_count) = (Vec::new(), 0);
    for group in GroupFiles::list_groups(verified_plan) {
        let Some(member_index) = group.find_member_index(*validator) else { continue };
        let (transcript, report_scope) = group.read_transcript(problems)?;
        let report = transcript.create_reporter()?.create_report(member_index, identity)?;
        complaint_count += report.complaints.len();
        let path = verified_plan.directory.get_report_path(group.group_id, *validator);
        SignedFile::write(&path, identity, report_scope, report.complaints)?;
        paths.push(path.display().to_string());
    }
    Ok(json!({ "validator": validator, "complaint_count": complaint_count, "paths": paths }))
}
