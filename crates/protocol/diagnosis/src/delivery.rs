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

use super::neighbours::Neighbours;

/// Shorter network delays would mistake a busy machine for a lost connection.
const MIN_DELAY: Duration = Duration::from_millis(500);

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
    /// A validator gets 16 to 32 statuses in this time.
    status_lifetime: Duration,
    /// The arrival time and the height in progress of each neighbour's last status.
    recent_statuses: BTreeMap<ValidatorId, (Duration, Height)>,
}

impl DeliveryCheck {
    pub fn new(parameters: &Parameters) -> Self {
        let delay = Duration::from_millis(parameters.network_delay_ms).max(MIN_DELAY);
        Self {
            max_height_duration: Duration::from_millis(parameters.round_interval_ms) + 4 * delay,
            status_lifetime: 8 * delay,
            recent_statuses: BTreeMap::new(),
        }
    }

    /// Records that the neighbour `peer` has `height` in progress.
    pub fn record_status(&mut self, now: Duration, peer: ValidatorId, height: Height) {
        self.recent_statuses.insert(peer, (now, height));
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
        self.recent_statuses.retain(|_, (time, _)| now < *time + self.status_lifetime);
        if is_synced && progress.is_live && progress.height_duration <= self.max_height_duration {
            return None;
        }
        if neighbours.find_target_height(progress).is_some() {
            return Some(DeliveryFault::Behind);
        }
        // A source sends a status only to an observer that is behind.
        let Some(lines) = list_line_peers(validators, progress.local_id) else {
            let has_source = !neighbours.list_connected_peers().is_empty();
            return (!has_source).then_some(DeliveryFault::Disconnected);
        };
        // A row is mostly of one region and a column of all, so the lost part shows in at least one.
        let lacks_quorum = |line: &Vec<ValidatorId>| {
            let is_lost = |peer: &&ValidatorId| {
                self.recent_statuses.is_empty() || !neighbours.is_connected(**peer)
            };
            line.iter().filter(is_lost).count() >= compute_quorum(line.len() + 1)
        };
        if lines.iter().any(lacks_quorum) {
            return Some(DeliveryFault::Disconnected);
        }
        // Among many neighbours, the last status of most is old. Faulty ones can send most of the
        // recent statuses, so those count only at a node that has itself seen signs of a newer block.
        let may_be_behind = !progress.is_live
            || matches!(progress.step, PauseReason::LocalWork | PauseReason::BlockDownload);
        let ahead_count =
            self.recent_statuses.values().filter(|(_, height)| *height > progress.height).count();
        (may_be_behind && 2 * ahead_count > self.recent_statuses.len())
            .then_some(DeliveryFault::Behind)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use dervanta_types::View;
    use dervanta_types::api::Participation;

    use super::*;

    const HEIGHT: Height = Height(9);
    const NOW: Duration = Duration::from_secs(100);

    /// Validator 0, whose height has lasted for a minute.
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
            let validators = Vec::from_iter((0..validator_count).map(ValidatorId));
            let peers = list_line_peers(&validators, ValidatorId(0)).unwrap().concat();
            let mut neighbours = Neighbours::default();
            neighbours.set_peers(&peers);
            peers.iter().for_each(|&peer| neighbours.handle_link_change(peer, true));
            let progress = RoundProgress {
                local_id: ValidatorId(0),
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

    /// Admission accepts purchases while there is no fault.
    #[test]
    #[should_panic(expected = "known issue: the isolated group finds no fault")]
    fn known_issue_isolated_group_accepts_purchases_until_its_links_time_out() {
        let (mut node, partition_duration) = (Node::new(10_000), Duration::from_secs(20));
        node.progress.height_duration = partition_duration;
        node.receive_statuses(0..198, NOW - partition_duration, HEIGHT);
        // Only members of the row have sent a status since, and no link has timed out.
        node.receive_statuses(0..20, NOW, HEIGHT);
        assert_eq!(
            node.find_fault(),
            Some(DeliveryFault::Disconnected),
            "known issue: the isolated group finds no fault"
        );
    }

    #[test]
    fn few_recent_statuses_show_a_lag_only_beside_a_commit_certificate() {
        let mut node = Node::new(10_000);
        node.receive_statuses(0..198, Duration::ZERO, HEIGHT);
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
