//! Answers queries as a collector, at a bounded cost.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_consensus::is_guest;
use dervanta_types::{Bitmap, Height, ValidatorId};

use super::message::{CollectorReport, DiagnosisMessage, LinkReport};

/// A peer gets one answer of each kind in each window.
pub(super) const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// A report takes at most 4 kB at 10,000 validators, so this is 4 Mbit/s.
pub(super) const MAX_ANSWERS_PER_WINDOW: usize = 128;

#[derive(Default)]
pub(super) struct Responder {
    /// Present only during a stall or in view 1 of a height with shards, so a healthy node answers nothing.
    report: Option<CollectorReport>,
    previous_notarization: Bitmap,
    current_notarization: Bitmap,
    window_end: Duration,
    /// For collector reports, and for link reports.
    answered_peers: [BTreeSet<ValidatorId>; 2],
    /// See [`LinkReport::available_neighbours`].
    pub available_neighbours: Bitmap,
}

impl Responder {
    /// Replaces the answer. A view starts without notarization shares, so those of the view before
    /// stand in for them while they are more.
    pub fn set_report(&mut self, mut report: Option<CollectorReport>) {
        let current = report.as_ref().map(|report| report.signatures.notarization.clone());
        let previous =
            std::mem::replace(&mut self.current_notarization, current.unwrap_or_default());
        match (&self.report, &mut report) {
            (Some(old), Some(new)) if old.height == new.height => {
                if old.view != new.view {
                    self.previous_notarization = previous;
                }
                let shares = &mut new.signatures.notarization;
                if shares.count_positions() < self.previous_notarization.count_positions() {
                    shares.clone_from(&self.previous_notarization);
                }
            }
            _ => self.previous_notarization = Bitmap::default(),
        }
        self.report = report;
    }

    pub fn get_report(&self) -> Option<&CollectorReport> {
        self.report.as_ref()
    }

    /// Returns the answer to `peer`, unless a limit is reached. Guests leave half to validators.
    pub fn answer_query(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        height: Height,
        is_link_query: bool,
    ) -> Option<DiagnosisMessage> {
        let report = self.report.as_ref().filter(|report| report.height == height)?;
        if now >= self.window_end {
            self.window_end = now + WINDOW_DURATION;
            self.answered_peers = Default::default();
        }
        let max_count = MAX_ANSWERS_PER_WINDOW / if is_guest(peer) { 2 } else { 1 };
        let answered_peers = &mut self.answered_peers[usize::from(is_link_query)];
        if answered_peers.len() >= max_count || !answered_peers.insert(peer) {
            return None;
        }
        Some(if is_link_query {
            let available_neighbours = self.available_neighbours.clone();
            DiagnosisMessage::Links(LinkReport { height, available_neighbours })
        } else {
            DiagnosisMessage::Report(report.clone())
        })
    }
}
