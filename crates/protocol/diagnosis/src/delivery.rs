//! Decides whether a transaction that the node accepts now would reach the next blocks.
//!
//! It does while the node follows the chain, and during a pause of the whole chain. It does not if
//! the chain may be advancing without the node.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_consensus::RoundProgress;
use dervanta_overlay::list_line_peers;
use dervanta_types::api::PauseReason;
use dervanta_types::{Height, Parameters, ValidatorId, compute_quorum};

use super::message::LinkReport;
use super::neighbours::Neighbours;
use super::reach::ReachCheck;
use super::source_sample::SourceSample;

/// Shorter network delays would mistake a busy machine for a lost connection.
const MIN_DELAY: Duration = Duration::from_millis(500);
/// The periods, in network delays, over which the senders of statuses are counted. A short one finds
/// a small group early, and a long one tells a large group from a third of the validators.
const PERIOD_DELAY_COUNTS: [u32; 4] = [16, 32, 64, 128];
/// Up to this size, most validators are primary aggregators, which keep a link to every other.
const MAX_LINKED_SET_COUNT: usize = 100;

/// Why a node cannot get a transaction into the next blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DeliveryFault {
    /// Its neighbours have newer blocks.
    Behind,
    /// The validators that it does not reach may be a quorum.
    Disconnected,
}

pub(super) struct DeliveryCheck {
    /// A height that lasts longer is either paused everywhere, or has ended elsewhere.
    max_height_duration: Duration,
    /// A validator sends 0.75 to 1 statuses to random connected neighbours in this time.
    delay: Duration,
    /// The arrival time and the height in progress of each neighbour's last status.
    last_statuses: BTreeMap<ValidatorId, (Duration, Height)>,
    /// Only a set of over [`MAX_LINKED_SET_COUNT`] uses it.
    pub reach: ReachCheck,
    /// Only an observer uses it.
    source_sample: SourceSample,
}

impl DeliveryCheck {
    pub fn new(parameters: &Parameters) -> Self {
        let delay = Duration::from_millis(parameters.network_delay_ms).max(MIN_DELAY);
        Self {
            max_height_duration: Duration::from_millis(parameters.round_interval_ms) + 4 * delay,
            delay,
            last_statuses: BTreeMap::new(),
            reach: ReachCheck::new(delay),
            source_sample: SourceSample::default(),
        }
    }

    /// Records that the neighbour `peer` has `height` in progress.
    pub fn record_status(&mut self, now: Duration, peer: ValidatorId, height: Height) {
        self.last_statuses.insert(peer, (now, height));
    }

    fn is_following_chain(&self, progress: &RoundProgress, is_synced: bool) -> bool {
        is_synced && progress.is_live && progress.height_duration <= self.max_height_duration
    }

    /// Returns the report that the node's connected neighbours need for [`Self::find_fault`].
    pub fn poll_link_report(
        &mut self,
        now: Duration,
        progress: &RoundProgress,
        is_synced: bool,
        neighbours: &Neighbours,
        validators: &[ValidatorId],
    ) -> Option<LinkReport> {
        if validators.len() <= MAX_LINKED_SET_COUNT || self.is_following_chain(progress, is_synced)
        {
            return None;
        }
        let lines = list_line_peers(validators, progress.local_id)?;
        self.reach.poll_report(now, progress, neighbours, &lines)
    }

