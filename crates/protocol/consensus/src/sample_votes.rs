//! An aggregator's commit votes of the heights that a sample can still select.
//!
//! They stay unverified until a sample selects their height, so the others cost no pairing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::BlsSignature;
use dervanta_types::{Bitmap, ChainId, Shards, ValidatorId, Vote};

use crate::environment::Environment;
use crate::roles::{AGGREGATOR_COUNT, EpochSeed, list_row_ids};
use crate::row_sums::{RowReport, RowSums};
use crate::{Grid, HeightContext, ValidatorSet};

/// The validators that keep the commit votes of one row at one height.
pub(crate) struct SampleAggregators {
    /// The row's primary aggregators.
    pub primary_ids: Vec<ValidatorId>,
    /// As many others from the whole set, which change with each sample interval.
    pub backup_ids: Vec<ValidatorId>,
}

impl SampleAggregators {
    pub fn contains(&self, id: ValidatorId) -> bool {
        self.primary_ids.contains(&id) || self.backup_ids.contains(&id)
    }
}

/// A sum of the votes of one row.
#[derive(Clone)]
pub(crate) struct RowSum {
    pub row: u32,
    pub columns: Bitmap,
    pub signature: BlsSignature,
}

/// What a node keeps of one height for a sample.
pub(crate) struct HeightVotes {
    pub validators: Arc<ValidatorSet>,
    /// The vote of the commit certificate, once the height has ended.
    pub decision: Option<Vote>,
    /// The end of the late votes.
    deadline: Duration,
    epoch: EpochSeed,
    /// The height divided by the sample interval.
    backup_period: u64,
    /// By position and by the parity of the view. A validator can commit in two consecutive views
    /// before it learns which of them has a certificate.
    votes: BTreeMap<(usize, u32), (Vote, BlsSignature)>,
    sums: Vec<RowSum>,
}

impl HeightVotes {
    pub fn new(chain_id: &ChainId, context: &HeightContext) -> Self {
        Self {
            validators: context.validators.clone(),
            decision: None,
            deadline: Duration::MAX,
            epoch: EpochSeed::new(chain_id, context),
            backup_period: context.get_height().0 / context.parameters.get_sample_interval(),
            votes: BTreeMap::new(),
            sums: Vec::new(),
        }
    }

    pub fn finish_height(&mut self, decision: Option<Vote>, deadline: Duration) {
        (self.decision, self.deadline) = (decision, deadline);
    }

    /// Returns the row of `id`, if it is in the validator set.
    pub fn find_row(&self, id: ValidatorId) -> Option<usize> {
        Some(self.get_grid().get_row(self.validators.get_position(id)?))
    }

    pub fn get_grid(&self) -> Grid {
        Grid::new(self.validators.get_ids().len())
    }

    pub fn select_aggregators(&self, row: usize) -> SampleAggregators {
        // The first cell of a row has the position `row`.
        let row_ids = list_row_ids(self.validators.get_ids(), Some(row));
        let primary_ids = self.epoch.select_aggregators(&row_ids);
        let mut backup_ids = self.sample_backup_candidates(row);
        backup_ids.retain(|id| !primary_ids.contains(id));
        backup_ids.truncate(AGGREGATOR_COUNT);
        SampleAggregators { primary_ids, backup_ids }
    }

    /// Returns `false` only if `id` is no aggregator of `row`. It does not rank the row.
    pub fn may_aggregate(&self, id: ValidatorId, row: usize) -> bool {
        self.find_row(id) == Some(row) || self.sample_backup_candidates(row).contains(&id)
    }

    fn sample_backup_candidates(&self, row: usize) -> Vec<ValidatorId> {
        self.epoch.sample_backup_candidates(self.validators.get_ids(), self.backup_period, row)
    }

    /// Returns the positions of `columns` in `row`, ascending.
    pub fn list_positions(&self, row: usize, columns: &Bitmap) -> Vec<usize> {
        let grid = self.get_grid();
        columns.iter_positions().filter_map(|column| grid.get_position(row, column)).collect()
    }

    /// Keeps a commit vote from a row that the node may aggregate, unless the late votes have ended.
    pub fn add_vote(
        &mut self,
        env: &Environment,
        voter: ValidatorId,
        vote: Vote,
        signature: BlsSignature,
    ) {
        if let Some(position) = self.validators.get_position(voter)
            && self.may_aggregate(env.local_id, self.get_grid().get_row(position))
            && env.clock.get_time() < self.deadline
        {
            self.votes.insert((position, vote.view.0 % 2), (vote, signature));
        }
    }

    /// Returns the verified sum of the votes for the decision in each row that the node aggregates.
    /// The first call ends the late votes, because everybody can know by then that this height is
    /// sampled.
    pub fn load_sums(&mut self, env: &mut Environment) -> Vec<RowSum> {
        self.deadline = Duration::ZERO;
        let Some(decision) = self.decision else { return Vec::new() };
        let (grid, mut rows) = (self.get_grid(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for ((position, _), (vote, signature)) in std::mem::take(&mut self.votes) {
            if vote == decision {
                rows.entry(grid.get_row(position)).or_default().insert(position, signature);
            }
        }
        for (row, signatures) in rows {
            if !self.select_aggregators(row).contains(env.local_id) {
                continue;
            }
            let mut sums = RowSums::default();
            sums.add_votes(env, (&self.validators, &Shards::default()), &decision, signatures);
            if let Some(RowReport { columns, signature, .. }) = sums.build_report(&self.validators)
            {
                self.sums.push(RowSum { row: row as u32, columns, signature });
            }
        }
        self.sums.clone()
    }
}
