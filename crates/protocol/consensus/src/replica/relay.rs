//! Selects the peers to which a new artifact is passed on.

use std::collections::BTreeSet;

use dervanta_types::ValidatorId;

use super::Replica;
use super::round::{Round, Selection};
use crate::message::Hop;
use crate::{Artifact, Grid, Recipients, Route};

/// Number of relays in its column from which a node gets a collectors' result. All are faulty for
/// 2.7% of the nodes if 30% are, and a quorum can then spare 4.8% of the correct ones.
const RELAYS_PER_NODE: usize = 3;

impl Round {
    /// Returns the collectors that combine `artifact`.
    fn find_collectors(&self, artifact: &Artifact) -> Option<&Recipients> {
        let selection = self.selection.as_ref();
        match artifact {
            Artifact::Beacon(height, _) if *height > self.height => {
                selection.map(|held| &held.group_roles.collectors)
            }
            Artifact::Beacon(..) | Artifact::State(..) => Some(&self.parent_roles.collectors),
            Artifact::Notarization(_) => selection.map(|held| &held.group_roles.collectors),
            Artifact::Certificate(_) | Artifact::NotarizedCertificate(..) => {
                selection.map(|held| &held.vote_roles.collectors)
            }
            Artifact::Proposal(_) | Artifact::CollectorOffer(_) => None,
        }
    }

    fn get_primary_collectors(&self, artifact: &Artifact) -> &[ValidatorId] {
        self.find_collectors(artifact).map_or(&[], Recipients::get_primary_ids)
    }

    /// Returns the row and the column of `id`.
    fn find_cell(&self, id: ValidatorId) -> Option<(usize, usize)> {
        let validators = &self.context.validators;
        let (grid, position) =
            (Grid::new(validators.get_ids().len()), validators.get_position(id)?);
        Some((grid.get_row(position), grid.get_column(position)))
    }
}

impl Replica {
    /// Broadcasts what this node has combined. The primary collectors start in eight rows, while any
    /// other collector may be the only one.
    pub(super) fn broadcast_result(&mut self, artifact: &Artifact) {
        if self.round.get_primary_collectors(artifact).contains(&self.env.local_id) {
            self.relay_artifact(self.env.local_id, Route::Row, artifact)
        } else {
            self.env.broadcast_artifact(artifact)
        }
    }

    /// Passes on a new `artifact`, which `sender` has delivered with `route`.
    pub(super) fn relay_artifact(
        &mut self,
        sender: ValidatorId,
        route: Route,
        artifact: &Artifact,
    ) {
        let mut hops = self.list_hops(sender, route, artifact);
        if self.is_needed_only_by_collectors(artifact)
            && let Some(Selection { vote_roles, .. }) = &self.round.selection
        {
            let collectors = vote_roles.collectors.get_primary_ids();
            let find_column = |id| self.round.find_cell(id).map(|(_, column)| column);
            let columns = BTreeSet::from_iter(collectors.iter().copied().map(find_column));
            let postponed_hops = Vec::from_iter(hops.iter_mut().map(|(route, peers)| {
                let is_postponed = |peer: &mut ValidatorId| match route {
                    Route::Row => false,
                    Route::Column => !columns.contains(&find_column(*peer)),
                    Route::Leaf => !collectors.contains(peer),
                };
                (*route, peers.extract_if(.., is_postponed).collect())
            }));
            if let Some(selection) = &mut self.round.selection {
                selection.slots.postponed_relay = Some((artifact.clone(), postponed_hops));
            }
        }
        self.env.send_hops(hops, artifact);
    }

    /// Completes the broadcast of a notarization whose prepare certificate is overdue.
    pub(super) fn send_postponed_relay(&mut self) {
        let is_decided = self.is_decided();
        if let Some(Selection { slots, .. }) = &mut self.round.selection
            && let Some((artifact, hops)) = (slots.postponed_relay).take_if(|_| {
                !is_decided && self.env.clock.has_reached(slots.schedule.notarization_relay_time)
            })
        {
            self.env.send_hops(hops, &artifact);
        }
    }

    /// Returns whether `artifact` notarizes the block that validators prepare without it.
    fn is_needed_only_by_collectors(&self, artifact: &Artifact) -> bool {
        let (Artifact::Notarization(notarization), Some(slots)) =
            (artifact, self.round.get_slots())
        else {
            return false;
        };
        self.round.context.permits_early_prepare(slots.view)
            && slots.iter_early_proposals().map(|(id, _)| id).eq([&notarization.block_id])
            && self.env.clock.get_time() < slots.schedule.notarization_relay_time
            && !self.volunteers.suspects_primaries(&self.env)
    }

    /// A primary collector and the relays in its row do their part however they learn the result.
    /// Otherwise the fastest would silence the others.
    fn list_hops(&mut self, sender: ValidatorId, route: Route, artifact: &Artifact) -> Vec<Hop> {
        let (env, round) = (&mut self.env, &self.round);
        let collectors = round.get_primary_collectors(artifact);
        let is_collector = collectors.contains(&env.local_id);
        let find_row = |id: &ValidatorId| round.find_cell(*id).map(|(row, _)| row);
        let collector_rows = BTreeSet::from_iter(collectors.iter().filter_map(find_row));
        let is_shared = is_collector || route == Route::Leaf || collectors.contains(&sender);
        let route = if is_collector { Route::Row } else { route };
        let Some(local_row) =
            find_row(&env.local_id).filter(|row| is_shared && collector_rows.contains(row))
        else {
            return env.list_hops(route, |_| true);
        };
        let mut relay_rows = Vec::from_iter(env.list_column_peers().iter().filter_map(find_row));
        relay_rows.retain(|row| collector_rows.contains(row));
        let row_count = Grid::new(round.context.validators.get_ids().len()).iter_column(0).count();
        let is_recipient = |row: usize| {
            let get_distance = |relay_row: usize| {
                let distance = row.abs_diff(relay_row);
                (distance.min(row_count - distance), relay_row)
            };
            let is_nearer =
                |&&relay_row: &&usize| get_distance(relay_row) < get_distance(local_row);
            match collector_rows.contains(&row) {
                // The other relays may have faulty collectors.
                true => route != Route::Leaf,
                false => relay_rows.iter().filter(is_nearer).count() < RELAYS_PER_NODE,
            }
        };
        let route = if route == Route::Leaf { Route::Column } else { route };
        env.list_hops(route, |peer| find_row(peer).is_some_and(is_recipient))
    }
}
