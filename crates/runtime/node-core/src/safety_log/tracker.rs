//! What the consensus component tracks about the records that it has appended.

use std::collections::VecDeque;

use dervanta_consensus::{SafetyRecord, SafetyState};
use dervanta_types::{Height, View, Vote};
use tracing::info;

use super::writer::{SafetyLogCommand, SyncReport};

/// A node that signs nothing requests no sync. After this many records it does, so that a stalled
/// disk stops its heights and bounds the writer's queue.
const MAX_UNSYNCED_RECORD_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct LogTracker {
    /// Records since the last request for a sync.
    unsynced_record_count: usize,
    /// Votes that are not durable yet, each with the sequence number of its sync.
    unsynced_votes: VecDeque<(u64, Vote)>,
    /// The view of the newest certificate.
    certified_view: Option<(Height, View)>,
    /// The value of `certified_view` at the last [`Self::poll_compaction`].
    compacted_view: Option<(Height, View)>,
    is_oversized: bool,
}

impl LogTracker {
    /// Accounts for `record`, which the sync with `sequence` will make durable.
    pub fn track_record(&mut self, record: &SafetyRecord, sequence: u64) {
        self.unsynced_record_count += 1;
        match record {
            SafetyRecord::Vote(vote) => self.unsynced_votes.push_back((sequence, *vote)),
            SafetyRecord::Certificate(certificate)
            | SafetyRecord::NotarizedCertificate(certificate, _) => {
                self.certified_view = Some((certificate.vote.height, certificate.vote.view));
            }
            _ => {}
        }
    }

    pub fn is_sync_due(&self) -> bool {
        self.unsynced_record_count >= MAX_UNSYNCED_RECORD_COUNT
    }

    pub fn track_sync_request(&mut self) {
        self.unsynced_record_count = 0;
    }

    /// Logs a vote only after its sync. A crash before that discards the vote unsent, and the next
    /// run may sign another.
    pub fn track_sync_report(&mut self, SyncReport { sequence, is_oversized }: SyncReport) {
        self.is_oversized = is_oversized;
        while let Some((_, Vote { height, view, kind })) =
            self.unsynced_votes.pop_front_if(|(needed_sequence, _)| *needed_sequence <= sequence)
        {
            info!(event = "vote_signed", height = height.0, view = view.0, ?kind, "signed a vote");
        }
    }

    /// Offers a rewrite after the first certificate of a view, when the disk is idle for a round
    /// of votes. `state` reflects every appended record. It grows with the views of a pause, so it
    /// is copied only once in a height unless the log is oversized.
    pub fn poll_compaction(&mut self, state: &SafetyState) -> Option<SafetyLogCommand> {
        let (height, _) = self.certified_view.filter(|&view| self.compacted_view != Some(view))?;
        let previous_view = std::mem::replace(&mut self.compacted_view, self.certified_view);
        (self.is_oversized || previous_view.is_none_or(|view| view.0 != height))
            .then(|| SafetyLogCommand::Compact(height, state.to_records()))
    }
}
