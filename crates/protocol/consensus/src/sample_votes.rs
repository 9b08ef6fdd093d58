//! An aggregator's commit votes of the heights that a sample can still select.
//!
//! They stay unverified until a sample selects their height, so the others cost no pairing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::{BlsSignature, Sampler};
use dervanta_types::encoding::hash_value;
use dervanta_types::{Bitmap, Height, ValidatorId, Vote};

use crate::aggregator::sum_row_votes;
use crate::environment::Environment;
use crate::roles::{EpochSeed, list_row_ids};
use crate::{Grid, ValidatorSet};

/// The validators that keep the commit votes of one row at one height.
pub(crate) struct SampleAggregators {
    /// The row's primary aggregators.
    pub primary_ids: Vec<ValidatorId>,
    /// As many others, which change with each height.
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
    pub columns: Bitmap,
    pub signature: BlsSignature,
}

/// What a node keeps of one height for a sample.
pub(crate) struct HeightVotes {
    pub height: Height,
    pub validators: Arc<ValidatorSet>,
    /// The vote of the commit certificate, once the height has ended.
    pub decision: Option<Vote>,
    /// The end of the late votes.
    deadline: Duration,
    epoch: EpochSeed,
    /// By position and by the parity of the view. A validator can commit in two consecutive views
    /// before it learns which of them has a certificate.
    votes: BTreeMap<(usize, u32), (Vote, BlsSignature)>,
    sum: Option<RowSum>,
}

impl HeightVotes {
    pub fn new(height: Height, validators: Arc<ValidatorSet>, epoch: EpochSeed) -> Self {
        let (decision, votes, sum) = Default::default();
        Self { height, validators, decision, deadline: Duration::MAX, epoch, votes, sum }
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
        let mut row_ids = list_row_ids(self.validators.get_ids(), Some(row));
        let primary_ids = self.epoch.select_aggregators(&row_ids);
        row_ids.retain(|id| !primary_ids.contains(id));
        let seed = hash_value("dervanta/sample-backups", &(self.height, &primary_ids));
        let indices = Sampler::new(seed).sample_distinct(row_ids.len() as u64, primary_ids.len());
        let backup_ids = indices.into_iter().map(|index| row_ids[index as usize]).collect();
        SampleAggregators { primary_ids, backup_ids }
    }

    /// Returns the positions of `columns` in `row`, ascending.
    pub fn list_positions(&self, row: usize, columns: &Bitmap) -> Vec<usize> {
        let grid = self.get_grid();
        columns.iter_positions().filter_map(|column| grid.get_position(row, column)).collect()
    }

    /// Keeps a commit vote from the local row, unless the late votes have ended.
    pub fn add_vote(
        &mut self,
        env: &Environment,
        voter: ValidatorId,
        vote: Vote,
        signature: BlsSignature,
    ) {
        if let Some(position) = self.validators.get_position(voter)
            && self.find_row(env.local_id) == Some(self.get_grid().get_row(position))
            && env.clock.get_time() < self.deadline
        {
            self.votes.insert((position, vote.view.0 % 2), (vote, signature));
        }
    }

    /// Returns the verified sum of the votes for the decision. The first call ends the late votes,
    /// because everybody can know by then that this height is sampled.
    pub fn load_sum(&mut self, env: &mut Environment) -> Option<&RowSum> {
        self.deadline = Duration::ZERO;
        let decision = self.decision?;
        let votes = std::mem::take(&mut self.votes).into_iter();
        let signatures =
            BTreeMap::from_iter(votes.filter_map(|((position, _), (vote, signature))| {
                (vote == decision).then_some((position, signature))
            }));
        if !signatures.is_empty() {
            let sum = sum_row_votes(env, &self.validators, &decision, signatures);
            self.sum = sum.map(|(columns, signature)| RowSum { columns, signature });
        }
        self.sum.as_ref()
    }
}