    /// `validators` is the set of the height in progress, in position order.
    pub fn find_fault(
        &mut self,
        now: Duration,
        progress: &RoundProgress,
        is_synced: bool,
        neighbours: &Neighbours,
        validators: &[ValidatorId],
    ) -> Option<DeliveryFault> {
        let [.., max_delay_count] = PERIOD_DELAY_COUNTS;
        self.last_statuses.retain(|_, (time, _)| now < *time + max_delay_count * self.delay);
        if self.is_following_chain(progress, is_synced) {
            self.source_sample = SourceSample::default();
            return None;
        }
        if neighbours.find_target_height(progress).is_some() {
            return Some(DeliveryFault::Behind);
        }
        // A source sends a status only to an observer that is behind.
        let Some(lines) = list_line_peers(validators, progress.local_id) else {
            self.source_sample.record_sources(now, self.delay, neighbours, validators);
            let is_cut_off = neighbours.list_connected_peers().is_empty()
                || self.source_sample.is_quorum_unreached();
            return is_cut_off.then_some(DeliveryFault::Disconnected);
        };
        // A validator gets 16 to 32 statuses in this time.
        let recent_heights: Vec<_> = (self.last_statuses.values())
            .filter_map(|&(time, height)| (now < time + 8 * self.delay).then_some(height))
            .collect();
        // A row is mostly of one region and a column of all, so the lost part shows in at least one.
        let lacks_quorum = |line: &Vec<ValidatorId>| {
            // A quorum of the line may be elsewhere if the node reaches no more than these peers.
            let Some(max_count) = line.len().checked_sub(compute_quorum(line.len() + 1)) else {
                return false;
            };
            recent_heights.is_empty()
                || line.iter().filter(|&&peer| neighbours.is_connected(peer)).count() <= max_count
                || self.has_few_senders(now, line, max_count, neighbours)
        };
        // The lines are only samples of the set, and those of a small one are too short.
        let is_unlinked =
            |&&id: &&ValidatorId| id != progress.local_id && !neighbours.is_connected(id);
        let lacks_links = if validators.len() <= MAX_LINKED_SET_COUNT {
            validators.iter().filter(is_unlinked).count() >= compute_quorum(validators.len())
        } else {
            self.reach.is_quorum_unreached(now, progress, neighbours, validators)
        };
        if lacks_links || lines.iter().any(lacks_quorum) {
            return Some(DeliveryFault::Disconnected);
        }
        // Among many neighbours, the last status of most is old. Faulty ones can send most of the
        // recent statuses, so those count only at a node that has itself seen signs of a newer block.
        let may_be_behind = !progress.is_live
            || matches!(progress.step, PauseReason::LocalWork | PauseReason::BlockDownload);
        let ahead_count = recent_heights.iter().filter(|&&height| height > progress.height).count();
        (may_be_behind && 2 * ahead_count > recent_heights.len()).then_some(DeliveryFault::Behind)
    }

