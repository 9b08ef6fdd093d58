//! Chooses the nodes that [`Step::PauseRoles`](crate::Step::PauseRoles) pauses.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_types::api::RolesResponse;
use dervanta_types::{Height, ValidatorId, View};
use futures::future::select_ok;
use serde::{Deserialize, Serialize};

use crate::{Nodes, Role, count_tolerated_nodes};

const MAX_VICTIM_COUNT: usize = 100;
/// Time from when a role is public until its holder is paused.
const REACTION_TIME_MS: u64 = 2000;
/// Number of nodes that are asked for the roles at once.
const SOURCE_COUNT: usize = 3;
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The sources change after this many polls without a new view, since they may lag or hang.
const MAX_STALE_POLL_COUNT: usize = 10;

/// The current and the coming victims, each list with the Unix time in milliseconds of its start.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VictimSchedule(Vec<(u64, Nodes)>);

impl VictimSchedule {
    /// Takes the value of `other`, if that has a later choice.
    pub fn replace_if_newer(&mut self, other: Self) {
        if other.0.last() > self.0.last() {
            *self = other;
        }
    }

    /// Returns the victims at the Unix time `time_ms`.
    pub fn get_victims(&self, time_ms: u64) -> BTreeSet<usize> {
        let entry = self.0.iter().rfind(|(start_ms, _)| *start_ms <= time_ms);
        entry.into_iter().flat_map(|(_, nodes)| nodes).copied().collect()
    }
}

/// Builds the schedule of one network from its public roles.
#[derive(Debug)]
pub struct VictimSelector {
    roles: Vec<Role>,
    node_count: usize,
    /// Nodes with another fault. They are no victims, and count toward the tolerated 30%.
    faulty_nodes: BTreeSet<usize>,
    newest_view: (Height, View),
    /// Number of polls that have found no new view. A failed one counts as many.
    stale_poll_count: usize,
    schedule: VictimSchedule,
}

impl VictimSelector {
    pub(crate) fn new(roles: Vec<Role>, node_count: usize, faulty_nodes: BTreeSet<usize>) -> Self {
        let (newest_view, stale_poll_count, schedule) = Default::default();
        Self { roles, node_count, faulty_nodes, newest_view, stale_poll_count, schedule }
    }

    /// Returns the choices so far.
    pub fn get_schedule(&self) -> &VictimSchedule {
        &self.schedule
    }

    /// Reads the roles from whichever of a few running nodes answers first, and chooses victims if
    /// they are new. `clients` has one entry for each node.
    pub async fn poll_roles(&mut self, clients: &[NodeClient], time_ms: u64) {
        let requests = Vec::from_iter(self.list_sources(time_ms).into_iter().map(|index| {
            let client = clients[index].clone().with_timeout(SOURCE_TIMEOUT);
            Box::pin(async move { client.get_roles().await })
        }));
        if requests.is_empty() {
            return;
        }
        match select_ok(requests).await {
            Ok((response, _)) => self.choose_victims(&response),
            Err(_) => self.stale_poll_count += MAX_STALE_POLL_COUNT,
        }
    }

    /// Returns running nodes that are far apart, and so on different hosts.
    fn list_sources(&self, time_ms: u64) -> BTreeSet<usize> {
        let excluded_nodes = &self.faulty_nodes | &self.schedule.get_victims(time_ms);
        let nodes = Vec::from_iter((0..self.node_count).filter(|i| !excluded_nodes.contains(i)));
        let offset = self.stale_poll_count / MAX_STALE_POLL_COUNT * (1 + nodes.len() / 100);
        let get_source = |number: usize| {
            Some(nodes[(offset + number * nodes.len() / SOURCE_COUNT).checked_rem(nodes.len())?])
        };
        (0..SOURCE_COUNT).filter_map(get_source).collect()
    }

    /// Earlier victims stay paused, unless holders of a role need their slots.
    fn choose_victims(&mut self, response: &RolesResponse) {
        if (response.height, response.view) <= self.newest_view {
            self.stale_poll_count += 1;
            return;
        }
        self.newest_view = (response.height, response.view);
        let entries = &mut self.schedule.0;
        let tolerated_count =
            count_tolerated_nodes(self.node_count).saturating_sub(self.faulty_nodes.len());
        let holders = self.roles.iter().flat_map(|&role| get_holders(response, role));
        let mut seen_nodes = self.faulty_nodes.clone();
        // The ID of a genesis validator is its index.
        let victims = (holders.map(|id| id.to_index()))
            .chain(entries.last().into_iter().flat_map(|(_, nodes)| nodes).copied())
            .filter(|&index| index < self.node_count && seen_nodes.insert(index))
            .take(MAX_VICTIM_COUNT.min(tolerated_count))
            .collect();
        let started_count = entries.partition_point(|(start_ms, _)| *start_ms <= response.clock_ms);
        entries.drain(..started_count.saturating_sub(1));
        entries.push((response.clock_ms.saturating_add(REACTION_TIME_MS), victims));
    }
}

fn get_holders(response: &RolesResponse, role: Role) -> &[ValidatorId] {
    match role {
        Role::Producers => &response.producers,
        Role::Proposers => &response.proposers,
        Role::ShareCollectors => &response.share_collectors,
        Role::ShareBackups => &response.share_backups,
        Role::VoteCollectors => &response.vote_collectors,
        Role::VoteBackups => &response.vote_backups,
        Role::VoteCandidates => &response.vote_candidates,
        Role::Aggregators => &response.aggregators,
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn create_response(height: u64, producers: Range<u32>, proposers: Range<u32>) -> RolesResponse {
        RolesResponse {
            height: Height(height),
            clock_ms: 1000 * height,
            producers: producers.map(ValidatorId).collect(),
            proposers: proposers.map(ValidatorId).collect(),
            ..RolesResponse::default()
        }
    }

    #[test]
    fn pauses_holders_after_the_reaction_time_and_releases_only_for_others() {
        let roles = vec![Role::Proposers, Role::Producers];
        let mut selector = VictimSelector::new(roles, 17, BTreeSet::from([1]));
        selector.choose_victims(&create_response(1, 0..8, 10..12));
        selector.choose_victims(&create_response(2, 0..0, 16..20));
        selector.choose_victims(&create_response(1, 5..8, 0..0));
        let list_victims = |time_ms| Vec::from_iter(selector.get_schedule().get_victims(time_ms));
        assert_eq!(list_victims(2999), [0; 0]);
        assert_eq!(list_victims(3000), [0, 2, 10, 11]);
        assert_eq!(list_victims(4000), [0, 10, 11, 16]);
    }

    #[test]
    fn asks_nodes_of_other_hosts_while_its_sources_have_no_new_view() {
        let mut selector = VictimSelector::new(vec![Role::Producers], 10_000, BTreeSet::new());
        assert_eq!(Vec::from_iter(selector.list_sources(0)), [0, 3333, 6666]);
        (0..MAX_STALE_POLL_COUNT).for_each(|_| selector.choose_victims(&RolesResponse::default()));
        assert_eq!(Vec::from_iter(selector.list_sources(0)), [101, 3434, 6767]);
    }

    #[test]
    fn pauses_at_most_100_of_a_large_network() {
        let mut selector = VictimSelector::new(vec![Role::Producers], 10_000, BTreeSet::new());
        selector.choose_victims(&create_response(1, 0..500, 0..0));
        assert_eq!(selector.get_schedule().get_victims(3000), (0..100).collect());
    }
}
