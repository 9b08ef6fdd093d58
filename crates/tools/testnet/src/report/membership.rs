//! Joins, exits and groups in one period.

use std::ops::Range;

use dervanta_history::BlockStatistics;
use serde::Serialize;

use super::run::MergedRun;
use crate::{ChurnKind, ChurnOutcome, ChurnRequest};

/// The requests of one kind that were due in a period, and how far they got until the end of the run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct RequestCounts {
    /// All of them.
    pub scheduled: usize,
    /// Those whose transaction is final and succeeded.
    pub succeeded: usize,
    /// Those that changed the validator set.
    pub effective: usize,
    /// The joins whose node reported `voting`.
    pub voting: usize,
}

/// Changes of the validator set and of the groups. All but the requests are from certified blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct MembershipFigures {
    /// The churn driver's joins.
    pub joins: RequestCounts,
    /// The churn driver's exits.
    pub exits: RequestCounts,
    /// Validators that entered the set.
    pub added_validator_count: u64,
    /// Validators that left the set, for any reason.
    pub removed_validator_count: u64,
    /// Size of the set at the end.
    pub validator_count: Option<u32>,
    /// Lowest number of active groups after a block.
    pub min_active_group_count: Option<u32>,
    /// Number of active groups at the end.
    pub active_group_count: Option<u32>,
    /// Groups from on-chain DKGs that became active.
    pub activated_group_count: u64,
    /// Beacons that a group from an on-chain DKG signed.
    pub on_chain_beacon_count: u64,
}

impl MembershipFigures {
    pub(super) fn summarize_period(run: &MergedRun<'_>, period_ms: &Range<u64>) -> Self {
        let count_requests = |kind: ChurnKind| {
            let requests = (run.records.churn.iter().flat_map(|churn| &churn.requests))
                .filter(|request| request.kind == kind)
                .filter(|request| {
                    period_ms.contains(&run.records.convert_offset(request.scheduled_offset_ms))
                });
            let count_matches =
                |is_match: fn(&&ChurnRequest) -> bool| requests.clone().filter(is_match).count();
            RequestCounts {
                scheduled: count_matches(|_| true),
                succeeded: count_matches(|request| request.outcome == ChurnOutcome::Succeeded),
                effective: count_matches(|request| request.effective_offset_ms.is_some()),
                voting: count_matches(|request| request.voting_offset_ms.is_some()),
            }
        };
        let blocks = run.select_blocks(period_ms);
        let sum_blocks = |get_count: fn(&BlockStatistics) -> u32| {
            blocks.iter().map(|block| u64::from(get_count(block))).sum()
        };
        let is_covered = period_ms.start < run.end_ms;
        let last_block = run.select_blocks(&(0..period_ms.end)).last().filter(|_| is_covered);
        Self {
            joins: count_requests(ChurnKind::Join),
            exits: count_requests(ChurnKind::Exit),
            added_validator_count: sum_blocks(|block| block.added_validator_count),
            removed_validator_count: sum_blocks(|block| block.removed_validator_count),
            validator_count: last_block.map(|block| block.validator_count),
            min_active_group_count: (blocks.iter().chain(last_block))
                .map(|block| block.active_group_count)
                .min(),
            active_group_count: last_block.map(|block| block.active_group_count),
            activated_group_count: sum_blocks(|block| block.activated_group_count),
            on_chain_beacon_count: sum_blocks(|block| block.is_signer_on_chain.into()),
        }
    }
}
