//! Lists the roles that follow from the state and the beacon alone.

use dervanta_types::api::RolesResponse;
use dervanta_types::{Height, ValidatorId, View};

use super::Replica;
use crate::{Recipients, rank_proposers};

fn get_backup_ids(recipients: &Recipients) -> &[ValidatorId] {
    &recipients.get_all_ids()[recipients.get_primary_ids().len()..]
}

impl Replica {
    /// Returns the roles of the current view, if it has a beacon and follows `previous_view`.
    pub fn list_public_roles(
        &self,
        previous_view: (Height, View),
        clock_ms: u64,
    ) -> Option<RolesResponse> {
        let (height, view, context) = (self.round.height, self.get_view(), &self.round.context);
        let selection = self.round.selection.as_ref().filter(|_| (height, view) > previous_view)?;
        let (ids, tip_height) = (context.validators.get_ids(), context.parent.statement.height);
        let terms = context.lane_schedule.get_scheduled_terms().iter();
        let mut terms = Vec::from_iter(terms.filter(|term| tip_height < term.end_height));
        terms.sort_by_key(|term| !term.is_active(tip_height));
        let rank_view =
            |view| rank_proposers(&selection.randomness, view, ids, &context.role_candidates);
        let share_collectors =
            [&selection.group_roles.collectors, &self.round.parent_roles.collectors];
        let vote_collectors = &selection.vote_roles.collectors;
        Some(RolesResponse {
            height,
            view,
            clock_ms,
            producers: terms.into_iter().map(|term| term.producer).collect(),
            proposers: [view, view.get_next()].map(rank_view).concat(),
            share_collectors: share_collectors.map(Recipients::get_primary_ids).concat(),
            share_backups: share_collectors.map(get_backup_ids).concat(),
            vote_collectors: vote_collectors.get_primary_ids().to_vec(),
            vote_candidates: selection.vote_roles.candidate_ids.clone(),
            vote_backups: get_backup_ids(vote_collectors).to_vec(),
            aggregators: self.round.epoch_roles.list_aggregators(),
        })
    }
}
