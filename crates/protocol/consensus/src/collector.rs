//! The vote collector: adds one aggregate of each row, and the direct votes, into a certificate.
//!
//! The replica itself verifies only the total of the primaries' aggregates, until one such total has
//! failed at the height. Every other check is part of a [`SearchJob`], which selects an aggregate for
//! each row and shard.

use std::collections::BTreeMap;

use dervanta_overlay::BanCause;
use dervanta_types::{Bitmap, Certificate, Height, ValidatorId, Vote};

use crate::aggregate_search::{SearchJob, SearchResult};
use crate::environment::Environment;
use crate::roles::SenderClass;
use crate::row_sums::RowReport;
use crate::row_tally::{Row, RowAggregate, Tally, Total, verify_total};
use crate::{Grid, HeightContext};

/// A correct aggregator reports a few votes in each of the two views that a collector follows.
const MAX_VOTES_PER_AGGREGATOR: usize = 8;

/// The collection of one vote.
#[derive(Default)]
struct Session {
    tally: Tally,
    /// The primaries' sums of whole rows, if `tally` has one for each shard. They normally suffice,
    /// and have an eighth of the points to decompress.
    row_totals: Option<Tally>,
    /// Whether an aggregate has arrived since the primaries' total was last tried.
    has_changed: bool,
    /// Whether `tally` may hold an aggregate that no job has checked.
    needs_search: bool,
    job_count: usize,
    /// The result of a job.
    certificate: Option<Certificate>,
}

struct Sender {
    order_key: u64,
    votes: Vec<Vote>,
}

/// The row aggregates that a collector holds for one height.
#[derive(Default)]
pub(crate) struct Collector {
    sessions: BTreeMap<Vote, Session>,
    senders: BTreeMap<ValidatorId, Sender>,
    /// For votes without and with `row_totals`. A false total beside valid sums earns no ban, so it
    /// must not slow the other votes too.
    have_totals_failed: [bool; 2],
    is_searching: bool,
}

impl Collector {
    /// Holds the aggregate of `sender`'s row, replacing its earlier, smaller one. If the collector
    /// `is_waiting`, one that has only the sender's vote is a direct vote, and is held beside that.
    pub fn add_aggregate(
        &mut self,
        env: &mut Environment,
        HeightContext { validators, shards, .. }: &HeightContext,
        (sender, class): (ValidatorId, SenderClass),
        (vote, is_waiting): (Vote, bool),
        report @ RowReport { columns, signature, .. }: &RowReport,
    ) {
        let Some(position) = validators.get_position(sender) else { return };
        let grid = Grid::new(validators.get_ids().len());
        let row = grid.get_row(position);
        if !columns.is_bounded_by(grid.iter_row(row).len()) || columns.count_positions() == 0 {
            return;
        }
        let positions = columns.iter_positions().filter_map(|index| grid.get_position(row, index));
        let positions = Vec::from_iter(positions);
        let Some(sums) = report.split_by_shard(shards, &vote, &positions) else { return };
        let create_sender =
            || Sender { order_key: env.sampler.sample_below(u64::MAX), votes: Vec::new() };
        let Sender { order_key, votes } = self.senders.entry(sender).or_insert_with(create_sender);
        if !votes.contains(&vote) {
            if votes.len() == MAX_VOTES_PER_AGGREGATOR {
                return;
            }
            votes.push(vote);
        }
        let class = if env.was_banned(sender) { SenderClass::Offender } else { class };
        let (order_key, is_direct_vote) = (*order_key, is_waiting && positions == [position]);
        let create_aggregate =
            |shard, sum| RowAggregate { sender, class, order_key, row, shard, sum, is_direct_vote };
        let session = self.sessions.entry(vote).or_default();
        for (shard, sum) in sums {
            if session.tally.add_claim(create_aggregate(shard, sum)) {
                (session.has_changed, session.needs_search) = (true, true);
            }
        }
        if shards.needs_majorities(&vote) {
            let row_totals = session.row_totals.get_or_insert_default();
            if class == SenderClass::Primary {
                row_totals.add_claim(create_aggregate(0, (positions, *signature)));
            }
        }
    }

    /// Drops the sessions whose vote fails `is_needed`.
    pub fn retain_votes(&mut self, is_needed: impl Fn(&Vote) -> bool) {
        self.sessions.retain(|vote, _| is_needed(vote));
        self.senders.values_mut().for_each(|sender| sender.votes.retain(&is_needed));
    }