    /// Returns whether fewer members of `line` have sent a status than `peer_count` reachable ones
    /// would. A link stays open long after its peer is cut off, so it proves nothing.
    fn has_few_senders(
        &self,
        now: Duration,
        line: &[ValidatorId],
        peer_count: usize,
        neighbours: &Neighbours,
    ) -> bool {
        // A peer has about as many connected neighbours as this node.
        let miss_probability = 1.0 - 1.0 / neighbours.list_connected_peers().len() as f64;
        PERIOD_DELAY_COUNTS.into_iter().any(|delay_count| {
            let has_sent = |peer: &&ValidatorId| {
                let status = self.last_statuses.get(peer);
                status.is_some_and(|&(time, _)| now < time + delay_count * self.delay)
            };
            let silence_probability = miss_probability.powi(delay_count as i32);
            let expected_count = peer_count as f64 * (1.0 - silence_probability);
            // Half a standard deviation keeps chance from refusing many purchases in a pause. It
            // vanishes in a small set, where the count is exact.
            let margin = (expected_count * silence_probability).sqrt() / 2.0;
            let max_count = (expected_count - margin + 0.05) as usize;
            line.iter().filter(has_sent).count() <= max_count
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

    use dervanta_crypto::{Hash, Sampler};
    use dervanta_types::View;
    use dervanta_types::api::Participation;

    use super::*;

    const HEIGHT: Height = Height(9);
    const NOW: Duration = Duration::from_secs(100);

    /// A validator whose height has lasted for a minute.
    struct Node {
        check: DeliveryCheck,
        neighbours: Neighbours,
        progress: RoundProgress,
        validators: Vec<ValidatorId>,
        /// The row, and then the column.
        peers: Vec<ValidatorId>,
    }

    impl Node {
        fn new(validator_count: u32) -> Self {
            Self::with_id(validator_count, ValidatorId(0))
        }

        fn with_id(validator_count: u32, local_id: ValidatorId) -> Self {
            let validators = Vec::from_iter((0..validator_count).map(ValidatorId));
            let peers = list_line_peers(&validators, local_id).unwrap().concat();
            let mut neighbours = Neighbours::default();
            neighbours.set_peers(&peers);
            peers.iter().for_each(|&peer| neighbours.handle_link_change(peer, true));
            let progress = RoundProgress {
                local_id,
                height: HEIGHT,
                view: View(0),
                step: PauseReason::Prepare,
                is_view_new: false,
                is_skip_overdue: false,
                is_live: true,
                is_stalled: true,
                block_age: Duration::from_secs(60),
                height_duration: Duration::from_secs(60),
                stall_timeout: Duration::from_secs(15),
                nonempty_height: Height(8),
                participation: Participation::Voting,
            };
            let check = DeliveryCheck::new(&Parameters::default());
            Self { check, neighbours, progress, validators, peers }
        }

        fn receive_statuses(&mut self, indices: Range<usize>, time: Duration, height: Height) {
            for &peer in &self.peers[indices] {
                self.neighbours.handle_status(peer, height);
                self.check.record_status(time, peer, height);
            }
        }

        fn disconnect_peers(&mut self, indices: Range<usize>) {
            for &peer in &self.peers[indices] {
                self.neighbours.handle_link_change(peer, false);
            }
        }

        fn poll_link_report(&mut self, now: Duration) -> Option<LinkReport> {
            let Self { check, progress, neighbours, validators, .. } = self;
            check.poll_link_report(now, progress, true, neighbours, validators)
        }

        fn find_fault(&mut self) -> Option<DeliveryFault> {
            self.check.find_fault(NOW, &self.progress, false, &self.neighbours, &self.validators)
        }
    }

    #[test]
    fn delivers_in_a_pause_until_the_lost_validators_can_be_a_quorum() {
        let mut node = Node::new(7);
        node.receive_statuses(0..6, NOW, HEIGHT);
        node.disconnect_peers(0..4);
        assert_eq!(node.find_fault(), None);
        node.disconnect_peers(4..5);
        assert_eq!(node.find_fault(), Some(DeliveryFault::Disconnected));
    }

    #[test]
    fn finds_silent_neighbours_before_their_links_time_out() {
        let mut node = Node::new(7);
        node.receive_statuses(0..6, NOW - Duration::from_secs(4), HEIGHT);
        assert_eq!(node.find_fault(), Some(DeliveryFault::Disconnected));
    }

    #[test]
    fn finds_a_region_that_is_cut_off_although_the_whole_row_is_connected() {
        let mut node = Node::new(10_000);
        node.receive_statuses(0..20, NOW, HEIGHT);
        node.disconnect_peers(110..198);
        assert_eq!(node.find_fault(), Some(DeliveryFault::Disconnected));
    }

    #[test]
    fn small_set_refuses_exactly_if_the_unlinked_validators_are_a_quorum() {
        for validator_count in [32, 64, 100] {
            let mut node = Node::new(validator_count);
            node.receive_statuses(0..node.peers.len(), NOW, HEIGHT);
            let required_count = node.validators.len() - compute_quorum(node.validators.len());
            // Half of each line stays connected, which is no fault by the rules for lines.
            let lost_peers = Vec::from_iter(node.peers.iter().copied().skip(1).step_by(2));
            lost_peers.iter().for_each(|&peer| node.neighbours.handle_link_change(peer, false));
            let others = node.validators[1..].iter().filter(|id| !node.peers.contains(id));
            let missing_count = required_count - (node.peers.len() - lost_peers.len());
            for peer in Vec::from_iter(others.copied().take(missing_count)) {
                assert_eq!(node.find_fault(), Some(DeliveryFault::Disconnected));
                node.neighbours.handle_link_change(peer, true);
            }
            assert_eq!(node.find_fault(), None, "validator_count={validator_count}");
        }
    }

    /// Returns the members of `group` after their other links have closed, with the link reports that
    /// they have exchanged at `report_time`.
    fn isolate_group(
        validator_count: u32,
        group: &BTreeSet<ValidatorId>,
        report_time: Duration,
    ) -> BTreeMap<ValidatorId, Node> {
        let mut nodes =
            BTreeMap::from_iter(group.iter().map(|&id| (id, Node::with_id(validator_count, id))));
        let mut reports = Vec::new();
        for (&id, node) in &mut nodes {
            for index in 0..node.peers.len() {
                if group.contains(&node.peers[index]) {
                    node.receive_statuses(index..index + 1, NOW, HEIGHT);
                } else {
                    node.disconnect_peers(index..index + 1);
                }
            }
            reports.extend(node.poll_link_report(report_time).map(|report| (id, report)));
        }
        for Node { check, neighbours, .. } in nodes.values_mut() {
            for (id, report) in &reports {
                check.reach.record_report(report_time, *id, report, neighbours);
            }
        }
        nodes
    }

    /// Only the row and the column of validator 0, which are 28 of 200, are still connected.
    #[test]
    fn minority_with_a_whole_row_and_column_refuses_while_its_reports_are_current() {
        let group = Node::new(200).peers.into_iter().chain([ValidatorId(0)]).collect();
        let create_node = |time| isolate_group(200, &group, time).pop_first().unwrap().1;
        let mut node = create_node(NOW);
        assert_eq!(node.find_fault(), Some(DeliveryFault::Disconnected));
        node.progress.height = HEIGHT.get_next();
        assert_eq!(node.find_fault(), None);
        assert_eq!(create_node(NOW - Duration::from_secs(10)).find_fault(), None);
    }

    #[test]
    fn random_minority_refuses_and_most_of_a_larger_group_accepts() {
        let mut sampler = Sampler::new(Hash([7; 32]));
        for validator_count in [128, 200, 1_000] {
            let [minority, half, majority] = [30, 50, 66].map(|percent| {
                let member_count = validator_count as usize * percent / 100;
                let ids = sampler.sample_distinct(validator_count.into(), member_count);
                let group = ids.into_iter().map(|id| ValidatorId(id as u32)).collect();
                let nodes = isolate_group(validator_count, &group, NOW).into_values();
                let faults = nodes.map(|mut node| node.find_fault());
                faults.filter(Option::is_none).count() as f64 / member_count as f64
            });
            assert!(
                minority == 0.0 && half > 0.6 && majority > 0.9,
                "validator_count={validator_count}: accepting shares {minority}, {half}, {majority}"
            );
        }
    }

    #[test]
    fn reports_its_links_only_in_a_slow_height_with_half_of_a_line_lost_and_at_a_bounded_rate() {
        let mut node = Node::new(10_000);
        node.disconnect_peers(0..49);
        assert_eq!(node.poll_link_report(NOW), None);
        node.disconnect_peers(49..50);
        let times = (0..33).map(|second_count| NOW + Duration::from_secs(second_count));
        assert_eq!(times.filter_map(|time| node.poll_link_report(time)).count(), 2);
        node.progress.height_duration = Duration::ZERO;
        assert_eq!(node.poll_link_report(2 * NOW), None);
    }

    /// Admission accepts purchases while there is no fault.
    #[test]
    fn finds_an_isolated_group_before_its_links_time_out() {
        let (mut node, partition_duration) = (Node::new(10_000), Duration::from_secs(20));
        node.progress.height_duration = partition_duration;
        node.receive_statuses(0..198, NOW - partition_duration, HEIGHT);
        // Only members of the row have sent a status since, and no link has timed out.
        node.receive_statuses(0..20, NOW, HEIGHT);
        assert_eq!(node.find_fault(), Some(DeliveryFault::Disconnected));
    }

    /// Returns how many of 200 nodes of 10,000 find a fault `second_count` after they have lost all
    /// but `reached_percent` of their column. No link closes, and each peer sends 1.5 statuses a second.
    fn count_refusing_nodes(reached_percent: usize, second_count: u32) -> usize {
        let (mut sampler, mut node) = (Sampler::new(Hash([7; 32])), Node::new(10_000));
        let partition_time = NOW - Duration::from_secs(second_count.into());
        let has_fault = |_: &usize| {
            node.check = DeliveryCheck::new(&Parameters::default());
            for time in (1..=200).map(|step_index| step_index * MIN_DELAY) {
                let end = if time <= partition_time { 198 } else { 99 + reached_percent };
                for index in (0..end.min(198)).filter(|_| sampler.sample_below(198 * 4 / 3) == 0) {
                    node.receive_statuses(index..index + 1, time, HEIGHT);
                }
            }
            node.find_fault().is_some()
        };
        (0..200).filter(has_fault).count()
    }

    #[test]
    fn most_nodes_of_an_isolated_region_refuse() {
        let counts = [(5, 10), (10, 20), (20, 70)]
            .map(|(percent, second_count)| count_refusing_nodes(percent, second_count));
        assert!(counts.iter().all(|&count| count >= 180), "counts={counts:?}");
    }

    #[test]
    #[should_panic(expected = "known issue: many nodes refuse in a pause")]
    fn known_issue_some_nodes_refuse_purchases_in_a_pause() {
        let counts = [(100, 10), (70, 10), (70, 70)]
            .map(|(percent, second_count)| count_refusing_nodes(percent, second_count));
        assert!(counts.iter().all(|&count| count <= 30), "counts={counts:?}");
        assert!(
            counts[0] <= 4 && counts[1].max(counts[2]) <= 20,
            "known issue: many nodes refuse in a pause: counts={counts:?}"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: nodes of the isolated quarter find no fault")]
    fn known_issue_some_nodes_of_an_isolated_quarter_accept_purchases() {
        let count = count_refusing_nodes(25, 20);
        assert_eq!(count, 200, "known issue: nodes of the isolated quarter find no fault");
    }

    #[test]
    fn few_recent_statuses_show_a_lag_only_beside_a_commit_certificate() {
        let mut node = Node::new(10_000);
        node.receive_statuses(0..198, NOW - Duration::from_secs(5), HEIGHT);
        node.receive_statuses(0..60, NOW, HEIGHT.get_next());
        node.receive_statuses(60..80, NOW, HEIGHT);
        assert_eq!(node.find_fault(), None);
        node.progress.step = PauseReason::LocalWork;
        assert_eq!(node.find_fault(), Some(DeliveryFault::Behind));
    }

    #[test]
    fn only_validator_always_delivers() {
        assert_eq!(Node::new(1).find_fault(), None);
    }

    #[test]
    fn observer_refuses_purchases_only_if_a_quorum_is_beyond_its_partition() {
        for (reached_count, expected) in [(1, Some(DeliveryFault::Disconnected)), (3, None)] {
            let Node { mut check, mut progress, validators, .. } = Node::new(7);
            progress.local_id = ValidatorId(99);
            let (mut neighbours, (reached_ids, other_ids)) =
                (Neighbours::default(), validators.split_at(reached_count));
            reached_ids.iter().for_each(|&peer| neighbours.handle_link_change(peer, true));
            let mut faults = Vec::new();
            // The sources that do not connect are replaced after 2 s.
            for dialled_ids in other_ids.chunks(4 - reached_count) {
                neighbours.set_peers(&[reached_ids, dialled_ids].concat());
                for _ in 0..4 {
                    let now = NOW + faults.len() as u32 * MIN_DELAY;
                    faults.push(check.find_fault(now, &progress, false, &neighbours, &validators));
                }
            }
            assert_eq!((faults[0], faults.pop().unwrap()), (None, expected));
        }
    }

    #[test]
    fn observer_needs_a_source_that_is_not_ahead() {
        let mut node = Node::new(4);
        node.progress.local_id = ValidatorId(99);
        assert_eq!(node.find_fault(), None);
        node.receive_statuses(0..3, NOW, HEIGHT.get_next());
        assert_eq!(node.find_fault(), Some(DeliveryFault::Behind));
        node.disconnect_peers(0..3);
        assert_eq!(node.find_fault(), Some(DeliveryFault::Disconnected));
    }
}
