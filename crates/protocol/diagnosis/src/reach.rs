//! Counts the validators that a node reaches directly or through one neighbour.
//!
//! A row and a column are small samples, which often show over a third of a smaller group. A node
//! that has lost half of a line therefore reports its links to its neighbours.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_consensus::RoundProgress;
use dervanta_overlay::Grid;
use dervanta_types::{Bitmap, ValidatorId, compute_quorum};

use super::message::LinkReport;
use super::neighbours::Neighbours;

/// The most link reports that a node sends in a network delay, on average.
const REPORTS_PER_DELAY: u32 = 6;
const MIN_INTERVAL_DELAY_COUNT: u32 = 8;

pub(super) struct ReachCheck {
    delay: Duration,
    /// The expiry and the content of each neighbour's last report.
    reports: BTreeMap<ValidatorId, (Duration, LinkReport)>,
    next_report_time: Duration,
}

impl ReachCheck {
    pub fn new(delay: Duration) -> Self {
        Self { delay, reports: BTreeMap::new(), next_report_time: Duration::ZERO }
    }

    /// Keeps the `report` of a neighbour for two and a half intervals.
    pub fn record_report(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        report: &LinkReport,
        neighbours: &Neighbours,
    ) {
        if !neighbours.contains_peer(peer) {
            return;
        }
        // The lines of a neighbour can be longer than this node's, but a report must stay small.
        let available_neighbours = (0..2 * neighbours.count_peers())
            .filter(|&index| report.available_neighbours.contains(index))
            .collect();
        let expiry = now + self.compute_interval(neighbours) * 5 / 2;
        self.reports.retain(|_, (expiry, _)| now < *expiry);
        self.reports.insert(peer, (expiry, LinkReport { available_neighbours, ..*report }));
    }

    /// Returns the report for the connected neighbours, if one is due. `lines` are the node's own.
    pub fn poll_report(
        &mut self,
        now: Duration,
        progress: &RoundProgress,
        neighbours: &Neighbours,
        lines: &[Vec<ValidatorId>; 2],
    ) -> Option<LinkReport> {
        let has_lost_half = |line: &Vec<ValidatorId>| {
            2 * line.iter().filter(|&&peer| neighbours.is_connected(peer)).count() < line.len()
        };
        if now < self.next_report_time || !lines.iter().any(has_lost_half) {
            return None;
        }
        self.next_report_time = now + self.compute_interval(neighbours);
        let available_neighbours = neighbours.find_available_peers(now, &lines.concat());
        Some(LinkReport { height: progress.height, available_neighbours })
    }

    /// Returns whether the validators that neither the node nor a connected neighbour reaches are a
    /// quorum. A neighbour without a current report counts as reaching all of its lines.
    pub fn is_quorum_unreached(
        &self,
        now: Duration,
        progress: &RoundProgress,
        neighbours: &Neighbours,
        validators: &[ValidatorId],
    ) -> bool {
        let Some(local_position) = validators.iter().position(|&id| id == progress.local_id) else {
            return false;
        };
        let grid = Grid::new(validators.len());
        let iter_peers = |position| {
            let column = grid.iter_column(grid.get_column(position));
            let lines = grid.iter_row(grid.get_row(position)).chain(column);
            lines.filter(move |&other| other != position)
        };
        let direct_positions = Bitmap::from_iter(iter_peers(local_position));
        let mut reached_positions = Bitmap::from_iter([local_position]);
        for position in direct_positions.iter_positions() {
            if !neighbours.is_connected(validators[position]) {
                continue;
            }
            reached_positions.insert(position);
            let report = (self.reports.get(&validators[position]))
                .filter(|(expiry, report)| now < *expiry && report.height == progress.height);
            for (index, other) in iter_peers(position).enumerate() {
                if !direct_positions.contains(other)
                    && report.is_none_or(|(_, report)| report.available_neighbours.contains(index))
                {
                    reached_positions.insert(other);
                }
            }
        }
        validators.len() - reached_positions.count_positions() >= compute_quorum(validators.len())
    }

    fn compute_interval(&self, neighbours: &Neighbours) -> Duration {
        let delay_count = neighbours.count_peers() as u32 / REPORTS_PER_DELAY;
        delay_count.max(MIN_INTERVAL_DELAY_COUNT) * self.delay
    }
}
