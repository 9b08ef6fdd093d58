//! Runs every participant of a [`Ceremony`] in one process, on the global Rayon pool.
//!
//! No step is skipped, so the result is what separate machines would compute. The process holds
//! every identity, though, so this suits only test networks.

use std::sync::atomic::{AtomicUsize, Ordering};

use dervanta_types::PROTOCOL_VERSION;
use rayon::prelude::*;

use crate::Identity;
use crate::ceremony::{Ceremony, CeremonyOutput, QualifiedGroup, Transcript};
use crate::error::CeremonyError;
use crate::group_plan::GroupPlan;

/// Number of completed dealings and reports, over all groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CeremonyProgress {
    /// Number that are complete.
    pub completed_step_count: usize,
    /// Number in the whole ceremony.
    pub total_step_count: usize,
}

/// Runs `ceremony`, and calls `on_progress` from worker threads after each dealing and report.
///
/// # Panics
///
/// Panics unless `identities` has an entry for each registration, in the same order.
pub fn run_local_ceremony(
    ceremony: Ceremony,
    identities: &[Identity],
    on_progress: impl Fn(CeremonyProgress) + Sync,
) -> Result<CeremonyOutput, CeremonyError> {
    run_local_ceremony_with_version(ceremony, identities, PROTOCOL_VERSION, on_progress)
}

/// Performs [`run_local_ceremony`] for a chain that starts with the protocol `version`.
pub fn run_local_ceremony_with_version(
    ceremony: Ceremony,
    identities: &[Identity],
    version: u32,
    on_progress: impl Fn(CeremonyProgress) + Sync,
) -> Result<CeremonyOutput, CeremonyError> {
    let plans: Vec<_> =
        ceremony.list_group_ids().into_par_iter().map(|id| ceremony.plan_group(id)).collect();
    let total_step_count =
        plans.iter().map(|plan| plan.get_dealer_indices().len() + plan.get_members().len()).sum();
    let step_counter = AtomicUsize::new(0);
    let record_step = || {
        let completed_step_count = step_counter.fetch_add(1, Ordering::Relaxed) + 1;
        on_progress(CeremonyProgress { completed_step_count, total_step_count });
    };
    let groups = (plans.par_iter())
        .map(|plan| run_dkg(plan, identities, &record_step))
        .collect::<Result<_, _>>()?;
    ceremony.finish_with_version(groups, version)
}

fn run_dkg(
    plan: &GroupPlan,
    identities: &[Identity],
    record_step: &(impl Fn() + Sync),
) -> Result<QualifiedGroup, CeremonyError> {
    let members = plan.get_members();
    let get_identity = |member_index| &identities[members[usize::from(member_index)].to_index()];
    let dealings = (plan.get_dealer_indices().par_iter())
        .map(|&index| plan.accept_dealing(index, plan.create_dealing(index, get_identity(index))?))
        .inspect(|_| record_step())
        .collect::<Result<_, _>>()?;
    let transcript = Transcript::new(plan, dealings)?;
    let reporter = transcript.create_reporter()?;
    let reports: Vec<_> = (0..members.len() as u16)
        .into_par_iter()
        .map(|index| reporter.create_report(index, get_identity(index)))
        .inspect(|_| record_step())
        .collect::<Result<_, _>>()?;
    transcript.qualify_group(&reports)
}