    /// Returns the positions of the matching vote that has the most that a certificate can combine.
    /// With `needs_check`, only the aggregates that a job has checked count.
    pub fn find_most_signers(&self, needs_check: bool, is_match: impl Fn(&Vote) -> bool) -> Bitmap {
        let list_signers = |tally: &Tally| -> Bitmap {
            let aggregates = match needs_check {
                true => Vec::from_iter(tally.iter_checked()),
                false => Vec::from_iter(tally.iter_rows().flat_map(Row::iter_claimed)),
            };
            aggregates.iter().flat_map(|held| held.sum.0.iter().copied()).collect()
        };
        let sessions = self.sessions.iter().filter(|(vote, _)| is_match(vote));
        let signers = sessions.map(|(_, session)| list_signers(&session.tally));
        signers.max_by_key(Bitmap::count_positions).unwrap_or_default()
    }

    /// Returns a verified certificate, if a vote that satisfies `is_due` has reached the quorum.
    pub fn poll_certificate(
        &mut self,
        env: &Environment,
        HeightContext { validators, shards, .. }: &HeightContext,
        is_due: impl Fn(&Vote) -> bool,
    ) -> Option<Certificate> {
        self.sessions.iter_mut().filter(|(vote, _)| is_due(vote)).find_map(|(&vote, session)| {
            let has_total_failed =
                &mut self.have_totals_failed[usize::from(session.row_totals.is_some())];
            if std::mem::take(&mut session.has_changed)
                && session.tally.claims_certificate(validators, shards, &vote)
                && !*has_total_failed
            {
                let rows = session.row_totals.as_ref().unwrap_or(&session.tally).iter_rows();
                let aggregates = rows.filter_map(|row| row.find_largest(SenderClass::Primary));
                match verify_total(&env.chain_id, (validators, shards), vote, aggregates) {
                    Total::Insufficient => {}
                    Total::Invalid => *has_total_failed = true,
                    Total::Valid(certificate) => return Some(certificate),
                }
            }
            session.certificate.take()
        })
    }

    /// Returns a job for a vote that satisfies `is_due` and whose aggregates claim a certificate, or
    /// for any vote if it `checks_all`, unless a job is running. The votes that satisfy `is_plausible`
    /// take turns, and precede all others.
    pub fn start_search(
        &mut self,
        env: &Environment,
        HeightContext { validators, shards, .. }: &HeightContext,
        checks_all: bool,
        is_due: impl Fn(&Vote) -> bool,
        is_plausible: impl Fn(&Vote) -> bool,
    ) -> Option<SearchJob> {
        let sessions = self.sessions.iter_mut().filter(|(vote, session)| {
            !self.is_searching
                && session.needs_search
                && session.certificate.is_none()
                && (checks_all
                    || (is_due(vote) && session.tally.claims_certificate(validators, shards, vote)))
        });
        let (&vote, session) =
            sessions.min_by_key(|(vote, session)| (!is_plausible(vote), session.job_count))?;
        (self.is_searching, session.needs_search) = (true, false);
        session.job_count += 1;
        // A ban covers the sender's aggregates of every vote, so it costs one check in all.
        session.tally.remove_senders(|sender| env.is_banned(sender));
        Some(SearchJob {
            chain_id: env.chain_id,
            validators: validators.clone(),
            shards: shards.clone(),
            vote,
            tally: session.tally.clone(),
            checks_all,
        })
    }

    /// Applies `result`. Only its bans count if it is of an earlier height than `height`.
    pub fn finish_search(&mut self, env: &mut Environment, height: Height, result: SearchResult) {
        let SearchResult { vote, certificate, invalid_senders, checked_aggregates, .. } = result;
        invalid_senders
            .iter()
            .for_each(|&id| env.ban_peer(id, BanCause::InvalidRowAggregate(vote)));
        self.is_searching &= vote.height != height;
        let Some(session) = self.sessions.get_mut(&vote) else { return };
        checked_aggregates.into_iter().for_each(|held| session.tally.record_passed_check(held));
        session.tally.remove_senders(|sender| invalid_senders.contains(&sender));
        session.needs_search |= result.is_truncated;
        session.certificate = certificate;
    }
}
